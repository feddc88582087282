package io.deltaspan.engine.hierarchy;

import io.deltaspan.common.PackedJson;
import io.deltaspan.engine.TestSnapshots.TestSnapshot;
import io.deltaspan.engine.hierarchy.prune.Pruning;
import io.deltaspan.engine.hierarchy.prune.PruningUpdater;
import io.deltaspan.engine.hierarchy.stage.BuildInputs;
import io.deltaspan.engine.hierarchy.stage.BuildPlanner;
import io.deltaspan.engine.hierarchy.stage.BuildStage;
import io.deltaspan.engine.hierarchy.stage.BuildTasks;
import io.deltaspan.engine.hierarchy.stage.CellPreparer;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.format.snapshot.SnapshotReader;
import io.deltaspan.runtime.StageNode;
import io.deltaspan.runtime.WorkCounters;
import io.deltaspan.testing.MemoryArtifact;
import io.deltaspan.testing.TestGraph;
import io.deltaspan.testing.TestTasks;
import io.deltaspan.testing.TestWorkers;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Runs the stages of one index build in this JVM, and records which parts they touch. */
final class TestBuild {
  private static final int NODE_WORKER_COUNT = 3;
  private static final int BYTES_PER_GROUP_ARC = 200;

  final List<BuildStage> stages = new ArrayList<>();
  final Set<Integer> writtenParts = new ConcurrentSkipListSet<>();
  final Set<Integer> readIndexParts = new ConcurrentSkipListSet<>();
  final Set<Integer> readSnapshotParts = new ConcurrentSkipListSet<>();

  /** Overrides the planner's choice for an update, unless it is 0. */
  int openLevel;

  /** Overrides the planner's choice of each level's groups, unless it is empty. */
  int[] groupCounts = {};

  /** Replaces the node of each task set, to observe it or to inject faults. */
  UnaryOperator<StageNode> nodeDecorator = UnaryOperator.identity();

  private final TestSnapshot snapshot;
  private final SnapshotLayout layout;
  private final int workerCount;
  private final long budgetBytes;
  private final BuildPlanner planner;

  /** The base of a build that writes all parts. */
  private @Nullable IndexSummary baseSummary;

  TestBuild(TestSnapshot snapshot, int workerCount, long budgetBytes) {
    this.snapshot = snapshot;
    this.workerCount = workerCount;
    this.budgetBytes = budgetBytes;
    layout = snapshot.layout();
    planner = new BuildPlanner(workerCount, NODE_WORKER_COUNT, budgetBytes);
  }

  IndexedJobs buildIndex(TestGraph graph) {
    return buildIndex(graph, new MemoryArtifact());
  }

  /** {@code previous} may have a layer of plans. */
  IndexedJobs buildIndex(TestGraph graph, MemoryArtifact previous) {
    MemoryArtifact prepared = new MemoryArtifact();
    var _ =
        TestWorkers.runWorkers(
            workerCount,
            0,
            budgetBytes,
            prepared,
            worker -> CellPreparer.prepareCells(worker, snapshot.assignCells(workerCount)));
    boolean isPruned = Pruning.selectPruning(layout) != Pruning.NONE;
    return runStages(graph, planner.planFullBuild(layout), previous, isPruned ? prepared : null);
  }

