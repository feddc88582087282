package io.deltaspan.engine.hierarchy.prune;

import static io.deltaspan.engine.TestSnapshots.NO_HUBS;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.engine.TestSnapshots;
import io.deltaspan.engine.TestSnapshots.TestSnapshot;
import io.deltaspan.engine.graph.CellArcs;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.snapshot.VertexAddress;
import io.deltaspan.testing.MemoryArtifact;
import io.deltaspan.testing.RandomGraphs;
import io.deltaspan.testing.SequentialDijkstra;
import io.deltaspan.testing.TestGraph;
import io.deltaspan.testing.TestWorkers;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class EdgePrunerTest {
  private static final long LARGE_BUDGET_BYTES = 1L << 31;

  static LongStream listSeeds() {
    return TestSnapshots.listSeeds();
  }

  private static Map<Integer, PrunedCell> pruneCells(
      TestSnapshot snapshot, int workerCount, long orderSeed, long budgetBytes) {
    Map<Integer, PrunedCell> cells = new HashMap<>();
    TestWorkers.runWorkers(
            workerCount,
            orderSeed,
            budgetBytes,
            new MemoryArtifact(),
            worker -> EdgePruner.pruneEdges(worker, snapshot.assignCells(workerCount), true, true))
        .forEach(result -> cells.putAll(result.cells()));
    return cells;
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void prunesOnlyDetoursAndBothCopiesOfCutEdges(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    TestGraph mixed = RandomGraphs.createMixedGraph(seed, 300);
    TestGraph graph =
        mixed.weightFormat().toDistanceLayout().isAssociative() ? mixed : mixed.withExactSums();
    int hubDegree = random.nextBoolean() ? NO_HUBS : random.nextInt(4, 12);
    TestSnapshot snapshot =
        TestSnapshots.createSnapshot(graph, random.nextInt(1, 7), hubDegree, seed);
    int workerCount = random.nextInt(1, 5);
    Map<Integer, PrunedCell> pruned = pruneCells(snapshot, workerCount, seed, LARGE_BUDGET_BYTES);
    assertThat(pruned).hasSize(snapshot.layout().countCells());
    // Without memory for the edges, each step reads them again.
    assertThat(pruneCells(snapshot, workerCount, seed, 10))
        .hasSameSizeAs(pruned)
        .allSatisfy(
            (cellIndex, cell) ->
                assertThat(pruned.get(cellIndex))
                    .extracting(PrunedCell::prunedArcs)
                    .isEqualTo(cell.prunedArcs()));
    SequentialDijkstra oracle = new SequentialDijkstra(graph);
    Map<Long, BigDecimal[]> distancesBySource = new HashMap<>();
    List<List<Long>> outgoingCopies = new ArrayList<>();
    List<List<Long>> incomingCopies = new ArrayList<>();
    pruned.forEach(
        (cellIndex, prunedCell) -> {
          CellArcs cell = snapshot.getArcs(cellIndex);
          for (int arc : prunedCell.prunedArcs().stream().toArray()) {
            int edge = Arrays.binarySearch(cell.arcIndexes(), arc);
            BigDecimal[] distances =
                distancesBySource.computeIfAbsent(
                    cell.vertexIds()[cell.sources()[edge]], oracle::computeExactDistances);
            long targetId = cell.vertexIds()[cell.targets()[edge]];
            assertThat(distances[Arrays.binarySearch(oracle.getVertexIds(), targetId)])
                .isLessThan(graph.weightFormat().toExactDecimal(cell.weights()[edge]));
          }
          listCutEdges(prunedCell.filterCell(cell), outgoingCopies, incomingCopies);
        });
    assertThat(outgoingCopies).containsExactlyInAnyOrderElementsOf(incomingCopies);
  }

  /** Adds each cut edge as the address of its source, that of its target, and its weight. */
  private static void listCutEdges(
      PrunedCell.Filtered filtered,
      List<List<Long>> outgoingCopies,
      List<List<Long>> incomingCopies) {
    CellArcs cell = filtered.arcs();
    for (int edge = 0; edge < cell.getArcCount(); edge++) {
      int source = cell.sources()[edge];
      int target = cell.targets()[edge];
      int ghost = Math.max(source, target) - cell.layout().getFirstGhost();
      if (ghost >= 0) {
        assertThat(Math.min(source, target)).isLessThan(cell.layout().boundaryCount());
        long own =
            VertexAddress.pack(
                cell.layout().cellIndex(),
                filtered.snapshotIndexes().applyAsInt(Math.min(source, target)));
        long other = cell.layout().ghostAddresses()[ghost];
        if (source < target) {
          outgoingCopies.add(List.of(own, other, cell.weights()[edge]));
        } else {
          incomingCopies.add(List.of(other, own, cell.weights()[edge]));
        }
      }
    }
  }

  /** Floats cannot tell these weights apart. The last edge ties with the path of the others. */
  @ParameterizedTest
  @ValueSource(longs = {0, 1, (1L << 24) + 1, (1L << 53) + 1, WeightFormat.OVERFLOW / 4 - 1})
  void keepsEdgesThatTieWithTheDetour(long weight) {
    TestGraph graph =
        TestGraph.fromTriples(true, 0, 1, weight, 1, 2, weight, 2, 3, weight, 0, 3, 3 * weight);
    assertThat(pruneCells(TestSnapshots.createSnapshot(graph, 2, NO_HUBS, 0), 2, 0, 1 << 20))
        .hasSize(2)
        .allSatisfy((_, cell) -> assertThat(cell.prunedArcs().cardinality()).isZero());
  }
}
