package io.deltaspan.engine.hierarchy.stage;

import io.deltaspan.engine.hierarchy.IndexLevel;
import io.deltaspan.engine.hierarchy.IndexSummary;
import io.deltaspan.engine.hierarchy.PartSize;
import io.deltaspan.engine.hierarchy.TopGraphStripes;
import io.deltaspan.engine.hierarchy.prune.Pruning;
import io.deltaspan.engine.hierarchy.stage.BuildStage.Unit;
import io.deltaspan.format.index.CellGroups;
import io.deltaspan.format.index.IndexCache;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.runtime.StageNode;
import io.deltaspan.runtime.TaskSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Plans the task stages of an index build. Without a base, each level is planned from the sizes of
 * the one below, and is a stage. If the levels are known, a full build has one stage above the
 * cells (journal/group-dataflow.md). An update builds several levels per stage as subtrees, and a
 * local change has only one stage (journal/index-stages.md).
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

  /**
   * A stage waits for its slowest node and disk, which costs about this per node, up to a limit.
   */
  private static final long STAGE_NANOS_PER_NODE = 20_000_000;

  private static final long MAX_STAGE_NANOS = 500_000_000;

  /** The cores below a subtree's root are read ahead, and may take this much per arc. */
  private static final int BYTES_PER_SUBTREE_ARC = 64;

  /** A base's levels suit a first level whose arcs differ from its own by at most this factor. */
  private static final double MAX_ADOPTED_ARC_RATIO = 1.5;

  /** Returns the first stage of a build that writes all parts. */
  public BuildStage planFullBuild(SnapshotLayout layout) {
    return planFullBuild(layout.countCells(), Pruning.selectPruning(layout));
  }

  BuildStage planFullBuild(int cellCount, Pruning pruning) {
    BitSet cells = new BitSet();
    cells.set(0, cellCount);
    return new BuildStage(
        cellCount,
        cells.toByteArray(),
        new byte[0],
        BuildStage.NO_OPEN_LEVEL,
        List.of(),
        false,
        pruning,
        0,
        0,
        false,
        0,
        Map.of(),
        new byte[0],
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
    return planKnownLevel(update, 0);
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
        0,
        false,
        base.getUpdate().stripeCount(),
        new TreeMap<>(),
        new byte[0],
        1);
  }

  /**
   * Returns a replacement for {@code planned} that has the levels of {@code base}, if {@code
   * planned} is the first level of a full build and resembles that of {@code base}.
   */
  public BuildStage adoptLevels(BuildStage planned, IndexSummary base) {
    IndexLevel first = base.levels.getFirst();
    if (planned.firstLevel() != 1
        || planned.stripeCount() > 0
        || base.update == null
        || !Arrays.equals(first.groups().firstMembers(), planned.getGroups(1).firstMembers())) {
      return planned;
    }
    long arcCount = planned.groupArcCounts().values().stream().mapToLong(count -> count).sum();
    double ratio = (double) arcCount / (double) first.countInputArcs();
    if (!(Math.max(ratio, 1 / ratio) <= MAX_ADOPTED_ARC_RATIO)) {
      return planned;
    }
    Map<Integer, Long> groupArcCounts = new TreeMap<>(planned.groupArcCounts());
    base.update
        .groupSizes()
        .forEach(size -> groupArcCounts.putIfAbsent(size.partIndex(), size.inputArcCount()));
    BuildStage adopted =
        planned.withLevels(
            base.levels.stream().map(IndexLevel::groups).toList(),
            base.update.stripeCount(),
            groupArcCounts);
    return hasMemoryForDataflow(adopted) ? planLastStage(adopted, 1) : planKnownLevel(adopted, 1);
  }

  /** A node keeps the cores and parts of its groups until a {@link GroupDataflow} ends. */
  private boolean hasMemoryForDataflow(BuildStage build) {
    long nodeArcCount = 0;
    for (int level = 1; level <= build.levels().size(); level++) {
      List<Unit> groups = build.listUnits(level);
      nodeArcCount +=
          Math.ceilDiv(groups.size(), countNodes())
              * groups.stream().mapToLong(build::getGroupArcCount).max().orElseThrow();
    }
    return BYTES_PER_SUBTREE_ARC * nodeArcCount / nodeWorkerCount <= memoryBudgetBytes / 2;
  }

  int countNodes() {
    return Math.max(1, workerCount / nodeWorkerCount);
  }

  /** Returns the tasks of {@code stage}, which this planner has planned. */
  public TaskSet createTasks(
      StageNode node, BuildStage stage, BuildInputs inputs, IndexCache cache) {
    return stage.isDataflow()
        ? new GroupDataflow(node, stage, this, inputs, cache)
        : new BuildTasks(node, stage, inputs, cache);
  }

  /** Returns the stage that begins at {@code level}, or at the next one that has changed. */
  private BuildStage planKnownLevel(BuildStage build, int level) {
    int topLevel = build.levels().size();
    int maxWidth = build.keepsLevels() ? MAX_LAST_STAGE_WIDTH : 1;
    if (IntStream.rangeClosed(level, topLevel)
        .allMatch(upper -> build.listUnits(upper).size() <= maxWidth)) {
      return planLastStage(build, level);
    }
    if (build.listUnits(level).isEmpty()) {
      return planKnownLevel(build, level + 1);
    }
    int lastClosedLevel = Math.min(topLevel, build.openLevel() - 1);
    int lastLevel = level;
    while (level > 0
        && lastLevel < lastClosedLevel
        && hasSmallSubtrees(build, level, lastLevel + 1)) {
      lastLevel++;
    }
    int taskCount = build.listUnits(lastLevel).size();
    if (taskCount == 1 && lastLevel == lastClosedLevel) {
      return planLastStage(build, level);
    }
    int stripeLevelCount = lastLevel == topLevel ? 1 : 0;
    return build.withTasks(level, lastLevel + stripeLevelCount, false, countThreads(taskCount));
  }

  /** Returns whether one node builds the groups below each root sooner than a stage ends. */
  private boolean hasSmallSubtrees(BuildStage build, int level, int rootLevel) {
    long stageNanos =
        Math.min(MAX_STAGE_NANOS, STAGE_NANOS_PER_NODE * workerCount / nodeWorkerCount);
    for (List<Unit> subtree : build.listSubtrees(level, rootLevel)) {
      long arcCount =
          subtree.stream()
              .filter(unit -> unit.level() < rootLevel)
              .mapToLong(build::getGroupArcCount)
              .sum();
      long arcsPerThread = arcCount / Math.min(nodeWorkerCount, MAX_TASK_THREAD_COUNT);
      if (OpenLevelSelector.estimateContractionNanos(arcsPerThread) > stageNanos
          || BYTES_PER_SUBTREE_ARC * arcsPerThread > memoryBudgetBytes) {
        return false;
      }
    }
    return true;
  }

  /** Returns the stage after {@code previous}, whose {@code sizes} ascend by part. */
  public BuildStage planNextStage(BuildStage previous, List<PartSize> sizes) {
    int level = previous.lastLevel();
    BuildStage finished = level == 0 ? previous : previous.addGroupSizes(sizes);
    List<CellGroups> levels = finished.levels();
    if (finished.stripeCount() > 0) {
      return planKnownLevel(finished, level + 1);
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
        : finished
            .withLevels(extended, 0, groupArcCounts)
            .withTasks(level + 1, level + 1, false, countThreads(extended.getLast().countGroups()));
  }

  private BuildStage planTop(
      BuildStage finished,
      List<CellGroups> levels,
      int level,
      long topBytes,
      Map<Integer, Long> groupArcCounts) {
    int stripeCount = TopGraphStripes.countStripes(topBytes, levels.getLast().countGroups());
    return planLastStage(finished.withLevels(levels, stripeCount, groupArcCounts), level);
  }

  private BuildStage planLastStage(BuildStage build, int level) {
    return build.withTasks(level, build.levels().size() + 1, true, countThreads(1));
  }

  int countThreads(int taskCount) {
    return Math.clamp(workerCount / taskCount, 1, Math.min(nodeWorkerCount, MAX_TASK_THREAD_COUNT));
  }
}
