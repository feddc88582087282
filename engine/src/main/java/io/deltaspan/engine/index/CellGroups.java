package io.deltaspan.engine.index;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * One level's division of its members into ranges. The members of the first level are the cells,
 * and those of any other level are the groups of the level below.
 *
 * @param firstCells the first member of each group, then the member count
 */
record CellGroups(int[] firstCells) {
  /**
   * Halves the range of all members as the partitioner does, so that each group is compact.
   *
   * @param groupCount a power of two, at most {@code memberCount}
   */
  static CellGroups divideMembers(int memberCount, int groupCount) {
    IntArrayList firstCells = IntArrayList.of(0);
    appendGroups(firstCells, memberCount, groupCount);
    return new CellGroups(firstCells.toIntArray());
  }

  private static void appendGroups(IntArrayList firstCells, int memberCount, int groupCount) {
    if (groupCount == 1) {
      firstCells.add(firstCells.topInt() + memberCount);
    } else {
      appendGroups(firstCells, Math.ceilDiv(memberCount, 2), groupCount / 2);
      appendGroups(firstCells, memberCount / 2, groupCount / 2);
    }
  }

  int countGroups() {
    return firstCells.length - 1;
  }

  int countMembers() {
    return firstCells[countGroups()];
  }

  int findGroup(int member) {
    int index = Arrays.binarySearch(firstCells, member);
    return index >= 0 ? index : -index - 2;
  }

  /** A wave's parts are the cells, then the groups of the first level. */
  int getWavePartIndex(int group) {
    return countMembers() + group;
  }
}
