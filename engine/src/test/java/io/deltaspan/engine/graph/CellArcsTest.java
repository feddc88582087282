package io.deltaspan.engine.graph;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.engine.TestSnapshots;
import io.deltaspan.engine.TestSnapshots.TestSnapshot;
import io.deltaspan.engine.deltastepping.SearchOptions;
import io.deltaspan.engine.deltastepping.TestJobs;
import io.deltaspan.engine.deltastepping.single.CellTable;
import io.deltaspan.format.EdgeBatch;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.testing.MemoryArtifact;
import io.deltaspan.testing.RandomGraphs;
import io.deltaspan.testing.SequentialDijkstra;
import io.deltaspan.testing.TestGraph;
import io.deltaspan.testing.TestWorkers;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CellArcsTest {
  /** Searches the forward arcs first, so that a cache entry shared by both directions fails. */
  @Test
  void reverseArcsYieldTheDistancesToTheStart() {
    int asymmetricCount = 0;
    for (long seed = 0; seed < 60; seed++) {
      TestGraph graph = RandomGraphs.createGraph(seed, 100);
      SplittableRandom random = new SplittableRandom(seed);
      TestSnapshot snapshot =
          TestSnapshots.createSnapshot(graph, random.nextInt(1, 6), random.nextInt(3, 30), seed);
      EdgeBatch arcs = graph.splitTwoWayRows().edges();
      TestGraph reversed =
          new TestGraph(
              new EdgeBatch(arcs.targets(), arcs.sources(), arcs.weights(), arcs.edgeIds()),
              graph.directed(),
              graph.weightFormat());
      long startId = graph.drawVertexIds(1, random)[0];
      SequentialDijkstra oracle = new SequentialDijkstra(reversed);
      long[] vertexIds = oracle.getVertexIds();
      long[] outbound = searchCells(snapshot, startId, Direction.FORWARD, vertexIds);
      long[] inbound = searchCells(snapshot, startId, Direction.REVERSE, vertexIds);
      assertThat(inbound).as("seed %d", seed).isEqualTo(oracle.computeDistances(startId));
      asymmetricCount += Arrays.equals(inbound, outbound) ? 0 : 1;
    }
    assertThat(asymmetricCount).isGreaterThan(10);
  }

  private static long[] searchCells(
      TestSnapshot snapshot, long startId, Direction direction, long[] vertexIds) {
    SnapshotLayout layout = snapshot.layout();
    WeightFormat format = layout.weightFormat();
    List<SearchGraph> graphs =
        IntStream.range(0, layout.countCells())
            .mapToObj(cell -> SearchGraph.load(snapshot.parts(), layout, cell, direction))
            .toList();
    long[][] distancesByCell = new long[layout.countCells()][];
    CellTable.ResultConsumer consumer =
        (_, cell, words) ->
            distancesByCell[cell.cellIndex()] =
                format.toDistanceLayout().roundDistances(words.clone(), cell.ownedCount());
    TestWorkers.runWorkers(
        1,
        0,
        new MemoryArtifact(),
        worker ->
            new CellTable(
                    worker.getExchange(),
                    new int[graphs.size()],
                    graphs,
                    format,
                    1,
                    SearchOptions.withInitialDelta(0))
                .searchSources(TestJobs.findAddresses(snapshot, startId), consumer, _ -> {}));
    return TestJobs.selectDistances(snapshot, distancesByCell, vertexIds);
  }
}
