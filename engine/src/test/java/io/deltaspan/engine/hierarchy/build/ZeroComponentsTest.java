package io.deltaspan.engine.hierarchy.build;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.engine.hierarchy.CoreCell;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.snapshot.CellLayout;
import java.util.BitSet;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ZeroComponentsTest {
  @ParameterizedTest
  @ValueSource(ints = {30, 50, 70, 95})
  void preservesDistancesAtAnyShareOfZeroArcs(int zeroPercent) {
    for (long seed = 0; seed < 60; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      boolean directed = seed % 3 > 0;
      boolean fixedPoint = seed % 2 == 0;
      TestLattice lattice =
          new TestLattice(
              random.nextInt(3, 25),
              directed,
              fixedPoint,
              random,
              source -> {
                int steps = source.nextInt(100) < zeroPercent ? 0 : source.nextInt(1, 3);
                return fixedPoint ? steps : Double.doubleToLongBits(steps / 7.0);
              });
      ContractionAssertions.assertPreservesDistances(
          lattice.cell, directed, lattice.contractCell(), seed);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leavesOnlyTheBoundaryOfAFreeZone(boolean directed) {
    int width = 40;
    ContractedCell contracted =
        new TestLattice(width, directed, true, new SplittableRandom(1), _ -> 0).contractCell();
    assertThat(contracted.order()).hasSize(width * (width - 1));
    // Each boundary vertex has its cut edge, and its arcs to and from the center.
    assertThat(contracted.coreSources().length).isLessThanOrEqualTo(3 * width);
  }

  /** The arcs lead right and down, so every component is one vertex. */
  @Test
  void findsWitnessesAmongOneWayZeroArcs() {
    int width = 40;
    int[] arcs =
        IntStream.range(0, 2 * width * width)
            .filter(arc -> arc % 2 == 0 ? arc / 2 % width < width - 1 : arc / 2 / width < width - 1)
            .toArray();
    CoreCell cell =
        createCell(
            width * width,
            IntStream.of(arcs).map(arc -> arc / 2).toArray(),
            IntStream.of(arcs).map(arc -> arc / 2 + (arc % 2 == 0 ? 1 : width)).toArray());
    ContractedCell contracted = contractDirected(cell, new BitSet());
    ContractionAssertions.assertPreservesDistances(cell, true, contracted, 0);
    assertThat(contracted.coreSources()).isEmpty();
    assertThat(contracted.inArcs().getCount()).isLessThan(2 * width * width);
  }

  @Test
  void contractsTheMembersThatAnEarlierLevelLeft() {
    CoreCell cycle = createCell(4, new int[] {0, 1, 2, 3}, new int[] {1, 2, 3, 0});
    BitSet blocked = new BitSet();
    blocked.set(0, 4);
    assertThat(contractDirected(cycle, blocked).order()).hasSize(4);
  }

  private static CoreCell createCell(int vertexCount, int[] sources, int[] targets) {
    CellLayout layout = new CellLayout(0, 0, vertexCount, vertexCount, new int[0], new long[0]);
    return new CoreCell(layout, sources, targets, new long[sources.length], 1);
  }

  private static ContractedCell contractDirected(CoreCell cell, BitSet blocked) {
    return CellContractor.contractCell(
        cell, blocked, DistanceLayout.FIXED_POINT, true, ContractionOptions.DEFAULT, () -> {});
  }
}
