package io.deltaspan.engine.deltastepping.multisource;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.engine.TestSnapshots.TestSnapshot;
import io.deltaspan.engine.batch.SourceBatchOutput;
import io.deltaspan.engine.batch.SourceBatchRequest;
import io.deltaspan.engine.deltastepping.TestJobs;
import io.deltaspan.engine.deltastepping.landmark.LandmarkStrategy;
import io.deltaspan.engine.strategy.CollectiveStrategy;
import io.deltaspan.ingest.partition.PartitionOptions;
import io.deltaspan.tables.generate.GraphGenerator;
import io.deltaspan.testing.MemoryArtifact;
import io.deltaspan.testing.SequentialDijkstra;
import io.deltaspan.testing.TestGraph;
import io.deltaspan.testing.TestWorkers;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MultiSourceBatchTest {
  /** Incompressible columns would allow fewer than {@code minWidth} of the 700 sources. */
  @ParameterizedTest
  @CsvSource({"attachment, 2, 2000000, 384, 64", "transport, 4, 600000, 96, 16"})
  void takesBlocksWhileTheirMeasuredColumnsFit(
      String model, int workerCount, long budgetBytes, int minWidth, int laneCount) {
    TestGraph graph = TestJobs.generateGraph(GraphGenerator.create(model, 12, 3));
    TestSnapshot snapshot = TestJobs.partitionGraph(graph, new PartitionOptions(40, 400));
    SequentialDijkstra oracle = new SequentialDijkstra(graph);
    long[] sourceIds =
        Arrays.stream(graph.drawVertexIds(700, new SplittableRandom(1)))
            .boxed()
            .sorted(Comparator.comparing(snapshot.addresses()::get))
            .mapToLong(id -> id)
            .toArray();
    SourceBatchRequest request =
        new SourceBatchRequest(TestJobs.findAddresses(snapshot, sourceIds), 0, null, 0);
    CollectiveStrategy strategy =
        model.equals("transport") ? new MultiSourceStrategy() : new LandmarkStrategy();
    CollectiveStrategy.Input input = TestJobs.createInput(snapshot.assignCells(workerCount));

    MemoryArtifact batch = new MemoryArtifact();

    SourceBatchOutput output =
        TestWorkers.runWorkers(
                workerCount,
                1,
                budgetBytes,
                batch,
                worker -> strategy.runBatch(worker, input, request).orElseThrow())
            .getFirst();

    assertThat(output.sources().size()).isBetween(minWidth, 699);
    assertThat(output.sources().size() % laneCount).isZero();
    assertThat(batch.listPartIds().stream().mapToLong(id -> batch.readPart(id).length).sum())
        .isLessThan(workerCount * budgetBytes / 2);
    TestJobs.verifyBatch(oracle, snapshot, sourceIds, batch, output);
  }

  @ParameterizedTest
  @CsvSource({"48, 40, 11, 199", "48, 40, 44, 49", "48, 40, 230, 48"})
  void startsOnlyTheSourcesThatEndWithinABatchsTime(
      int startedCount, double searchedCount, int elapsedSeconds, long expected) {
    long elapsedNanos = Duration.ofSeconds(elapsedSeconds).toNanos();

    assertThat(MultiSourceBatch.findTimeLimit(startedCount, searchedCount, elapsedNanos))
        .isEqualTo(expected);
  }
}
