package io.deltaspan.format.index;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * One level's division of its members into ranges. The members of the first level are the cells,
 * and those of any other level are the groups of the level below.
 *
 * @param firstMembers the first member of each group, then the member count
 */
public record CellGroups(int[] firstMembers) {
  /**
   * Halves the range of all members as the partitioner does, so that each group is compact.
   *
   * @param groupCount a power of two, at most {@code memberCount}
   */
  public static CellGroups divideMembers(int memberCount, int groupCount) {
    IntArrayList firstMembers = IntArrayList.of(0);
    appendGroups(firstMembers, memberCount, groupCount);
    return new CellGroups(firstMembers.toIntArray());
  }

  private static void appendGroups(IntArrayList firstMembers, int memberCount, int groupCount) {
    if (groupCount == 1) {
      firstMembers.add(firstMembers.topInt() + memberCount);
    } else {
      appendGroups(firstMembers, Math.ceilDiv(memberCount, 2), groupCount / 2);
      appendGroups(firstMembers, memberCount / 2, groupCount / 2);
    }
  }

  /**
   * Joins the two halves of each range that {@link #divideMembers} split although it weighs at most
   * {@code maxWeight}, but no ranges of a division into {@code minGroupCount} groups.
   *
   * @param weights per group
   */
  public CellGroups joinSmallGroups(long[] weights, long maxWeight, int minGroupCount) {
    IntArrayList joined = IntArrayList.of(0);
    for (int first = 0, count; first < weights.length; first += count) {
      count = Integer.lowestOneBit(first | weights.length / minGroupCount);
      while (count > 1 && Arrays.stream(weights, first, first + count).sum() > maxWeight) {
        count /= 2;
      }
      joined.add(firstMembers[first + count]);
    }
    return new CellGroups(joined.toIntArray());
  }

  public int countGroups() {
    return firstMembers.length - 1;
  }

  public int countMembers() {
    return firstMembers[countGroups()];
  }

  public int findGroup(int member) {
    int index = Arrays.binarySearch(firstMembers, member);
    return index >= 0 ? index : -index - 2;
  }

  /** A batch's parts are the cells, then the groups of the first level. */
  public int getBatchPartIndex(int group) {
    return countMembers() + group;
  }
}
