package io.deltaspan.client;

import static io.deltaspan.client.HttpCall.CONTROL_TIMEOUT;
import static io.deltaspan.client.HttpCall.DATA_TIMEOUT;

import io.deltaspan.api.AuditEvent;
import io.deltaspan.api.CatalogRebuild;
import io.deltaspan.api.Change;
import io.deltaspan.api.ClusterRecovery;
import io.deltaspan.api.ClusterStatus;
import io.deltaspan.api.DashboardToken;
import io.deltaspan.api.DashboardTokenRequest;
import io.deltaspan.api.Distance;
import io.deltaspan.api.ExportRequest;
import io.deltaspan.api.FlowRequest;
import io.deltaspan.api.GenerateRequest;
import io.deltaspan.api.Identity;
import io.deltaspan.api.Job;
import io.deltaspan.api.JobQuery;
import io.deltaspan.api.JobTrace;
import io.deltaspan.api.LoadComparison;
import io.deltaspan.api.LoadPreview;
import io.deltaspan.api.LoadPreviewRequest;
import io.deltaspan.api.LoadRequest;
import io.deltaspan.api.MstRequest;
import io.deltaspan.api.PrunePlan;
import io.deltaspan.api.PruneRequest;
import io.deltaspan.api.ServerExport;
import io.deltaspan.api.ServerExportRequest;
import io.deltaspan.api.ShortestPath;
import io.deltaspan.api.SnapRequest;
import io.deltaspan.api.SnappedPoints;
import io.deltaspan.api.Snapshot;
import io.deltaspan.api.SsspRequest;
import io.deltaspan.api.Token;
import io.deltaspan.api.TokenRequest;
import io.deltaspan.api.UnfinishedExport;
import io.deltaspan.api.Usage;
import io.deltaspan.api.VerifyRequest;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Json;
import io.deltaspan.common.Paging;
import io.deltaspan.common.Priority;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The Java client of the HTTP API. It is thread-safe and holds nothing that needs closing.
 *
 * <p>Every call fails over between nodes, and is retried while the cluster is {@code UNAVAILABLE},
 * up to the retry timeout. Retries are safe: all attempts have one request id, whose first outcome
 * is final, and a change of a snapshot or a token is bound to its id. A read is also retried while
 * nodes are {@code BUSY}. Any other error is thrown at once as a {@link DeltaspanException}.
 */
public final class DeltaspanClient {
  public static final Duration DEFAULT_RETRY_TIMEOUT = Duration.ofSeconds(60);

  private static final Duration POLL_DURATION = Duration.ofMillis(900);

  /** More delays the first write, and is memory that the client must first fault in. */
  private static final long MAX_EXPORT_MEMORY_BYTES = 256L << 20;

  private static final int PAGE_SIZE = 1000;

  /** A node holds the vertex ids of a whole request, and a text id may have 1,024 bytes. */
  private static final int TEXT_SNAP_BATCH_SIZE = 10_000;

  private final FailoverTransport transport;

  public DeltaspanClient(ClientConfig config) {
    this(config, DEFAULT_RETRY_TIMEOUT);
  }

  /** Gives up on a call {@code retryTimeout} after its first failed attempt. */
  public DeltaspanClient(ClientConfig config, Duration retryTimeout) {
    this(config, retryTimeout, System.getProperty("user.name"));
  }

  /** With the root token, acts as {@code userName}; a named token determines its own user. */
  public DeltaspanClient(ClientConfig config, Duration retryTimeout, String userName) {
    transport = new FailoverTransport(config, retryTimeout, userName);
  }

  /** Passes one message to {@code listener} for each call that keeps failing for seconds. */
  public DeltaspanClient setRetryListener(Consumer<String> listener) {
    transport.setRetryListener(listener);
    return this;
  }

  /** Makes calls fail without further retries while the cluster waits for absent voters. */
  public DeltaspanClient failOnRecoveryWait() {
    transport.failOnRecoveryWait();
    return this;
  }

  /** Connects to the node of the next call, for a caller with other work. Ignores a failure. */
  public void prepareConnection() {
    transport.prepareConnection();
  }

  public Identity getIdentity() {
    return get("/v1/identity", Identity.class);
  }

  public ClusterStatus getClusterStatus() {
    return get("/v1/cluster", ClusterStatus.class);
  }

  public void drainNode(int nodeId) {
    drainNodes(List.of(nodeId));
  }

