package io.deltaspan.tables.validation;

import io.deltaspan.tables.rows.ParsedChunk;
import io.deltaspan.tables.schema.FileLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/** A table whose chunks are all in this process. */
public final class LocalTable implements ParsedTable {
  private record Entry(int partIndex, long lineOffset, ParsedChunk chunk) {}

  private final List<Part> parts = new ArrayList<>();
  private final List<Entry> entries = new ArrayList<>();
  private long lineCount;

  /** Starts the next file. */
  public void addPart(String name, FileLayout layout, boolean isStreamed) {
    parts.add(new Part(name, layout, 0, isStreamed));
    lineCount = 0;
  }

  /** Appends {@code chunk} to the last file. */
  public void addChunk(ParsedChunk chunk) {
    Part part = parts.removeLast();
    parts.add(
        new Part(
            part.name(), part.layout(), part.rowCount() + chunk.getRowCount(), part.isStreamed()));
    entries.add(new Entry(parts.size() - 1, lineCount, chunk));
    lineCount += chunk.getLineCount();
  }

  public Stream<ParsedChunk> streamChunks() {
    return entries.stream().map(Entry::chunk);
  }

  /** Names the file and the line of the row at {@code rowIndex} of the whole table. */
  public String describeRow(int rowIndex) {
    int row = rowIndex;
    for (Entry entry : entries) {
      if (row < entry.chunk.getRowCount()) {
        Part part = parts.get(entry.partIndex);
        return part.layout()
            .describeLine(part.name(), entry.lineOffset + entry.chunk.getLineIndex(row));
      }
      row -= entry.chunk.getRowCount();
    }
    throw new IndexOutOfBoundsException(rowIndex);
  }

  @Override
  public List<Part> getParts() {
    return parts;
  }

  @Override
  public Optional<String> findFirst(ChunkInspector inspector) {
    return entries.stream()
        .flatMap(
            entry ->
                inspector.inspectChunk(entry.partIndex, entry.lineOffset, entry.chunk).stream())
        .findFirst();
  }

  @Override
  public long[] findMaxByFile(ToIntFunction<ParsedChunk> measure) {
    long[] maxima = new long[parts.size()];
    entries.forEach(
        entry ->
            maxima[entry.partIndex] =
                Math.max(maxima[entry.partIndex], measure.applyAsInt(entry.chunk)));
    return maxima;
  }
}
