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
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A batch on a derived index reuses sweeps of its base, and stores the same bytes as without. */
class SweepReuseTest {
  private static final long BUDGET_BYTES = 4 << 20;

  /** {@code work} is the swept arcs of all sources. */
  private record Run(List<byte[]> parts, long work) {}

  @ParameterizedTest
  @EnumSource(Variant.class)
  void sweepsOnlyTheSourcesWhoseInputsHaveChanged(Variant variant) {
    SplittableRandom random = new SplittableRandom(variant.name().hashCode());
    TestGraph graph = PrunedShapesTest.generateGraph("transport", 13, variant);
    ChangingGraph changing =
        new ChangingGraph(graph, TestJobs.partitionGraph(graph, new PartitionOptions(0, 400)));
    IndexedJobs base = IndexedJobs.buildIndex(graph, changing.deriveSnapshot(), 2, BUDGET_BYTES);
    long[] sourceIds = graph.drawVertexIds(70, random);
    long[] sources = TestJobs.findAddresses(base.snapshot(), sourceIds);
    long[] targets = TestJobs.findAddresses(base.snapshot(), graph.drawVertexIds(99, random));
    Arrays.sort(targets);
    long baseWork = runBatch(base, base.index(), sources, targets).work();
    assertThat(runBatch(base, base.index(), sources, targets).work()).isEqualTo(baseWork);

    Arrays.stream(changing.listRows(3)).limit(30).forEach(changing::closeRow);
    IndexedJobs derived =
        new TestBuild(changing.deriveSnapshot(), 2, BUDGET_BYTES)
            .deriveIndex(changing.buildOpenGraph(), base);
    Run reusing = runBatch(derived, shareCache(derived.index(), base.index()), sources, targets);
    Run expected = runBatch(derived, derived.index(), sources, targets);

    assertThat(reusing.parts()).usingElementComparator(Arrays::compare).isEqualTo(expected.parts());
    assertThat(reusing.work()).isLessThan(expected.work() * 3 / 4);
    assertThat(expected.parts())
        .usingElementComparator(Arrays::compare)
        .isNotEqualTo(runBatch(base, base.index(), sources, targets).parts());
    derived.verifyBatch(Arrays.copyOf(sourceIds, 3), 2, 0, false);
  }

  /** As on a node, values that are composed for a shared part are cached once. */
  private static PartSource shareCache(MemoryArtifact derived, MemoryArtifact base) {
    return (PartSource)
        Proxy.newProxyInstance(
            PartSource.class.getClassLoader(),
            new Class<?>[] {PartSource.class},
            (_, method, arguments) -> {
              boolean isShared =
                  method.getName().equals("getComposed")
                      && Arrays.equals(
                          derived.readPart((int) arguments[0]), base.readPart((int) arguments[0]));
              return method.invoke(isShared ? base : derived, arguments);
            });
  }

  private static Run runBatch(IndexedJobs jobs, PartSource index, long[] sources, long[] targets) {
    IndexedBatchPlan plan = jobs.planBatch(sources, 1);
    List<IndexedBatchTasks> nodes = new ArrayList<>();
    MemoryArtifact batch = new MemoryArtifact();
    var _ =
        TestTasks.runTasks(
            1,
            0,
            batch,
            node -> {
              nodes.add(
                  new IndexedBatchTasks(node, jobs.snapshot().layout(), index, plan, targets));
              return nodes.getLast();
            });
    return new Run(
        IntStream.range(0, batch.getPartCount()).mapToObj(batch::readPart).toList(),
        nodes.getFirst().countWork());
  }
}
