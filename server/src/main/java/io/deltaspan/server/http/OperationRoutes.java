package io.deltaspan.server.http;

import io.deltaspan.api.Health;
import io.deltaspan.api.ScrapeTarget;
import io.deltaspan.api.TokenRequest;
import io.deltaspan.control.ControlNode;
import io.deltaspan.control.ControlPlane;
import io.deltaspan.control.model.NodeRecord;
import io.deltaspan.server.auth.Authenticator;
import io.deltaspan.server.job.CatalogViews;
import io.deltaspan.server.job.JobViews;
import io.deltaspan.server.metrics.ClusterMetrics;
import io.deltaspan.server.metrics.NodeMetrics;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The requests that operate a cluster: health, tokens, metrics, traces and the dashboard. */
public record OperationRoutes(ControlNode node, Authenticator authenticator, NodeMetrics metrics) {
  private static final String METRICS_TYPE = "text/plain; version=0.0.4; charset=utf-8";

  /** Returns {@code otherRoutes}, these routes, and the route of the description of them all. */
  public List<Route> extendRoutes(List<Route> otherRoutes) {
    List<Route> routes = new ArrayList<>(otherRoutes);
    routes.addAll(listRoutes());
    routes.add(
        Route.create("GET", "/v1/openapi.json", _ -> OpenApiDocument.describeRoutes(routes))
            .withAccess(Route.Access.PUBLIC));
    routes.addAll(DashboardFiles.listRoutes());
    return routes;
  }

  private List<Route> listRoutes() {
    ControlPlane control = node.getControlPlane();
    return List.of(
        Route.create("GET", "/v1/health", _ -> Health.OK).withAccess(Route.Access.PUBLIC),
        Route.create("GET", "/v1/ready", _ -> checkReady()).withAccess(Route.Access.PUBLIC),
        Route.create("GET", "/v1/identity", ApiRequest::getIdentity),
        Route.create(
                "POST",
                "/v1/tokens",
                request ->
                    authenticator.createToken(
                        request.readJson(TokenRequest.class), request.getCaller().idempotencyKey()))
            .withAccess(Route.Access.ADMIN),
        Route.create("GET", "/v1/tokens", _ -> authenticator.listTokens())
            .withAccess(Route.Access.ADMIN),
        Route.createAction(
                "DELETE",
                "/v1/tokens/{}",
                request -> authenticator.revokeToken(request.getPathParameter()))
            .withAccess(Route.Access.ADMIN),
        Route.create(
            "GET",
            "/v1/jobs/{}/trace",
            request -> JobViews.describeTrace(control.getJob(request.getPathParameter()))),
        Route.create(
            "GET", "/v1/metrics", _ -> new Route.Content(METRICS_TYPE, metrics.scrapeMetrics())),
        Route.create("GET", "/v1/metrics/cluster", _ -> scrapeCluster(control)),
        Route.create("GET", "/v1/metrics/targets", _ -> listScrapeTargets(control)));
  }

  private Health checkReady() {
    node.checkReady();
    return Health.OK;
  }

  private static Route.Content scrapeCluster(ControlPlane control) throws IOException {
    return new Route.Content(
        METRICS_TYPE,
        ClusterMetrics.formatMetrics(
            CatalogViews.describeCluster(control.getClusterView()),
            control.listSnapshots().stream()
                .map(snapshot -> CatalogViews.describeSnapshot(snapshot, control))
                .toList(),
            control.listJobs().stream().map(job -> JobViews.describeJob(job, false)).toList()));
  }

  private static List<ScrapeTarget> listScrapeTargets(ControlPlane control) {
    return control.getClusterView().nodes().stream()
        .filter(record -> record.state() != NodeRecord.State.DRAINED)
        .map(
            record ->
                new ScrapeTarget(
                    List.of(record.httpAddress()), Map.of("machine", record.node().machine())))
        .toList();
  }
}
