package io.deltaspan.ingest.input;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.ingest.input.InputPlan.Chunk;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.tables.edges.ParsedChunk;
import io.deltaspan.tables.edges.TotalRow;
import java.util.Optional;
import java.util.OptionalInt;

/** Refuses a file whose last row is labelled as a total, and sums the ids above it. */
record TotalRowValidator(Exchange exchange, ParsedInput input) {

  /** A collective call. */
  void refuseTotalRows() {
    long[] ownLabels = new long[input.getFileCount()];
    input
        .getOwnChunks()
        .forEach(
            (chunk, parsed) ->
                ownLabels[chunk.fileIndex()] += endsWithLabel(chunk, parsed) ? 1 : 0);
    long[] labels = exchange.allReduce(ownLabels, Exchange.Reducer.SUM);
    for (int fileIndex = 0; fileIndex < labels.length; fileIndex++) {
      if (labels[fileIndex] > 0) {
        refuseTotalRow(fileIndex);
      }
    }
  }

  private void refuseTotalRow(int fileIndex) {
    long[] ownSums = new long[TotalRow.SUM_COUNT];
    input
        .getOwnChunks()
        .forEach(
            (chunk, parsed) -> {
              if (chunk.fileIndex() == fileIndex) {
                new TotalRow(parsed).addIds(ownSums);
              }
            });
    long[] sums = exchange.allReduce(ownSums, Exchange.Reducer.SUM);
    Optional<String> row =
        input.locateFirstRow(
            (chunk, parsed) ->
                chunk.fileIndex() == fileIndex
                        && endsWithLabel(chunk, parsed)
                        && new TotalRow(parsed).matchesSums(sums)
                    ? OptionalInt.of(parsed.getRowCount() - 1)
                    : OptionalInt.empty());
    if (row.isPresent()) {
      throw new DeltaspanException(ErrorCode.INVALID_INPUT, row.get() + ": " + TotalRow.MESSAGE);
    }
  }

  private boolean endsWithLabel(Chunk chunk, ParsedChunk parsed) {
    return parsed.endsWithTotalLabel() && input.hasLastRowOfFile(chunk);
  }
}
