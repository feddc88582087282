package io.deltaspan.engine.hierarchy.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.WeightFormat;
import java.util.Arrays;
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
    RowCodec codec = new RowCodec();
    int length = codec.encodeRows(rows, selected);

    DistanceRows copy = new DistanceRows(layout);
    copy.resize(selected.length, 5 + width);
    RowCodec.decodeRows(Arrays.copyOf(codec.getArray(), length), copy, 5, width);

    for (int source = 0; source < width; source++) {
      long[] column = columns[source];
      assertThat(copy.copyColumn(5 + source))
          .isEqualTo(
              Arrays.stream(selected)
                  .boxed()
                  .flatMapToLong(row -> Arrays.stream(layout.getDistance(column, row)))
                  .toArray());
    }
  }
}
