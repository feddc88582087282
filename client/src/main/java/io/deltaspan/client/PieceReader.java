package io.deltaspan.client;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Reads the pieces of one export into reused buffers, since a new array per piece costs more in
 * page faults and garbage collection than the transfer does (journal/exports.md). The buffer of a
 * failed attempt is never reused, because its thread may still write to it. Thread-safe.
 */
final class PieceReader implements HttpCall.ResponseReader<ByteBuffer> {
  private static final int MAX_HEADROOM_BYTES = 2 << 20;

  private final Queue<ByteBuffer> freeBuffers = new ConcurrentLinkedQueue<>();

  /** A truncated body is an error only to a reader that knows its length. */
  @Override
  public ByteBuffer readResponse(InputStream input) throws IOException {
    throw new IOException("the piece has no Content-Length");
  }

  /** Returns a buffer whose array holds the piece up to the buffer's limit. */
  @Override
  public ByteBuffer readResponse(InputStream input, long sizeBytes) throws IOException {
    int length = Math.toIntExact(sizeBytes);
    ByteBuffer buffer = freeBuffers.poll();
    if (buffer == null || buffer.capacity() < length) {
      // Pieces differ a little in size, and the headroom lets most fit any buffer.
      buffer = ByteBuffer.allocate(length + Math.min(length / 8, MAX_HEADROOM_BYTES));
    }
    if (input.readNBytes(buffer.array(), 0, length) < length) {
      throw new IOException("the piece was cut off before its " + sizeBytes + " bytes");
    }
    return buffer.limit(length);
  }

  /** Takes back a buffer of {@link #readResponse} that the caller no longer uses. */
  void releaseBuffer(ByteBuffer buffer) {
    freeBuffers.add(buffer);
  }
}
