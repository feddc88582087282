package io.deltaspan.engine.hierarchy;

import static io.deltaspan.engine.hierarchy.IndexedJobs.LARGE_BUDGET_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.PartId;
import io.deltaspan.engine.TestSnapshots;
import io.deltaspan.engine.TestSnapshots.TestSnapshot;
import io.deltaspan.engine.deltastepping.TestJobs;
import io.deltaspan.engine.graph.CellArcs;
import io.deltaspan.engine.hierarchy.build.BuiltPart;
import io.deltaspan.engine.hierarchy.build.PartBuilder;
import io.deltaspan.engine.hierarchy.customize.CustomizationPlan;
import io.deltaspan.engine.hierarchy.customize.FrontPlanner;
import io.deltaspan.engine.hierarchy.customize.NeighborLists;
import io.deltaspan.engine.hierarchy.customize.NestedDissection;
import io.deltaspan.format.Part;
import io.deltaspan.format.index.FrontTree;
import io.deltaspan.format.index.SweepProgram;
import io.deltaspan.format.snapshot.SnapshotReader;
import io.deltaspan.tables.generate.GraphGenerator;
import io.deltaspan.testing.MemoryArtifact;
import io.deltaspan.testing.RandomGraphs;
import io.deltaspan.testing.TestGraph;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Builds indexes with the plans of an earlier snapshot, and compares them with Dijkstra. */
@Tag("slow")
class CustomizedIndexTest {
  private static final int PLANNED_FLAG = 8;

  /** The changes reprice, close and add edges, add vertices and promote hubs. */
  @Test
  void matchesDijkstraAlongRandomChains() {
    long customizedCount = 0;
    for (long seed = 0; seed < 60; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      TestGraph mixed = RandomGraphs.createMixedGraph(seed, 400);
      TestGraph original =
          mixed.weightFormat().toDistanceLayout().isAssociative() ? mixed : mixed.withExactSums();
      int hubDegree = random.nextBoolean() ? TestSnapshots.NO_HUBS : random.nextInt(8, 20);
      ChangingGraph graph =
          new ChangingGraph(
              original,
              TestSnapshots.createSnapshot(original, random.nextInt(1, 4), hubDegree, seed),
              seed % 3 == 0);
      MemoryArtifact plans = forcePlans(graph.deriveSnapshot());
      for (int step = 0; step < 3; step++) {
        for (int count = random.nextInt(8); count >= 0; count--) {
          DerivedIndexTest.changeRandomRow(graph, random);
        }
        IndexedJobs jobs = buildIndex(graph.buildOpenGraph(), graph.deriveSnapshot(), plans);
        jobs.verifyBatch(jobs.graph().drawVertexIds(5, random), 2, seed, false);
        customizedCount += countCustomizedCells(jobs);
      }
    }
    assertThat(customizedCount).isGreaterThan(30);
  }

  @Test
  void customizesSimilarWeightsAndContractsUnrelatedOnes() {
    SplittableRandom random = new SplittableRandom(1);
    TestGraph graph = generateRoads(128, random);
    MemoryArtifact plans = planCells(TestSnapshots.createSnapshot(graph, 1, 100, 0));
    long[] weights = graph.edges().weights();

    Arrays.setAll(weights, edge -> weights[edge] * random.nextInt(10, 14));
    IndexedJobs similar = buildIndex(graph, TestSnapshots.createSnapshot(graph, 1, 100, 0), plans);
    similar.verifyBatch(graph.drawVertexIds(20, random), 1, 1, false);
    assertThat(countCustomizedCells(similar)).isOne();
    assertThat(BuiltPart.readSize(similar.index(), 0).needsPlan()).isFalse();

    // Rounding hides all but the heaviest weights, so nearly every arc would be kept.
    Arrays.setAll(weights, _ -> random.nextInt(1000) == 0 ? 1L << 50 : random.nextInt(1, 1000));
    IndexedJobs unrelated =
        buildIndex(graph, TestSnapshots.createSnapshot(graph, 1, 100, 0), plans);
    unrelated.verifyBatch(graph.drawVertexIds(20, random), 1, 1, false);
    assertThat(countCustomizedCells(unrelated)).isZero();
    assertThat(BuiltPart.readSize(unrelated.index(), 0).needsPlan()).isTrue();
  }

