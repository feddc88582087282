package io.deltaspan.server.load;

import io.deltaspan.api.UploadedChunk;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.server.load.InputPlan.Chunk;
import io.deltaspan.server.load.InputPlan.SourceFile;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Reads the bytes of a chunk from the upload store or an import directory. */
record ChunkReader(InputPlan plan, InputReader.NodeContext context) {
  private static final int LINE_SEARCH_BYTES = 4096;
  private static final int MAX_READ_BYTES = 256 << 10;

  /** Bytes of a file from {@code offset}, which may lie a little after the chunk's own offset. */
  record Content(long offset, byte[] bytes) {}

  Content readChunk(Chunk chunk) {
    UploadedChunk upload = chunk.upload();
    if (upload != null) {
      return new Content(chunk.offset(), context.uploadStore().readChunk(upload));
    }
    SourceFile file = plan.getFile(chunk);
    if (file.sizeBytes() == 0) {
      return new Content(0, new byte[0]);
    }
    Path path = context.importDirectories().resolveFile(file.name());
    try (FileChannel channel =
        FileChannel.open(path, StandardOpenOption.READ, LinkOption.NOFOLLOW_LINKS)) {
      if (channel.size() != file.sizeBytes()) {
        throw new DeltaspanException(
            ErrorCode.INVALID_INPUT,
            "cannot import "
                + file.name()
                + ": its size changed from "
                + file.sizeBytes()
                + " to "
                + channel.size()
                + " bytes, or differs between nodes");
      }
      long start = alignToLine(channel, chunk.offset());
      long end = alignToLine(channel, chunk.offset() + chunk.sizeBytes());
      return new Content(start, readRange(channel, start, (int) (end - start)));
    } catch (IOException e) {
      throw createImportError(file.name(), e);
    }
  }

  static DeltaspanException createImportError(String name, IOException cause) {
    return new DeltaspanException(
        ErrorCode.INVALID_INPUT, "cannot import " + name + ": " + cause, cause);
  }

  /** Moves a cut to the next start of a line, if one is near, so that the chunk is parsed once. */
  private static long alignToLine(FileChannel channel, long offset) throws IOException {
    if (offset == 0) {
      return 0;
    }
    byte[] window =
        readRange(
            channel, offset - 1, (int) Math.min(LINE_SEARCH_BYTES, channel.size() - offset + 1));
    for (int i = 0; i < window.length; i++) {
      if (window[i] == '\n'
          || (window[i] == '\r' && i + 1 < window.length && window[i + 1] != '\n')) {
        return offset + i;
      }
    }
    return offset;
  }

  private static byte[] readRange(FileChannel channel, long offset, int length) throws IOException {
    byte[] bytes = new byte[length];
    // The channel copies through a cached direct buffer as large as the read, so reads are small.
    for (int position = 0; position < length; ) {
      int count =
          channel.read(
              ByteBuffer.wrap(bytes, position, Math.min(MAX_READ_BYTES, length - position)),
              offset + position);
      if (count < 0) {
        throw new EOFException("the file ends before byte " + (offset + length));
      }
      position += count;
    }
    return bytes;
  }
}
