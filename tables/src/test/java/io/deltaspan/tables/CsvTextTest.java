package io.deltaspan.tables;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.format.WeightFormat;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CsvTextTest {
  private static String writeField(String text, boolean verbatim) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    CsvRowWriter rows = new CsvRowWriter(output, WeightFormat.INTEGER, ',', verbatim);
    byte[] bytes = ("#" + text).getBytes(StandardCharsets.UTF_8);
    rows.addText(bytes, 1, bytes.length - 1);
    rows.flush();
    return output.toString(StandardCharsets.UTF_8);
  }

  @ParameterizedTest
  @ValueSource(strings = {"NLRTM", "007", "Zürich HB", "-5", "-12#0", "+4420", "-a-b_", "a=b", "-"})
  void leavesOrdinaryIdUnchanged(String id) {
    assertThat(writeField(id, false)).isEqualTo(id);
    assertThat(writeField(id + "x".repeat(1000), false)).isEqualTo(id + "x".repeat(1000));
  }

  @ParameterizedTest
  @ValueSource(strings = {"a,b", "5\" pipe", "a\nb", "a\rb", "a;b", "a\tb", " a", "a "})
  void quotesSeparatorsAndOuterSpaces(String id) {
    assertThat(writeField(id, false)).isEqualTo('"' + id.replace("\"", "\"\"") + '"');
  }

  @ParameterizedTest
  @ValueSource(strings = {"=A1", "@SUM(A1)", "+1+1", "-2*3", "-SUM(A1)"})
  void escapesFormulaUnlessVerbatim(String id) {
    assertThat(writeField(id, false)).isEqualTo("'" + id);
    assertThat(writeField("\t" + id, false)).isEqualTo("\"'\t" + id + "\"");
    assertThat(writeField(id, true)).isEqualTo(id);
  }
}
