package io.deltaspan.engine.hierarchy.build;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.format.snapshot.CellLayout;
import java.util.Arrays;
import java.util.BitSet;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ParallelContractorTest {
  /** The seeds cover both directions, blocked vertices, scattered pieces and an omitted end. */
  @ParameterizedTest
  @EnumSource
  void preservesDistancesOnAnyThreads(WeightStyle style) {
    for (int seed = 0; seed < 16; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      boolean directed = (seed & 1) == 0;
      TestLattice lattice =
          new TestLattice(
              random.nextInt(8, 20), directed, style.isFixedPoint(), random, style::drawWeight);
      CellLayout layout = lattice.cell.layout();
      int[] pieces = new int[layout.getLocalCount()];
      Arrays.fill(pieces, ParallelContractor.NO_PIECE);
      BitSet blocked = new BitSet();
      for (int vertex = layout.boundaryCount(); vertex < layout.firstHub(); vertex++) {
        if ((seed & 2) == 0 && random.nextInt(5) == 0) {
          blocked.set(vertex);
        } else {
          pieces[vertex] = (seed & 4) == 0 ? 3 * vertex / layout.firstHub() : random.nextInt(3);
        }
      }
      long acceptedEdgeCount = (seed & 8) == 0 ? 0 : Long.MAX_VALUE;

      ContractedCell serial =
          contractLattice(lattice, directed, blocked, pieces, acceptedEdgeCount, _ -> {});

      ContractionAssertions.assertPreservesDistances(lattice.cell, directed, serial, seed);
      assertThat(serial.order()).isNotEmpty().doesNotHaveDuplicates();
      assertThat(
              contractLattice(
                  lattice,
                  directed,
                  blocked,
                  pieces,
                  acceptedEdgeCount,
                  Thread::startVirtualThread))
          .usingRecursiveComparison()
          .isEqualTo(serial);
    }
  }

  private static ContractedCell contractLattice(
      TestLattice lattice,
      boolean directed,
      BitSet blocked,
      int[] pieces,
      long acceptedEdgeCount,
      Executor threads) {
    return ParallelContractor.contractCell(
        lattice.cell,
        blocked,
        pieces.clone(),
        acceptedEdgeCount,
        (graph, vertices) ->
            CellContractor.contractCell(
                graph,
                vertices,
                lattice.arithmetic,
                directed,
                ContractionOptions.DEFAULT,
                () -> {}),
        threads);
  }
}