  /** Starts the drains of all of one or more nodes, or of none. */
  public void drainNodes(List<Integer> nodeIds) {
    String otherIds =
        nodeIds.stream().skip(1).map(String::valueOf).collect(Collectors.joining(","));
    sendWithoutResponse(
        "POST",
        "/v1/nodes/"
            + nodeIds.getFirst()
            + "/drain"
            + (otherIds.isEmpty() ? "" : "?other_nodes=" + otherIds));
  }

  /** Names the absent voters for which the cluster waits; fails with {@code CONFLICT} if none. */
  public ClusterRecovery planRecovery() {
    return sendRepair("GET", "/v1/cluster/recover", ClusterRecovery.class);
  }

  /** Confirms that the voters of {@code plan} are gone for good, and recovers without them. */
  public ClusterRecovery acceptAbsentVoters(ClusterRecovery plan) {
    return sendRepair(
        "POST", "/v1/cluster/recover?recovery_id=" + plan.recoveryId(), ClusterRecovery.class);
  }

  /** The last resort of docs/backup-and-recovery.md; {@code dryRun} only finds the logs. */
  public CatalogRebuild rebuildCatalog(boolean dryRun) {
    CatalogRebuild plan = sendRepair("GET", "/v1/cluster/rebuild", CatalogRebuild.class);
    if (dryRun) {
      return plan;
    }
    CatalogRebuild rebuild =
        sendRepair(
            "POST", "/v1/cluster/rebuild?generation=" + plan.generation(), CatalogRebuild.class);
    transport.forgetCluster();
    return rebuild;
  }

  private <T> T sendRepair(String method, String path, Class<T> responseType) {
    return send(method, path, null, null, DATA_TIMEOUT, responseType);
  }

  /** Lets jobs and garbage collection continue after a rebuild or a lost commit. */
  public void resumeCluster() {
    String suspensionId = Objects.requireNonNullElse(getClusterStatus().suspensionId(), "none");
    sendWithoutResponse("POST", "/v1/cluster/resume?suspension_id=" + suspensionId);
  }

  /**
   * Uploads local files and waits until their snapshot is durable.
   *
   * @param paths files in any format of docs/input.md; directories of parts; or {@code -} for
   *     standard input
   * @return the complete load job
   */
  public Job loadFiles(List<Path> paths, LoadOptions options, ProgressListener listener) {
    try (SnapshotLoad load = prepareLoad(paths, false, options, listener)) {
      return load.createSnapshot();
    }
  }

  /** If {@code isServerSide}, the nodes read {@code paths} from their import directories. */
  public SnapshotLoad prepareLoad(
      List<Path> paths, boolean isServerSide, LoadOptions options, ProgressListener listener) {
    return prepareLoad(paths, List.of(), isServerSide, options, listener);
  }

  /** Also reads the coordinates in the tables {@code vertexPaths}. */
  public SnapshotLoad prepareLoad(
      List<Path> paths,
      List<Path> vertexPaths,
      boolean isServerSide,
      LoadOptions options,
      ProgressListener listener) {
    return new SnapshotLoad(
        this,
        transport,
        List.of(
            new SnapshotLoad.InputPaths(null, paths),
            new SnapshotLoad.InputPaths(Change.SET_VERTICES, vertexPaths)),
        isServerSide,
        options,
        listener);
  }

  /**
   * Uploads local files of changes, and waits until the snapshot derived from {@code base} is
   * durable.
   */
  public Job deriveSnapshot(
      String base,
      Map<Change, List<Path>> changes,
      LoadOptions options,
      ProgressListener listener) {
    try (SnapshotLoad load = prepareDerivation(base, changes, false, options, listener)) {
      return load.createSnapshot();
    }
  }

  /** Like {@link #prepareLoad}, for a snapshot that applies {@code changes} to {@code base}. */
  public SnapshotLoad prepareDerivation(
      String base,
      Map<Change, List<Path>> changes,
      boolean isServerSide,
      LoadOptions options,
      ProgressListener listener) {
    List<SnapshotLoad.InputPaths> paths =
        new TreeMap<>(changes)
            .entrySet().stream()
                .map(entry -> new SnapshotLoad.InputPaths(entry.getKey(), entry.getValue()))
                .toList();
    return new SnapshotLoad(this, transport, paths, isServerSide, options.withBase(base), listener);
  }

