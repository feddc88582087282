package io.deltaspan.jobs.derive;

import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.ingest.derive.ChangeSurvey;
import io.deltaspan.jobs.ResourceEstimate;
import io.deltaspan.jobs.index.IndexJob;
import java.util.function.LongFunction;

/**
 * What a derivation is expected to write. More than that is measured while it is written.
 *
 * @param changedShare the share of the cells that get new weights
 * @param converts whether the base is converted first, which writes every part
 */
record DerivationSize(
    SnapshotLayout base, double changedShare, long addedRowCount, boolean converts) {
  /** An edge id and a weight in a compressed file. */
  private static final int CHANGE_ROW_BYTES = 4;

  // The stored size of a new weight.
  private static final int FIXED_POINT_WEIGHT_BYTES = 3;
  private static final int FLOAT64_WEIGHT_BYTES = 8;

  static DerivationSize fromSurvey(SnapshotLayout base, ChangeSurvey survey) {
    return new DerivationSize(
        base, (double) survey.cellCount() / base.countCells(), survey.addedRowCount(), false);
  }

  /** Expects the cells that as many adjacent edges fill, and two for each doubling of the rows. */
  static DerivationSize fromInput(
      SnapshotLayout base, boolean converts, long inputBytes, long addedRowCount) {
    double rowCount = (double) inputBytes / CHANGE_ROW_BYTES;
    double scatteredCellCount = 2 * Math.log(2 + rowCount) / Math.log(2);
    double share = rowCount / base.edgeCount() + scatteredCellCount / base.countCells();
    return new DerivationSize(base, converts ? 1 : Math.min(1, share), addedRowCount, converts);
  }

  /** {@code loadEstimator} returns the needs of a load of that many edges. */
  ResourceEstimate estimateSnapshot(LongFunction<ResourceEstimate> loadEstimator) {
    long changedEdgeCount = (long) (changedShare * base.edgeCount());
    // Each added row may rewrite the topology of two cells.
    long rewrittenEdgeCount =
        converts
            ? base.edgeCount()
            : (long)
                Math.min(
                    (double) changedEdgeCount,
                    2.0 * addedRowCount * base.edgeCount() / base.countCells());
    long weightBytes =
        (changedEdgeCount - rewrittenEdgeCount)
            * (base.twoWayRows() ? 2 : 1)
            * (base.weightFormat().float64() ? FLOAT64_WEIGHT_BYTES : FIXED_POINT_WEIGHT_BYTES);
    return new ResourceEstimate(
        loadEstimator.apply(changedEdgeCount + addedRowCount).memoryBytes(),
        0,
        weightBytes + loadEstimator.apply(rewrittenEdgeCount + addedRowCount).diskBytes());
  }

  /** The groups above the changed cells count as one more cell. */
  ResourceEstimate estimateIndex(ResourceEstimate wholeIndex) {
    return wholeIndex
        .scaleDisk(Math.min(1, changedShare + 1.0 / base.countCells()))
        .addEstimate(IndexJob.estimateResources(addedRowCount));
  }
}
