package io.deltaspan.jobs.derive;

import io.deltaspan.control.model.StagePlan;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.ingest.derive.ChangeSurvey;
import io.deltaspan.ingest.input.ChangeReader;
import java.util.Arrays;
import java.util.stream.IntStream;

/** The workers of a small derivation: one per changed cell, on a node that stores the cell. */
record DerivationScope(SnapshotLayout layout, ChangeSurvey survey) {
  /** The lookups in this many shards take about as long as writing a cell. */
  private static final int SHARDS_PER_WORKER = 32;

  /** Bounds the plan's log entry. Each home part gets more workers beyond it. */
  private static final int MAX_HOME_PART_COUNT = 256;

  /** A cell's old and new columns, and their encoded forms. */
  private static final long BYTES_PER_CELL_ROW = 128;

  /** The buffers of the parser, the exchange and the directory lookups. */
  private static final long WORKER_OVERHEAD_BYTES = 16 << 20;

  StagePlan.Scope createScope() {
    int workerCount =
        Math.max(1, Math.max(survey.cellCount(), survey.shardCount() / SHARDS_PER_WORKER));
    // The cells that were not sampled may be anywhere.
    int furtherCount = Math.min(workerCount, MAX_HOME_PART_COUNT) - survey.sampledCells().length;
    int[] homeParts =
        IntStream.concat(
                Arrays.stream(survey.sampledCells()),
                IntStream.range(0, furtherCount)
                    .map(index -> (int) ((long) index * layout.countCells() / furtherCount)))
            .limit(MAX_HOME_PART_COUNT)
            .toArray();
    return new StagePlan.Scope(
        homeParts,
        workerCount,
        WORKER_OVERHEAD_BYTES
            + BYTES_PER_CELL_ROW * Arrays.stream(layout.cellEdgeCounts()).max().orElse(0)
            + (long) ChangeReader.BYTES_PER_ADDED_EDGE * survey.addedRowCount()
            + survey.payloadBytes());
  }

  /** Returns the rows of each cell, times the probability that it changes. */
  long[] estimateCellCosts() {
    int sampledCount = survey.sampledCells().length;
    double probability =
        (double) (survey.cellCount() - sampledCount)
            / Math.max(1, layout.countCells() - sampledCount);
    long[] costs =
        Arrays.stream(layout.cellEdgeCounts())
            .mapToLong(rows -> 1 + (long) (probability * rows))
            .toArray();
    for (int cell : survey.sampledCells()) {
      costs[cell] = 1L + layout.cellEdgeCounts()[cell];
    }
    return costs;
  }
}
