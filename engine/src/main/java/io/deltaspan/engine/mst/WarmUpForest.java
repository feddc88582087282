package io.deltaspan.engine.mst;

import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.runtime.DiscardingWorker;
import io.deltaspan.runtime.Optimization;
import io.deltaspan.runtime.Reductions;
import io.deltaspan.runtime.Worker;

/**
 * Forests of one or two cells per worker, whose results are discarded. They make the JIT compiler
 * compile the forest's code with the branch profiles of the new snapshot. Without them, the first
 * tree takes three times the CPU time of a later one (journal/first-tree.md).
 */
public final class WarmUpForest {
  /** The rank of a cell that is not in the sample. */
  static final int NO_RANK = -1;

  /** Below this size, a worker's share of a tree costs less than the compilation. */
  private static final long MIN_EDGES_PER_WORKER = 400_000;

  /** A method is first compiled for the loop that is running, and as a whole in a later run. */
  private static final int RUN_COUNT = 6;

  /**
   * With one cell, the loops of the rounds stay below the thresholds of the optimizing compiler.
   */
  private static final int CELLS_PER_WORKER = 2;

  /**
   * Nodes with so many workers need only {@link #SHARED_RUN_COUNT} forests of one cell per worker.
   */
  private static final int MIN_SHARING_WORKER_COUNT = 4;

  private static final int SHARED_RUN_COUNT = 4;

  private WarmUpForest() {}

  /** Returns false for a small snapshot. */
  public static boolean isWorthwhile(SnapshotLayout layout, int workerCount) {
    return layout.edgeCount() >= MIN_EDGES_PER_WORKER * workerCount;
  }

  /** Collective. */
  public static void runForests(Worker worker, AssignedSnapshot snapshot) {
    // The workers of a node share the JIT's invocation counters, so with many each runs less.
    boolean isShared =
        Reductions.minValue(worker.getExchange(), worker.countNodeWorkers())
            >= MIN_SHARING_WORKER_COUNT;
    for (int run = 0; run < (isShared ? SHARED_RUN_COUNT : RUN_COUNT); run++) {
      var _ = runSample(worker, snapshot, isShared ? 1 : CELLS_PER_WORKER);
    }
  }

  /** Collective. A cut edge to a cell outside the sample leads to a substitute vertex. */
  static ForestOutput runSample(Worker worker, AssignedSnapshot snapshot, int cellsPerWorker) {
    int[] rankOfCell = snapshot.rankOfCell().clone();
    int[] cellCounts = new int[worker.getExchange().getWorkerCount()];
    for (int cell = 0; cell < rankOfCell.length; cell++) {
      if (++cellCounts[rankOfCell[cell]] > cellsPerWorker) {
        rankOfCell[cell] = NO_RANK;
      }
    }
    return ForestRunner.runForest(
        new DiscardingWorker(worker.getExchange(), worker.getMemoryBudgetBytes()),
        new AssignedSnapshot(snapshot.layout(), snapshot.parts(), rankOfCell),
        ForestOptions.createDefault(Optimization.listEnabled()));
  }
}
