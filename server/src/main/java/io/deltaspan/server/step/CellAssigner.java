package io.deltaspan.server.step;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.function.IntFunction;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/**
 * Assigns cells to workers, balanced by size. A cell goes to a node that stores it where the
 * balance allows, and otherwise to one that must fetch it. All participants compute the same
 * assignment, and the same in every step, which keeps the caches warm.
 */
final class CellAssigner {
  /** How far above its share a node may be loaded before a cell goes elsewhere. */
  private static final double TOLERANCE = 1.06;

  /** Consecutive cells are neighbors, and a load writes them first on the same node. */
  enum Order {
    /** Prefers each cell's first holder, so a node has one region and few edges leave it. */
    CONTIGUOUS,

    /** Assigns consecutive cells to different workers, so every wavefront is shared by many. */
    INTERLEAVED
  }

  private CellAssigner() {}

  /**
   * Returns the rank of each cell.
   *
   * @param holdersOfCell indexes into {@code threadCounts} of the nodes that store a cell
   * @param threadCounts workers of each node; ranks are consecutive in this order
   */
  static int[] assignCells(
      long[] cellSizes, IntFunction<int[]> holdersOfCell, int[] threadCounts, Order cellOrder) {
    int[] order = IntStream.range(0, cellSizes.length).toArray();
    if (cellOrder == Order.CONTIGUOUS) {
      IntArrays.mergeSort(order, (left, right) -> Long.compare(cellSizes[right], cellSizes[left]));
    }
    int[] nodeOfCell = assignNodes(order, cellSizes, holdersOfCell, threadCounts, cellOrder);
    int[] endRanks = threadCounts.clone();
    Arrays.parallelPrefix(endRanks, Integer::sum);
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

  private static int[] assignNodes(
      int[] order,
      long[] cellSizes,
      IntFunction<int[]> holdersOfCell,
      int[] threadCounts,
      Order cellOrder) {
    double share = (double) Arrays.stream(cellSizes).sum() / Arrays.stream(threadCounts).sum();
    double limit = TOLERANCE * Math.max(share, (double) Arrays.stream(cellSizes).max().orElse(0));
    double[] loadsPerThread = new double[threadCounts.length];
    int[] nodeOfCell = new int[cellSizes.length];
    Arrays.fill(nodeOfCell, -1);
    // The passes try the first holder, the least loaded holder, and the least loaded node.
    for (int pass = cellOrder == Order.CONTIGUOUS ? 0 : 1; pass < 3; pass++) {
      for (int cell : order) {
        if (nodeOfCell[cell] >= 0) {
          continue;
        }
        IntStream candidates =
            pass == 2
                ? IntStream.range(0, threadCounts.length)
                : Arrays.stream(holdersOfCell.apply(cell)).limit(pass == 0 ? 1 : Long.MAX_VALUE);
        IntToDoubleFunction loadWithCell =
            node -> loadsPerThread[node] + (double) cellSizes[cell] / threadCounts[node];
        int node = findMinimum(candidates, loadWithCell);
        if (node >= 0 && (pass == 2 || loadWithCell.applyAsDouble(node) <= limit)) {
          nodeOfCell[cell] = node;
          loadsPerThread[node] = loadWithCell.applyAsDouble(node);
        }
      }
    }
    return nodeOfCell;
  }

  private static int findMinimum(IntStream indexes, IntToDoubleFunction cost) {
    return indexes
        .reduce((best, next) -> cost.applyAsDouble(next) < cost.applyAsDouble(best) ? next : best)
        .orElse(-1);
  }
}
