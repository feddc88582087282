package io.deltaspan.tables;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.format.WeightFormat;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CsvRowWriterTest {
  @ParameterizedTest
  @ValueSource(ints = {-1, 0, 1, 7, 8, 9, 18})
  void printsAsTheWeightFormatDoes(int decimalCount) {
    WeightFormat format =
        decimalCount < 0 ? WeightFormat.FLOAT64 : new WeightFormat(false, decimalCount);
    SplittableRandom random = new SplittableRandom(decimalCount);
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    CsvRowWriter writer = new CsvRowWriter(output, format, ',');
    writer.writeHeader("id,empty,weight");
    StringBuilder expected = new StringBuilder("id,empty,weight\n");
    for (int row = 0; row < 20_000; row++) {
      long id =
          row < 57
              ? Math.powExact(10L, row / 3) + row % 3 - 1
              : random.nextLong() >>> random.nextInt(1, 64);
      long weight = random.nextLong() >>> random.nextInt(2, 64);
      writer.addId(id);
      writer.addEmpty();
      writer.addWeight(weight);
      writer.endRow();
      expected.append(id).append(",,").append(format.format(weight)).append('\n');
    }
    writer.flush();
    assertThat(output.toString(StandardCharsets.UTF_8)).isEqualTo(expected.toString());
  }

  @Test
  void buffersHeaderWithRows() {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    CsvRowWriter writer = new CsvRowWriter(output, WeightFormat.INTEGER, ',');
    writer.writeHeader("source,vertex");
    assertThat(output.size()).isZero();
    writer.flush();
    assertThat(output.toString(StandardCharsets.UTF_8)).isEqualTo("source,vertex\n");
  }
}
