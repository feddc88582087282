package io.deltaspan.query.rows;

import io.deltaspan.api.ExportRequest;
import io.deltaspan.api.Identity;
import io.deltaspan.api.ServerExport;
import io.deltaspan.api.ServerExportRequest;
import io.deltaspan.api.UnfinishedExport;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Json;
import io.deltaspan.common.SingleFlight;
import io.deltaspan.common.SystemErrors;
import io.deltaspan.control.ControlPlane;
import io.deltaspan.control.model.NodeRecord;
import io.deltaspan.control.model.TokenRecord;
import io.deltaspan.query.ScatterGather;
import io.deltaspan.query.result.ResultCatalog;
import io.deltaspan.query.rows.ExportRun.PartCall;
import io.deltaspan.tables.TableFormat;
import io.deltaspan.tables.TableJoiner;
import io.deltaspan.transport.rpc.RpcMethod;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Server-side exports: the node that gets the request has the holders of each cell write part files
 * to the shared export directory. Those files are the only durable state, so any node resumes,
 * lists and cancels an export.
 */
public final class ServerExports {
  /**
   * Who sends a request.
   *
   * @param token returns the catalog's record of the token, which the root token lacks
   * @param requestId shared by the attempts of one call of a client
   */
  public record Requester(
      Identity identity, Supplier<Optional<TokenRecord>> token, @Nullable String requestId) {}

  private static final Logger LOG = LoggerFactory.getLogger(ServerExports.class);
  private static final long DEFAULT_MAX_SIZE_BYTES = 256L << 30;

  /** How long a run is kept after its success, or after a failure that clients retry. */
  private static final Duration FAILURE_RETENTION = Duration.ofMinutes(1);

  private final @Nullable Path root;
  private final ControlPlane control;
  private final ExportPlanner planner;
  private final ResultCatalog results;
  private final SplitService splits;
  private final ScatterGather holders;
  private final Supplier<List<NodeRecord>> knownNodes;
  private final ScatterGather.Service<PartCall, ExportDirectory.Part> partWriting;
  private final Map<ExportDirectory, ExportRun> runs = new ConcurrentHashMap<>();
  private final SingleFlight<ExportDirectory, ExportRun> starts = new SingleFlight<>();

  /** Without a {@code root} directory, every export is refused. */
  public ServerExports(
      @Nullable Path root,
      ControlPlane control,
      ExportPlanner planner,
      ScatterGather holders,
      Supplier<List<NodeRecord>> knownNodes) {
    this.root = root;
    this.control = control;
    this.planner = planner;
    this.holders = holders;
    this.knownNodes = knownNodes;
    results = planner.results();
    splits = planner.splits();
    partWriting =
        holders.registerService(
            RpcMethod.forJson("export.write-part", PartCall.class, ExportDirectory.Part.class),
            call ->
                CompletableFuture.supplyAsync(() -> writePart(call), ServerExports::startThread));
  }

  /** A writer waits for tasks and for the disk, so it is not a task itself. */
  private static void startThread(Runnable writer) {
    Thread.ofPlatform().name("export").daemon().start(writer);
  }

  /** Deletes what unfinished exports have left in the export directory, once it has expired. */
  public void deleteAbandonedExports() {
    try {
      if (root != null && Files.isDirectory(root)) {
        ExportDirectory.deleteAbandonedStaging(root, control::estimateLeaderWallMillis);
      }
      for (Map.Entry<ExportDirectory, ExportRun> entry : Map.copyOf(runs).entrySet()) {
        if (entry.getValue().completion.isDone() && !entry.getKey().isStaged()) {
          runs.remove(entry.getKey(), entry.getValue());
        }
      }
    } catch (IOException | UncheckedIOException failure) {
      LOG.warn("cannot delete the abandoned exports in {}", root, failure);
    }
  }

  public long fetchDeadlineClockMillis() {
    return control.fetchLeaderTimes().deadlineClockMillis();
  }

  public List<UnfinishedExport> listExports() throws IOException {
    List<UnfinishedExport> exports = new ArrayList<>();
    for (ExportDirectory directory : listStaged()) {
      directory.describeStaging(control.estimateLeaderWallMillis()).ifPresent(exports::add);
    }
    return exports;
  }

