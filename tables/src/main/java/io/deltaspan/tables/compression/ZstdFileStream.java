package io.deltaspan.tables.compression;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdDirectBufferDecompressingStreamNoFinalizer;
import com.github.luben.zstd.ZstdIOException;
import io.deltaspan.tables.FileContent;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import org.apache.commons.compress.MemoryLimitException;

/**
 * The content of all frames of a zstd file. The library's own stream reports a normal end for some
 * files that are truncated inside a later frame.
 */
final class ZstdFileStream extends InputStream {
  private static final int BUFFER_BYTES = 1 << 20;

  /** The window that every zstd decoder accepts: 128 MiB. */
  private static final int DEFAULT_WINDOW_LOG = 27;

  private final FileContent file;
  private final int windowLog;
  private final ByteBuffer compressed = ByteBuffer.allocateDirect(BUFFER_BYTES);
  private final ByteBuffer decompressed = ByteBuffer.allocateDirect(BUFFER_BYTES).limit(0);
  private ZstdDirectBufferDecompressingStreamNoFinalizer decoder;
  private long fileOffset;
  private long textOffset;

  /** Of a window above the limit, only as much memory is touched as text was decoded. */
  private long maxTextBytes = Long.MAX_VALUE;

  ZstdFileStream(FileContent file, long maxWindowBytes) throws IOException {
    this.file = file;
    int limitLog = Long.SIZE - 1 - Long.numberOfLeadingZeros(maxWindowBytes);
    windowLog = Math.clamp(limitLog, DEFAULT_WINDOW_LOG, Zstd.windowLogMax());
    decoder = openDecoder(windowLog);
  }

  private ZstdDirectBufferDecompressingStreamNoFinalizer openDecoder(int maxWindowLog)
      throws IOException {
    fileOffset = 0;
    ZstdDirectBufferDecompressingStreamNoFinalizer opened =
        new ZstdDirectBufferDecompressingStreamNoFinalizer(compressed.limit(0)) {
          @Override
          protected ByteBuffer refill(ByteBuffer buffer) {
            byte[] bytes = file.readRange(fileOffset, BUFFER_BYTES);
            fileOffset += bytes.length;
            return buffer.clear().put(bytes).flip();
          }
        };
    opened.setLongMax(maxWindowLog);
    return opened;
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
      if (!decoder.hasRemaining()) {
        return false;
      }
      try {
        textOffset += decodeBlock(BUFFER_BYTES);
      } catch (ZstdIOException failure) {
        if (failure.getErrorCode() != Zstd.errFrameParameterWindowTooLarge()
            || maxTextBytes != Long.MAX_VALUE) {
          throw failure;
        }
        reopenWithLongWindow();
      }
      if (textOffset > maxTextBytes) {
        throw new MemoryLimitException(textOffset >> 10, 1 << (windowLog - 10));
      }
    }
    return true;
  }

  private int decodeBlock(int maxBytes) throws IOException {
    boolean isInputConsumed = !compressed.hasRemaining() && fileOffset == file.getSizeBytes();
    int count = decoder.read(decompressed.clear().limit(maxBytes));
    decompressed.flip();
    if (isInputConsumed && count == 0 && decoder.hasRemaining()) {
      throw new EOFException("the last zstd frame is incomplete");
    }
    return count;
  }

  private void reopenWithLongWindow() throws IOException {
    decoder.close();
    decoder = openDecoder(Zstd.windowLogMax());
    maxTextBytes = textOffset + (1L << windowLog);
    for (long remaining = textOffset; remaining > 0; ) {
      remaining -= decodeBlock((int) Math.min(BUFFER_BYTES, remaining));
    }
    decompressed.limit(0);
  }

  @Override
  public void close() {
    decoder.close();
  }
}
