package io.deltaspan.server.http;

import io.deltaspan.api.BodyLimit;
import io.deltaspan.api.SnapRequest;
import io.deltaspan.api.SnappedPoints;
import io.deltaspan.common.Role;
import io.deltaspan.query.snap.SnapQuery;

/** The request that finds the nearest vertices of points. */
final class SnapRoute {
  private static final int MAX_REQUEST_COUNT = 4;

  private SnapRoute() {}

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
