package io.deltaspan.engine.hierarchy.stage;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.engine.hierarchy.IndexSummary;
import io.deltaspan.engine.hierarchy.PartSize;
import io.deltaspan.engine.hierarchy.build.BuiltPart;
import io.deltaspan.engine.hierarchy.build.IndexOutput;
import io.deltaspan.engine.hierarchy.stage.BuildStage.Unit;
import io.deltaspan.format.index.IndexCache;
import io.deltaspan.format.index.IndexSections;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.runtime.StageNode;
import io.deltaspan.runtime.TaskContext;
import io.deltaspan.runtime.TaskSet;
import io.deltaspan.runtime.WorkCounters;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The tasks of a {@link BuildStage}. Its totals are the {@link PartSize}s of the written parts. */
public final class BuildTasks implements TaskSet {
  /** The decoded cell, the graph that remains, the shortcuts and the encoded part, per word. */
  private static final long BYTES_PER_EDGE = 120;

  /** An update with more tasks is a scattered change, which local ones should not wait for. */
  private static final int MAX_LOCAL_TASK_COUNT = 32;

  /** Up to this many nodes, a slow one is rare, and shares many cells with each other node. */
  private static final int MAX_LATE_STEALING_NODE_COUNT = 64;

  /** The units of one task, members before their group. */
  record Work(List<Unit> units, boolean writesSummary) {}

  private final StageNode node;
  private final BuildStage stage;
  private final BuildInputs inputs;
  private final IndexCache cache;
  private final List<Work> works = new ArrayList<>();

  public BuildTasks(StageNode node, BuildStage stage, BuildInputs inputs, IndexCache cache) {
    this.node = node;
    this.stage = stage;
    this.inputs = inputs;
    this.cache = cache;
    if (stage.isLast() && stage.firstLevel() != stage.lastLevel()) {
      works.add(
          new Work(
              IntStream.rangeClosed(stage.firstLevel(), stage.lastLevel())
                  .boxed()
                  .flatMap(level -> stage.listUnits(level).stream())
                  .toList(),
              true));
    } else {
      // The groups follow the summary, and no layer has a gap.
      boolean needsSummary = stage.isLast() || (stage.firstLevel() == 1 && !stage.keepsLevels());
      for (List<Unit> units : stage.listSubtrees(stage.firstLevel(), stage.lastLevel())) {
        works.add(new Work(units, needsSummary && works.isEmpty()));
      }
    }
  }

  @Override
  public List<Task> listTasks() {
    Set<Integer> homeNodeIds = new HashSet<>();
    List<Task> tasks = new ArrayList<>();
    for (Work work : works) {
      tasks.add(
          new Task(
              selectHome(work, homeNodeIds),
              IntStream.concat(
                      work.units().stream().flatMapToInt(stage::streamParts),
                      work.writesSummary() ? IntStream.of(stage.cellCount()) : IntStream.empty())
                  .toArray(),
              1 + work.units().stream().mapToLong(this::countEdges).sum()));
    }
    return tasks;
  }

  /** A subtree uses all threads of its node, so it prefers one that is not in {@code usedIds}. */
  private int selectHome(Work work, Set<Integer> usedIds) {
    for (Unit unit : work.units().size() > 1 ? work.units() : List.<Unit>of()) {
      if (usedIds.add(node.listReplicaNodeIds(stage.findHome(unit))[0])) {
        return stage.findHome(unit);
      }
    }
    return work.units().isEmpty() ? stage.cellCount() : stage.findHome(work.units().getFirst());
  }

  @Override
  public boolean isBackground() {
    return stage.keepsLevels() && works.size() > MAX_LOCAL_TASK_COUNT;
  }

  /** A load's idle work should end before its first query, and its upper levels use few threads. */
  @Override
  public boolean allowsIdleWork() {
    return !inputs.isDerived();
  }

  @Override
  public boolean movesTasksEarly() {
    return stage.lastLevel() == 0 && node.listNodeIds().length > MAX_LATE_STEALING_NODE_COUNT;
  }

  /** Returns the edges of a cell or the arcs of a group, and 0 for stripes. */
  private long countEdges(Unit unit) {
    return unit.level() == 0
        ? inputs.layout().countDecodedEdges(unit.index())
        : stage.getGroupArcCount(unit);
  }

  /** The cells of a task are contracted at once, and then as many groups as it has threads. */
  @Override
  public long estimateMemoryBytes(int taskIndex) {
    List<Unit> units = works.get(taskIndex).units();
    long cellBytes = 0;
    long groupArcCount = 0;
    for (List<Unit> level : units.stream().collect(Collectors.groupingBy(Unit::level)).values()) {
      long maxCount = level.stream().mapToLong(stage::getGroupArcCount).max().orElseThrow();
      groupArcCount =
          Math.max(groupArcCount, maxCount * Math.min(level.size(), stage.threadCount()));
    }
    for (Unit unit : units) {
      cellBytes += unit.level() == 0 ? estimateCellBytes(inputs.layout(), countEdges(unit)) : 0;
    }
    return cellBytes + LevelPlanner.BYTES_PER_GROUP_ARC * groupArcCount;
  }

  /** Returns the memory for contracting a cell of {@code edgeCount} edges. */
  public static long estimateCellBytes(SnapshotLayout layout, long edgeCount) {
    return BYTES_PER_EDGE * layout.weightFormat().toDistanceLayout().getWordCount() * edgeCount;
  }

  @Override
  public void runTask(int taskIndex, TaskContext context) {
    new SubtreeBuilder(node, stage, inputs, context, cache).buildParts(works.get(taskIndex));
  }

  @Override
  public byte[] readTotals(int partIndex, byte[] content) {
    return readSize(stage, partIndex, content);
  }

  /** Returns the encoded size of a part that the next stage or the job needs, or no bytes. */
  static byte[] readSize(BuildStage stage, int partIndex, byte[] content) {
    ByteWriter output = new ByteWriter();
    if (stage.isLast() && partIndex == stage.cellCount()) {
      PartSize top = new IndexSummary(content).top.size;
      new PartSize(partIndex, 0, top.vertexCount(), top.arcCount(), top.memoryBytes())
          .write(output);
    } else if (!stage.isLast()
        && partIndex != stage.cellCount()
        && partIndex < stage.findPart(stage.levels().size() + 1, 0)) {
      PartSize.read(IndexSections.open(content, "index").part().openSection(BuiltPart.SIZE_SECTION))
          .write(output);
    }
    return output.toByteArray();
  }

  @Override
  public byte[] addTotals(List<byte[]> operands) {
    return mergeSizes(operands);
  }

  static byte[] mergeSizes(List<byte[]> operands) {
    ByteWriter output = new ByteWriter();
    decodeSizes(operands).forEach(size -> size.write(output));
    return output.toByteArray();
  }

  /** Returns the sizes in {@code totals}, ascending by part. */
  public static List<PartSize> decodeSizes(List<byte[]> totals) {
    return totals.stream()
        .flatMap(bytes -> PartSize.readAll(new ByteReader(bytes)).stream())
        .sorted(Comparator.comparingInt(PartSize::partIndex))
        .toList();
  }

  /** Returns the outcome of the build whose last stage has {@code totals}. */
  public static IndexOutput decodeOutput(List<byte[]> totals, WorkCounters counters) {
    PartSize top = decodeSizes(totals).getFirst();
    return new IndexOutput(top.vertexCount(), top.arcCount(), counters, true);
  }
}
