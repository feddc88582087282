package io.deltaspan.transport.exchange;

import it.unimi.dsi.fastutil.ints.IntArrayList;

/** One counter per rank, with a reset whose cost is the number of ranks that were used. */
final class RankCounters {
  private static final long USED_FLAG = 1L << 62;

  private final long[] counts;
  private final IntArrayList usedRanks = new IntArrayList();

  RankCounters(int workerCount) {
    counts = new long[workerCount];
  }

  long getCount(int rank) {
    return counts[rank] & ~USED_FLAG;
  }

  /** Adds {@code increment} and returns the new count, which must not be negative. */
  long addCount(int rank, long increment) {
    if (counts[rank] == 0) {
      counts[rank] = USED_FLAG;
      usedRanks.add(rank);
    }
    counts[rank] += increment;
    return getCount(rank);
  }

  /** Returns each used rank followed by its count, and resets the counters. */
  int[] drainPairs() {
    int[] pairs = new int[2 * usedRanks.size()];
    for (int index = 0; index < usedRanks.size(); index++) {
      pairs[2 * index] = usedRanks.getInt(index);
      pairs[2 * index + 1] = Math.toIntExact(getCount(pairs[2 * index]));
    }
    reset();
    return pairs;
  }

  void reset() {
    for (int index = 0; index < usedRanks.size(); index++) {
      counts[usedRanks.getInt(index)] = 0;
    }
    usedRanks.clear();
  }
}
