package io.deltaspan.query.rows;

import io.deltaspan.api.ExportPiece;
import io.deltaspan.api.ExportPlan;
import io.deltaspan.api.ExportRequest;
import io.deltaspan.common.Futures;
import io.deltaspan.common.Json;
import io.deltaspan.common.MemoryPool;
import io.deltaspan.common.OrderedWindow;
import io.deltaspan.query.ReadResources;
import io.deltaspan.query.ScatterGather;
import io.deltaspan.query.ScatterGather.Request;
import io.deltaspan.query.ScatterGather.Workload;
import io.deltaspan.query.artifact.ArtifactReader;
import io.deltaspan.query.result.DecodedJobCache;
import io.deltaspan.query.result.ResultCatalog;
import io.deltaspan.tables.CsvIdNote;
import io.deltaspan.tables.TableFormat;
import io.deltaspan.tables.TableJoiner;
import io.deltaspan.transport.rpc.RpcMethod;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Has the holders of an export's cells measure and encode its splits. */
public final class SplitService {
  /** The splits of one cell, and the largest one's size as CSV. */
  record CellSize(int splitCount, long maxSplitBytes, Map<CsvIdNote, String> idNotes) {}

  /**
   * A split, or the cells of a batch that are in one group of the index.
   *
   * @param maxRowBytes keeps the whole batch, which a client may have made up, within a split's
   *     size
   */
  private record Task(ResultCatalog.Reference result, ExportPiece split, long maxRowBytes) {}

  private record TaskKey(int group, Optional<String> firstHolder) {}

  private static final int MAX_WINDOW_SIZE = 64;

  /** Spans the write of a split, so that other readers do not evict the job before the next one. */
  private static final Duration PIN_RETENTION = Duration.ofSeconds(2);

  /** Bounds the duration of a task, and its open writers. */
  private static final int MAX_TASK_CELL_COUNT = 32;

  private final ResultCatalog results;
  private final ArtifactReader artifacts;
  private final ScatterGather holders;
  private final ReadResources resources;
  private final ScatterGather.Service<Task, byte[]> encoding;
  private final ScatterGather.Service<Task, CellSize> measuring;

  public SplitService(
      ResultCatalog results,
      ArtifactReader artifacts,
      ScatterGather holders,
      ReadResources resources) {
    this.results = results;
    this.artifacts = artifacts;
    this.holders = holders;
    this.resources = resources;
    RpcMethod.Codec<Task> codec = RpcMethod.Codec.forJson(Task.class);
    encoding =
        holders.registerService(
            new RpcMethod<>("export.encode", codec, RpcMethod.Codec.BYTES),
            task -> results.startRead(task.result(), result -> submitEncoding(result, task)));
    measuring =
        holders.registerService(
            new RpcMethod<>("export.measure", codec, RpcMethod.Codec.forJson(CellSize.class)),
            task -> results.startRead(task.result(), result -> submitMeasurement(result, task)));
  }

  private CompletableFuture<byte[]> submitEncoding(ResultCatalog.Result result, Task task) {
    ExportSelection selection = ExportSelection.parseSplit(result, task.split());
    ExportPiece split = task.split();
    List<ExportPiece.CellTargets> batch = split.batch();
    return resources.submitRead(
        batch == null ? resources.exports() : resources.tables(),
        selection.estimateTaskBytes(split),
        results.guardRead(
            task.result(),
            () ->
                batch == null
                    ? new SplitEncoder(selection, artifacts, split).encodeSplit()
                    : SplitEncoder.encodeBatch(selection, artifacts, split, task.maxRowBytes())));
  }

  private CompletableFuture<CellSize> submitMeasurement(ResultCatalog.Result result, Task task) {
    SplitEncoder encoder =
        new SplitEncoder(ExportSelection.parseSplit(result, task.split()), artifacts, task.split());
    return resources.tables().submitTask(0, results.guardRead(task.result(), encoder::measureCell));
  }

  /** Returns whether a node was late recently, or is excluded, so that clients should avoid it. */
  boolean isAvoided(String address) {
    return holders.isAvoided(address);
  }

  /** Returns the size of the cell of each of {@code firstSplits}. */
  List<CellSize> measureCells(ResultCatalog.Result result, List<ExportPiece> firstSplits) {
    List<CellSize> sizes = new ArrayList<>();
    while (sizes.size() < firstSplits.size()) {
      int count =
          resources.fitWindow(
              estimateCallBytes(firstSplits.getFirst().export()),
              firstSplits.size() - sizes.size());
      List<Request<Task>> requests =
          firstSplits.subList(sizes.size(), sizes.size() + count).stream()
              .map(split -> createRequest(result, split, 0))
              .toList();
      sizes.addAll(holders.gatherResponses(Workload.TABLE, measuring, requests));
    }
    return sizes;
  }

  /** Every call of an export repeats its list of sources. */
  private static long estimateCallBytes(ExportRequest export) {
    return 4L * Json.encode(export).length;
  }

  /** Checks a client's split, and reserves the memory in which it waits for that client. */
  public MemoryPool.Reservation reserveResponse(String jobId, ExportPiece split) {
    return resources.reserveResponse(estimateSplitBytes(results.loadResult(jobId), split));
  }

