package io.deltaspan.tables;

import java.io.InputStream;
import java.nio.ByteBuffer;

/** The bytes of one input file, wherever they are stored. Thread-safe. */
public interface FileContent {
  /** Returns the name for messages. */
  String getName();

  long getSizeBytes();

  /** Fills {@code target} with the bytes from {@code offset} on, which lie inside the file. */
  void readFully(long offset, ByteBuffer target);

  /** Reads {@code length} bytes at {@code offset}, or fewer where the file ends. */
  default byte[] readRange(long offset, int length) {
    byte[] bytes = new byte[Math.clamp(getSizeBytes() - offset, 0, length)];
    readFully(offset, ByteBuffer.wrap(bytes));
    return bytes;
  }

  /** Returns an unbuffered stream of the whole file. */
  default InputStream openStream() {
    return new InputStream() {
      private long position;

      @Override
      public int read() {
        return position < getSizeBytes() ? readRange(position++, 1)[0] & 0xff : -1;
      }

      @Override
      public int read(byte[] bytes, int offset, int length) {
        int count = (int) Math.min(length, getSizeBytes() - position);
        readFully(position, ByteBuffer.wrap(bytes, offset, count));
        position += count;
        return count == 0 && length > 0 ? -1 : count;
      }

      // Lets a buffered stream fill a large read in one call.
      @Override
      public int available() {
        return (int) Math.min(Integer.MAX_VALUE, getSizeBytes() - position);
      }
    };
  }
}
