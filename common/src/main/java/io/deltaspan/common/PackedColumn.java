package io.deltaspan.common;

import java.util.Objects;

/** Random access to a column of {@link ByteWriter#putPackedColumn} without unpacking all of it. */
public final class PackedColumn {
  static final int BLOCK_LENGTH = ByteWriter.BLOCK_LENGTH;

  /** A value of at most this width lies within the eight bytes from its first byte. */
  static final int MAX_SINGLE_LOAD_BITS = 57;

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

  public static PackedColumn packValues(long[] values) {
    return openWritten(new ByteWriter().putPackedLongs(values));
  }

  /** Packs the {@code values} at the indexes {@code order}. */
  public static PackedColumn packPermuted(long[] values, int[] order) {
    return packBlocks(
        order.length,
        (block, start, length) -> {
          for (int index = 0; index < length; index++) {
            block[index] = values[order[start + index]];
          }
        });
  }

  public static PackedColumn packPermuted(int[] values, int[] order) {
    return packBlocks(
        order.length,
        (block, start, length) -> {
          for (int index = 0; index < length; index++) {
            block[index] = values[order[start + index]];
          }
        });
  }

  /** Repacks an ascending {@link PatchedColumn}, whose gaps have no random access. */
  public static PackedColumn packAscending(ByteReader input) {
    long[] previous = {input.getLong()};
    PatchedView gaps = new PatchedView(input);
    PatchedView.BlockReader reader = gaps.new BlockReader();
    return packBlocks(
        gaps.getLength(),
        (block, start, length) -> {
          var _ = reader.unpackBlock(start / BLOCK_LENGTH, block);
          long value = previous[0];
          for (int index = 0; index < length; index++) {
            value += block[index];
            block[index] = value;
          }
          previous[0] = value;
        });
  }

  private static PackedColumn packBlocks(int count, PatchedColumn.BlockSource source) {
    ByteWriter output = new ByteWriter(3 * count).putVarLong(count);
    long[] block = new long[BLOCK_LENGTH];
    for (int start = 0; start < count; start += BLOCK_LENGTH) {
      int length = Math.min(BLOCK_LENGTH, count - start);
      source.fillBlock(block, start, length);
      output.putPackedBlock(block, 0, length);
    }
    return openWritten(output);
  }

  private static PackedColumn openWritten(ByteWriter output) {
    return new ByteReader(output.toByteArray()).getPackedView();
  }

  /** Returns the bytes of the column's own blocks, and of their headers. */
  public long getMemoryBytes() {
    long byteCount = 13L * minima.length;
    for (int bitWidth : bitWidths) {
      byteCount += (long) BLOCK_LENGTH / Byte.SIZE * bitWidth;
    }
    return byteCount;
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

  /** Unpacks {@code count} values from index {@code start} to the beginning of {@code output}. */
  public void unpackInts(int start, int count, int[] output) {
    for (int offset = 0; offset < count; ) {
      int runLength = Math.min(count - offset, BLOCK_LENGTH - (start + offset) % BLOCK_LENGTH);
      unpackWithinBlock(start + offset, runLength, output, offset);
      offset += runLength;
    }
  }

  private void unpackWithinBlock(int start, int count, int[] output, int offset) {
    int block = start / BLOCK_LENGTH;
    int bitWidth = bitWidths[block];
    int firstByte = firstBytes[block];
    if (bitWidth > MAX_SINGLE_LOAD_BITS
        || bytes.length - firstByte < BLOCK_LENGTH / Byte.SIZE * bitWidth + Long.BYTES) {
      for (int index = 0; index < count; index++) {
        output[offset + index] = (int) getValue(start + index);
      }
      return;
    }
    int minimum = (int) minima[block];
    int mask = (int) ((1L << bitWidth) - 1);
    for (int index = 0, bit = start % BLOCK_LENGTH * bitWidth; index < count; index++) {
      long word = (long) LittleEndian.LONG.get(bytes, firstByte + (bit >>> 3));
      output[offset + index] = minimum + ((int) (word >>> (bit & 7)) & mask);
      bit += bitWidth;
    }
  }
}
