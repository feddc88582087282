package io.deltaspan.engine.hierarchy.build;

import java.util.Arrays;

/**
 * A priority queue of indexes below {@link Region#MAX_SIZE}, for priorities from 0 to {@link
 * #MAX_PRIORITY}.
 */
final class BucketQueue {
  static final int MAX_PRIORITY = Long.SIZE - 1;
  private static final int NONE = -1;

  private final int[] firstIndexes = new int[MAX_PRIORITY + 1];
  private final int[] nextIndexes = new int[Region.MAX_SIZE];
  private long usedBuckets;

  BucketQueue() {
    Arrays.fill(firstIndexes, NONE);
  }

  boolean isEmpty() {
    return usedBuckets == 0;
  }

  /** Returns a value above {@link #MAX_PRIORITY} if the queue is empty. */
  int getMinPriority() {
    return Long.numberOfTrailingZeros(usedBuckets);
  }

  void addIndex(int index, int priority) {
    nextIndexes[index] = firstIndexes[priority];
    firstIndexes[priority] = index;
    usedBuckets |= 1L << priority;
  }

  int removeMinIndex() {
    int priority = getMinPriority();
    int index = firstIndexes[priority];
    firstIndexes[priority] = nextIndexes[index];
    usedBuckets ^= (long) (nextIndexes[index] >>> 31) << priority;
    return index;
  }
}
