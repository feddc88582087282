package io.deltaspan.client;

import java.io.IOException;
import java.io.InputStream;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Reads the pieces of one export into reused buffers, since a new array per piece costs more in
 * page faults and garbage collection than the transfer does (journal/exports.md). The buffer of a
 * failed attempt is never reused, because its thread may still write to it. Thread-safe.
 */
final class PieceReader implements HttpCall.ResponseReader<PieceReader.Piece> {
  private static final int MAX_HEADROOM_BYTES = 2 << 20;

  /** The piece is the first {@code sizeBytes} of {@code buffer}. */
  record Piece(byte[] buffer, int sizeBytes) {}

  private final Queue<byte[]> freeBuffers = new ConcurrentLinkedQueue<>();

  /** A truncated body is an error only to a reader that knows its length. */
  @Override
  public Piece readResponse(InputStream input) throws IOException {
    throw new IOException("the piece has no Content-Length");
  }

  @Override
  public Piece readResponse(InputStream input, long sizeBytes) throws IOException {
    int length = Math.toIntExact(sizeBytes);
    byte[] buffer = freeBuffers.poll();
    if (buffer == null || buffer.length < length) {
      // Pieces differ a little in size, and the headroom lets most fit any buffer.
      buffer = new byte[length + Math.min(length / 8, MAX_HEADROOM_BYTES)];
    }
    if (input.readNBytes(buffer, 0, length) < length) {
      throw new IOException("the piece was cut off before its " + sizeBytes + " bytes");
    }
    return new Piece(buffer, length);
  }

  /** Takes back the buffer of a piece that the caller no longer uses. */
  void releaseBuffer(Piece piece) {
    freeBuffers.add(piece.buffer());
  }
}
