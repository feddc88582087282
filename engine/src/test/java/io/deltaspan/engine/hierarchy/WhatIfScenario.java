package io.deltaspan.engine.hierarchy;

import io.deltaspan.engine.batch.SourceBatchOutput;
import io.deltaspan.engine.deltastepping.TestJobs;
import io.deltaspan.engine.hierarchy.PrunedShapesTest.Variant;
import io.deltaspan.engine.hierarchy.query.IndexedBatchPlan;
import io.deltaspan.engine.hierarchy.query.IndexedBatchTasks;
import io.deltaspan.engine.hierarchy.query.PackedCells;
import io.deltaspan.engine.hierarchy.query.ReferenceBatch;
import io.deltaspan.engine.hierarchy.query.SweepTotals;
import io.deltaspan.engine.strategy.TaskStrategy;
import io.deltaspan.format.PartSource;
import io.deltaspan.ingest.partition.PartitionOptions;
import io.deltaspan.runtime.StageNode;
import io.deltaspan.testing.MemoryArtifact;
import io.deltaspan.testing.TestGraph;
import io.deltaspan.testing.TestTasks;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** A base, with the sources and targets of its batches and of those of its derivations. */
final class WhatIfScenario {
  /**
   * One batch.
   *
   * @param storedParts as written
   * @param cellParts as a reader sees them
   * @param work the swept arcs of all sources
   * @param scannedArcCount of the searches of the top graph
   */
  record Run(
      IndexedJobs jobs,
      long stageId,
      MemoryArtifact storedParts,
      PartSource cellParts,
      SourceBatchOutput output,
      long work,
      long scannedArcCount) {
    List<byte[]> parts() {
      return storedParts.listPartIds().stream().sorted().map(storedParts::readPart).toList();
    }

    long countBytes() {
      return parts().stream().mapToLong(part -> part.length).sum();
    }
  }

  /** The nodes' caches. Indexes that share a part have the same array as its {@code blob}. */
  static final class Caches {
    private record Key(int nodeId, Object blob, Object kind) {}

    private final Map<Key, Object> values = new ConcurrentHashMap<>();

    PartSource openIndex(MemoryArtifact index, int nodeId) {
      return (PartSource)
          Proxy.newProxyInstance(
              PartSource.class.getClassLoader(),
              new Class<?>[] {PartSource.class},
              (_, method, arguments) -> {
                if (!method.getName().matches("(find|put)Composed")) {
                  return method.invoke(index, arguments);
                }
                Key key = new Key(nodeId, index.readPart((int) arguments[0]), arguments[1]);
                return arguments.length == 2 ? values.get(key) : values.put(key, arguments[2]);
              });
    }

    /** Removes about one of every {@code period} entries. */
    void removeEntries(SplittableRandom random, int period) {
      SplittableRandom own = random.split();
      values.keySet().removeIf(_ -> own.nextInt(period) == 0);
    }
  }

  final SplittableRandom random;
  final TestGraph graph;
  final ChangingGraph changing;
  final IndexedJobs base;
  final long[] sourceIds;
  final long[] targetIds;
  final long budgetBytes;

  /** All calls to this node fail; -1 for none. */
  int unreachableNodeId = -1;

  /** This node never runs work with the urgency of the top graph; -1 for none. */
  int stalledNodeId = -1;

  WhatIfScenario(Variant variant) {
    random = new SplittableRandom(variant.name().hashCode());
    budgetBytes = DerivedIndexTest.getThreeLevelBudget(variant);
    graph = PrunedShapesTest.generateGraph("transport", 13, variant);
    changing =
        new ChangingGraph(graph, TestJobs.partitionGraph(graph, new PartitionOptions(0, 120)));
    base = IndexedJobs.buildIndex(graph, changing.deriveSnapshot(), 3, budgetBytes);
    sourceIds = graph.drawVertexIds(70, random);
    targetIds = graph.drawVertexIds(99, random);
  }

  IndexedJobs deriveIndex(ChangingGraph changed, IndexedJobs previous) {
    return deriveIndex(changed, previous, random.nextInt(2, 5));
  }

  IndexedJobs deriveIndex(ChangingGraph changed, IndexedJobs previous, int openLevel) {
    TestBuild build = new TestBuild(changed.deriveSnapshot(), 3, budgetBytes);
    build.openLevel = openLevel;
    return build.deriveIndex(changed.buildOpenGraph(), previous);
  }

