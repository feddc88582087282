package io.deltaspan.engine.hierarchy.query;

import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.result.SourceBatchPart;
import io.deltaspan.format.result.TargetTable;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The inputs of one cell for all sources of a batch, and the results that are known so far.
 *
 * @param blocks the cell's encoded rows, for {@link DistanceRows#BLOCK_WIDTH} sources each
 * @param summaries null for a source that is still to be swept
 */
record CellSweep(
    List<byte[]> blocks,
    List<UpwardSearch> searches,
    @Nullable SweepSummary[] summaries,
    TargetTable table) {
  /** {@code targetVertices} are the ascending local indexes of the table. */
  static CellSweep create(List<byte[]> blocks, List<UpwardSearch> searches, int[] targetVertices) {
    return new CellSweep(
        blocks,
        searches,
        new SweepSummary[searches.size()],
        new TargetTable(targetVertices, new long[targetVertices.length][searches.size()]));
  }

  int[] listPendingSources() {
    return IntStream.range(0, summaries.length)
        .filter(source -> summaries[source] == null)
        .toArray();
  }

  void copySource(CellSweep origin, int source) {
    summaries[source] = origin.summaries[source];
    for (int target = 0; target < table.rows().length; target++) {
      table.rows()[target][source] = origin.table.rows()[target][source];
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
