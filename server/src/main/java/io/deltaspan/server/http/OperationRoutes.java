package io.deltaspan.server.http;

import static io.deltaspan.common.Role.ADMIN;
import static io.deltaspan.common.Role.MONITOR;
import static io.deltaspan.common.Role.READER;
import static io.deltaspan.server.http.Route.declare;
import static io.deltaspan.server.http.Route.declarePublic;

import io.deltaspan.api.BodyLimit;
import io.deltaspan.api.CatalogRebuild;
import io.deltaspan.api.ClusterRecovery;
import io.deltaspan.api.DashboardToken;
import io.deltaspan.api.DashboardTokenRequest;
import io.deltaspan.api.Health;
import io.deltaspan.api.Identity;
import io.deltaspan.api.JobTrace;
import io.deltaspan.api.ScrapeTarget;
import io.deltaspan.api.Token;
import io.deltaspan.api.TokenRequest;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.consensus.ReplicatedLog;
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
import org.jspecify.annotations.Nullable;

/** The requests that operate a cluster: health, tokens, metrics, traces and the dashboard. */
public record OperationRoutes(ControlNode node, Authenticator authenticator, NodeMetrics metrics) {
  private static final String METRICS_TYPE = "text/plain; version=0.0.4; charset=utf-8";

  /** Returns {@code otherRoutes}, these routes, and the route of the description of them all. */
  public List<Route> extendRoutes(List<Route> otherRoutes) {
    List<Route> routes = new ArrayList<>(otherRoutes);
    routes.addAll(listRoutes());
    routes.add(
        declarePublic("GET /v1/openapi.json", "getDescription", "This document.")
            .withContent("application/json")
            .withConcurrencyLimit(1)
            .serve(_ -> OpenApiDocument.describeRoutes(routes)));
    routes.addAll(DashboardFiles.listRoutes());
    return routes;
  }

  private List<Route> listRoutes() {
    ControlPlane control = node.getControlPlane();
    MutationRunner mutations = new MutationRunner(control);
    return List.of(
        declarePublic(
                "GET /v1/health?[request_id]",
                "getHealth",
                "Succeeds while the process serves. request_active tells whether the node is receiving or executing the request with that Deltaspan-Request-Id.")
            .withResponse(Health.class)
            .serve(this::describeHealth),
        declarePublic(
                "GET /v1/ready",
                "getReadiness",
                "Succeeds while the node hears from a leader and accepts requests.")
            .withResponse(Health.class)
            .serve(_ -> checkReady()),
        declare(
                MONITOR,
                "GET /v1/identity",
                "getIdentity",
                "The user and role of the request's token.")
            .withResponse(Identity.class)
            .serve(ApiRequest::getIdentity),
        declare(
                ADMIN,
                "GET /v1/cluster/recover",
                "planRecovery",
                "The absent voters for which the cluster waits; changes nothing.")
            .withResponse(ClusterRecovery.class)
            .serve(_ -> recoverCluster(null)),
        declare(
                ADMIN,
                "POST /v1/cluster/recover?recovery_id",
                "acceptAbsentVoters",
                "Confirms that the absent voters are gone for good, and recovers without them.")
            .withResponse(ClusterRecovery.class)
            .serve(this::acceptAbsentVoters),
        declare(
                ADMIN,
                "GET /v1/cluster/rebuild",
                "planRebuild",
                "What a rebuild of the catalog would use; changes nothing.")
            .withResponse(CatalogRebuild.class)
            .serve(_ -> rebuildCatalog(true)),
        declare(
                ADMIN,
                "POST /v1/cluster/rebuild?generation",
                "rebuildCatalog",
                "Forms a new cluster from the responding nodes and their best log, if no leader can be elected.")
            .withResponse(CatalogRebuild.class)
            .serve(this::rebuildGeneration),
        declare(
                ADMIN,
                "POST /v1/cluster/resume?suspension_id",
                "resumeCluster",
                "Lets jobs and garbage collection continue after a rebuild or a lost commit.")
            .serveAction(
                request -> {
                  String suspensionId = request.getTargetId("suspension_id", "GET /v1/cluster");
                  mutations.runAction(request, bound -> bound.resumeCluster(suspensionId));
                }),
        declare(
                ADMIN,
                "POST /v1/tokens",
                "createToken",
                "Creates a user's token, and shows it once.")
            .withResponse(Token.class)
            .withIdempotencyKey()
            .serveJson(
                TokenRequest.class,
                BodyLimit.SMALL,
                (request, token) ->
                    mutations.runIdempotent(
                        request,
                        bound ->
                            authenticator.createToken(
                                bound, token, request.getCaller().idempotencyKey()))),
        declare(
                READER,
                "POST /v1/dashboard-tokens",
                "createDashboardToken",
                "Creates a short-lived, read-only token of the request's user.")
            .withResponse(DashboardToken.class)
            .serveJson(
                DashboardTokenRequest.class,
                BodyLimit.SMALL,
                (request, body) ->
                    authenticator.createDashboardToken(
                        body, request.getIdentity().user(), request.getToken())),
        declare(
                ADMIN,
                "GET /v1/tokens?[after]&[limit]",
                "listTokens",
                "Tokens by name, without their secrets: all, or the first limit after a name.")
            .withResponse(Token[].class)
            .serve(
                request ->
                    authenticator.listTokens().stream()
                        .filter(
                            token -> token.name().compareTo(ListQueries.getAfterName(request)) > 0)
                        .limit(ListQueries.parseLimit(request))
                        .toList()),
        declare(
                ADMIN,
                "DELETE /v1/tokens/{name}?token_id",
                "revokeToken",
                "Revokes a token within 5 s.")
            .serveAction(
                request ->
                    mutations.runAction(
                        request,
                        bound ->
                            authenticator.revokeToken(
                                bound,
                                request.getPathParameter(),
                                request.getTargetId("token_id", "GET /v1/tokens")))),
        declare(
                READER,
                "GET /v1/jobs/{job_id}/trace",
                "getTrace",
                "A job's counters per superstep.")
            .withResponse(JobTrace.class)
            .withConcurrencyLimit(ApiRoutes.MAX_LISTING_COUNT)
            .serve(request -> JobViews.describeTrace(control.getJob(request.getPathParameter()))),
        declare(MONITOR, "GET /v1/metrics", "getNodeMetrics", "This node's Prometheus metrics.")
            .withContent("text/plain")
            .serve(_ -> new Route.Content(METRICS_TYPE, metrics.scrapeMetrics())),
        declare(MONITOR, "GET /v1/metrics/cluster", "getClusterMetrics", "Cluster-wide metrics.")
            .withContent("text/plain")
            .withConcurrencyLimit(ApiRoutes.MAX_LISTING_COUNT)
            .serve(_ -> scrapeCluster(control)),
        declare(
                MONITOR,
                "GET /v1/metrics/targets",
                "listScrapeTargets",
                "The nodes, for Prometheus.")
            .withResponse(ScrapeTarget[].class)
            .withConcurrencyLimit(ApiRoutes.MAX_LISTING_COUNT)
            .serve(_ -> listScrapeTargets(control)));
  }

