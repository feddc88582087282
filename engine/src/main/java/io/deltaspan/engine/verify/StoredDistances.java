package io.deltaspan.engine.verify;

import java.util.Arrays;

/** The distances under verification. Called by each worker for its own cells. */
@FunctionalInterface
public interface StoredDistances {
  /** Returns the unrounded distance of each owned vertex of the cell, or {@code UNREACHABLE}. */
  long[] readDistances(int cellIndex, int sourceIndex);

  /** Returns the distances of {@code count} consecutive sources, which may be faster together. */
  default long[][] readBlock(int cellIndex, int firstSource, int count) {
    long[][] distances = new long[count][];
    Arrays.setAll(distances, lane -> readDistances(cellIndex, firstSource + lane));
    return distances;
  }
}
