package io.deltaspan.engine.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.graph.WeightFormat;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DistanceRowsTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 3, 52, 64})
  void readsTheSelectedRowsThatItWrote(int width) {
    SplittableRandom random = new SplittableRandom(width);
    long[] extremes = {0, WeightFormat.OVERFLOW, WeightFormat.UNREACHABLE};
    long[][] columns = new long[width][300];
    DistanceRows rows = new DistanceRows();
    rows.resize(300, width);
    for (int source = 0; source < width; source++) {
      Arrays.setAll(
          columns[source],
          row ->
              row > 200 && random.nextInt(9) == 0
                  ? extremes[random.nextInt(3)]
                  : random.nextLong(2L << (row / 5)));
      rows.setColumn(source, columns[source]);
    }
    int[] selected = IntStream.range(0, 250).map(index -> index + random.nextInt(50)).toArray();
    ByteWriter output = new ByteWriter();
    rows.writeRows(output, selected);

    DistanceRows copy = new DistanceRows();
    copy.readRows(new ByteReader(output.toByteArray()));

    for (int source = 0; source < width; source++) {
      long[] column = columns[source];
      assertThat(copy.copyColumn(source))
          .isEqualTo(Arrays.stream(selected).mapToLong(row -> column[row]).toArray());
    }
  }
}