  private ClusterRecovery acceptAbsentVoters(ApiRequest request) {
    request.checkDeadline(node.getControlPlane()::estimateDeadlineClockMillis);
    return recoverCluster(request.getTargetId("recovery_id", "GET /v1/cluster/recover"));
  }

  private ClusterRecovery recoverCluster(@Nullable String recoveryId) {
    ReplicatedLog.RecoveryPlan plan = node.recoverCluster(recoveryId);
    return new ClusterRecovery(plan.recoveryId(), plan.absentVoters());
  }

  private CatalogRebuild rebuildCatalog(boolean dryRun) {
    ReplicatedLog.Rebuild rebuild = node.rebuildCatalog(dryRun);
    return new CatalogRebuild(
        rebuild.sourceAddress(), rebuild.logAddresses(), true, rebuild.generation());
  }

  /** A delayed request must not rebuild the catalog again in a later outage. */
  private CatalogRebuild rebuildGeneration(ApiRequest request) {
    request.checkDeadline(node.getControlPlane()::estimateDeadlineClockMillis);
    long generation = request.getNumericTargetId("generation", "GET /v1/cluster/rebuild");
    if (generation != rebuildCatalog(true).generation()) {
      throw new DeltaspanException(
          ErrorCode.CONFLICT,
          "the best log is no longer of generation %d; check the cluster, and plan the rebuild again"
              .formatted(generation));
    }
    return rebuildCatalog(false);
  }

  private Health describeHealth(ApiRequest request) {
    return new Health(
        Health.OK.status(),
        request
            .findQueryParameter("request_id")
            .map(id -> request.getOpenExchanges().isRequestActive(id, node.isExcluded()))
            .orElse(null),
        node.getControlPlane().estimateDeadlineClockMillis());
  }

  private Health checkReady() {
    node.checkReady();
    return Health.OK;
  }

  private static Route.Content scrapeCluster(ControlPlane control) throws IOException {
    return new Route.Content(
        METRICS_TYPE,
        ClusterMetrics.formatMetrics(
            CatalogViews.describeCluster(control.confirmClusterView()),
            control.streamSnapshots("").map(CatalogViews.createDescriber(control)),
            control.getTotals()));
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
