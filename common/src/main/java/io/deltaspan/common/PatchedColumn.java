package io.deltaspan.common;

import static io.deltaspan.common.ByteWriter.BLOCK_LENGTH;
import static io.deltaspan.common.ByteWriter.countPackedBytes;

import java.util.Arrays;
import java.util.Objects;
import java.util.function.IntToLongFunction;

/**
 * Patched frame-of-reference packing: a few large values do not widen their block. A {@link
 * PatchedView} has random access. A column is a count and blocks of 256 values:
 *
 * <pre>
 * minimum           LEB128
 * width             one byte
 * exception count   one byte: the values whose offset from the minimum exceeds the width
 * low bits          of all offsets, in 64-bit words
 * with exceptions   their high width, an index byte each, and their high bits padded to a byte
 * </pre>
 *
 * <p>An <i>ascending column</i> is its first value in 64 bits, and a patched column of the gaps.
 */
public final class PatchedColumn {
  /** Consecutive values count in different histograms, so that their increments overlap. */
  private static final int HISTOGRAM_COUNT = 4;

  private final long[] highBits;
  private final byte[] exceptionIndexes;

  PatchedColumn(int count) {
    highBits = new long[Math.min(count, BLOCK_LENGTH)];
    exceptionIndexes = new byte[highBits.length];
  }

  public static void writeLongs(ByteWriter output, long[] values) {
    writeLongs(output, values, 0, values.length);
  }

  public static void writeLongs(ByteWriter output, long[] values, int from, int to) {
    writeBlocks(
        output,
        to - from,
        (block, start, length) -> System.arraycopy(values, from + start, block, 0, length));
  }

  public static void writeInts(ByteWriter output, int[] values) {
    writeInts(output, values, 0, values.length);
  }

  public static void writeInts(ByteWriter output, int[] values, int from, int to) {
    writeBlocks(
        output,
        to - from,
        (block, start, length) -> {
          for (int index = 0; index < length; index++) {
            block[index] = values[from + start + index];
          }
        });
  }

  /** Writes the same bytes as {@link #writeLongs}, at the cost of a call per value. */
  public static void writeColumn(ByteWriter output, int count, IntToLongFunction column) {
    writeBlocks(
        output,
        count,
        (block, start, length) -> {
          for (int index = 0; index < length; index++) {
            block[index] = column.applyAsLong(start + index);
          }
        });
  }

  public static void writeAscendingLongs(ByteWriter output, long[] values) {
    writeAscendingLongs(output, values, 0, values.length);
  }

  /** Gaps wrap around, so values in any other order are only larger. */
  public static void writeAscendingLongs(ByteWriter output, long[] values, int from, int to) {
    output.putLong(from == to ? 0 : values[from]);
    writeBlocks(
        output,
        to - from,
        (block, start, length) -> {
          block[0] = start == 0 ? 0 : values[from + start] - values[from + start - 1];
          for (int index = 1; index < length; index++) {
            block[index] = values[from + start + index] - values[from + start + index - 1];
          }
        });
  }

  public static void writeAscendingInts(ByteWriter output, int[] values) {
    writeAscendingLongs(output, Arrays.stream(values).asLongStream().toArray());
  }

  public static long[] readLongs(ByteReader input) {
    long[] values = new long[input.getVarInt()];
    readBlocks(input, values, 0, values.length);
    return values;
  }

  /** Reads a column to {@code output} from {@code offset}, and returns its length. */
  public static int readLongs(ByteReader input, long[] output, int offset) {
    int count = input.getVarInt();
    readBlocks(input, output, Objects.checkFromIndexSize(offset, count, output.length), count);
    return count;
  }

  private static void readBlocks(ByteReader input, long[] output, int offset, int count) {
    PatchedColumn codec = new PatchedColumn(count);
    for (int start = 0; start < count; start += BLOCK_LENGTH) {
      codec.readBlock(input, output, offset + start, Math.min(BLOCK_LENGTH, count - start));
    }
  }

