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

  void addRows(DistanceRows rows, int from, int to) {
    for (int row = from; row < to; row++) {
      addRow(rows.getArray(), row * rows.getWidth());
    }
  }

  /** The JIT compiler vectorizes this loop. */
  private void addRow(long[] distances, int start) {
    for (int source = 0; source < minima.length; source++) {
      addDistance(source, distances[start + source]);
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
