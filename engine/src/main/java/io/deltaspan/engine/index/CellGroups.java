package io.deltaspan.engine.index;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * A division of the cells into ranges.
 *
 * @param firstCells the first cell of each group, then the cell count
 */
record CellGroups(int[] firstCells) {
  /** The core arcs of a group, which one worker contracts while others may be idle. */
  private static final long GROUP_ARC_BUDGET = 600_000;

  private static final int MIN_GROUP_COUNT = 4;

  /** Halves the range of all cells as the partitioner does, so that each group is compact. */
  static CellGroups divideCells(int cellCount, long coreArcCount) {
    long maxSize =
        Math.min(
            GROUP_ARC_BUDGET * cellCount / (coreArcCount + 1),
            Math.ceilDiv(cellCount, MIN_GROUP_COUNT));
    IntArrayList firstCells = IntArrayList.of(0);
    appendGroups(firstCells, cellCount, Math.max(1, maxSize));
    return new CellGroups(firstCells.toIntArray());
  }

  private static void appendGroups(IntArrayList firstCells, int cellCount, long maxSize) {
    if (cellCount > maxSize) {
      appendGroups(firstCells, Math.ceilDiv(cellCount, 2), maxSize);
      appendGroups(firstCells, cellCount / 2, maxSize);
    } else if (cellCount > 0) {
      firstCells.add(firstCells.topInt() + cellCount);
    }
  }

  int countGroups() {
    return firstCells.length - 1;
  }

  int findGroup(int cellIndex) {
    int index = Arrays.binarySearch(firstCells, cellIndex);
    return index >= 0 ? index : -index - 2;
  }

  /** The index's parts are the cells, the {@link IndexSummary}, then the groups. */
  int getIndexPartIndex(int group) {
    return firstCells[countGroups()] + 1 + group;
  }

  /** A wave's parts are the cells, then the groups. */
  int getWavePartIndex(int group) {
    return firstCells[countGroups()] + group;
  }

  /** Spreads the groups evenly over the ranks, and thereby over the nodes. */
  int getRank(int group, int workerCount) {
    return (int) ((long) group * workerCount / countGroups());
  }

  int[] listGroupsOfRank(int rank, int workerCount) {
    return IntStream.range(0, countGroups())
        .filter(group -> getRank(group, workerCount) == rank)
        .toArray();
  }
}
