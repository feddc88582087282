package io.deltaspan.engine.hierarchy.query;

import static io.deltaspan.engine.hierarchy.query.LevelDataflow.CELL_LEVEL;

import io.deltaspan.engine.hierarchy.build.EntryCompiler;
import io.deltaspan.engine.hierarchy.query.BatchMemos.CellResult;
import io.deltaspan.format.index.SweepProgram;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.runtime.StageNode;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Computes the parts of one batch's cells on one node, from the rows of its dataflow. */
final class CellParts {
  /** {@code rows} has those of all sources that are pending in {@code memo}. */
  private record CachedRows(
      InputRows rows, SweepMemo<CellResult> memo, byte @Nullable [] referencePart) {}

  /** A computation whose inputs have arrived. */
  interface PartEncoder {
    byte[] encodePart(Runnable checkCancelled);
  }

  private final StageNode node;
  private final SnapshotLayout snapshot;
  private final IndexedBatchPlan plan;
  private final LevelDataflow dataflow;
  private final BatchMemos memos;
  private final CellTargets targets;
  private final FutureCache<Integer, CachedRows> rowsByCell = new FutureCache<>();
  private final LongAdder sweptArcCount = new LongAdder();

  CellParts(
      StageNode node,
      SnapshotLayout snapshot,
      IndexedBatchPlan plan,
      LevelDataflow dataflow,
      BatchMemos memos,
      CellTargets targets) {
    this.node = node;
    this.snapshot = snapshot;
    this.plan = plan;
    this.dataflow = dataflow;
    this.memos = memos;
    this.targets = targets;
  }

  long estimateMemoryBytes(int cell) {
    return plan.computeCellReservation(snapshot, cell) + targets.estimateBytes(cell);
  }

  void prefetchRows(int cell) {
    var _ = fetchRows(cell);
  }

  private CompletableFuture<CachedRows> fetchRows(int cell) {
    return rowsByCell.getFuture(cell, this::pullRows);
  }

  private CompletableFuture<CachedRows> pullRows(int cell) {
    SweepMemo<CellResult> memo = memos.loadCell(cell, targets.listVertices(cell));
    ReferenceRows reference = dataflow.getReference();
    if (reference == null) {
      return pullRows(cell, memo, null);
    }
    if (!reference.isShared(CELL_LEVEL, cell) && !plan.batchesSearches()) {
      // A changed cell is always swept, and usually last. The cache keeps its program until then.
      var _ = node.submitWork(estimateMemoryBytes(cell), () -> dataflow.loadCell(cell));
    }
    return CompletableFuture.supplyAsync(
            () -> reference.getBatch().readCell(cell), Thread::startVirtualThread)
        .thenCompose(
            part ->
                addReferenceResults(cell, memo, reference, part)
                    .thenCompose(completed -> pullRows(cell, completed, part)));
  }

  private CompletableFuture<CachedRows> pullRows(
      int cell, SweepMemo<CellResult> memo, byte @Nullable [] referencePart) {
    return dataflow
        .fetchRows(CELL_LEVEL, cell, 0, plan.sourceAddresses().length, memo)
        .thenApply(rows -> new CachedRows(rows, memo, referencePart));
  }

