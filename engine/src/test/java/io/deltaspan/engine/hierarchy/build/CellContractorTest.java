package io.deltaspan.engine.hierarchy.build;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.deltaspan.engine.TestSnapshots;
import io.deltaspan.engine.graph.CellArcs;
import io.deltaspan.engine.hierarchy.CoreCell;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.testing.RandomGraphs;
import io.deltaspan.testing.SequentialDijkstra;
import io.deltaspan.testing.TestGraph;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CellContractorTest {
  private static final long UNREACHABLE = WeightFormat.UNREACHABLE;

  @Test
  void preservesDistancesInRandomCells() {
    long contractedCount = 0;
    for (long seed = 0; seed < 600; seed++) {
      contractedCount += checkGraph(RandomGraphs.createGraph(seed, 150), seed);
    }
    assertThat(contractedCount).isGreaterThan(5_000);
  }

  @Test
  void saturatesSumsThatOverflow() {
    long[] choices = {
      0, 1, WeightFormat.OVERFLOW / 3, WeightFormat.OVERFLOW / 2, WeightFormat.OVERFLOW - 1
    };
    for (long seed = 0; seed < 200; seed++) {
      TestGraph graph = RandomGraphs.createGraph(seed, 80);
      SplittableRandom random = new SplittableRandom(seed);
      Arrays.setAll(graph.edges().weights(), _ -> choices[random.nextInt(choices.length)]);
      checkGraph(graph, seed);
    }
  }

  @Test
  void preservesDistancesInCellsOfManyRegions() {
    for (long seed = 0; seed < 24; seed++) {
      checkGraph(RandomGraphs.createGraph(seed, 1500), seed);
    }
  }

  @Test
  void leavesLittleMoreThanTheBoundaryOfAGrid() {
    for (long maxWeight : new long[] {1, 100, 1L << 50}) {
      for (boolean directed : new boolean[] {false, true}) {
        CellArcs cell =
            TestSnapshots.createSnapshot(createGrid(50, maxWeight, directed), 2, 100, 0).getArcs(0);
        ContractedCell contracted =
            checkCell(cell, directed, ContractionOptions.DEFAULT, maxWeight);
        int interiorCount = cell.layout().firstHub() - cell.layout().boundaryCount();
        assertThat(contracted.order().length).isGreaterThan(interiorCount * 9 / 10);
        assertThat(contracted.coreWeights().length).isLessThan(cell.getArcCount() / 3);
        assertThat(contractCell(cell, directed, ContractionOptions.DEFAULT, () -> {}))
            .usingRecursiveComparison()
            .isEqualTo(contracted);
      }
    }
  }

  @Test
  void contractsAGridWhoseEdgesAreAllRepeated() {
    var edges = createGrid(30, 100, false).edges();
    long[] triples =
        IntStream.range(0, 8 * edges.getEdgeCount())
            .map(copy -> copy / 8)
            .boxed()
            .flatMapToLong(
                edge ->
                    LongStream.of(
                        edges.sources()[edge], edges.targets()[edge], edges.weights()[edge]))
            .toArray();
    CellArcs cell =
        TestSnapshots.createSnapshot(TestGraph.fromTriples(false, triples), 1, 100, 0).getArcs(0);
    assertThat(checkCell(cell, false, ContractionOptions.DEFAULT, 0).order()).hasSize(30 * 30);
  }

  @Test
  void keepsTheCenterOfALargeStarThatIsNoHub() {
    long[] triples =
        LongStream.rangeClosed(1, 1000)
            .flatMap(
                leaf -> LongStream.of(0, leaf, leaf % 7, leaf, leaf % 2 == 0 ? 0 : leaf / 2, 3))
            .toArray();
    for (boolean directed : new boolean[] {false, true}) {
      CellArcs cell =
          TestSnapshots.createSnapshot(
                  TestGraph.fromTriples(directed, triples), 1, Integer.MAX_VALUE, 0)
              .getArcs(0);
      assertThat(checkCell(cell, directed, ContractionOptions.DEFAULT, 0).order()).hasSize(1000);
    }
  }

  @Test
  void endsWhenTheAbortCheckThrows() {
    CellArcs cell = TestSnapshots.createSnapshot(createGrid(10, 5, false), 1, 100, 0).getArcs(0);
    Runnable abort =
        () -> {
          throw new IllegalStateException("aborted");
        };
    assertThatThrownBy(() -> contractCell(cell, false, ContractionOptions.DEFAULT, abort))
        .hasMessage("aborted");
  }

  private static ContractedCell contractCell(
      CellArcs cell, boolean directed, ContractionOptions options, Runnable checkAborted) {
    DistanceLayout arithmetic = DistanceLayout.FIXED_POINT;
    return CellContractor.contractCell(
        CoreCell.fromCell(cell, arithmetic),
        new BitSet(),
        arithmetic,
        directed,
        options,
        checkAborted);
  }

  /** Returns a square grid whose streets alternate in direction. */
  private static TestGraph createGrid(int width, long maxWeight, boolean directed) {
    SplittableRandom random = new SplittableRandom(maxWeight);
    LongStream.Builder triples = LongStream.builder();
    for (int street = 0; street < width; street++) {
      for (int step = 0; step < width - 1; step++) {
        int from = step + street % 2;
        int to = step + 1 - street % 2;
        triples
            .add(street * width + from)
            .add(street * width + to)
            .add(1 + random.nextLong(maxWeight));
        triples
            .add(from * width + street)
            .add(to * width + street)
            .add(1 + random.nextLong(maxWeight));
      }
    }
    return TestGraph.fromTriples(directed, triples.build().toArray());
  }

  /** Checks every cell of {@code graph} and returns the number of contracted vertices. */
  private static int checkGraph(TestGraph graph, long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int cellCount = 1 + random.nextInt(3);
    TestSnapshots.TestSnapshot snapshot =
        TestSnapshots.createSnapshot(graph, cellCount, 6 + random.nextInt(30), seed);
    ContractionOptions options =
        random.nextBoolean()
            ? ContractionOptions.DEFAULT
            : new ContractionOptions(random.nextInt(20), random.nextInt(30), 1 + random.nextInt(5));
    int contractedCount = 0;
    for (int cellIndex = 0; cellIndex < cellCount; cellIndex++) {
      contractedCount +=
          checkCell(snapshot.getArcs(cellIndex), graph.directed(), options, seed).order().length;
    }
    return contractedCount;
  }

  private static ContractedCell checkCell(
      CellArcs cell, boolean directed, ContractionOptions options, long seed) {
    ContractedCell contracted = contractCell(cell, directed, options, () -> {});
    checkStructure(cell.layout(), contracted, directed);
    int localCount = cell.layout().getLocalCount();
    SequentialDijkstra original =
        createOracle(localCount, directed, cell.sources(), cell.targets(), cell.weights());
    SequentialDijkstra core =
        createOracle(
            localCount,
            directed,
            contracted.coreSources(),
            contracted.coreTargets(),
            contracted.coreWeights());
    for (int source = 0; source < localCount; source += 1 + localCount / 12) {
      assertThat(computeDistances(contracted, core, source))
          .as("seed %d, source %d", seed, source)
          .isEqualTo(original.computeDistances(source));
    }
    return contracted;
  }

  private static void checkStructure(
      CellLayout layout, ContractedCell contracted, boolean directed) {
    int[] order = contracted.order();
    int[] positions = new int[layout.getLocalCount()];
    Arrays.fill(positions, order.length);
    for (int position = 0; position < order.length; position++) {
      assertThat(order[position]).isBetween(layout.boundaryCount(), layout.firstHub() - 1);
      positions[order[position]] = position;
    }
    for (Arcs arcs : List.of(contracted.inArcs(), contracted.outArcs())) {
      for (int position = 0; position < order.length; position++) {
        for (int arc = arcs.starts()[position]; arc < arcs.starts()[position + 1]; arc++) {
          assertThat(arcs.neighbors()[arc]).isLessThan(layout.getFirstGhost());
          assertThat(positions[arcs.neighbors()[arc]]).isGreaterThan(position);
        }
      }
    }
    Set<List<Integer>> pairs = new HashSet<>();
    for (int edge = 0; edge < contracted.coreSources().length; edge++) {
      int source = contracted.coreSources()[edge];
      int target = contracted.coreTargets()[edge];
      assertThat(source).isNotEqualTo(target);
      assertThat(Math.min(positions[source], positions[target])).isEqualTo(order.length);
      assertThat(
              pairs.add(
                  directed || source < target ? List.of(source, target) : List.of(target, source)))
          .isTrue();
    }
  }

  /** Adds a loop at each vertex, so that the oracle's indexes are the local indexes. */
  private static SequentialDijkstra createOracle(
      int localCount, boolean directed, int[] sources, int[] targets, long[] weights) {
    LongStream loops =
        LongStream.range(0, localCount).flatMap(vertex -> LongStream.of(vertex, vertex, 0));
    LongStream edges =
        IntStream.range(0, sources.length)
            .boxed()
            .flatMapToLong(edge -> LongStream.of(sources[edge], targets[edge], weights[edge]));
    return new SequentialDijkstra(
        TestGraph.fromTriples(directed, LongStream.concat(loops, edges).toArray()));
  }

  /** Runs the upward search, the core search and the sweep. */
  private static long[] computeDistances(
      ContractedCell contracted, SequentialDijkstra core, int source) {
    int[] order = contracted.order();
    long[] upward = new long[core.getVertexIds().length];
    Arrays.fill(upward, UNREACHABLE);
    upward[source] = 0;
    Arcs out = contracted.outArcs();
    for (int position = 0; position < order.length; position++) {
      for (int arc = out.starts()[position]; arc < out.starts()[position + 1]; arc++) {
        relaxArc(upward, out.neighbors()[arc], upward[order[position]], out.weights()[arc]);
      }
    }
    long[] distances = upward.clone();
    boolean[] contractedFlags = new boolean[upward.length];
    Arrays.stream(order).forEach(vertex -> contractedFlags[vertex] = true);
    for (int entry = 0; entry < upward.length; entry++) {
      if (upward[entry] != UNREACHABLE && !contractedFlags[entry]) {
        long[] fromEntry = core.computeDistances(entry);
        for (int vertex = 0; vertex < upward.length; vertex++) {
          relaxArc(distances, vertex, fromEntry[vertex], upward[entry]);
        }
      }
    }
    Arcs in = contracted.inArcs();
    for (int position = order.length - 1; position >= 0; position--) {
      for (int arc = in.starts()[position]; arc < in.starts()[position + 1]; arc++) {
        relaxArc(distances, order[position], distances[in.neighbors()[arc]], in.weights()[arc]);
      }
    }
    return distances;
  }

  private static void relaxArc(long[] distances, int target, long distance, long weight) {
    if (distance != UNREACHABLE) {
      distances[target] =
          Math.min(distances[target], DistanceLayout.FIXED_POINT.add(distance, weight));
    }
  }
}
