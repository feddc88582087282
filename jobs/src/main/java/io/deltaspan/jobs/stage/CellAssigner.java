package io.deltaspan.jobs.stage;

import io.deltaspan.control.tasks.NodeAssigner;
import java.util.Arrays;
import java.util.function.IntFunction;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/** Assigns cells to nodes with {@link NodeAssigner}, and then to each node's workers. */
public final class CellAssigner {
  /** Consecutive cells are neighbors, and a load writes them first on the same node. */
  public enum Order {
    /** Prefers each cell's first replica node, so a node has one region and few edges leave it. */
    CONTIGUOUS,

    /** Assigns consecutive cells to different workers, so every wavefront is shared by many. */
    INTERLEAVED
  }

  private CellAssigner() {}

  /**
   * Returns the rank of each cell.
   *
   * @param replicaNodesOfCell indexes into {@code threadCounts} of the nodes that store a cell
   * @param threadCounts workers of each node; ranks are consecutive in this order
   * @param shareOfNode 1, or less for a node that should get fewer cells
   */
  static int[] assignCells(
      long[] cellSizes,
      IntFunction<int[]> replicaNodesOfCell,
      int[] threadCounts,
      IntToDoubleFunction shareOfNode,
      Order cellOrder) {
    boolean isContiguous = cellOrder == Order.CONTIGUOUS;
    int[] order =
        isContiguous
            ? NodeAssigner.sortBySize(cellSizes)
            : IntStream.range(0, cellSizes.length).toArray();
    double[] capacities = new double[threadCounts.length];
    Arrays.setAll(capacities, node -> threadCounts[node] * shareOfNode.applyAsDouble(node));
    int[] nodeOfCell =
        NodeAssigner.assignNodes(order, cellSizes, replicaNodesOfCell, capacities, isContiguous);
    int[] endRanks = threadCounts.clone();
    for (int index = 1; index < endRanks.length; index++) {
      endRanks[index] += endRanks[index - 1];
    }
    long[] workerLoads = new long[endRanks[endRanks.length - 1]];
    int[] rankOfCell = new int[cellSizes.length];
    for (int cell : order) {
      int node = nodeOfCell[cell];
      IntStream ranks = IntStream.range(endRanks[node] - threadCounts[node], endRanks[node]);
      rankOfCell[cell] = findMinimum(ranks, rank -> workerLoads[rank]);
      workerLoads[rankOfCell[cell]] += cellSizes[cell];
    }
    return rankOfCell;
  }

  private static int findMinimum(IntStream indexes, IntToDoubleFunction cost) {
    return indexes
        .reduce((best, next) -> cost.applyAsDouble(next) < cost.applyAsDouble(best) ? next : best)
        .orElse(-1);
  }
}
