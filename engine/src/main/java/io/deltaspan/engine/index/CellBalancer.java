package io.deltaspan.engine.index;

import io.deltaspan.engine.AssignedSnapshot;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Moves cells from slow workers to fast ones. The sweeps of the cells are most of a wave, and the
 * slowest machine of a large cluster needs twice the mean time for them
 * (journal/cell-balancing.md). A cell moves only to a node that stores it. All workers compute the
 * same moves.
 */
final class CellBalancer {
  /** Reading and decoding a cell's program takes as long as this many blocks of its sweep. */
  private static final double LOAD_COST_IN_BLOCKS = 2;

  /** Bounds a fast worker's share of the edges, and with it its memory and the work imbalance. */
  private static final double MAX_SHARE_OF_MEAN = 1.4;

  /** A smaller gain is within the error of the measured speeds. */
  private static final double MIN_GAIN = 0.15;

  private final AssignedSnapshot snapshot;
  private final long[] picosPerEdge;
  private final double movedCostFactor;
  private final int[] rankOfCell;
  private final List<IntArrayList> movableCells = new ArrayList<>();
  private final long[] edgeCounts;
  private final double[] finishPicos;

  private CellBalancer(AssignedSnapshot snapshot, long[] picosPerEdge, int blockCount) {
    this.snapshot = snapshot;
    this.picosPerEdge = picosPerEdge;
    movedCostFactor = 1 + LOAD_COST_IN_BLOCKS / blockCount;
    rankOfCell = snapshot.rankOfCell().clone();
    edgeCounts = new long[picosPerEdge.length];
    finishPicos = new double[picosPerEdge.length];
    Arrays.stream(picosPerEdge).forEach(_ -> movableCells.add(new IntArrayList()));
    for (int cell = 0; cell < rankOfCell.length; cell++) {
      int rank = rankOfCell[cell];
      if (edgeCounts[rank] > 0) {
        movableCells.get(rank).add(cell);
        finishPicos[rank] += estimatePicos(cell, rank);
      }
      edgeCounts[rank] += getCellSize(snapshot, cell);
    }
  }

  /** Returns the positive size of a cell, to which the time of its sweep is proportional. */
  static long getCellSize(AssignedSnapshot snapshot, int cell) {
    return snapshot.layout().cellEdgeCounts()[cell] + 1L;
  }

  /**
   * Returns the new rank of each cell. A worker's first cell is already swept, and stays.
   *
   * @param picosPerEdge by rank: the time of that sweep over the cell's size; 0 without a cell
   * @param blockCount the blocks of sources in the wave
   */
  static int[] balanceCells(AssignedSnapshot snapshot, long[] picosPerEdge, int blockCount) {
    CellBalancer balancer = new CellBalancer(snapshot, picosPerEdge, blockCount);
    double initialPicos = balancer.finishPicos[balancer.findLastRank()];
    double maxEdgeCount =
        MAX_SHARE_OF_MEAN * Arrays.stream(balancer.edgeCounts).average().orElse(0);
    boolean moved = true;
    while (moved) {
      moved = balancer.moveCell(balancer.findLastRank(), maxEdgeCount);
    }
    boolean gains = balancer.finishPicos[balancer.findLastRank()] < (1 - MIN_GAIN) * initialPicos;
    return gains ? balancer.rankOfCell : snapshot.rankOfCell();
  }

  private int findLastRank() {
    int lastRank = 0;
    for (int rank = 1; rank < finishPicos.length; rank++) {
      lastRank = finishPicos[rank] > finishPicos[lastRank] ? rank : lastRank;
    }
    return lastRank;
  }

  /** Makes the move from {@code donor} that ends earliest; returns false if none gains. */
  private boolean moveCell(int donor, double maxEdgeCount) {
    int bestCell = -1;
    int bestRank = donor;
    double bestPicos = finishPicos[donor];
    for (int cell : movableCells.get(donor)) {
      long size = getCellSize(snapshot, cell);
      for (int rank : snapshot.holderRanksOfCell().apply(cell)) {
        double picos = finishPicos[rank] + movedCostFactor * estimatePicos(cell, rank);
        if (picos < bestPicos
            && picosPerEdge[rank] > 0
            && edgeCounts[rank] + size <= maxEdgeCount) {
          bestCell = cell;
          bestRank = rank;
          bestPicos = picos;
        }
      }
    }
    if (bestCell < 0) {
      return false;
    }
    movableCells.get(donor).rem(bestCell);
    rankOfCell[bestCell] = bestRank;
    finishPicos[donor] -= estimatePicos(bestCell, donor);
    finishPicos[bestRank] = bestPicos;
    edgeCounts[donor] -= getCellSize(snapshot, bestCell);
    edgeCounts[bestRank] += getCellSize(snapshot, bestCell);
    return true;
  }

  private double estimatePicos(int cell, int rank) {
    return (double) picosPerEdge[rank] * (double) getCellSize(snapshot, cell);
  }
}