  public Job submitLoad(LoadRequest request) {
    return submitJob("load", request, createIdempotencyKey());
  }

  public Job submitGenerate(GenerateRequest request) {
    return submitJob("generate", request, createIdempotencyKey());
  }

  public Job submitSssp(SsspRequest request) {
    return submitJob("sssp", request, createIdempotencyKey());
  }

  public Job submitMst(MstRequest request) {
    return submitJob("mst", request, createIdempotencyKey());
  }

  public Job submitVerify(VerifyRequest request) {
    return submitJob("verify", request, createIdempotencyKey());
  }

  /**
   * Submits {@code request} to {@code /v1/jobs/KIND}; the same key returns the same job, or {@code
   * CONFLICT} if that had another request.
   */
  public Job submitJob(String kind, Object request, String idempotencyKey) {
    return send("POST", "/v1/jobs/" + kind, request, idempotencyKey, CONTROL_TIMEOUT, Job.class);
  }

  private static String createIdempotencyKey() {
    return UUID.randomUUID().toString();
  }

  public List<Job> listJobs() {
    return streamJobs(JobQuery.ALL).toList();
  }

  /** Returns jobs in order of submission, without summaries. The stream reads a page at a time. */
  public Stream<Job> streamJobs(JobQuery query) {
    String path = "/v1/jobs?" + encodeQuery(query);
    if (query.limit() != null) {
      return Stream.of(get(path, Job[].class));
    }
    return Paging.streamPages(
        "job-0",
        after -> List.of(get(path + "&after=" + after + "&limit=" + PAGE_SIZE, Job[].class)),
        PAGE_SIZE,
        (_, page) -> page.getLast().jobId());
  }

  public JobTrace getTrace(String jobId) {
    return get(getJobPath(jobId) + "/trace", JobTrace.class);
  }

  public Job getJob(String jobId) {
    return get(getJobPath(jobId), Job.class);
  }

  /** Waits until the job is complete, failed or cancelled. */
  public Job awaitJob(String jobId, ProgressListener listener) {
    while (true) {
      Job job = get(getJobPath(jobId) + "?wait_millis=" + POLL_DURATION.toMillis(), Job.class);
      if (job.hasFinished()) {
        return job;
      }
      Job.Progress progress =
          Objects.requireNonNullElse(job.progress(), new Job.Progress(job.state(), 0, null, null));
      if (progress.restart() != null) {
        listener.reportNote(progress.restart());
      }
      listener.reportProgress(progress.phase(), progress.fraction());
    }
  }

  /** Waits for {@code submitted}, and throws its error unless it completes. */
  public Job awaitCompletion(Job submitted, ProgressListener listener) {
    Job job = awaitJob(submitted.jobId(), listener);
    if (job.state().equals("complete")) {
      return job;
    }
    throw new JobFailedException(job);
  }

  /** Waits until the index of snapshot {@code name} is no longer being built. */
  public Snapshot awaitIndex(String name, ProgressListener listener) {
    return awaitIndex(getSnapshot(name), listener);
  }

  /** Waits until the index of {@code first} is no longer being built; fails if it is deleted. */
  public Snapshot awaitIndex(Snapshot first, ProgressListener listener) {
    Snapshot snapshot = first;
    while (snapshot.indexState().equals("building") && snapshot.indexJobId() != null) {
      awaitJob(snapshot.indexJobId(), listener);
      snapshot = getSnapshot(first.snapshot(), first.snapshotId());
    }
    return snapshot;
  }

  public Job cancelJob(String jobId) {
    return send("POST", getJobPath(jobId) + "/cancel", null, null, CONTROL_TIMEOUT, Job.class);
  }

  public void deleteJob(String jobId) {
    sendWithoutResponse("DELETE", getJobPath(jobId));
  }

  public Distance getDistance(String jobId, String source, String vertex) {
    return getDistance(jobId, source, vertex, List.of());
  }

  /** Also returns the sum of each of the attributes {@code sum} along the route. */
  public Distance getDistance(String jobId, String source, String vertex, List<String> sum) {
    String path = getJobPath(jobId) + "/distance" + encodeVertexQuery(source, vertex, sum);
    return send(
        "GET", path, null, null, sum.isEmpty() ? CONTROL_TIMEOUT : DATA_TIMEOUT, Distance.class);
  }

  public ShortestPath getPath(String jobId, String source, String vertex) {
    return getPath(jobId, source, vertex, List.of());
  }

