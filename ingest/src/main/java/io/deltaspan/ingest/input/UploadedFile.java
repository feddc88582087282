package io.deltaspan.ingest.input;

import io.deltaspan.api.UploadedChunk;
import io.deltaspan.tables.FileContent;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** A file that is the concatenation of uploaded chunks. */
public final class UploadedFile implements FileContent {
  /** Reads from any copy of a chunk. */
  public interface UploadReader {
    /** Fills {@code target} from {@code offset} on. Throws INPUT_LOST or UNAVAILABLE. */
    void readFully(UploadedChunk chunk, int offset, ByteBuffer target);
  }

  private final String name;
  private final UploadReader reader;
  private final NavigableMap<Long, UploadedChunk> chunksByOffset = new TreeMap<>();
  private long sizeBytes;

  public UploadedFile(String name, List<UploadedChunk> chunks, UploadReader reader) {
    this.name = name;
    this.reader = reader;
    for (UploadedChunk chunk : chunks) {
      chunksByOffset.put(sizeBytes, chunk);
      sizeBytes += chunk.sizeBytes();
    }
  }

  NavigableMap<Long, UploadedChunk> getChunksByOffset() {
    return chunksByOffset;
  }

  @Override
  public String getName() {
    return name;
  }

  @Override
  public long getSizeBytes() {
    return sizeBytes;
  }

  @Override
  public void readFully(long offset, ByteBuffer target) {
    Objects.checkFromIndexSize(offset, target.remaining(), sizeBytes);
    for (long position = offset; target.hasRemaining(); ) {
      Map.Entry<Long, UploadedChunk> entry = chunksByOffset.floorEntry(position);
      int start = (int) (position - entry.getKey());
      int length = Math.min(target.remaining(), entry.getValue().sizeBytes() - start);
      reader.readFully(entry.getValue(), start, target.slice().limit(length));
      target.position(target.position() + length);
      position += length;
    }
  }
}
