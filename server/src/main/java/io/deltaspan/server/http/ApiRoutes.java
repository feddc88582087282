package io.deltaspan.server.http;

import io.deltaspan.api.GenerateRequest;
import io.deltaspan.api.Job;
import io.deltaspan.api.LoadRequest;
import io.deltaspan.api.MstRequest;
import io.deltaspan.api.Snapshot;
import io.deltaspan.api.SsspRequest;
import io.deltaspan.api.UploadedChunk;
import io.deltaspan.api.VerifyRequest;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.ControlNode;
import io.deltaspan.control.ControlPlane;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.SnapshotRecord;
import io.deltaspan.server.auth.Authenticator;
import io.deltaspan.server.job.Caller;
import io.deltaspan.server.job.CatalogViews;
import io.deltaspan.server.job.JobSubmitter;
import io.deltaspan.server.job.JobViews;
import io.deltaspan.server.upload.UploadService;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** The requests for snapshots, jobs and results; see docs/http-api.md. */
public record ApiRoutes(
    ControlNode node, JobSubmitter submitter, ResultRoutes results, UploadService uploads) {
  private static final int MAX_WAIT_MILLIS = 60_000;

  private interface Submission<T> {
    JobRecord submitJob(Caller caller, T request);
  }

  public List<Route> listRoutes() {
    ControlPlane control = node.getControlPlane();
    List<Route> routes =
        List.of(
            Route.create(
                "GET", "/v1/cluster", _ -> CatalogViews.describeCluster(control.getClusterView())),
            Route.createAction(
                    "POST",
                    "/v1/nodes/{}/drain",
                    request -> control.drainNode(parseCount("node id", request.getPathParameter())))
                .withAccess(Route.Access.ADMIN),
            Route.create("POST", "/v1/uploads", this::storeUpload),
            createSubmission("load", LoadRequest.class, submitter::submitLoad),
            createSubmission("generate", GenerateRequest.class, submitter::submitGenerate),
            createSubmission("sssp", SsspRequest.class, submitter::submitSssp),
            createSubmission("mst", MstRequest.class, submitter::submitMst),
            createSubmission("verify", VerifyRequest.class, submitter::submitVerify),
            Route.create(
                "GET",
                "/v1/jobs",
                _ ->
                    control.listJobs().stream()
                        .map(job -> JobViews.describeJob(job, false))
                        .toList()),
            Route.create("GET", "/v1/jobs/{}", this::awaitJob),
            Route.create(
                "POST",
                "/v1/jobs/{}/cancel",
                request -> JobViews.describeJob(control.cancelJob(getOwnedJobId(request)), true)),
            Route.createAction(
                "DELETE", "/v1/jobs/{}", request -> control.deleteJob(getOwnedJobId(request))),
            Route.create(
                "GET",
                "/v1/snapshots",
                _ -> control.listSnapshots().stream().map(this::describeSnapshot).toList()),
            Route.create(
                "GET",
                "/v1/snapshots/{}",
                request -> describeSnapshot(control.getSnapshot(request.getPathParameter()))),
            Route.createAction("DELETE", "/v1/snapshots/{}", this::deleteSnapshot));
    return Stream.concat(routes.stream(), results.listRoutes().stream()).toList();
  }

  private String getOwnedJobId(ApiRequest request) {
    String jobId = request.getPathParameter();
    Authenticator.checkOwner(
        request.getIdentity(),
        "job " + jobId,
        () -> node.getControlPlane().getJob(jobId).request().user());
    return jobId;
  }

  private void deleteSnapshot(ApiRequest request) {
    String name = request.getPathParameter();
    ControlPlane control = node.getControlPlane();
    Authenticator.checkOwner(
        request.getIdentity(), "snapshot " + name, () -> control.getSnapshot(name).user());
    control.deleteSnapshot(name);
  }

  private static <T> Route createSubmission(String kind, Class<T> type, Submission<T> submission) {
    return Route.create(
        "POST",
        "/v1/jobs/" + kind,
        request ->
            JobViews.describeJob(
                submission.submitJob(request.getCaller(), request.readJson(type)), true));
  }

  private Snapshot describeSnapshot(SnapshotRecord snapshot) {
    return CatalogViews.describeSnapshot(snapshot, node.getControlPlane());
  }

  private UploadedChunk storeUpload(ApiRequest request) throws IOException {
    int maxCopyCount =
        request
            .findQueryParameter("copies")
            .map(text -> parseCount("copies", text))
            .orElse(Integer.MAX_VALUE);
    return uploads.acceptUpload(
        request.exchange().getRequestBody(),
        maxCopyCount,
        node.getNodeId(),
        node.getControlPlane()::getClusterView);
  }

  static Duration parseWaitTimeout(ApiRequest request) {
    int waitMillis =
        parseCount("wait_millis", request.findQueryParameter("wait_millis").orElse("0"));
    return Duration.ofMillis(Math.min(waitMillis, MAX_WAIT_MILLIS));
  }

  private Job awaitJob(ApiRequest request) {
    Duration timeout = parseWaitTimeout(request);
    return JobViews.describeJob(
        node.getControlPlane().awaitJob(request.getPathParameter(), timeout), true);
  }

  private static int parseCount(String name, String text) {
    if (!text.matches("\\d{1,9}")) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT,
          name + " must be an integer from 0 to 999999999, not '" + text + "'");
    }
    return Integer.parseInt(text);
  }
}