  /** Each edge also has the sum of each of the attributes {@code sum} up to its target. */
  public ShortestPath getPath(String jobId, String source, String vertex, List<String> sum) {
    String path = getJobPath(jobId) + "/path" + encodeVertexQuery(source, vertex, sum);
    return send("GET", path, null, null, DATA_TIMEOUT, ShortestPath.class);
  }

  /**
   * Writes a result in the request's format. After a failure {@code output} holds only a prefix.
   */
  public void exportResult(
      String jobId, ExportRequest request, OutputStream output, ProgressListener listener)
      throws IOException {
    createDownloader(getJobPath(jobId)).download(request, output, listener);
  }

  /** Writes the flow of each arc on the routes of {@code demands}, a whole CSV or Parquet file. */
  public void exportFlows(
      String jobId,
      FlowRequest request,
      byte[] demands,
      OutputStream output,
      ProgressListener listener)
      throws IOException {
    new FlowDownloader(transport, listener)
        .download(getFlowPath(jobId, request), demands.length, body -> body.write(demands), output);
  }

  /** Reads the demands from a file, a pipe or {@code -}, without holding them in memory. */
  public void exportFlows(
      String jobId,
      FlowRequest request,
      Path demandFile,
      OutputStream output,
      ProgressListener listener)
      throws IOException {
    try (InputSource demands = InputSource.open(demandFile)) {
      long sizeBytes = demands.getSizeBytes();
      new FlowDownloader(transport, listener)
          .download(
              getFlowPath(jobId, request),
              sizeBytes,
              body -> demands.copyRange(0, sizeBytes, body),
              output);
    }
  }

  private static String getFlowPath(String jobId, FlowRequest request) {
    return getJobPath(jobId)
        + "/flows?"
        + encodeQuery(request)
        + encodeList("columns", request.columns());
  }

  /**
   * Writes a snapshot's edges as a table that a load reads. After a failure {@code output} holds
   * only a prefix.
   */
  public void exportSnapshot(
      String name, ExportRequest request, OutputStream output, ProgressListener listener)
      throws IOException {
    createDownloader("/v1/snapshots/" + encode(name)).download(request, output, listener);
  }

  /** Writes a result in the request's format; {@code file} appears only when it is whole. */
  public void exportResult(
      String jobId, ExportRequest request, Path file, ProgressListener listener) {
    OutputFiles.writeFile(file, output -> exportResult(jobId, request, output, listener));
  }

  /** Has the nodes write part files in the directory {@code name} of their export directory. */
  public ServerExport exportOnServer(
      String jobId, String name, ExportRequest request, ProgressListener listener) {
    return exportOnServer(jobId, new ServerExportRequest(name, request), listener);
  }

  public ServerExport exportOnServer(
      String jobId, ServerExportRequest request, ProgressListener listener) {
    for (boolean isFirst = true; ; isFirst = false) {
      ServerExport export =
          advanceServerExport(
              jobId,
              request.withStart(isFirst),
              POLL_DURATION,
              isFirst ? listener : ProgressListener.NONE);
      export.notes().forEach(listener::reportNote);
      if (export.state().equals("complete")) {
        return export;
      }
      listener.reportProgress("export", (double) export.finishedPartCount() / export.partCount());
    }
  }

  /**
   * Starts or resumes a server-side export unless it runs, and waits for at most {@code timeout}.
   */
  public ServerExport advanceServerExport(
      String jobId, ServerExportRequest request, Duration timeout) {
    return advanceServerExport(jobId, request, timeout, ProgressListener.NONE);
  }

  private ServerExport advanceServerExport(
      String jobId, ServerExportRequest request, Duration timeout, ProgressListener listener) {
    String path = getJobPath(jobId) + "/server-export?wait_millis=" + timeout.toMillis();
    return postWithProgress(path, request, ServerExport.class, "plan", listener);
  }

  /** Returns the server-side exports that are running or interrupted. */
  public List<UnfinishedExport> listServerExports() {
    return List.of(get("/v1/server-exports", UnfinishedExport[].class));
  }

  /** Stops an unfinished server-side export, and deletes its parts. */
  public void cancelServerExport(String name) {
    UnfinishedExport export =
        listServerExports().stream()
            .filter(candidate -> candidate.name().equals(name))
            .findAny()
            .orElseThrow(
                () ->
                    new DeltaspanException(
                        ErrorCode.NOT_FOUND, "no unfinished export has the name '" + name + "'"));
    sendWithoutResponse(
        "DELETE",
        "/v1/server-exports/" + encode(name) + "?started_at=" + encode(export.startedAt()));
  }

