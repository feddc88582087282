package io.deltaspan.consensus;

import io.deltaspan.common.ByteWriter;
import java.io.IOException;
import java.io.OutputStream;

/** Cuts a state into chunks of {@code chunkBytes}, followed by one shorter chunk. */
abstract class ChunkOutput extends OutputStream {
  private int chunkBytes;
  private final ByteWriter chunk = new ByteWriter();
  private long offset;

  ChunkOutput(int chunkBytes) {
    this.chunkBytes = chunkBytes;
  }

  abstract void sendChunk(long chunkOffset, byte[] bytes, boolean last) throws IOException;

  /** Sets the size of the following chunks; only {@link #sendChunk} may call this. */
  void setChunkBytes(int byteCount) {
    chunkBytes = byteCount;
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int start, int length) throws IOException {
    for (int position = start; position < start + length; ) {
      int count = Math.min(start + length - position, chunkBytes - chunk.getSize());
      chunk.putBytes(bytes, position, count);
      position += count;
      if (chunk.getSize() == chunkBytes) {
        flushChunk(false);
      }
    }
  }

  void sendLastChunk() throws IOException {
    flushChunk(true);
  }

  private void flushChunk(boolean last) throws IOException {
    byte[] bytes = chunk.toByteArray();
    chunk.clear();
    sendChunk(offset, bytes, last);
    offset += bytes.length;
  }
}
