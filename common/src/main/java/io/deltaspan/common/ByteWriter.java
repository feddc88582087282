package io.deltaspan.common;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.UUID;
import java.util.function.IntToLongFunction;

/** A growing little-endian buffer for frames and stored parts; {@link ByteReader} reads it. */
public final class ByteWriter {
  /** Values per block of a packed column. Each block has its own base and bit width. */
  static final int BLOCK_LENGTH = 256;

  private byte[] bytes;
  private int size;

  public ByteWriter() {
    this(64);
  }

  public ByteWriter(int initialCapacity) {
    bytes = new byte[initialCapacity];
  }

  public int getSize() {
    return size;
  }

  /** Returns the backing array, of which the first {@link #getSize} bytes are written. */
  public byte[] getArray() {
    return bytes;
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(bytes, size);
  }

  public void clear() {
    size = 0;
  }

  public ByteWriter putByte(int value) {
    ensureRemaining(1);
    bytes[size++] = (byte) value;
    return this;
  }

  public ByteWriter putInt(int value) {
    ensureRemaining(Integer.BYTES);
    LittleEndian.INT.set(bytes, size, value);
    size += Integer.BYTES;
    return this;
  }

  public ByteWriter putLong(long value) {
    ensureRemaining(Long.BYTES);
    LittleEndian.LONG.set(bytes, size, value);
    size += Long.BYTES;
    return this;
  }

  public ByteWriter putUuid(UUID value) {
    return putLong(value.getMostSignificantBits()).putLong(value.getLeastSignificantBits());
  }

  /** Writes the lowest {@code byteCount} bytes of {@code value}, from 1 to 8. */
  public ByteWriter putLowBytes(long value, int byteCount) {
    ensureRemaining(Long.BYTES);
    LittleEndian.LONG.set(bytes, size, value);
    size += byteCount;
    return this;
  }

  /** Writes {@code value} as an unsigned LEB128 integer of 1 to 10 bytes. */
  public ByteWriter putVarLong(long value) {
    if (value >>> 56 != 0 || bytes.length - size < Long.BYTES) {
      return putVarLongBytewise(value);
    }
    // Spreads eight 7-bit groups over eight bytes, without a branch on the length.
    long groups = (value & 0xfffffffL) | (value & 0xfffffff0000000L) << 4;
    groups = (groups & 0x00003fff00003fffL) | (groups & 0x0fffc0000fffc000L) << 2;
    groups = (groups & 0x007f007f007f007fL) | (groups & 0x3f803f803f803f80L) << 1;
    int lastByte = (Long.SIZE - 1 - Long.numberOfLeadingZeros(groups | 1)) >>> 3;
    long continuationBits = 0x8080808080808080L & ((1L << (lastByte << 3)) - 1);
    LittleEndian.LONG.set(bytes, size, groups | continuationBits);
    size += lastByte + 1;
    return this;
  }

  private ByteWriter putVarLongBytewise(long value) {
    long remainder = value;
    for (; (remainder & ~0x7fL) != 0; remainder >>>= 7) {
      putByte((int) remainder | 0x80);
    }
    return putByte((int) remainder);
  }

  /** Writes raw bytes, without a length. */
  public ByteWriter putBytes(byte[] source, int offset, int length) {
    ensureRemaining(length);
    System.arraycopy(source, offset, bytes, size, length);
    size += length;
    return this;
  }

  public ByteWriter putZeros(int count) {
    ensureRemaining(count);
    Arrays.fill(bytes, size, size + count, (byte) 0);
    size += count;
    return this;
  }

  /** Writes the length of {@code values}, then its bytes. */
  public ByteWriter putByteArray(byte[] values) {
    return putVarLong(values.length).putBytes(values, 0, values.length);
  }

  public ByteWriter putString(String value) {
    return putByteArray(value.getBytes(StandardCharsets.UTF_8));
  }

  public ByteWriter putPackedLongs(long[] values) {
    return putPackedLongs(values, 0, values.length);
  }

  /** Writes the same bytes as {@link #putPackedColumn}, without a call per value. */
  public ByteWriter putPackedLongs(long[] values, int from, int to) {
    putVarLong(to - (long) from);
    for (int start = from; start < to; start += BLOCK_LENGTH) {
      putPackedBlock(values, start, Math.min(to, start + BLOCK_LENGTH));
    }
    return this;
  }

  public ByteWriter putPackedInts(int[] values) {
    putVarLong(values.length);
    long[] block = new long[Math.min(values.length, BLOCK_LENGTH)];
    for (int start = 0; start < values.length; start += BLOCK_LENGTH) {
      int length = Math.min(BLOCK_LENGTH, values.length - start);
      for (int index = 0; index < length; index++) {
        block[index] = values[start + index];
      }
      putPackedBlock(block, 0, length);
    }
    return this;
  }

