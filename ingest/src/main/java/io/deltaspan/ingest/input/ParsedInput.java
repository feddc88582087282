package io.deltaspan.ingest.input;

import static io.deltaspan.tables.values.InvalidRowException.createError;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.ingest.input.InputPlan.Chunk;
import io.deltaspan.runtime.Collectives;
import io.deltaspan.runtime.Collectives.Proposal;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Reductions;
import io.deltaspan.tables.FileContent;
import io.deltaspan.tables.rows.ParsedChunk;
import io.deltaspan.tables.rows.WeightReader;
import io.deltaspan.tables.schema.ColumnRole;
import io.deltaspan.tables.schema.FileLayout;
import io.deltaspan.tables.schema.FileLayout.Dialect;
import io.deltaspan.tables.validation.InputColumns;
import io.deltaspan.tables.validation.ParsedTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One worker's parsed chunks, with their row and line positions in the whole input. */
final class ParsedInput implements ParsedTable {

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

  /** Whether any chunk {@linkplain WeightReader#needsDecimalComma needs a decimal comma}. */
  private final boolean needsDecimalComma;

  private List<Part> parts;

  /** Whether {@link #mayHaveFinding} is running its checks. */
  private boolean isProbing;

  private boolean hasOwnFinding;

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
            .limit(chunkCount + 1L)
            .map(offset -> offset - offsets[chunkCount])
            .toArray();
    needsDecimalComma = offsets[2 * chunkCount + 1] > offsets[2 * chunkCount];
    parts = listParts(Set.of());
  }

  void markPipes(Set<String> pipeNames) {
    parts = listParts(pipeNames);
  }

  /** A compressor in a pipe ends normally after a failed writer, and pzstd cuts frames anywhere. */
  private List<Part> listParts(Set<String> pipeNames) {
    return IntStream.range(0, plan.getFileCount())
        .mapToObj(
            index -> {
              String name = plan.getFile(index).getName();
              return new Part(
                  name,
                  plan.getLayout(index),
                  countRowsOfFile(index),
                  pipeNames.contains(name) || plan.getInspection(index).isParallelZstd());
            })
        .toList();
  }

  @Override
  public List<Part> getParts() {
    return parts;
  }

  void discardRows() {
    ownChunks.values().forEach(ParsedChunk::discardRows);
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
    return selectFirst(
        (chunk, parsed) ->
            finder.apply(chunk, parsed).stream()
                .mapToObj(line -> describeLine(chunk, line))
                .findAny());
  }

  @Override
  public Optional<String> findFirst(ChunkInspector inspector) {
    return selectFirst(
        (chunk, parsed) ->
            inspector.inspectChunk(chunk.fileIndex(), countLinesBefore(chunk), parsed));
  }

  @Override
  public boolean mayHaveFinding(Runnable checks) {
    isProbing = true;
    hasOwnFinding = false;
    checks.run();
    isProbing = false;
    return Reductions.matchAny(exchange, hasOwnFinding);
  }

  private Optional<String> selectFirst(BiFunction<Chunk, ParsedChunk, Optional<String>> inspector) {
    if (isProbing) {
      ownChunks.forEach(
          (chunk, parsed) ->
              hasOwnFinding = hasOwnFinding || inspector.apply(chunk, parsed).isPresent());
      return Optional.empty();
    }
    List<Proposal<String>> findings = new ArrayList<>();
    ownChunks.forEach(
        (chunk, parsed) ->
            inspector
                .apply(chunk, parsed)
                .ifPresent(finding -> findings.add(new Proposal<>(chunk.index(), finding))));
    return Collectives.selectFirst(exchange, findings, String.class).map(Proposal::value);
  }

  @Override
  public long[] findMaxByFile(ToIntFunction<ParsedChunk> measure) {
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

  /** Returns the text files in which a weight failed for its decimal comma. A collective call. */
  List<Integer> findFilesWithLateDecimalCommas() {
    long[] flags =
        needsDecimalComma
            ? findMaxByFile(parsed -> needsDecimalComma(parsed) ? 1 : 0)
            : new long[0];
    return IntStream.range(0, flags.length)
        .filter(index -> flags[index] > 0 && plan.getLayout(index).dialect() == Dialect.EDGE_LIST)
        .boxed()
        .toList();
  }

  private static boolean needsDecimalComma(ParsedChunk parsed) {
    return parsed.streamNumberReaders().anyMatch(WeightReader::needsDecimalComma);
  }

  boolean hasLastRowOfFile(Chunk chunk) {
    return rowOffsets[chunk.index() + 1]
        == rowOffsets[plan.getFirstChunkIndex(chunk.fileIndex() + 1)];
  }

  /** Throws if the edge lists have no rows, or other than {@code expectedRowCount}. */
  void requireRows(@Nullable Long expectedRowCount) {
    if (expectedRowCount != null && expectedRowCount != getRowCount()) {
      throw createError(
          "the input has %d data rows, but --expected-edge-count is %d"
              .formatted(getRowCount(), expectedRowCount));
    }
    if (getRowCount() == 0) {
      throw createEmptyError(plan.getFileCount() == 1 ? plan.getFile(0).getName() : null);
    }
  }

  static DeltaspanException createEmptyError(@Nullable String onlyFileName) {
    return createError(
        Objects.requireNonNullElse(onlyFileName, "the input") + " contains no edges");
  }

  InputColumns getColumns() {
    return new InputColumns(parts);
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

  /**
   * Returns the prefix sums of all chunks' row counts, followed by their line counts and by the
   * number of chunks that need a decimal comma.
   */
  private long[] sumPrefixes() {
    int chunkCount = plan.getChunks().size();
    long[] counts = new long[2 * chunkCount + 1];
    ownChunks.forEach(
        (chunk, parsed) -> {
          counts[chunk.index()] = parsed.getRowCount();
          counts[chunkCount + chunk.index()] = parsed.getLineCount();
          counts[2 * chunkCount] += needsDecimalComma(parsed) ? 1 : 0;
        });
    return Reductions.sumPrefixes(exchange, counts);
  }
}
