package io.deltaspan.ingest.input;

import static io.deltaspan.tables.values.InvalidRowException.createError;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.ingest.input.InputPlan.Chunk;
import io.deltaspan.runtime.Collectives;
import io.deltaspan.runtime.Collectives.Proposal;
import io.deltaspan.runtime.DeferredFailures;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Reductions;
import io.deltaspan.tables.FileContent;
import io.deltaspan.tables.rows.ParsedChunk;
import io.deltaspan.tables.rows.WeightReader;
import io.deltaspan.tables.schema.ColumnRole;
import io.deltaspan.tables.schema.FileLayout;
import io.deltaspan.tables.schema.FileLayout.Dialect;
import io.deltaspan.tables.values.InvalidRowException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One worker's parsed chunks, with their row and line positions in the whole input. */
final class ParsedInput {
  private static final int MAX_TITLE_COUNT = 5;

  /** Finds the index of a row, or of a line, in one chunk. */
  interface Finder extends BiFunction<Chunk, ParsedChunk, OptionalInt> {}

  /** An own chunk and the id of each of its rows, which outlast the removal of its columns. */
  record KeyedChunk(Chunk chunk, ParsedChunk parsed, Supplier<long[]> keys) {}

  private final Exchange exchange;

  private final InputPlan plan;

  private final Map<Chunk, ParsedChunk> ownChunks;
  private final long[] rowOffsets;
  private final long[] lineOffsets;
  private final long parseRate;

  /** A collective call. {@code ownChunks} iterates in the order of the input. */
  ParsedInput(
      Exchange exchange, InputPlan plan, Map<Chunk, ParsedChunk> ownChunks, long parseRate) {
    this.parseRate = parseRate;
    this.exchange = exchange;
    this.plan = plan;

    this.ownChunks = ownChunks;

    long[] offsets = sumPrefixes();
    int chunkCount = plan.getChunks().size();
    rowOffsets = Arrays.copyOf(offsets, chunkCount + 1);
    lineOffsets =
        Arrays.stream(offsets)
            .skip(chunkCount)
            .map(offset -> offset - offsets[chunkCount])
            .toArray();
  }

  Map<Chunk, ParsedChunk> getOwnChunks() {
    return ownChunks;
  }

  long getParseRate() {
    return parseRate;
  }

  int getFileCount() {
    return plan.getFileCount();
  }

  int getChunkCount() {
    return plan.getChunks().size();
  }

  boolean isParallelZstd(Chunk chunk) {
    return plan.getInspection(chunk.fileIndex()).isParallelZstd();
  }

  FileContent getFile(Chunk chunk) {
    return plan.getFile(chunk.fileIndex());
  }

  FileLayout getLayout(Chunk chunk) {
    return plan.getLayout(chunk.fileIndex());
  }

  /** Returns the largest vertex count that a file declares, or {@link FileLayout#UNDECLARED}. */
  long getDeclaredVertexCount() {
    return IntStream.range(0, plan.getFileCount())
        .mapToLong(fileIndex -> plan.getLayout(fileIndex).declaredVertexCount())
        .reduce(FileLayout.UNDECLARED, Math::max);
  }

  long getRowCount() {
    return rowOffsets[rowOffsets.length - 1];
  }

  /** Returns the index, in the whole input, of the first row of {@code chunk}. */
  long getFirstRowIndex(Chunk chunk) {
    return rowOffsets[chunk.index()];
  }

  /** Proposes the file and line of a row of an own chunk, ordered by its index in the input. */
  Proposal<String> proposeRow(Chunk chunk, ParsedChunk parsed, int row) {
    return new Proposal<>(
        getFirstRowIndex(chunk) + row, describeLine(chunk, parsed.getLineIndex(row)));
  }

  /** Collective: returns the file and line of the first two rows that have {@code key}. */
  List<String> locateRows(List<KeyedChunk> chunks, long key) {
    List<Proposal<String>> rows = new ArrayList<>();
    for (KeyedChunk each : chunks) {
      long[] keys = each.keys().get();
      for (int row = 0; row < keys.length && rows.size() < 2; row++) {
        if (keys[row] == key) {
          rows.add(proposeRow(each.chunk(), each.parsed(), row));
        }
      }
    }
    return Collectives.gatherAll(exchange, rows, String.class).stream().limit(2).toList();
  }

  /**
   * Names the first row that {@code finder} returns for a chunk of any worker. A collective call.
   */
  Optional<String> locateFirstRow(Finder finder) {
    return locateFirstLine(convertRowFinder(finder));
  }

  /** Throws {@code cause} for the first row that {@code finder} returns. A collective call. */
  void refuseFirstRow(Finder finder, String cause) {
    refuseFirstLine(convertRowFinder(finder), cause);
  }