  /**
   * Stops the unfinished export with this name, and deletes its parts.
   *
   * @param startedAt selects the export that the list showed with this time; the request also
   *     succeeds if that export has been cancelled
   */
  public void cancelExport(String name, String startedAt, Requester requester) throws IOException {
    for (ExportDirectory directory : listStaged()) {
      ExportDirectory.Origin origin =
          directory.name().equals(name) ? directory.findOrigin().orElse(null) : null;
      if (origin != null && startedAt.equals(origin.formatStartTime())) {
        requester
            .identity()
            .checkOwner("the export " + name, () -> resolveOwner(origin, requester));
        if (directory.cancelStaging(control.estimateLeaderWallMillis())) {
          LOG.info(
              "{} cancelled the export to {}", requester.identity().user(), directory.getPath());
          return;
        }
      }
    }
    if (!wasCancelled(name, startedAt)) {
      throw new DeltaspanException(
          ErrorCode.NOT_FOUND,
          "no unfinished export has the name '%s' and the start time %s"
              .formatted(name, startedAt));
    }
  }

  /** A later token of the user's name owns the export only if it was created to inherit. */
  private static String resolveOwner(ExportDirectory.Origin origin, Requester requester) {
    boolean isOfRevokedToken =
        origin.tokenId() != null
            && requester
                .token()
                .get()
                .filter(token -> token.name().equals(origin.user()))
                .filter(token -> !token.listIds().contains(origin.tokenId()))
                .filter(token -> !Boolean.TRUE.equals(token.inherit()))
                .isPresent();
    return isOfRevokedToken ? origin.user() + TokenRecord.REVOKED_SUFFIX : origin.user();
  }

  private boolean wasCancelled(String name, String startedAt) throws IOException {
    for (ExportDirectory directory :
        root == null ? List.<ExportDirectory>of() : ExportDirectory.listCancelled(root)) {
      if (directory.name().equals(name)
          && directory
              .findCancellation()
              .filter(origin -> startedAt.equals(origin.formatStartTime()))
              .isPresent()) {
        return true;
      }
    }
    return false;
  }

  private List<ExportDirectory> listStaged() throws IOException {
    return root != null ? ExportDirectory.listStaged(root) : List.of();
  }

  /** Starts or resumes the export unless it is running, and waits for at most {@code timeout}. */
  public ServerExport awaitExport(
      String jobId, ServerExportRequest request, Requester requester, Duration timeout) {
    ServerExport export;
    try {
      export = advanceExport(jobId, request, requester, timeout);
    } catch (DeltaspanException refusal) {
      if (!isRetried(refusal)) {
        recordOutcome(request, requester, refusal);
      }
      throw refusal;
    }
    recordOutcome(request, requester, describeCancellation(request.name()));
    return export;
  }

  /**
   * An attempt that the client has given up on may still wait in a paused node. Once its request is
   * answered, it must not start an export that was refused, cancelled, or published and removed.
   *
   * @param refusal the response to such an attempt
   */
  private void recordOutcome(
      ServerExportRequest request, Requester requester, DeltaspanException refusal) {
    if (requester.requestId() == null || Boolean.FALSE.equals(request.start())) {
      return;
    }
    try {
      control.refuseRequest(requester.requestId(), refusal);
    } catch (DeltaspanException outcome) {
      if (isRetried(outcome)) {
        throw outcome;
      }
    }
    try {
      if (root != null) {
        ExportDirectory.revokeStarts(root, requester.requestId());
      }
    } catch (IOException failure) {
      LOG.warn("cannot revoke the earlier attempts of an export in {}", root, failure);
    }
  }

  static boolean isRetried(DeltaspanException failure) {
    return failure.getCode() == ErrorCode.UNAVAILABLE || failure.getCode() == ErrorCode.BUSY;
  }

