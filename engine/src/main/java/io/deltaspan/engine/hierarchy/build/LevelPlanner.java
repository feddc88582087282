package io.deltaspan.engine.hierarchy.build;

import io.deltaspan.format.index.CellGroups;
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
  private static final int BYTES_PER_GROUP_ARC = 200;

  /** The first level's groups are not made smaller than this to occupy more workers. */
  private static final int MIN_CELLS_PER_GROUP = 8;

  private static final int MIN_MEMBERS_PER_UPPER_GROUP = 4;

  /** Returns the groups of the cells, whose cores have {@code arcCount} arcs in total. */
  CellGroups planFirstLevel(int cellCount, long arcCount) {
    int parallelCount =
        Integer.highestOneBit(Math.min(workerCount, cellCount / MIN_CELLS_PER_GROUP));
    long groupCount = Math.max(parallelCount, countRequiredGroups(arcCount));
    return CellGroups.divideMembers(
        cellCount, (int) Math.min(groupCount, Integer.highestOneBit(cellCount)));
  }

  /** Returns the groups of a further level, unless one group remains or they would be too large. */
  Optional<CellGroups> planUpperLevel(int memberCount, long arcCount) {
    int groupCount =
        Math.clamp(
            countRequiredGroups(arcCount),
            1,
            Math.max(1, memberCount / MIN_MEMBERS_PER_UPPER_GROUP));
    return memberCount > 1 && arcCount / groupCount <= getMaxGroupArcs()
        ? Optional.of(CellGroups.divideMembers(memberCount, groupCount))
        : Optional.empty();
  }

  private long getMaxGroupArcs() {
    return Math.clamp(memoryBudgetBytes / BYTES_PER_GROUP_ARC, 1, MAX_GROUP_ARCS);
  }

  /** Returns the smallest power of two for which the mean group is within the target. */
  private long countRequiredGroups(long arcCount) {
    long count = Math.ceilDiv(arcCount, Math.min(TARGET_GROUP_ARCS, getMaxGroupArcs()));
    return count <= 1 ? 1 : 2 * Long.highestOneBit(count - 1);
  }
}
