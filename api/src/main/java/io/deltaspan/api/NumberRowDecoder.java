package io.deltaspan.api;

import static io.deltaspan.api.NumberRowEncoder.MAX_DIGIT_COUNT;
import static io.deltaspan.api.NumberRowEncoder.MAX_LINE_TOKEN_COUNT;
import static io.deltaspan.api.NumberRowEncoder.MAX_TOKEN_COUNT;
import static io.deltaspan.api.NumberRowEncoder.ONE_PER_BYTE;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.LittleEndian;
import io.deltaspan.common.PatchedColumn;
import java.nio.ByteBuffer;
import java.util.Objects;

/** Restores the blocks of a {@link NumberRowEncoder}. Not thread-safe. */
final class NumberRowDecoder {
  private static final int EIGHT_DIGITS = 100_000_000;

  private final byte[] text = new byte[EncodedUpload.BLOCK_BYTES + MAX_DIGIT_COUNT];
  private final long[] numbers = new long[MAX_TOKEN_COUNT];
  private final long[] shapes = new long[MAX_TOKEN_COUNT];
  private final int[] lineStarts = new int[MAX_TOKEN_COUNT + 1];
  private final long[] column = new long[MAX_TOKEN_COUNT];

  /**
   * Returns the text of all of {@code input}, which is valid until the next call. Other input than
   * an encoder's gives other text or an unchecked exception, in bounded time and memory.
   */
  ByteBuffer decodeBlock(ByteReader input) {
    int length = input.getVarInt();
    input.getBytes(text, length);
    int lineCount = PatchedColumn.readLongs(input, column, 0);
    int columnCount = 0;
    for (int line = 0; line < lineCount; line++) {
      int tokenCount = Objects.checkIndex((int) column[line], MAX_LINE_TOKEN_COUNT + 1);
      lineStarts[line + 1] = lineStarts[line] + tokenCount;
      columnCount = Math.max(columnCount, tokenCount);
    }
    for (int index = 0; index < columnCount; index++) {
      var _ = PatchedColumn.readLongs(input, column, 0);
      scatterColumn(shapes, index, lineCount);
      boolean hasDifferences = input.getByte() != 0;
      int count = PatchedColumn.readLongs(input, column, 0);
      for (int row = 1; hasDifferences && row < count; row++) {
        column[row] = column[row - 1] + (column[row] >>> 1 ^ -(column[row] & 1));
      }
      scatterColumn(numbers, index, lineCount);
    }
    ByteBuffer block = ByteBuffer.wrap(text).position(printTokens(length, lineStarts[lineCount]));
    return block.put(input.getBytes(input.getRemaining())).flip();
  }

  private void scatterColumn(long[] values, int index, int lineCount) {
    for (int line = 0, row = 0; line < lineCount; line++) {
      int token = lineStarts[line] + index;
      if (token < lineStarts[line + 1]) {
        values[token] = column[row++];
      }
    }
  }

  /** Prints the tokens from {@code start} on, and returns their end. */
  private int printTokens(int start, int tokenCount) {
    int offset = start;
    for (int token = 0; token < tokenCount; token++) {
      long number = numbers[token];
      long shape = shapes[token];
      int paddedCount = ((int) shape & 31) - 1;
      if (number < EIGHT_DIGITS && paddedCount <= Long.BYTES) {
        offset = printDigits(offset, number, paddedCount);
      } else {
        long high = number / EIGHT_DIGITS;
        offset = printDigits(offset, high, paddedCount - Long.BYTES);
        offset = printDigits(offset, number - high * EIGHT_DIGITS, Long.BYTES);
      }
      LittleEndian.LONG.set(text, offset, shape >>> 8);
      offset += (int) shape >>> 5 & 7;
    }
    return offset;
  }

  /** Prints up to eight digits: {@code paddedCount} of them, unless that is negative. */
  private int printDigits(int offset, long number, int paddedCount) {
    long highQuad = (number * 109_951_163) >>> 40;
    long quads = highQuad | (number - highQuad * 10_000) << 32;
    long highPairs = ((quads * 10_486) >>> 20) & 0x0000007f0000007fL;
    long pairs = highPairs | (quads - highPairs * 100) << 16;
    long tens = ((pairs * 103) >>> 10) & 0x000f000f000f000fL;
    long digits = tens | (pairs - tens * 10) << 8;
    int naturalCount = Long.BYTES - (Long.numberOfTrailingZeros(digits | 1L << 56) >>> 3);
    int count = paddedCount < 0 ? naturalCount : paddedCount;
    LittleEndian.LONG.set(text, offset, (digits | ('0' * ONE_PER_BYTE)) >>> (-Byte.SIZE * count));
    return offset + count;
  }
}
