package io.deltaspan.engine.deltastepping.multisource;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.common.ByteWriter;
import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.TestSnapshots.TestSnapshot;
import io.deltaspan.engine.batch.SourceBatchOutput;
import io.deltaspan.engine.batch.SourceBatchRequest;
import io.deltaspan.engine.batch.SourceTotals;
import io.deltaspan.engine.deltastepping.TestJobs;
import io.deltaspan.engine.deltastepping.landmark.LandmarkStrategy;
import io.deltaspan.engine.graph.SearchGraph;
import io.deltaspan.engine.strategy.CollectiveStrategy;
import io.deltaspan.ingest.partition.PartitionOptions;
import io.deltaspan.runtime.DiscardingWorker;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.WorkCounters;
import io.deltaspan.tables.generate.GraphGenerator;
import io.deltaspan.testing.MemoryArtifact;
import io.deltaspan.testing.SequentialDijkstra;
import io.deltaspan.testing.TestGraph;
import io.deltaspan.testing.TestWorkers;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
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

  /**
   * Each worker has a cache of its own. A graph is built if its cells are read. The first change
   * moves one cell, the second takes half of a worker's cells, and then a cache is replaced by one
   * of another build.
   */
  @Test
  void reusesTheGraphOfAnEarlierAssignmentUnlessItOverloadsAWorker() {
    GraphGenerator generator = GraphGenerator.create("transport", 13, 3);
    TestGraph graph = TestJobs.generateGraph(generator);
    TestSnapshot snapshot = TestJobs.partitionGraph(graph, new PartitionOptions(0, 300));
    int[] even = snapshot.assignCells(2).rankOfCell();
    int[] moved = even.clone();
    moved[0] = 1;
    int[] uneven = IntStream.range(0, even.length).map(cell -> Math.min(1, cell % 4)).toArray();
    List<MemoryArtifact> caches = List.of(copyParts(snapshot), copyParts(snapshot));
    List<MemoryArtifact> others = List.of(copyParts(snapshot), copyParts(snapshot));

    assertThat(verifyAssignment(graph, snapshot, even, caches)).isTrue();
    assertThat(verifyAssignment(graph, snapshot, moved, caches)).isFalse();
    assertThat(verifyAssignment(graph, snapshot, uneven, caches)).isTrue();
    assertThat(verifyAssignment(graph, snapshot, moved, others)).isTrue();
    assertThat(verifyAssignment(graph, snapshot, even, List.of(caches.get(0), others.get(1))))
        .isTrue();
    assertThat(verifyAssignment(graph, snapshot, even, List.of(caches.get(0), copyParts(snapshot))))
        .isTrue();
  }

  /** The previous batch took 110 s for 80 sources, so only 40 would fit a batch's time. */
  @ParameterizedTest
  @CsvSource({"200, 16, 32", "320, 16, 32", "800, 16, 80", "800, 64, 64"})
  void keepsBlocksInFlightOnManyWorkersAfterASlowBatch(
      int workerCount, int laneCount, int expectedWidth) {
    Exchange exchange =
        new Exchange() {
          @Override
          public int getRank() {
            return 0;
          }

          @Override
          public int getWorkerCount() {
            return workerCount;
          }

          // All workers have the same operand, which a minimum returns.
          @Override
          public long[] runSuperstep(
              Function<Outbox, long[]> producer, FrameHandler handler, Reducer reducer) {
            return producer.apply(_ -> new ByteWriter());
          }

          @Override
          public void checkAborted() {}

          @Override
          public Counters getCounters() {
            return new Counters(0, 0, 0, 0);
          }
        };
    SourceBatchOutput previous =
        new SourceBatchOutput(
            Collections.nCopies(80, new SourceTotals(1, 0, BigDecimal.ZERO)), WorkCounters.ZERO);

    MultiSourceBatch batch =
        new MultiSourceBatch(
            new DiscardingWorker(exchange, 1L << 30),
            new SourceBatchRequest(new long[420], 0, previous, 110_000),
            laneCount,
            0,
            new int[] {2100},
            1e9,
            true);

    assertThat(batch.maxWidth).isEqualTo(expectedWidth);
  }

  private static MemoryArtifact copyParts(TestSnapshot snapshot) {
    MemoryArtifact copy = new MemoryArtifact();
    snapshot.parts().listPartIds().forEach(id -> copy.writePart(id, snapshot.parts().readPart(id)));
    return copy;
  }

  /** Returns whether the batch has read the snapshot. Its budget holds no copy of the graph. */
  private static boolean verifyAssignment(
      TestGraph graph, TestSnapshot snapshot, int[] rankOfCell, List<MemoryArtifact> caches) {
    long[] sourceIds = graph.drawVertexIds(16, new SplittableRandom(1));
    SourceBatchRequest request =
        new SourceBatchRequest(TestJobs.findAddresses(snapshot, sourceIds), 0, null, 0);
    MemoryArtifact batch = new MemoryArtifact();
    SourceBatchOutput output =
        TestWorkers.runWorkers(
                caches.size(),
                1,
                160 * snapshot.layout().vertexCount(),
                batch,
                worker -> {
                  MemoryArtifact parts = caches.get(worker.getExchange().getRank());
                  AssignedSnapshot assigned =
                      new AssignedSnapshot(snapshot.layout(), parts, rankOfCell);
                  return new MultiSourceStrategy()
                      .runBatch(worker, TestJobs.createInput(assigned), request)
                      .orElseThrow();
                })
            .getFirst();
    assertThat(output.sources()).hasSameSizeAs(sourceIds);
    TestJobs.verifyBatch(new SequentialDijkstra(graph), snapshot, sourceIds, batch, output);
    return caches.stream().mapToInt(cache -> cache.takeReadBytes().size()).sum() > 0;
  }

  /** These lanes scan an arc more often than predicted, which must not count as more sources. */
  @Test
  void measuresTheSearchedSourcesByTheFinishedBlocks() {
    GraphGenerator generator = GraphGenerator.create("transport", 13, 3);
    TestSnapshot snapshot =
        TestJobs.partitionGraph(TestJobs.generateGraph(generator), new PartitionOptions(0, 9000));
    AssignedSnapshot assigned = snapshot.assignCells(1);
    Exchange exchange = new SingleWorkerExchange(() -> {});
    MultiSourceSearch search =
        MultiSourceSearch.startAtVertices(
            exchange,
            MultiSourceGraph.mergeCells(SearchGraph.loadOwned(exchange, assigned)),
            snapshot.layout().weightFormat(),
            TestJobs.findAddresses(snapshot, generator.drawDepots(64)));
    List<Double> searchedCounts = new ArrayList<>();
    List<Double> shares = new ArrayList<>();
    search.setLimiter(
        (_, _, searchedCount, _) -> {
          searchedCounts.add(searchedCount);
          return Long.MAX_VALUE;
        });

    assertThat(search.streamBlocks(Long.MAX_VALUE, _ -> {}, shares::add)).isPresent();

    assertThat(searchedCounts).containsExactly(16.0, 32.0, 48.0);
    assertThat(shares).isSorted().contains(0.25, 0.5, 0.75, 1.0);
  }

  @ParameterizedTest
  @CsvSource({
    "48, 40, 0, 11, 199",
    "48, 40, 0, 44, 49",
    "48, 40, 0, 230, 48",
    "48, 40, 11, 11, 159"
  })
  void startsOnlyTheSourcesThatEndWithinABatchsTime(
      int startedCount, double searchedCount, int setupSeconds, int elapsedSeconds, long expected) {
    long elapsedNanos = Duration.ofSeconds(elapsedSeconds).toNanos();

    assertThat(
            MultiSourceBatch.findTimeLimit(
                startedCount,
                searchedCount,
                Duration.ofSeconds(setupSeconds).toNanos(),
                elapsedNanos))
        .isEqualTo(expected);
  }
}
