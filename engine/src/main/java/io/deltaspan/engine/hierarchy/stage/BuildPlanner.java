package io.deltaspan.engine.hierarchy.stage;

import io.deltaspan.engine.hierarchy.IndexLevel;
import io.deltaspan.engine.hierarchy.IndexSummary;
import io.deltaspan.engine.hierarchy.PartSize;
import io.deltaspan.engine.hierarchy.TopGraphStripes;
import io.deltaspan.engine.hierarchy.prune.Pruning;
import io.deltaspan.format.index.CellGroups;
import io.deltaspan.format.snapshot.SnapshotLayout;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Plans the task stages of an index build: one per level while that has work for several nodes, and
 * a last one whose single task builds the remaining levels. A local change has only that one.
 *
 * @param nodeWorkerCount the least workers of any node
 * @param memoryBudgetBytes the smallest memory budget of any worker
 */
public record BuildPlanner(int workerCount, int nodeWorkerCount, long memoryBudgetBytes) {
  /** With more changed cells, the levels are planned again for the new weights. */
  private static final double MAX_UPDATED_CELL_SHARE = 0.9;

  /** A level above the first is discarded if it keeps a larger share of the arcs. */
  private static final double MAX_KEPT_ARC_SHARE = 0.9;

  /** A single group leaves about this fraction of its input, if the graph contracts. */
  private static final int TOP_SHRINKAGE = 4;

  /** With more changed parts in a level, further nodes gain more than a further stage costs. */
  private static final int MAX_LAST_STAGE_WIDTH = 2;

  /** More pieces leave more to the serial end of a contraction. */
  private static final int MAX_TASK_THREAD_COUNT = 8;

  /** Returns the first stage of a build that writes all parts. */
  public BuildStage planFullBuild(SnapshotLayout layout) {
    int cellCount = layout.countCells();
    BitSet cells = new BitSet();
    cells.set(0, cellCount);
    return new BuildStage(
        cellCount,
        cells.toByteArray(),
        new byte[0],
        BuildStage.NO_OPEN_LEVEL,
        List.of(),
        false,
        Pruning.selectPruning(layout),
        0,
        false,
        0,
        Map.of(),
        countThreads(cellCount));
  }

  /** Returns whether the index of {@code layout} can share parts with {@code base}. */
  public static boolean canUpdate(IndexSummary base, SnapshotLayout layout, BitSet changedCells) {
    return base.update != null
        && base.update.weightFormat().equals(IndexSummary.describeFormat(layout))
        && (base.update.pruning() == Pruning.NONE || base.update.hubCount() == layout.hubCount())
        && changedCells.cardinality() <= MAX_UPDATED_CELL_SHARE * layout.countCells();
  }

  /** Returns the first stage of a build that keeps the groups of {@code base}. */
  public BuildStage planUpdate(IndexSummary base, BitSet changedCells) {
    BuildStage closed = createUpdate(base, changedCells, BuildStage.NO_OPEN_LEVEL);
    return planUpdate(base, changedCells, OpenLevelSelector.selectLevel(base, closed, this));
  }

  /** Like the other overload, for a given {@link BuildStage#openLevel} of at least 2. */
  public BuildStage planUpdate(IndexSummary base, BitSet changedCells, int openLevel) {
    BuildStage update = createUpdate(base, changedCells, openLevel);
    for (int level = 1; level <= base.levels.size() && level < openLevel; level++) {
      for (int group : update.listChanged(level)) {
        update
            .groupArcCounts()
            .put(update.findPart(level, group), base.levels.get(level - 1).groupArcCounts()[group]);
      }
    }
    return planUpdateLevel(update, 0);
  }

