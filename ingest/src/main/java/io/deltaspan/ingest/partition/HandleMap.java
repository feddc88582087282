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
  private final int[] missedRows = new int[RecordFormat.BATCH_LENGTH];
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
    return getValue(entry);
  }

  /** Stores the values of one batch of keys, which are {@code shift} bits up in {@code column}. */
  void findValues(long[] column, int shift, int count, int[] values) {
    for (int row = 0; row < count; row++) {
      values[row] = findHomeSlot(column[row] >>> shift);
    }
    for (int row = 0; row < count; row++) {
      loadedEntries[row] = entries[values[row]];
    }
    // The keys that are not in their home slots are listed without a branch.
    int missCount = 0;
    for (int row = 0; row < count; row++) {
      long entry = loadedEntries[row];
      long difference = entry >>> valueBitCount ^ column[row] >>> shift;
      values[row] = getValue(entry);
      missedRows[missCount] = row;
      missCount += (int) (-difference >>> 63);
    }
    for (int miss = 0; miss < missCount; miss++) {
      values[missedRows[miss]] = findValue(column[missedRows[miss]] >>> shift);
    }
  }

  private int getValue(long entry) {
    return ((int) entry & ((1 << valueBitCount) - 1)) - 1;
  }

  private int findHomeSlot(long key) {
    return (int) (Hashing.mixBits(key) >>> hashShift);
  }
}