  public static int[] readInts(ByteReader input) {
    return readInts(input, new int[0]);
  }

  /** Returns the column in {@code reusable} if that has its length, or else in a new array. */
  public static int[] readInts(ByteReader input, int[] reusable) {
    int count = input.getVarInt();
    int[] values = count == reusable.length ? reusable : new int[count];
    readBlocks(
        input,
        values.length,
        (block, start, length) -> {
          for (int index = 0; index < length; index++) {
            values[start + index] = (int) block[index];
          }
        });
    return values;
  }

  public static long[] readAscendingLongs(ByteReader input) {
    return readAscendingLongs(input, new long[0]);
  }

  /** Returns the column in {@code reusable} if that has its length, or else in a new array. */
  public static long[] readAscendingLongs(ByteReader input, long[] reusable) {
    long firstValue = input.getLong();
    int count = input.getVarInt();
    long[] values = count == reusable.length ? reusable : new long[count];
    readGaps(input, firstValue, values, 0, values.length);
    return values;
  }

  /** Reads an ascending column to {@code output} from {@code offset}. */
  public static void readAscendingLongs(ByteReader input, long[] output, int offset) {
    long firstValue = input.getLong();
    readGaps(input, firstValue, output, offset, input.getVarInt());
  }

  private static void readGaps(ByteReader input, long value, long[] output, int offset, int count) {
    PatchedColumn codec = new PatchedColumn(count);
    for (int start = offset; start < offset + count; start += BLOCK_LENGTH) {
      int end = Math.min(start + BLOCK_LENGTH, offset + count);
      codec.readBlock(input, output, start, end - start);
      for (int index = start; index < end; index++) {
        value += output[index];
        output[index] = value;
      }
    }
  }

  public static int[] readAscendingInts(ByteReader input) {
    return Arrays.stream(readAscendingLongs(input)).mapToInt(value -> (int) value).toArray();
  }

  /** Copies {@code length} values of a column from {@code start} to the beginning of a block. */
  @FunctionalInterface
  public interface BlockSource {
    void fillBlock(long[] block, int start, int length);
  }

  /** Receives {@code length} values of a column from {@code start}, at the beginning of a block. */
  @FunctionalInterface
  public interface BlockSink {
    void acceptBlock(long[] block, int start, int length);
  }

  /** Passes a column to {@code sink} in order. */
  public static void readBlocks(ByteReader input, BlockSink sink) {
    readBlocks(input, input.getVarInt(), sink);
  }

  private static void readBlocks(ByteReader input, int count, BlockSink sink) {
    PatchedColumn codec = new PatchedColumn(count);
    long[] block = new long[codec.highBits.length];
    for (int start = 0; start < count; start += BLOCK_LENGTH) {
      int length = Math.min(BLOCK_LENGTH, count - start);
      codec.readBlock(input, block, 0, length);
      sink.acceptBlock(block, start, length);
    }
  }

  /** Writes a column of {@code count} values, which {@code source} computes in order. */
  public static void writeBlocks(ByteWriter output, int count, BlockSource source) {
    output.putVarLong(count);
    PatchedColumn codec = new PatchedColumn(count);
    long[] block = new long[codec.highBits.length];
    int[] histograms = new int[HISTOGRAM_COUNT * (Long.SIZE + 1)];
    for (int start = 0; start < count; start += BLOCK_LENGTH) {
      int length = Math.min(BLOCK_LENGTH, count - start);
      source.fillBlock(block, start, length);
      codec.writeBlock(output, block, length, histograms);
    }
  }

  /**
   * Like the other overload, for values of {@code width} bits that exceptions would not shorten.
   */
  public static void writeBlocks(ByteWriter output, int count, int width, BlockSource source) {
    output.putVarLong(count);
    long[] block = new long[Math.min(count, BLOCK_LENGTH)];
    for (int start = 0; start < count; start += BLOCK_LENGTH) {
      int length = Math.min(BLOCK_LENGTH, count - start);
      source.fillBlock(block, start, length);
      output.putVarLong(0).putByte(width).putByte(0);
      output.putBits(block, 0, length, 0, width, Long.BYTES);
    }
  }

