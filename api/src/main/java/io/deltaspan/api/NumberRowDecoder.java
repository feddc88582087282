package io.deltaspan.api;

import static io.deltaspan.api.NumberRowEncoder.MAX_DIGIT_COUNT;
import static io.deltaspan.api.NumberRowEncoder.MAX_LINE_TOKEN_COUNT;
import static io.deltaspan.api.NumberRowEncoder.MAX_TOKEN_COUNT;
import static io.deltaspan.api.NumberRowEncoder.ONE_PER_BYTE;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.LittleEndian;
import io.deltaspan.common.PatchedColumn;
import java.nio.ByteBuffer;
import java.util.stream.IntStream;

/** Restores the blocks of a {@link NumberRowEncoder}. Not thread-safe. */
final class NumberRowDecoder {
  private static final int EIGHT_DIGITS = 100_000_000;

  private static final int FOUR_DIGITS = 10_000;

  /** The values of the four digits of each number, the first in the lowest byte. */
  private static final int[] DIGIT_VALUES =
      IntStream.range(0, FOUR_DIGITS)
          .map(n -> n / 1000 | n / 100 % 10 << 8 | n / 10 % 10 << 16 | n % 10 << 24)
          .toArray();

  private final byte[] text = new byte[EncodedUpload.BLOCK_BYTES + MAX_DIGIT_COUNT];
  private final long[] tokenCounts = new long[MAX_TOKEN_COUNT];

  // The columns follow each other.
  private final long[] numbers = new long[MAX_TOKEN_COUNT];
  private final long[] shapes = new long[MAX_TOKEN_COUNT];

  /** The index of each column's next token. */
  private final int[] cursors = new int[MAX_LINE_TOKEN_COUNT];

  /**
   * Returns the text of all of {@code input}, which is valid until the next call. Other input than
   * an encoder's gives other text or an unchecked exception, in bounded time and memory.
   */
  ByteBuffer decodeBlock(ByteReader input) {
    int length = input.getVarInt();
    input.getBytes(text, length);
    int lineCount = PatchedColumn.readLongs(input, tokenCounts, 0);
    long columnCount = 0;
    for (int line = 0; line < lineCount; line++) {
      columnCount = Math.max(columnCount, tokenCounts[line]);
    }
    for (int column = 0, start = 0, end; column < columnCount; column++, start = end) {
      cursors[column] = start;
      var _ = PatchedColumn.readLongs(input, shapes, start);
      boolean hasDifferences = input.getByte() != 0;
      end = start + PatchedColumn.readLongs(input, numbers, start);
      if (hasDifferences && start < end) {
        addDifferences(start, end);
      }
    }
    ByteBuffer block = ByteBuffer.wrap(text).position(printLines(length, lineCount));
    return block.put(input.getBytes(input.getRemaining())).flip();
  }

  private void addDifferences(int start, int end) {
    long number = numbers[start];
    for (int token = start + 1; token < end; token++) {
      number += numbers[token] >>> 1 ^ -(numbers[token] & 1);
      numbers[token] = number;
    }
  }

  /** Prints the lines from {@code start} on, and returns their end. */
  private int printLines(int start, int lineCount) {
    int offset = start;
    // One loop over the tokens: nested loops of two or three iterations compile badly.
    for (int line = 0, column = 0; line < lineCount; ) {
      if (column >= tokenCounts[line]) {
        column = 0;
        line++;
        continue;
      }
      int token = cursors[column++]++;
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
    long digits =
        DIGIT_VALUES[(int) highQuad]
            | (long) DIGIT_VALUES[(int) (number - highQuad * FOUR_DIGITS)] << 32;
    int naturalCount = Long.BYTES - (Long.numberOfTrailingZeros(digits | 1L << 56) >>> 3);
    int count = paddedCount < 0 ? naturalCount : paddedCount;
    LittleEndian.LONG.set(text, offset, (digits | ('0' * ONE_PER_BYTE)) >>> (-Byte.SIZE * count));
    return offset + count;
  }
}
