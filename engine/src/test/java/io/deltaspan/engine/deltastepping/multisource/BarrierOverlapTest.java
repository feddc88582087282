package io.deltaspan.engine.deltastepping.multisource;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.TestSnapshots;
import io.deltaspan.engine.TestSnapshots.TestSnapshot;
import io.deltaspan.engine.batch.SourceBatchOutput;
import io.deltaspan.engine.deltastepping.SearchOptions;
import io.deltaspan.engine.deltastepping.TestJobs;
import io.deltaspan.engine.deltastepping.single.PlainBatchWriter;
import io.deltaspan.engine.graph.GraphShape;
import io.deltaspan.engine.graph.SearchGraph;
import io.deltaspan.ingest.partition.PartitionOptions;
import io.deltaspan.runtime.Optimization;
import io.deltaspan.runtime.WorkCounters;
import io.deltaspan.tables.generate.GraphGenerator;
import io.deltaspan.testing.MemoryArtifact;
import io.deltaspan.testing.RandomGraphs;
import io.deltaspan.testing.SequentialDijkstra;
import io.deltaspan.testing.TestGraph;
import io.deltaspan.testing.TestWorkers;
import java.util.EnumSet;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares searches that scan while they wait at barriers with sequential Dijkstra. */
class BarrierOverlapTest {
  static LongStream listSeeds() {
    return TestSnapshots.listSeeds();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void matchesDijkstra(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    TestGraph graph = RandomGraphs.createMixedGraph(seed, 400);
    int hubDegree = random.nextBoolean() ? 10 : TestSnapshots.NO_HUBS;
    TestSnapshot snapshot =
        TestSnapshots.createSnapshot(graph, 2 + random.nextInt(7), hubDegree, seed);

    verifySearch(graph, snapshot, 2 + random.nextInt(3), seed, 1);
  }

  @Test
  void scansAtBarriersOnlyIfTheGraphExceedsManyBudgets() {
    TestGraph graph = TestJobs.generateGraph(GraphGenerator.create("transport", 13, 3));
    TestSnapshot snapshot = TestJobs.partitionGraph(graph, new PartitionOptions(0, 600));

    assertThat(verifySearch(graph, snapshot, 4, 1, 2000))
        .isGreaterThan(graph.edges().getEdgeCount());
    assertThat(verifySearch(graph, snapshot, 4, 1, 20_000)).isZero();
  }

  /** Passes nine blocks through a smaller window, and returns the arcs scanned at barriers. */
  private static long verifySearch(
      TestGraph graph, TestSnapshot snapshot, int workerCount, long seed, long minArcBudget) {
    long[] sourceIds = graph.drawVertexIds(70, new SplittableRandom(seed));
    AssignedSnapshot assigned = snapshot.assignCells(workerCount);
    MemoryArtifact batch = new MemoryArtifact();
    LongAdder idleWork = new LongAdder();
    long[] addresses = TestJobs.findAddresses(snapshot, sourceIds);
    SourceBatchOutput output =
        TestWorkers.runWorkers(
                workerCount,
                seed,
                batch,
                worker -> {
                  DelayedExchange exchange = new DelayedExchange(worker.getExchange(), seed);
                  MultiSourceGraph rows =
                      MultiSourceGraph.build(
                          exchange,
                          assigned.rankOfCell(),
                          SearchGraph.loadOwned(exchange, assigned),
                          GraphShape.countWords(snapshot.layout()),
                          null);
                  MultiSourceSearch search =
                      MultiSourceSearch.startAtVertices(
                          exchange, rows, graph.weightFormat(), addresses);
                  search.setLaneCount(8);
                  search.setOptions(
                      new SearchOptions(0, EnumSet.allOf(Optimization.class), minArcBudget));
                  PlainBatchWriter writer =
                      new PlainBatchWriter(worker, graph.weightFormat(), addresses);
                  WorkCounters work =
                      search
                          .streamBlocks(
                              Long.MAX_VALUE,
                              block -> block.visitColumns(writer::appendColumn, exchange),
                              _ -> {})
                          .orElseThrow();
                  idleWork.add(exchange.idleWork);
                  return writer.collectOutput(work);
                })
            .getFirst();
    TestJobs.verifyBatch(new SequentialDijkstra(graph), snapshot, sourceIds, batch, output);
    return idleWork.sum();
  }
}
