package io.deltaspan.engine.hierarchy;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.engine.deltastepping.TestJobs;
import io.deltaspan.engine.hierarchy.PrunedShapesTest.Variant;
import io.deltaspan.engine.hierarchy.query.IndexedBatchPlan;
import io.deltaspan.engine.hierarchy.query.IndexedBatchTasks;
import io.deltaspan.format.PartSource;
import io.deltaspan.ingest.partition.PartitionOptions;
import io.deltaspan.testing.MemoryArtifact;
import io.deltaspan.testing.TestGraph;
import io.deltaspan.testing.TestTasks;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A batch on a derived index reuses sweeps of its base, and stores the same bytes as without. */
@Tag("slow")
class SweepReuseTest {
  /** {@code work} is the swept arcs of all sources. */
  private record Run(List<byte[]> parts, long work) {}

  /** The nodes' caches. Indexes that share a part have the same array as its {@code blob}. */
  private static final class Caches {
    private record Key(int nodeId, Object blob, Object kind) {}

    final Map<Key, Object> values = new ConcurrentHashMap<>();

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
  }

  /** A base, with the sources and targets of its batches. */
  private static final class Scenario {
    final SplittableRandom random;
    final TestGraph graph;
    final ChangingGraph changing;
    final IndexedJobs base;
    final long[] sourceIds;
    final long[] targetIds;
    final long budgetBytes;

    Scenario(Variant variant) {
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
      TestBuild build = new TestBuild(changed.deriveSnapshot(), 3, budgetBytes);
      build.openLevel = random.nextInt(2, 5);
      return build.deriveIndex(changed.buildOpenGraph(), previous);
    }

    Run runBatch(IndexedJobs jobs, Caches caches) {
      return runBatch(jobs, caches, 1, 0);
    }

    /** {@code planSeed} selects the stored level, packed cells and the widths of the blocks. */
    Run runBatch(IndexedJobs jobs, Caches caches, int nodeCount, int planSeed) {
      long[] sources = TestJobs.findAddresses(jobs.snapshot(), sourceIds);
      long[] targets = TestJobs.findAddresses(jobs.snapshot(), targetIds);
      Arrays.sort(targets);
      IndexedBatchPlan plan =
          IndexedJobs.replaceStoredLevel(
                  jobs.planBatch(sources, planSeed < 2 ? 100 : 1), planSeed % 3)
              .withPackedCells(planSeed == 1);
      List<IndexedBatchTasks> nodes = new ArrayList<>();
      MemoryArtifact batch = new MemoryArtifact();
      var _ =
          TestTasks.runTasks(
              nodeCount,
              0,
              batch,
              node -> {
                PartSource index = caches.openIndex(jobs.index(), node.getNodeId());
                nodes.add(
                    new IndexedBatchTasks(node, jobs.snapshot().layout(), index, plan, targets));
                return nodes.getLast();
              });
      return new Run(
          batch.listPartIds().stream().sorted().map(batch::readPart).toList(),
          nodes.stream().mapToLong(IndexedBatchTasks::countWork).sum());
    }
  }

  @ParameterizedTest
  @EnumSource(Variant.class)
  void sweepsOnlyTheSourcesWhoseInputsHaveChanged(Variant variant) {
    Scenario scenario = new Scenario(variant);
    Caches caches = new Caches();
    Run base = scenario.runBatch(scenario.base, caches);
    assertThat(scenario.runBatch(scenario.base, caches).work()).isEqualTo(base.work());

    Arrays.stream(scenario.changing.listRows(3)).limit(10).forEach(scenario.changing::closeRow);
    IndexedJobs derived = scenario.deriveIndex(scenario.changing, scenario.base);
    Run reusing = scenario.runBatch(derived, caches);
    Run expected = scenario.runBatch(derived, new Caches());

    assertThat(reusing.parts()).usingElementComparator(Arrays::compare).isEqualTo(expected.parts());
    assertThat(reusing.work()).isLessThan(expected.work() * 3 / 4);
    assertThat(expected.parts()).usingElementComparator(Arrays::compare).isNotEqualTo(base.parts());
    derived.verifyBatch(Arrays.copyOf(scenario.sourceIds, 3), 2, 0, false);
  }

  /** Siblings and chains of small and large changes, on nodes that lose entries and change. */
  @ParameterizedTest
  @EnumSource(Variant.class)
  void storesTheSameBytesWhateverTheCachesHold(Variant variant) {
    Scenario scenario = new Scenario(variant);
    SplittableRandom random = scenario.random;
    assertThat(scenario.base.countLevels()).isGreaterThan(2);
    List<IndexedJobs> indexes = new ArrayList<>(List.of(scenario.base));
    for (int branch = 0; branch < 3; branch++) {
      ChangingGraph changed = new ChangingGraph(scenario.graph, scenario.base.snapshot());
      IndexedJobs previous = scenario.base;
      for (int step = 0; step < 2; step++) {
        for (int count = branch == 2 ? 30 : 2; count > 0; count--) {
          DerivedIndexTest.changeRandomRow(changed, random);
        }
        previous = scenario.deriveIndex(changed, previous);
        indexes.add(previous);
      }
    }
    Caches caches = new Caches();
    long savedWork = 0;
    for (int run = 0; run < 16; run++) {
      IndexedJobs jobs = indexes.get(random.nextInt(indexes.size()));
      int nodeCount = random.nextInt(8) == 0 ? 2 : 3;
      int planSeed = random.nextInt(6) == 0 ? random.nextInt(4) : 1;
      Run reusing = scenario.runBatch(jobs, caches, nodeCount, planSeed);
      Run expected = scenario.runBatch(jobs, new Caches(), nodeCount, planSeed);
      assertThat(reusing.parts())
          .usingElementComparator(Arrays::compare)
          .isEqualTo(expected.parts());
      savedWork += expected.work() - reusing.work();
      if (random.nextInt(3) == 0) {
        caches.values.keySet().removeIf(_ -> random.nextInt(10) == 0);
      }
    }
    assertThat(savedWork).isPositive();
  }

  @ParameterizedTest
  @EnumSource(
      value = Variant.class,
      names = {"UNDIRECTED", "EXACT_SUMS"})
  void reusesSweepsAgainAfterLosingEntries(Variant variant) {
    Scenario scenario = new Scenario(variant);
    Caches caches = new Caches();
    long baseWork = scenario.runBatch(scenario.base, caches).work();
    caches.values.keySet().removeIf(_ -> scenario.random.nextInt(3) == 0);
    List<Long> works = new ArrayList<>();
    for (int cell = 0; cell < 3; cell++) {
      ChangingGraph changed = new ChangingGraph(scenario.graph, scenario.base.snapshot());
      changed.closeRow(changed.listRows(cell)[0]);
      works.add(scenario.runBatch(scenario.deriveIndex(changed, scenario.base), caches).work());
    }
    assertThat(works.getLast()).isLessThan(baseWork / 2).isLessThan(works.getFirst());
  }
}
