package io.deltaspan.engine.hierarchy.query;

import io.deltaspan.engine.hierarchy.query.BatchMemos.CellResult;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.result.SourceBatchPart;
import io.deltaspan.format.result.TargetTable;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The inputs of one cell for all sources of a batch, and the results that are known so far.
 *
 * @param summaries null for a source that is still to be swept
 */
record CellSweep(
    InputRows rows,
    List<UpwardSearch> searches,
    @Nullable SweepSummary[] summaries,
    TargetTable table) {
  /** {@code targetVertices} are the ascending local indexes of the table. */
  static CellSweep create(InputRows rows, List<UpwardSearch> searches, int[] targetVertices) {
    return new CellSweep(
        rows,
        searches,
        new SweepSummary[searches.size()],
        new TargetTable(targetVertices, new long[targetVertices.length][searches.size()]));
  }

  int[] listPendingSources() {
    return IntStream.range(0, summaries.length)
        .filter(source -> summaries[source] == null)
        .toArray();
  }

  CellResult copyResult(int source) {
    long[] distances = new long[table.rows().length];
    Arrays.setAll(distances, target -> table.rows()[target][source]);
    return new CellResult(Objects.requireNonNull(summaries[source]), distances);
  }

  void setResult(int source, CellResult result) {
    summaries[source] = result.summary();
    for (int target = 0; target < table.rows().length; target++) {
      table.rows()[target][source] = result.targetDistances()[target];
    }
  }

  /** Returns the cell's part, whose trailer has the totals. No source is pending. */
  byte[] encodePart(DistanceLayout layout, int storedLevel) {
    SourceBatchPart part =
        SourceBatchPart.createWithPreamble(
            summaries.length,
            CellPreamble.encode(storedLevel, table.rows().length == 0 ? null : table));
    SweepTotals totals = new SweepTotals(summaries.length);
    for (int source = 0; source < summaries.length; source++) {
      SweepSummary summary = Objects.requireNonNull(summaries[source]);
      totals.addSummary(source, summary.reachedCount(), summary.maxDistance(), summary.sum());
      StoredColumn.appendColumn(
          layout, part, new SweepInput(new long[0], searches.get(source)), summary);
    }
    return part.toByteArray(totals.encode());
  }
}
