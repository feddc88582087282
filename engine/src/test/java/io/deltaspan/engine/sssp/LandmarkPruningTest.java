package io.deltaspan.engine.sssp;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.engine.MemoryArtifact;
import io.deltaspan.engine.TestSnapshots;
import io.deltaspan.engine.TestSnapshots.TestSnapshot;
import io.deltaspan.engine.TestWorkers;
import io.deltaspan.engine.WorkCounters;
import io.deltaspan.testing.TestGraph;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LandmarkPruningTest {
  private static final int SOURCE_COUNT = 8;

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 255})
  void preservesDistancesWithTiesZerosAndSeveralComponents(int maxWeight) {
    TestGraph graph = createSmallWorld(maxWeight, false);
    TestSnapshot snapshot = TestSnapshots.createSnapshot(graph, 7, 60, 1);
    long[] sourceIds = Arrays.stream(graph.listVertexIds()).filter(id -> id % 50 == 49).toArray();
    TestJobs.runAndVerifyJob(graph, snapshot, sourceIds, 3, 0, maxWeight);
    // Another assignment, with the cached graphs.
    TestJobs.runAndVerifyJob(graph, snapshot, sourceIds, 9, 0, 0);
  }

  @Test
  void removesMostArcsOnceAndCachesTheResult() {
    TestSnapshot snapshot = TestSnapshots.createSnapshot(createSmallWorld(255, false), 7, 60, 1);
    List<LandmarkPruning.Result> first = loadGraphs(snapshot, SOURCE_COUNT);
    List<LandmarkPruning.Result> second = loadGraphs(snapshot, SOURCE_COUNT);
    assertThat(countArcs(first)).isLessThan(countArcs(loadGraphs(snapshot, 1)) / 2);
    assertThat(first.getFirst().work().relaxationCount()).isPositive();
    assertThat(countArcs(second)).isEqualTo(countArcs(first));
    assertThat(second.getFirst().work()).isEqualTo(WorkCounters.ZERO);
  }

  @Test
  void keepsAllArcsOfDirectedGraph() {
    TestSnapshot snapshot = TestSnapshots.createSnapshot(createSmallWorld(255, true), 7, 60, 1);
    assertThat(countArcs(loadGraphs(snapshot, SOURCE_COUNT)))
        .isEqualTo(countArcs(loadGraphs(snapshot, 1)));
  }

  private static List<LandmarkPruning.Result> loadGraphs(TestSnapshot snapshot, int sourceCount) {
    return TestWorkers.runWorkers(
        3,
        1,
        new MemoryArtifact(),
        worker ->
            LandmarkPruning.loadGraphs(worker.getExchange(), snapshot.assignCells(3), sourceCount));
  }

  private static int countArcs(List<LandmarkPruning.Result> results) {
    return results.stream()
        .flatMap(result -> result.graphs().stream())
        .mapToInt(SearchGraph::getArcCount)
        .sum();
  }

  /** Returns a graph with skewed degrees on ids below 1000, and a small separate component. */
  private static TestGraph createSmallWorld(int maxWeight, boolean directed) {
    SplittableRandom random = new SplittableRandom(maxWeight);
    LongArrayList triples = LongArrayList.of(1049, 1050, 7, 1050, 1051, 200);
    for (int edge = 0; edge < 12_000; edge++) {
      triples.add(random.nextInt(1 + random.nextInt(1 + random.nextInt(1000))));
      triples.add(random.nextInt(1000));
      triples.add(random.nextInt(20 * maxWeight) == 0 ? 0 : 1 + random.nextInt(maxWeight));
    }
    return TestGraph.fromTriples(directed, triples.toLongArray());
  }
}