  /**
   * Returns {@code memo} with the reference's result of each source, if the cell is shared. What
   * {@code part} lacks is swept from the reference's rows, while the top graph is searched.
   */
  private CompletableFuture<SweepMemo<CellResult>> addReferenceResults(
      int cell, SweepMemo<CellResult> memo, ReferenceRows reference, byte[] part) {
    int sourceCount = plan.sourceAddresses().length;
    InputRows unchanged =
        new InputRows(List.of(reference.createUnchangedRows()), sourceCount, sourceCount);
    List<SweepMemo.Input> inputs = dataflow.describeInputs(CELL_LEVEL, cell, 0, unchanged);
    int[] pending = memo.listPendingSources(inputs);
    if (pending.length == 0 || !reference.isShared(CELL_LEVEL, cell)) {
      return CompletableFuture.completedFuture(memo);
    }
    int[] vertices = targets.listVertices(cell);
    List<CellResult> stored = ReferenceBatch.decodeResults(part, vertices);
    if (stored != null) {
      return CompletableFuture.completedFuture(
          putResults(cell, memo, inputs, pending, stored::get));
    }
    CompletableFuture<InputRows> rows = reference.fetchRows(CELL_LEVEL, cell, 0, sourceCount);
    CompletableFuture<List<UpwardSearch>> searches =
        dataflow.listSearches(CELL_LEVEL, cell, 0, sourceCount);
    return CompletableFuture.allOf(rows, searches)
        .thenCompose(
            _ ->
                node.submitWork(
                    estimateMemoryBytes(cell),
                    () -> {
                      CellSweep sweep = CellSweep.create(rows.join(), searches.join(), vertices);
                      long startNanos = sweepSources(cell, sweep, memo, pending, () -> {});
                      node.recordPhase("sweep reference level 0", startNanos);
                      return putResults(cell, memo, inputs, pending, sweep::copyResult);
                    }));
  }

  /** Caches and returns {@code memo} with the {@code results} of {@code sources}. */
  private SweepMemo<CellResult> putResults(
      int cell,
      SweepMemo<CellResult> memo,
      List<SweepMemo.Input> inputs,
      int[] sources,
      IntFunction<CellResult> results) {
    SweepMemo<CellResult> updated = memo.addResults(inputs, sources, results);
    if (updated == null) {
      return memo;
    }
    memos.putCell(cell, targets.listVertices(cell), updated);
    return updated;
  }

  CompletableFuture<PartEncoder> preparePart(int cell) {
    return fetchRows(cell)
        .thenCombine(
            dataflow.listSearches(CELL_LEVEL, cell, 0, plan.sourceAddresses().length),
            (rows, searches) -> checkCancelled -> sweepCell(cell, rows, searches, checkCancelled));
  }

  private byte[] sweepCell(
      int cell, CachedRows cached, List<UpwardSearch> searches, Runnable checkCancelled) {
    CellSweep sweep = CellSweep.create(cached.rows(), searches, targets.listVertices(cell));
    List<SweepMemo.Input> inputs = dataflow.describeInputs(CELL_LEVEL, cell, 0, cached.rows());
    int[] pending = cached.memo().listPendingSources(inputs);
    long startNanos = sweepSources(cell, sweep, cached.memo(), pending, checkCancelled);
    if (memos.isEnabled()) {
      var _ = putResults(cell, cached.memo(), inputs, pending, sweep::copyResult);
    }
    byte[] part = sweep.encodePart(snapshot.weightFormat().toDistanceLayout(), plan.storedLevel());
    if (cached.referencePart() != null) {
      part = ReferenceBatch.subtractCell(part, cached.referencePart());
    }
    dataflow.recordSweep(CELL_LEVEL, pending.length, searches.size(), startNanos);
    return part;
  }

  /**
   * Sweeps the {@code pending} sources, and takes the others from {@code memo}. It holds the
   * program only while it runs, so an index may be larger than the caches. Returns the time after
   * the program was loaded.
   */
  private long sweepSources(
      int cell,
      CellSweep sweep,
      SweepMemo<CellResult> memo,
      int[] pending,
      Runnable checkCancelled) {
    long startNanos = System.nanoTime();
    for (int source = 0; source < sweep.searches().size(); source++) {
      if (Arrays.binarySearch(pending, source) < 0) {
        sweep.setResult(source, memo.getResult(source));
      }
    }
    if (pending.length > 0) {
      SweepProgram program = dataflow.loadCell(cell);
      sweptArcCount.add((long) program.inArcs().getArcCount() * pending.length);
      startNanos = System.nanoTime();
      BatchSweeper.getInstance(snapshot.weightFormat().toDistanceLayout())
          .sweepCell(program, sweep, plan.workerMemoryBytes(), checkCancelled);
      EntryCompiler.recordSweep(program, pending.length, node);
    }
    return startNanos;
  }

  void releaseRows(int cell) {
    rowsByCell.removeFuture(cell);
  }

  long countSweptArcs() {
    return sweptArcCount.sum();
  }

  void close() {
    rowsByCell.close();
  }
}
