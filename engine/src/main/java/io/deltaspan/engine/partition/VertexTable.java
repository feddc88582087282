package io.deltaspan.engine.partition;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Hashing;

/**
 * An open-addressing map from vertex id to dense index and degree. Unlike a library map, it keeps
 * the three in one cache line and looks up batches, so that the cache misses overlap.
 */
final class VertexTable {
  private static final int INDEX_BITS = 30;
  private static final long MAX_DEGREE = Long.MAX_VALUE >>> INDEX_BITS;
  private static final int MAX_SLOT_COUNT = (1 << INDEX_BITS) - 8;

  /** Pairs of an id and its degree above its index. A degree of 0 marks a free slot. */
  private long[] slots = new long[2 * 64];

  private int vertexCount;

  int getVertexCount() {
    return vertexCount;
  }

  /**
   * Adds {@code multiplicities} to the degrees of the first {@code count} ids, and sets {@code
   * indexes}. A degree is at least 1.
   */
  void addVertices(long[] ids, int[] multiplicities, int count, long[] indexes) {
    reserveSlots(vertexCount + (long) count);
    for (int request = 0; request < count; request++) {
      // This load only brings the slot into the cache; the next loop overwrites the result.
      indexes[request] = slots[findHomeSlot(ids[request])];
    }
    for (int request = 0; request < count; request++) {
      int slot = findSlot(ids[request]);
      if (slots[slot + 1] == 0) {
        slots[slot] = ids[request];
        slots[slot + 1] = vertexCount++;
      }
      long degree =
          Math.clamp((slots[slot + 1] >>> INDEX_BITS) + multiplicities[request], 1, MAX_DEGREE);
      indexes[request] = getIndex(slot);
      slots[slot + 1] = degree << INDEX_BITS | indexes[request];
    }
  }

  /** Stores each vertex's id and degree at its index. */
  void copyVertices(long[] ids, long[] degrees) {
    for (int slot = 0; slot < slots.length; slot += 2) {
      if (slots[slot + 1] != 0) {
        ids[getIndex(slot)] = slots[slot];
        degrees[getIndex(slot)] = slots[slot + 1] >>> INDEX_BITS;
      }
    }
  }

  private int getIndex(int slot) {
    return (int) slots[slot + 1] & ((1 << INDEX_BITS) - 1);
  }

  /** Uses the low half of the hash, because the high half chose this worker. */
  private int findHomeSlot(long id) {
    return 2 * (int) (((Hashing.mixBits(id) & 0xffffffffL) * (slots.length / 2)) >>> 32);
  }

  private int findSlot(long id) {
    int slot = findHomeSlot(id);
    while (slots[slot + 1] != 0 && slots[slot] != id) {
      slot = slot + 2 < slots.length ? slot + 2 : 0;
    }
    return slot;
  }

  /** Keeps the table at most 70% full. */
  private void reserveSlots(long requiredCount) {
    if (requiredCount <= 0.7 * slots.length / 2) {
      return;
    }
    if (requiredCount > 0.7 * MAX_SLOT_COUNT) {
      throw new DeltaspanException(
          ErrorCode.INSUFFICIENT_CAPACITY,
          "one worker would own more than " + vertexCount + " vertices; add nodes");
    }
    long[] previous = slots;
    slots = new long[2 * (int) Math.min(MAX_SLOT_COUNT, 5 * requiredCount / 2)];
    for (int slot = 0; slot < previous.length; slot += 2) {
      if (previous[slot + 1] != 0) {
        int newSlot = findSlot(previous[slot]);
        slots[newSlot] = previous[slot];
        slots[newSlot + 1] = previous[slot + 1];
      }
    }
  }
}
