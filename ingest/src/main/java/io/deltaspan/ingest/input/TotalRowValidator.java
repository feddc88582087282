package io.deltaspan.ingest.input;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.ingest.input.InputPlan.Chunk;
import io.deltaspan.runtime.Collectives;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.tables.edges.ParsedChunk;
import io.deltaspan.tables.edges.TotalRow;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.atomic.DoubleAdder;
import java.util.stream.IntStream;

/** Refuses a file whose last row is a total that sums the ids above it. */
record TotalRowValidator(Exchange exchange, ParsedInput input) {

  /** A collective call. */
  void refuseTotalRows() {
    long[] ownCandidates = new long[input.getFileCount()];
    input
        .getOwnChunks()
        .forEach(
            (chunk, parsed) ->
                ownCandidates[chunk.fileIndex()] += mayEndWithTotal(chunk, parsed) ? 1 : 0);
    long[] candidates = exchange.allReduce(ownCandidates, Exchange.Reducer.SUM);
    for (int fileIndex = 0; fileIndex < candidates.length; fileIndex++) {
      if (candidates[fileIndex] > 0) {
        refuseTotalRow(fileIndex, fileIndex);
        // The last part of a file that was split has the total of all parts.
        if (fileIndex > 0 && isLastWithRows(fileIndex)) {
          refuseTotalRow(0, fileIndex);
        }
      }
    }
  }

  private void refuseTotalRow(int firstFileIndex, int fileIndex) {
    long[] ownSums = new long[TotalRow.SUM_COUNT];
    DoubleAdder ownWeights = new DoubleAdder();
    input
        .getOwnChunks()
        .forEach(
            (chunk, parsed) -> {
              if (chunk.fileIndex() >= firstFileIndex && chunk.fileIndex() <= fileIndex) {
                TotalRow row = new TotalRow(parsed, input.getLayout(chunk));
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
                        && mayEndWithTotal(chunk, parsed)
                        && new TotalRow(parsed, input.getLayout(chunk)).matchesSums(sums, weightSum)
                    ? OptionalInt.of(parsed.getRowCount() - 1)
                    : OptionalInt.empty());
    if (row.isPresent()) {
      throw new DeltaspanException(ErrorCode.INVALID_INPUT, row.get() + ": " + TotalRow.MESSAGE);
    }
  }

  private boolean isLastWithRows(int fileIndex) {
    return IntStream.range(fileIndex + 1, input.getFileCount())
        .allMatch(index -> input.countRowsOfFile(index) == 0);
  }

  private boolean mayEndWithTotal(Chunk chunk, ParsedChunk parsed) {
    return input.hasLastRowOfFile(chunk)
        && new TotalRow(parsed, input.getLayout(chunk))
            .mayBeTotal(
                isLastWithRows(chunk.fileIndex())
                    ? input.getRowCount()
                    : input.countRowsOfFile(chunk.fileIndex()));
  }
}
