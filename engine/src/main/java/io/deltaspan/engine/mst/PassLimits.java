package io.deltaspan.engine.mst;

import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.graph.EdgesByWeight;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.format.snapshot.SnapshotReader;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Worker;
import java.util.Arrays;

/**
 * Divides the edges into passes of ascending (weight, edge id), so that each worker's undecided
 * edges fit in half of its memory budget. A graph with locality needs one pass.
 */
final class PassLimits {
  /** An undecided edge at the peak of the first round: its row, labels, candidates and owners. */
  private static final int BYTES_PER_UNDECIDED_EDGE = 256;

  private static final long[] NO_LIMIT = {Long.MAX_VALUE, Long.MAX_VALUE};

  private final Exchange exchange;
  private final PartSource parts;
  private final int[] cellIndexes;
  private final long storedEdgeCount;

  /** The share of each cell's edges that one pass may scan. */
  private final double passFraction;

  /** By cell slot, the number of edges that the passes have scanned. */
  private final int[] scannedCounts;

  /** The weight and edge id of the heaviest edge of the current pass. */
  private long[] limit = NO_LIMIT;

  private int passCount;

  PassLimits(Worker worker, AssignedSnapshot snapshot, int[] cellIndexes) {
    exchange = worker.getExchange();
    parts = snapshot.parts();
    this.cellIndexes = cellIndexes;
    scannedCounts = new int[cellIndexes.length];
    SnapshotLayout layout = snapshot.layout();
    storedEdgeCount =
        Arrays.stream(cellIndexes).mapToLong(cell -> layout.cellEdgeCounts()[cell]).sum();
    double fittingShare =
        worker.getMemoryBudgetBytes() / 2.0 / BYTES_PER_UNDECIDED_EDGE / (storedEdgeCount + 1);
    passFraction = estimateUndecidedShare(layout) <= fittingShare ? 1 : fittingShare;
  }

  /**
   * A cell leaves undecided its primary cut edges, and at most one edge per boundary vertex and
   * mirror. An edge between mirrors counts half, since it adds no label of its own.
   */
  private static double estimateUndecidedShare(SnapshotLayout layout) {
    long edgeCount =
        layout.cutEdgeCount()
            + layout.boundaryVertexCount()
            + (long) layout.hubCount() * layout.countCells() / 2;
    return (double) Math.min(edgeCount, layout.edgeCount())
        / (layout.edgeCount() + layout.cutEdgeCount());
  }

  /** Collective: starts a pass whose undecided edges fit in the budget. */
  void startPass() {
    startPass(passFraction);
  }

  /** Collective: selects the highest limit that takes at most {@code fraction} of every cell. */
  void startPass(double fraction) {
    long[] proposal = NO_LIMIT;
    for (int slot = 0; fraction < 1 && slot < cellIndexes.length; slot++) {
      EdgesByWeight cell = EdgesByWeight.load(SnapshotReader.open(parts), cellIndexes[slot]);
      int lastEdge = scannedCounts[slot] + (int) (fraction * cell.getEdgeCount());
      if (lastEdge < cell.getEdgeCount() - 1) {
        long[] key = {cell.getWeight(lastEdge), cell.getEdgeId(lastEdge)};
        proposal = selectLighterKey(proposal, key);
      }
    }
    limit = exchange.allReduce(proposal, PassLimits::selectLighterKey);
    passCount++;
  }

  private static long[] selectLighterKey(long[] first, long[] second) {
    return EdgeRun.isLighter(first[0], first[1], second[0], second[1]) ? first : second;
  }

  /** Returns the edge index at which this pass ends in {@code cell}, and counts it as scanned. */
  int advanceCell(int slot, EdgesByWeight cell) {
    scannedCounts[slot] = cell.countEdgesUpTo(limit[0], limit[1]);
    return scannedCounts[slot];
  }

  int getScannedCount(int slot) {
    return scannedCounts[slot];
  }

  boolean isFirstPass() {
    return passCount == 1;
  }

  boolean isLastPass() {
    return Arrays.equals(limit, NO_LIMIT);
  }

  long countScannedEdges() {
    return Arrays.stream(scannedCounts).asLongStream().sum();
  }

  double getProgress() {
    return (double) countScannedEdges() / Math.max(1, storedEdgeCount);
  }
}
