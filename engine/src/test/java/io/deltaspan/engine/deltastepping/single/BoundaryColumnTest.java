package io.deltaspan.engine.deltastepping.single;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.engine.TestSnapshots.TestSnapshot;
import io.deltaspan.engine.batch.SourceBatchRequest;
import io.deltaspan.engine.deltastepping.TestJobs;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.result.SourceBatchPart;
import io.deltaspan.ingest.partition.PartitionOptions;
import io.deltaspan.testing.MemoryArtifact;
import io.deltaspan.testing.TestGraph;
import io.deltaspan.testing.TestWorkers;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BoundaryColumnTest {
  private static final int SIDE_LENGTH = 60;
  private static final int VERTEX_COUNT = SIDE_LENGTH * SIDE_LENGTH;

  /**
   * Covers one-way edges, unreachable vertices, zero weights, hubs and absorbed float64 weights.
   */
  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2, 3, 4, 5, 6, 7})
  void restoresAllDistancesFromFewStoredValues(long seed) {
    TestGraph graph = createGrid(seed, seed % 2 == 0, seed % 4 >= 2);
    TestSnapshot snapshot = TestJobs.partitionGraph(graph, new PartitionOptions(50, 1000));
    assertThat(snapshot.layout().hubCount()).isEqualTo(2);
    long[] vertexIds = graph.listVertexIds();
    long[] sourceIds =
        LongStream.concat(
                LongStream.of(VERTEX_COUNT),
                new SplittableRandom(seed)
                    .ints(20, 0, vertexIds.length)
                    .mapToLong(i -> vertexIds[i]))
            .toArray();
    TestJobs.runAndVerifyJob(graph, snapshot, sourceIds, 3, 0, seed);

    MemoryArtifact batch = new MemoryArtifact();
    SourceBatchRequest request =
        new SourceBatchRequest(TestJobs.findAddresses(snapshot, sourceIds), 0, null, 0);
    TestWorkers.runWorkers(
        1, 0, batch, worker -> TestJobs.runPlainBatch(worker, snapshot.assignCells(1), request));
    assertThat(
            IntStream.range(0, snapshot.layout().countCells())
                .map(cell -> SourceBatchPart.readColumn(batch, cell, 0).distances().length)
                .sum())
        .isLessThan(VERTEX_COUNT / 4);
  }

  private static TestGraph createGrid(long seed, boolean directed, boolean float64) {
    SplittableRandom random = new SplittableRandom(seed);
    LongStream.Builder triples = LongStream.builder();
    for (int vertex = 0; vertex < VERTEX_COUNT; vertex++) {
      int right = (vertex + 1) % SIDE_LENGTH == 0 ? -1 : vertex + 1;
      int hub = vertex % 20 == 0 ? VERTEX_COUNT + random.nextInt(2) : -1;
      for (int neighbor : new int[] {right, vertex - SIDE_LENGTH, hub}) {
        for (int copy = 0; copy < 2 && neighbor >= 0; copy++) {
          double weight = random.nextInt(8) == 0 ? 0 : Math.pow(10, random.nextDouble(-9, 9));
          boolean reversed = random.nextBoolean();
          triples.add(reversed ? neighbor : vertex).add(reversed ? vertex : neighbor);
          triples.add(
              float64 ? Double.doubleToLongBits(weight) : (long) (1000 * Math.sqrt(weight)));
        }
      }
    }
    return new TestGraph(
        TestGraph.fromTriples(directed, triples.build().toArray()).edges(),
        directed,
        float64 ? WeightFormat.FLOAT64 : WeightFormat.INTEGER);
  }
}
