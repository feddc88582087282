package io.deltaspan.ingest.partition;

import io.deltaspan.runtime.Exchange;
import java.util.Arrays;

/**
 * Partitions the coarsest graph. In each round, every range of cells is halved by the worker that
 * gathers its subgraph. So consecutive cells are near each other.
 */
final class RecursiveBisection {
  private static final int MAX_TRIAL_COUNT = 10;

  /** The trials on one subgraph together take at most this many arcs, as other workers wait. */
  private static final int TRIAL_ARC_BUDGET = 1_000_000;

  private static final double MIN_IMBALANCE = 0.002;

  private RecursiveBisection() {}

  /** Collective: assigns the vertices that have arcs to cells, and leaves the others unassigned. */
  static CellAssignment assignConnected(
      Exchange exchange, DistributedGraph graph, int[] loads, long connectedLoad, CellPlan plan) {
    int usedCount = Math.clamp(plan.countCellsFor(connectedLoad), 1, plan.cellCount());
    // Half of the unused capacity is left for the refinement of the borders.
    double cellLimit = ((double) connectedLoad / usedCount + plan.maxCellLoad()) / 2;
    int[] firstCells = new int[loads.length];
    int[] cellCounts = new int[loads.length];
    for (int vertex = 0; vertex < loads.length; vertex++) {
      firstCells[vertex] = graph.getDegree(vertex) > 0 ? 0 : CellAssignment.UNASSIGNED;
      cellCounts[vertex] = graph.getDegree(vertex) > 0 ? usedCount : 1;
    }
    for (int round = countRounds(usedCount); round > 0; round--) {
      long[] ranges = new long[loads.length];
      Arrays.setAll(
          ranges,
          vertex ->
              cellCounts[vertex] == 1
                  ? SubgraphBisections.NO_SUBGRAPH
                  : (long) firstCells[vertex] << 32 | cellCounts[vertex]);
      byte[] sides = new byte[loads.length];
      new SubgraphBisections(graph, loads, ranges, sides, _ -> 0)
          .bisectSubgraphs(
              exchange,
              range -> (int) ((range >>> 32) * exchange.getWorkerCount() / usedCount),
              (range, subgraph, _) -> bisectRange(subgraph, (int) range, cellLimit, range));
      for (int vertex = 0; vertex < loads.length; vertex++) {
        int half = Math.ceilDiv(cellCounts[vertex], 2);
        firstCells[vertex] += sides[vertex] * half;
        cellCounts[vertex] = sides[vertex] == 0 ? half : cellCounts[vertex] - half;
      }
    }
    return new CellAssignment(plan.cellCount(), firstCells);
  }

  private static int countRounds(int cellCount) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(cellCount - 1);
  }

  private static byte[] bisectRange(LocalGraph graph, int cellCount, double cellLimit, long seed) {
    long totalLoad = graph.sumLoads();
    double growth = Math.pow(cellLimit * cellCount / totalLoad, 1.0 / countRounds(cellCount));
    double loadPerCell = Math.max(growth, 1 + MIN_IMBALANCE) * totalLoad / cellCount;
    Bisection.LoadRange range =
        new Bisection.LoadRange(
            totalLoad - (long) Math.ceil(loadPerCell * Math.floorDiv(cellCount, 2)),
            (long) Math.ceil(loadPerCell * Math.ceilDiv(cellCount, 2)));
    int arcCount = graph.offsets()[graph.getVertexCount()];
    int trialCount = Math.clamp(TRIAL_ARC_BUDGET / (arcCount + 1), 1, MAX_TRIAL_COUNT);
    return new MultilevelBisector(range, seed).createBisection(graph, trialCount).getSides();
  }
}
