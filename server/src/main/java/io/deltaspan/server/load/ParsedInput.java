package io.deltaspan.server.load;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.formats.edges.FileLayout;
import io.deltaspan.formats.edges.FileLayout.Dialect;
import io.deltaspan.formats.edges.InvalidRowException;
import io.deltaspan.formats.edges.ParsedChunk;
import io.deltaspan.server.load.Agreement.Proposal;
import io.deltaspan.server.load.InputPlan.Chunk;
import io.deltaspan.transport.Exchange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** One worker's parsed chunks, with their row and line positions in the whole input. */
final class ParsedInput {
  private final Exchange exchange;
  private final Agreement agreement;
  private final InputPlan plan;
  private final Map<Integer, FileLayout> layoutsByFile;
  private final Map<Chunk, ParsedChunk> ownChunks;
  private final long[] rowOffsets;
  private final long[] lineOffsets;

  /** A collective call. {@code ownChunks} iterates in the order of the input. */
  ParsedInput(
      Exchange exchange,
      InputPlan plan,
      Map<Integer, FileLayout> layoutsByFile,
      Map<Chunk, ParsedChunk> ownChunks) {
    this.exchange = exchange;
    this.plan = plan;
    this.layoutsByFile = layoutsByFile;
    this.ownChunks = ownChunks;
    agreement = new Agreement(exchange);
    rowOffsets = sumPrefixes(ParsedChunk::getRowCount);
    lineOffsets = sumPrefixes(ParsedChunk::getLineCount);
  }

  Map<Chunk, ParsedChunk> getOwnChunks() {
    return ownChunks;
  }

  long getRowCount() {
    return rowOffsets[rowOffsets.length - 1];
  }

  /** Returns the index, in the whole input, of the first row of {@code chunk}. */
  long getFirstRowIndex(Chunk chunk) {
    return rowOffsets[chunk.index()];
  }

  /** Proposes the file and line of a row of an own chunk, ordered by its index in the input. */
  Proposal proposeRow(Chunk chunk, int row) {
    int lineIndex = Objects.requireNonNull(ownChunks.get(chunk)).getLineIndex(row);
    return Proposal.ofText(
        getFirstRowIndex(chunk) + row,
        InvalidRowException.describeLine(
            plan.getFile(chunk).name(), getLineNumber(chunk, lineIndex)));
  }

  /** Throws, on all workers, for the first bad row or truncated file, or if there are no rows. */
  void validateRows() {
    ownChunks.forEach(
        (chunk, parsed) -> {
          String name = plan.getFile(chunk).name();
          String error = parsed.getError();
          long declaredCount = getLayout(chunk).declaredEdgeCount();
          if (error != null) {
            agreement.addFailure(
                chunk.index(),
                InvalidRowException.createError(
                    name, getLineNumber(chunk, parsed.getLineCount()), error));
          } else if (plan.isLastOfFile(chunk)
              && declaredCount != FileLayout.UNDECLARED
              && declaredCount != countRowsOfFile(chunk)) {
            agreement.addFailure(
                chunk.index(),
                InvalidRowException.createError(
                    name,
                    getLayout(chunk).preambleLineCount(),
                    "the file declares "
                        + declaredCount
                        + " edges, but has "
                        + countRowsOfFile(chunk)));
          }
        });
    agreement.throwFirstFailure();
    if (getRowCount() == 0) {
      String name = plan.getFiles().size() == 1 ? plan.getFiles().getFirst().name() : "the input";
      throw new DeltaspanException(ErrorCode.INVALID_INPUT, name + " contains no edges");
    }
  }

  /** Returns whether the files have edge ids; throws if only some do. A collective call. */
  boolean resolveHasEdgeIds() {
    Optional<String> withIds = findFile(FileLayout::hasEdgeIds);
    Optional<String> withoutIds = findFile(layout -> !layout.hasEdgeIds());
    if (withIds.isPresent() && withoutIds.isPresent()) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT,
          withIds.get() + " has an edge_id column, but " + withoutIds.get() + " has none");
    }
    return withIds.isPresent();
  }

  /** Returns the {@code requested} direction, or else the files' own. A collective call. */
  boolean resolveDirected(@Nullable Boolean requested) {
    Optional<String> symmetric = findFile(layout -> layout.dialect() == Dialect.SYMMETRIC_MATRIX);
    if (requested != null) {
      if (requested && symmetric.isPresent()) {
        throw new DeltaspanException(
            ErrorCode.INVALID_INPUT,
            symmetric.get() + " is a symmetric matrix, which excludes --directed");
      }
      return requested;
    }
    Optional<String> unstated = findFile(layout -> layout.dialect() == Dialect.EDGE_LIST);
    Optional<String> directed =
        findFile(
            layout ->
                layout.dialect() == Dialect.DIMACS || layout.dialect() == Dialect.GENERAL_MATRIX);
    if (unstated.isPresent()) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT,
          unstated.get()
              + " does not state whether its edges are directed; pass --directed or --undirected");
    }
    if (directed.isPresent() && symmetric.isPresent()) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT,
          directed.get() + " is directed, but " + symmetric.get() + " is undirected");
    }
    return directed.isPresent();
  }

  /** Returns the layout notes of the first few files that have any. A collective call. */
  List<String> gatherLayoutNotes(int maxFileCount) {
    List<Proposal> proposals = new ArrayList<>();
    layoutsByFile.forEach(
        (fileIndex, layout) -> {
          if (!layout.notes().isEmpty()) {
            proposals.add(Proposal.ofText(fileIndex, String.join("\n", layout.notes())));
          }
        });
    List<String> notes = new ArrayList<>();
    for (int fileCount = 0; ; fileCount++) {
      Optional<Proposal> first = agreement.selectFirst(proposals);
      if (first.isEmpty()) {
        return notes;
      }
      if (fileCount == maxFileCount) {
        notes.add("further files have skipped titles or ignored columns");
        return notes;
      }
      first.get().getText().lines().forEach(notes::add);
      proposals.removeIf(proposal -> proposal.order() == first.get().order());
    }
  }

  /** Returns the name of the first file with rows whose layout satisfies {@code condition}. */
  private Optional<String> findFile(Predicate<FileLayout> condition) {
    return agreement
        .selectFirst(
            ownChunks.keySet().stream()
                .filter(chunk -> countRowsOfFile(chunk) > 0 && condition.test(getLayout(chunk)))
                .map(chunk -> Proposal.ofText(chunk.index(), plan.getFile(chunk).name()))
                .toList())
        .map(Proposal::getText);
  }

  private FileLayout getLayout(Chunk chunk) {
    return Objects.requireNonNull(layoutsByFile.get(chunk.fileIndex()));
  }

  private long countRowsOfFile(Chunk chunk) {
    List<Chunk> chunks = plan.getChunksOfFile(chunk.fileIndex());
    return rowOffsets[chunks.getLast().index() + 1] - rowOffsets[chunks.getFirst().index()];
  }

  private long getLineNumber(Chunk chunk, int lineIndex) {
    int firstChunkIndex = plan.getChunksOfFile(chunk.fileIndex()).getFirst().index();
    return 1
        + getLayout(chunk).preambleLineCount()
        + lineOffsets[chunk.index()]
        - lineOffsets[firstChunkIndex]
        + lineIndex;
  }

  private long[] sumPrefixes(ToIntFunction<ParsedChunk> count) {
    long[] counts = new long[plan.getChunks().size()];
    ownChunks.forEach((chunk, parsed) -> counts[chunk.index()] = count.applyAsInt(parsed));
    return InputReader.sumPrefixes(exchange, counts);
  }
}