  void refuseFirstLine(Finder finder, String cause) {
    Optional<String> line = locateFirstLine(finder);
    if (line.isPresent()) {
      throw createError(line.get() + ": " + cause);
    }
  }

  private static Finder convertRowFinder(Finder finder) {
    return (chunk, parsed) ->
        finder.apply(chunk, parsed).stream().map(parsed::getLineIndex).findAny();
  }

  private Optional<String> locateFirstLine(Finder finder) {
    List<Proposal<String>> lines = new ArrayList<>();
    ownChunks.forEach(
        (chunk, parsed) ->
            finder
                .apply(chunk, parsed)
                .ifPresent(
                    line -> lines.add(new Proposal<>(chunk.index(), describeLine(chunk, line)))));
    return Collectives.selectFirst(exchange, lines, String.class).map(Proposal::value);
  }

  /** Returns, for each file, the largest non-negative value of any of its chunks. Collective. */
  long[] findMaxByFile(ToIntFunction<ParsedChunk> measure) {
    long[] own = new long[getFileCount()];
    ownChunks.forEach(
        (chunk, parsed) ->
            own[chunk.fileIndex()] = Math.max(own[chunk.fileIndex()], measure.applyAsInt(parsed)));
    return exchange.allReduce(own, Exchange.Reducer.MAX);
  }

  /** Names the file and the line, or the row of a Parquet file, at {@code lineIndex} of a chunk. */
  private String describeLine(Chunk chunk, int lineIndex) {
    return getLayout(chunk)
        .describeLine(getFile(chunk).getName(), countLinesBefore(chunk) + lineIndex);
  }

  /** Counts the lines of a chunk's file between the preamble and the chunk. */
  private long countLinesBefore(Chunk chunk) {
    return lineOffsets[chunk.index()] - lineOffsets[plan.getFirstChunkIndex(chunk.fileIndex())];
  }

  /** Throws, on all workers, for the first bad row or truncated file. */
  void validateRows(@Nullable Long expectedRowCount) {
    DeferredFailures failures = new DeferredFailures(exchange);
    ownChunks.forEach(
        (chunk, parsed) -> {
          if (parsed.getError() != null) {
            failures.addFailure(
                chunk.index(),
                createRowError(
                    getFile(chunk).getName(), getLayout(chunk), countLinesBefore(chunk), parsed));
          }
        });
    failures.throwFirstFailure();
    for (int fileIndex = 0; fileIndex < plan.getFileCount(); fileIndex++) {
      FileLayout layout = plan.getLayout(fileIndex);
      long rowCount = countRowsOfFile(fileIndex);
      if (layout.declaredEdgeCount() != FileLayout.UNDECLARED
          && layout.declaredEdgeCount() != rowCount) {
        String name = plan.getFile(fileIndex).getName();
        throw createError(
            "%s: the file declares %d edges, but has %d"
                .formatted(
                    layout.isGraphFormat()
                        ? InvalidRowException.describeLine(name, layout.preambleLineCount())
                        : name,
                    layout.declaredEdgeCount(),
                    rowCount));
      }
    }
    if (expectedRowCount != null && expectedRowCount != getRowCount()) {
      throw createError(
          "the input has %d data rows, but --expected-edge-count is %d"
              .formatted(getRowCount(), expectedRowCount));
    }
  }

  /** Also rewords the errors of the parsers, which assume an edge list. */
  void validateRows(String pattern, String replacement) {
    try {
      validateRows(null);
    } catch (DeltaspanException failure) {
      throw new DeltaspanException(
          failure.getCode(),
          String.valueOf(failure.getMessage()).replaceFirst(pattern, replacement),
          failure);
    }
  }

  /** Validates a table that, unlike an edge list, cannot do without its id column. */
  void validateChangeRows() {
    validateRows("; to number the edges by row.*", "");
  }

  /**
   * Returns the error at which {@code parsed} stopped. It starts {@code lineOffset} lines after the
   * preamble.
   */
  static DeltaspanException createRowError(
      String fileName, FileLayout layout, long lineOffset, ParsedChunk parsed) {
    long lineIndex = lineOffset + parsed.getLineCount();
    String message = layout.describeLine(fileName, lineIndex) + ": " + parsed.getError();
    // The first row may be a title, a row of units or an underline, which no rule skips.
    // Without a header, an earlier title may have passed as a row of text ids.
    boolean mayPrecedeRows =
        parsed.getRowCount() == 0
            || (layout.header().isEmpty()
                && parsed.getRowCount() < MAX_TITLE_COUNT
                && parsed.getEndpoints().findRowWithTextCount(0).isEmpty());
    if (lineOffset == 0 && mayPrecedeRows && layout.dialect() == Dialect.EDGE_LIST) {
      message +=
          "; if the line is above the %s, pass --skip-lines %d%s"
              .formatted(
                  layout.header().isEmpty() ? "table" : "rows",
                  layout.preambleLineCount() + lineIndex + 1,
                  layout.header().isEmpty() ? "" : " and the roles in order with --columns");
    }
    return createError(message);
  }