  private void writeBlock(ByteWriter output, long[] block, int length, int[] histograms) {
    if (Arrays.equals(block, 0, length - 1, block, 1, length)) {
      output.putVarLong(block[0]).putByte(0).putByte(0);
      return;
    }
    long minimum = Long.MAX_VALUE;
    for (int index = 0; index < length; index++) {
      minimum = Math.min(minimum, block[index]);
    }
    long allBits = 0;
    for (int index = 0; index < length; index++) {
      block[index] -= minimum;
      allBits |= block[index];
    }
    int fullWidth = Long.SIZE - Long.numberOfLeadingZeros(allBits);
    int width = selectWidth(block, length, fullWidth, histograms);
    int exceptionCount = width == fullWidth ? 0 : collectExceptions(block, length, width);
    output.putVarLong(minimum).putByte(width).putByte(exceptionCount);
    output.putBits(block, 0, length, 0, width, Long.BYTES);
    if (exceptionCount > 0) {
      output.putByte(fullWidth - width).putBytes(exceptionIndexes, 0, exceptionCount);
      output.putBits(highBits, 0, exceptionCount, 0, fullWidth - width, 1);
    }
  }

  /** Returns the width of the smallest block, and of equal ones the larger width. */
  private static int selectWidth(long[] offsets, int length, int fullWidth, int[] histograms) {
    Arrays.fill(histograms, 0, HISTOGRAM_COUNT * (fullWidth + 1), 0);
    for (int index = 0; index < length; index++) {
      int width = Long.SIZE - Long.numberOfLeadingZeros(offsets[index]);
      histograms[HISTOGRAM_COUNT * width + (index & (HISTOGRAM_COUNT - 1))]++;
    }
    int bestWidth = fullWidth;
    int bestBytes = countPackedBytes(length, fullWidth, Long.BYTES);
    for (int width = fullWidth - 1, exceptionCount = 0; width >= 0; width--) {
      for (int histogram = 0; histogram < HISTOGRAM_COUNT; histogram++) {
        exceptionCount += histograms[HISTOGRAM_COUNT * (width + 1) + histogram];
      }
      int patchBytes = 1 + exceptionCount + countPackedBytes(exceptionCount, fullWidth - width, 1);
      int sizeBytes = countPackedBytes(length, width, Long.BYTES) + patchBytes;
      if (sizeBytes < bestBytes) {
        bestBytes = sizeBytes;
        bestWidth = width;
      }
    }
    return bestWidth;
  }

  /** Returns the number of offsets wider than {@code width}: at most 255, since one is 0. */
  private int collectExceptions(long[] offsets, int length, int width) {
    int count = 0;
    long limit = (1L << width) - 1;
    for (int index = 0; index < length; index++) {
      exceptionIndexes[count] = (byte) index;
      count += (int) (((limit - offsets[index]) | offsets[index]) >>> 63);
    }
    for (int exception = 0; exception < count; exception++) {
      highBits[exception] = offsets[exceptionIndexes[exception] & 0xff] >>> width;
    }
    return count;
  }

  void readBlock(ByteReader input, long[] output, int start, int length) {
    long minimum = input.getVarLong();
    int width = input.getByte();
    int exceptionCount = input.getByte();
    input.getBits(output, start, length, minimum, width, Long.BYTES);
    if (exceptionCount > 0) {
      int highWidth = input.getByte();
      input.getBytes(exceptionIndexes, exceptionCount);
      input.getBits(highBits, 0, exceptionCount, 0, highWidth, 1);
      for (int index = 0; index < exceptionCount; index++) {
        output[start + (exceptionIndexes[index] & 0xff)] += highBits[index] << width;
      }
    }
  }
}
