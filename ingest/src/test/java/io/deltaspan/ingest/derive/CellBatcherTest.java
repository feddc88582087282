package io.deltaspan.ingest.derive;

import static io.deltaspan.format.snapshot.EdgeEntries.NO_CELL;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.format.snapshot.EdgeEntries;
import io.deltaspan.ingest.records.RowPartitions;
import io.deltaspan.transport.exchange.ExchangeGroup;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CellBatcherTest {
  private static final int CELL_COUNT = 50;
  private static final int RANGE_COUNT = 40;
  private static final int RANGE_LENGTH = 1000;

  private record Row(int cell, long edgeId, long weight) {}

  /** The ranges start again from small ids after each {@code runLength} of them. */
  @ParameterizedTest
  @CsvSource({"40,1000000,1", "40,10000,4", "20,1000000,2", "1,1000000,40"})
  void sendsOneAscendingBlockPerCellAndBatch(int runLength, long maxRowCount, int batchCount) {
    SplittableRandom random = new SplittableRandom(1);
    List<Row> expectedRows = new ArrayList<>();
    List<Row> sentRows = new ArrayList<>();
    List<Integer> blockCells = new ArrayList<>();
    RowPartitions.Sender sender =
        (cell, columns, start, end) -> {
          assertThat(Arrays.copyOfRange(columns[0], start, end)).isSorted();
          blockCells.add(cell);
          for (int row = start; row < end; row++) {
            sentRows.add(new Row(cell, columns[0][row], columns[1][row]));
          }
        };
    try (ExchangeGroup group = ExchangeGroup.openLocalGroup(1 << 20)) {
      CellBatcher batcher =
          new CellBatcher(CELL_COUNT, 7, maxRowCount, new RowViolations(group.getExchange(0)));
      for (int range = 0; range < RANGE_COUNT; range++) {
        long firstId = (long) (range % runLength) * RANGE_LENGTH;
        long[] ids = LongStream.range(firstId, firstId + RANGE_LENGTH).toArray();
        long[] weights = random.longs(RANGE_LENGTH, 0, 1 << 20).toArray();
        int[] firstCells = random.ints(RANGE_LENGTH, 0, CELL_COUNT).toArray();
        int[] secondCells = new int[RANGE_LENGTH];
        for (int row = 0; row < RANGE_LENGTH; row++) {
          expectedRows.add(new Row(firstCells[row], ids[row], weights[row]));
          secondCells[row] = row % 9 == 0 ? (firstCells[row] + 1) % CELL_COUNT : NO_CELL;
          if (secondCells[row] != NO_CELL) {
            expectedRows.add(new Row(secondCells[row], ids[row], weights[row]));
          }
        }
        batcher.addRows(
            sender, new long[][] {ids, weights}, new EdgeEntries(ids, firstCells, secondCells));
      }
      batcher.sendBatch(sender);
    }
    assertThat(blockCells).hasSize(batchCount * CELL_COUNT).startsWith(7, 8);
    assertThat(sentRows.stream().map(Row::toString).sorted().toList())
        .isEqualTo(expectedRows.stream().map(Row::toString).sorted().toList());
  }
}
