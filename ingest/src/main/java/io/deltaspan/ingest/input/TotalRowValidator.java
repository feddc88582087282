package io.deltaspan.ingest.input;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.ingest.input.InputPlan.Chunk;
import io.deltaspan.runtime.Collectives;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.tables.edges.ParsedChunk;
import io.deltaspan.tables.edges.TotalRow;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.atomic.DoubleAdder;
import java.util.stream.IntStream;

/** Refuses a file whose last or heaviest row is a total that sums the other ids. */
record TotalRowValidator(Exchange exchange, ParsedInput input) {

  /** A collective call. */
  void refuseTotalRows() {
    int fileCount = input.getFileCount();
    // The weight sums of the chunks follow the files' counts in one reduction.
    long[] ownCandidates = new long[fileCount + input.getChunkCount()];
    InnerTotalValidator innerTotals = new InnerTotalValidator(exchange, input);
    innerTotals.writeWeightSums(ownCandidates, fileCount);
    input
        .getOwnChunks()
        .forEach(
            (chunk, parsed) ->
                ownCandidates[chunk.fileIndex()] +=
                    mayEndWithTotal(chunk, parsed) || findHeaviestRow(chunk, parsed).isPresent()
                        ? 1
                        : 0);
    long[] candidates = exchange.allReduce(ownCandidates, Exchange.Reducer.SUM);
    for (int fileIndex = 0; fileIndex < fileCount; fileIndex++) {
      if (candidates[fileIndex] > 0) {
        refuseTotalRow(fileIndex, fileIndex);
        // The last part of a file that was split has the total of all parts.
        if (fileIndex > 0 && isLastWithRows(fileIndex)) {
          refuseTotalRow(0, fileIndex);
        }
      }
    }
    innerTotals.refuseTotalRows(
        Arrays.stream(candidates).skip(fileCount).mapToDouble(Double::longBitsToDouble).toArray());
  }

  private void refuseTotalRow(int firstFileIndex, int fileIndex) {
    long[] ownSums = new long[TotalRow.SUM_COUNT];
    DoubleAdder ownWeights = new DoubleAdder();
    input
        .getOwnChunks()
        .forEach(
            (chunk, parsed) -> {
              if (chunk.fileIndex() >= firstFileIndex && chunk.fileIndex() <= fileIndex) {
                TotalRow row = getLastRow(chunk, parsed);
                row.addIds(ownSums);
                ownWeights.add(row.sumWeights());
              }
            });
    long[] sums = exchange.allReduce(ownSums, Exchange.Reducer.SUM);
    double weightSum =
        Collectives.gatherAll(
                exchange,
                List.of(new Collectives.Proposal<>(exchange.getRank(), ownWeights.sum())),
                Double.class)
            .stream()
            .mapToDouble(Double::doubleValue)
            .sum();
    Optional<String> row =
        input.locateFirstRow(
            (chunk, parsed) ->
                chunk.fileIndex() == fileIndex
                    ? findTotal(chunk, parsed, sums, weightSum)
                    : OptionalInt.empty());
    if (row.isPresent()) {
      throw new DeltaspanException(ErrorCode.INVALID_INPUT, row.get() + ": " + TotalRow.MESSAGE);
    }
  }

  private boolean isLastWithRows(int fileIndex) {
    return IntStream.range(fileIndex + 1, input.getFileCount())
        .allMatch(index -> input.countRowsOfFile(index) == 0);
  }

  private OptionalInt findTotal(Chunk chunk, ParsedChunk parsed, long[] sums, double weightSum) {
    TotalRow last = getLastRow(chunk, parsed);
    if (mayEndWithTotal(chunk, parsed) && last.matchesSums(sums, weightSum)) {
      return OptionalInt.of(last.row());
    }
    return findHeaviestRow(chunk, parsed).stream()
        .filter(row -> row.matchesAllSums(sums, weightSum))
        .mapToInt(TotalRow::row)
        .findFirst();
  }

  private boolean mayEndWithTotal(Chunk chunk, ParsedChunk parsed) {
    return input.hasLastRowOfFile(chunk) && getLastRow(chunk, parsed).mayBeTotal(countRows(chunk));
  }

  private TotalRow getLastRow(Chunk chunk, ParsedChunk parsed) {
    return new TotalRow(parsed, input.getLayout(chunk), parsed.getRowCount() - 1);
  }

  private Optional<TotalRow> findHeaviestRow(Chunk chunk, ParsedChunk parsed) {
    return TotalRow.findHeaviestRow(parsed, input.getLayout(chunk), countRows(chunk));
  }

  /** Counts the rows that a total in {@code chunk} may sum. */
  private long countRows(Chunk chunk) {
    return isLastWithRows(chunk.fileIndex())
        ? input.getRowCount()
        : input.countRowsOfFile(chunk.fileIndex());
  }
}
