package io.deltaspan.engine.deltastepping.multisource;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.TestSnapshots;
import io.deltaspan.engine.TestSnapshots.TestSnapshot;
import io.deltaspan.engine.batch.SourceBatchOutput;
import io.deltaspan.engine.batch.SourceBatchRequest;
import io.deltaspan.engine.deltastepping.SearchOptions;
import io.deltaspan.engine.deltastepping.TestJobs;
import io.deltaspan.engine.deltastepping.multisource.rows.RowFormat;
import io.deltaspan.engine.deltastepping.single.CellTable;
import io.deltaspan.engine.graph.SearchGraph;
import io.deltaspan.engine.hierarchy.ChildJvm;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.ingest.partition.PartitionOptions;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.WorkCounters;
import io.deltaspan.tables.generate.GraphGenerator;
import io.deltaspan.testing.MemoryArtifact;
import io.deltaspan.testing.RandomGraphs;
import io.deltaspan.testing.SequentialDijkstra;
import io.deltaspan.testing.SkewedWorkload;
import io.deltaspan.testing.TestGraph;
import io.deltaspan.testing.TestWorkers;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the search with sources as lanes with sequential Dijkstra. */
@Tag("slow")
class MultiSourceSearchTest {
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
      for (int sourceCount : new int[] {6, 24, 100}) {
        long[] sourceIds = LongStream.range(0, sourceCount).map(index -> index % 6).toArray();
        verifyBatch(graph, snapshot, sourceIds, 3, total);
        verifySearch(graph, snapshot, sourceIds, 3, Long.MAX_VALUE, RowFormat.MAX_LANE_COUNT);
      }
    }
  }

  /** The distances exceed 16 bits after a few arcs, and with the larger factors 32 bits too. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void resumesRetainedBlocksWithWiderLanes(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    long maxWeight = 1L << new int[] {14, 17, 29, 32}[random.nextInt(4)];
    long[] triples = random.longs(3 * 300, 0, 150).toArray();
    for (int index = 2; index < triples.length; index += 3) {
      triples[index] = random.nextInt(10) == 0 ? 0 : random.nextLong(maxWeight);
    }
    TestGraph graph = TestGraph.fromTriples(random.nextBoolean(), triples);
    TestSnapshot snapshot = TestSnapshots.createSnapshot(graph, 1 + random.nextInt(5), 8, seed);
    long[] sourceIds = graph.drawVertexIds(70, random);
    int laneCount = random.nextBoolean() ? 16 : 64;

    runRetainedSearch(graph, snapshot, sourceIds, 1 + random.nextInt(3), laneCount);
  }

  /** The last tenth of the path is beyond 32 bits. A restart would scan the rest twice. */
  @Test
  void scansOnlyTheSaturatedRowsAgain() {
    long[] triples =
        LongStream.range(0, 1100)
            .flatMap(vertex -> LongStream.of(vertex, vertex + 1, Integer.MAX_VALUE / 1000))
            .toArray();
    TestGraph graph = TestGraph.fromTriples(true, triples);
    TestSnapshot snapshot = TestSnapshots.createSnapshot(graph, 1, TestSnapshots.NO_HUBS, 0);

    WorkCounters work = runRetainedSearch(graph, snapshot, new long[16], 1, 16);

    assertThat(work.relaxationCount()).isBetween(1100L, 1110L);
  }

  private static WorkCounters runRetainedSearch(
      TestGraph graph, TestSnapshot snapshot, long[] sourceIds, int workerCount, int laneCount) {
    AssignedSnapshot assigned = snapshot.assignCells(workerCount);
    long[][][] distances = new long[sourceIds.length][snapshot.layout().countCells()][];
    WorkCounters counters =
        TestWorkers.runWorkers(
                workerCount,
                0,
                new MemoryArtifact(),
                worker -> {
                  Exchange exchange = worker.getExchange();
                  MultiSourceSearch search =
                      createSearch(exchange, assigned, TestJobs.findAddresses(snapshot, sourceIds));
                  search.setLaneCount(laneCount);
                  WorkCounters work = search.runSearch(_ -> {});
                  for (int cell : assigned.getCellsOfRank(exchange.getRank())) {
                    for (int source = 0; source < sourceIds.length; source++) {
                      distances[source][cell] = new long[snapshot.addresses().size()];
                      search.takeRows(cell, source, 1, distances[source][cell]);
                    }
                  }
                  return work;
                })
            .getFirst();
    verifyDistances(graph, snapshot, sourceIds, distances);
    return counters;
  }

  private static void verifyDistances(
      TestGraph graph, TestSnapshot snapshot, long[] sourceIds, long[][][] distances) {
    SequentialDijkstra oracle = new SequentialDijkstra(graph);
    for (int source = 0; source < sourceIds.length; source++) {
      assertThat(TestJobs.selectDistances(snapshot, distances[source], oracle.getVertexIds()))
          .isEqualTo(oracle.computeDistances(sourceIds[source]));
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
        TestSnapshot snapshot = TestSnapshots.createSnapshot(graph, 3, 8, 0);
        verifyBatch(graph, snapshot, sourceIds, 2, 0);
        if (factor > 0) {
          verifySearch(graph, snapshot, sourceIds, 2, Long.MAX_VALUE, RowFormat.MAX_LANE_COUNT);
        }
      }
      verifyLongRows();
      System.out.println("checked");
    }

    /** One worker filters such rows. The sums need 32 bits, saturate them, and need two words. */
    private static void verifyLongRows() {
      SplittableRandom random = new SplittableRandom(1);
      for (long factor : new long[] {1, 1L << 27, 1L << 33, 0}) {
        long[] triples = new long[3 * 1500];
        for (int index = 0; index < triples.length; index += 3) {
          triples[index] = index < 300 ? 0 : random.nextInt(60);
          triples[index + 1] = index % 2 == 0 ? triples[index] + random.nextInt(1, 9) : index / 75;
          // The doubles differ mostly in their second word.
          triples[index + 2] =
              factor > 0
                  ? factor * random.nextInt(1, 15)
                  : Double.doubleToLongBits(random.nextInt(3) + 1e-7 * random.nextInt(1, 9));
        }
        TestGraph graph = TestGraph.fromTriples(true, triples);
        if (factor == 0) {
          graph = new TestGraph(graph.edges(), true, WeightFormat.FLOAT64).withExactSums();
          assertThat(graph.weightFormat().toDistanceLayout().getWordCount()).isEqualTo(2);
        }
        TestSnapshot snapshot = TestSnapshots.createSnapshot(graph, 2, TestSnapshots.NO_HUBS, 0);
        verifyBatch(graph, snapshot, graph.drawVertexIds(20, random), 1, 0);
      }
    }
  }

  /** The budgets hold several blocks, one block, and only narrower ones. */
  @ParameterizedTest
  @ValueSource(longs = {2_000_000, 700_000, 300_000})
  void passesBlocksThroughASmallWindow(long memoryBytes) {
    TestGraph graph = TestJobs.generateGraph(GraphGenerator.create("transport", 13, 3));
    TestSnapshot snapshot = TestJobs.partitionGraph(graph, new PartitionOptions(0, 1100));

    assertThat(
            verifySearch(
                graph,
                snapshot,
                graph.drawVertexIds(70, new SplittableRandom(1)),
                2,
                memoryBytes,
                16))
        .isPresent();
  }

  @ParameterizedTest
  @CsvSource({"random, 64, 6, 55", "transport, 16, 7, 105"})
  void scansAnArcFarLessOftenThanOncePerLane(
      String model, int laneCount, int maxScansPerArc, int maxSuperstepCount) {
    GraphGenerator generator = GraphGenerator.create(model, 14, 3);
    TestGraph graph = TestJobs.generateGraph(generator);
    TestSnapshot snapshot = TestJobs.partitionGraph(graph, new PartitionOptions(0, 1100));

    WorkCounters counters =
        verifySearch(graph, snapshot, generator.drawDepots(128), 4, Long.MAX_VALUE, laneCount)
            .orElseThrow();

    assertThat(counters.superstepCount()).isLessThan(maxSuperstepCount);
    assertThat(counters.relaxationCount()).isLessThan(maxScansPerArc * counters.reachedArcCount());
    assertThat(counters.busiestWork()).isLessThan(1.5 * counters.meanWork());
  }

  @ParameterizedTest
  @CsvSource({"LARGE_HUBS, 11", "MEDIUM_HUBS, 5"})
  void balancesTheScansOfHubs(SkewedWorkload workload, int maxScansPerArc) {
    TestGraph graph = workload.createGraph(160, 1);
    TestSnapshot snapshot =
        TestJobs.partitionGraph(graph, new PartitionOptions(PartitionOptions.AUTOMATIC, 800));

    WorkCounters counters =
        verifySearch(graph, snapshot, workload.drawDepots(160, 128, 1), 8, Long.MAX_VALUE, 16)
            .orElseThrow();

    assertThat(counters.relaxationCount()).isLessThan(maxScansPerArc * counters.reachedArcCount());
    assertThat(counters.busiestWork()).isLessThan(1.5 * counters.meanWork());
  }

  /** Random cells cut nearly every edge of a lattice, and a fixed Δ orders none of its rows. */
  @Test
  void givesUpIfLanesAreCorrectedTooOften() {
    TestGraph graph = SkewedWorkload.LOG_UNIFORM_WEIGHTS.createGraph(160, 1);
    TestSnapshot snapshot = TestSnapshots.createSnapshot(graph, 4, TestSnapshots.NO_HUBS, 1);
    AssignedSnapshot assigned = snapshot.assignCells(4);
    long[] addresses =
        TestJobs.findAddresses(snapshot, graph.drawVertexIds(16, new SplittableRandom(1)));

    assertThat(
            TestWorkers.runWorkers(
                4,
                0,
                new MemoryArtifact(),
                worker -> {
                  MultiSourceSearch search =
                      createSearch(worker.getExchange(), assigned, addresses);
                  search.setOptions(new SearchOptions(1L << 60, Set.of(), 1));
                  return search.streamBlocks(
                      Long.MAX_VALUE, _ -> fail("the block has finished"), _ -> {});
                }))
        .containsOnly(Optional.empty());
  }

  /** Rows with weights of 2^26 or more are not searched in groups, whose scans are cheaper. */
  @ParameterizedTest
  @CsvSource({"26, 9, true", "26, 10, false", "0, 28, true", "0, 29, false"})
  void declinesAfterABatchOfTooManyScans(int weightShift, int scansPerArc, boolean expected) {
    TestGraph graph = SkewedWorkload.UNIFORM.createGraph(20, 1);
    long[] weights = graph.edges().weights();
    Arrays.setAll(weights, edge -> weights[edge] << weightShift);
    TestSnapshot snapshot = TestSnapshots.createSnapshot(graph, 1, TestSnapshots.NO_HUBS, 0);
    SourceBatchOutput previous =
        new SourceBatchOutput(List.of(), WorkCounters.ZERO.withRelaxations(scansPerArc, 1));
    SourceBatchRequest request = new SourceBatchRequest(new long[16], 0, previous, 1);

    assertThat(
            TestWorkers.runWorkers(
                1,
                0,
                new MemoryArtifact(),
                worker ->
                    new MultiSourceStrategy()
                        .runBatch(worker, TestJobs.createInput(snapshot.assignCells(1)), request)
                        .isPresent()))
        .containsOnly(expected);
  }

  /** With enough memory each worker searches a copy, and sends only its columns. */
  @Test
  void replicatesAGraphWithoutLocalityIfItFits() {
    TestGraph graph = TestJobs.generateGraph(GraphGenerator.create("random", 13, 3));
    TestSnapshot snapshot = TestJobs.partitionGraph(graph, new PartitionOptions(0, 1100));
    long[] sourceIds = graph.drawVertexIds(128, new SplittableRandom(1));

    WorkCounters replicated = verifyBatch(graph, snapshot, sourceIds, 4, 0);

    assertThat(replicated.superstepCount()).isLessThan(20);
    assertThat(replicated.bytesSent())
        .isLessThan(2L * sourceIds.length * snapshot.layout().vertexCount());
  }

  @Test
  void declinesIfOneSourceExceedsTheMemory() {
    TestGraph graph = RandomGraphs.createGraph(5, 300);
    TestSnapshot snapshot = TestSnapshots.createSnapshot(graph, 3, 8, 1);

    assertThat(verifySearch(graph, snapshot, graph.listVertexIds(), 2, 1000, 16)).isEmpty();
  }

  private static MultiSourceSearch createSearch(
      Exchange exchange, AssignedSnapshot snapshot, long[] addresses) {
    MultiSourceGraph rows =
        MultiSourceGraph.build(
            exchange, snapshot.rankOfCell(), SearchGraph.loadOwned(exchange, snapshot), 1, null);
    return MultiSourceSearch.startAtVertices(
        exchange, rows, snapshot.layout().weightFormat(), addresses);
  }

  /** Runs the partitioned search, and compares each column that it yields with Dijkstra's. */
  private static Optional<WorkCounters> verifySearch(
      TestGraph graph,
      TestSnapshot snapshot,
      long[] sourceIds,
      int workerCount,
      long memoryBytes,
      int laneCount) {
    AssignedSnapshot assigned = snapshot.assignCells(workerCount);
    long[][][] distances = new long[sourceIds.length][snapshot.layout().countCells()][];
    Optional<WorkCounters> counters =
        TestWorkers.runWorkers(
                workerCount,
                0,
                new MemoryArtifact(),
                worker -> {
                  Exchange exchange = worker.getExchange();
                  MultiSourceSearch search =
                      createSearch(exchange, assigned, TestJobs.findAddresses(snapshot, sourceIds));
                  search.setLaneCount(laneCount);
                  CellTable.ResultConsumer consumer =
                      (source, cell, words) -> distances[source][cell.cellIndex()] = words.clone();
                  return search
                      .streamBlocks(
                          memoryBytes, block -> block.visitColumns(consumer, exchange), _ -> {})
                      .map(work -> work.add(WorkCounters.collectTraffic(exchange)));
                })
            .getFirst();
    counters.ifPresent(_ -> verifyDistances(graph, snapshot, sourceIds, distances));
    return counters;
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
    TestJobs.verifyBatch(new SequentialDijkstra(graph), snapshot, sourceIds, batch, output);
    return output.counters();
  }
}
