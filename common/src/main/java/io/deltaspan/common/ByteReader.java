package io.deltaspan.common;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.UUID;

/** A cursor over bytes that a {@link ByteWriter} wrote. */
public final class ByteReader {
  private final byte[] bytes;
  private final int limit;
  private int position;

  public ByteReader(byte[] bytes) {
    this(bytes, 0, bytes.length);
  }

  public ByteReader(byte[] bytes, int offset, int length) {
    this.bytes = bytes;
    this.position = offset;
    this.limit = offset + length;
  }

  public boolean hasRemaining() {
    return position < limit;
  }

  public int getRemaining() {
    return limit - position;
  }

  public int getPosition() {
    return position;
  }

  public int getByte() {
    return bytes[advance(1)] & 0xff;
  }

  public int getInt() {
    return (int) LittleEndian.INT.get(bytes, advance(Integer.BYTES));
  }

  public long getLong() {
    return (long) LittleEndian.LONG.get(bytes, advance(Long.BYTES));
  }

  public UUID getUuid() {
    return new UUID(getLong(), getLong());
  }

  public long getVarLong() {
    long word = limit - position < Long.BYTES ? -1 : (long) LittleEndian.LONG.get(bytes, position);
    long stopBits = ~word & 0x8080808080808080L;
    if (stopBits == 0) {
      return getVarLongBytewise();
    }
    // Joins up to eight 7-bit groups, without a branch on the length.
    position += (Long.numberOfTrailingZeros(stopBits) >>> 3) + 1;
    long groups = word & (stopBits ^ (stopBits - 1));
    groups = (groups & 0x007f007f007f007fL) | (groups & 0x7f007f007f007f00L) >>> 1;
    groups = (groups & 0x00003fff00003fffL) | (groups & 0x3fff00003fff0000L) >>> 2;
    return (groups & 0xfffffffL) | (groups & 0x0fffffff00000000L) >>> 4;
  }