  @Test
  void plansNoLattice() {
    TestGraph graph = TestJobs.generateGraph(GraphGenerator.create("transport", 14, 1));
    TestSnapshot snapshot = TestSnapshots.createSnapshot(graph, 1, 100, 0);
    assertThat(CustomizationPlan.load(planCells(snapshot), 0)).isEmpty();
  }

  /** Returns a square grid without a third of its edges. */
  private static TestGraph generateRoads(int side, SplittableRandom random) {
    return TestGraph.fromTriples(
        false,
        LongStream.range(0, 2L * side * (side - 1))
            .filter(_ -> random.nextInt(3) > 0)
            .flatMap(
                edge ->
                    LongStream.of(
                        edge / 2, edge / 2 + (edge % 2 == 0 ? 1 : side), random.nextInt(1, 100)))
            .toArray());
  }

  /** Most cells of random graphs are too small to be worth a plan. */
  private static MemoryArtifact forcePlans(TestSnapshot snapshot) {
    MemoryArtifact plans = new MemoryArtifact();
    for (int cell = 0; cell < snapshot.layout().countCells(); cell++) {
      CellArcs arcs = snapshot.getArcs(cell);
      NeighborLists graph =
          NeighborLists.create(arcs.layout().getFirstGhost(), arcs.sources(), arcs.targets());
      int[] interior =
          IntStream.range(arcs.layout().boundaryCount(), arcs.layout().firstHub()).toArray();
      FrontTree fronts =
          FrontPlanner.planFronts(
              graph, NestedDissection.orderVertices(graph, interior, 0, () -> {}), 100, () -> {});
      plans.writePart(
          PartId.pack(CustomizationPlan.LAYER, cell),
          new CustomizationPlan(fronts, Integer.MAX_VALUE, Integer.MAX_VALUE, Integer.MAX_VALUE)
              .encode());
    }
    return plans;
  }

  private static MemoryArtifact planCells(TestSnapshot snapshot) {
    MemoryArtifact plans = new MemoryArtifact();
    PartBuilder builder = new PartBuilder(snapshot.layout(), () -> {}, _ -> {}, 1);
    for (int cell = 0; cell < snapshot.layout().countCells(); cell++) {
      plans.writePart(
          PartId.pack(CustomizationPlan.LAYER, cell),
          builder.planCell(SnapshotReader.open(snapshot.parts()), cell));
    }
    return plans;
  }

  private static IndexedJobs buildIndex(
      TestGraph graph, TestSnapshot snapshot, MemoryArtifact plans) {
    return new TestBuild(snapshot, 1, LARGE_BUDGET_BYTES).buildIndex(graph, plans);
  }

  /**
   * Also checks that the bytes of each cell's sweep decode to the program that the build cached.
   */
  private static long countCustomizedCells(IndexedJobs jobs) {
    return IntStream.range(0, jobs.snapshot().layout().countCells())
        .filter(
            cell -> {
              SweepProgram cached = CellIndex.loadPart(jobs.index(), cell).program();
              assertThat(
                      encodeProgram(
                          CellIndex.DECODER
                              .function()
                              .apply(jobs.index().readPart(cell))
                              .program()))
                  .isEqualTo(encodeProgram(cached));
              ByteReader sweep = Part.readSection(jobs.index(), cell, "sweep").orElseThrow();
              return (sweep.getByte() & PLANNED_FLAG) != 0;
            })
        .count();
  }

  private static byte[] encodeProgram(SweepProgram program) {
    ByteWriter output = new ByteWriter();
    program.write(output);
    return output.toByteArray();
  }
}
