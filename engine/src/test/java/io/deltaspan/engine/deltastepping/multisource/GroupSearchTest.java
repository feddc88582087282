package io.deltaspan.engine.deltastepping.multisource;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.TestSnapshots;
import io.deltaspan.engine.TestSnapshots.TestSnapshot;
import io.deltaspan.engine.batch.SourceBatchOutput;
import io.deltaspan.engine.batch.SourceBatchRequest;
import io.deltaspan.engine.deltastepping.SearchOptions;
import io.deltaspan.engine.deltastepping.TestJobs;
import io.deltaspan.engine.deltastepping.multisource.rows.GroupArcs;
import io.deltaspan.engine.deltastepping.single.PlainBatchWriter;
import io.deltaspan.engine.hierarchy.ChildJvm;
import io.deltaspan.engine.strategy.CollectiveStrategy;
import io.deltaspan.ingest.partition.PartitionOptions;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Optimization;
import io.deltaspan.runtime.WorkCounters;
import io.deltaspan.tables.generate.GraphGenerator;
import io.deltaspan.testing.MemoryArtifact;
import io.deltaspan.testing.SequentialDijkstra;
import io.deltaspan.testing.TestGraph;
import io.deltaspan.testing.TestWorkers;
import java.util.EnumSet;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the search of rows in groups with sequential Dijkstra. */
@Tag("slow")
class GroupSearchTest {
  static LongStream listSeeds() {
    return TestSnapshots.listSeeds();
  }

  /** Also scans at barriers, and has blocks of 1 to 64 lanes. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void matchesDijkstra(long seed) {
    verifyRandomLattice(seed, new int[] {2, 8, 8, 16, 64}[(int) (seed % 5)]);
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
      for (int seed = 0; seed < 4; seed++) {
        verifyRandomLattice(seed, seed % 2 == 0 ? 8 : 16);
      }
      System.out.println("checked");
    }
  }

  /** The path's last sum lies just below, at and above the saturation of 32-bit lanes. */
  @ParameterizedTest
  @ValueSource(longs = {-2, -1, 0, 1, 2})
  void widensLanesThatSaturateWithinAGroup(long excess) {
    long total = Integer.MAX_VALUE - 1 + excess;
    int arcCount = (int) Math.ceilDiv(total, GroupArcs.MAX_WEIGHT);
    long[] triples =
        LongStream.range(0, arcCount)
            .flatMap(
                vertex ->
                    LongStream.of(
                        vertex,
                        vertex + 1,
                        Math.min(GroupArcs.MAX_WEIGHT, total - vertex * GroupArcs.MAX_WEIGHT)))
            .toArray();
    TestGraph graph = TestGraph.fromTriples(false, triples);
    TestSnapshot snapshot = TestSnapshots.createSnapshot(graph, 1, TestSnapshots.NO_HUBS, 0);

    for (int laneCount : new int[] {8, 16}) {
      verifySearch(
          graph, snapshot, LongStream.range(0, 16).toArray(), 1, laneCount, 0, same -> same);
    }
  }

  /**
   * The cells take 67 bytes per vertex, their graph 57, and a block 65 or 33. The first budget
   * reads each cell once, and the next two read some again. Then separate searches take over.
   */
  @ParameterizedTest
  @CsvSource({"250, true", "135, true", "115, true", "90, false"})
  void degradesByStepsAsTheBudgetFalls(int bytesPerVertex, boolean expected) {
    GraphGenerator generator = GraphGenerator.create("transport", 16, 3);
    TestGraph graph = TestJobs.generateGraph(generator);
    TestSnapshot snapshot = TestJobs.partitionGraph(graph, new PartitionOptions(100, 2100));
    long[] sourceIds = generator.drawDepots(9);
    SourceBatchRequest request =
        new SourceBatchRequest(TestJobs.findAddresses(snapshot, sourceIds), 0, null, 0);
    CollectiveStrategy.Input input = TestJobs.createInput(snapshot.assignCells(1));
    MemoryArtifact batch = new MemoryArtifact();

    Optional<SourceBatchOutput> output =
        TestWorkers.runWorkers(
                1,
                0,
                bytesPerVertex * snapshot.layout().vertexCount(),
                batch,
                worker -> new MultiSourceStrategy().runBatch(worker, input, request))
            .getFirst();

    assertThat(output.isPresent()).isEqualTo(expected);
    output.ifPresent(
        stored ->
            TestJobs.verifyBatch(
                new SequentialDijkstra(graph), snapshot, sourceIds, batch, stored));
  }

