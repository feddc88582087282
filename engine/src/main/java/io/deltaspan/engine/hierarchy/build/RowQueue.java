package io.deltaspan.engine.hierarchy.build;

import java.util.Arrays;

/** A bucket queue of a region's rows, for priorities from 0 to {@link #MAX_PRIORITY}. */
final class RowQueue {
  static final int MAX_PRIORITY = Long.SIZE - 1;
  private static final int NONE = -1;

  private final int[] firstRows = new int[MAX_PRIORITY + 1];
  private final int[] nextRows = new int[Region.MAX_SIZE];
  private long usedBuckets;

  RowQueue() {
    Arrays.fill(firstRows, NONE);
  }

  boolean isEmpty() {
    return usedBuckets == 0;
  }

  /** Returns a value above {@link #MAX_PRIORITY} if the queue is empty. */
  int getMinPriority() {
    return Long.numberOfTrailingZeros(usedBuckets);
  }

  void addRow(int row, int priority) {
    nextRows[row] = firstRows[priority];
    firstRows[priority] = row;
    usedBuckets |= 1L << priority;
  }

  int removeMinRow() {
    int priority = getMinPriority();
    int row = firstRows[priority];
    firstRows[priority] = nextRows[row];
    usedBuckets ^= (long) (nextRows[row] >>> 31) << priority;
    return row;
  }
}
