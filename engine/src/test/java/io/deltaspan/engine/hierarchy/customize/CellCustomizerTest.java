package io.deltaspan.engine.hierarchy.customize;

import static io.deltaspan.engine.hierarchy.build.ContractionAssertions.assertPreservesDistances;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.engine.TestSnapshots;
import io.deltaspan.engine.hierarchy.ChildJvm;
import io.deltaspan.engine.hierarchy.CoreCell;
import io.deltaspan.engine.hierarchy.build.ContractedCell;
import io.deltaspan.engine.hierarchy.build.ContractionAssertions;
import io.deltaspan.engine.hierarchy.build.TestLattice;
import io.deltaspan.engine.hierarchy.build.WeightStyle;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.index.FrontTree;
import io.deltaspan.format.index.SweepProgram;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.testing.RandomGraphs;
import io.deltaspan.testing.TestGraph;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class CellCustomizerTest {
  private static final DistanceLayout INTEGERS = DistanceLayout.FIXED_POINT;

  /** The fronts are planned for other weights, and for edges of which a tenth is then closed. */
  @ParameterizedTest
  @EnumSource
  void preservesExactDistancesInLattices(WeightStyle style) {
    int customizedCount = 0;
    for (long seed = 0; seed < 24; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      boolean directed = seed % 2 == 0;
      TestLattice lattice =
          new TestLattice(
              random.nextInt(3, 30), directed, style.isFixedPoint(), random, style::drawWeight);
      FrontTree fronts = planFronts(lattice.cell, random);
      CoreCell cell = selectEdges(lattice.cell, lattice.arithmetic, random);
      Optional<ContractedCell> contracted =
          customizeCell(cell, fronts, lattice.arithmetic, directed);
      if (contracted.isPresent()) {
        assertPreservesDistances(cell, directed, contracted.get(), seed);
        customizedCount++;
      }
    }
    // Only paths with many weights far above the typical one saturate the rounded weights.
    assertThat(customizedCount).isGreaterThanOrEqualTo(style == WeightStyle.WIDE_RANGE ? 20 : 24);
  }

  /** These have loops, parallel edges, zero weights, hubs, ghosts and several components. */
  @Test
  void preservesDistancesInRandomCells() {
    long pivotCount = 0;
    for (long seed = 0; seed < 400; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      TestGraph graph = RandomGraphs.createGraph(seed, seed % 20 == 0 ? 1000 : 120);
      long weightLimit = 1L << random.nextInt(1, 50);
      Arrays.setAll(graph.edges().weights(), _ -> random.nextLong(weightLimit));
      CoreCell cell =
          CoreCell.fromCell(
              TestSnapshots.createSnapshot(graph, random.nextInt(1, 3), random.nextInt(6, 36), seed)
                  .getArcs(0),
              INTEGERS);
      if (cell.layout().ownedCount() > 0) {
        FrontTree fronts = planFronts(cell, random);
        ContractedCell contracted =
            customizeCell(cell, fronts, INTEGERS, graph.directed()).orElseThrow();
        assertPreservesDistances(cell, graph.directed(), contracted, seed);
        pivotCount += fronts.getPivotCount();
      }
    }
    assertThat(pivotCount).isGreaterThan(5_000);
  }

  /** Every weight fits in a lane, but sums of a few do not. */
  @ParameterizedTest
  @ValueSource(ints = {24, 26, 27, 28, 29})
  void detectsSaturatedSums(int weightBits) {
    SplittableRandom random = new SplittableRandom(weightBits);
    for (boolean directed : new boolean[] {false, true}) {
      CoreCell cell =
          new TestLattice(25, directed, true, random, source -> source.nextLong(1L << weightBits))
              .cell;
      ContractedCell contracted =
          customizeCell(cell, planFronts(cell, random), INTEGERS, directed).orElseThrow();
      assertPreservesDistances(cell, directed, contracted, weightBits);
    }
  }

  @Test
  void followsARenumberedBoundary() {
    SplittableRandom random = new SplittableRandom(1);
    CoreCell planned = createLattice(12, true);
    IntUnaryOperator reversal = vertex -> vertex < 12 ? 11 - vertex : vertex;
    CoreCell cell =
        new CoreCell(
            planned.layout(),
            Arrays.stream(planned.sources()).map(reversal).toArray(),
            Arrays.stream(planned.targets()).map(reversal).toArray(),
            planned.weights(),
            1);
    CellCustomizer customizer =
        CellCustomizer.customizeCell(
                cell,
                reversal,
                planFronts(planned, random),
                INTEGERS,
                true,
                Long.MAX_VALUE,
                () -> {})
            .orElseThrow();
    assertPreservesDistances(planned, true, contractTop(customizer, INTEGERS, true), 1);
  }

  @Test
  void refusesFrontsThatDoNotFitTheCell() {
    CoreCell cell = createLattice(20, false);
    FrontTree fronts = planFronts(cell, 0, 1000);
    assertThat(customizeCell(cell, fronts, INTEGERS, false)).isPresent();

    assertThat(customizeCell(createLattice(21, false), fronts, INTEGERS, false)).isEmpty();
    CellLayout layout = cell.layout();
    CellLayout widerBoundary =
        new CellLayout(
            0,
            200,
            layout.firstHub(),
            layout.ownedCount(),
            layout.hubIndexes(),
            layout.ghostAddresses());
    CoreCell widened =
        new CoreCell(widerBoundary, cell.sources(), cell.targets(), cell.weights(), 1);
    assertThat(customizeCell(widened, fronts, INTEGERS, false)).isEmpty();
    assertThat(
            CellCustomizer.customizeCell(
                cell, IntUnaryOperator.identity(), fronts, INTEGERS, false, 3, () -> {}))
        .as("a dense top")
        .isEmpty();
  }

  @Test
  void customizesOrRefusesAnAddedEdge() {
    CoreCell planned = createLattice(12, true);
    FrontTree fronts = planFronts(planned, 0, 1000);
    int refusedCount = 0;
    for (int seed = 0; seed < 100; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      int edgeCount = planned.sources().length + 1;
      CoreCell cell =
          new CoreCell(
              planned.layout(),
              Arrays.copyOf(planned.sources(), edgeCount),
              Arrays.copyOf(planned.targets(), edgeCount),
              Arrays.copyOf(planned.weights(), edgeCount),
              1);
      cell.sources()[edgeCount - 1] = random.nextInt(144);
      cell.targets()[edgeCount - 1] = random.nextInt(144);
      Optional<ContractedCell> contracted = customizeCell(cell, fronts, INTEGERS, true);
      if (contracted.isPresent()) {
        assertPreservesDistances(cell, true, contracted.get(), seed);
      } else {
        refusedCount++;
      }
    }
    assertThat(refusedCount).isBetween(10, 90);
  }

  @Test
  void selectsEqualArcsWithAnyVectorLengthAndBoxesNoVector() throws Exception {
    String checksum = null;
    for (int maxVectorBytes : new int[] {32, 64}) {
      String[] lines =
          ChildJvm.runMain(
                  Probe.class,
                  "-Xbatch",
                  "-XX:TypeProfileWidth=0",
                  "-XX:MaxVectorSize=" + maxVectorBytes)
              .lines()
              .filter(line -> line.matches("-?\\d+"))
              .toArray(String[]::new);
      assertThat(Long.parseLong(lines[0])).as("allocated bytes").isLessThan(4_000_000);
      checksum = checksum == null ? lines[1] : checksum;
      assertThat(lines[1]).isEqualTo(checksum);
    }
  }

  /** Prints the bytes that a compiled customization allocates, and a checksum of its arcs. */
  static final class Probe {
    private Probe() {}

    static void main() {
      CoreCell cell = createLattice(50, true);
      FrontTree fronts = planFronts(cell, 0.3, 1000);
      ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
      for (int run = 0; ; run++) {
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        CellCustomizer customizer =
            CellCustomizer.customizeCell(
                    cell,
                    IntUnaryOperator.identity(),
                    fronts,
                    INTEGERS,
                    true,
                    Long.MAX_VALUE,
                    () -> {})
                .orElseThrow();
        if (run == 60) {
          System.out.println(threads.getCurrentThreadAllocatedBytes() - startBytes);
          long[] weights = contractTop(customizer, INTEGERS, true).inArcs().weights();
          System.out.println(Arrays.hashCode(Arrays.copyOf(weights, 10_000)));
          return;
        }
      }
    }
  }

  private static CoreCell createLattice(int width, boolean directed) {
    return new TestLattice(
            width, directed, true, new SplittableRandom(width), random -> random.nextInt(100, 300))
        .cell;
  }

  private static CoreCell selectEdges(
      CoreCell cell, DistanceLayout arithmetic, SplittableRandom random) {
    int[] edges =
        IntStream.range(0, cell.sources().length).filter(_ -> random.nextInt(10) > 0).toArray();
    return new CoreCell(
        cell.layout(),
        Arrays.stream(edges).map(edge -> cell.sources()[edge]).toArray(),
        Arrays.stream(edges).map(edge -> cell.targets()[edge]).toArray(),
        arithmetic.selectDistances(cell.weights(), edges),
        cell.wordCount());
  }

  private static FrontTree planFronts(CoreCell cell, SplittableRandom random) {
    return planFronts(cell, random.nextInt(3) * random.nextDouble(), 1 << random.nextInt(2, 10));
  }

  /** Delays vertices by their local index, and returns the fronts as they are read back. */
  private static FrontTree planFronts(CoreCell cell, double delay, int maxDegree) {
    CellLayout layout = cell.layout();
    NeighborLists graph =
        NeighborLists.create(layout.getFirstGhost(), cell.sources(), cell.targets());
    int[] interior = IntStream.range(layout.boundaryCount(), layout.firstHub()).toArray();
    int[] order = NestedDissection.orderVertices(graph, interior, delay, () -> {});
    assertThat(Arrays.stream(order).sorted().toArray()).isEqualTo(interior);
    ByteWriter output = new ByteWriter();
    FrontPlanner.planFronts(graph, order, maxDegree, () -> {}).write(output);
    return FrontTree.read(new ByteReader(output.toByteArray()));
  }

  private static Optional<ContractedCell> customizeCell(
      CoreCell cell, FrontTree fronts, DistanceLayout arithmetic, boolean directed) {
    return CellCustomizer.customizeCell(
            cell,
            IntUnaryOperator.identity(),
            fronts,
            arithmetic,
            directed,
            Long.MAX_VALUE,
            () -> {})
        .map(customizer -> contractTop(customizer, arithmetic, directed));
  }

  /** Returns what the stored sweep and the core do, in the local indexes of the plan. */
  private static ContractedCell contractTop(
      CellCustomizer customizer, DistanceLayout arithmetic, boolean directed) {
    CustomizedCell customized =
        CustomizedCell.contractTop(customizer, arithmetic, directed, () -> {});
    ByteWriter output = new ByteWriter();
    customized.compileSweep().write(output);
    return ContractionAssertions.decompileProgram(
        SweepProgram.read(new ByteReader(output.toByteArray()), arithmetic.getWordCount()),
        customized.extractCore());
  }
}
