package io.deltaspan.tables.validation;

import io.deltaspan.tables.rows.ParsedChunk;
import io.deltaspan.tables.schema.FileLayout;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.ToIntFunction;

/**
 * The parsed chunks of the files of one table. If they are spread over workers, each search is a
 * collective call, and returns the same on all of them.
 */
public interface ParsedTable {
  /**
   * One file.
   *
   * @param isStreamed whether its writer may have stopped anywhere without leaving a trace
   */
  record Part(String name, FileLayout layout, long rowCount, boolean isStreamed) {
    public boolean hasRows() {
      return rowCount > 0;
    }
  }

  /** Describes a finding in a chunk that starts {@code lineOffset} lines after the preamble. */
  interface ChunkInspector {
    Optional<String> inspectChunk(int partIndex, long lineOffset, ParsedChunk chunk);
  }

  /** Finds the index of a row, or of a line, in one chunk. */
  interface IndexFinder {
    OptionalInt findIndex(int partIndex, ParsedChunk chunk);
  }

  List<Part> getParts();

  /** Returns the finding of the first chunk that has one. */
  Optional<String> findFirst(ChunkInspector inspector);

  /**
   * Returns false only if no {@link #findFirst} in {@code checks} has a finding. It may run {@code
   * checks}, which must have no effect then, as if none had one. On workers that takes one
   * superstep, instead of one for each search.
   */
  default boolean mayHaveFinding(Runnable checks) {
    return true;
  }

  /** Returns, for each file, the largest non-negative value of any of its chunks. */
  long[] findMaxByFile(ToIntFunction<ParsedChunk> measure);

  /** Names the file and the line of the first line that {@code finder} returns. */
  default Optional<String> locateLine(IndexFinder finder) {
    return findFirst(
        (partIndex, lineOffset, chunk) -> {
          Part part = getParts().get(partIndex);
          return finder.findIndex(partIndex, chunk).stream()
              .mapToObj(line -> part.layout().describeLine(part.name(), lineOffset + line))
              .findAny();
        });
  }

  /** Names the file and the line of the first row that {@code finder} returns. */
  default Optional<String> locateRow(IndexFinder finder) {
    return locateLine(
        (partIndex, chunk) ->
            finder.findIndex(partIndex, chunk).stream().map(chunk::getLineIndex).findAny());
  }
}
