package io.deltaspan.query.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SplitPlannerTest {
  @ParameterizedTest
  @CsvSource({
    "150,   4,    22500,  400,  false",
    "3,     1024, 100000, 1024, false",
    "2000,  1024, 60,     8,    false",
    "20000, 4,    1,      8,    false",
    "40,    1024, 100000, 1024, true"
  })
  void coversTheRowsInOrderWithFewBoundedSplits(
      int sourceCount, int maxSourceBytes, int itemCount, int maxItemBytes, boolean isNearest) {
    SplittableRandom random = new SplittableRandom(sourceCount);
    int[] sourceBytes = random.ints(sourceCount, 1, maxSourceBytes + 1).toArray();
    int[] itemBytes = random.ints(itemCount, 1, maxItemBytes + 1).toArray();
    SplitPlanner.Rows all =
        new SplitPlanner.Rows(
            IntStream.range(0, sourceCount).toArray(), IntStream.range(0, itemCount).toArray());
    SplitPlanner cuts =
        new SplitPlanner(all, source -> sourceBytes[source], item -> itemBytes[item], isNearest);

    int longestSource = Arrays.stream(sourceBytes).max().orElseThrow();
    long rowCount = 0;
    long totalBytes = 0;
    for (int index = 0; index < cuts.countSplits(); index++) {
      SplitPlanner.Rows split = cuts.selectSplit(index);
      assertThat(split.sources().length).isBetween(isNearest ? sourceCount : 1, 512);
      long sizeBytes = 0;
      for (int source : isNearest ? new int[] {0} : split.sources()) {
        for (int item : split.items()) {
          if (rowCount++ != (long) source * itemCount + item) {
            throw new AssertionError("piece " + index + " is out of order at item " + item);
          }
          sizeBytes += (isNearest ? longestSource : sourceBytes[source]) + itemBytes[item];
        }
      }
      assertThat(sizeBytes).isLessThanOrEqualTo(cuts.getMaxSplitBytes());
      totalBytes += sizeBytes;
    }
    assertThat(rowCount).isEqualTo((isNearest ? 1L : sourceCount) * itemCount);
    assertThat(cuts.getMaxSplitBytes()).isLessThanOrEqualTo(SplitPlanner.MAX_SPLIT_BYTES);
    assertThat((long) cuts.countSplits())
        .isLessThanOrEqualTo(
            Math.max(
                3 * totalBytes / SplitPlanner.MAX_SPLIT_BYTES, Math.ceilDiv(sourceCount, 512)));
  }
}