  private ServerExport advanceExport(
      String jobId, ServerExportRequest request, Requester requester, Duration timeout) {

    ExportRequest export =
        Objects.requireNonNullElse(request.export(), new ExportRequest(null, null, null, null));
    ExportDirectory directory =
        openDirectory(
            request.name(), readPinned(jobId, result -> computeFingerprint(result, export)));
    long maxSizeBytes = Objects.requireNonNullElse(request.maxSizeBytes(), DEFAULT_MAX_SIZE_BYTES);
    ExportSelection.requireValid(maxSizeBytes > 0, "max_size_bytes must be positive");
    try {
      // In this order, an export that another thread starts or commits never looks cancelled.
      ExportRun earlier = runs.get(directory);
      directory.finishCancellation();
      boolean isStaged = directory.isStaged();
      Optional<ExportDirectory.Manifest> manifest = directory.findManifest();
      List<String> notes = List.of();
      if (manifest.isEmpty()) {
        boolean isRetry = false;
        if (earlier != null) {
          if (!isStaged
              || earlier.isSuperseded()
              || earlier.completion.state() == Future.State.SUCCESS) {
            runs.remove(directory, earlier);
          } else if (earlier.hasStaleFailure(maxSizeBytes)) {
            runs.remove(directory, earlier);
            isRetry = true;
          }
        }
        if (!isStaged && !mayStart(request, requester, directory)) {
          throw describeCancellation(directory.name());
        }
        ExportRun predecessor = isRetry ? earlier : null;
        ExportRun run =
            starts.getOrLoad(
                runs,
                directory,
                () ->
                    startRun(
                        jobId, export, directory, requester, isStaged, maxSizeBytes, predecessor));
        if (isRetry) {
          run.awaitProgress();
        }
        notes = run.describeProgress().notes();
        if (!awaitRun(directory, run, maxSizeBytes, timeout)) {
          return run.describeProgress();
        }
        manifest = directory.findManifest();
      }
      List<ExportDirectory.Part> parts = manifest.orElseThrow().parts();
      long sizeBytes = parts.stream().mapToLong(ExportDirectory.Part::sizeBytes).sum();
      return new ServerExport(
          "complete", directory.getPath().toString(), parts.size(), parts.size(), sizeBytes, notes);
    } catch (IOException failure) {
      throw describeFailure(directory, failure);
    }
  }

  /** The export directory may hang, so no thread holds a pin or a result while it accesses it. */
  private <T> T readPinned(String jobId, Function<ResultCatalog.Result, T> reader) {
    try (var _ = results.getCache().pinJobInTurn(jobId, ResultCatalog.Result.class)) {
      return reader.apply(results.openResult(jobId));
    }
  }

  private static String computeFingerprint(ResultCatalog.Result result, ExportRequest export) {
    List<Object> identity =
        new ArrayList<>(List.of(result.job().jobId(), result.job().submittedAtMillis(), export));
    // Long weights give smaller parts, so parts that were cut by another bound must not be reused.
    int weightBytes = result.weightLength().boundBytes(TableFormat.parse(export.format()));
    if (weightBytes > ExportSelection.MAX_NUMBER_BYTES) {
      identity.add(weightBytes);
    }
    return UUID.nameUUIDFromBytes(Json.encode(identity)).toString();
  }

  /** Only a new request with {@code start} starts a cancelled export again. */
  private static boolean mayStart(
      ServerExportRequest request, Requester requester, ExportDirectory directory)
      throws IOException {
    ExportDirectory.Origin cancelled = directory.findCancellation().orElse(null);
    if (cancelled == null) {
      return !Boolean.FALSE.equals(request.start());
    }
    return Boolean.TRUE.equals(request.start())
        && (cancelled.requestId() == null || !cancelled.requestId().equals(requester.requestId()));
  }

  /** Returns whether the export is complete. A failure is thrown once; the next request resumes. */
  private boolean awaitRun(
      ExportDirectory directory, ExportRun run, long maxSizeBytes, Duration timeout)
      throws IOException {
    try {
      run.completion.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
    } catch (TimeoutException _) {
      return false;
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      throw DeltaspanException.from(interruption);
    } catch (ExecutionException failure) {
      runs.remove(directory, run);
      directory.finishCancellation();
      boolean isStaged = directory.isStaged();
      if (run.isSuperseded() || run.exceedsOtherLimit(maxSizeBytes)) {
        return false;
      }
      // The run also fails when another node completes the same export first.
      if (directory.findManifest().isEmpty()) {
        throw isStaged ? DeltaspanException.from(failure) : describeCancellation(directory.name());
      }
    }
    return true;
  }

