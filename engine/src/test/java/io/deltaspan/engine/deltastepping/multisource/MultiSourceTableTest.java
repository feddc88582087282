package io.deltaspan.engine.deltastepping.multisource;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.TestSnapshots;
import io.deltaspan.engine.TestSnapshots.TestSnapshot;
import io.deltaspan.engine.batch.SourceBatchOutput;
import io.deltaspan.engine.batch.SourceBatchRequest;
import io.deltaspan.engine.deltastepping.TestJobs;
import io.deltaspan.engine.hierarchy.ChildJvm;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.ingest.partition.PartitionOptions;
import io.deltaspan.runtime.WorkCounters;
import io.deltaspan.tables.generate.GraphGenerator;
import io.deltaspan.testing.MemoryArtifact;
import io.deltaspan.testing.RandomGraphs;
import io.deltaspan.testing.SequentialDijkstra;
import io.deltaspan.testing.TestGraph;
import io.deltaspan.testing.TestWorkers;
import java.util.Arrays;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the search with sources as lanes with sequential Dijkstra. */
class MultiSourceTableTest {
  static LongStream listSeeds() {
    return TestSnapshots.listSeeds();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void matchesDijkstra(long seed) {
    SplittableRandom random = new SplittableRandom(~seed);
    TestGraph graph = RandomGraphs.createMixedGraph(seed, seed % 10 == 0 ? 1200 : 150);
    int hubDegree = new int[] {1, 5, 30, TestSnapshots.NO_HUBS}[random.nextInt(4)];
    TestSnapshot snapshot =
        TestSnapshots.createSnapshot(graph, 1 + random.nextInt(7), hubDegree, seed);
    int sourceCount = new int[] {1, 2, 3, 17, 40, 64, 70}[random.nextInt(7)];
    verifyBatch(
        graph, snapshot, graph.drawVertexIds(sourceCount, random), 1 + random.nextInt(4), seed);
  }

  /** The sums lie just below, at and above the saturation of 16-bit and 32-bit lanes. */
  @ParameterizedTest
  @ValueSource(longs = {0xfffe, Integer.MAX_VALUE - 1, 1L << 40})
  void widensLanesAtTheirSaturation(long saturation) {
    for (long total = saturation - 2; total <= saturation + 2; total++) {
      // A path, a heavier direct arc, and a vertex that only the last one reaches.
      TestGraph graph =
          TestGraph.fromTriples(
              true, 0, 1, 7, 1, 2, total - 7, 0, 2, total + 1, 2, 3, 0, 3, 4, 1, 5, 0, 1);
      TestSnapshot snapshot = TestSnapshots.createSnapshot(graph, 3, TestSnapshots.NO_HUBS, total);
      verifyBatch(graph, snapshot, new long[] {0}, 2, total);
      verifyBatch(graph, snapshot, new long[] {0, 1, 2, 3, 4, 5}, 3, total);
    }
  }

  /** A width that the processor lacks is emulated. */
  @ParameterizedTest
  @ValueSource(ints = {128, 256, 512})
  void matchesDijkstraAtEveryVectorWidth(int vectorBits) throws Exception {
    assertThat(ChildJvm.runMain(Checks.class, "-Ddeltaspan.vectorBits=" + vectorBits))
        .contains("checked");
  }

  static final class Checks {
    private Checks() {}

    static void main() {
      for (long factor : new long[] {1, 1000, 1L << 33, 0}) {
        TestGraph graph = RandomGraphs.createExactGraph(0, 100);
        if (factor > 0) {
          long[] weights = graph.edges().weights();
          Arrays.setAll(weights, edge -> factor * (edge * 7919L % 300));
          graph = new TestGraph(graph.edges(), graph.directed(), WeightFormat.INTEGER);
        }
        long[] sourceIds = graph.drawVertexIds(70, new SplittableRandom(factor));
        verifyBatch(graph, TestSnapshots.createSnapshot(graph, 3, 8, 0), sourceIds, 2, 0);
      }
      System.out.println("checked");
    }
  }

  @Test
  void sharesSuperstepsAndWorkOnRandomGraph() {
    TestGraph graph = TestJobs.generateGraph(GraphGenerator.create("random", 14, 3));
    TestSnapshot snapshot = TestJobs.partitionGraph(graph, new PartitionOptions(0, 1100));
    WorkCounters counters =
        verifyBatch(graph, snapshot, graph.drawVertexIds(64, new SplittableRandom(1)), 4, 0);
    assertThat(counters.superstepCount()).isLessThan(60);
    assertThat(counters.relaxationCount()).isLessThan(4 * counters.reachedArcCount());
    assertThat(counters.busiestWork()).isLessThan(1.5 * counters.meanWork());
  }

  /** Random cells cut nearly every edge of a lattice, whose paths have a hundred hops. */
  @Test
  void givesUpOnGraphOfManyHops() {
    TestGraph graph = TestJobs.generateGraph(GraphGenerator.create("express", 15, 3));
    TestSnapshot snapshot = TestSnapshots.createSnapshot(graph, 4, TestSnapshots.NO_HUBS, 1);
    long[] sourceIds = graph.drawVertexIds(64, new SplittableRandom(1));
    SourceBatchRequest request =
        new SourceBatchRequest(TestJobs.findAddresses(snapshot, sourceIds), 0, null, 0);
    MemoryArtifact batch = new MemoryArtifact();
    assertThat(
            TestWorkers.runWorkers(
                4,
                0,
                batch,
                worker ->
                    new MultiSourceStrategy()
                        .runBatch(worker, TestJobs.createInput(snapshot.assignCells(4)), request)))
        .containsOnly(Optional.empty());
    assertThat(batch.getPartCount()).isZero();
  }

  private static WorkCounters verifyBatch(
      TestGraph graph, TestSnapshot snapshot, long[] sourceIds, int workerCount, long orderSeed) {
    AssignedSnapshot assigned = snapshot.assignCells(workerCount);
    SourceBatchRequest request =
        new SourceBatchRequest(TestJobs.findAddresses(snapshot, sourceIds), 0, null, 0);
    MemoryArtifact batch = new MemoryArtifact();
    SourceBatchOutput output =
        TestWorkers.runWorkers(
                workerCount,
                orderSeed,
                batch,
                worker ->
                    new MultiSourceStrategy()
                        .runBatch(worker, TestJobs.createInput(assigned), request)
                        .orElseThrow())
            .getFirst();
    assertThat(output.sources()).hasSize(sourceIds.length);
    SequentialDijkstra oracle = new SequentialDijkstra(graph);
    for (int source = 0; source < sourceIds.length; source++) {
      long[] expected = oracle.computeDistances(sourceIds[source]);
      assertThat(TestJobs.readDistances(snapshot, batch, source, oracle.getVertexIds()))
          .as("distances from %d", sourceIds[source])
          .isEqualTo(expected);
      TestJobs.verifyTotals(graph.weightFormat(), output.sources().get(source), expected);
    }
    return output.counters();
  }
}
