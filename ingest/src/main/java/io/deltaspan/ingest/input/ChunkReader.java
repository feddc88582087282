package io.deltaspan.ingest.input;

import io.deltaspan.ingest.input.InputPlan.Chunk;
import io.deltaspan.tables.FileContent;
import io.deltaspan.tables.parquet.ParquetReader;
import io.deltaspan.tables.rows.ParsedChunk;
import io.deltaspan.tables.schema.FileLayout;
import io.deltaspan.tables.schema.ValueOptions;
import io.deltaspan.tables.text.ChunkParser;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads and parses one worker's chunks, whatever their format. */
final class ChunkReader implements AutoCloseable {
  private static final int LINE_SEARCH_BYTES = 4096;

  private final InputPlan plan;
  private final FileInspector inspector;
  private final ValueOptions options;

  /** The Parquet file that was read last, whose footer the next row group probably needs. */
  private @Nullable ParquetReader parquet;

  private int parquetFileIndex;

  ChunkReader(InputPlan plan, FileInspector inspector, ValueOptions options) {
    this.plan = plan;
    this.inspector = inspector;
    this.options = options;
  }

  /** Returns the rows of {@code chunk} if they are known before it is read, or else 0. */
  int getDeclaredRowCount(Chunk chunk) {
    List<ParquetReader.Slice> slices = plan.getInspection(chunk.fileIndex()).slices();
    return slices.isEmpty() ? 0 : slices.get(chunk.indexInFile()).rowCount();
  }

  /** Parses {@code chunk}, with {@code prefix}, the remainder of the chunk before it, in front. */
  ParsedChunk parseChunk(Chunk chunk, byte[] prefix) {
    FileInspector.Inspection inspection = plan.getInspection(chunk.fileIndex());
    FileLayout layout = inspection.layout();
    if (layout.dialect() == FileLayout.Dialect.PARQUET) {
      return openParquet(chunk.fileIndex())
          .readSlice(inspection.slices().get(chunk.indexInFile()), layout, options);
    }
    long offset = chunk.offset();
    byte[] bytes;
    if (inspection.blocks() != null) {
      bytes = inspector.readBlock(chunk.fileIndex(), chunk.indexInFile());
    } else {
      FileContent file = plan.getFile(chunk.fileIndex());
      offset = alignToLine(file, chunk.offset());
      bytes =
          file.readRange(
              offset, (int) (alignToLine(file, chunk.offset() + chunk.sizeBytes()) - offset));
    }
    int start = Math.clamp(layout.dataOffset() - offset, 0, bytes.length);
    if (start > 0 || prefix.length > 0) {
      bytes =
          ByteBuffer.allocate(prefix.length + bytes.length - start)
              .put(prefix)
              .put(bytes, start, bytes.length - start)
              .array();
    }
    return new ChunkParser(bytes, plan.isLastOfFile(chunk), layout, options).parseChunk();
  }

  private ParquetReader openParquet(int fileIndex) {
    if (parquet == null || parquetFileIndex != fileIndex) {
      close();
      parquet = new ParquetReader(plan.getFile(fileIndex));
      parquetFileIndex = fileIndex;
    }
    return parquet;
  }

  /** Moves a cut to the next start of a line, if one is near, so that the chunk is parsed once. */
  private static long alignToLine(FileContent file, long offset) {
    if (offset == 0) {
      return 0;
    }
    byte[] window = file.readRange(offset - 1, LINE_SEARCH_BYTES);
    for (int i = 0; i < window.length; i++) {
      if (window[i] == '\n'
          || (window[i] == '\r' && i + 1 < window.length && window[i + 1] != '\n')) {
        return offset + i;
      }
    }
    return offset;
  }

  @Override
  public void close() {
    if (parquet != null) {
      parquet.close();
      parquet = null;
    }
  }
}
