package io.deltaspan.engine.mst;

import io.deltaspan.engine.graph.EdgesByWeight;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Worker;
import java.util.Arrays;
import java.util.function.IntFunction;

/**
 * Divides the edges into passes of ascending (weight, edge id), so that each worker's undecided
 * edges fit in half of its memory budget. A graph with locality needs one pass.
 */
final class PassLimits {
  /** An undecided edge at the peak of the first round: its row, labels, candidates and owners. */
  private static final int BYTES_PER_UNDECIDED_EDGE = 256;

  private final Exchange exchange;
  private final IntFunction<EdgesByWeight> cellReader;

  /** By cell slot, the number of edges before the cell was reduced. */
  private final int[] storedCounts;

  private final long storedEdgeCount;

  /** The share of each cell's edges that one pass may scan. */
  private final double passFraction;

  /** By cell slot, the number of edges that the passes have scanned. */
  private final int[] scannedCounts;

  /** By cell slot, those and the edges that the reduction has removed. */
  private final long[] completedCounts;

  private EdgeLimit limit = EdgeLimit.ALL_EDGES;

  private int passCount;

  PassLimits(
      Worker worker,
      SnapshotLayout layout,
      int[] cellIndexes,
      IntFunction<EdgesByWeight> cellReader) {
    exchange = worker.getExchange();
    this.cellReader = cellReader;
    scannedCounts = new int[cellIndexes.length];
    completedCounts = new long[cellIndexes.length];
    storedCounts = Arrays.stream(cellIndexes).map(cell -> layout.cellEdgeCounts()[cell]).toArray();
    storedEdgeCount = Arrays.stream(storedCounts).asLongStream().sum();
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

  /** Collective: selects the highest limit with which every cell's undecided edges fit. */
  void startPass() {
    EdgeLimit proposal = EdgeLimit.ALL_EDGES;
    for (int slot = 0; passFraction < 1 && slot < scannedCounts.length; slot++) {
      EdgesByWeight cell = cellReader.apply(slot);
      int lastEdge = scannedCounts[slot] + (int) (passFraction * storedCounts[slot]);
      if (lastEdge < cell.getEdgeCount() - 1
          && proposal.includesEdge(cell.getWeight(lastEdge), cell.getEdgeId(lastEdge))) {
        proposal = new EdgeLimit(cell.getWeight(lastEdge), cell.getEdgeId(lastEdge));
      }
    }
    limit = proposal.selectLowest(exchange);
    passCount++;
  }

  /** Returns the edge index at which this pass ends in {@code cell}, and counts it as scanned. */
  int advanceCell(int slot, EdgesByWeight cell) {
    scannedCounts[slot] = cell.countEdgesUpTo(limit.weight(), limit.edgeId());
    completedCounts[slot] = (long) storedCounts[slot] - cell.getEdgeCount() + scannedCounts[slot];
    return scannedCounts[slot];
  }

  boolean isFirstPass() {
    return passCount == 1;
  }

  boolean isLastPass() {
    return limit.equals(EdgeLimit.ALL_EDGES);
  }

  long countScannedEdges() {
    return Arrays.stream(completedCounts).sum();
  }

  double getProgress() {
    return (double) countScannedEdges() / Math.max(1, storedEdgeCount);
  }
}
