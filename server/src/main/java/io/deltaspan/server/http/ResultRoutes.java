package io.deltaspan.server.http;

import io.deltaspan.api.ExportPiece;
import io.deltaspan.api.ExportRequest;
import io.deltaspan.api.ServerExportRequest;
import io.deltaspan.server.query.DistanceQuery;
import io.deltaspan.server.query.Exporter;
import io.deltaspan.server.query.ServerExporter;
import java.io.IOException;
import java.util.List;

/** The requests that read a job's result; see docs/results.md. */
public record ResultRoutes(
    DistanceQuery distances, Exporter exporter, ServerExporter serverExporter) {

  List<Route> listRoutes() {
    return List.of(
        Route.create(
            "GET",
            "/v1/jobs/{}/distance",
            request ->
                distances.readDistance(
                    request.getPathParameter(),
                    request.getQueryParameter("source"),
                    request.getQueryParameter("vertex"))),
        Route.create(
            "GET",
            "/v1/jobs/{}/path",
            request ->
                distances.tracePath(
                    request.getPathParameter(),
                    request.getQueryParameter("source"),
                    request.getQueryParameter("vertex"))),
        Route.create("POST", "/v1/jobs/{}/export", this::exportResult),
        Route.create(
            "POST",
            "/v1/jobs/{}/export-plan",
            request ->
                exporter.planExport(
                    request.getPathParameter(), request.readJson(ExportRequest.class))),
        Route.create("POST", "/v1/jobs/{}/export-piece", this::exportPiece),
        Route.create(
            "POST",
            "/v1/jobs/{}/server-export",
            request ->
                serverExporter.awaitExport(
                    request.getPathParameter(),
                    request.readJson(ServerExportRequest.class),
                    ApiRoutes.parseWaitTimeout(request))));
  }

  private Route.StreamedBody exportResult(ApiRequest request) throws IOException {
    ExportRequest export = request.readJson(ExportRequest.class);
    return response -> exporter.writeExport(request.getPathParameter(), export, response);
  }

  private Route.StreamedBody exportPiece(ApiRequest request) throws IOException {
    ExportPiece piece = request.readJson(ExportPiece.class);
    return response -> exporter.writePiece(request.getPathParameter(), piece, response);
  }
}