  private static BuildStage createUpdate(IndexSummary base, BitSet changedCells, int openLevel) {
    return new BuildStage(
        base.countCells(),
        changedCells.toByteArray(),
        base.top.copyOpenParts().toByteArray(),
        openLevel > base.levels.size() ? BuildStage.NO_OPEN_LEVEL : openLevel,
        base.levels.stream().map(IndexLevel::groups).toList(),
        true,
        base.getUpdate().pruning(),
        0,
        false,
        base.getUpdate().stripeCount(),
        new TreeMap<>(),
        1);
  }

  private BuildStage planUpdateLevel(BuildStage update, int level) {
    boolean isLast =
        IntStream.rangeClosed(level, update.levels().size())
            .allMatch(upper -> update.listUnits(upper).size() <= MAX_LAST_STAGE_WIDTH);
    return !isLast && update.listUnits(level).isEmpty()
        ? planUpdateLevel(update, level + 1)
        : planStage(
            update, update.levels(), level, isLast, update.stripeCount(), update.groupArcCounts());
  }

  /** Returns the stage after {@code finished}, whose {@code sizes} ascend by part. */
  public BuildStage planNextStage(BuildStage finished, List<PartSize> sizes) {
    int level = finished.firstLevel();
    List<CellGroups> levels = finished.levels();
    if (finished.keepsLevels()) {
      return planUpdateLevel(finished, level + 1);
    }
    LevelPlanner planner = new LevelPlanner(workerCount, memoryBudgetBytes);
    long[] arcCounts = sizes.stream().mapToLong(PartSize::arcCount).toArray();
    long memoryBytes = sizes.stream().mapToLong(PartSize::memoryBytes).sum();
    Optional<CellGroups> next;
    if (level == 0) {
      next = Optional.of(planner.planFirstLevel(arcCounts));
    } else {
      IndexLevel built = IndexLevel.fromSizes(levels.getLast(), sizes);
      if (level > 1 && built.remainingArcCount() > MAX_KEPT_ARC_SHARE * built.countInputArcs()) {
        return planTop(finished, levels.subList(0, level - 1), level, memoryBytes, Map.of());
      }
      next = planner.planUpperLevel(built);
    }
    if (next.isEmpty()) {
      return planTop(finished, levels, level + 1, memoryBytes, Map.of());
    }
    List<CellGroups> extended = Stream.concat(levels.stream(), next.stream()).toList();
    Map<Integer, Long> groupArcCounts = new TreeMap<>();
    for (long arcCount : LevelPlanner.sumGroups(extended.getLast(), arcCounts)) {
      groupArcCounts.put(finished.findPart(level + 1, groupArcCounts.size()), arcCount);
    }
    return extended.getLast().countGroups() == 1
        ? planTop(finished, extended, level + 1, memoryBytes / TOP_SHRINKAGE, groupArcCounts)
        : planStage(finished, extended, level + 1, false, 0, groupArcCounts);
  }

  private BuildStage planTop(
      BuildStage finished,
      List<CellGroups> levels,
      int level,
      long topBytes,
      Map<Integer, Long> groupArcCounts) {
    int stripeCount = TopGraphStripes.countStripes(topBytes, levels.getLast().countGroups());
    return planStage(finished, levels, level, true, stripeCount, groupArcCounts);
  }

  private BuildStage planStage(
      BuildStage finished,
      List<CellGroups> levels,
      int level,
      boolean isLast,
      int stripeCount,
      Map<Integer, Long> groupArcCounts) {
    int taskCount =
        isLast
            ? 1
            : finished.keepsLevels()
                ? finished.listChanged(level).length
                : levels.getLast().countGroups();
    return new BuildStage(
        finished.cellCount(),
        finished.changedCells(),
        finished.staleParts(),
        finished.openLevel(),
        levels,
        finished.keepsLevels(),
        finished.pruning(),
        level,
        isLast,
        stripeCount,
        groupArcCounts,
        countThreads(taskCount));
  }

  private int countThreads(int taskCount) {
    return Math.clamp(workerCount / taskCount, 1, Math.min(nodeWorkerCount, MAX_TASK_THREAD_COUNT));
  }
}
