package io.deltaspan.tables;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.format.WeightFormat;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CsvTextTest {
  private static String writeField(String text, boolean verbatim) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    CsvRowWriter rows = new CsvRowWriter(output, WeightFormat.INTEGER, ',', verbatim);
    byte[] bytes = ("#" + text).getBytes(StandardCharsets.UTF_8);
    rows.addVertexName(0, bytes, 1, bytes.length - 1);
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
  @ValueSource(strings = {"NA", "A\u00a0", "\ufeffA"})
  void quotesOnlyInAnEdgeListWhatALoadWouldChange(String id) {
    assertThat(writeField(id, false)).isEqualTo(id);
    assertThat(CsvText.encodeField(id, false, true)).isEqualTo('"' + id + '"');
  }

  @ParameterizedTest
  @ValueSource(strings = {"a,b", "5\" pipe", "a\nb", "a\rb", "a;b", "a\tb", " a", "a "})
  void quotesSeparatorsAndOuterSpaces(String id) {
    assertThat(writeField(id, false)).isEqualTo('"' + id.replace("\"", "\"\"") + '"');
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "-33.9,18.4",
        "-33.9, -18.4",
        "+33.9;+18.4",
        "+44 20 7946",
        "-33°/18°",
        "'s-Hertogenbosch"
      })
  void keepsHarmlessIdThatStartsWithSignOrApostrophe(String id) {
    assertThat(writeField(id, false)).isIn(id, '"' + id + '"');
    assertThat(CsvIdNote.classifyId(id, false)).isNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"-A1", "+bc23", "+A1:B9"})
  void escapesCellReference(String id) {
    assertThat(writeField(id, false)).isEqualTo("'" + id);
  }

  @Test
  void printsDistinctIdsDistinctly() {
    List<String> ids = new ArrayList<>(List.of(""));
    for (int index = 0; ids.get(index).length() < 5; index++) {
      String prefix = ids.get(index);
      "'@-( a".chars().forEach(character -> ids.add(prefix + (char) character));
    }
    assertThat(ids.stream().map(id -> CsvText.encodeField(id, false)).distinct().count())
        .isEqualTo(ids.size());
  }

  @ParameterizedTest
  @CsvSource({
    "02134,NUMERIC",
    "1e5,NUMERIC",
    "+7,NUMERIC",
    "1.50,NUMERIC",
    "12345678901234567890,NUMERIC",
    "NA,MISSING",
    "None,MISSING",
    "@hub,ESCAPED",
    "2134,",
    "-7,",
    "1.5,",
    "NAM,",
    "0,"
  })
  void classifiesIdsThatReadersChange(String id, CsvIdNote expected) {
    assertThat(CsvIdNote.classifyId(id, false)).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"=A1", "@SUM(A1)", "+1+1", "-2*3", "-SUM(A1)", "'@hub", "-1 cmd|x!A0"})
  void escapesFormulaUnlessVerbatim(String id) {
    assertThat(writeField(id, false)).isEqualTo("'" + id);
    assertThat(writeField("\t" + id, false)).isEqualTo("\"'\t" + id + "\"");
    assertThat(writeField(id, true)).isEqualTo(id);
  }
}
