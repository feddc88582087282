package io.deltaspan.engine.hierarchy.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.engine.hierarchy.simd.RowCodec;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.WeightFormat;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RowCodecTest {
  @ParameterizedTest
  @CsvSource({"1, 1", "3, 1", "52, 1", "64, 1", "64, 2", "7, 3"})
  void decodesTheSelectedRows(int width, int wordCount) {
    DistanceLayout layout =
        wordCount == 1 ? DistanceLayout.FIXED_POINT : DistanceLayout.ofExactSums(wordCount, 0);
    SplittableRandom random = new SplittableRandom(width);
    long[] extremes = {0, WeightFormat.OVERFLOW, WeightFormat.UNREACHABLE};
    long[][] columns = new long[width][300 * wordCount];
    DistanceRows rows = new DistanceRows(layout);
    rows.resize(300, width);
    for (int source = 0; source < width; source++) {
      Arrays.setAll(
          columns[source],
          row ->
              row > 200 && random.nextInt(9) == 0
                  ? extremes[random.nextInt(3)]
                  : random.nextLong(2L << (row / wordCount / 5)));
      rows.setColumn(source, columns[source]);
    }
    int[] selected = IntStream.range(0, 250).map(index -> index + random.nextInt(50)).toArray();
    byte[] block = new RowCodec().encodeRows(rows, selected);

    DistanceRows copy = new DistanceRows(layout);
    copy.resize(selected.length, 2 * width);
    RowCodec.decodeBlocks(List.of(block, block), width, copy);

    for (int source = 0; source < 2 * width; source++) {
      long[] column = columns[source % width];
      assertThat(copy.copyColumn(source))
          .isEqualTo(
              Arrays.stream(selected)
                  .boxed()
                  .flatMapToLong(row -> Arrays.stream(layout.getDistance(column, row)))
                  .toArray());
    }
  }
}
