package io.deltaspan.engine.hierarchy.simd;

import static io.deltaspan.format.WeightFormat.UNREACHABLE;

import io.deltaspan.engine.hierarchy.query.DistanceRows;
import java.util.Arrays;

/** Each source's smallest and largest finite fixed-point distance among those added. */
final class DistanceRanges {
  private final long[] minima;

  /** The successor of {@code UNREACHABLE} is negative, and so never the largest. */
  private final long[] largestSuccessors;

  DistanceRanges(int sourceCount) {
    minima = new long[sourceCount];
    largestSuccessors = new long[sourceCount];
    Arrays.fill(minima, UNREACHABLE);
  }

  /** The JIT compiler vectorizes a loop only if arrays of one type share their index. */
  void addRows(DistanceRows rows, int from, int to) {
    long[] distances = new long[minima.length];
    for (int row = from; row < to; row++) {
      System.arraycopy(rows.getArray(), row * distances.length, distances, 0, distances.length);
      addRow(distances);
    }
  }

  private void addRow(long[] distances) {
    for (int source = 0; source < distances.length; source++) {
      addDistance(source, distances[source]);
    }
  }

  void addDistance(int source, long distance) {
    lowerMinimum(source, distance);
    largestSuccessors[source] = Math.max(largestSuccessors[source], distance + 1);
  }

  /** Adds an upper bound on a distance, which says nothing about the maximum. */
  void lowerMinimum(int source, long distance) {
    minima[source] = Math.min(minima[source], distance);
  }

  /** Returns {@code UNREACHABLE} if no distance is finite. */
  long getMinimum(int source) {
    return minima[source];
  }

  /** Returns at least the minimum. */
  long getMaximum(int source) {
    return Math.max(minima[source], largestSuccessors[source] - 1);
  }
}
