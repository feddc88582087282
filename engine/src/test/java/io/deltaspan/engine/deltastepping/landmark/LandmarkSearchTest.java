package io.deltaspan.engine.deltastepping.landmark;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.TestSnapshots;
import io.deltaspan.engine.TestSnapshots.TestSnapshot;
import io.deltaspan.engine.batch.SourceBatchOutput;
import io.deltaspan.engine.batch.SourceBatchRequest;
import io.deltaspan.engine.deltastepping.TestJobs;
import io.deltaspan.engine.plan.CollectiveBatchRunner;
import io.deltaspan.engine.plan.SearchPlanner;
import io.deltaspan.engine.strategy.CollectiveStrategy;
import io.deltaspan.engine.strategy.SearchMethod;
import io.deltaspan.engine.strategy.SearchProblem;
import io.deltaspan.runtime.WorkCounters;
import io.deltaspan.testing.MemoryArtifact;
import io.deltaspan.testing.SequentialDijkstra;
import io.deltaspan.testing.TestGraph;
import io.deltaspan.testing.TestWorkers;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class LandmarkSearchTest {
  private static final int VERTEX_COUNT = 600;

  @ParameterizedTest
  @ValueSource(longs = {1, 3, 255, 100_000, 1L << 33, 1L << 55})
  void equalsDijkstraAtEveryLaneWidth(long maxWeight) {
    for (boolean directed : new boolean[] {false, true}) {
      // The weights between detached vertices add up, and a directed graph has more of those.
      long weightLimit = directed ? Math.min(maxWeight, 1L << 52) : maxWeight;
      TestGraph graph = createSmallWorld(maxWeight, weightLimit, directed);
      TestSnapshot snapshot = TestSnapshots.createSnapshot(graph, 7, 60, 1);
      assertThat(loadGraphs(snapshot, 3, 8).getFirst().graph()).isNotNull();
      // Three blocks; the last has sources that do not reach the landmark or that it does not
      // reach.
      long[] sourceIds =
          Arrays.stream(graph.listVertexIds()).filter(id -> id % 5 == 0 || id > 650).toArray();
      TestJobs.runAndVerifyJob(graph, snapshot, sourceIds, 3, 0, maxWeight);
      TestJobs.runAndVerifyJob(graph, snapshot, new long[] {sourceIds[5]}, 3, 0, 0);
    }
  }

  @Test
  void equalsDijkstraForRandomShapesAssignmentsAndDeltas() {
    for (long seed = 1; seed <= 40; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      TestGraph graph = createSmallWorld(seed, 1L << random.nextInt(40), seed > 25);
      TestSnapshot snapshot =
          TestSnapshots.createSnapshot(graph, random.nextInt(2, 12), random.nextInt(25, 90), seed);
      long[] vertexIds = graph.listVertexIds();
      long[] sourceIds =
          random
              .ints(random.nextInt(5, 65), 0, vertexIds.length)
              .distinct()
              .mapToLong(index -> vertexIds[index])
              .toArray();
      long delta = random.nextBoolean() ? 0 : 1L << random.nextInt(62);
      TestJobs.runAndVerifyJob(graph, snapshot, sourceIds, random.nextInt(1, 10), delta, seed);
    }
  }

  /** More than one block of sources restricts the graph. */
  @Test
  void equalsDijkstraOnRestrictedGraphs() {
    for (long seed = 1; seed <= 24; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      TestGraph graph = createSmallWorld(seed, 1L << random.nextInt(40), 3000, seed % 2 == 0);
      TestSnapshot snapshot =
          TestSnapshots.createSnapshot(graph, random.nextInt(1, 9), random.nextInt(40, 90), seed);
      long[] vertexIds = graph.listVertexIds();
      long[] sourceIds =
          random
              .ints(0, vertexIds.length)
              .distinct()
              .limit(random.nextInt(65, 100))
              .mapToLong(index -> vertexIds[index])
              .toArray();
      int workerCount = random.nextInt(1, 10);
      assertThat(loadGraphs(snapshot, workerCount, 8).getFirst().graph()).isNotNull();
      TestJobs.runAndVerifyJob(graph, snapshot, sourceIds, workerCount, 0, seed);
    }
  }

  @Test
  void storesSmallSavingsInFewBits() {
    TestGraph graph = createSmallWorld(1, 3, 8000, false);
    TestSnapshot snapshot = TestSnapshots.createSnapshot(graph, 2, 60, 1);
    long[] vertexIds = graph.listVertexIds();
    long[] sourceIds = Arrays.copyOfRange(vertexIds, 4000, 4128);
    SourceBatchRequest request =
        new SourceBatchRequest(TestJobs.findAddresses(snapshot, sourceIds), 0, null, 0);
    AssignedSnapshot assigned = snapshot.assignCells(1);
    MemoryArtifact batch = new MemoryArtifact();
    assertThat(
            TestWorkers.runWorkers(
                    1, 0, batch, worker -> TestJobs.runPlainBatch(worker, assigned, request))
                .getFirst()
                .sources())
        .hasSize(sourceIds.length);

    double bitCount = 0;
    for (int cell = 0; cell < batch.getPartCount(); cell++) {
      bitCount += (double) Byte.SIZE * batch.readPart(cell).length;
    }
    assertThat(bitCount / sourceIds.length / vertexIds.length).isLessThan(3.5);
  }

  @Test
  void relaxesFewerArcsThanSeparateSearches() {
    TestGraph graph = createSmallWorld(1, 255, false);
    TestSnapshot snapshot = TestSnapshots.createSnapshot(graph, 7, 60, 1);
    long[] sourceIds = Arrays.copyOf(graph.listVertexIds(), 64);
    WorkCounters counters = TestJobs.runAndVerifyJob(graph, snapshot, sourceIds, 3, 0, 0);
    // Separate searches scan each edge 128 times. The count includes the pruning.
    assertThat(counters.relaxationCount()).isLessThan(10L * graph.edges().getEdgeCount());
  }

  /** The lanes' ceiling must exceed the longest detached path, but not all their weights. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void keepsNarrowLanesBesideManyIsolatedEdges(int innerEdgeCount) {
    TestGraph core = createSmallWorld(1, 1, false);
    LongArrayList triples = new LongArrayList();
    for (int edge = 0; edge < core.edges().getEdgeCount(); edge++) {
      triples.addAll(
          LongArrayList.of(core.edges().sources()[edge], core.edges().targets()[edge], 1));
    }
    for (int vertex = 1000; vertex < 2000; vertex += 2) {
      triples.addAll(LongArrayList.of(vertex, vertex + 1, 5000));
    }
    for (int vertex = 3000; vertex < 3002 + innerEdgeCount; vertex++) {
      triples.addAll(LongArrayList.of(vertex, vertex + 1, 5000));
    }
    TestGraph graph = TestGraph.fromTriples(false, triples.toLongArray());
    TestSnapshot snapshot = TestSnapshots.createSnapshot(graph, 7, 60, 1);

    LandmarkGraph pruned = Objects.requireNonNull(loadGraphs(snapshot, 3, 8).getFirst().graph());

    assertThat(2 * pruned.detachedPotential()).isBetween(5000L * (2 + innerEdgeCount), 25_000L);
    TestJobs.runAndVerifyJob(graph, snapshot, new long[] {1, 1000, 3000, 3001, 2}, 3, 0, 1);
  }

  @Test
  void needsFewSuperstepsWhenAllWeightsTie() {
    TestGraph graph = createSmallWorld(1, 1, 20_000, false);
    TestSnapshot snapshot = TestSnapshots.createSnapshot(graph, 4, 200, 1);
    long[] sourceIds = Arrays.copyOf(graph.listVertexIds(), 8);
    WorkCounters counters = TestJobs.runAndVerifyJob(graph, snapshot, sourceIds, 2, 0, 0);
    assertThat(counters.superstepCount()).isLessThan(120);
  }

  @Test
  void narrowsTheBatchAndThenDisablesLanesAsMemoryShrinks() {
    TestGraph graph = createSmallWorld(1, 1L << 40, false);
    long[] sourceIds = Arrays.copyOf(graph.listVertexIds(), 64);
    SequentialDijkstra oracle = new SequentialDijkstra(graph);
    long[] expected = oracle.computeDistances(sourceIds[0]);
    List<String> outcomes = new ArrayList<>();
    for (long budgetBytes = 1 << 20; budgetBytes > 100_000; budgetBytes = budgetBytes * 3 / 4) {
      TestSnapshot snapshot = TestSnapshots.createSnapshot(graph, 7, 60, 1);
      SourceBatchRequest request =
          new SourceBatchRequest(TestJobs.findAddresses(snapshot, sourceIds), 0, null, 0);
      AssignedSnapshot assigned = snapshot.assignCells(3);
      SourceBatchOutput output =
          TestWorkers.runWorkers(
                  3,
                  0,
                  budgetBytes,
                  new MemoryArtifact(),
                  worker -> TestJobs.runPlainBatch(worker, assigned, request))
              .getFirst();
      TestJobs.verifyTotals(graph.weightFormat(), output.sources().getFirst(), expected);
      boolean usedLanes = loadGraphs(snapshot, 3, 1).getFirst().graph() != null;
      outcomes.add(!usedLanes ? "separate" : output.sources().size() == 64 ? "full" : "narrow");
    }
    assertThat(outcomes.stream().distinct()).containsExactly("full", "narrow", "separate");
  }

  /** The planner predicts the single-source search, which runs only until the graph is cached. */
  @Test
  void reportsTheMethodThatRanOneSource() {
    TestSnapshot snapshot = TestSnapshots.createSnapshot(createSmallWorld(1, 255, false), 7, 60, 1);
    assertThat(runAndReportMethod(snapshot, 1)).isEqualTo(SearchMethod.DELTA_STEPPING);
    loadGraphs(snapshot, 3, 8);
    assertThat(runAndReportMethod(snapshot, 1)).isEqualTo(SearchMethod.LANDMARK_LANES);
  }

  /** The planner predicts the landmark search, which declines distances above 2^60. */
  @Test
  void reportsTheMethodThatRanAfterTheLandmarkDeclined() {
    TestGraph graph = createSmallWorld(1, Long.MAX_VALUE / 4, false);
    TestSnapshot snapshot = TestSnapshots.createSnapshot(graph, 7, 60, 1);
    assertThat(SearchPlanner.predictPlan(createProblem(snapshot, 4), 3).method())
        .isEqualTo(SearchMethod.LANDMARK_LANES);
    assertThat(runAndReportMethod(snapshot, 4)).isEqualTo(SearchMethod.SOURCE_LANES);
  }

  private static SearchProblem createProblem(TestSnapshot snapshot, int sourceCount) {
    return new SearchProblem(
        snapshot.layout(), sourceCount, SearchProblem.IndexAvailability.UNUSED, 0, null);
  }

  private static SearchMethod runAndReportMethod(TestSnapshot snapshot, int sourceCount) {
    long[] sourceIds = LongStream.rangeClosed(1, sourceCount).toArray();
    SourceBatchRequest request =
        new SourceBatchRequest(TestJobs.findAddresses(snapshot, sourceIds), 0, null, 0);
    SearchProblem problem = createProblem(snapshot, sourceCount);
    CollectiveStrategy.Input input = TestJobs.createInput(snapshot.assignCells(3));
    return TestWorkers.runWorkers(
            3,
            0,
            new MemoryArtifact(),
            worker -> CollectiveBatchRunner.runBatch(worker, problem, input, request))
        .getFirst()
        .plan()
        .method();
  }

  @Test
  void searchesFromTheLandmarkOncePerAssignment() {
    TestSnapshot snapshot = TestSnapshots.createSnapshot(createSmallWorld(1, 255, false), 7, 60, 1);
    assertThat(loadGraphs(snapshot, 3, 1).getFirst().graph()).isNull();
    LandmarkPruning.Result first = loadGraphs(snapshot, 3, 8).getFirst();
    LandmarkPruning.Result second = loadGraphs(snapshot, 3, 1).getFirst();
    assertThat(first.work().relaxationCount()).isPositive();
    assertThat(second.graph()).isNotNull().isSameAs(first.graph());
    assertThat(second.work()).isEqualTo(WorkCounters.ZERO);
    assertThat(loadGraphs(snapshot, 4, 8).getFirst().work().relaxationCount()).isPositive();
  }

  @Test
  void preparationPrunesTheGraphAndStoresNoPart() {
    TestSnapshot snapshot = TestSnapshots.createSnapshot(createSmallWorld(1, 255, false), 7, 60, 1);
    MemoryArtifact output = new MemoryArtifact();
    List<WorkCounters> counters =
        TestWorkers.runWorkers(
            3,
            1,
            output,
            worker -> CollectiveBatchRunner.prepareSnapshot(worker, snapshot.assignCells(3)));
    assertThat(counters.getFirst().relaxationCount()).isPositive();
    assertThat(output.getPartCount()).isZero();
    assertThat(loadGraphs(snapshot, 3, 1).getFirst().graph()).isNotNull();
  }

  @Test
  void blocksOfLanesShareSupersteps() {
    TestGraph graph = createSmallWorld(1, 255, false);
    TestSnapshot snapshot = TestSnapshots.createSnapshot(graph, 7, 60, 1);
    loadGraphs(snapshot, 3, 8);
    long[] sourceIds = Arrays.copyOf(graph.listVertexIds(), 256);
    WorkCounters twoBlocks =
        TestJobs.runAndVerifyJob(graph, snapshot, Arrays.copyOf(sourceIds, 128), 3, 0, 0);
    WorkCounters fourBlocks = TestJobs.runAndVerifyJob(graph, snapshot, sourceIds, 3, 0, 0);

    assertThat(fourBlocks.superstepCount()).isLessThan(4 * twoBlocks.superstepCount() / 3);
    assertThat(fourBlocks.frameCount()).isLessThan(4 * twoBlocks.frameCount() / 3);
  }

  @Test
  void delegatesHugeDistancesToSeparateSearches() {
    TestGraph graph = createSmallWorld(1, Long.MAX_VALUE / 4, false);
    TestSnapshot snapshot = TestSnapshots.createSnapshot(graph, 7, 60, 1);
    assertThat(loadGraphs(snapshot, 3, 8).getFirst().graph()).isNull();
    TestJobs.runAndVerifyJob(graph, snapshot, new long[] {1, 2, 3, 4}, 3, 0, 1);
  }

  @Test
  void delegatesAcyclicGraphsToSeparateSearches() {
    TestGraph graph = createSmallWorld(1, 255, true);
    long[] sources = graph.edges().sources();
    long[] targets = graph.edges().targets();
    for (int edge = 0; edge < sources.length; edge++) {
      long smallerEnd = Math.min(sources[edge], targets[edge]);
      targets[edge] = Math.max(sources[edge], targets[edge]);
      sources[edge] = smallerEnd;
    }
    TestSnapshot snapshot = TestSnapshots.createSnapshot(graph, 7, 60, 1);
    assertThat(loadGraphs(snapshot, 3, 8).getFirst().graph()).isNull();
    TestJobs.runAndVerifyJob(graph, snapshot, new long[] {1, 2, 3, 4}, 3, 0, 1);
  }

  @Test
  void delegatesLongPathsToSeparateSearches() {
    LongArrayList triples = new LongArrayList();
    for (int vertex = 1; vertex < 200; vertex++) {
      triples.addAll(LongArrayList.of(vertex, vertex + 1, 1, vertex, 0, vertex == 1 ? 1 : 1000));
      triples.addAll(LongArrayList.of(vertex, 1000, vertex == 1 ? 1 : 1000));
    }
    TestGraph graph = TestGraph.fromTriples(false, triples.toLongArray());
    // Two thirds of the edges touch a hub, but those are pruned.
    TestSnapshot snapshot = TestSnapshots.createSnapshot(graph, 25, 60, 2);
    LandmarkPruning.Result result = loadGraphs(snapshot, 3, 8).getFirst();
    assertThat(result.work().relaxationCount()).isPositive();
    assertThat(result.graph()).isNull();
    assertThat(loadGraphs(snapshot, 3, 8).getFirst().work()).isEqualTo(WorkCounters.ZERO);
  }

  private static List<LandmarkPruning.Result> loadGraphs(
      TestSnapshot snapshot, int workerCount, int sourceCount) {
    return TestWorkers.runWorkers(
        workerCount,
        1,
        new MemoryArtifact(),
        worker ->
            LandmarkPruning.loadGraph(worker, snapshot.assignCells(workerCount), sourceCount));
  }

  /** Returns a graph with skewed degrees, zero weights, pendant paths and detached components. */
  private static TestGraph createSmallWorld(long seed, long maxWeight, boolean directed) {
    return createSmallWorld(seed, maxWeight, VERTEX_COUNT, directed);
  }

  private static TestGraph createSmallWorld(
      long seed, long maxWeight, int vertexCount, boolean directed) {
    SplittableRandom random = new SplittableRandom(seed);
    LongArrayList triples = new LongArrayList();
    for (int edge = 0; edge < 12 * vertexCount; edge++) {
      triples.add(random.nextInt(1 + random.nextInt(1 + random.nextInt(vertexCount))));
      triples.add(random.nextInt(vertexCount));
      triples.add(random.nextInt(400) == 0 ? 0 : 1 + random.nextLong(maxWeight));
    }
    for (int vertex = vertexCount; vertex < vertexCount + 80; vertex++) {
      boolean startsPath = vertex % 4 == 0;
      if (!startsPath || vertex < vertexCount + 60) {
        int neighbor = startsPath ? random.nextInt(vertexCount) : vertex - 1;
        // In a directed graph every other path leads inwards.
        boolean isInward = directed && vertex % 8 < 4;
        triples.add(isInward ? vertex : neighbor);
        triples.add(isInward ? neighbor : vertex);
        triples.add(random.nextLong(maxWeight + 1));
      }
    }
    return TestGraph.fromTriples(directed, triples.toLongArray());
  }
}
