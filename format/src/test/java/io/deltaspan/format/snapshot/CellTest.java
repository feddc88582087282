package io.deltaspan.format.snapshot;

import static io.deltaspan.format.EdgeBatch.NO_ARC;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.format.EdgeBatch;
import io.deltaspan.format.WeightFormat;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CellTest {
  @Test
  void expandsEachRowToItsArcsInTheOrderOfWeightAndId() {
    long largest = WeightFormat.OVERFLOW - 1;
    EdgeBatch rows =
        EdgeBatch.fromTwoWayRows(
            new long[5],
            new long[5],
            new long[] {largest, 1, NO_ARC, 3, 4},
            new long[] {0, 4, 2, 3, NO_ARC},
            new long[] {10, 15, 12, 13, 14});
    byte[] content =
        new Cell(
                new CellLayout(0, 0, 2, 2, new int[0], new long[0]),
                new long[] {Long.MIN_VALUE, Long.MAX_VALUE},
                new int[] {0, 0, 0, 0, 0},
                new int[] {1, 1, 1, 1, 1},
                rows.weights(),
                rows.edgeIds(),
                rows.arcCodes())
            .encode();

    assertThat(Cell.decodeRows(content).weights()).containsExactly(0, 1, 2, 3, 4);
    assertThat(Cell.decodeOwnedIds(content)).containsExactly(Long.MIN_VALUE, Long.MAX_VALUE);
    assertThat(Cell.decodeRows(content).countDecodedEdges()).isEqualTo(8);
    Cell arcs = Cell.decodeArcs(content);
    assertThat(arcs.weights()).containsExactly(0, 1, 2, 3, 3, 4, 4, largest);
    assertThat(arcs.edgeIds()).containsExactly(10, 15, 12, 13, 13, 14, 15, 10);
    assertThat(arcs.edgeSources()).containsExactly(1, 0, 1, 0, 1, 0, 1, 0);
    assertThat(arcs.edgeTargets()).containsExactly(0, 1, 0, 1, 0, 1, 0, 1);
    assertThat(
            IntStream.range(0, 8)
                .mapToLong(PackedCell.openArcs(content).weights()::getValue)
                .toArray())
        .isEqualTo(arcs.weights());
  }
}