  /** Like {@link #reserveResponse}, for a split of a server-side export, which waits longer. */
  public Closeable reserveSplit(ResultCatalog.Reference reference, ExportPiece split) {
    return resources.reserveFileSplit(
        Futures.awaitResult(
            startPinnedRead(
                reference,
                result -> CompletableFuture.completedFuture(estimateSplitBytes(result, split)))));
  }

  private <T> CompletableFuture<T> startPinnedRead(
      ResultCatalog.Reference reference,
      Function<ResultCatalog.Result, CompletableFuture<T>> reader) {
    return results.startRead(
        reference,
        ReadResources.STAGE_TIMEOUT,
        result -> {
          CompletableFuture<T> read = reader.apply(result);
          DecodedJobCache.Pin pin =
              results.getCache().pinJob(reference.jobId(), ResultCatalog.Result.class);
          var _ =
              read.whenCompleteAsync(
                  (_, _) -> pin.close(),
                  CompletableFuture.delayedExecutor(
                      PIN_RETENTION.toMillis(), TimeUnit.MILLISECONDS, Runnable::run));
          return read;
        });
  }

  private static long estimateSplitBytes(ResultCatalog.Result result, ExportPiece split) {
    return ExportSelection.parseSplit(result, split).estimateSplitBytes(split);
  }

  /** Returns a split that {@link #reserveResponse} has checked, as a whole file. */
  public byte[] fetchSplit(String jobId, ExportPiece split) {
    Workload workload = split.batch() == null ? Workload.BULK : Workload.TABLE;
    return results.readResult(
        jobId,
        result ->
            TableFormat.parse(split.export().format())
                .joinTables(holders.gatherResponses(workload, encoding, cutTasks(result, split))));
  }

  /** Streams a whole export, and writes nothing until its first split is encoded. */
  public void writeExport(String jobId, ExportPlan plan, OutputStream output) throws IOException {
    ResultCatalog.Result result = results.loadResult(jobId);
    long callBytes = plan.pieceSizeBytes() + estimateCallBytes(plan.export());
    int windowSize = resources.fitWindow(callBytes, Math.min(plan.countPieces(), MAX_WINDOW_SIZE));
    TableJoiner joiner = TableFormat.parse(plan.export().format()).createJoiner(output);
    try (MemoryPool.Reservation _ = resources.reserveResponse(windowSize * callBytes)) {
      SplitReader reader = new SplitReader();
      gatherSplits(
          plan.streamPieces().iterator(),
          windowSize,
          split -> reader.startSplit(result, split),
          joiner::appendTable);
      joiner.finishFile();
    }
  }

  /**
   * Passes the tables of {@code splits} to {@code sink}, in order. The job is pinned only during
   * and shortly after the encoding of a split, so {@code sink} may hang.
   */
  public void gatherSplits(
      ResultCatalog.Reference reference,
      Iterator<ExportPiece> splits,
      int windowSize,
      OrderedWindow.Sink<byte[]> sink)
      throws IOException {
    SplitReader reader = new SplitReader();
    gatherSplits(
        splits,
        windowSize,
        split -> startPinnedRead(reference, result -> reader.startSplit(result, split)),
        sink);
  }

  private static void gatherSplits(
      Iterator<ExportPiece> splits,
      int windowSize,
      Function<ExportPiece, Future<List<byte[]>>> starter,
      OrderedWindow.Sink<byte[]> sink)
      throws IOException {
    OrderedWindow.runTasks(
        splits,
        () -> windowSize,
        starter,
        tables -> {
          for (byte[] table : tables) {
            sink.acceptResult(table);
          }
        });
  }

  /** The calls for the splits of one export. */
  private final class SplitReader {
    private final ScatterGather.Read bulkRead = holders.startRead(Workload.BULK);
    private final ScatterGather.Read tableRead = holders.startRead(Workload.TABLE);

    CompletableFuture<List<byte[]>> startSplit(ResultCatalog.Result result, ExportPiece split) {
      return (split.batch() == null ? bulkRead : tableRead)
          .scatterRequests(encoding, cutTasks(result, split));
    }
  }

  /** Cuts a batch where its cells' group or first holder changes. */
  private List<Request<Task>> cutTasks(ResultCatalog.Result result, ExportPiece split) {
    List<ExportPiece.CellTargets> cells = split.batch();
    if (cells == null) {
      return List.of(createRequest(result, split, 0));
    }
    long rowCount = ExportSelection.parse(result, split.export()).countRows(split);
    long maxRowBytes = SplitPlanner.MAX_SPLIT_BYTES / Math.max(1, rowCount);
    List<TaskKey> keys =
        cells.stream()
            .map(
                cell ->
                    new TaskKey(
                        result.requireDistances().findGroup(cell.cell()),
                        holders.findFirstHolder(result.getBlobId(cell.cell()))))
            .toList();
    int[] starts = ScatterGather.cutRuns(keys, MAX_TASK_CELL_COUNT);
    return IntStream.range(0, starts.length - 1)
        .mapToObj(run -> cells.subList(starts[run], starts[run + 1]))
        .map(run -> createRequest(result, ExportPiece.forBatch(split.export(), run), maxRowBytes))
        .toList();
  }

  private Request<Task> createRequest(
      ResultCatalog.Result result, ExportPiece split, long maxRowBytes) {
    return new Request<>(
        result.getBlobId(split.cell()),
        new Task(results.createReference(result), split, maxRowBytes));
  }
}
