package io.deltaspan.ingest.input;

import io.deltaspan.ingest.input.InputPlan.Chunk;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.tables.rows.EndpointColumns.IdSums;
import io.deltaspan.tables.rows.ParsedChunk;
import io.deltaspan.tables.values.SummaryLabels;
import java.util.OptionalInt;

/** Refuses a file's last row if both its ids are the sums of those of the rows before it. */
record TotalRowValidator(Exchange exchange, ParsedInput input) {
  /** The sums of fewer ids are often ids by chance. */
  private static final int MIN_SUMMED_ROW_COUNT = 5;

  /** Requires integer ids. A collective call. */
  void refuseTotalRows() {
    // The sums of the sources and of the targets of the files before each index.
    long[] ownSums = new long[2 * (input.getFileCount() + 1)];
    input
        .getOwnChunks()
        .forEach(
            (chunk, parsed) -> {
              IdSums ids = parsed.getEndpoints().getIdSums();
              ownSums[2 * chunk.fileIndex() + 2] += ids.sourceSum();
              ownSums[2 * chunk.fileIndex() + 3] += ids.targetSum();
            });
    long[] sums = exchange.allReduce(ownSums, Exchange.Reducer.SUM);
    for (int index = 2; index < sums.length; index++) {
      sums[index] += sums[index - 2];
    }
    // The last part of a file that was split has the total of all parts.
    input.refuseFirstRow(
        (chunk, parsed) ->
            endsWithTotal(chunk, parsed, sums, chunk.fileIndex())
                    || endsWithTotal(chunk, parsed, sums, 0)
                ? OptionalInt.of(parsed.getRowCount() - 1)
                : OptionalInt.empty(),
        "the row is a total, whose ids are the sums of the others; " + SummaryLabels.REMEDY);
  }

  private boolean endsWithTotal(Chunk chunk, ParsedChunk parsed, long[] sums, int firstFileIndex) {
    IdSums ids = parsed.getEndpoints().getIdSums();
    int endFileIndex = chunk.fileIndex() + 1;
    return parsed.refusesTotals()
        && input.hasLastRowOfFile(chunk)
        && input.countRowsOfFiles(firstFileIndex, endFileIndex) > MIN_SUMMED_ROW_COUNT
        && (ids.lastSource() != 0 || ids.lastTarget() != 0)
        && sums[2 * endFileIndex] - sums[2 * firstFileIndex] == 2 * ids.lastSource()
        && sums[2 * endFileIndex + 1] - sums[2 * firstFileIndex + 1] == 2 * ids.lastTarget();
  }
}
