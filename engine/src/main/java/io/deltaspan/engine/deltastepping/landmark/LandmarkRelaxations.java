package io.deltaspan.engine.deltastepping.landmark;

import io.deltaspan.common.ByteReader;
import io.deltaspan.format.result.LaneFormat;
import java.util.Arrays;
import java.util.function.ObjIntConsumer;

/**
 * Relaxations that wait to be merged into a {@link LandmarkTable}. A merge is too long for the
 * processor to look ahead to the next one, so a batch first loads all its rows, which overlaps
 * their cache misses (journal/source-lanes.md).
 */
final class LandmarkRelaxations {
  /** Merges an update, less {@code reducedWeight}, into a row. */
  interface Merger {
    void mergeUpdate(int row, LandmarkUpdate update, long reducedWeight);
  }

  private static final int CAPACITY = 32;

  private final ObjIntConsumer<int[]> rowPrefetcher;
  private final Merger merger;
  private final LandmarkUpdate[] updatePool = new LandmarkUpdate[CAPACITY];
  private int usedUpdateCount;

  private final int[] rows = new int[CAPACITY];
  private final int[] updateIndexes = new int[CAPACITY];
  private final long[] reducedWeights = new long[CAPACITY];
  private int size;

  /** {@code rowPrefetcher} takes an array of rows and their number. */
  LandmarkRelaxations(LaneFormat format, ObjIntConsumer<int[]> rowPrefetcher, Merger merger) {
    this.rowPrefetcher = rowPrefetcher;
    this.merger = merger;
    Arrays.setAll(updatePool, _ -> new LandmarkUpdate(format));
  }

  /**
   * Returns the update that the relaxations added from now on will merge, for the caller to set.
   */
  LandmarkUpdate beginUpdate() {
    if (usedUpdateCount == CAPACITY) {
      mergeAll();
      usedUpdateCount = 0;
    }
    return updatePool[usedUpdateCount++];
  }

  void addRelaxation(int row, long reducedWeight) {
    rows[size] = row;
    updateIndexes[size] = usedUpdateCount - 1;
    reducedWeights[size] = reducedWeight;
    if (++size == CAPACITY) {
      mergeAll();
    }
  }

  /** Adds the savings that {@code records} holds next as an update of {@code row}. */
  void readRelaxation(int row, ByteReader records) {
    beginUpdate().readSavings(records);
    addRelaxation(row, 0);
  }

  void mergeAll() {
    rowPrefetcher.accept(rows, size);
    for (int index = 0; index < size; index++) {
      merger.mergeUpdate(rows[index], updatePool[updateIndexes[index]], reducedWeights[index]);
    }
    size = 0;
  }
}