  private ExportDownloader createDownloader(String path) {
    return new ExportDownloader(
        transport, path, Math.min(MAX_EXPORT_MEMORY_BYTES, Runtime.getRuntime().maxMemory() / 4));
  }

  public List<Snapshot> listSnapshots() {
    return listSnapshots("", null);
  }

  /** Returns the snapshots whose name sorts after {@code afterName}, or the first of them. */
  public List<Snapshot> listSnapshots(String afterName, @Nullable Integer limit) {
    String query = "?after=" + encode(afterName) + (limit == null ? "" : "&limit=" + limit);
    return List.of(get("/v1/snapshots" + query, Snapshot[].class));
  }

  public boolean hasSnapshot(String name) {
    return Stream.of(get("/v1/snapshots?limit=1&prefix=" + encode(name), Snapshot[].class))
        .anyMatch(snapshot -> snapshot.snapshot().equals(name));
  }

  /** Submits a new build of the snapshot's index, or returns the one that is under way. */
  public Job submitReindex(String name, @Nullable Priority priority) {
    String query = priority == null ? "" : "&priority=" + priority;
    String path =
        "/v1/snapshots/" + encode(name) + "/reindex?snapshot_id=" + getSnapshot(name).snapshotId();
    return send("POST", path + query, null, createIdempotencyKey(), CONTROL_TIMEOUT, Job.class);
  }

  public Snapshot getSnapshot(String name) {
    return get("/v1/snapshots/" + encode(name), Snapshot.class);
  }

  /** Fails with {@code NOT_FOUND} if another snapshot than {@code snapshotId} has the name. */
  public Snapshot getSnapshot(String name, long snapshotId) {
    return get(getSnapshotPath(name, snapshotId), Snapshot.class);
  }

  /** Returns the snapshot that {@code job} has created or read; a load must be complete. */
  public Snapshot getSnapshotOfJob(Job job) {
    // A list has no id for a load of an earlier release.
    Job described = job.snapshotId() == null ? getJob(job.jobId()) : job;
    return getSnapshot(job.snapshot(), Objects.requireNonNull(described.snapshotId()));
  }

  /** Returns the snapshot of the load's name, or throws CONFLICT if another load made it. */
  public Snapshot compareLoad(LoadComparison comparison) {
    return post(
        "/v1/snapshots/" + encode(comparison.load().name()) + "/compare",
        comparison,
        Snapshot.class);
  }

  /** Returns the nearest vertex of each of any number of points, in their order. */
  public List<SnappedPoints.Point> snapPoints(
      String snapshotName, SnapRequest request, ProgressListener listener) {
    Snapshot snapshot = getSnapshot(snapshotName);
    String path =
        "/v1/snapshots/" + encode(snapshotName) + "/snap?snapshot_id=" + snapshot.snapshotId();
    int batchSize =
        snapshot.idType().equals("text") ? TEXT_SNAP_BATCH_SIZE : SnapRequest.MAX_POINT_COUNT;
    List<SnappedPoints.Point> points = new ArrayList<>();
    for (int start = 0, count = request.longitudes().size(); start < count; start += batchSize) {
      double fraction = (double) start / count;
      ProgressListener batchListener = (phase, _) -> listener.reportProgress(phase, fraction);
      listener.reportProgress("snap", fraction);
      int end = Math.min(count, start + batchSize);
      SnapRequest batch =
          new SnapRequest(
              request.longitudes().subList(start, end),
              request.latitudes().subList(start, end),
              request.maxSnapDistance());
      points.addAll(
          postWithProgress(path, batch, SnappedPoints.class, "snap", batchListener).points());
    }
    return points;
  }

  /** Sends one request of {@link SnapshotLoad#previewInput}. */
  public LoadPreview previewLoad(LoadPreviewRequest request) {
    return post("/v1/load-preview", request, LoadPreview.class);
  }

  /** Lists old jobs and snapshots, and deletes nothing. */
  public PrunePlan planPrune(PruneRequest request) {
    return post(
        "/v1/prune-plan",
        request.clientTimeMillis() == null
            ? request.withClientTime(System.currentTimeMillis())
            : request,
        PrunePlan.class);
  }

