package io.deltaspan.server.step;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Assigns cells to workers, balanced by size. A cell stays on its first live holder where the
 * balance allows, which keeps the caches warm across steps; otherwise it goes to another holder,
 * and last to a node that must fetch it. All participants compute the same assignment.
 */
final class CellAssigner {
  /** How far above its share a node may be loaded before a cell goes elsewhere. */
  private static final double TOLERANCE = 1.06;

  private CellAssigner() {}

  /**
   * Returns the rank of each cell.
   *
   * @param holdersOfCell indexes into {@code threadCounts} of the nodes that store a cell
   * @param threadCounts workers of each node; ranks are consecutive in this order
   */
  static int[] assignCells(long[] cellSizes, IntFunction<int[]> holdersOfCell, int[] threadCounts) {
    int[] order = IntStream.range(0, cellSizes.length).toArray();
    IntArrays.mergeSort(order, (left, right) -> Long.compare(cellSizes[right], cellSizes[left]));
    int[] nodeOfCell = assignNodes(order, cellSizes, holdersOfCell, threadCounts);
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
      int[] order, long[] cellSizes, IntFunction<int[]> holdersOfCell, int[] threadCounts) {
    double share = (double) Arrays.stream(cellSizes).sum() / Arrays.stream(threadCounts).sum();
    double limit = TOLERANCE * Math.max(share, (double) cellSizes[order[0]]);
    double[] loadsPerThread = new double[threadCounts.length];
    int[] nodeOfCell = new int[cellSizes.length];
    Arrays.fill(nodeOfCell, -1);
    for (int pass = 0; pass < 3; pass++) {
      for (int cell : order) {
        if (nodeOfCell[cell] >= 0) {
          continue;
        }
        IntStream candidates =
            pass == 2
                ? IntStream.range(0, threadCounts.length)
                : Arrays.stream(holdersOfCell.apply(cell)).limit(pass == 0 ? 1 : Long.MAX_VALUE);
        java.util.function.IntToDoubleFunction loadWithCell =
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

  private static int findMinimum(IntStream indexes, java.util.function.IntToDoubleFunction cost) {
    return indexes
        .reduce((best, next) -> cost.applyAsDouble(next) < cost.applyAsDouble(best) ? next : best)
        .orElse(-1);
  }
}
