package io.deltaspan.api;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;

/**
 * An upload in half of its size, for text of at most 16 distinct bytes, as rows of numbers are. The
 * body is a table of those 16 bytes, then two indexes into it per byte, the first in the high half.
 * Compression gains as much on such text, but is slower than a fast link.
 */
public final class PackedUpload {
  private static final int TABLE_LENGTH = 16;
  private static final int BLOCK_BYTES = 64 << 10;

  private PackedUpload() {}

  /** Packs what is written to it, until it meets a 17th distinct byte. */
  public static final class Packer extends OutputStream {
    private final byte[] body;
    private final int[] indexOfByte = new int[256];
    private int tableSize;
    private int position = 2 * TABLE_LENGTH;

    public Packer(int sizeBytes) {
      body = new byte[TABLE_LENGTH + Math.ceilDiv(sizeBytes, 2)];
      Arrays.fill(indexOfByte, -1);
    }

    /** Returns the body, unless the text has too many distinct bytes. */
    public Optional<byte[]> getBody() {
      return tableSize <= TABLE_LENGTH ? Optional.of(body) : Optional.empty();
    }

    @Override
    public void write(int value) {
      if (indexOfByte[value & 0xff] < 0 && ++tableSize <= TABLE_LENGTH) {
        indexOfByte[value & 0xff] = tableSize - 1;
        body[tableSize - 1] = (byte) value;
      }
      body[position / 2] |= (byte) (indexOfByte[value & 0xff] << (position % 2 == 0 ? 4 : 0));
      position++;
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
      for (int start = offset, end = offset + length; start < end && tableSize <= TABLE_LENGTH; ) {
        start = position % 2 == 0 ? packPairs(bytes, start, end) : start;
        if (start < end) {
          write(bytes[start++]);
        }
      }
    }

    /** Returns the offset of the first pair with a byte that the table lacks. */
    private int packPairs(byte[] bytes, int start, int end) {
      int offset = start;
      for (int target = position / 2; offset < end - 1; offset += 2) {
        int pair = indexOfByte[bytes[offset] & 0xff] << 4 | indexOfByte[bytes[offset + 1] & 0xff];
        if (pair < 0) {
          break;
        }
        body[target++] = (byte) pair;
      }
      position += offset - start;
      return offset;
    }
  }

  /** Returns the {@code sizeBytes} of text in {@code body}. Reading fails if its size differs. */
  public static InputStream openText(InputStream body, int sizeBytes) {
    return new InputStream() {
      private byte[] table = new byte[0];
      private ByteBuffer text = ByteBuffer.allocate(0);
      private int remainingBytes = sizeBytes;

      @Override
      public int read() throws IOException {
        return fillText() ? text.get() & 0xff : -1;
      }

      @Override
      public int read(byte[] bytes, int offset, int length) throws IOException {
        if (length > 0 && !fillText()) {
          return -1;
        }
        int count = Math.min(length, text.remaining());
        text.get(bytes, offset, count);
        return count;
      }

      private boolean fillText() throws IOException {
        if (text.hasRemaining()) {
          return true;
        }
        table = table.length == 0 ? body.readNBytes(TABLE_LENGTH) : table;
        int length = Math.min(remainingBytes, BLOCK_BYTES);
        byte[] packed = body.readNBytes(Math.ceilDiv(length, 2));
        if (table.length < TABLE_LENGTH
            || 2 * packed.length < length
            || (length == 0 && body.read() >= 0)) {
          throw new DeltaspanException(
              ErrorCode.INVALID_INPUT,
              "unpacked_bytes is %d, so the body must have %d bytes"
                  .formatted(sizeBytes, TABLE_LENGTH + Math.ceilDiv(sizeBytes, 2)));
        }
        remainingBytes -= length;
        text = ByteBuffer.wrap(unpackBytes(packed, table), 0, length);
        return length > 0;
      }
    };
  }

  private static byte[] unpackBytes(byte[] packed, byte[] table) {
    byte[] text = new byte[2 * packed.length];
    for (int index = 0; index < packed.length; index++) {
      text[2 * index] = table[(packed[index] >> 4) & 15];
      text[2 * index + 1] = table[packed[index] & 15];
    }
    return text;
  }
}
