package io.deltaspan.server.http;

import static io.deltaspan.common.Role.ADMIN;
import static io.deltaspan.common.Role.ANALYST;
import static io.deltaspan.common.Role.MONITOR;
import static io.deltaspan.common.Role.READER;
import static io.deltaspan.server.http.Route.declare;

import io.deltaspan.api.BodyLimit;
import io.deltaspan.api.ClusterStatus;
import io.deltaspan.api.Job;
import io.deltaspan.api.JobSubmission;
import io.deltaspan.api.LoadComparison;
import io.deltaspan.api.LoadPreview;
import io.deltaspan.api.LoadPreviewRequest;
import io.deltaspan.api.PackedUpload;
import io.deltaspan.api.PrunePlan;
import io.deltaspan.api.PruneRequest;
import io.deltaspan.api.Snapshot;
import io.deltaspan.api.SnapshotQuery;
import io.deltaspan.api.UploadedChunk;
import io.deltaspan.common.MemoryPool;
import io.deltaspan.control.ControlNode;
import io.deltaspan.control.ControlPlane;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobState;
import io.deltaspan.control.model.SnapshotRecord;
import io.deltaspan.ingest.input.LoadPreviewer;
import io.deltaspan.jobs.JobType;
import io.deltaspan.jobs.JobTypes;
import io.deltaspan.jobs.SubmissionServices;
import io.deltaspan.jobs.index.IndexJob;
import io.deltaspan.jobs.index.ReindexRequest;
import io.deltaspan.jobs.load.LoadComparator;
import io.deltaspan.jobs.load.UploadService;
import io.deltaspan.query.result.DecodedJobCache;
import io.deltaspan.query.result.ResultCatalog;
import io.deltaspan.server.job.CatalogViews;
import io.deltaspan.server.job.JobDescriber;
import io.deltaspan.server.job.JobViews;
import io.deltaspan.server.job.PrunePlanner;
import java.io.InputStream;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The requests for snapshots, jobs and results; see docs/http-api.md. */
public record ApiRoutes(
    ControlNode node,
    JobTypes types,
    SubmissionServices services,
    ResultRoutes results,
    UploadService uploads) {
  /** A list takes the leader's time, and a page of it is held in memory. */
  static final int MAX_LISTING_COUNT = 4;

  public List<Route> listRoutes() {
    ControlPlane control = node.getControlPlane();
    DecodedJobCache cache = services.results().getCache();
    JobDescriber jobs = new JobDescriber(types, control, cache);
    MutationRunner mutations = new MutationRunner(control);
    List<Route> routes =
        List.of(
            declare(
                    MONITOR,
                    "GET /v1/cluster",
                    "getCluster",
                    "The nodes and the health of the replicas.")
                .withResponse(ClusterStatus.class)
                .withConcurrencyLimit(4 * MAX_LISTING_COUNT)
                .serve(_ -> CatalogViews.describeCluster(control.confirmClusterView())),
            declare(
                    ADMIN,
                    "POST /v1/nodes/{node_id}/drain?[other_nodes]",
                    "drainNode",
                    "Starts to move a node's data and duties to the others. With other_nodes, a comma-separated list of ids, it drains all of them or none.")
                .serveAction(
                    request ->
                        mutations.runAction(
                            request, bound -> bound.drainNodes(listDrainedIds(request)))),
            declare(
                    ANALYST,
                    "POST /v1/uploads?[copies]&[decoded_bytes]&[unpacked_bytes]",
                    "uploadChunk",
                    "Stores a piece of an input file for a load, on as many machines as a snapshot unless copies is lower. With decoded_bytes, the body is encoded as nodes store it; with unpacked_bytes, it has four bits per byte.")
                .withResponse(UploadedChunk.class)
                .serveBytes(BodyLimit.CHUNK, this::storeUpload),
            declare(
                    ANALYST,
                    "DELETE /v1/uploads/{chunk_id}",
                    "releaseChunk",
                    "Deletes an uploaded chunk within seconds, unless an unfinished job names it.")
                .serveAction(this::releaseUpload),
            declare(
                    READER,
                    "GET /v1/jobs?[state]&[kind]&[snapshot]&[user]&[search]&[after]&[before]&[limit]",
                    "listJobs",
                    "Jobs in order of submission, without summaries. limit selects the latest matches or, with after, the first.")
                .withResponse(Job[].class)
                .withConcurrencyLimit(MAX_LISTING_COUNT)
                .serve(
                    request ->
                        control
                            .streamJobs(ListQueries.parseJobFilter(request, types.listKinds()))
                            .map(
                                job ->
                                    JobViews.describeJob(job, control.estimateLeaderWallMillis()))
                            .iterator()),
            declare(
                    READER,
                    "GET /v1/jobs/{job_id}?[wait_millis]",
                    "getJob",
                    "A job, as soon as it has finished or after wait_millis (0 to 60000).")
                .withResponse(Job.class)
                .serve(
                    request -> jobs.awaitJob(request.getPathParameter(), request.getWaitTimeout())),
            declare(
                    ANALYST,
                    "POST /v1/jobs/{job_id}/cancel",
                    "cancelJob",
                    "Cancels an unfinished job. For its owner or an administrator.")
                .withResponse(Job.class)
                .withConcurrencyLimit(MAX_LISTING_COUNT)
                .serve(
                    request ->
                        mutations.runIdempotent(
                            request, bound -> cancelJob(bound, jobs, getOwnedJobId(request)))),
            declare(
                    ANALYST,
                    "DELETE /v1/jobs/{job_id}",
                    "deleteJob",
                    "Deletes a finished job and its result. For its owner or an administrator.")
                .serveAction(
                    request ->
                        mutations.runAction(
                            request, bound -> bound.deleteJob(getOwnedJobId(request)))),
            declare(
                    READER,
                    "GET /v1/snapshots?[prefix]&[after]&[limit]",
                    "listSnapshots",
                    "Snapshots by name: all, or the first limit after a name.")
                .withResponse(Snapshot[].class)
                .withConcurrencyLimit(MAX_LISTING_COUNT)
                .serve(
                    request ->
                        ListQueries.streamSnapshots(request, control)
                            .map(CatalogViews.createDescriber(control))
                            .iterator()),
            declare(
                    READER,
                    "GET /v1/snapshots/{name}?[snapshot_id]",
                    "getSnapshot",
                    "One snapshot.")
                .withResponse(Snapshot.class)
                .serve(request -> describeSnapshot(getSnapshot(request))),
            declare(
                    ANALYST,
                    "POST /v1/snapshots/{name}/compare?[snapshot_id]",
                    "compareLoad",
                    "The snapshot, or CONFLICT unless the caller loaded it from the same content and options.")
                .withResponse(Snapshot.class)
                .withSupervision()
                .serveJson(LoadComparison.class, BodyLimit.FILES, this::compareLoad),
            declare(
                    ANALYST,
                    "POST /v1/load-preview",
                    "previewLoad",
                    "How a load would read the start of its files. It stores nothing. For files of the client, repeat it with each missing_range.")
                .withResponse(LoadPreview.class)
                .withConcurrencyLimit(2)
                .serveJson(
                    LoadPreviewRequest.class,
                    BodyLimit.EXCERPTS,
                    (_, body) -> LoadPreviewer.previewLoad(body, services.imports())),
            declare(
                    READER,
                    "POST /v1/prune-plan",
                    "planPrune",
                    "A user's old jobs and snapshots. It deletes nothing.")
                .withResponse(PrunePlan.class)
                .withConcurrencyLimit(MAX_LISTING_COUNT)
                .serveJson(
                    PruneRequest.class,
                    BodyLimit.SMALL,
                    (request, body) ->
                        PrunePlanner.planPrune(control, request.getIdentity().user(), body)),
            declare(
                    ANALYST,
                    "POST /v1/snapshots/{name}/reindex?snapshot_id&[priority]",
                    "reindexSnapshot",
                    "Builds a snapshot's index again, or returns the build that is under way. For its owner or an administrator.")
                .withResponse(Job.class)
                .withIdempotencyKey()
                .serve(
                    request ->
                        mutations.runIdempotent(request, bound -> reindexSnapshot(bound, request))),
            declare(
                    ANALYST,
                    "DELETE /v1/snapshots/{name}?snapshot_id",
                    "deleteSnapshot",
                    "Deletes a snapshot that no result pins. For its owner or an administrator.")
                .serveAction(
                    request ->
                        mutations.runAction(request, bound -> deleteSnapshot(bound, request))));
    return Stream.concat(
            Stream.concat(types.types().stream().flatMap(this::declareSubmission), routes.stream())
                .map(route -> pinJob(route, cache, Job.class)),
            results.listRoutes().stream()
                .map(this::yieldMemoryToJobs)
                .map(route -> pinJob(route, cache, ResultCatalog.Result.class)))
        .toList();
  }

  private static List<Integer> listDrainedIds(ApiRequest request) {
    return Stream.concat(
            Stream.of(request.getPathParameter()), request.getList("other_nodes").stream())
        .map(id -> ApiRequest.parseCount("node id", id))
        .toList();
  }

  private Route yieldMemoryToJobs(Route route) {
    MemoryPool memory = results.jobRows().getResources().memory();
    return route.withHandler(
        (request, body) -> {
          request.getLongRead().setReclaimCheck(memory::isReclaimingResponses);
          return route.handler().handleRequest(request, body);
        });
  }

  /**
   * If the path has a job, the returned route pins its value of {@code type} until the response is
   * sent. A server-side export pins the job itself, since its directory may hang.
   */
  private static Route pinJob(Route route, DecodedJobCache cache, Class<?> type) {
    if (!route.template().startsWith("/v1/jobs/{job_id}")
        || route.template().endsWith("/server-export")) {
      return route;
    }
    return route.withHandler(
        (request, body) -> {
          request.holdPin(cache.pinJobInTurn(request.getPathParameter(), type));
          return route.handler().handleRequest(request, body);
        });
  }

  private String getOwnedJobId(ApiRequest request) {
    String jobId = request.getPathParameter();
    request
        .getIdentity()
        .checkOwner("job " + jobId, () -> node.getControlPlane().getJobStatus(jobId).user());
    return jobId;
  }

  private Job cancelJob(ControlPlane control, JobDescriber jobs, String jobId) {
    JobRecord job = control.cancelJob(jobId);
    return job.state() == JobState.COMPLETE
        ? jobs.awaitJob(jobId, Duration.ZERO)
        : JobViews.describeJob(types, job, control.estimateLeaderWallMillis());
  }

  private Snapshot compareLoad(ApiRequest request, LoadComparison comparison) {
    SnapshotRecord snapshot = getSnapshot(request);
    new LoadComparator(node.getControlPlane(), services.imports(), snapshot)
        .requireSameLoad(request.getIdentity().user(), comparison);
    return describeSnapshot(snapshot);
  }

  private SnapshotRecord getSnapshot(ApiRequest request) {
    Long snapshotId = request.findId("snapshot_id");
    return node.getControlPlane().getSnapshot(request.getPathParameter()).requireId(snapshotId);
  }

  private Job reindexSnapshot(ControlPlane control, ApiRequest request) {
    return JobViews.describeJob(
        types,
        types
            .getType(IndexJob.class)
            .submitReindex(
                services.withControl(control),
                request.getCaller(),
                new ReindexRequest(
                    request.getPathParameter(), getSnapshotId(request), request.findPriority()),
                snapshot -> checkOwner(request, snapshot)),
        control.estimateLeaderWallMillis());
  }

  private static void deleteSnapshot(ControlPlane control, ApiRequest request) {
    long snapshotId = getSnapshotId(request);
    checkOwner(request, control.getSnapshot(request.getPathParameter()).requireId(snapshotId));
    control.deleteSnapshot(request.getPathParameter(), snapshotId);
  }

  private static long getSnapshotId(ApiRequest request) {
    return request.getNumericTargetId(
        "snapshot_id", "GET /v1/snapshots/" + request.getPathParameter());
  }

  private static void checkOwner(ApiRequest request, SnapshotRecord snapshot) {
    request.getIdentity().checkOwner("snapshot " + snapshot.name(), snapshot::user);
  }

  /** Returns the route that submits {@code type}, if it has one. */
  private Stream<Route> declareSubmission(JobType<?> type) {
    JobType.Endpoint<? extends JobSubmission> endpoint = type.getEndpoint();
    if (endpoint == null) {
      return Stream.empty();
    }
    String name = endpoint.name();
    boolean isQuery = SnapshotQuery.class.isAssignableFrom(endpoint.requestClass());
    return Stream.of(
        declare(
                type.getSubmitterRole(),
                "POST /v1/jobs/" + name + (isQuery ? "?[snapshot_id]" : ""),
                "submit"
                    + Pattern.compile("(?:^|_)(.)")
                        .matcher(name)
                        .replaceAll(word -> word.group(1).toUpperCase(Locale.ROOT)),
                endpoint.summary())
            .withResponse(Job.class)
            .withIdempotencyKey()
            .serveJson(
                endpoint.requestClass(),
                endpoint.bodyLimit(),
                (request, body) -> submitJob(type, request, body)));
  }

  private Job submitJob(JobType<?> type, ApiRequest request, JobSubmission body) {
    JobSubmission submission =
        body instanceof SnapshotQuery query
            ? query.withSnapshotId(request.resolveSnapshotId(query.snapshotId()))
            : body;
    return new MutationRunner(node.getControlPlane())
        .runSubmission(
            request,
            bound ->
                JobViews.describeJob(
                    types,
                    types.submitJob(
                        type, services.withControl(bound), request.getCaller(), submission),
                    bound.estimateLeaderWallMillis()));
  }

  private Snapshot describeSnapshot(SnapshotRecord snapshot) {
    return CatalogViews.createDescriber(node.getControlPlane()).apply(snapshot);
  }

  private void releaseUpload(ApiRequest request) {
    uploads.releaseChunk(request.getPathParameter());
  }

  private UploadedChunk storeUpload(ApiRequest request) {
    int unpackedBytes = request.getCount("unpacked_bytes", -1);
    int decodedBytes = request.getCount("decoded_bytes", -1);
    int copyCount = request.getCount("copies", Integer.MAX_VALUE);
    InputStream body =
        unpackedBytes < 0
            ? request.getBody()
            : PackedUpload.openText(request.getBody(), unpackedBytes);
    return decodedBytes < 0
        ? uploads.acceptUpload(body, copyCount, node.getNodeId())
        : uploads.acceptEncodedUpload(body, decodedBytes, copyCount, node.getNodeId());
  }
}
