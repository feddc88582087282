package io.deltaspan.ingest.partition;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Hashing;
import io.deltaspan.runtime.Collectives;
import java.util.Arrays;

/**
 * An open-addressing map from vertex id to dense index. Unlike a library map, it keeps both in one
 * cache line and looks up batches, so that the cache misses overlap. It consists of segments that
 * grow one by one, so that growth never holds the table twice.
 */
final class VertexTable {
  static final int MAX_VERTEX_COUNT = 1 << 30;
  private static final int SEGMENT_COUNT = 256;
  private static final double MAX_LOAD_FACTOR = 0.75;

  /** Pairs of an id and its index plus 1. An entry of 0 marks a free slot. */
  private final long[][] segments = new long[SEGMENT_COUNT][2 * 4];

  private final int[] segmentSizes = new int[SEGMENT_COUNT];
  private final long[] loadedIds = new long[Collectives.QUERY_BATCH_LENGTH];
  private int vertexCount;

  int getVertexCount() {
    return vertexCount;
  }

  /** Replaces each of the first {@code count} ids by its index; a new id gets the next one. */
  void addVertices(long[] ids, int count) {
    if (count > MAX_VERTEX_COUNT - vertexCount) {
      throw new DeltaspanException(
          ErrorCode.INSUFFICIENT_CAPACITY,
          "one worker would own more than " + vertexCount + " vertices; add nodes");
    }
    for (int request = 0; request < count; request++) {
      // This load only brings the slot into the cache.
      long[] slots = segments[selectSegment(ids[request])];
      loadedIds[request] = slots[findHomeSlot(slots, ids[request])];
    }
    for (int request = 0; request < count; request++) {
      int segment = selectSegment(ids[request]);
      long[] slots = segments[segment];
      int slot = findSlot(slots, ids[request]);
      long entry = slots[slot + 1];
      if (entry == 0) {
        entry = ++vertexCount;
        slots[slot] = ids[request];
        slots[slot + 1] = entry;
        if (++segmentSizes[segment] > MAX_LOAD_FACTOR * slots.length / 2) {
          growSegment(segment);
        }
      }
      ids[request] = entry - 1;
    }
  }

  /** Returns the id at each index, and releases the table. */
  long[] takeVertexIds() {
    long[] ids = new long[vertexCount];
    for (long[] slots : segments) {
      for (int slot = 0; slot < slots.length; slot += 2) {
        if (slots[slot + 1] != 0) {
          ids[(int) slots[slot + 1] - 1] = slots[slot];
        }
      }
    }
    Arrays.fill(segments, new long[0]);
    return ids;
  }

  private static int selectSegment(long id) {
    return (int) Hashing.mixBits(id) & (SEGMENT_COUNT - 1);
  }

  /** Uses the low half of the hash, because the high half chose this worker. */
  private static int findHomeSlot(long[] slots, long id) {
    return 2 * (int) (((Hashing.mixBits(id) & 0xffffffffL) * (slots.length / 2)) >>> 32);
  }

  private static int findSlot(long[] slots, long id) {
    int slot = findHomeSlot(slots, id);
    while (slots[slot + 1] != 0 && slots[slot] != id) {
      slot = slot + 2 < slots.length ? slot + 2 : 0;
    }
    return slot;
  }

  /** Makes a segment half full. */
  private void growSegment(int segment) {
    long[] previous = segments[segment];
    long[] slots = new long[2 * 2 * segmentSizes[segment]];
    for (int slot = 0; slot < previous.length; slot += 2) {
      if (previous[slot + 1] != 0) {
        int newSlot = findSlot(slots, previous[slot]);
        slots[newSlot] = previous[slot];
        slots[newSlot + 1] = previous[slot + 1];
      }
    }
    segments[segment] = slots;
  }
}