  Run runBatch(IndexedJobs jobs, Caches caches) {
    return runBatch(jobs, caches, 1, 0);
  }

  /** {@code planSeed} selects the stored level, packed cells and the widths of the blocks. */
  Run runBatch(IndexedJobs jobs, Caches caches, int nodeCount, int planSeed) {
    IndexedBatchPlan plan = planBatch(jobs, planSeed < 2 ? 100 : 1, planSeed % 3);
    return runBatch(jobs, caches, nodeCount, plan.withPackedCells(planSeed == 1), null);
  }

  IndexedBatchPlan planBatch(IndexedJobs jobs, int workerCount, int storedLevel) {
    long[] sources = TestJobs.findAddresses(jobs.snapshot(), sourceIds);
    return IndexedJobs.replaceStoredLevel(jobs.planBatch(sources, workerCount), storedLevel);
  }

  /** With a {@code reference}, {@code plan} packs its cells and stores the same level. */
  Run runBatch(
      IndexedJobs jobs,
      Caches caches,
      int nodeCount,
      IndexedBatchPlan plan,
      @Nullable Run reference) {
    long[] targets = TestJobs.findAddresses(jobs.snapshot(), targetIds);
    Arrays.sort(targets);
    List<IndexedBatchTasks> nodes = new ArrayList<>();
    MemoryArtifact batch = new MemoryArtifact();
    AtomicLong stageId = new AtomicLong();
    byte[] totals =
        TestTasks.runTasks(
            nodeCount,
            0,
            batch,
            node -> {
              stageId.set(node.getStageId());
              nodes.add(
                  new IndexedBatchTasks(
                      injectFailures(node),
                      jobs.snapshot().layout(),
                      openIndex(jobs, caches, node.getNodeId()),
                      plan,
                      targets,
                      reference == null
                          ? null
                          : new TaskStrategy.Reference(
                              reference.stageId(),
                              reference.cellParts(),
                              openIndex(reference.jobs(), caches, node.getNodeId()),
                              listChangedParts(jobs.index(), reference.jobs().index()))));
              return nodes.getLast();
            });
    ReferenceBatch referenceBatch =
        reference == null
            ? null
            : new ReferenceBatch(
                reference.cellParts(), reference.jobs().index().orientArcs(jobs.inbound()));
    int cellCount = jobs.snapshot().layout().countCells();
    return new Run(
        jobs,
        stageId.get(),
        batch,
        plan.packsCells()
            ? new PackedCells(batch, jobs.index(), cellCount, plan.storedLevel(), referenceBatch)
            : batch,
        SweepTotals.decodeBatch(jobs.snapshot().layout(), plan, List.of(totals)),
        nodes.stream().mapToLong(IndexedBatchTasks::countWork).sum(),
        nodes.stream().mapToLong(IndexedBatchTasks::countRelaxations).sum());
  }

  private StageNode injectFailures(StageNode node) {
    return (StageNode)
        Proxy.newProxyInstance(
            StageNode.class.getClassLoader(),
            new Class<?>[] {StageNode.class},
            (_, method, arguments) -> {
              if (node.getNodeId() == stalledNodeId
                  && method.getName().equals("submitWork")
                  && arguments[0].equals(base.countLevels() + 2)) {
                return new CompletableFuture<>();
              }
              return method.getName().startsWith("callNode")
                      && arguments[0].equals(unreachableNodeId)
                  ? CompletableFuture.failedFuture(new IOException("the node is unreachable"))
                  : method.invoke(node, arguments);
            });
  }

  private static PartSource openIndex(IndexedJobs jobs, Caches caches, int nodeId) {
    PartSource index = caches.openIndex(jobs.index(), nodeId);
    return jobs.inbound() ? jobs.index().orientArcs(true) : index;
  }

  @SuppressWarnings("ReferenceEquality")
  private static int[] listChangedParts(MemoryArtifact index, MemoryArtifact base) {
    return index.listPartIds().stream()
        .filter(
            part ->
                !base.listPartIds().contains(part) || index.readPart(part) != base.readPart(part))
        .mapToInt(part -> part)
        .sorted()
        .toArray();
  }
}
