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
import org.junit.jupiter.params.provider.ValueSource;

class RowCodecTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 15, 16, 52, 64})
  void encodesNarrowRowsLikeWideOnes(int width) {
    SplittableRandom random = new SplittableRandom(width);
    DistanceRows wide = new DistanceRows(DistanceLayout.FIXED_POINT);
    DistanceRows narrow = new DistanceRows(DistanceLayout.FIXED_POINT);
    wide.resize(310, width);
    narrow.resizeNarrow(310, width);
    long[] extremes = {0, DistanceRows.MAX_NARROW_DISTANCE, WeightFormat.UNREACHABLE};
    Arrays.setAll(
        wide.getArray(),
        index ->
            index / width < 300
                ? random.nextLong(2L << (index / width / 10))
                : extremes[random.nextInt(3)]);
    narrow.copyLastRows(wide, 0);
    int[] rows = IntStream.range(0, 310).toArray();

    assertThat(wide.fitsNarrowRows()).isTrue();
    assertThat(new RowCodec().encodeRows(narrow, rows))
        .isEqualTo(new RowCodec().encodeRows(wide, rows));
    wide.getArray()[0] = DistanceRows.MAX_NARROW_DISTANCE + 1;
    assertThat(wide.fitsNarrowRows()).isFalse();
  }

  /** The changes are of every size, so some also change the byte count of their rows. */
  @ParameterizedTest
  @CsvSource({"1, 1", "3, 1", "52, 1", "64, 1", "64, 2", "7, 3"})
  void findsExactlyTheChangedSources(int width, int wordCount) {
    SplittableRandom random = new SplittableRandom(width);
    DistanceRows rows =
        new DistanceRows(
            wordCount == 1 ? DistanceLayout.FIXED_POINT : DistanceLayout.ofExactSums(wordCount, 0));
    int[] selected = IntStream.range(0, 9).toArray();
    rows.resize(selected.length, width);
    long[] words = rows.getArray();
    for (int trial = 0; trial < 500; trial++) {
      long limit = 2L << random.nextInt(60);
      Arrays.setAll(words, _ -> random.nextLong(limit));
      byte[] before = new RowCodec().encodeRows(rows, selected);
      boolean[] expected = new boolean[width];
      for (int index :
          random.ints(trial % 4, 0, selected.length * width * wordCount).distinct().toArray()) {
        words[index] ^= 1L << random.nextInt(62);
        expected[index / wordCount % width] = true;
      }

      byte[] after = new RowCodec().encodeRows(rows, selected);
      assertThat(RowCodec.findChangedSources(before, after, width, wordCount)).isEqualTo(expected);
    }
  }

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
