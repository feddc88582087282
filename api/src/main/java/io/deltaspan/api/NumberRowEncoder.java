package io.deltaspan.api;

import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.LittleEndian;
import io.deltaspan.common.PatchedColumn;
import java.util.Arrays;

/**
 * Stores lines that consist mostly of digits as columns of numbers, from which {@link
 * NumberRowDecoder} restores the same bytes. It knows nothing of separators or of a column's role.
 *
 * <p>A <em>token</em> is a number of up to 16 digits and a literal of up to 6 other bytes. Its
 * <em>shape</em> has the literal above bit 8, the literal's length above bit 5, and below that 0,
 * or 1 plus the digit count if the number has leading zeros or no digit. Column j has token j of
 * each line that has one. Not thread-safe.
 */
final class NumberRowEncoder {
  static final int MAX_DIGIT_COUNT = 16;
  static final int MAX_LINE_TOKEN_COUNT = 64;
  static final int MAX_TOKEN_COUNT = EncodedUpload.BLOCK_BYTES / 2;
  static final long ONE_PER_BYTE = 0x0101010101010101L;

  private static final int MAX_LITERAL_BYTES = 6;
  private static final int SAMPLE_LENGTH = 64;

  /** By digit count: the digits' values in the two words that end with a number. */
  private static final long[] DIGIT_MASKS = createDigitMasks();

  /** The whole lines of a block, with room for the words that reach beyond them. */
  private final byte[] text = new byte[MAX_DIGIT_COUNT + EncodedUpload.BLOCK_BYTES + 2 * Long.SIZE];

  /** The offsets at which runs of digits start and end. */
  private final char[] boundaries = new char[EncodedUpload.BLOCK_BYTES + 2];

  private final long[] numbers = new long[MAX_TOKEN_COUNT + MAX_LINE_TOKEN_COUNT];
  private final long[] shapes = new long[numbers.length];
  private final int[] lineStarts = new int[MAX_TOKEN_COUNT + 2];
  private final long[] column = new long[MAX_TOKEN_COUNT + 1];
  private int tokenCount;
  private int lineCount;

  private static long[] createDigitMasks() {
    long[] masks = new long[2 * (MAX_DIGIT_COUNT + 1)];
    for (int count = 1; count <= MAX_DIGIT_COUNT; count++) {
      long mask = (0x0f * ONE_PER_BYTE) << (-Byte.SIZE * count);
      masks[2 * count] = count > Long.BYTES ? mask : 0;
      masks[2 * count + 1] = count > Long.BYTES ? 0x0f * ONE_PER_BYTE : mask;
    }
    return masks;
  }

  /** Writes nothing and returns false if the block has too few digits, or too long a line. */
  boolean encodeBlock(byte[] bytes, int from, int to, ByteWriter output) {
    int start = from;
    int end = to;
    while (start < to && bytes[start] != '\n') {
      start++;
    }
    while (end > start && bytes[end - 1] != '\n') {
      end--;
    }
    // A line's first literal belongs to the last token of the line before it.
    start = skipLiteral(bytes, start, to);
    end = skipLiteral(bytes, end, to);
    System.arraycopy(bytes, start, text, MAX_DIGIT_COUNT, end - start);
    int boundaryCount = findBoundaries(end - start);
    if (boundaryCount <= 0) {
      return false;
    }
    splitTokens(boundaryCount);
    int columnCount = 0;
    for (int line = 0; line < lineCount; line++) {
      int length = lineStarts[line + 1] - lineStarts[line];
      column[line] = length;
      columnCount = Math.max(columnCount, length);
    }
    if (columnCount > MAX_LINE_TOKEN_COUNT) {
      return false;
    }
    output.putVarLong(start - from).putBytes(bytes, from, start - from);
    PatchedColumn.writeLongs(output, column, 0, lineCount);
    // Most blocks repeat the shapes of their first line.
    boolean isUniform =
        tokenCount == lineCount * columnCount
            && Arrays.equals(shapes, 0, tokenCount - columnCount, shapes, columnCount, tokenCount);
    for (int index = 0; index < columnCount; index++) {
      if (isUniform) {
        long shape = shapes[index];
        PatchedColumn.writeBlocks(output, lineCount, (block, _, _) -> Arrays.fill(block, shape));
      } else {
        PatchedColumn.writeLongs(output, column, 0, gatherColumn(shapes, index));
      }
      writeNumbers(gatherColumn(numbers, index), output);
    }
    output.putBytes(bytes, end, to - end);
    return true;
  }

  private static int skipLiteral(byte[] bytes, int from, int to) {
    int offset = from;
    while (offset < to && (bytes[offset] < '0' || bytes[offset] > '9')) {
      offset++;
    }
    return offset;
  }

  /** Returns the number of boundaries, or -1 if under a third of the bytes are digits. */
  private int findBoundaries(int length) {
    int count = 0;
    int digitCount = 0;
    long previousBit = 0;
    for (int offset = 0; offset < length; offset += Long.SIZE) {
      long digits = 0;
      for (int word = 0; word < Long.BYTES; word++) {
        digits |= findDigits(readWord(offset + Long.BYTES * word)) << (Byte.SIZE * word);
      }
      digits &= length - offset < Long.SIZE ? (1L << (length - offset)) - 1 : -1;
      digitCount += Long.bitCount(digits);
      long changes = digits ^ (digits << 1 | previousBit);
      previousBit = digits >>> 63;
      for (; changes != 0; changes &= changes - 1) {
        boundaries[count++] = (char) (offset + Long.numberOfTrailingZeros(changes));
      }
    }
    boundaries[count] = (char) length;
    return 3 * digitCount < length ? -1 : count;
  }

