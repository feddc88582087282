package io.deltaspan.client;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One whole piece of an export: its first bytes in memory, the rest in a temporary file. */
final class PieceBuffer implements AutoCloseable {
  private static final int BLOCK_BYTES = 256 << 10;

  private final List<byte[]> blocks = new ArrayList<>();
  private @Nullable FileChannel overflowFile;

  /** Reads {@code input} to its end; a failure of the temporary file is unchecked. */
  static PieceBuffer readPiece(InputStream input, long memoryBytes, Path temporaryDirectory)
      throws IOException {
    PieceBuffer buffer = new PieceBuffer();
    try {
      byte[] block = new byte[BLOCK_BYTES];
      for (int length; (length = input.readNBytes(block, 0, BLOCK_BYTES)) > 0; ) {
        if ((long) buffer.blocks.size() * BLOCK_BYTES < memoryBytes) {
          buffer.blocks.add(Arrays.copyOf(block, length));
        } else {
          buffer.appendToFile(ByteBuffer.wrap(block, 0, length), temporaryDirectory);
        }
      }
      return buffer;
    } catch (IOException | RuntimeException failure) {
      buffer.close();
      throw failure;
    }
  }

  private void appendToFile(ByteBuffer block, Path temporaryDirectory) {
    try {
      if (overflowFile == null) {
        overflowFile = LocalFiles.openTemporaryFile(temporaryDirectory);
      }
      while (block.hasRemaining()) {
        overflowFile.write(block);
      }
    } catch (IOException failure) {
      throw LocalFiles.describeFailure("cannot write in " + temporaryDirectory, failure);
    }
  }

  void writeTo(OutputStream output) throws IOException {
    for (byte[] block : blocks) {
      output.write(block);
    }
    if (overflowFile != null) {
      LocalFiles.copyRange(overflowFile, 0, overflowFile.size(), output);
    }
  }

  @Override
  public void close() throws IOException {
    if (overflowFile != null) {
      overflowFile.close();
    }
  }
}
