package io.deltaspan.ingest.derive;

import io.deltaspan.ingest.input.ChangeTable;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * One worker's hash partition of the changes, by edge id. An entry's id and values are adjacent, so
 * that a lookup costs one cache miss.
 */
final class ChangeMap {
  // The values other than weights. They are between ChangeTable.VERTEX_ROW and EdgeBatch.NO_ARC.
  static final long UNCHANGED = ChangeTable.UNCHANGED;
  static final long REMOVED = ChangeTable.REMOVED;
  static final long ADDED = -4;

  static final int NOT_FOUND = -1;
  private static final long EMPTY = -1;

  private final long[] words;
  private final int entryLength;
  private final int capacity;
  private final BitSet matchedSlots = new BitSet();
  private int addedCount;
  private int entryCount;
  private boolean hasMatchedAddition;

  /** Keeps the compiler from dropping the loads of {@link #prefetchSlots}. */
  long prefetchedSum;

  ChangeMap(long maxEntryCount, boolean hasReverseWeights) {
    entryLength = hasReverseWeights ? 3 : 2;
    capacity = Math.toIntExact(maxEntryCount + maxEntryCount / 2 + 1);
    words = new long[Math.multiplyExact(capacity, entryLength)];
    Arrays.fill(words, EMPTY);
  }

  static long estimateBytes(long entryCount, boolean hasReverseWeights) {
    return entryCount * (hasReverseWeights ? 36 : 24);
  }

  /** Loads the first slot of each id in a loop without branches, whose cache misses overlap. */
  void prefetchSlots(long[] edgeIds, int count) {
    long sum = 0;
    for (int index = 0; index < count; index++) {
      sum += words[findFirstSlot(edgeIds[index]) * entryLength];
    }
    prefetchedSum += sum;
  }

  /** Returns false if the map already has {@code edgeId}. */
  boolean putChange(long edgeId, long weight, long reverseWeight) {
    int offset = probeSlot(edgeId) * entryLength;
    boolean isNew = words[offset] == EMPTY;
    words[offset] = edgeId;
    words[offset + entryLength - 1] = reverseWeight;
    words[offset + 1] = weight;
    entryCount++;
    addedCount += weight == ADDED ? 1 : 0;
    return isNew;
  }

  /** Returns the slot of an edge of the base, which it marks as matched, or {@link #NOT_FOUND}. */
  int matchEdge(long edgeId) {
    int slot = probeSlot(edgeId);
    if (words[slot * entryLength] == EMPTY) {
      return NOT_FOUND;
    }
    matchedSlots.set(slot);
    hasMatchedAddition |= getWeight(slot) == ADDED;
    return slot;
  }

  long getWeight(int slot) {
    return words[slot * entryLength + 1];
  }

  long getReverseWeight(int slot) {
    return entryLength == 3 ? words[slot * entryLength + 2] : UNCHANGED;
  }

  /**
   * Streams the ids of the added edges that matched or, if not {@code added}, of the other changes
   * that did not, except the rows of isolated vertices.
   */
  LongStream streamInvalidIds(boolean added) {
    boolean isValid = !hasMatchedAddition && matchedSlots.cardinality() == entryCount - addedCount;
    return IntStream.range(0, isValid ? 0 : capacity)
        .filter(
            slot ->
                matchedSlots.get(slot) == added
                    && words[slot * entryLength] != EMPTY
                    && getWeight(slot) != ChangeTable.VERTEX_ROW
                    && (getWeight(slot) == ADDED) == added)
        .mapToLong(slot -> words[slot * entryLength]);
  }

  private int findFirstSlot(long edgeId) {
    return (int) ((((edgeId * 0x9e3779b97f4a7c15L) >>> 32) * capacity) >>> 32);
  }

  private int probeSlot(long edgeId) {
    int slot = findFirstSlot(edgeId);
    while (words[slot * entryLength] != edgeId && words[slot * entryLength] != EMPTY) {
      slot = slot + 1 == capacity ? 0 : slot + 1;
    }
    return slot;
  }
}
