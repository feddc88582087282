package io.deltaspan.tables.parquet;

import io.deltaspan.common.ByteWriter;
import java.util.Arrays;

/** Parquet's DELTA_BINARY_PACKED encoding, in blocks of four miniblocks of 32 differences. */
final class DeltaEncoder {
  private static final int MINIBLOCK_LENGTH = 32;
  private static final int MINIBLOCK_COUNT = 4;
  private static final int BLOCK_LENGTH = MINIBLOCK_COUNT * MINIBLOCK_LENGTH;

  private final long[] deltas = new long[BLOCK_LENGTH];
  private final int[] bitWidths = new int[MINIBLOCK_COUNT];

  void writeValues(ByteWriter output, long[] values, int count) {
    output.putVarLong(BLOCK_LENGTH).putVarLong(MINIBLOCK_COUNT).putVarLong(count);
    output.putVarLong(ThriftStruct.encodeZigZag(count == 0 ? 0 : values[0]));
    for (int start = 1; start < count; start += BLOCK_LENGTH) {
      writeBlock(output, values, start, Math.min(BLOCK_LENGTH, count - start));
    }
  }

  private void writeBlock(ByteWriter output, long[] values, int start, int length) {
    long minimum = Long.MAX_VALUE;
    for (int index = 0; index < length; index++) {
      deltas[index] = values[start + index] - values[start + index - 1];
      minimum = Math.min(minimum, deltas[index]);
    }
    Arrays.fill(deltas, length, BLOCK_LENGTH, minimum);
    output.putVarLong(ThriftStruct.encodeZigZag(minimum));
    for (int miniblock = 0; miniblock < MINIBLOCK_COUNT; miniblock++) {
      long usedBits = 0;
      for (int index = 0; index < MINIBLOCK_LENGTH; index++) {
        usedBits |= deltas[miniblock * MINIBLOCK_LENGTH + index] - minimum;
      }
      bitWidths[miniblock] = Long.SIZE - Long.numberOfLeadingZeros(usedBits);
      output.putByte(bitWidths[miniblock]);
    }
    for (int miniblock = 0; miniblock < MINIBLOCK_COUNT; miniblock++) {
      if (bitWidths[miniblock] > 0) {
        packMiniblock(output, miniblock * MINIBLOCK_LENGTH, minimum, bitWidths[miniblock]);
      }
    }
  }

  private void packMiniblock(ByteWriter output, int start, long minimum, int bitWidth) {
    long word = 0;
    int usedBits = 0;
    for (int index = start; index < start + MINIBLOCK_LENGTH; index++) {
      long offset = deltas[index] - minimum;
      word |= offset << usedBits;
      usedBits += bitWidth;
      if (usedBits >= Long.SIZE) {
        output.putLong(word);
        usedBits -= Long.SIZE;
        word = usedBits == 0 ? 0 : offset >>> (bitWidth - usedBits);
      }
    }
    // An odd width leaves half a word.
    if (usedBits > 0) {
      output.putInt((int) word);
    }
  }
}
