package io.deltaspan.tables.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hardwood.InputFile;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.RowReader;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.tables.TableJoiner;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;

/** Reads the written files with an independent library. */
class ParquetRowWriterTest {
  /** Around the length of a page, and empty tables between others. */
  private static final int[] ROW_COUNTS = {
    0, 1, 2, 32, 33, 34, 0, 128, 129, 130, 16_384, 16_385, 3, 4, 5, 6, 7, 40_000
  };

  private static Stream<Object[]> listWeightTypes() {
    return Stream.of(
        new Object[] {WeightFormat.INTEGER, WeightFormat.OVERFLOW - 1},
        new Object[] {new WeightFormat(false, 3), 999_999_999_999_999_999L},
        new Object[] {new WeightFormat(false, 18), WeightFormat.OVERFLOW - 1},
        new Object[] {WeightFormat.FLOAT64, Double.doubleToLongBits(Double.MAX_VALUE)});
  }

  @ParameterizedTest
  @org.junit.jupiter.params.provider.MethodSource("listWeightTypes")
  void joinsTablesThatReadBackExactly(WeightFormat format, long maxWeight) throws IOException {
    List<ParquetColumn> columns =
        List.of(
            ParquetColumn.forIds("id", false, false),
            ParquetColumn.forIds("name", true, true),
            ParquetColumn.forWeights("weight", format, maxWeight, true));
    SplittableRandom random = new SplittableRandom(maxWeight);
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    TableJoiner joiner = new ParquetJoiner(file);
    List<List<Object>> expected = new ArrayList<>();
    for (int rowCount : ROW_COUNTS) {
      ParquetRowWriter rows = new ParquetRowWriter(columns);
      // No nulls, some, or only nulls.
      double nullShare = rowCount % 3 / 2.0;
      for (int row = 0; row < rowCount; row++) {
        // The bit width changes every 100 rows, from 64 bits to none.
        long id = random.nextLong() >> (row / 100 % 64);
        rows.addId(id);
        if (random.nextDouble() < nullShare) {
          rows.addEmpty();
          rows.addEmpty();
          expected.add(Arrays.asList(id, null, null));
        } else {
          // Runs of one name alternate with names that fill a large dictionary.
          int key = row / 600 % 2 == 0 ? row / 50 : random.nextInt(30_000);
          String name = "Zürich,\"" + key;
          byte[] bytes = name.getBytes(StandardCharsets.UTF_8);
          rows.addVertexName(key, bytes, 0, bytes.length);
          long weight = row == 0 ? maxWeight : random.nextLong(maxWeight) >>> random.nextInt(64);
          rows.addWeight(weight);
          expected.add(List.of(id, name, decodeWeight(format, weight)));
        }
        rows.endRow();
      }
      joiner.appendTable(rows.finishFile());
    }
    assertThatThrownBy(() -> readRows(file.toByteArray())).hasMessageContaining("magic");
    joiner.finishFile();
    assertThat(readRows(file.toByteArray()).equals(expected)).as("rows are equal").isTrue();
  }

  @Test
  void writesSchemaWithoutRows() throws IOException {
    ParquetRowWriter rows = new ParquetRowWriter(List.of(ParquetColumn.forIds("id", false, false)));
    assertThat(readRows(rows.finishFile())).isEmpty();
  }

  private static Object decodeWeight(WeightFormat format, long weight) {
    if (format.float64()) {
      return Double.longBitsToDouble(weight);
    }
    return format.decimalCount() == 0 ? weight : format.toExactDecimal(weight);
  }

  private static List<List<Object>> readRows(byte[] file) throws IOException {
    List<List<Object>> rows = new ArrayList<>();
    try (ParquetFileReader reader = ParquetFileReader.open(InputFile.of(ByteBuffer.wrap(file)));
        RowReader row = reader.rowReader()) {
      while (row.hasNext()) {
        row.next();
        rows.add(Stream.of("id", "name", "weight").map(row::getValue).toList());
      }
    }
    return rows;
  }
}