  /** Returns the text files in which a weight failed for its decimal comma. A collective call. */
  List<Integer> findFilesWithLateDecimalCommas() {
    long[] flags =
        findMaxByFile(
            parsed ->
                parsed.streamNumberReaders().anyMatch(WeightReader::needsDecimalComma) ? 1 : 0);
    return IntStream.range(0, flags.length)
        .filter(index -> flags[index] > 0 && plan.getLayout(index).dialect() == Dialect.EDGE_LIST)
        .boxed()
        .toList();
  }

  boolean hasLastRowOfFile(Chunk chunk) {
    return rowOffsets[chunk.index() + 1]
        == rowOffsets[plan.getFirstChunkIndex(chunk.fileIndex() + 1)];
  }

  void requireRows() {
    if (getRowCount() == 0) {
      throw createEmptyError(plan.getFileCount() == 1 ? plan.getFile(0).getName() : null);
    }
  }

  static DeltaspanException createEmptyError(@Nullable String onlyFileName) {
    return createError(
        Objects.requireNonNullElse(onlyFileName, "the input") + " contains no edges");
  }

  InputColumns getColumns() {
    return new InputColumns(
        IntStream.range(0, plan.getFileCount())
            .mapToObj(
                fileIndex ->
                    new InputColumns.Part(
                        plan.getFile(fileIndex).getName(),
                        plan.getLayout(fileIndex),
                        countRowsOfFile(fileIndex) > 0))
            .toList());
  }

  /** Returns the {@code requested} direction, or else the files' own. */
  boolean resolveDirected(@Nullable Boolean requested) {
    Optional<String> symmetric = findFile(layout -> layout.dialect() == Dialect.SYMMETRIC_MATRIX);
    if (requested != null) {
      if (requested && symmetric.isPresent()) {
        throw createError(symmetric.get() + " is a symmetric matrix, which excludes --directed");
      }
      return requested;
    }
    Predicate<FileLayout> isStated =
        layout ->
            layout.isGraphFormat()
                || layout.hasColumn(ColumnRole.REVERSE_WEIGHT)
                || layout.hasColumn(ColumnRole.DIRECTION);
    Optional<String> unstated = findFile(isStated.negate());
    Optional<String> directed =
        findFile(isStated.and(layout -> layout.dialect() != Dialect.SYMMETRIC_MATRIX));
    if (unstated.isPresent()) {
      throw createError(
          unstated.get()
              + " does not state whether its edges are directed; pass --directed or --undirected");
    }
    if (directed.isPresent() && symmetric.isPresent()) {
      throw createError(directed.get() + " is directed, but " + symmetric.get() + " is undirected");
    }
    return directed.isPresent();
  }

  /** Returns the layout notes of the first few files that have any. */
  List<String> listLayoutNotes(int maxFileCount) {
    List<List<String>> notesByFile =
        IntStream.range(0, plan.getFileCount())
            .mapToObj(index -> plan.getLayout(index).formatNotes(plan.getFile(index).getName()))
            .filter(notes -> !notes.isEmpty())
            .toList();
    List<String> notes = new ArrayList<>();
    notesByFile.stream().limit(maxFileCount).forEach(notes::addAll);
    if (notesByFile.size() > maxFileCount) {
      notes.add("further files have notes on their titles or headers");
    }
    return notes;
  }

  /** Returns the name of the first file with rows whose layout satisfies {@code condition}. */
  private Optional<String> findFile(Predicate<FileLayout> condition) {
    return IntStream.range(0, plan.getFileCount())
        .filter(
            fileIndex ->
                countRowsOfFile(fileIndex) > 0 && condition.test(plan.getLayout(fileIndex)))
        .mapToObj(fileIndex -> plan.getFile(fileIndex).getName())
        .findFirst();
  }

  long countRowsOfFile(int fileIndex) {
    return countRowsOfFiles(fileIndex, fileIndex + 1);
  }

  long countRowsOfFiles(int startIndex, int endIndex) {
    return rowOffsets[plan.getFirstChunkIndex(endIndex)]
        - rowOffsets[plan.getFirstChunkIndex(startIndex)];
  }

  /** Returns the prefix sums of all chunks' row counts, followed by their line counts. */
  private long[] sumPrefixes() {
    int chunkCount = plan.getChunks().size();
    long[] counts = new long[2 * chunkCount];
    ownChunks.forEach(
        (chunk, parsed) -> {
          counts[chunk.index()] = parsed.getRowCount();
          counts[chunkCount + chunk.index()] = parsed.getLineCount();
        });
    return Reductions.sumPrefixes(exchange, counts);
  }
}
