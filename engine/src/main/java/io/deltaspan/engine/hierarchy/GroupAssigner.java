package io.deltaspan.engine.hierarchy;

import java.util.Arrays;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.stream.IntStream;

/** Assigns the groups of one level to the workers of a collective stage. */
public final class GroupAssigner {
  /** The even assignment keeps neighbors together, so only a gain of this factor replaces it. */
  private static final double MIN_BALANCE_GAIN = 1.5;

  private GroupAssigner() {}

  /**
   * Returns the rank of each group: spread evenly, or by their arcs where those are skewed. An area
   * that does not contract has most of a level's arcs, and its groups are consecutive
   * (journal/uniform-regions.md).
   *
   * @param groupArcCounts per group; empty if unknown
   */
  public static int[] assignGroups(int groupCount, long[] groupArcCounts, int workerCount) {
    int[] evenRanks = new int[groupCount];
    Arrays.setAll(evenRanks, group -> (int) ((long) group * workerCount / groupCount));
    if (groupArcCounts.length <= workerCount) {
      return evenRanks;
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
      evenLoads[evenRanks[group]] += groupArcCounts[group];
    }
    return Arrays.stream(evenLoads).max().orElseThrow()
            > MIN_BALANCE_GAIN * Arrays.stream(loads).max().orElseThrow()
        ? rankOfGroup
        : evenRanks;
  }
}
