package io.deltaspan.ingest.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.tables.generate.GraphGenerator;
import io.deltaspan.testing.MemoryArtifact;
import io.deltaspan.testing.TestGraph;
import io.deltaspan.testing.TestWorkers;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class PartitionQualityTest {
  private static LoadedSnapshot loadGraph(ShapedGraphs shape, int maxCellVertexCount) {
    PartitionOptions options = new PartitionOptions(PartitionOptions.AUTOMATIC, maxCellVertexCount);
    LoadedSnapshot snapshot = LoadedSnapshot.loadGraph(shape.buildGraph(), 3, 0, options);
    assertThat(snapshot.getCells())
        .allMatch(cell -> cell.layout().firstHub() <= maxCellVertexCount);
    return snapshot.checkInvariants();
  }

  private static void assertBalanced(int[] counts) {
    double mean = IntStream.of(counts).average().orElseThrow();
    assertThat(IntStream.of(counts)).allMatch(count -> count > 0.8 * mean && count < 1.2 * mean);
  }

  /** Sixteen square cells of this grid have 2 * 6 * 320 = 3,840 boundary vertices. */
  @Test
  void gridBoundaryIsNearThatOfSquares() {
    SnapshotLayout layout = loadGraph(new ShapedGraphs().addGrid(320), 7000).layout();
    assertThat(layout.countCells()).isEqualTo(16);
    assertThat(layout.boundaryVertexCount()).isLessThan(3840);
    assertBalanced(layout.cellEdgeCounts());
  }

  @Test
  void longEdgesAddOnlyTheirOwnEndsToTheBoundary() {
    ShapedGraphs shape = new ShapedGraphs().addGrid(320).addRandomEdges(320 * 320, 800, 20_000);
    assertThat(loadGraph(shape, 9000).layout().boundaryVertexCount()).isLessThan(3840 + 2 * 800);
  }

  /** Most edges of an airport are long, so only their other ends can tell. */
  @Test
  void airportsAddOnlyTheirLinksToTheBoundary() {
    ShapedGraphs shape = new ShapedGraphs().addGrid(320);
    SplittableRandom random = new SplittableRandom(1);
    for (int link = 0; link < 800; link++) {
      shape.addEdge(5003L * (link % 20), random.nextInt(320 * 320), 20_000);
    }
    assertThat(loadGraph(shape, 9000).layout().boundaryVertexCount()).isLessThan(3840 + 800);
  }

  /** The small budget lowers the number of arcs that one worker gathers. */
  @ParameterizedTest
  @CsvSource({"skips, 0.3", "express, 0.135", "flights, 0.035"})
  void manyLongEdgesDoNotHideLocality(String model, double maxBoundaryShare) {
    GraphGenerator generator = GraphGenerator.create(model, 18, 7);
    TestGraph graph =
        TestGraph.concatenateBatches(
            IntStream.range(0, generator.getBlockCount())
                .mapToObj(generator::generateBlock)
                .toList());
    PartitionOptions options = new PartitionOptions(PartitionOptions.AUTOMATIC, 70_000);
    assertThat(LoadedSnapshot.loadGraph(graph, 4, 0, options, 12 << 20).getBoundaryShare())
        .isLessThan(maxBoundaryShare);
  }

  /** The larger cells take two levels of contraction. */
  @ParameterizedTest
  @ValueSource(ints = {10_000, 60_000})
  void chainIsCutOnceBetweenCells(int maxCellVertexCount) {
    ShapedGraphs chain = new ShapedGraphs().addEdges(100_000, edge -> edge, edge -> edge + 1L);
    SnapshotLayout layout = loadGraph(chain, maxCellVertexCount).layout();
    assertThat(layout.cutEdgeCount()).isEqualTo(layout.countCells() - 1L);
    assertBalanced(layout.cellVertexCounts());
  }

  @Test
  void starIsSpreadEvenlyWithoutBoundary() {
    ShapedGraphs star = new ShapedGraphs().addEdges(50_000, _ -> -1, edge -> edge);
    SnapshotLayout layout = loadGraph(star, 4000).layout();
    assertThat(layout.hubCount()).isEqualTo(1);
    assertThat(layout.boundaryVertexCount()).isZero();
    assertBalanced(layout.cellEdgeCounts());
  }

  @Test
  void starWithoutDelegationKeepsItsEdgesInOneCell() {
    TestGraph star = new ShapedGraphs().addEdges(20_000, _ -> -1, edge -> edge).buildGraph();
    PartitionOptions options = new PartitionOptions(PartitionOptions.NO_HUBS, 4000);
    SnapshotLayout layout =
        LoadedSnapshot.loadGraph(star, 3, 0, options).checkInvariants().layout();
    assertThat(layout.hubCount()).isZero();
    assertThat(layout.cellEdgeCounts()).contains(20_000);
    assertThat(layout.countCells()).isLessThan(20);
  }

  @Test
  void smallComponentsArePackedWhole() {
    ShapedGraphs pairs = new ShapedGraphs().addEdges(30_000, edge -> edge, edge -> ~edge);
    SnapshotLayout layout = loadGraph(pairs, 8000).layout();
    assertThat(layout.boundaryVertexCount()).isZero();
    assertBalanced(layout.cellVertexCounts());
  }

  @Test
  void graphWithoutLocalityGetsEvenCells() {
    ShapedGraphs shape = new ShapedGraphs().addRandomEdges(30_000, 120_000, 1);
    assertBalanced(loadGraph(shape, 6000).layout().cellEdgeCounts());
  }

  @Test
  void graphOfHubsIsSpreadByItsEdges() {
    TestGraph graph = new ShapedGraphs().addRandomEdges(50, 40_000, 1).buildGraph();
    SnapshotLayout layout =
        LoadedSnapshot.loadGraph(graph, 4, 0, new PartitionOptions(1, 1000))
            .checkInvariants()
            .layout();
    assertThat(layout.hubCount()).isEqualTo(50);
    assertThat(layout.countCells()).isEqualTo(10);
    assertBalanced(layout.cellEdgeCounts());
  }

  @Test
  void automaticHubsAreBoundedAndHaveTheHighestDegrees() {
    ShapedGraphs shape = new ShapedGraphs();
    for (int center = 0; center < 1500; center++) {
      long id = ~center;
      shape.addEdges(
          center < 500 ? 120 : 70, _ -> id, edge -> Math.floorMod(id * 131 + edge, 40_000));
    }
    LoadedSnapshot snapshot = loadGraph(shape, 20_000);
    assertThat(snapshot.layout().hubCount()).isEqualTo(1500);
    SnapshotLayout manyWorkers =
        LoadedSnapshot.loadGraph(snapshot.graph(), 24, 0, PartitionOptions.DEFAULT).layout();
    assertThat(manyWorkers.hubCount()).isEqualTo(500);
  }

  @Test
  void automaticCellsAreFewForSmallGraphsAndEvenPerWorker() {
    TestGraph small = new ShapedGraphs().addGrid(100).buildGraph();
    assertThat(
            LoadedSnapshot.loadGraph(small, 8, 0, PartitionOptions.DEFAULT).layout().countCells())
        .isEqualTo(1);
    TestGraph large = new ShapedGraphs().addGrid(400).buildGraph();
    SnapshotLayout layout =
        LoadedSnapshot.loadGraph(large, 2, 0, PartitionOptions.DEFAULT).layout();
    assertThat(layout.countCells()).isEqualTo(6);
    assertBalanced(layout.cellEdgeCounts());
  }

  @Test
  void partsDoNotDependOnMessageOrder() {
    TestGraph graph = new ShapedGraphs().addGrid(110).addRandomEdges(12_100, 50, 9000).buildGraph();
    List<List<String>> outputs = new ArrayList<>();
    for (long seed = 0; seed < 3; seed++) {
      MemoryArtifact parts = new MemoryArtifact();
      TestWorkers.runWorkers(
          4,
          seed,
          parts,
          worker ->
              SnapshotBuilder.buildSnapshot(
                  worker,
                  new ArrayList<>(List.of(graph.selectShare(worker.getExchange().getRank(), 4))),
                  false,
                  WeightFormat.INTEGER,
                  new PartitionOptions(PartitionOptions.AUTOMATIC, 3000)));
      outputs.add(
          parts.listPartIds().stream()
              .sorted()
              .map(part -> java.util.HexFormat.of().formatHex(parts.readPart(part)))
              .toList());
    }
    assertThat(outputs.stream().distinct().count()).isEqualTo(1);
  }

  @Test
  void thousandWorkersKeepEveryInvariant() {
    TestGraph graph =
        new ShapedGraphs().addGrid(24).addEdges(100, _ -> -1, edge -> edge).buildGraph();
    PartitionOptions options = new PartitionOptions(PartitionOptions.AUTOMATIC, 400);
    SnapshotLayout layout =
        LoadedSnapshot.loadGraph(graph, 1000, 0, options).checkInvariants().layout();
    assertThat(layout.countCells()).isEqualTo(2);
  }
}