  /** Returns a bit for each byte of {@code word} that is a digit. */
  private static long findDigits(long word) {
    long values = word ^ ('0' * ONE_PER_BYTE);
    long others = values | ((values & 0x7f * ONE_PER_BYTE) + 0x76 * ONE_PER_BYTE);
    return ((~others & ONE_PER_BYTE << 7) * 0x0002040810204081L) >>> 56;
  }

  private void splitTokens(int boundaryCount) {
    tokenCount = 0;
    lineCount = 0;

    for (int index = 0; index < boundaryCount; index += 2) {
      index = addPlainTokens(index, boundaryCount);
      if (index < boundaryCount) {
        addTokens(boundaries[index], boundaries[index + 1], boundaries[index + 2]);
      }
    }
    // The last line feed may be followed by a long literal.
    lineCount += lineStarts[lineCount] < tokenCount ? 1 : 0;
  }

  /**
   * Adds tokens of an unpadded number and one other byte, from the boundary {@code first} on.
   * Returns the first boundary of another token.
   */
  private int addPlainTokens(int first, int boundaryCount) {
    int token = tokenCount;
    int line = lineCount;
    int index = first;
    for (int start = boundaries[first]; index < boundaryCount; index += 2) {
      int end = boundaries[index + 1];
      int digitCount = end - start;
      if (boundaries[index + 2] != end + 1
          || digitCount > MAX_DIGIT_COUNT
          || findPadding(start, digitCount) < 0) {
        break;
      }
      int literal = text[MAX_DIGIT_COUNT + end] & 0xff;
      numbers[token] = readNumber(end, digitCount);
      shapes[token] = (long) literal << 8 | 1 << 5;
      lineStarts[line + 1] = ++token;
      line += ((literal ^ '\n') - 1) >>> 31;
      start = end + 1;
    }
    tokenCount = token;
    lineCount = line;
    return index;
  }

  /** Returns a negative number if the number at {@code start} has a leading zero or no digit. */
  private int findPadding(int start, int digitCount) {
    return ((text[MAX_DIGIT_COUNT + start] - '1') & (1 - digitCount)) | (digitCount - 1);
  }

  private long readNumber(int end, int digitCount) {
    long low = combineDigits(readWord(end - Long.BYTES) & DIGIT_MASKS[2 * digitCount + 1]);
    return digitCount <= Long.BYTES
        ? low
        : low
            + 100_000_000
                * combineDigits(readWord(end - 2 * Long.BYTES) & DIGIT_MASKS[2 * digitCount]);
  }

  /** Like {@link #addToken}, for runs of any length. */
  private void addTokens(int start, int end, int next) {
    for (int offset = start; offset < next; ) {
      int digitEnd = Math.clamp(end, offset, offset + MAX_DIGIT_COUNT);
      int literalEnd = digitEnd < end ? digitEnd : Math.min(next, digitEnd + MAX_LITERAL_BYTES);
      addToken(offset, digitEnd, literalEnd);
      offset = literalEnd;
    }
  }

  /** Adds the digits from {@code start} to {@code end}, and the literal up to {@code next}. */
  private void addToken(int start, int end, int next) {
    int digitCount = end - start;
    long literal = readWord(end) & ((1L << (Byte.SIZE * (next - end))) - 1);
    numbers[tokenCount] = readNumber(end, digitCount);
    shapes[tokenCount] =
        literal << 8
            | (long) (next - end) << 5
            | ((digitCount + 1) & findPadding(start, digitCount) >> 31);
    long others = literal ^ ('\n' * ONE_PER_BYTE);
    long lineFeeds = (others - ONE_PER_BYTE) & ~others & ONE_PER_BYTE << 7;
    lineStarts[lineCount + 1] = ++tokenCount;
    lineCount += (int) (-lineFeeds >>> 63);
  }

  /** Returns the number of eight digit values, of which the lowest byte is the first. */
  private static long combineDigits(long digits) {
    long pairs = (digits * (10 << 8 | 1)) >>> 8 & 0x00ff00ff00ff00ffL;
    long quads = (pairs * (100 << 16 | 1)) >>> 16 & 0x0000ffff0000ffffL;
    return (quads * (10_000L << 32 | 1)) >>> 32;
  }

  private long readWord(int offset) {
    return (long) LittleEndian.LONG.get(text, MAX_DIGIT_COUNT + offset);
  }

  /** Copies the value at {@code index} of each line to {@link #column}, and returns their count. */
  private int gatherColumn(long[] values, int index) {
    int count = 0;
    for (int line = 0; line < lineCount; line++) {
      int token = lineStarts[line] + index;
      column[count] = values[token];
      count += (token - lineStarts[line + 1]) >>> 31;
    }
    return count;
  }

  /** Writes the numbers, or the zigzag codes of their differences if a sample of those is less. */
  private void writeNumbers(int count, ByteWriter output) {
    long min = column[0];
    long max = column[0];
    int differenceBits = 0;
    int sampleLength = Math.min(count, SAMPLE_LENGTH);
    for (int row = 1; row < sampleLength; row++) {
      min = Math.min(min, column[row]);
      max = Math.max(max, column[row]);
      differenceBits += 2 + countBits(encodeDifference(column[row], column[row - 1]));
    }
    boolean hasDifferences = differenceBits < (sampleLength - 1) * countBits(max - min);
    for (int row = count - 1; hasDifferences && row > 0; row--) {
      column[row] = encodeDifference(column[row], column[row - 1]);
    }
    PatchedColumn.writeLongs(output.putByte(hasDifferences ? 1 : 0), column, 0, count);
  }

  private static long encodeDifference(long value, long previous) {
    return (value - previous) << 1 ^ (value - previous) >> 63;
  }

  private static int countBits(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(value);
  }
}
