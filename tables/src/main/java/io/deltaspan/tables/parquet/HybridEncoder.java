package io.deltaspan.tables.parquet;

import io.deltaspan.common.ByteWriter;

/** Parquet's hybrid of run-length encoding and bit packing, for levels and dictionary indexes. */
final class HybridEncoder {
  private static final int GROUP_LENGTH = 8;

  /** As in the reference writers, so that a run's header is one byte. */
  private static final int MAX_GROUP_COUNT = 63;

  private HybridEncoder() {}

  static void writeValues(ByteWriter output, int[] values, int count, int bitWidth) {
    for (int start = 0; start < count; ) {
      int end = findRunEnd(values, start, count);
      if (end - start >= GROUP_LENGTH) {
        output.putVarLong((long) (end - start) << 1);
        for (int shift = 0; shift < bitWidth; shift += Byte.SIZE) {
          output.putByte(values[start] >>> shift);
        }
      } else {
        int groupCount = Math.min(MAX_GROUP_COUNT, Math.ceilDiv(count - start, GROUP_LENGTH));
        end = start + groupCount * GROUP_LENGTH;
        output.putByte(groupCount << 1 | 1);
        long bits = 0;
        int bitCount = 0;
        for (int index = start; index < end; index++) {
          bits |= (long) (index < count ? values[index] : 0) << bitCount;
          for (bitCount += bitWidth; bitCount >= Byte.SIZE; bitCount -= Byte.SIZE) {
            output.putByte((int) bits);
            bits >>>= Byte.SIZE;
          }
        }
      }
      start = end;
    }
  }

  private static int findRunEnd(int[] values, int start, int count) {
    int end = start + 1;
    while (end < count && values[end] == values[start]) {
      end++;
    }
    return end;
  }
}
