package io.deltaspan.engine.hierarchy;

import static io.deltaspan.engine.hierarchy.IndexedJobs.LARGE_BUDGET_BYTES;
import static io.deltaspan.engine.hierarchy.IndexedJobs.SMALL_BUDGET_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.common.PartId;
import io.deltaspan.engine.TestSnapshots;
import io.deltaspan.engine.TestSnapshots.TestSnapshot;
import io.deltaspan.engine.deltastepping.TestJobs;
import io.deltaspan.engine.graph.CellArcs;
import io.deltaspan.engine.hierarchy.PrunedShapesTest.Variant;
import io.deltaspan.engine.hierarchy.prune.PrunedCell;
import io.deltaspan.engine.hierarchy.stage.BuildStage;
import io.deltaspan.format.EdgeBatch;
import io.deltaspan.format.Part;
import io.deltaspan.ingest.partition.PartitionOptions;
import io.deltaspan.testing.RandomGraphs;
import io.deltaspan.testing.SequentialDijkstra;
import io.deltaspan.testing.TestGraph;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Updates indexes along chains of changes, and compares their distances with Dijkstra's. */
@Tag("slow")
class DerivedIndexTest {
  private static final int WORKER_COUNT = 3;
  private static final long BUDGET_BYTES = 4 << 20;

  /** A graph and its current index. */
  private static final class Chain {
    final ChangingGraph graph;
    private final long budgetBytes;
    IndexedJobs jobs;

    Chain(TestGraph original, TestSnapshot loaded, long budgetBytes) {
      this(original, loaded, budgetBytes, false);
    }

    Chain(TestGraph original, TestSnapshot loaded, long budgetBytes, boolean forcesPruning) {
      this.budgetBytes = budgetBytes;
      graph = new ChangingGraph(original, loaded, forcesPruning);
      jobs = IndexedJobs.buildIndex(original, graph.deriveSnapshot(), WORKER_COUNT, budgetBytes);
    }

    int countCells() {
      return jobs.snapshot().layout().countCells();
    }

    TestBuild deriveAndVerify(SplittableRandom random) {
      return deriveAndVerify(random, random.nextInt(3) == 0 ? 0 : random.nextInt(2, 5));
    }

    TestBuild deriveAndVerify(SplittableRandom random, int openLevel) {
      TestBuild build = new TestBuild(graph.deriveSnapshot(), WORKER_COUNT, budgetBytes);
      build.openLevel = openLevel;
      jobs = build.deriveIndex(graph.buildOpenGraph(), jobs);
      jobs.verifyBatch(jobs.graph().drawVertexIds(5, random), 2, 1, random.nextBoolean());
      return build;
    }

    /** Checks that each pruned arc has a shorter walk, also if no tested source would use it. */
    void verifyPrunedArcs() {
      SequentialDijkstra oracle = new SequentialDijkstra(jobs.graph());
      Map<Long, BigDecimal[]> distances = new HashMap<>();
      for (int cell = 0; cell < countCells(); cell++) {
        CellArcs arcs = jobs.snapshot().getArcs(cell);
        for (int arcIndex : listPrunedArcs(cell)) {
          int arc = Arrays.binarySearch(arcs.arcIndexes(), arcIndex);
          long sourceId = arcs.vertexIds()[arcs.sources()[arc]];
          long targetId = arcs.vertexIds()[arcs.targets()[arc]];
          BigDecimal[] fromSource =
              distances.computeIfAbsent(sourceId, oracle::computeExactDistances);
          assertThat(fromSource[Arrays.binarySearch(oracle.getVertexIds(), targetId)])
              .isLessThan(jobs.graph().weightFormat().toExactDecimal(arcs.weights()[arc]));
        }
      }
    }

    private int[] listPrunedArcs(int cell) {
      return Part.readSection(jobs.index(), cell, PrunedCell.SECTION).stream()
          .flatMapToInt(section -> PrunedCell.read(section).prunedArcs().stream())
          .toArray();
    }

    Set<Long> listPrunedIds() {
      Set<Long> edgeIds = new HashSet<>();
      for (int cell = 0; cell < countCells(); cell++) {
        long[] ids = jobs.snapshot().assignCells(1).openReader().readEdgeIds(cell);
        Arrays.stream(listPrunedArcs(cell)).forEach(arc -> edgeIds.add(ids[arc / 2]));
      }
      return edgeIds;
    }
  }

