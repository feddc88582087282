package io.deltaspan.ingest.input;

import io.deltaspan.ingest.input.InputPlan.Chunk;
import io.deltaspan.tables.parquet.ParquetReader;
import io.deltaspan.tables.parquet.SliceSizer;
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

  /** By file index, or empty. */
  private final List<InputDigester.RangeListener> listeners;

  /** The Parquet file that was read last, whose footer the next row group probably needs. */
  private @Nullable ParquetReader parquet;

  private int parquetFileIndex;

  ChunkReader(
      InputPlan plan,
      FileInspector inspector,
      ValueOptions options,
      List<InputDigester.RangeListener> listeners) {
    this.listeners = listeners;
    this.plan = plan;
    this.inspector = inspector;
    this.options = options;
  }

  /** Returns the rows of {@code chunk} if they are known before it is read, or else 0. */
  int getDeclaredRowCount(Chunk chunk) {
    List<ParquetReader.Slice> slices = plan.getInspection(chunk.fileIndex()).slices();
    return slices.isEmpty() ? 0 : slices.get(chunk.indexInFile()).rowCount();
  }

  /** Returns the memory that parsing a Parquet slice needs; 0 for text, whose chunks are small. */
  long estimateSliceBytes(Chunk chunk) {
    FileInspector.Inspection inspection = plan.getInspection(chunk.fileIndex());
    return inspection.slices().isEmpty()
        ? 0
        : openParquet(chunk.fileIndex())
            .estimateSliceBytes(
                inspection.slices().get(chunk.indexInFile()),
                new SliceSizer(inspection.layout(), options.attributes()));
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
    int start = 0;
    int end;
    if (inspection.blocks() != null) {
      bytes = inspector.readBlock(chunk.fileIndex(), chunk.indexInFile());
      end = bytes.length;
    } else {
      offset = Math.max(0, offset - 1);
      end = (int) (chunk.offset() + chunk.sizeBytes() - offset);
      bytes = plan.getFile(chunk.fileIndex()).readRange(offset, end - 1 + LINE_SEARCH_BYTES);
      start = (int) (chunk.offset() - offset);
      if (!listeners.isEmpty()) {
        listeners.get(chunk.fileIndex()).acceptRange(chunk.offset(), bytes, start, end);
      }
      start = alignToLine(bytes, start);
      end = alignToLine(bytes, end);
    }
    start = Math.clamp(layout.dataOffset() - offset, start, end);
    if (start > 0 || end < bytes.length || prefix.length > 0) {
      bytes =
          ByteBuffer.allocate(prefix.length + end - start)
              .put(prefix)
              .put(bytes, start, end - start)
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
  private static int alignToLine(byte[] bytes, int cut) {
    int end = Math.min(bytes.length, cut - 1 + LINE_SEARCH_BYTES);
    for (int offset = cut - 1; cut > 0 && offset < end; offset++) {
      if (bytes[offset] == '\n'
          || (bytes[offset] == '\r' && offset + 1 < end && bytes[offset + 1] != '\n')) {
        return offset + 1;
      }
    }
    return cut;
  }

  @Override
  public void close() {
    if (parquet != null) {
      parquet.close();
      parquet = null;
    }
  }
}
