package io.deltaspan.engine.mst;

import static io.deltaspan.engine.TestSnapshots.NO_HUBS;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.engine.TestSnapshots;
import io.deltaspan.engine.TestSnapshots.TestSnapshot;
import io.deltaspan.engine.deltastepping.TestJobs;
import io.deltaspan.format.EdgeBatch;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.runtime.Optimization;
import io.deltaspan.runtime.WorkCounters;
import io.deltaspan.tables.generate.GraphGenerator;
import io.deltaspan.testing.RandomGraphs;
import io.deltaspan.testing.SkewedWorkload;
import io.deltaspan.testing.TestGraph;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ForestRunnerTest {
  private static final ForestOptions ROUNDS_ONLY = TestForests.createOptions(0, 1);

  @Test
  void equalsKruskalOnRandomGraphs() {
    for (long seed = 0; seed < 150; seed++) {
      SplittableRandom random = new SplittableRandom(~seed);
      TestGraph graph = RandomGraphs.createMixedGraph(seed, seed % 3 == 0 ? 20 : 600);
      int hubDegree = new int[] {1, 6, 20, NO_HUBS}[random.nextInt(4)];
      TestSnapshot snapshot =
          TestSnapshots.createSnapshot(graph, random.nextInt(1, 14), hubDegree, seed);
      ForestOptions options =
          TestForests.createOptions(
              new int[] {0, 10, 4096}[random.nextInt(3)],
              random.nextBoolean() ? 1 : 1 << 20,
              Stream.of(Optimization.values())
                  .filter(_ -> random.nextInt(5) == 0)
                  .toArray(Optimization[]::new));
      int workerCount = random.nextInt(1, 7);
      // From one pass to about eight.
      long budgetBytes = (2048L * graph.edges().getEdgeCount() / workerCount) >> random.nextInt(5);
      TestForests.computeCheckedForest(graph, snapshot, workerCount, seed, options, budgetBytes);
      // The filter needs about 120 bytes per edge, with which its passes are limited by memory.
      TestForests.computeCheckedForest(
          graph, snapshot, workerCount, seed, options.withMaxContractedCutShare(-1), budgetBytes);
    }
  }

  /** Each row has a closed, lighter twin, and the weights differ only in the keys' omitted bits. */
  @ParameterizedTest
  @CsvSource({"transport, 1", "transport, -1", "attachment, 1", "attachment, -1"})
  void ignoresClosedRowsAndComparesWholeWeights(String model, double maxCutShare) {
    EdgeBatch edges = TestJobs.generateGraph(GraphGenerator.create(model, 12, 5)).edges();
    int edgeCount = edges.getEdgeCount();
    SplittableRandom random = new SplittableRandom(5);
    long[] triples = new long[6 * edgeCount];
    for (int edge = 0; edge < 2 * edgeCount; edge++) {
      triples[3 * edge] = edges.sources()[edge % edgeCount];
      triples[3 * edge + 1] = edges.targets()[edge % edgeCount];
      triples[3 * edge + 2] =
          edge < edgeCount ? (random.nextLong(1, 4) << 60) + random.nextInt(50) : 0;
    }
    TestGraph open = TestGraph.fromTriples(false, Arrays.copyOf(triples, 3 * edgeCount));
    TestSnapshot snapshot =
        TestSnapshots.deriveSnapshot(
            TestGraph.fromTriples(false, triples),
            TestSnapshots.createSnapshot(open, 4, 60, 0),
            List.of(),
            LongStream.range(edgeCount, 2L * edgeCount).boxed().collect(Collectors.toSet()));
    TestForests.computeCheckedForest(
        open,
        snapshot,
        3,
        1,
        TestForests.createOptions(200, 1).withMaxContractedCutShare(maxCutShare));
  }

  @ParameterizedTest
  @CsvSource({"64, 0", "64, 7", "1000, 0"})
  void equalsKruskalOnManyWorkers(int workerCount, long seed) {
    GraphGenerator generator = GraphGenerator.create("transport", 12, workerCount);
    TestGraph graph = new TestGraph(generator.generateBlock(0), false, WeightFormat.INTEGER);
    TestSnapshot snapshot = TestSnapshots.createSnapshot(graph, 100, 100, seed);
    TestForests.computeCheckedForest(
        graph, snapshot, workerCount, seed, TestForests.createOptions(300, 1 << 20));
  }

  @Test
  void selectsTheLighterParallelEdge() {
    assertForest(TestGraph.fromTriples(true, 0, 1, 2, 0, 1, 1), 1, 1);
  }

  @Test
  void breaksTiesByEdgeId() {
    TestGraph triangle = TestGraph.fromTriples(false, 0, 1, 1, 1, 2, 1, 2, 0, 1);
    assertForest(triangle, 1, 0, 1);
    EdgeBatch edges = triangle.edges();
    EdgeBatch renumbered =
        new EdgeBatch(edges.sources(), edges.targets(), edges.weights(), new long[] {30, 20, 10});
    assertForest(new TestGraph(renumbered, false, WeightFormat.INTEGER), 1, 10, 20);
  }

  @Test
  void keepsZeroWeightEdges() {
    assertForest(TestGraph.fromTriples(false, 0, 1, 0, 0, 2, 1, 1, 2, 1), 1, 0, 1);
  }

  @Test
  void countsAVertexWithOnlyALoopAsAComponent() {
    assertForest(TestGraph.fromTriples(false, 0, 1, 5, 2, 3, 7, 4, 4, 1), 3, 0, 1);
  }

  @Test
  void sumsWeightsBeyond64Bits() {
    long weight = WeightFormat.OVERFLOW - 1;
    assertForest(
        TestGraph.fromTriples(false, 0, 1, weight, 1, 2, weight, 2, 3, weight), 1, 0, 1, 2);
  }

  @Test
  void resolvesALongChainInLogarithmicallyManySupersteps() {
    long[] triples =
        LongStream.range(0, 20_000).flatMap(edge -> LongStream.of(edge, edge + 1, edge)).toArray();
    TestGraph chain = TestGraph.fromTriples(false, triples);
    TestSnapshot snapshot = TestSnapshots.createSnapshot(chain, 16, NO_HUBS, 1);
    ForestOutput output =
        TestForests.computeCheckedForest(chain, snapshot, 4, 0, ROUNDS_ONLY).output();
    assertThat(output.counters().superstepCount()).isLessThan(60);
  }

  @Test
  void sendsFewerBytesWithTheHubFilterWhenEachCellHoldsFewEdgesPerHub() {
    TestGraph graph =
        TestGraph.fromTriples(false, new SplittableRandom(3).longs(90_000, 0, 300).toArray());
    TestSnapshot snapshot = TestSnapshots.createSnapshot(graph, 64, 1, 1);
    ForestOptions unfiltered = TestForests.createOptions(0, 1, Optimization.HUB_LEVELS);
    WorkCounters expected =
        TestForests.computeCheckedForest(graph, snapshot, 64, 0, unfiltered).output().counters();
    WorkCounters actual =
        TestForests.computeCheckedForest(graph, snapshot, 64, 0, ROUNDS_ONLY).output().counters();
    assertThat(actual.bytesSent()).isLessThan(expected.bytesSent() * 2 / 3);
  }

  @Test
  void runsInPassesIfTheUndecidedEdgesExceedTheBudget() {
    TestGraph graph = SkewedWorkload.TIED_GIANT_COMPONENT.createGraph(64, 1);
    TestSnapshot snapshot = TestSnapshots.createSnapshot(graph, 8, NO_HUBS, 1);
    ForestOptions options = TestForests.createOptions(64, 1);
    long budgetBytes = 32L * graph.edges().getEdgeCount() / 4;
    WorkCounters unlimited =
        TestForests.computeCheckedForest(graph, snapshot, 4, 0, options).output().counters();
    WorkCounters limited =
        TestForests.computeCheckedForest(graph, snapshot, 4, 0, options, budgetBytes)
            .output()
            .counters();
    assertThat(limited.superstepCount()).isGreaterThan(4 * unlimited.superstepCount());
  }

  @Test
  void sendsFewerBytesWithTheFilterOnAGraphWithoutLocality() {
    TestGraph graph =
        TestGraph.fromTriples(false, new SplittableRandom(4).longs(3 << 16, 0, 1 << 14).toArray());
    TestSnapshot snapshot = TestSnapshots.createSnapshot(graph, 16, NO_HUBS, 1);
    WorkCounters contracted =
        TestForests.computeCheckedForest(graph, snapshot, 16, 0, ROUNDS_ONLY).output().counters();
    WorkCounters filtered =
        TestForests.computeCheckedForest(
                graph, snapshot, 16, 0, ROUNDS_ONLY.withMaxContractedCutShare(0.25))
            .output()
            .counters();
    assertThat(filtered.bytesSent()).isLessThan(contracted.bytesSent() / 4);
  }

  @ParameterizedTest
  @CsvSource({"random, 2147483647", "attachment, 40"})
  void sendsFewBytesPerVertexOnShapesWithoutLocality(String model, int hubDegree) {
    TestGraph graph = TestJobs.generateGraph(GraphGenerator.create(model, 15, 3));
    TestSnapshot snapshot = TestSnapshots.createSnapshot(graph, 12, hubDegree, 1);
    WorkCounters counters =
        TestForests.computeCheckedForest(
                graph, snapshot, 5, 0, ROUNDS_ONLY.withMaxContractedCutShare(0.25))
            .output()
            .counters();
    assertThat(counters.bytesSent()).isLessThan(24L << 15);
  }

  @Test
  void sendsFewerFramesWithOwnersByCellOnAGraphWithLocality() {
    TestGraph graph = SkewedWorkload.UNIFORM.createGraph(160, 1);
    TestSnapshot snapshot = TestSnapshots.createSnapshot(graph, 64, NO_HUBS, 0);
    // With 1 as the negligible size, the uneven borders select owners by hash.
    WorkCounters byHash =
        TestForests.computeCheckedForest(graph, snapshot, 64, 0, ROUNDS_ONLY).output().counters();
    WorkCounters byCell =
        TestForests.computeCheckedForest(
                graph, snapshot, 64, 0, TestForests.createOptions(0, 1 << 20))
            .output()
            .counters();
    assertThat(byCell.frameCount()).isLessThan(byHash.frameCount() / 2);
  }

  private static void assertForest(TestGraph graph, long componentCount, long... expectedEdgeIds) {
    for (int cellCount : new int[] {1, 5}) {
      for (ForestOptions options :
          List.of(
              TestForests.createOptions(4096, 1),
              ROUNDS_ONLY,
              ROUNDS_ONLY.withMaxContractedCutShare(-1))) {
        TestSnapshot snapshot = TestSnapshots.createSnapshot(graph, cellCount, NO_HUBS, 2);
        TestForests.Computed forest =
            TestForests.computeCheckedForest(graph, snapshot, cellCount, 2, options);
        assertThat(forest.edgeIds()).containsExactly(expectedEdgeIds);
        assertThat(forest.output().componentCount()).isEqualTo(componentCount);
      }
    }
  }
}
