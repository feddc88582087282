package io.deltaspan.engine.hierarchy;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.Change;
import io.deltaspan.api.LoadRequest;
import io.deltaspan.common.RadixSort;
import io.deltaspan.common.SpillStore;
import io.deltaspan.engine.TestSnapshots.SortedCell;
import io.deltaspan.engine.TestSnapshots.TestSnapshot;
import io.deltaspan.engine.deltastepping.TestJobs;
import io.deltaspan.engine.hierarchy.PrunedShapesTest.Variant;
import io.deltaspan.engine.hierarchy.prune.EdgePruner;
import io.deltaspan.format.EdgeBatch;
import io.deltaspan.ingest.derive.SnapshotDeriver;
import io.deltaspan.ingest.input.BaseSnapshot;
import io.deltaspan.ingest.input.ImportDirectories;
import io.deltaspan.ingest.input.InputReader;
import io.deltaspan.ingest.input.InputSchema;
import io.deltaspan.ingest.input.SpillDirectory;
import io.deltaspan.ingest.partition.LoadMemory;
import io.deltaspan.ingest.partition.PartitionOptions;
import io.deltaspan.testing.MemoryArtifact;
import io.deltaspan.testing.TestGraph;
import io.deltaspan.testing.TestWorkers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Closes the shortest roads of one cell, which are the witnesses of pruned edges in others too. */
class DerivedIndexTest {
  private static final int WORKER_COUNT = 3;
  private static final long BUDGET_BYTES = 4 << 20;

  @TempDir Path directory;

