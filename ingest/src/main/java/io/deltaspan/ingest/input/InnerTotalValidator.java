package io.deltaspan.ingest.input;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.ingest.input.InputPlan.Chunk;
import io.deltaspan.runtime.Collectives;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.tables.edges.ColumnRole;
import io.deltaspan.tables.edges.FileLayout;
import io.deltaspan.tables.edges.ParsedChunk;
import io.deltaspan.tables.edges.TotalRow;
import io.deltaspan.tables.edges.TotalRow.Terms;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Refuses a total that other rows or parts follow. Its ids and its weight are the sums of the rows
 * before it, in its file or in the input, or of all other rows of the input. Summary rows such as
 * an average may lie between it and the rows that it sums.
 */
record InnerTotalValidator(Exchange exchange, ParsedInput input) {

  /**
   * A row that may have half of the sums over the chunks from {@code startIndex} to before {@code
   * endIndex} and over the first {@code rowCount} rows of its own.
   *
   * @param weightSum the sum of the weights of these rows
   */
  private record Candidate(
      TotalRow total, int startIndex, int endIndex, int rowCount, double weightSum) {

    /** Tries the sums with all rows, and without each number of the first {@code summaryRows}. */
    boolean matchesSums(long[] sumsByChunk, List<Terms> summaryRows) {
      long[] sums = new long[TotalRow.SUM_COUNT];
      for (int index = startIndex * sums.length; index < endIndex * sums.length; index++) {
        sums[index % sums.length] += sumsByChunk[index];
      }
      total.addIds(sums, rowCount);
      double remainingWeight = weightSum;
      boolean matches = total.matchesAllSums(sums, remainingWeight);
      for (Terms row : summaryRows) {
        row.subtractIds(sums);
        remainingWeight -= row.weight();
        matches |= total.matchesAllSums(sums, remainingWeight);
      }
      return matches;
    }
  }

  /** The last {@code rows} of a chunk, in reverse order. */
  private record ChunkEnd(int chunkIndex, List<Terms> rows) {}

  /** A collective call. */
  void refuseTotalRows(double[] weightSums) {
    double[] weightOffsets = new double[weightSums.length + 1];
    for (int index = 0; index < weightSums.length; index++) {
      weightOffsets[index + 1] = weightOffsets[index] + weightSums[index];
    }
    Map<Integer, List<Candidate>> candidatesByChunk = new HashMap<>();
    input
        .getOwnChunks()
        .forEach(
            (chunk, parsed) -> {
              if (weightSums[chunk.index()] > 0) {
                candidatesByChunk.put(chunk.index(), listCandidates(chunk, parsed, weightOffsets));
              }
            });
    long[] requests =
        gatherRequests(candidatesByChunk.values().stream().flatMap(List::stream).toList());
    if (requests[input.getChunkCount()] == 0) {
      return;
    }
    long[] idSums = sumIds(requests);
    List<ChunkEnd> ends = gatherChunkEnds(requests);
    Optional<String> row =
        input.locateFirstRow(
            (chunk, _) ->
                candidatesByChunk.getOrDefault(chunk.index(), List.of()).stream()
                    .filter(
                        candidate ->
                            candidate.matchesSums(idSums, listSummaryRows(candidate, ends)))
                    .mapToInt(candidate -> candidate.total().row())
                    .min());
    if (row.isPresent()) {
      throw new DeltaspanException(ErrorCode.INVALID_INPUT, row.get() + ": " + TotalRow.MESSAGE);
    }
  }

  /** Returns the rows that a running total may omit, the nearest first. */
  private static List<Terms> listSummaryRows(Candidate candidate, List<ChunkEnd> ends) {
    if (candidate.rowCount() == 0) {
      return List.of();
    }
    Stream<Terms> earlierRows =
        ends.reversed().stream()
            .dropWhile(end -> end.chunkIndex() >= candidate.endIndex())
            .takeWhile(end -> end.chunkIndex() >= candidate.startIndex())
            .flatMap(end -> end.rows().stream());
    return Stream.concat(candidate.total().listPrecedingRows().stream(), earlierRows)
        .limit(TotalRow.MAX_SUMMARY_ROW_COUNT)
        .toList();
  }

