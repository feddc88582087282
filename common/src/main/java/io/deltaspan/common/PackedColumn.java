package io.deltaspan.common;

import java.util.Objects;

/** Random access to a column of {@link ByteWriter#putPackedColumn} without unpacking all of it. */
public final class PackedColumn {
  public static final int BLOCK_LENGTH = ByteWriter.BLOCK_LENGTH;

  /** A value of at most this width lies within the eight bytes from its first byte. */
  private static final int MAX_SINGLE_LOAD_BITS = 57;

  private final byte[] bytes;
  private final int length;
  private final long[] minima;
  private final byte[] bitWidths;
  private final int[] firstBytes;

  PackedColumn(byte[] bytes, int length) {
    this.bytes = bytes;
    this.length = length;
    minima = new long[Math.ceilDiv(length, BLOCK_LENGTH)];
    bitWidths = new byte[minima.length];
    firstBytes = new int[minima.length];
  }

  void setBlock(int block, long minimum, int bitWidth, int firstByte) {
    minima[block] = minimum;
    bitWidths[block] = (byte) bitWidth;
    firstBytes[block] = firstByte;
  }

  public int getLength() {
    return length;
  }

  public long getValue(int index) {
    int block = Objects.checkIndex(index, length) / BLOCK_LENGTH;
    int bitWidth = bitWidths[block];
    if (bitWidth == 0) {
      return minima[block];
    }
    int bit = index % BLOCK_LENGTH * bitWidth;
    int firstWord = firstBytes[block] + (bit >>> 6) * Long.BYTES;
    int lastWord = firstBytes[block] + ((bit + bitWidth - 1) >>> 6) * Long.BYTES;
    long low = (long) LittleEndian.LONG.get(bytes, firstWord);
    long high = (long) LittleEndian.LONG.get(bytes, lastWord);
    return minima[block] + (((low >>> bit) | (high << 1 << ~bit)) & (-1L >>> -bitWidth));
  }

  /**
   * Unpacks the values from index {@code start} to the end of its block, or to {@code end} if that
   * is smaller, into {@code output}, and returns their number.
   */
  public int unpackInts(int start, int end, int[] output) {
    int block = start / BLOCK_LENGTH;
    int count = Math.min(end - start, BLOCK_LENGTH - start % BLOCK_LENGTH);
    int bitWidth = bitWidths[block];
    int firstByte = firstBytes[block];
    if (bitWidth > MAX_SINGLE_LOAD_BITS
        || bytes.length - firstByte < BLOCK_LENGTH / Byte.SIZE * bitWidth + Long.BYTES) {
      for (int index = 0; index < count; index++) {
        output[index] = (int) getValue(start + index);
      }
      return count;
    }
    int minimum = (int) minima[block];
    int mask = (int) ((1L << bitWidth) - 1);
    for (int index = 0, bit = start % BLOCK_LENGTH * bitWidth; index < count; index++) {
      long word = (long) LittleEndian.LONG.get(bytes, firstByte + (bit >>> 3));
      output[index] = minimum + ((int) (word >>> (bit & 7)) & mask);
      bit += bitWidth;
    }
    return count;
  }
}
