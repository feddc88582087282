package io.deltaspan.ingest.partition;

import io.deltaspan.common.Hashing;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Divides work among the workers in proportion to integer weights. A worker of weight {@code w}
 * owns {@code w} consecutive slots, and keys are spread evenly over all slots.
 */
final class WorkerShares {
  private final int[] firstSlots;
  private final int[] rankOfSlot;

  WorkerShares(int[] weights) {
    firstSlots = new int[weights.length + 1];
    System.arraycopy(weights, 0, firstSlots, 1, weights.length);
    Grouping.accumulateCounts(firstSlots);
    rankOfSlot = new int[firstSlots[weights.length]];
    for (int rank = 0; rank < weights.length; rank++) {
      Arrays.fill(rankOfSlot, firstSlots[rank], firstSlots[rank + 1], rank);
    }
  }

  int getSlotCount() {
    return rankOfSlot.length;
  }

  int getFirstSlot(int rank) {
    return firstSlots[rank];
  }

  int getWeight(int rank) {
    return firstSlots[rank + 1] - firstSlots[rank];
  }

  int getMaxWeight() {
    return IntStream.range(0, firstSlots.length - 1).map(this::getWeight).max().orElseThrow();
  }

  int getRankOfSlot(int slot) {
    return rankOfSlot[slot];
  }

  /** Returns the owner of {@code key} by hash. */
  int selectRank(long key) {
    return rankOfSlot[Hashing.selectBucket(key, rankOfSlot.length)];
  }

  /** Returns the first of the consecutive items, out of {@code itemCount}, that a rank owns. */
  int getFirstItem(int rank, int itemCount) {
    return (int) Math.ceilDiv((long) firstSlots[rank] * itemCount, rankOfSlot.length);
  }

  int getRankOfItem(int item, int itemCount) {
    return rankOfSlot[(int) ((long) item * rankOfSlot.length / itemCount)];
  }
}
