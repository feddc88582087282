package io.deltaspan.engine.mst;

import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.format.snapshot.SnapshotReader;
import io.deltaspan.runtime.Optimization;
import java.util.Arrays;
import java.util.function.BooleanSupplier;

/**
 * Idle work after a load, which puts one worker's {@link ReducedCell}s in its node's cache. They
 * are small, and three quarters of the first tree's work (journal/first-tree.md).
 */
public final class IdleReduction implements BooleanSupplier {
  /** The encoded cell and the buffers of a {@link CellReducer}. */
  private static final long BYTES_PER_EDGE = 64;

  private final AssignedSnapshot snapshot;
  private final int[] cellIndexes;
  private int doneCount;

  public IdleReduction(AssignedSnapshot snapshot, int rank) {
    this.snapshot = snapshot;
    boolean usesReducedCells =
        !ForestOptions.createDefault(Optimization.listEnabled()).prefersFilter(snapshot.layout());
    cellIndexes = usesReducedCells ? snapshot.getCellsOfRank(rank) : new int[0];
  }

  public long estimateStepBytes() {
    int[] edgeCounts = snapshot.layout().cellEdgeCounts();
    return BYTES_PER_EDGE
        * Arrays.stream(cellIndexes).mapToLong(cell -> edgeCounts[cell]).max().orElse(0);
  }

  /** Reduces the next cell, and returns whether another one follows. */
  @Override
  public boolean getAsBoolean() {
    if (doneCount < cellIndexes.length) {
      int cell = cellIndexes[doneCount++];
      SnapshotReader reader = snapshot.openReader();
      // Any other cell is only sorted, and would fill the cache.
      if (CellReducer.hasMostlyFreeVertices(reader.readLayout(cell))) {
        var _ = new CellReducer(reader, snapshot.layout().weightFormat()).loadCell(cell);
      }
    }
    return doneCount < cellIndexes.length;
  }
}