  @Test
  void scansAnArcLessOftenThanOncePerLane() {
    GraphGenerator generator = GraphGenerator.create("transport", 14, 3);
    TestGraph graph = TestJobs.generateGraph(generator);
    TestSnapshot snapshot = TestJobs.partitionGraph(graph, new PartitionOptions(0, 1100));

    WorkCounters counters =
        verifySearch(graph, snapshot, generator.drawDepots(128), 4, 16, 0, same -> same);

    assertThat(counters.reachedArcCount())
        .isBetween(
            16L * graph.edges().getEdgeCount() - 100L, 16L * graph.edges().getEdgeCount() + 1000L);
    assertThat(counters.superstepCount()).isLessThan(160);
    assertThat(counters.relaxationCount()).isLessThan(11 * counters.reachedArcCount());
    assertThat(counters.busiestWork()).isLessThan(1.5 * counters.meanWork());
  }

  /**
   * The lattice has gaps, ties, weights of zero, weights around the limit of an inner arc, long
   * arcs, and up to 70 hubs. With the largest weights its distances exceed 32 bits.
   */
  private static void verifyRandomLattice(long seed, int laneCount) {
    SplittableRandom random = new SplittableRandom(seed);
    int side = random.nextInt(30, 50);
    boolean isDirected = random.nextBoolean();
    long maxWeight = new long[] {3, 1000, 1 << 20, GroupArcs.MAX_WEIGHT}[(int) (seed % 4)];
    LongSupplier weights =
        () ->
            switch (random.nextInt(40)) {
              case 0 -> 0;
              case 1 -> GroupArcs.MAX_WEIGHT + random.nextLong(2);
              default -> maxWeight - random.nextLong(maxWeight / 2 + 1);
            };
    LongStream.Builder triples = LongStream.builder();
    for (int vertex = 0; vertex < side * side; vertex++) {
      for (int step : new int[] {1, side, -1, -side}) {
        int target = vertex + step;
        boolean isNeighbor = target >= 0 && (Math.abs(step) > 1 || target / side == vertex / side);
        if (isNeighbor && random.nextInt(5) > 0) {
          triples.add(vertex).add(target).add(weights.getAsLong());
        }
      }
    }
    int hubCount = new int[] {0, 3, 70}[random.nextInt(3)];
    for (int arc = 0; arc < 14 * hubCount; arc++) {
      long[] ends = {10_000 + arc % hubCount, random.nextInt(side * side)};
      int tail = random.nextInt(2);
      triples.add(ends[tail]).add(ends[1 - tail]).add(20 * maxWeight + weights.getAsLong());
    }
    triples.add(0).add((long) side * side - 1).add(1L << random.nextInt(40));
    TestGraph graph = TestGraph.fromTriples(isDirected, triples.build().toArray());
    TestSnapshot snapshot = TestJobs.partitionGraph(graph, new PartitionOptions(12, 700));

    verifySearch(
        graph,
        snapshot,
        graph.drawVertexIds(new int[] {1, 6, 37, 70}[random.nextInt(4)], random),
        1 + random.nextInt(3),
        laneCount,
        seed,
        exchange -> new DelayedExchange(exchange, seed));
  }

  private static WorkCounters verifySearch(
      TestGraph graph,
      TestSnapshot snapshot,
      long[] sourceIds,
      int workerCount,
      int laneCount,
      long seed,
      UnaryOperator<Exchange> decorator) {
    AssignedSnapshot assigned = snapshot.assignCells(workerCount);
    MemoryArtifact batch = new MemoryArtifact();
    long[] addresses = TestJobs.findAddresses(snapshot, sourceIds);
    SourceBatchOutput output =
        TestWorkers.runWorkers(
                workerCount,
                seed,
                batch,
                worker -> {
                  Exchange exchange = decorator.apply(worker.getExchange());
                  MultiSourceGraph rows =
                      MultiSourceGraph.buildForSnapshot(exchange, assigned, Long.MAX_VALUE)
                          .orElseThrow();
                  assertThat(rows.getKind()).isEqualTo(MultiSourceGraph.Kind.GROUPS);
                  MultiSourceSearch search =
                      MultiSourceSearch.startAtVertices(
                          exchange, rows, graph.weightFormat(), addresses);
                  search.setLaneCount(laneCount);
                  if (exchange instanceof DelayedExchange) {
                    search.setOptions(new SearchOptions(0, EnumSet.allOf(Optimization.class), 1));
                  }
                  PlainBatchWriter writer =
                      new PlainBatchWriter(worker, graph.weightFormat(), addresses);
                  return writer.collectOutput(
                      search
                          .streamBlocks(
                              Long.MAX_VALUE,
                              block -> block.visitColumns(writer::appendColumn, exchange),
                              _ -> {})
                          .orElseThrow());
                })
            .getFirst();
    assertThat(output.sources()).hasSameSizeAs(sourceIds);
    TestJobs.verifyBatch(new SequentialDijkstra(graph), snapshot, sourceIds, batch, output);
    return output.counters();
  }
}
