package io.deltaspan.server.step;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CellAssignerTest {
  private static final long[] SIZES = new SplittableRandom(1).longs(320, 900, 1100).toArray();

  private static double computeImbalance(int[] rankOfCell, int workerCount) {
    long[] loads = new long[workerCount];
    IntStream.range(0, SIZES.length).forEach(cell -> loads[rankOfCell[cell]] += SIZES[cell]);
    return Arrays.stream(loads).max().orElseThrow() / Arrays.stream(loads).average().orElseThrow();
  }

  @Test
  void balancedCellsStayOnTheirFirstHolder() {
    int[] ranks =
        CellAssigner.assignCells(SIZES, cell -> new int[] {cell % 4, 0}, new int[] {2, 2, 2, 2});
    IntStream.range(0, SIZES.length)
        .forEach(cell -> assertThat(ranks[cell] / 2).isEqualTo(cell % 4));
    assertThat(computeImbalance(ranks, 8)).isLessThan(1.05);
  }

  @Test
  void nodeWithoutCopiesGetsWork() {
    int[] ranks =
        CellAssigner.assignCells(SIZES, cell -> new int[] {cell % 2}, new int[] {2, 2, 4});
    assertThat(computeImbalance(ranks, 8)).isLessThan(1.1);
  }
}
