package io.deltaspan.query.rows;

import io.deltaspan.api.ExportPlan;
import io.deltaspan.common.MemoryPool;
import io.deltaspan.query.ReadResources;
import io.deltaspan.tables.TableFormat;
import io.deltaspan.tables.TableJoiner;
import java.io.IOException;
import java.io.OutputStream;

/** Joins the splits of any {@link RowSource} into one file, within a request's memory. */
public record RowStreamer(ReadResources resources) {
  private static final int MAX_WINDOW_SIZE = 64;

  /** Writes nothing until the first split is encoded. */
  public void writeExport(RowSource rows, ExportPlan plan, OutputStream output) throws IOException {
    long callBytes = plan.pieceSizeBytes() + SplitService.estimateCallBytes(plan.export());
    int windowSize = resources.fitWindow(callBytes, Math.min(plan.countPieces(), MAX_WINDOW_SIZE));
    TableJoiner joiner = TableFormat.parse(plan.export().format()).createJoiner(output);
    try (MemoryPool.Reservation _ = resources.reserveResponse(windowSize * callBytes)) {
      rows.gatherSplits(
          plan.export(), plan.streamPieces().iterator(), windowSize, joiner::appendTable);
      joiner.finishFile();
    }
  }
}
