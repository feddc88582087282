package io.deltaspan.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Comparator;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RadixSortTest {
  @Test
  void ordersRowsLikeAStableComparisonSort() {
    SplittableRandom random = new SplittableRandom(1);
    for (int trial = 0; trial < 1000; trial++) {
      int rowCount = random.nextInt(1 << random.nextInt(14));
      long[] first = generateKeys(random, rowCount);
      long[] second = generateKeys(random, rowCount);

      assertThat(RadixSort.sortRows(first, second))
          .isEqualTo(
              IntStream.range(0, rowCount)
                  .boxed()
                  .sorted(
                      Comparator.<Integer>comparingLong(row -> first[row])
                          .thenComparingLong(row -> second[row]))
                  .mapToInt(row -> row)
                  .toArray());
    }
  }

  /** Rare outliers leave the other keys tied in their leading bits. */
  private static long[] generateKeys(SplittableRandom random, int count) {
    int shift = random.nextInt(Long.SIZE);
    int period = 1 << random.nextInt(16);
    long[] keys = new long[count];
    Arrays.setAll(
        keys,
        _ ->
            random.nextLong() >> (random.nextInt(period) == 0 ? random.nextInt(Long.SIZE) : shift));
    return keys;
  }
}
