package io.deltaspan.ingest.partition;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Hashing;
import io.deltaspan.ingest.records.RecordFormat;

/**
 * An open-addressing map from handle to a small index. Key and value share one word, and lookups
 * come in batches, so that their cache misses overlap.
 */
final class HandleMap {
  static final int ABSENT = -1;

  /** The key above the value plus 1; 0 marks a free slot. */
  private final long[] entries;

  private final int valueBitCount;
  private final int hashShift;
  private final long[] loadedEntries = new long[RecordFormat.BATCH_LENGTH];

  /** Creates a map for {@code size} keys up to {@code maxKey}, with values below {@code size}. */
  HandleMap(int size, long maxKey) {
    valueBitCount = Integer.SIZE - Integer.numberOfLeadingZeros(size);
    if (valueBitCount > Long.numberOfLeadingZeros(maxKey)) {
      throw new DeltaspanException(
          ErrorCode.INSUFFICIENT_CAPACITY,
          "a cell would refer to " + size + " vertices, which is too many");
    }
    // A small map is sparse, since a probe beyond the first slot is a mispredicted branch.
    int slotBitCount = Math.max(10, Integer.SIZE - Integer.numberOfLeadingZeros(size + size / 2));
    entries = new long[1 << slotBitCount];
    hashShift = Long.SIZE - slotBitCount;
  }

  /** Maps {@code keys[index]}, which are new and distinct, to {@code firstValue + index}. */
  void putKeys(long[] keys, int firstValue) {
    for (int index = 0; index < keys.length; index++) {
      int slot = findHomeSlot(keys[index]);
      while (entries[slot] != 0) {
        slot = (slot + 1) & (entries.length - 1);
      }
      entries[slot] = keys[index] << valueBitCount | (firstValue + index + 1);
    }
  }

  /** Returns the value of {@code key}, or {@link #ABSENT}. */
  int findValue(long key) {
    int slot = findHomeSlot(key);
    long entry = entries[slot];
    while (entry != 0 && entry >>> valueBitCount != key) {
      slot = (slot + 1) & (entries.length - 1);
      entry = entries[slot];
    }
    return ((int) entry & ((1 << valueBitCount) - 1)) - 1;
  }

  /** Stores the values of one batch of keys in {@code values} from {@code offset}. */
  void findValues(long[] keys, int count, int[] values, int offset) {
    for (int row = 0; row < count; row++) {
      loadedEntries[row] = entries[findHomeSlot(keys[row])];
    }
    for (int row = 0; row < count; row++) {
      values[offset + row] = findValue(keys[row]);
    }
  }

  private int findHomeSlot(long key) {
    return (int) (Hashing.mixBits(key) >>> hashShift);
  }
}
