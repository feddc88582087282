package io.deltaspan.server.http;

import static io.deltaspan.common.Role.ANALYST;
import static io.deltaspan.common.Role.READER;
import static io.deltaspan.server.http.Route.declare;

import io.deltaspan.api.BodyLimit;
import io.deltaspan.api.Distance;
import io.deltaspan.api.ExportPiece;
import io.deltaspan.api.ExportPlan;
import io.deltaspan.api.ExportRequest;
import io.deltaspan.api.ServerExport;
import io.deltaspan.api.ServerExportRequest;
import io.deltaspan.api.ShortestPath;
import io.deltaspan.api.UnfinishedExport;
import io.deltaspan.jobs.JobRows;
import io.deltaspan.jobs.export.ServerExports;
import io.deltaspan.query.lookup.DistanceQuery;
import io.deltaspan.query.result.DecodedJobCache;
import io.deltaspan.query.rows.RowSource;
import io.deltaspan.query.rows.RowStreamer;
import io.deltaspan.query.rows.SnapshotExporter;
import io.deltaspan.query.snap.SnapQuery;
import io.deltaspan.tables.TableFormat;
import java.util.List;

/** The requests that read a job's result or a snapshot's edges; see docs/results.md. */
public record ResultRoutes(
    DistanceQuery distances,
    JobRows jobRows,
    ServerExports serverExports,
    SnapshotExporter edges,
    SnapQuery snapping) {
  static final String[] TABLE_TYPES = {
    "text/csv", "application/vnd.apache.parquet", "application/geo+json"
  };

  /** A path's search may take a sixteenth of the node's memory budget. */
  private static final int MAX_PATH_COUNT = 8;

  List<Route> listRoutes() {
    return List.of(
        SnapRoute.declareRoute(snapping),
        SnapRoute.declareColumnsRoute(),
        declare(
                READER,
                "GET /v1/jobs/{job_id}/distance?source&vertex&[sum]",
                "getDistance",
                "One distance; it is absent if the vertex is unreachable.")
            .withResponse(Distance.class)
            .withSupervision()
            .withAdmission(distances::awaitTurn)
            .withConcurrencyLimit(8 * MAX_PATH_COUNT)
            .serve(this::readDistance),
        declare(
                READER,
                "GET /v1/jobs/{job_id}/path?source&vertex&[sum]",
                "getPath",
                "The edges of a shortest path.")
            .withResponse(ShortestPath.class)
            .withSupervision()
            .withAdmission(distances::awaitTurn)
            .withConcurrencyLimit(MAX_PATH_COUNT)
            .serve(this::tracePath),
        FlowRoute.declareRoute(jobRows),
        declare(
                READER,
                "POST /v1/jobs/{job_id}/export",
                "exportResult",
                "Streams rows of a result.")
            .withContent(TABLE_TYPES)
            .withSupervision()
            .serveJson(
                ExportRequest.class,
                BodyLimit.TARGETS,
                (request, export) -> streamRows(request, openJobRows(request), export)),
        declare(
                READER,
                "POST /v1/jobs/{job_id}/export-plan",
                "planExport",
                "The pieces of an export, for a parallel download.")
            .withResponse(ExportPlan.class)
            .withSupervision()
            .serveJson(
                ExportRequest.class,
                BodyLimit.TARGETS,
                (request, export) -> openJobRows(request).planExport(export)),
        declare(
                READER,
                "POST /v1/jobs/{job_id}/export-piece",
                "exportPiece",
                "One piece or batch of an export's plan, as a whole file.")
            .withContent(TABLE_TYPES)
            .withSupervision()
            .serveJson(
                ExportPiece.class,
                BodyLimit.TARGETS,
                (request, piece) -> fetchPiece(request, openJobRows(request), piece)),
        declare(
                ANALYST,
                "POST /v1/jobs/{job_id}/server-export?[wait_millis]",
                "exportOnServer",
                "Starts or resumes an export to the nodes' export directory. Repeat it until the state is complete.")
            .withResponse(ServerExport.class)
            .withHeartbeats()
            .serveJson(ServerExportRequest.class, BodyLimit.TARGETS, this::exportOnServer),
        declare(
                READER,
                "POST /v1/snapshots/{name}/export?[snapshot_id]",
                "exportSnapshot",
                "Streams the edges of a snapshot, as a table that a load reads.")
            .withContent(TABLE_TYPES)
            .withSupervision()
            .serveJson(ExportRequest.class, BodyLimit.SMALL, this::exportSnapshot),
        declare(
                READER,
                "POST /v1/snapshots/{name}/export-plan?[snapshot_id]",
                "planSnapshotExport",
                "The pieces of a snapshot's export, for a parallel download.")
            .withResponse(ExportPlan.class)
            .withSupervision()
            .serveJson(ExportRequest.class, BodyLimit.SMALL, this::planSnapshotExport),
        declare(
                READER,
                "POST /v1/snapshots/{name}/export-piece?[snapshot_id]",
                "exportSnapshotPiece",
                "One piece of the plan of a snapshot's export, as a whole file.")
            .withContent(TABLE_TYPES)
            .withSupervision()
            .serveJson(ExportPiece.class, BodyLimit.SMALL, this::exportSnapshotPiece),
        declare(
                READER,
                "GET /v1/server-exports",
                "listServerExports",
                "The server-side exports that are running or interrupted, by name.")
            .withResponse(UnfinishedExport[].class)
            .withConcurrencyLimit(ApiRoutes.MAX_LISTING_COUNT)
            .serve(_ -> serverExports.listExports()),
        declare(
                ANALYST,
                "DELETE /v1/server-exports/{name+}?started_at",
                "cancelServerExport",
                "Stops an unfinished server-side export, and deletes its parts.")
            .serve(
                request -> {
                  request.checkDeadline(serverExports::fetchDeadlineClockMillis);
                  serverExports.cancelExport(
                      request.getPathParameter(),
                      request.getTargetId("started_at", "GET /v1/server-exports"),
                      request.getIdentity());
                  return Route.NO_CONTENT;
                }));
  }

  private Distance readDistance(ApiRequest request) {
    return distances.readDistance(
        request.getPathParameter(),
        request.getQueryParameter("source"),
        request.getQueryParameter("vertex"),
        request.getList("sum"));
  }

  private ShortestPath tracePath(ApiRequest request) {
    return distances.tracePath(
        request.getPathParameter(),
        request.getQueryParameter("source"),
        request.getQueryParameter("vertex"),
        request.getList("sum"),
        request::holdReservation);
  }

  private ServerExport exportOnServer(ApiRequest request, ServerExportRequest export) {
    if (!Boolean.FALSE.equals(export.start())) {
      request.checkDeadline(serverExports::fetchDeadlineClockMillis);
    }
    return serverExports.awaitExport(
        request.getPathParameter(),
        export,
        request.getCaller(),
        request.getIdentity(),
        request.getWaitTimeout());
  }

  private RowSource openJobRows(ApiRequest request) {
    return jobRows.openRows(request.getPathParameter(), DecodedJobCache.REQUEST_TIMEOUT);
  }

  private Route.StreamedContent streamRows(
      ApiRequest request, RowSource rows, ExportRequest export) {
    ExportPlan plan = rows.planExport(export);
    plan.notes().forEach(request.getLongRead()::sendNote);
    return new Route.StreamedContent(
        getContentType(export),
        output -> new RowStreamer(jobRows.getResources()).writeExport(rows, plan, output));
  }

  private Route.Content fetchPiece(ApiRequest request, RowSource rows, ExportPiece piece) {
    request.holdReservation(jobRows.getResources().reserveResponse(rows.estimateSplitBytes(piece)));
    return new Route.Content(getContentType(piece.export()), rows.fetchSplit(piece));
  }

  private Route.StreamedContent exportSnapshot(ApiRequest request, ExportRequest body) {
    return streamRows(
        request, edges.openRows(request.getPathParameter()), applySnapshotId(request, body));
  }

  private ExportPlan planSnapshotExport(ApiRequest request, ExportRequest body) {
    return edges.openRows(request.getPathParameter()).planExport(applySnapshotId(request, body));
  }

  private Route.Content exportSnapshotPiece(ApiRequest request, ExportPiece body) {
    ExportPiece piece =
        body.export() == null ? body : body.withExport(applySnapshotId(request, body.export()));
    return fetchPiece(request, edges.openRows(request.getPathParameter()), piece);
  }

  private static ExportRequest applySnapshotId(ApiRequest request, ExportRequest export) {
    return export.withSnapshotId(request.resolveSnapshotId(export.snapshotId()));
  }

  private static String getContentType(ExportRequest export) {
    return TableFormat.parse(export.format()).getContentType();
  }
}
