package io.deltaspan.tables.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.deltaspan.tables.TableFormat;
import io.deltaspan.tables.parquet.ParquetColumn;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PointTableTest {
  @TempDir Path directory;

  private PointTable readText(String text, TableFormat format) throws IOException {
    Path file = Files.writeString(directory.resolve("points"), text.replace('/', '\n'));
    return new PointTable(file, null, null, TableOptions.createDefault(), format);
  }

  private static byte[] encodeFile(PointTable table, String vertex) {
    int count = table.longitudes.size();
    return table.encodeFile(
        Collections.nCopies(count, vertex), false, Collections.nCopies(count, "1.5"), false);
  }

  private String convertToCsv(byte[] parquet) throws IOException {
    Path file = Files.write(directory.resolve("points.parquet"), parquet);
    return new String(
        encodeFile(
            new PointTable(file, null, null, TableOptions.createDefault(), TableFormat.CSV), "8"),
        StandardCharsets.UTF_8);
  }

  @ParameterizedTest
  @CsvSource({
    "7, -8, INTEGER", "9223372036854775807, 1, INTEGER", "1.5, 2, DOUBLE", "1.5, 2.0, DOUBLE",
        "2, 2.0, TEXT",
    "1.10, 1.1, TEXT", "007, 7, TEXT", "0.1234567890123456789, 1, TEXT",
        "9223372036854775808, 1, TEXT", "1E5, 2, TEXT"
  })
  void infersANumberOnlyIfItPrintsBack(String first, String second, ParquetColumn.Type expected) {
    assertThat(new TextColumn("code", List.of(first, "", second), null).selectType().type())
        .isEqualTo(expected);
  }

  @Test
  void keepsTheStringsOfParquetAndReplacesOnlyItsOwnColumns() throws IOException {
    byte[] first =
        encodeFile(
            readText("site,Vertex,x,y,,/1.10,a,-2.5,48,,/1.1,b,3,49,,/", TableFormat.PARQUET), "7");
    Path file = Files.write(directory.resolve("first.parquet"), first);
    byte[] second =
        encodeFile(
            new PointTable(file, null, null, TableOptions.createDefault(), TableFormat.PARQUET),
            "9");
    assertThat(
            IdList.readFile(
                    Files.write(file, second), null, TableOptions.createDefault(), () -> false)
                .ids())
        .containsExactly("9", "9");
    assertThat(convertToCsv(second))
        .isEqualTo(
            "site,Vertex,x,y,vertex,snap_distance\n1.10,a,-2.5,48.0,8,1.5\n1.1,b,3.0,49.0,8,1.5\n");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "name,x,y/a,2,48/b,,/       | line 3: the longitude is missing",
        "name,x,y/a,894833,6265743/ | convert projected coordinates",
        "name x y note/a 2 48/      | line 2: expected 4 fields",
        "vertex,x,y/1,2,48/         | snap adds the column 'vertex'",
        "name,name,x,y/a,b,2,48/    | two columns have the name 'name'",
        "x,y,lon,lat/1,2,3,4/       | --columns longitude=NAME,latitude=NAME"
      })
  void namesTheCauseOfBadInput(String text, String expected) {
    assertThatThrownBy(() -> readText(text, TableFormat.PARQUET)).hasMessageContaining(expected);
  }

  private String snapText(String text, @Nullable String decimalSeparator) throws IOException {
    Path file = Files.writeString(directory.resolve("points"), text.replace('/', '\n'));
    PointTable table =
        new PointTable(file, null, decimalSeparator, TableOptions.createDefault(), TableFormat.CSV);
    return new String(encodeFile(table, "8"), StandardCharsets.UTF_8).replace('\n', '/');
  }

  @Test
  void refusesAPointThatMaySeparateThousandsUntilTheOptionDecides() throws IOException {
    String text = "x;y;tons/2,4;48,8;1.251/2,4;48,8;400/";
    for (TableFormat format : List.of(TableFormat.CSV, TableFormat.PARQUET)) {
      assertThatThrownBy(() -> readText(text, format))
          .hasMessageContainingAll("'1.251' is ambiguous", "'tons'", "--decimal-separator");
    }
    assertThat(snapText(text, ",")).contains(",1251,8,", ",400,8,");
    assertThat(snapText(text, ".")).contains(",1.251,8,", ",400,8,");
    assertThat(snapText("x;y;tons;code/2.125;48.125;1.251;1.251/2;48;0.5;A/", null))
        .contains("/2.125,48.125,1.251,1.251,8,");
  }

  @Test
  void escapesACopiedIdOnceAndReadsItBack() throws IOException {
    String output = snapText("depot,x,y/@home,2,48/", null);
    assertThat(output).contains("/'@home,");
    assertThat(snapText(output, null)).isEqualTo(output);
    Path file = Files.writeString(directory.resolve("snapped"), output.replace('/', '\n'));
    assertThat(IdList.readFile(file, "depot", TableOptions.createDefault(), () -> true).ids())
        .containsExactly("@home");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "//", "# no sites today/", ",,/"})
  void refusesAFileWithoutARecord(String text) {
    assertThatThrownBy(() -> readText(text, TableFormat.CSV))
        .hasMessageContaining("contains no points");
  }
}
