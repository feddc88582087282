package io.deltaspan.engine.hierarchy;

import java.util.Arrays;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.stream.IntStream;

/**
 * Assigns the groups of one level to workers, spread evenly over the ranks and thereby over the
 * nodes. Above the first level there are few groups, so each block of sources has its own worker. A
 * group of the first level has one worker, which writes its part of the wave.
 *
 * @param rankOfGroup replaces the even assignment unless it is empty
 */
public record GroupOwners(int level, int groupCount, int workerCount, int[] rankOfGroup) {
  /** The sources that one worker sweeps together. A constant, since all nodes must agree. */
  public static final int BLOCK_WIDTH = 64;

  /** Each of a group's workers loads the group, so their number is bounded. */
  private static final int MAX_WORKERS_PER_GROUP = 8;

  /** The even assignment keeps neighbors together, so only a gain of this factor replaces it. */
  private static final double MIN_BALANCE_GAIN = 1.5;

  /**
   * Assigns groups by their arcs where those are skewed. An area that does not contract has most of
   * a level's arcs, and its groups are consecutive (journal/uniform-regions.md).
   *
   * @param groupArcCounts per group; empty if unknown
   */
  public static GroupOwners assignGroups(
      int level, int groupCount, long[] groupArcCounts, int workerCount) {
    GroupOwners even = new GroupOwners(level, groupCount, workerCount, new int[0]);
    if (groupArcCounts.length <= workerCount) {
      return even;
    }
    // Longest processing time first.
    long[] loads = new long[workerCount];
    PriorityQueue<Integer> ranks =
        new PriorityQueue<>(
            Comparator.<Integer>comparingLong(rank -> loads[rank]).thenComparingInt(rank -> rank));
    IntStream.range(0, workerCount).forEach(ranks::add);
    int[] rankOfGroup = new int[groupCount];
    long[] evenLoads = new long[workerCount];
    for (int group :
        IntStream.range(0, groupCount)
            .boxed()
            .sorted(Comparator.comparingLong(index -> -groupArcCounts[index]))
            .toList()) {
      rankOfGroup[group] = ranks.remove();
      loads[rankOfGroup[group]] += groupArcCounts[group];
      ranks.add(rankOfGroup[group]);
      evenLoads[even.getRank(group, 0)] += groupArcCounts[group];
    }
    return Arrays.stream(evenLoads).max().orElseThrow()
            > MIN_BALANCE_GAIN * Arrays.stream(loads).max().orElseThrow()
        ? new GroupOwners(level, groupCount, workerCount, rankOfGroup)
        : even;
  }

  int countWorkersPerGroup() {
    return level == 0 ? 1 : Math.clamp(workerCount / groupCount, 1, MAX_WORKERS_PER_GROUP);
  }

  /** Adding {@code level} keeps one rank from holding a group of every level. */
  public int getRank(int group, int source) {
    if (rankOfGroup.length > 0) {
      return rankOfGroup[group];
    }
    int ownerCount = countWorkersPerGroup();
    long slot = (long) group * ownerCount + source / BLOCK_WIDTH % ownerCount;
    return (int) ((slot * workerCount / ((long) groupCount * ownerCount) + level) % workerCount);
  }

  /** Returns the groups that {@code rank} sweeps for any of {@code sourceCount} sources. */
  public int[] listGroups(int rank, int sourceCount) {
    int blockCount = Math.min(countWorkersPerGroup(), Math.ceilDiv(sourceCount, BLOCK_WIDTH));
    return IntStream.range(0, groupCount)
        .filter(
            group ->
                IntStream.range(0, blockCount)
                    .anyMatch(block -> getRank(group, block * BLOCK_WIDTH) == rank))
        .toArray();
  }
}
