package io.deltaspan.ingest.partition;

import io.deltaspan.common.Hashing;
import io.deltaspan.runtime.Exchange;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.stream.IntStream;

/**
 * Partitions the coarsest graph. In each round, every range of cells is halved by the workers of
 * those cells, which each gather its subgraph and try their own bisections. So consecutive cells
 * are near each other.
 */
final class RecursiveBisection {
  private static final int MAX_TRIAL_COUNT = 10;

  /** One worker's trials on one subgraph take at most this many arcs, as others may wait. */
  private static final int TRIAL_ARC_BUDGET = 200_000;

  private static final double MIN_IMBALANCE = 0.002;

  private RecursiveBisection() {}

  /** Collective: assigns the vertices that have arcs to cells, and leaves the others unassigned. */
  static CellAssignment assignConnected(
      Exchange exchange, DistributedGraph graph, int[] loads, long connectedLoad, CellPlan plan) {
    int usedCount = Math.clamp(plan.countCellsFor(connectedLoad), 1, plan.cellCount());
    // Half of the unused capacity is left for the refinement of the borders.
    double cellLimit = ((double) connectedLoad / usedCount + plan.maxCellLoad()) / 2;
    int workerCount = exchange.getWorkerCount();
    int[] firstCells = new int[loads.length];
    int[] cellCounts = new int[loads.length];
    for (int vertex = 0; vertex < loads.length; vertex++) {
      firstCells[vertex] = graph.getDegree(vertex) > 0 ? 0 : CellAssignment.UNASSIGNED;
      cellCounts[vertex] = graph.getDegree(vertex) > 0 ? usedCount : 1;
    }
    for (int round = countRounds(usedCount); round > 0; round--) {
      Long2ObjectMap<IntArrayList> members =
          SubgraphBisections.groupMembers(
              loads.length,
              vertex ->
                  cellCounts[vertex] == 1
                      ? SubgraphBisections.NO_SUBGRAPH
                      : (long) firstCells[vertex] << 32 | cellCounts[vertex]);
      byte[] sides = new byte[loads.length];
      new SubgraphBisections(graph, loads, members, sides, _ -> 0)
          .bisectSubgraphs(
              exchange,
              range -> listSolvers(range, usedCount, workerCount),
              (range, subgraph, _) ->
                  bisectRange(
                      subgraph,
                      (int) range,
                      cellLimit,
                      Hashing.mixBits(range) + exchange.getRank(),
                      listSolvers(range, usedCount, workerCount).length));
      halveRanges(firstCells, cellCounts, sides);
    }
    return new CellAssignment(plan.cellCount(), firstCells);
  }

  private static void halveRanges(int[] firstCells, int[] cellCounts, byte[] sides) {
    for (int vertex = 0; vertex < sides.length; vertex++) {
      int half = Math.ceilDiv(cellCounts[vertex], 2);
      firstCells[vertex] += sides[vertex] * half;
      cellCounts[vertex] = sides[vertex] == 0 ? half : cellCounts[vertex] - half;
    }
  }

  /** Returns ranks spread over those that a range of cells stands for, and so over their nodes. */
  private static int[] listSolvers(long range, int cellCount, int workerCount) {
    int firstRank = (int) ((range >>> 32) * workerCount / cellCount);
    int rankCount = Math.max(1, (int) ((long) (int) range * workerCount / cellCount));
    int solverCount = Math.min(rankCount, MAX_TRIAL_COUNT);
    return IntStream.range(0, solverCount)
        .map(solver -> firstRank + solver * rankCount / solverCount)
        .toArray();
  }

  private static int countRounds(int cellCount) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(cellCount - 1);
  }

  private static SubgraphBisections.Solution bisectRange(
      LocalGraph graph, int cellCount, double cellLimit, long seed, int solverCount) {
    long totalLoad = graph.sumLoads();
    double growth = Math.pow(cellLimit * cellCount / totalLoad, 1.0 / countRounds(cellCount));
    double loadPerCell = Math.max(growth, 1 + MIN_IMBALANCE) * totalLoad / cellCount;
    Bisection.LoadRange range =
        new Bisection.LoadRange(
            totalLoad - (long) Math.ceil(loadPerCell * Math.floorDiv(cellCount, 2)),
            (long) Math.ceil(loadPerCell * Math.ceilDiv(cellCount, 2)));
    int arcCount = graph.offsets()[graph.getVertexCount()];
    int trialCount =
        Math.clamp(
            TRIAL_ARC_BUDGET / (arcCount + 1), 1, Math.ceilDiv(MAX_TRIAL_COUNT, solverCount));
    return new MultilevelBisector(range, seed).createBisection(graph, trialCount).toSolution();
  }
}
