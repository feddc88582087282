package io.deltaspan.api;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;

/**
 * An upload in half of its size, for text of at most 16 distinct bytes, as rows of numbers are. The
 * body is a table of those 16 bytes, then two indexes into it per byte, the first in the high half.
 * Clients of earlier releases send it; see {@link EncodedUpload}.
 */
public final class PackedUpload {
  private static final int TABLE_LENGTH = 16;
  private static final int BLOCK_BYTES = 64 << 10;

  private PackedUpload() {}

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
