package io.deltaspan.ingest.partition;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Hashing;
import java.util.Arrays;

/**
 * An open-addressing map from vertex id to dense index and degree. Unlike a library map, it keeps
 * the three in one cache line and looks up batches, so that the cache misses overlap. It consists
 * of segments that grow one by one, so that growth never holds the table twice.
 */
final class VertexTable {
  private static final int INDEX_BITS = 30;
  private static final int MAX_VERTEX_COUNT = 1 << INDEX_BITS;
  private static final int SEGMENT_COUNT = 256;

  /** Pairs of an id and its degree above its index. A degree of 0 marks a free slot. */
  private final long[][] segments = new long[SEGMENT_COUNT][2 * 4];

  private final int[] segmentSizes = new int[SEGMENT_COUNT];
  private int vertexCount;

  int getVertexCount() {
    return vertexCount;
  }

  /**
   * Adds {@code multiplicities} to the degrees of the first {@code count} ids, and sets {@code
   * indexes}. A degree is from 1 to {@link CellPlan#MAX_LOAD}.
   */
  void addVertices(long[] ids, int[] multiplicities, int count, long[] indexes) {
    if (count > MAX_VERTEX_COUNT - vertexCount) {
      throw new DeltaspanException(
          ErrorCode.INSUFFICIENT_CAPACITY,
          "one worker would own more than " + vertexCount + " vertices; add nodes");
    }
    for (int request = 0; request < count; request++) {
      // This load only brings the slot into the cache; the next loop overwrites the result.
      long[] slots = segments[selectSegment(ids[request])];
      indexes[request] = slots[findHomeSlot(slots, ids[request])];
    }
    for (int request = 0; request < count; request++) {
      int segment = selectSegment(ids[request]);
      long[] slots = segments[segment];
      int slot = findSlot(slots, ids[request]);
      long entry = slots[slot + 1];
      int index = entry == 0 ? vertexCount++ : getIndex(entry);
      long degree =
          Math.clamp((entry >>> INDEX_BITS) + multiplicities[request], 1, CellPlan.MAX_LOAD);
      indexes[request] = index;
      slots[slot] = ids[request];
      slots[slot + 1] = degree << INDEX_BITS | index;
      if (entry == 0 && ++segmentSizes[segment] > 0.7 * slots.length / 2) {
        growSegment(segment);
      }
    }
  }

  /** Stores each vertex's id and degree at its index, and releases the table. */
  void takeVertices(long[] ids, int[] degrees) {
    for (long[] slots : segments) {
      for (int slot = 0; slot < slots.length; slot += 2) {
        long entry = slots[slot + 1];
        if (entry != 0) {
          ids[getIndex(entry)] = slots[slot];
          degrees[getIndex(entry)] = (int) (entry >>> INDEX_BITS);
        }
      }
    }
    Arrays.fill(segments, new long[0]);
  }

  private static int getIndex(long entry) {
    return (int) entry & (MAX_VERTEX_COUNT - 1);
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