  static LongStream listSeeds() {
    return TestSnapshots.listSeeds().filter(seed -> seed % 150 < 60);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void matchesDijkstraAlongRandomChain(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    TestGraph mixed = RandomGraphs.createMixedGraph(seed, 300);
    TestGraph graph =
        mixed.weightFormat().toDistanceLayout().isAssociative() ? mixed : mixed.withExactSums();
    int hubDegree = random.nextBoolean() ? TestSnapshots.NO_HUBS : random.nextInt(5, 12);
    Chain chain =
        new Chain(
            graph,
            TestSnapshots.createSnapshot(graph, random.nextInt(1, 25), hubDegree, seed),
            random.nextBoolean() ? LARGE_BUDGET_BYTES : SMALL_BUDGET_BYTES / 4,
            seed % 3 == 0);
    for (int step = 0; step < 4; step++) {
      for (int count = random.nextInt(1 << random.nextInt(4)); count >= 0; count--) {
        changeRandomRow(chain.graph, random);
      }
      var _ = chain.deriveAndVerify(random);
      chain.verifyPrunedArcs();
    }
  }

  /** The cells have few vertices, so that many walks leave the cell of the arc that they beat. */
  @ParameterizedTest
  @MethodSource("listFewSeeds")
  void prunesOnlyAroundAChangeAndAsMuchAsAFullBuild(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    LongArrayList triples = new LongArrayList();
    boolean isDirected = seed % 2 == 0;
    for (int vertex = 0; vertex < 150; vertex++) {
      for (int step : isDirected ? new int[] {-3, -1, 1, 2, 4} : new int[] {1, 2, 3, 4}) {
        triples.addAll(LongArrayList.of(vertex + 3, vertex + 3 + step, 1 << random.nextInt(9)));
      }
    }
    TestGraph graph = TestGraph.fromTriples(isDirected, triples.toLongArray());
    TestSnapshot loaded = TestSnapshots.createSnapshot(graph, 20, TestSnapshots.NO_HUBS, 0);
    Chain chain = new Chain(graph, loaded, LARGE_BUDGET_BYTES, true);
    for (int step = 0; step < 6; step++) {
      int cell = random.nextInt(chain.countCells());
      for (int row : chain.graph.listRows(cell)) {
        if (chain.graph.findCell(graph.edges().targets()[row]) == cell) {
          chain.graph.copyWeights(random.nextInt(graph.edges().getEdgeCount()), row);
        }
      }
      TestBuild build = chain.deriveAndVerify(random);
      chain.verifyPrunedArcs();
      assertThat(build.readSnapshotParts.stream().map(PartId::getIndex))
          .allMatch(read -> Math.abs(read - cell) <= 4);
    }
    int updatedCount = chain.listPrunedIds().size();
    chain.jobs =
        IndexedJobs.buildIndex(
            chain.jobs.graph(), chain.jobs.snapshot(), WORKER_COUNT, LARGE_BUDGET_BYTES);
    assertThat(updatedCount).isGreaterThan(chain.listPrunedIds().size() * 97 / 100);
  }

  static LongStream listFewSeeds() {
    return listSeeds().filter(seed -> seed % 150 < 12);
  }

  static void changeRandomRow(ChangingGraph graph, SplittableRandom random) {
    EdgeBatch edges = graph.getEdges();
    int row = random.nextInt(edges.getEdgeCount());
    int other = random.nextInt(edges.getEdgeCount());
    switch (random.nextInt(10)) {
      case 0 -> graph.promoteHub(edges.sources()[row]);
      case 1, 2 ->
          graph.addRow(edges.sources()[row], edges.targets()[other], other, random.nextInt(2000));
      case 3, 4, 5 -> graph.closeRow(row);
      default -> graph.copyWeights(other, row);
    }
  }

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

  /** Closes the shortest roads of one cell, which are witnesses of pruned edges in others too. */
  @ParameterizedTest
  @MethodSource("listCases")
  void restoresPrunedEdgesAndSharesTheRest(String model, Variant variant) {
    SplittableRandom random = new SplittableRandom((model + variant).hashCode());
    boolean isRoadLike = model.matches("transport|raster|layers");
    TestGraph graph =
        PrunedShapesTest.generateGraph(model, model.matches("random|kronecker") ? 12 : 13, variant);
    PartitionOptions options =
        new PartitionOptions(model.equals("terminals") ? 9 : 0, isRoadLike ? 400 : 2000);
    Chain chain = new Chain(graph, TestJobs.partitionGraph(graph, options), BUDGET_BYTES);
    Set<Long> prunedIds = chain.listPrunedIds();
    for (int round = 0; round < 2; round++) {
      EdgeBatch edges = chain.graph.getEdges();
      int[] rows = chain.graph.listRows(random.nextInt(chain.countCells()));
      Arrays.stream(rows)
          .boxed()
          .sorted(Comparator.comparingLong(row -> edges.weights()[row]))
          .limit(rows.length / 2)
          .filter(row -> random.nextInt(4) > 0 && !prunedIds.contains(edges.edgeIds()[row]))
          .forEach(chain.graph::closeRow);
      TestBuild build = chain.deriveAndVerify(random);
      if (isRoadLike) {
        assertThat(build.writtenParts.stream().filter(part -> part < chain.countCells()))
            .hasSizeLessThan(chain.countCells() / 2);
      }
    }
    if (model.matches("express|skips") && variant != Variant.ONE_WAY) {
      prunedIds.removeAll(chain.listPrunedIds());
      assertThat(prunedIds).as("restored edges").isNotEmpty();
    }
  }

  @Test
  void touchesOnlyTheChangedCellAndTheGroupsAboveIt() {
    TestGraph graph = PrunedShapesTest.generateGraph("transport", 14, Variant.UNDIRECTED);
    Chain chain =
        new Chain(
            graph,
            TestJobs.partitionGraph(graph, new PartitionOptions(0, 150)),
            LARGE_BUDGET_BYTES);
    int cellCount = chain.countCells();
    Arrays.stream(chain.graph.listRows(0))
        .filter(row -> chain.graph.findCell(graph.edges().targets()[row]) == 0)
        .limit(40)
        .forEach(chain.graph::closeRow);

    TestBuild build = chain.deriveAndVerify(new SplittableRandom(1), BuildStage.NO_OPEN_LEVEL);

    List<IndexLevel> levels = IndexSummary.load(chain.jobs.index(), cellCount).levels;
    assertThat(levels).hasSizeGreaterThan(1);
    assertThat(build.stages).hasSize(1);
    assertThat(build.readSnapshotParts.stream().map(PartId::getIndex)).containsOnly(0);
    Set<Integer> expectedWrites = new HashSet<>(Set.of(0, cellCount));
    Set<Integer> expectedReads = new HashSet<>(Set.of(cellCount));
    int firstMember = 0;
    for (IndexLevel level : levels) {
      IntStream.range(firstMember, firstMember + level.groups().firstMembers()[1])
          .forEach(expectedReads::add);
      firstMember = level.firstPart();
      expectedWrites.add(level.firstPart());
    }
    expectedReads.add(firstMember);
    expectedWrites.add(levels.getLast().getEndPart());
    assertThat(build.writtenParts).isEqualTo(expectedWrites);
    assertThat(build.readIndexParts).isSubsetOf(expectedReads).doesNotContain(cellCount - 1);
  }

  /** Returns a budget for which transport-13 in cells of 120 vertices gets three levels. */
  static long getThreeLevelBudget(Variant variant) {
    return variant == Variant.ONE_WAY ? 800_000 : 1_500_000;
  }

  @ParameterizedTest
  @EnumSource(Variant.class)
  void refreshBuildsSeveralLevelsOfItsBaseInOneStage(Variant variant) {
    SplittableRandom random = new SplittableRandom(variant.name().hashCode());
    TestGraph graph = PrunedShapesTest.generateGraph("transport", 13, variant);
    Chain chain =
        new Chain(
            graph,
            TestJobs.partitionGraph(graph, new PartitionOptions(0, 120)),
            getThreeLevelBudget(variant));
    int levelCount = chain.jobs.countLevels();
    for (int night = 0; night < 2; night++) {
      for (int cell = 0; cell < chain.countCells(); cell++) {
        int[] rows = chain.graph.listRows(cell);
        chain.graph.closeRow(rows[random.nextInt(rows.length)]);
      }
      TestBuild build = chain.deriveAndVerify(random, 0);
      assertThat(chain.jobs.countLevels()).isEqualTo(levelCount);
      assertThat(build.stages).noneMatch(BuildStage::keepsLevels);
      assertThat(build.stages.get(1).lastLevel()).isGreaterThan(1);
    }
  }

  /** Opens groups, keeps them open and closes them again, also without a changed cell. */
  @ParameterizedTest
  @EnumSource(Variant.class)
  void matchesDijkstraWithOpenGroups(Variant variant) {
    SplittableRandom random = new SplittableRandom(variant.name().hashCode());
    TestGraph graph = PrunedShapesTest.generateGraph("transport", 13, variant);
    Chain chain =
        new Chain(
            graph,
            TestJobs.partitionGraph(graph, new PartitionOptions(0, 120)),
            getThreeLevelBudget(variant));
    int levelCount = chain.jobs.countLevels();
    assertThat(levelCount).isGreaterThan(2);
    int closed = BuildStage.NO_OPEN_LEVEL;
    int[] openLevels = {2, 2, 2, 2, 3, closed, 2, levelCount, closed};
    for (int step = 0; step < openLevels.length; step++) {
      for (int count = step == 4 ? 0 : 3; count > 0; count--) {
        int row = random.nextInt(graph.edges().getEdgeCount());
        chain.graph.closeRow(row);
      }
      TestBuild build = chain.deriveAndVerify(random, openLevels[step]);
      IndexSummary summary = IndexSummary.load(chain.jobs.index(), chain.countCells());
      assertThat(summary.top.hasOpenGroups()).isEqualTo(openLevels[step] != closed);
      assertThat(build.writtenParts).noneMatch(summary.top.copyOpenParts()::get);
      // The order seeds select each stored level, and the counts both searches of the top graph.
      chain.jobs.verifyBatch(
          graph.drawVertexIds(step % 3 == 0 ? 20 : 3, random), 3, 4L * step, false);
    }
  }
}
