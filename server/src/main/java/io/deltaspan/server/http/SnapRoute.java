package io.deltaspan.server.http;

import io.deltaspan.api.BodyLimit;
import io.deltaspan.api.SnapColumns;
import io.deltaspan.api.SnapRequest;
import io.deltaspan.api.SnappedPoints;
import io.deltaspan.common.Role;
import io.deltaspan.query.snap.SnapQuery;
import io.deltaspan.tables.schema.PointColumns;
import java.util.List;
import java.util.Objects;

/** The requests that find the nearest vertices of points. */
final class SnapRoute {
  private static final int MAX_REQUEST_COUNT = 4;

  private SnapRoute() {}

  static Route declareColumnsRoute() {
    return Route.declare(
            Role.READER,
            "POST /v1/snap-columns",
            "selectSnapColumns",
            "The columns that the command snap would use in a table of points with this header.")
        .withResponse(SnapColumns.class)
        .serveJson(SnapColumns.Request.class, BodyLimit.SMALL, (_, body) -> selectColumns(body));
  }

  private static SnapColumns selectColumns(SnapColumns.Request request) {
    PointColumns.Selection selection =
        PointColumns.selectColumns(
            Objects.requireNonNullElse(request.header(), List.of()), request.columns());
    return new SnapColumns(
        selection.longitude(), selection.latitude(), selection.replaced(), selection.notes());
  }

  static Route declareRoute(SnapQuery query) {
    return Route.declare(
            Role.READER,
            "POST /v1/snapshots/{name}/snap?[snapshot_id]",
            "snapPoints",
            "The nearest vertex of each point, by great-circle distance; of equally near ones, the lowest id.")
        .withResponse(SnappedPoints.class)
        .withConcurrencyLimit(MAX_REQUEST_COUNT)
        .withSupervision()
        .serveJson(
            SnapRequest.class,
            BodyLimit.POINTS,
            (request, body) ->
                query.snapPoints(
                    request.getPathParameter(), request.resolveSnapshotId(null), body));
  }
}
