package io.deltaspan.engine.deltastepping.landmark;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.engine.TestSnapshots;
import io.deltaspan.engine.TestSnapshots.TestSnapshot;
import io.deltaspan.engine.deltastepping.TestJobs;
import io.deltaspan.testing.MemoryArtifact;
import io.deltaspan.testing.RandomGraphs;
import io.deltaspan.testing.TestGraph;
import io.deltaspan.testing.TestWorkers;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Lanes on sparse directed graphs, where many vertices do not reach the landmark, are not reached
 * from it, or both. Every vertex is a source.
 */
class DirectedLandmarkPropertyTest {
  private static final int WORKER_COUNT = 3;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void matchesDijkstraWithManyDetachedVertices(boolean twoWay) {
    long[] seeds = TestSnapshots.listSeeds().filter(seed -> seed % 5 == 0).toArray();
    int laneRunCount = 0;
    for (long seed : seeds) {
      TestGraph graph = createGraph(new SplittableRandom(seed), twoWay);
      TestSnapshot snapshot = TestSnapshots.createSnapshot(graph, 6, 9, 2 * seed + 1);
      TestJobs.runAndVerifyJob(graph, snapshot, graph.listVertexIds(), WORKER_COUNT, 0, seed);
      LandmarkPruning.Result cached =
          TestWorkers.runWorkers(
                  WORKER_COUNT,
                  0,
                  new MemoryArtifact(),
                  worker ->
                      LandmarkPruning.loadGraph(worker, snapshot.assignCells(WORKER_COUNT), 1))
              .getFirst();
      laneRunCount += cached.graph() == null ? 0 : 1;
    }
    assertThat(laneRunCount).isGreaterThan(seeds.length / 2);
  }

  private static TestGraph createGraph(SplittableRandom random, boolean twoWay) {
    int vertexCount = random.nextInt(60, 140);
    long weightBound = 2L << (random.nextInt(3) * random.nextInt(25));
    LongStream.Builder triples = LongStream.builder();
    for (int edge = 0; edge < 5 * vertexCount / 2; edge++) {
      triples.add(random.nextInt(1 + random.nextInt(vertexCount)));
      triples.add(random.nextInt(1 + random.nextInt(vertexCount)));
      triples.add(random.nextLong(weightBound));
    }
    TestGraph graph = TestGraph.fromTriples(true, triples.build().toArray());
    return twoWay
        ? new TestGraph(
            RandomGraphs.drawDirections(random, graph.edges()), true, graph.weightFormat())
        : graph;
  }
}