  /** Writes {@code count} values in frame-of-reference bit packing. */
  public ByteWriter putPackedColumn(int count, IntToLongFunction column) {
    putVarLong(count);
    long[] block = new long[Math.min(count, BLOCK_LENGTH)];
    for (int start = 0; start < count; start += BLOCK_LENGTH) {
      int length = Math.min(BLOCK_LENGTH, count - start);
      for (int index = 0; index < length; index++) {
        block[index] = column.applyAsLong(start + index);
      }
      putPackedBlock(block, 0, length);
    }
    return this;
  }

  void putPackedBlock(long[] block, int from, int to) {
    long minimum = Long.MAX_VALUE;
    long maximum = Long.MIN_VALUE;
    for (int index = from; index < to; index++) {
      minimum = Math.min(minimum, block[index]);
      maximum = Math.max(maximum, block[index]);
    }
    int bitWidth = Long.SIZE - Long.numberOfLeadingZeros(maximum - minimum);
    putVarLong(minimum).putByte(bitWidth);
    putBits(block, from, to, minimum, bitWidth, Long.BYTES);
  }

  /**
   * Packs the low {@code bitWidth} bits of each value's offset from {@code minimum}, and pads them
   * to a multiple of {@code alignmentBytes}.
   */
  void putBits(long[] block, int from, int to, long minimum, int bitWidth, int alignmentBytes) {
    int byteCount = countPackedBytes(to - from, bitWidth, alignmentBytes);
    ensureRemaining(byteCount + Long.BYTES);
    if (bitWidth >= PackedColumn.MAX_SINGLE_LOAD_BITS) {
      storeWideBits(block, from, to, minimum, bitWidth);
    } else if (bitWidth > 0) {
      storeNarrowBits(block, from, to, minimum, bitWidth);
    }
    size += byteCount;
  }

  static int countPackedBytes(int valueCount, int bitWidth, int alignmentBytes) {
    return (((valueCount * bitWidth + 7) >>> 3) + alignmentBytes - 1) & -alignmentBytes;
  }

  private void storeWideBits(long[] block, int from, int to, long minimum, int bitWidth) {
    long mask = -1L >>> -bitWidth;
    int position = size;
    long word = 0;
    for (int index = from, usedBits = 0; index < to; index++) {
      long offset = (block[index] - minimum) & mask;
      word |= offset << usedBits;
      usedBits += bitWidth;
      if (usedBits >= Long.SIZE) {
        LittleEndian.LONG.set(bytes, position, word);
        position += Long.BYTES;
        usedBits -= Long.SIZE;
        word = usedBits == 0 ? 0 : offset >>> (bitWidth - usedBits);
      }
    }
    LittleEndian.LONG.set(bytes, position, word);
  }

  /** Packs values that fit one store each, without a branch; the narrowest four at a time. */
  private void storeNarrowBits(long[] block, int from, int to, long minimum, int bitWidth) {
    long mask = -1L >>> -bitWidth;
    byte[] output = bytes;
    int position = size;
    long pending = 0;
    int pendingBits = 0;
    int index = from;
    int groupedEnd = 4 * bitWidth < PackedColumn.MAX_SINGLE_LOAD_BITS ? to - 3 : from;
    for (; index < groupedEnd; index += 4) {
      long low =
          ((block[index] - minimum) & mask) | (((block[index + 1] - minimum) & mask) << bitWidth);
      long high =
          ((block[index + 2] - minimum) & mask)
              | (((block[index + 3] - minimum) & mask) << bitWidth);
      pending |= (low | (high << (2 * bitWidth))) << pendingBits;
      LittleEndian.LONG.set(output, position, pending);
      pendingBits += 4 * bitWidth;
      position += pendingBits >>> 3;
      pending >>>= pendingBits & ~7;
      pendingBits &= 7;
    }
    for (; index < to; index++) {
      pending |= ((block[index] - minimum) & mask) << pendingBits;
      LittleEndian.LONG.set(output, position, pending);
      pendingBits += bitWidth;
      position += pendingBits >>> 3;
      pending >>>= pendingBits & ~7;
      pendingBits &= 7;
    }
    LittleEndian.LONG.set(output, position, pending);
  }

  private void ensureRemaining(int byteCount) {
    if (bytes.length - size < byteCount) {
      int doubled = (int) Math.min(2L * bytes.length, Integer.MAX_VALUE - 8);
      bytes = Arrays.copyOf(bytes, Math.max(Math.addExact(size, byteCount), doubled));
    }
  }
}