  private ExportRun startRun(
      String jobId,
      ExportRequest export,
      ExportDirectory directory,
      Requester requester,
      boolean isResumed,
      long maxSizeBytes,
      @Nullable ExportRun predecessor) {
    ExportRun run =
        readPinned(
            jobId,
            result ->
                new ExportRun(
                    result,
                    results.createReference(result),
                    directory,
                    planner.planExport(result, export),
                    maxSizeBytes,
                    predecessor));
    try {
      run.checkEstimatedSize(splits);
      // A run that resumes fails if the export has been cancelled or committed meanwhile.
      if (!isResumed) {
        createStaging(directory, jobId, run.countParts(), requester);
      }
      run.recordOrigin();
      directory.markRunning();
    } catch (IOException failure) {
      throw describeFailure(directory, failure);
    }
    startThread(() -> executeRun(directory, run));
    return run;
  }

  /** An attempt of an answered request may join the export, but gets the outcome if it is gone. */
  private void createStaging(
      ExportDirectory directory, String jobId, int partCount, Requester requester)
      throws IOException {
    String requestId = requester.requestId();
    ExportDirectory.Origin origin =
        new ExportDirectory.Origin(
            jobId,
            requester.identity().user(),
            control.estimateLeaderWallMillis(),
            partCount,
            requester.token().get().map(TokenRecord::deriveId).orElse(null),
            requestId);
    if (!directory.createStaging(origin, () -> requestId != null && control.hasOutcome(requestId))
        && !directory.isStaged()
        && directory.findManifest().isEmpty()) {
      control.refuseRequest(
          Objects.requireNonNull(requestId), describeCancellation(directory.name()));
    }
  }

  private void executeRun(ExportDirectory directory, ExportRun run) {
    try {
      // Two parts per thread, so that a node encodes one while it syncs another.
      int windowSize = 2 * knownNodes.get().stream().mapToInt(NodeRecord::threadCount).sum();
      ScatterGather.Read read = holders.startRead(ScatterGather.Workload.BULK);
      run.writeParts(windowSize, requests -> read.scatterRequests(partWriting, requests));
      run.completion.complete(null);
    } catch (IOException | RuntimeException | OutOfMemoryError failure) {
      LOG.warn("the export to {} ended: {}", directory.getPath(), failure.toString());
      run.recordFailure(
          failure instanceof IOException cause ? describeFailure(directory, cause) : failure);
      // Without the run, a poll would resume the export and return before the failure recurs.
      if (!isRetried(DeltaspanException.from(run.completion.exceptionNow()))) {
        return;
      }
    }
    CompletableFuture.delayedExecutor(FAILURE_RETENTION.toMillis(), TimeUnit.MILLISECONDS)
        .execute(() -> runs.remove(directory, run));
  }

  private ExportDirectory.Part writePart(PartCall call) {
    ExportDirectory directory = openDirectory(call.name(), call.fingerprint());
    TableFormat format = TableFormat.parse(call.firstSplit().export().format());
    String partName =
        String.format(
            Locale.ROOT,
            "%s%07d.%s",
            ExportDirectory.PART_PREFIX,
            call.partIndex(),
            format.getExtension());
    try (var _ = splits.reserveSplit(call.result(), call.firstSplit())) {
      return directory.writePart(
          partName,
          output -> {
            TableJoiner joiner = format.createJoiner(output);
            splits.gatherSplits(
                call.result(),
                call.iterateSplits(),
                1,
                table -> {
                  directory.requireStaged();
                  joiner.appendTable(table);
                });
            joiner.finishFile();
          });
    } catch (IOException failure) {
      throw describeFailure(directory, failure);
    }
  }

  private ExportDirectory openDirectory(String name, String fingerprint) {
    if (root == null) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT,
          "node %s has no export directory; start every node with --export-dir"
              .formatted(holders.getAddress()));
    }
    return new ExportDirectory(root, name, fingerprint);
  }

  private static DeltaspanException describeCancellation(String name) {
    return new DeltaspanException(
        ErrorCode.CANCELLED,
        "the export %s was cancelled; a new command, or a request with \"start\": true, starts it again"
            .formatted(name));
  }

  static DeltaspanException describeFailure(ExportDirectory directory, IOException failure) {
    return new DeltaspanException(
        SystemErrors.isDiskFull(failure) ? ErrorCode.INSUFFICIENT_CAPACITY : ErrorCode.INTERNAL,
        "cannot write " + directory.getPath() + ": " + failure,
        failure);
  }
}
