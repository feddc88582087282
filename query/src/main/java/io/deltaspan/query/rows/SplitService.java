package io.deltaspan.query.rows;

import io.deltaspan.api.ExportPiece;
import io.deltaspan.api.ExportRequest;
import io.deltaspan.common.Json;
import io.deltaspan.query.ReadResources;
import io.deltaspan.query.ScatterGather;
import io.deltaspan.query.ScatterGather.Request;
import io.deltaspan.query.ScatterGather.Workload;
import io.deltaspan.query.artifact.ArtifactReader;
import io.deltaspan.query.result.ResultCatalog;
import io.deltaspan.tables.CsvIdNote;
import io.deltaspan.tables.TableFormat;
import io.deltaspan.transport.rpc.RpcMethod;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/** Has the replica nodes of an export's cells measure and encode its splits. */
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

  private record TaskKey(int group, Optional<String> firstReplicaNode) {}

  /** Bounds the duration of a task, and its open writers. */
  private static final int MAX_TASK_CELL_COUNT = 32;

  private final ResultCatalog results;
  private final ArtifactReader artifacts;
  private final ScatterGather replicaNodes;
  private final ReadResources resources;
  private final ScatterGather.Service<Task, byte[]> encoding;
  private final ScatterGather.Service<Task, CellSize> measuring;

  public SplitService(
      ResultCatalog results,
      ArtifactReader artifacts,
      ScatterGather replicaNodes,
      ReadResources resources) {
    this.results = results;
    this.artifacts = artifacts;
    this.replicaNodes = replicaNodes;
    this.resources = resources;
    RpcMethod.Codec<Task> codec = RpcMethod.Codec.forJson(Task.class);
    encoding =
        replicaNodes.registerService(
            new RpcMethod<>("export.encode", codec, RpcMethod.Codec.BYTES),
            task -> results.startRead(task.result(), result -> submitEncoding(result, task)));
    measuring =
        replicaNodes.registerService(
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
    return replicaNodes.isAvoided(address);
  }

  boolean isLocal(String address) {
    return replicaNodes.getAddress().equals(address);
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
      sizes.addAll(replicaNodes.gatherResponses(Workload.TABLE, measuring, requests));
    }
    return sizes;
  }

  /** Every call of an export repeats its list of sources. */
  static long estimateCallBytes(ExportRequest export) {
    return 4L * Json.encode(export).length;
  }

  /** Returns a valid split as a whole file. */
  byte[] fetchSplit(String jobId, ExportPiece split) {
    Workload workload = split.batch() == null ? Workload.BULK : Workload.TABLE;
    return results.readResult(
        jobId,
        result ->
            TableFormat.parse(split.export().format())
                .joinTables(
                    replicaNodes.gatherResponses(workload, encoding, cutTasks(result, split))));
  }

  /** Returns a function that starts the calls for the splits of one export. */
  BiFunction<ResultCatalog.Result, ExportPiece, CompletableFuture<List<byte[]>>> openReader() {
    ScatterGather.Read bulkRead = replicaNodes.startRead(Workload.BULK);
    ScatterGather.Read tableRead = replicaNodes.startRead(Workload.TABLE);
    return (result, split) ->
        (split.batch() == null ? bulkRead : tableRead)
            .scatterRequests(encoding, cutTasks(result, split));
  }

  /** Cuts a batch where its cells' group or first replica node changes. */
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
                        replicaNodes.findFirstReplicaNode(result.getBlobId(cell.cell()))))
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
