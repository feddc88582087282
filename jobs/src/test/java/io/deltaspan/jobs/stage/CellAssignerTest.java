package io.deltaspan.jobs.stage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class CellAssignerTest {
  private static final long[] SIZES = new SplittableRandom(1).longs(320, 900, 1100).toArray();

  private static double computeImbalance(int[] rankOfCell, int workerCount) {
    long[] loads = new long[workerCount];
    IntStream.range(0, SIZES.length).forEach(cell -> loads[rankOfCell[cell]] += SIZES[cell]);
    return Arrays.stream(loads).max().orElseThrow() / Arrays.stream(loads).average().orElseThrow();
  }

  @Test
  void balancedCellsStayOnTheirFirstReplicaNode() {
    int[] ranks =
        CellAssigner.assignCells(
            SIZES,
            cell -> new int[] {cell % 4, 0},
            new int[] {2, 2, 2, 2},
            _ -> 1,
            CellAssigner.Order.CONTIGUOUS);
    IntStream.range(0, SIZES.length)
        .forEach(cell -> assertThat(ranks[cell] / 2).isEqualTo(cell % 4));
    assertThat(computeImbalance(ranks, 8)).isLessThan(1.05);
  }

  @Test
  void movesTheCellsOfASlowNodeToTheirOtherReplicaNodes() {
    IntFunction<int[]> replicaNodes = cell -> new int[] {cell % 4, (cell + 1 + cell / 4 % 3) % 4};
    int[] ranks =
        CellAssigner.assignCells(
            SIZES,
            replicaNodes,
            new int[] {1, 1, 1, 1},
            node -> node == 0 ? 0.25 : 1,
            CellAssigner.Order.CONTIGUOUS);
    long[] loads = new long[4];
    for (int cell = 0; cell < SIZES.length; cell++) {
      assertThat(replicaNodes.apply(cell)).contains(ranks[cell]);
      loads[ranks[cell]] += SIZES[cell];
    }
    assertThat((double) loads[0] / loads[1]).isBetween(0.2, 0.3);
  }

  @Test
  void interleavingSpreadsEveryRegionOverAllWorkersAndKeepsCellsLocal() {
    SplittableRandom random = new SplittableRandom(2);
    int[][] replicaNodes = new int[SIZES.length][];
    Arrays.setAll(
        replicaNodes,
        cell ->
            IntStream.concat(IntStream.of(cell / 40), random.ints(0, 8))
                .distinct()
                .limit(3)
                .toArray());
    int[] threadCounts = {2, 2, 2, 2, 2, 2, 2, 2};
    int[] ranks =
        CellAssigner.assignCells(
            SIZES,
            cell -> replicaNodes[cell],
            threadCounts,
            _ -> 1,
            CellAssigner.Order.INTERLEAVED);
    for (int first = 0; first < SIZES.length; first += 40) {
      assertThat(Arrays.stream(ranks, first, first + 40).distinct().count())
          .isGreaterThanOrEqualTo(14);
    }
    assertThat(
            IntStream.range(0, SIZES.length)
                .filter(
                    cell ->
                        Arrays.stream(replicaNodes[cell])
                            .noneMatch(node -> node == ranks[cell] / 2))
                .count())
        .isLessThan(10);
    assertThat(computeImbalance(ranks, 16)).isLessThan(1.1);
  }

  @ParameterizedTest
  @EnumSource(CellAssigner.Order.class)
  void nodeWithoutCopiesGetsWork(CellAssigner.Order order) {
    int[] ranks =
        CellAssigner.assignCells(
            SIZES, cell -> new int[] {cell % 2}, new int[] {2, 2, 4}, _ -> 1, order);
    assertThat(computeImbalance(ranks, 8)).isLessThan(1.1);
  }
}
