package io.deltaspan.engine.hierarchy.build;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.engine.hierarchy.CoreCell;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.index.SweepArcs;
import io.deltaspan.format.index.SweepProgram;
import java.util.BitSet;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Contracts lattices whose weights the distance matrix must round, against BigInteger sums. */
class ExactContractionTest {
  @ParameterizedTest
  @EnumSource
  void preservesExactDistances(WeightStyle style) {
    for (long seed = 0; seed < 24; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      boolean directed = seed % 2 == 0;
      TestLattice lattice =
          new TestLattice(
              random.nextInt(3, 25), directed, style.isFixedPoint(), random, style::drawWeight);
      CoreCell cell = lattice.cell;
      // With fewer sweeps, the two ends of an edge more often have different bounds.
      ContractedCell contracted =
          lattice.contractCell(new ContractionOptions(48, 10, 1 + (int) (seed % 3)));
      assertThat(contracted.order()).isNotEmpty();
      ContractionAssertions.assertPreservesDistances(cell, directed, contracted, seed);
      checkStoredWeights(SweepCompiler.compileProgram(cell.layout(), directed, contracted));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void findsTiesInAnyUnit(boolean directed) {
    int unitArcCount = countUniformArcs(directed, true, 1);
    assertThat(countUniformArcs(directed, true, 1_000_000_000_003L))
        .isLessThan(unitArcCount * 11 / 10);
    assertThat(countUniformArcs(directed, false, Double.doubleToLongBits(1.0 / 7)))
        .isLessThan(unitArcCount * 11 / 10);
  }

  /** The matrix counts a hub's column from its lightest arc. */
  @ParameterizedTest
  @ValueSource(longs = {40_000, 1L << 40, 1L << 59})
  void prunesHubArcsThatAreMuchLongerThanTheRegion(long offset) {
    for (long seed = 0; seed < 6; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      long maxWeight = seed % 2 == 0 ? 500 : 50_000;
      CoreCell lattice =
          new TestLattice(20, false, true, random, source -> source.nextLong(1, maxWeight)).cell;
      int hub = lattice.layout().firstHub();
      int[] targets = lattice.targets().clone();
      long[] weights = lattice.weights().clone();
      for (int edge = 0; edge < targets.length; edge++) {
        if (edge % 9 == 0 && Math.max(lattice.sources()[edge], targets[edge]) < hub) {
          targets[edge] = hub;
          weights[edge] *= 20;
        }
        weights[edge] += Math.max(lattice.sources()[edge], targets[edge]) == hub ? offset : 0;
      }
      CoreCell cell = new CoreCell(lattice.layout(), lattice.sources(), targets, weights, 1);
      ContractedCell contracted =
          CellContractor.contractCell(
              cell,
              new BitSet(),
              DistanceLayout.FIXED_POINT,
              false,
              ContractionOptions.DEFAULT,
              () -> {});
      ContractionAssertions.assertPreservesDistances(cell, false, contracted, seed);
      assertThat(IntStream.of(contracted.inArcs().neighbors()).filter(end -> end == hub).count())
          .isLessThan(IntStream.of(targets).filter(end -> end == hub).count() / 2);
    }
  }

  private static int countUniformArcs(boolean directed, boolean fixedPoint, long weight) {
    ContractedCell contracted =
        new TestLattice(40, directed, fixedPoint, new SplittableRandom(0), _ -> weight)
            .contractCell();
    assertThat(contracted.order().length).isGreaterThan(40 * 39 * 9 / 10);
    return contracted.inArcs().getCount() + contracted.coreSources().length;
  }

  private static void checkStoredWeights(SweepProgram program) {
    ByteWriter output = new ByteWriter();
    program.write(output);
    SweepArcs arcs = program.inArcs();
    assertThat(SweepProgram.read(new ByteReader(output.toByteArray()), arcs.wordCount))
        .usingRecursiveComparison()
        .isEqualTo(program);
  }
}
