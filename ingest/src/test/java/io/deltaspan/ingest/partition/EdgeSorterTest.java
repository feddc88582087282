package io.deltaspan.ingest.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.common.RadixSort;
import io.deltaspan.format.snapshot.Cell;
import io.deltaspan.format.snapshot.CellLayout;
import java.util.Comparator;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EdgeSorterTest {
  /** The outliers leave all other rows tied in the leading bits, so that they are sorted again. */
  @ParameterizedTest
  @CsvSource({"0, 20", "3, 63", "20, 28", "44, 40", "62, 63"})
  void sortsByWeightAndIdWhateverTheirWidths(int weightBitCount, int idBitCount) {
    SplittableRandom random = new SplittableRandom(weightBitCount);
    EdgeSorter sorter = new EdgeSorter(true);
    for (int edgeCount : new int[] {0, 5000, 20, 700}) {
      long[] weights =
          random
              .longs(edgeCount)
              .map(bits -> bits % 997 == 0 ? Long.MAX_VALUE : bits & ((1L << weightBitCount) - 1))
              .toArray();
      long[] ids =
          random.longs().map(bits -> bits >>> -idBitCount).distinct().limit(edgeCount).toArray();
      sorter.startCell(edgeCount);
      for (int edge = 0; edge < edgeCount; edge++) {
        long[][] columns = {{0}, {edge}, {weights[edge]}, {ids[edge]}, {~edge}};
        sorter.addEdges(columns, 1, new int[] {edge}, new int[] {0});
      }
      Cell cell =
          sorter.createCell(new CellLayout(0, 0, 0, 0, new int[0], new long[0]), new long[0]);
      int[] order =
          IntStream.range(0, edgeCount)
              .boxed()
              .sorted(
                  Comparator.<Integer>comparingLong(edge -> weights[edge])
                      .thenComparingLong(edge -> ids[edge]))
              .mapToInt(edge -> edge)
              .toArray();
      assertThat(cell.weights()).isEqualTo(RadixSort.permute(weights, order));
      assertThat(cell.edgeIds()).isEqualTo(RadixSort.permute(ids, order));
      assertThat(cell.arcCodes()).isEqualTo(IntStream.of(order).mapToLong(edge -> ~edge).toArray());
      assertThat(cell.edgeTargets())
          .isEqualTo(IntStream.of(order).map(edge -> edge % 2 * edge).toArray());
    }
  }
}