  /** Deletes the snapshot that has {@code name} now, and never a later one. */
  public void deleteSnapshot(String name) {
    deleteSnapshot(name, getSnapshot(name).snapshotId());
  }

  /** Fails with {@code NOT_FOUND} if another snapshot than {@code snapshotId} has the name. */
  public void deleteSnapshot(String name, long snapshotId) {
    sendWithoutResponse("DELETE", getSnapshotPath(name, snapshotId));
  }

  /** Creates a user's token; only this response contains the secret. */
  public Token createToken(TokenRequest request) {
    return send(
        "POST", "/v1/tokens", request, createIdempotencyKey(), CONTROL_TIMEOUT, Token.class);
  }

  /** Creates a short-lived, read-only token of this client's user. */
  public DashboardToken createDashboardToken(DashboardTokenRequest request) {
    return send(
        "POST", "/v1/dashboard-tokens", request, null, CONTROL_TIMEOUT, DashboardToken.class);
  }

  public List<Usage> listUsage() {
    return List.of(get("/v1/usage", Usage[].class));
  }

  /** Returns the latest events, the oldest first. Each filter may be null. */
  public List<AuditEvent> listAuditEvents(
      @Nullable Duration since, @Nullable String user, int limit) {
    String query =
        "?limit="
            + limit
            + (since == null ? "" : "&since_seconds=" + since.toSeconds())
            + (user == null ? "" : "&user=" + encode(user));
    return List.of(get("/v1/audit-events" + query, AuditEvent[].class));
  }

  public List<Token> listTokens() {
    return List.of(get("/v1/tokens", Token[].class));
  }

  /** Revokes the token that has {@code name} now, and never a later one. */
  public void revokeToken(String name) {
    Token token =
        listTokens().stream()
            .filter(candidate -> candidate.name().equals(name))
            .findAny()
            .orElseThrow(
                () ->
                    new DeltaspanException(
                        ErrorCode.NOT_FOUND, "token " + name + " does not exist"));
    sendWithoutResponse("DELETE", "/v1/tokens/" + encode(name) + "?token_id=" + token.tokenId());
  }

  private <T> T get(String path, Class<T> responseType) {
    return send("GET", path, null, null, CONTROL_TIMEOUT, responseType);
  }

  private <T> T post(String path, Object body, Class<T> responseType) {
    return send("POST", path, body, null, DATA_TIMEOUT, responseType);
  }

  private <T> T postWithProgress(
      String path, Object body, Class<T> responseType, String phase, ProgressListener listener) {
    ReportingReader<T> reader =
        new ReportingReader<>(HttpCall.ResponseReader.decodeJson(responseType), phase, listener);
    return transport.send(
        new HttpCall<>("POST", path, HttpCall.Body.encodeJson(body), null, DATA_TIMEOUT, reader));
  }

  private void sendWithoutResponse(String method, String path) {
    transport.send(HttpCall.createEmpty(method, path));
  }

  private <T> T send(
      String method,
      String path,
      @Nullable Object body,
      @Nullable String idempotencyKey,
      Duration readTimeout,
      Class<T> responseType) {
    return transport.send(
        new HttpCall<>(
            method,
            path,
            body == null ? null : HttpCall.Body.encodeJson(body),
            idempotencyKey,
            readTimeout,
            HttpCall.ResponseReader.decodeJson(responseType)));
  }

  private static String getSnapshotPath(String name, long snapshotId) {
    return "/v1/snapshots/" + encode(name) + "?snapshot_id=" + snapshotId;
  }

  private static String getJobPath(String jobId) {
    return "/v1/jobs/" + encode(jobId);
  }

  private static String encodeVertexQuery(String source, String vertex, List<String> sum) {
    return "?source=" + encode(source) + "&vertex=" + encode(vertex) + encodeList("sum", sum);
  }

  private static String encodeList(String name, List<String> entries) {
    return entries.isEmpty() ? "" : "&" + name + "=" + encode(Json.toTree(entries).toString());
  }

  /** Encodes the scalar fields of a record. */
  private static String encodeQuery(Object query) {
    return Json.toTree(query)
        .propertyStream()
        .filter(field -> field.getValue().isValueNode())
        .map(field -> field.getKey() + "=" + encode(field.getValue().asText()))
        .collect(Collectors.joining("&"));
  }

  private static String encode(String text) {
    return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20");
  }
}
