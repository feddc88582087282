package io.deltaspan.engine.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.MemoryArtifact;
import io.deltaspan.graph.SnapshotLayout;
import io.deltaspan.graph.WeightFormat;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CellBalancerTest {
  private static final int WORKER_COUNT = 16;
  private static final int CELLS_PER_WORKER = 10;
  private static final int CELL_COUNT = WORKER_COUNT * CELLS_PER_WORKER;

  private final int[] initialRanks =
      IntStream.range(0, CELL_COUNT).map(cell -> cell / CELLS_PER_WORKER).toArray();
  private final long[] picosPerEdge = LongStream.generate(() -> 1000).limit(WORKER_COUNT).toArray();

  private static int[] listHolders(int cell) {
    return new int[] {cell / CELLS_PER_WORKER, cell % WORKER_COUNT, (7 * cell + 3) % WORKER_COUNT};
  }

  private int[] balanceCells() {
    int[] sizes = IntStream.generate(() -> 999).limit(CELL_COUNT).toArray();
    SnapshotLayout layout =
        new SnapshotLayout(false, WeightFormat.INTEGER, 0, 0, 0, 0, 0, 1, sizes, sizes);
    return CellBalancer.balanceCells(
        new AssignedSnapshot(
            layout, new MemoryArtifact(), initialRanks, CellBalancerTest::listHolders),
        picosPerEdge,
        8);
  }

  private static long countCells(int[] rankOfCell, int rank) {
    return Arrays.stream(rankOfCell).filter(owner -> owner == rank).count();
  }

  @Test
  void movesCellsOfASlowWorkerToTheirHolders() {
    picosPerEdge[5] = 3000;

    int[] rankOfCell = balanceCells();

    assertThat(countCells(rankOfCell, 5)).isEqualTo(4);
    assertThat(rankOfCell[5 * CELLS_PER_WORKER]).as("the cell that was timed").isEqualTo(5);
    for (int cell = 0; cell < CELL_COUNT; cell++) {
      assertThat(listHolders(cell)).contains(rankOfCell[cell]);
    }
  }

  @Test
  void movesNothingForASmallDifferenceInSpeed() {
    picosPerEdge[5] = 1250;

    assertThat(balanceCells()).isEqualTo(initialRanks);
  }

  @Test
  void boundsTheShareOfFastWorkers() {
    Arrays.setAll(picosPerEdge, rank -> rank % 2 == 0 ? 10 : 1000);

    int[] rankOfCell = balanceCells();

    assertThat(
            IntStream.range(0, WORKER_COUNT)
                .mapToLong(rank -> countCells(rankOfCell, rank))
                .max()
                .orElseThrow())
        .isBetween(11L, 14L);
  }
}
