package io.deltaspan.engine.hierarchy.query;

import static io.deltaspan.engine.hierarchy.query.LevelDataflow.CELL_LEVEL;

import io.deltaspan.engine.hierarchy.build.EntryCompiler;
import io.deltaspan.engine.hierarchy.query.BatchMemos.CellResult;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.index.SweepProgram;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.runtime.StageNode;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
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
    return rowsByCell.getFuture(
        cell,
        _ -> {
          SweepMemo<CellResult> memo = memos.loadCell(cell, targets.listVertices(cell));
          return dataflow
              .fetchRows(CELL_LEVEL, cell, 0, plan.sourceAddresses().length, memo)
              .thenCombine(
                  readReferencePart(cell), (rows, part) -> new CachedRows(rows, memo, part));
        });
  }

  private CompletableFuture<byte @Nullable []> readReferencePart(int cell) {
    ReferenceRows reference = dataflow.getReference();
    return reference == null
        ? CompletableFuture.completedFuture(null)
        : CompletableFuture.supplyAsync(
            () -> reference.getBatch().readCell(cell), Thread::startVirtualThread);
  }

  CompletableFuture<PartEncoder> preparePart(int cell) {
    return fetchRows(cell)
        .thenCombine(
            dataflow.listSearches(CELL_LEVEL, cell, 0, plan.sourceAddresses().length),
            (rows, searches) -> checkCancelled -> sweepCell(cell, rows, searches, checkCancelled));
  }

  /** Holds the program only while it runs, so an index may be larger than the caches. */
  private byte[] sweepCell(
      int cell, CachedRows cached, List<UpwardSearch> searches, Runnable checkCancelled) {
    long startNanos = System.nanoTime();
    DistanceLayout layout = snapshot.weightFormat().toDistanceLayout();
    int[] vertices = targets.listVertices(cell);
    CellSweep sweep = CellSweep.create(cached.rows(), searches, vertices);
    List<SweepMemo.Input> inputs = dataflow.describeInputs(CELL_LEVEL, cell, 0, cached.rows());
    int[] pending = cached.memo().listPendingSources(inputs);
    for (int source = 0; source < searches.size(); source++) {
      if (Arrays.binarySearch(pending, source) < 0) {
        sweep.setResult(source, cached.memo().getResult(source));
      }
    }
    if (pending.length > 0) {
      SweepProgram program = dataflow.loadCell(cell);
      sweptArcCount.add((long) program.inArcs().getArcCount() * pending.length);
      startNanos = System.nanoTime();
      BatchSweeper.getInstance(layout)
          .sweepCell(program, sweep, plan.workerMemoryBytes(), checkCancelled);
      EntryCompiler.recordSweep(program, pending.length, node);
    }
    SweepMemo<CellResult> updated =
        memos.isEnabled() ? cached.memo().addResults(inputs, pending, sweep::copyResult) : null;
    if (updated != null) {
      memos.putCell(cell, vertices, updated);
    }
    byte[] part = sweep.encodePart(layout, plan.storedLevel());
    if (cached.referencePart() != null) {
      part = ReferenceBatch.subtractCell(part, cached.referencePart());
    }
    dataflow.recordSweep(CELL_LEVEL, pending.length, searches.size(), startNanos);
    return part;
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