  static Stream<Arguments> listCases() {
    return Stream.of(
            "transport",
            "raster",
            "layers",
            "express",
            "skips",
            "flights",
            "terminals",
            "random",
            "kronecker")
        .flatMap(
            model ->
                Stream.of(Variant.values())
                    .filter(
                        variant ->
                            model.matches("transport|express|skips|terminals")
                                || variant == Variant.UNDIRECTED
                                || (variant.name().length() + model.length()) % 2 == 0)
                    .map(variant -> Arguments.of(model, variant)));
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void restoresPrunedEdgesAndSharesTheRest(String model, Variant variant) throws IOException {
    SplittableRandom random = new SplittableRandom((model + variant).hashCode());
    boolean isRoadLike = model.matches("transport|raster|layers");
    TestGraph graph =
        PrunedShapesTest.generateGraph(model, model.matches("random|kronecker") ? 12 : 13, variant);
    TestSnapshot snapshot =
        TestJobs.partitionGraph(
            graph,
            new PartitionOptions(model.equals("terminals") ? 9 : 0, isRoadLike ? 400 : 2000));
    IndexedJobs jobs = IndexedJobs.buildIndex(graph, snapshot, WORKER_COUNT, BUDGET_BYTES);
    Set<Long> prunedIds = listPrunedIds(snapshot);
    Set<Integer> sharedParts = new ConcurrentSkipListSet<>();
    for (int round = 0; round < 2; round++) {
      SortedCell cell = snapshot.getCell(random.nextInt(snapshot.layout().countCells()));
      Set<Long> closedIds = selectEdges(graph, cell, random);
      int[] keptRows = listRowsWithout(graph.edges(), closedIds);
      snapshot = removeEdges(snapshot, closedIds);
      graph =
          new TestGraph(
              graph.edges().mapColumns(column -> RadixSort.permute(column, keptRows)),
              graph.directed(),
              graph.weightFormat());
      jobs = jobs.deriveIndex(graph, snapshot, WORKER_COUNT, BUDGET_BYTES, sharedParts);
      jobs.verifyBatch(graph.drawVertexIds(5, random), 2, 1, random.nextBoolean());
      prunedIds.removeAll(closedIds);
    }
    if (model.matches("express|skips") && variant != Variant.ONE_WAY) {
      prunedIds.removeAll(listPrunedIds(snapshot));
      assertThat(prunedIds).as("restored edges").isNotEmpty();
    } else if (isRoadLike) {
      assertThat(sharedParts).hasSizeGreaterThan(snapshot.layout().countCells() / 2);
    }
  }

  @Test
  void sharesTheGroupsWhoseMembersAreUnchanged() throws IOException {
    TestGraph graph = PrunedShapesTest.generateGraph("transport", 14, Variant.UNDIRECTED);
    TestSnapshot snapshot = TestJobs.partitionGraph(graph, new PartitionOptions(0, 300));
    IndexedJobs jobs =
        IndexedJobs.buildIndex(graph, snapshot, WORKER_COUNT, IndexedJobs.LARGE_BUDGET_BYTES);
    SortedCell cell = snapshot.getCell(0);
    int inner =
        IntStream.range(0, cell.getEdgeCount())
            .filter(
                edge ->
                    Math.max(cell.edgeSources()[edge], cell.edgeTargets()[edge])
                        < cell.layout().firstHub())
            .findFirst()
            .orElseThrow();
    Set<Integer> sharedParts = new ConcurrentSkipListSet<>();
    jobs.deriveIndex(
        graph,
        removeEdges(snapshot, Set.of(cell.edgeIds()[inner])),
        WORKER_COUNT,
        IndexedJobs.LARGE_BUDGET_BYTES,
        sharedParts);
    List<IndexLevel> levels =
        IndexSummary.load(jobs.index(), snapshot.layout().countCells()).levels;
    assertThat(levels).hasSizeGreaterThan(1);
    // The cell, one group per level and the summary are written again.
    assertThat(sharedParts)
        .doesNotContain(0)
        .hasSizeGreaterThanOrEqualTo(levels.getLast().getEndPart() - 2 - levels.size());
  }

  /** Returns most of the cell's lighter half of edges, but no vertex's last one. */
  private static Set<Long> selectEdges(TestGraph graph, SortedCell cell, SplittableRandom random) {
    Map<Long, Integer> degrees = new HashMap<>();
    LongStream.concat(
            Arrays.stream(graph.edges().sources()), Arrays.stream(graph.edges().targets()))
        .forEach(id -> degrees.merge(id, 1, Integer::sum));
    Set<Long> edgeIds = new HashSet<>();
    for (int edge = 0; edge < cell.getEdgeCount() / 2; edge++) {
      int sourceDegree =
          degrees.merge(cell.vertexIds()[cell.edgeSources()[edge]], -1, Integer::sum);
      int targetDegree =
          degrees.merge(cell.vertexIds()[cell.edgeTargets()[edge]], -1, Integer::sum);
      if (Math.min(sourceDegree, targetDegree) > 0 && random.nextInt(4) > 0) {
        edgeIds.add(cell.edgeIds()[edge]);
      }
    }
    return edgeIds;
  }

  private static int[] listRowsWithout(EdgeBatch edges, Set<Long> edgeIds) {
    return IntStream.range(0, edges.getEdgeCount())
        .filter(row -> !edgeIds.contains(edges.edgeIds()[row]))
        .toArray();
  }

  private static Set<Long> listPrunedIds(TestSnapshot snapshot) {
    Set<Long> edgeIds = new HashSet<>();
    for (EdgePruner.Result result : PrunedShapesTest.pruneSnapshot(snapshot)) {
      result
          .cells()
          .forEach(
              (cell, pruned) -> {
                long[] ids = snapshot.getArcs(cell).edgeIds();
                pruned.prunedEdges().stream().forEach(edge -> edgeIds.add(ids[edge]));
              });
    }
    return edgeIds;
  }

  private TestSnapshot removeEdges(TestSnapshot snapshot, Set<Long> edgeIds) throws IOException {
    Path file =
        Files.write(
            directory.resolve("closed.txt"),
            Stream.concat(Stream.of("edge_id"), edgeIds.stream().map(String::valueOf)).toList());
    LoadRequest request =
        LoadRequest.create("name")
            .withField(
                "files",
                List.of(
                    new LoadRequest.InputFile(file.toString(), null, null, Change.REMOVE_EDGES)));
    InputReader.NodeContext context =
        new InputReader.NodeContext(
            new SpillDirectory(directory),
            (_, _, _) -> {
              throw new AssertionError("the files are imported");
            },
            new ImportDirectories(List.of(directory)),
            new int[WORKER_COUNT]);
    BaseSnapshot base =
        new BaseSnapshot(
            snapshot.layout(),
            null,
            InputSchema.GENERATED,
            snapshot.parts(),
            snapshot.parts().getPartCount(),
            snapshot.assignCells(WORKER_COUNT).rankOfCell());
    MemoryArtifact parts = new MemoryArtifact();
    SnapshotDeriver.Result result =
        TestWorkers.runWorkers(
                WORKER_COUNT,
                0,
                parts,
                worker -> {
                  try (SpillStore store = new SpillStore(directory)) {
                    return SnapshotDeriver.deriveSnapshot(
                        worker, LoadMemory.collectBudgets(worker, store), base, request, context);
                  }
                })
            .getFirst();
    result.sharedParts().stream()
        .forEach(part -> parts.writePart(part, snapshot.parts().readPart(part)));
    return new TestSnapshot(result.layout(), parts, snapshot.addresses());
  }
}
