package io.deltaspan.engine.deltastepping.single;

import static io.deltaspan.format.WeightFormat.UNREACHABLE;

import io.deltaspan.engine.deltastepping.BucketSchedule;
import io.deltaspan.format.DistanceLayout;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * The state of one source's search in one cell. The buckets are implicit: a bitmap marks the slots
 * whose arcs are still to be relaxed, and each word of the bitmap has a lower bound on their
 * distances. The size therefore depends neither on Δ nor on the range of the weights.
 */
final class CellDistances {
  final DistanceLayout arithmetic;
  final int wordCount;

  /** The words of each slot. For a ghost or a hub, the smallest value sent or received so far. */
  final long[] distances;

  final long[] pendingBits;

  /**
   * Two words per 64 slots: those that were relaxed before the current {@link
   * BucketSchedule#getEpoch epoch}, and those that were relaxed in it.
   */
  final long[] scanBits;

  /** A lower bound on the pending distances of each word of {@link #pendingBits}. */
  final long[] wordMinima;

  /** A lower bound on all pending distances. */
  long minimum = UNREACHABLE;

  /** The arcs scanned in the running superstep. */
  long superstepArcCount;

  /** The improved ghosts that {@link GhostUpdates} has not sent yet; bit 0 is the first ghost. */
  final BitSet unsentGhosts = new BitSet(0);

  /** About the largest distance that was relaxed. */
  long largestDistance;

  private final PriorityOrigin origin;
  private int epoch;

  CellDistances(DistanceLayout arithmetic, int slotCount) {
    this(arithmetic, slotCount, new PriorityOrigin(arithmetic));
  }

  CellDistances(DistanceLayout arithmetic, int slotCount, PriorityOrigin origin) {
    this.origin = origin;
    this.arithmetic = arithmetic;
    wordCount = arithmetic.getWordCount();
    distances = arithmetic.createDistances(slotCount);
    pendingBits = new long[Math.ceilDiv(slotCount, Long.SIZE)];
    scanBits = new long[2 * pendingBits.length];
    wordMinima = new long[pendingBits.length];

    Arrays.fill(wordMinima, UNREACHABLE);
  }

  /** Prepares the state of a finished search, which has nothing pending, for the next one. */
  void reset() {
    Arrays.fill(distances, wordCount == 1 ? UNREACHABLE : 0);
    for (int offset = 0; wordCount > 1 && offset < distances.length; offset += wordCount) {
      distances[offset] = UNREACHABLE;
    }
    Arrays.fill(scanBits, 0);
    largestDistance = 0;
    epoch = 0;
  }

  void enterEpoch(int currentEpoch) {
    if (epoch != currentEpoch) {
      epoch = currentEpoch;
      for (int word = 0; word < scanBits.length; word += 2) {
        scanBits[word] |= scanBits[word + 1];
        scanBits[word + 1] = 0;
      }
    }
  }

  /** Returns the priority of the slot's distance, to which all bounds here refer. */
  long getPriority(int slot) {
    return origin.getPriority(distances, slot);
  }

  IntStream streamPendingSlots() {
    return BitSet.valueOf(pendingBits).stream();
  }

  /** Recomputes the bounds after the {@link PriorityOrigin} has moved. */
  void recomputeBounds() {
    Arrays.fill(wordMinima, UNREACHABLE);
    minimum = UNREACHABLE;
    largestDistance = 0;
    streamPendingSlots().forEach(slot -> markPending(slot, getPriority(slot)));
  }

  void offerDistance(int slot, long[] candidates, int candidateIndex) {
    if (arithmetic.lowerDistance(distances, slot, candidates, candidateIndex)) {
      markPending(slot, getPriority(slot));
    }
  }

  /** Moves the pending slots in {@code [from, to)} to {@code slots}. */
  void removePending(int from, int to, IntArrayList slots) {
    for (int slot = from; (slot = pollSlot(pendingBits, slot, to)) < to; ) {
      slots.add(slot);
    }
  }

  /** Clears and returns the first set bit in {@code [from, to)}, or returns {@code to}. */
  static int pollSlot(long[] bits, int from, int to) {
    long mask = -1L << from;
    for (int word = from >>> 6; word << 6 < to; word++, mask = -1) {
      if ((bits[word] & mask) != 0) {
        int slot = word << 6 | Long.numberOfTrailingZeros(bits[word] & mask);
        if (slot >= to) {
          break;
        }
        bits[word] &= ~(1L << slot);
        return slot;
      }
    }
    return to;
  }

  void markPending(int slot, long distance) {
    int word = slot >>> 6;
    pendingBits[word] |= 1L << slot;
    wordMinima[word] = Math.min(wordMinima[word], distance);
    minimum = Math.min(minimum, distance);
  }
}