  /** Builds the index of a snapshot that was derived from that of {@code base}. */
  IndexedJobs deriveIndex(TestGraph graph, IndexedJobs base) {
    BitSet changedCells = new BitSet();
    for (int cell = 0; cell < layout.countCells(); cell++) {
      changedCells.set(
          cell,
          !Arrays.equals(snapshot.parts().readPart(cell), base.snapshot().parts().readPart(cell)));
    }
    IndexSummary summary = IndexSummary.load(base.index(), layout.countCells());
    if (!BuildPlanner.canUpdate(summary, layout, changedCells)) {
      baseSummary = summary;
      return buildIndex(graph);
    }
    Pruning pruning = summary.getUpdate().pruning();
    if (pruning == Pruning.NONE) {
      return runStages(graph, planUpdate(summary, changedCells), base.index(), null);
    }
    PruningUpdater.Base pruned =
        new PruningUpdater.Base(
            SnapshotReader.open(base.snapshot().parts()), base.index(), pruning);
    SnapshotReader reader = SnapshotReader.open(recordReads(snapshot.parts(), readSnapshotParts));
    MemoryArtifact prepared = new MemoryArtifact();
    List<BitSet> cells =
        TestWorkers.runWorkers(
            workerCount,
            0,
            budgetBytes,
            prepared,
            worker ->
                CellPreparer.prepareUpdate(
                    worker,
                    new PruningUpdater(worker, layout, reader, pruned, changedCells)
                        .updateCells(true)
                        .orElseThrow(),
                    layout.countCells()));
    return runStages(graph, planUpdate(summary, cells.getFirst()), base.index(), prepared);
  }

  private BuildStage planUpdate(IndexSummary base, BitSet cells) {
    return openLevel == 0
        ? planner.planUpdate(base, cells)
        : planner.planUpdate(base, cells, openLevel);
  }

  private IndexedJobs runStages(
      TestGraph graph, BuildStage planned, MemoryArtifact previous, @Nullable PartSource prepared) {
    BuildStage stage = PackedJson.pack(planned).unpackStrictly(BuildStage.class);
    stages.add(stage);
    BuildInputs inputs =
        new BuildInputs(
            layout,
            SnapshotReader.open(recordReads(snapshot.parts(), readSnapshotParts)),
            stage.keepsLevels(),
            recordReads(previous, readIndexParts),
            prepared);
    MemoryArtifact output = new MemoryArtifact();
    List<byte[]> totals =
        List.of(
            TestTasks.runTasks(
                workerCount,
                stages.size(),
                output,
                node -> planner.createTasks(nodeDecorator.apply(node), stage, inputs, output)));
    Set<Integer> written = output.listPartIds();
    writtenParts.addAll(written);
    for (int part = 0; part < stage.countParts(); part++) {
      if (!written.contains(part)) {
        output.writePart(part, previous.readPart(part));
      }
    }
    if (stage.isLast()) {
      return new IndexedJobs(
          graph, snapshot, output, BuildTasks.decodeOutput(totals, WorkCounters.ZERO));
    }
    List<PartSize> sizes = BuildTasks.decodeSizes(totals);
    BuildStage next = selectPlanner(stage.lastLevel(), sizes).planNextStage(stage, sizes);
    return runStages(
        graph, baseSummary == null ? next : planner.adoptLevels(next, baseSummary), output, null);
  }

  /** Returns the planner of the level above the parts of {@code sizes}. */
  private BuildPlanner selectPlanner(int level, List<PartSize> sizes) {
    if (groupCounts.length == 0) {
      return planner;
    }
    if (level == 0) {
      return new BuildPlanner(groupCounts[0], NODE_WORKER_COUNT, budgetBytes);
    }
    long arcCount = sizes.stream().mapToLong(PartSize::arcCount).sum();
    long groupArcCount = level < groupCounts.length ? 1 + arcCount / groupCounts[level] : 1;
    return new BuildPlanner(workerCount, NODE_WORKER_COUNT, BYTES_PER_GROUP_ARC * groupArcCount);
  }

  private static PartSource recordReads(PartSource parts, Set<Integer> partIds) {
    return (PartSource)
        Proxy.newProxyInstance(
            PartSource.class.getClassLoader(),
            new Class<?>[] {PartSource.class},
            (_, method, arguments) -> {
              if (arguments != null
                  && !method.getName().equals("hasLayer")
                  && arguments[0] instanceof Integer partId) {
                partIds.add(partId);
              }
              return method.invoke(parts, arguments);
            });
  }
}