  private long getVarLongBytewise() {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      int group = getByte();
      value |= (long) (group & 0x7f) << shift;
      if (group < 0x80) {
        return value;
      }
    }
  }

  public int getVarInt() {
    return Math.toIntExact(getVarLong());
  }

  public byte[] getBytes(int length) {
    int start = advance(length);
    return Arrays.copyOfRange(bytes, start, start + length);
  }

  /** Copies the next {@code length} bytes to the start of {@code target}. */
  public void getBytes(byte[] target, int length) {
    System.arraycopy(bytes, advance(length), target, 0, length);
  }

  public byte[] getByteArray() {
    return getBytes(getVarInt());
  }

  public String getString() {
    return new String(getByteArray(), StandardCharsets.UTF_8);
  }

  public long[] getPackedLongs() {
    long[] values = new long[getVarInt()];
    getPackedBlocks(values, 0, values.length);
    return values;
  }

  /**
   * Unpacks the next {@code count} values of a packed column, whose length the caller has read, to
   * {@code output} from {@code offset}. Only the column's last call may end within a block.
   */
  public void getPackedBlocks(long[] output, int offset, int count) {
    for (int start = 0; start < count; start += ByteWriter.BLOCK_LENGTH) {
      readPackedBlock(output, offset + start, Math.min(ByteWriter.BLOCK_LENGTH, count - start));
    }
  }

  public int[] getPackedInts() {
    int[] values = new int[getVarInt()];
    long[] block = new long[ByteWriter.BLOCK_LENGTH];
    for (int start = 0; start < values.length; start += block.length) {
      int length = Math.min(block.length, values.length - start);
      readPackedBlock(block, 0, length);
      for (int index = 0; index < length; index++) {
        values[start + index] = (int) block[index];
      }
    }
    return values;
  }

  /** Skips a packed column, and returns a view that shares this reader's array. */
  public PackedColumn getPackedView() {
    PackedColumn column = new PackedColumn(bytes, getVarInt());
    for (int start = 0; start < column.getLength(); start += ByteWriter.BLOCK_LENGTH) {
      long minimum = getVarLong();
      int bitWidth = getByte();
      int length = Math.min(ByteWriter.BLOCK_LENGTH, column.getLength() - start);
      int firstByte = advance(Math.ceilDiv(length * bitWidth, Long.SIZE) * Long.BYTES);
      column.setBlock(start / ByteWriter.BLOCK_LENGTH, minimum, bitWidth, firstByte);
    }
    return column;
  }

  private void readPackedBlock(long[] output, int start, int length) {
    long minimum = getVarLong();
    getBits(output, start, length, minimum, getByte(), Long.BYTES);
  }

  /** Unpacks what {@link ByteWriter#putBits} wrote to {@code output} from {@code start}. */
  void getBits(
      long[] output, int start, int length, long minimum, int bitWidth, int alignmentBytes) {
    if (bitWidth == 0) {
      Arrays.fill(output, start, start + length, minimum);
      return;
    }
    int firstByte = advance(ByteWriter.countPackedBytes(length, bitWidth, alignmentBytes));
    if (bytes.length - position >= Long.BYTES) {
      unpackBits(bytes, firstByte, output, start, length, minimum, bitWidth);
    } else {
      byte[] padded = Arrays.copyOfRange(bytes, firstByte, position + Long.BYTES);
      unpackBits(padded, 0, output, start, length, minimum, bitWidth);
    }
  }

  /** Reads up to eight bytes past the packed values. */
  private static void unpackBits(
      byte[] bytes,
      int firstByte,
      long[] output,
      int start,
      int length,
      long minimum,
      int bitWidth) {
    long mask = -1L >>> -bitWidth;
    if (bitWidth <= PackedColumn.MAX_SINGLE_LOAD_BITS) {
      int index = 0;
      int bit = 0;
      // Narrow values share a load and its bounds check.
      int pairedEnd = 2 * bitWidth <= PackedColumn.MAX_SINGLE_LOAD_BITS ? length - 1 : 0;
      for (; index < pairedEnd; index += 2, bit += 2 * bitWidth) {
        long word = (long) LittleEndian.LONG.get(bytes, firstByte + (bit >>> 3)) >>> (bit & 7);
        output[start + index] = minimum + (word & mask);
        output[start + index + 1] = minimum + ((word >>> bitWidth) & mask);
      }
      for (; index < length; index++, bit += bitWidth) {
        long word = (long) LittleEndian.LONG.get(bytes, firstByte + (bit >>> 3));
        output[start + index] = minimum + ((word >>> (bit & 7)) & mask);
      }
      return;
    }
    for (int index = 0, bit = 0; index < length; index++, bit += bitWidth) {
      long low = (long) LittleEndian.LONG.get(bytes, firstByte + (bit >>> 3));
      long high = bytes[firstByte + (bit >>> 3) + Long.BYTES];
      output[start + index] = minimum + (((low >>> (bit & 7)) | (high << 1 << ~(bit & 7))) & mask);
    }
  }

  /** Returns an independent cursor with the same limit. */
  ByteReader copyAt(int newPosition) {
    return new ByteReader(bytes, newPosition, limit - newPosition);
  }

  void skipBytes(int byteCount) {
    var _ = advance(byteCount);
  }

  /** Returns the {@code bitWidth} bits that begin {@code bitOffset} bits after the position. */
  long peekBits(int bitOffset, int bitWidth) {
    int index = position + (bitOffset >>> 3);
    long value = 0;
    if (bitWidth <= PackedColumn.MAX_SINGLE_LOAD_BITS && bytes.length - index >= Long.BYTES) {
      value = (long) LittleEndian.LONG.get(bytes, index) >>> (bitOffset & 7);
    } else {
      for (int shift = -(bitOffset & 7); shift < bitWidth; shift += Byte.SIZE) {
        long bits = bytes[index++] & 0xff;
        value |= shift < 0 ? bits >>> -shift : bits << shift;
      }
    }
    return bitWidth == 0 ? 0 : value & (-1L >>> -bitWidth);
  }

  private int advance(int byteCount) {
    int start = position;
    if (byteCount < 0 || byteCount > limit - start) {
      throw new IndexOutOfBoundsException(
          "cannot read " + byteCount + " bytes: " + (limit - start) + " remain");
    }
    position = start + byteCount;
    return start;
  }
}
