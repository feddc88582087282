package io.deltaspan.engine.hierarchy;

import static io.deltaspan.engine.hierarchy.IndexedJobs.LARGE_BUDGET_BYTES;
import static io.deltaspan.engine.hierarchy.IndexedJobs.SMALL_BUDGET_BYTES;
import static io.deltaspan.engine.hierarchy.IndexedJobs.buildIndex;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.engine.TestSnapshots;
import io.deltaspan.engine.TestSnapshots.TestSnapshot;
import io.deltaspan.engine.deltastepping.TestJobs;
import io.deltaspan.format.EdgeBatch;
import io.deltaspan.ingest.partition.PartitionOptions;
import io.deltaspan.tables.generate.GraphGenerator;
import io.deltaspan.testing.TestGraph;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Indexes the shapes with ties ({@code layers}) and with uniform regions ({@code raster}). */
@Tag("slow")
class UniformShapesTest {
  enum Unit {
    ONE,
    LARGE,
    SEVENTH;

    TestGraph convertWeights(TestGraph graph) {
      long[] weights = graph.edges().weights();
      Arrays.setAll(
          weights,
          edge ->
              switch (this) {
                case ONE -> weights[edge];
                case LARGE -> weights[edge] * 100_003;
                case SEVENTH -> Double.doubleToLongBits((double) weights[edge] / 7);
              });
      return this == SEVENTH ? graph.withExactSums() : graph;
    }
  }

  /** Twelve consecutive seeds cover each shape, unit and directedness once. */
  static LongStream listSeeds() {
    return TestSnapshots.listSeeds().filter(seed -> seed % 150 < 12);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void matchesDijkstra(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    TestGraph shape = generateShape(seed % 2 == 0 ? "layers" : "raster", 13, seed);
    TestGraph graph =
        Unit.values()[(int) (seed % 3)].convertWeights(
            seed % 4 < 2 ? shape : dropSomeDirections(shape, random));
    TestSnapshot snapshot =
        TestJobs.partitionGraph(graph, new PartitionOptions(PartitionOptions.AUTOMATIC, 600));
    buildIndex(
            graph, snapshot, 3, random.nextBoolean() ? LARGE_BUDGET_BYTES : 10 * SMALL_BUDGET_BYTES)
        .verifyBatch(
            graph.drawVertexIds(9, random), random.nextInt(1, 6), seed, random.nextBoolean());
  }

  @ParameterizedTest
  @EnumSource
  void contractsLayersCompletely(Unit unit) {
    TestGraph graph = unit.convertWeights(generateShape("layers", 16, 1));
    TestSnapshot snapshot =
        TestJobs.partitionGraph(graph, new PartitionOptions(PartitionOptions.AUTOMATIC, 9000));
    IndexedJobs jobs = buildIndex(graph, snapshot, 2, LARGE_BUDGET_BYTES);
    assertThat(jobs.output().coreArcCount()).isZero();
    assertThat(jobs.countSweepArcs()).isLessThan(9L << 16);
  }

  @ParameterizedTest
  @EnumSource
  void mergesFreeZonesAcrossCells(Unit unit) {
    TestGraph graph = unit.convertWeights(generateShape("free_zones", 15, 1));
    TestSnapshot snapshot =
        TestJobs.partitionGraph(graph, new PartitionOptions(PartitionOptions.AUTOMATIC, 1000));
    IndexedJobs jobs = buildIndex(graph, snapshot, 2, LARGE_BUDGET_BYTES);
    assertThat(jobs.output().coreArcCount()).isLessThan(20);
    jobs.verifyBatch(graph.drawVertexIds(9, new SplittableRandom(1)), 3, 1, true);
  }

  @Test
  void spreadsConsecutiveLargeGroupsOverWorkers() {
    long[] arcCounts =
        IntStream.range(0, 16).mapToLong(group -> group / 4 == 1 ? 1000 : 10 + group).toArray();
    int[] skewed = GroupAssigner.assignGroups(16, arcCounts, 4);
    assertThat(IntStream.range(4, 8).map(group -> skewed[group]))
        .containsExactlyInAnyOrder(0, 1, 2, 3);

    Arrays.setAll(arcCounts, group -> 100 + group);
    int[] even = GroupAssigner.assignGroups(16, arcCounts, 4);
    assertThat(IntStream.range(0, 16).filter(group -> even[group] == 1))
        .containsExactly(4, 5, 6, 7);
  }

  private static TestGraph generateShape(String model, int scale, long seed) {
    return TestJobs.generateGraph(GraphGenerator.create(model, scale, seed));
  }

  /** Returns a directed graph with nine of ten arcs of {@code graph}. */
  private static TestGraph dropSomeDirections(TestGraph graph, SplittableRandom random) {
    EdgeBatch edges = graph.edges();
    long[][] ends = {edges.sources(), edges.targets()};
    LongArrayList triples = new LongArrayList();
    for (int arc = 0; arc < 2 * edges.getEdgeCount(); arc++) {
      if (random.nextInt(10) > 0) {
        triples.addAll(
            LongArrayList.of(
                ends[arc % 2][arc / 2], ends[1 - arc % 2][arc / 2], edges.weights()[arc / 2]));
      }
    }
    return TestGraph.fromTriples(true, triples.toLongArray());
  }
}
