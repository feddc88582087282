package io.deltaspan.engine.hierarchy.stage;

import io.deltaspan.engine.hierarchy.IndexLevel;
import io.deltaspan.format.index.CellGroups;
import java.util.Arrays;
import java.util.Optional;

/**
 * Chooses the group count of each level of an index (journal/index-levels.md).
 *
 * @param memoryBudgetBytes the smallest memory budget of any worker
 */
record LevelPlanner(int workerCount, long memoryBudgetBytes) {
  /** The arcs of a group, which one worker contracts while others may be idle. */
  private static final long TARGET_GROUP_ARCS = 600_000;

  private static final long MAX_GROUP_ARCS = 5_000_000;

  /** The peak memory of contracting or sweeping a group, with a margin for the worker's cells. */
  static final int BYTES_PER_GROUP_ARC = 200;

  /** The first level's groups are not made smaller than this to occupy more workers. */
  private static final int MIN_CELLS_PER_GROUP = 8;

  private static final int MIN_MEMBERS_PER_UPPER_GROUP = 4;

  /** A level removes about half as many arcs as the one below, so no level follows such a one. */
  private static final double MAX_PROMISING_KEPT_SHARE = 0.8;

  /** A level that takes longer must save as much in this many runs (journal/open-groups.md). */
  private static final long CHEAP_LEVEL_NANOS = 500_000_000;

  private static final int EXPECTED_RUN_COUNT = 10;

  /**
   * Returns the groups of the cells, whose cores have {@code cellArcCounts} arcs. If a few cells
   * have most of them, the others still get groups of the usual size.
   */
  CellGroups planFirstLevel(long[] cellArcCounts) {
    int cellCount = cellArcCounts.length;
    long arcCount = Arrays.stream(cellArcCounts).sum();
    int parallelCount =
        Integer.highestOneBit(Math.clamp(cellCount / MIN_CELLS_PER_GROUP, 1, workerCount));
    long groupCount = Math.max(parallelCount, countRequiredGroups(arcCount));
    CellGroups groups =
        CellGroups.divideMembers(
            cellCount, (int) Math.min(groupCount, Integer.highestOneBit(cellCount)));
    // The limit is 3/4 of the target, so that groups of about the target size are not joined.
    return groups.joinSmallGroups(
        sumGroups(groups, cellArcCounts), getTargetGroupArcs() * 3 / 4, parallelCount);
  }

  /** Returns the groups of a further level, unless it would gain little or they are too large. */
  Optional<CellGroups> planUpperLevel(IndexLevel below) {
    int memberCount = below.groups().countGroups();
    long arcCount = below.remainingArcCount();
    boolean stalled =
        below.groups().countMembers() >= 2 * memberCount
            && arcCount > MAX_PROMISING_KEPT_SHARE * below.countInputArcs();
    int groupCount =
        Integer.highestOneBit(
            Math.clamp(
                countRequiredGroups(arcCount),
                1,
                Math.max(1, memberCount / MIN_MEMBERS_PER_UPPER_GROUP)));
    return memberCount > 1
            && !stalled
            && arcCount / groupCount <= getMaxGroupArcs()
            && isRepaid(arcCount, groupCount)
        ? Optional.of(CellGroups.divideMembers(memberCount, groupCount))
        : Optional.empty();
  }

  /** A level removes at most half of the arcs from each search of the top graph. */
  private boolean isRepaid(long arcCount, int groupCount) {
    long contractionNanos = OpenLevelSelector.estimateContractionNanos(arcCount / groupCount);
    long savedNanos = OpenLevelSelector.estimateSearchNanos(arcCount / 2, workerCount);
    return contractionNanos <= Math.max(CHEAP_LEVEL_NANOS, EXPECTED_RUN_COUNT * savedNanos);
  }

  static long[] sumGroups(CellGroups groups, long[] memberArcCounts) {
    int[] firstMembers = groups.firstMembers();
    long[] sums = new long[groups.countGroups()];
    Arrays.setAll(
        sums,
        group ->
            Arrays.stream(memberArcCounts, firstMembers[group], firstMembers[group + 1]).sum());
    return sums;
  }

  private long getTargetGroupArcs() {
    return Math.min(TARGET_GROUP_ARCS, getMaxGroupArcs());
  }

  private long getMaxGroupArcs() {
    return Math.clamp(memoryBudgetBytes / BYTES_PER_GROUP_ARC, 1, MAX_GROUP_ARCS);
  }

  /** Returns the smallest power of two for which the mean group is within the target. */
  private long countRequiredGroups(long arcCount) {
    long count = Math.ceilDiv(arcCount, getTargetGroupArcs());
    return count <= 1 ? 1 : 2 * Long.highestOneBit(count - 1);
  }
}