  /** Returns the ends of the requested chunks, in order. */
  private List<ChunkEnd> gatherChunkEnds(long[] requests) {
    List<Collectives.Proposal<ChunkEnd>> ownEnds = new ArrayList<>();
    input
        .getOwnChunks()
        .forEach(
            (chunk, parsed) -> {
              if (requests[chunk.index()] > 0) {
                TotalRow end = new TotalRow(parsed, input.getLayout(chunk), parsed.getRowCount());
                ownEnds.add(
                    new Collectives.Proposal<>(
                        chunk.index(), new ChunkEnd(chunk.index(), end.listPrecedingRows())));
              }
            });
    return Collectives.gatherAll(exchange, ownEnds, ChunkEnd.class);
  }

  /** Returns how many workers need each chunk's id sums, and then the count of all candidates. */
  private long[] gatherRequests(List<Candidate> ownCandidates) {
    long[] requests = new long[input.getChunkCount() + 1];
    ownCandidates.forEach(each -> Arrays.fill(requests, each.startIndex(), each.endIndex(), 1));
    requests[input.getChunkCount()] = ownCandidates.size();
    return exchange.allReduce(requests, Exchange.Reducer.SUM);
  }

  private List<Candidate> listCandidates(Chunk chunk, ParsedChunk parsed, double[] weightOffsets) {
    FileLayout layout = input.getLayout(chunk);
    List<Candidate> candidates = new ArrayList<>();
    for (int startIndex :
        IntStream.of(0, input.getFirstChunkIndex(chunk.fileIndex())).distinct().toArray()) {
      double initialSum = weightOffsets[chunk.index()] - weightOffsets[startIndex];
      long initialRowCount = input.countRowsOfChunks(startIndex, chunk.index());
      for (TotalRow total :
          TotalRow.listRunningTotals(parsed, layout, initialSum, initialRowCount)) {
        double weightSum = initialSum + total.sumWeightsThroughRow();
        candidates.add(new Candidate(total, startIndex, chunk.index(), total.row() + 1, weightSum));
      }
    }
    double inputWeight = weightOffsets[input.getChunkCount()];
    TotalRow.findHeaviestRow(parsed, layout, input.getRowCount())
        .filter(total -> total.matchesWeights(inputWeight))
        .ifPresent(
            total ->
                candidates.add(new Candidate(total, 0, input.getChunkCount(), 0, inputWeight)));
    return candidates;
  }

  /**
   * Writes the bits of the weight sum of each own chunk of an edge list, from {@code offset} on.
   */
  void writeWeightSums(long[] bits, int offset) {
    input
        .getOwnChunks()
        .forEach(
            (chunk, parsed) -> {
              FileLayout layout = input.getLayout(chunk);
              if (parsed.getRowCount() > 0
                  && layout.hasColumn(ColumnRole.SOURCE)
                  && !layout.isGraphFormat()) {
                bits[offset + chunk.index()] =
                    Double.doubleToLongBits(new TotalRow(parsed, layout, 0).sumWeights());
              }
            });
  }

  /**
   * Returns {@link TotalRow#SUM_COUNT} sums per chunk, which are 0 unless a candidate needs them.
   */
  private long[] sumIds(long[] requests) {
    long[] sumsByChunk = new long[input.getChunkCount() * TotalRow.SUM_COUNT];
    input
        .getOwnChunks()
        .forEach(
            (chunk, parsed) -> {
              if (requests[chunk.index()] > 0) {
                long[] sums = new long[TotalRow.SUM_COUNT];
                new TotalRow(parsed, input.getLayout(chunk), 0).addIds(sums);
                System.arraycopy(sums, 0, sumsByChunk, chunk.index() * sums.length, sums.length);
              }
            });
    return exchange.allReduce(sumsByChunk, Exchange.Reducer.SUM);
  }
}
