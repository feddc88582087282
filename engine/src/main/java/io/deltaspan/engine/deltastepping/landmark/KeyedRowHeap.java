package io.deltaspan.engine.deltastepping.landmark;

import io.deltaspan.format.WeightFormat;
import java.util.Arrays;

/**
 * A binary minimum heap of (key, row) pairs. Equal keys leave in row order, which is memory order.
 * The pairs are stored in the heap itself: an indirect heap misses the cache on every comparison.
 */
final class KeyedRowHeap {
  /** Pair i, from 1, has its key at index 2i and its row at 2i + 1. */
  private long[] pairs = new long[1024];

  private int size;

  /** Returns the smallest key, or UNREACHABLE if the heap is empty. */
  long getFirstKey() {
    return size == 0 ? WeightFormat.UNREACHABLE : pairs[2];
  }

  void addRow(long key, int row) {
    size++;
    if (2 * size == pairs.length) {
      pairs = Arrays.copyOf(pairs, 2 * pairs.length);
    }
    siftUp(size, key, row);
  }

  int removeFirstRow() {
    int firstRow = (int) pairs[3];
    int hole = 1;
    for (int child = 2; child < size; hole = child, child *= 2) {
      // Without a branch, which would be mispredicted at every other level.
      long keyDifference = pairs[2 * child + 2] - pairs[2 * child];
      long rowDifference = pairs[2 * child + 3] - pairs[2 * child + 1];
      child += (int) ((keyDifference + (rowDifference >> 63)) >>> 63);
      copyPair(child, hole);
    }
    size--;
    siftUp(hole, pairs[2 * size + 2], pairs[2 * size + 3]);
    return firstRow;
  }

  private void siftUp(int start, long key, long row) {
    int hole = start;
    while (hole > 1 && key - pairs[hole & ~1] + ((row - pairs[hole | 1]) >> 63) < 0) {
      copyPair(hole / 2, hole);
      hole /= 2;
    }
    pairs[2 * hole] = key;
    pairs[2 * hole + 1] = row;
  }

  private void copyPair(int from, int to) {
    pairs[2 * to] = pairs[2 * from];
    pairs[2 * to + 1] = pairs[2 * from + 1];
  }
}
