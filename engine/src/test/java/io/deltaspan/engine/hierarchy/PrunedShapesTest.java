package io.deltaspan.engine.hierarchy;

import static io.deltaspan.engine.TestSnapshots.NO_HUBS;
import static io.deltaspan.engine.hierarchy.IndexedJobs.LARGE_BUDGET_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.engine.TestSnapshots;
import io.deltaspan.engine.TestSnapshots.TestSnapshot;
import io.deltaspan.engine.deltastepping.TestJobs;
import io.deltaspan.engine.hierarchy.prune.EdgePruner;
import io.deltaspan.engine.hierarchy.stage.CellPreparer;
import io.deltaspan.format.EdgeBatch;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.ingest.partition.PartitionOptions;
import io.deltaspan.tables.generate.GraphGenerator;
import io.deltaspan.testing.MemoryArtifact;
import io.deltaspan.testing.RandomGraphs;
import io.deltaspan.testing.TestGraph;
import io.deltaspan.testing.TestWorkers;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares the index of the shapes that are pruned with sequential Dijkstra on all edges. */
@Tag("slow")
class PrunedShapesTest {
  enum Variant {
    UNDIRECTED,
    /** Every edge keeps only its direction from source to target. */
    ONE_WAY,
    TWO_WAY_ROWS,
    /** Weights are divided until many are equal or zero. */
    TIES,
    EXACT_SUMS
  }

  static TestGraph generateGraph(String model, int scale, Variant variant) {
    GraphGenerator generator = GraphGenerator.create(model, scale, variant.name().length());
    TestGraph graph =
        TestGraph.concatenateBatches(
            IntStream.range(0, generator.getBlockCount())
                .mapToObj(generator::generateBlock)
                .toList());
    EdgeBatch edges = graph.edges();
    long[] weights = edges.weights();
    return switch (variant) {
      case UNDIRECTED -> graph;
      case ONE_WAY -> new TestGraph(edges, true, WeightFormat.INTEGER);
      case TWO_WAY_ROWS ->
          new TestGraph(
              RandomGraphs.drawDirections(new SplittableRandom(scale), edges),
              true,
              WeightFormat.INTEGER);
      case TIES -> {
        Arrays.setAll(weights, edge -> weights[edge] / (model.equals("terminals") ? 120 : 3));
        yield graph;
      }
      case EXACT_SUMS -> {
        Arrays.setAll(weights, edge -> Double.doubleToLongBits(weights[edge] / 7.0));
        yield new TestGraph(edges, false, WeightFormat.FLOAT64).withExactSums();
      }
    };
  }

  static List<EdgePruner.Result> pruneSnapshot(TestSnapshot snapshot) {
    return TestWorkers.runWorkers(
        3,
        0,
        new MemoryArtifact(),
        worker -> EdgePruner.pruneEdges(worker, snapshot.assignCells(3)));
  }

  private static void verifyIndex(TestGraph graph, TestSnapshot snapshot) {
    SplittableRandom random = new SplittableRandom(graph.edges().getEdgeCount());
    IndexedJobs.buildIndex(graph, snapshot, 3, LARGE_BUDGET_BYTES)
        .verifyBatch(graph.drawVertexIds(9, random), 2, 1, random.nextBoolean());
  }

  /** One-way skips form an acyclic graph, in which a walk over a seed rarely returns. */
  @ParameterizedTest
  @CsvSource({
    "skips, UNDIRECTED, 0.2", "skips, ONE_WAY, 1", "skips, TWO_WAY_ROWS, 0.8",
    "skips, TIES, 0.2", "skips, EXACT_SUMS, 0.2", "express, UNDIRECTED, 0.2",
    "express, ONE_WAY, 0.4", "express, TWO_WAY_ROWS, 0.6", "express, TIES, 0.2",
    "express, EXACT_SUMS, 0.2"
  })
  void shrinksBoundaryAndKeepsDistances(String model, Variant variant, double maxKeptShare) {
    TestGraph graph = generateGraph(model, 14, variant);
    TestSnapshot snapshot = TestJobs.partitionGraph(graph, new PartitionOptions(0, 3000));
    assertThat((double) pruneSnapshot(snapshot).getFirst().boundaryVertexCount())
        .isLessThan(maxKeptShare * snapshot.layout().boundaryVertexCount());
    verifyIndex(graph, snapshot);
  }

  /** A low threshold gives this small graph enough hubs. */
  @ParameterizedTest
  @CsvSource({"UNDIRECTED", "ONE_WAY", "TWO_WAY_ROWS", "TIES", "EXACT_SUMS"})
  void prunesHubEdgesAndKeepsDistances(Variant variant) {
    TestGraph graph = generateGraph("terminals", 13, variant);
    TestSnapshot snapshot = TestJobs.partitionGraph(graph, new PartitionOptions(9, 3000));
    int prunedCount =
        pruneSnapshot(snapshot).stream()
            .flatMap(result -> result.cells().values().stream())
            .mapToInt(cell -> cell.prunedArcs().cardinality())
            .sum();
    assertThat(prunedCount).isGreaterThan(4000);
    verifyIndex(graph, snapshot);
  }

  @Test
  void leavesRoadNetworkAlone() {
    TestGraph graph = generateGraph("transport", 14, Variant.UNDIRECTED);
    assertThat(pruneSnapshot(TestJobs.partitionGraph(graph, new PartitionOptions(0, 3000))))
        .allMatch(result -> result.cells().isEmpty());
  }

  /** Further links to anywhere keep the borders wide, so a sample is contracted first. */
  @Test
  void keepsSampleOfCellsThatContract() {
    TestGraph graph = generateGraph("flights", 15, Variant.UNDIRECTED);
    long[] targets = graph.edges().targets();
    for (int edge = 0; edge < targets.length; edge += 45) {
      targets[edge] = edge % (1 << 15);
      graph.edges().weights()[edge] = 1100;
    }
    TestSnapshot snapshot = TestJobs.partitionGraph(graph, new PartitionOptions(0, 12_000));
    long boundaryVertexCount = pruneSnapshot(snapshot).getFirst().boundaryVertexCount();
    assertThat(EdgePruner.hasWideBorders(snapshot.layout(), boundaryVertexCount)).isTrue();
    assertThat(CellPreparer.isWorthBuilding(snapshot.layout())).isTrue();
    assertThat(isContractible(snapshot)).isTrue();
    IndexedJobs.buildIndex(graph, snapshot, 8, LARGE_BUDGET_BYTES)
        .verifyBatch(graph.drawVertexIds(3, new SplittableRandom(1)), 2, 1, false);
  }

  /** Some of the eight workers have no cell. */
  private static boolean isContractible(TestSnapshot snapshot) {
    List<Boolean> outputs =
        TestWorkers.runWorkers(
            8,
            0,
            new MemoryArtifact(),
            worker -> CellPreparer.prepareCells(worker, snapshot.assignCells(8)));
    assertThat(outputs).containsOnly(outputs.getFirst());
    return outputs.getFirst();
  }

  /** Two regions of a random graph cut less than half of its edges, and few are detours. */
  @Test
  void rejectsIndexIfBordersStayWide() {
    TestGraph graph = generateGraph("random", 13, Variant.UNDIRECTED);
    Arrays.fill(graph.edges().weights(), 1);
    TestSnapshot snapshot = TestSnapshots.createSnapshot(graph, 2, NO_HUBS, 0);
    assertThat(CellPreparer.isWorthBuilding(snapshot.layout())).isTrue();
    assertThat(isContractible(snapshot)).isFalse();
  }
}
