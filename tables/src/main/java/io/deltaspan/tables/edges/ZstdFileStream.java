package io.deltaspan.tables.edges;

import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;

/**
 * The content of all frames of a zstd file. The library's own stream reports a normal end for some
 * files that are truncated inside a later frame.
 */
final class ZstdFileStream extends InputStream {
  private static final int BUFFER_BYTES = 1 << 20;

  private final FileContent file;
  private final ZstdDecompressCtx context = new ZstdDecompressCtx();
  private final ByteBuffer compressed = ByteBuffer.allocateDirect(BUFFER_BYTES).limit(0);
  private final ByteBuffer decompressed = ByteBuffer.allocateDirect(BUFFER_BYTES).limit(0);
  private long fileOffset;
  private boolean isFrameComplete;

  ZstdFileStream(FileContent file) {
    this.file = file;
  }

  @Override
  public int read() throws IOException {
    return fillBuffer() ? decompressed.get() & 0xff : -1;
  }

  @Override
  public int read(byte[] bytes, int offset, int length) throws IOException {
    if (length > 0 && !fillBuffer()) {
      return -1;
    }
    int count = Math.min(length, decompressed.remaining());
    decompressed.get(bytes, offset, count);
    return count;
  }

  /** Returns false at the end of the last frame. */
  private boolean fillBuffer() throws IOException {
    while (!decompressed.hasRemaining()) {
      if (!compressed.hasRemaining()) {
        byte[] bytes = file.readRange(fileOffset, BUFFER_BYTES);
        fileOffset += bytes.length;
        compressed.clear().put(bytes).flip();
      }
      boolean isInputConsumed = !compressed.hasRemaining();
      if (isInputConsumed && isFrameComplete) {
        return false;
      }
      try {
        isFrameComplete =
            context.decompressDirectByteBufferStream(decompressed.clear(), compressed);
      } catch (ZstdException failure) {
        throw new IOException(failure.getMessage(), failure);
      }
      decompressed.flip();
      if (isInputConsumed && !isFrameComplete && !decompressed.hasRemaining()) {
        throw new EOFException("the last zstd frame is incomplete");
      }
    }
    return true;
  }

  @Override
  public void close() {
    context.close();
  }
}
