package io.deltaspan.tables;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GeoJsonRowWriterTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "-90 | 90 | LineString | [[-90,10],[90,30]]",
        "175 | -165 | MultiLineString | [[[175,10],[180,15]],[[-180,15],[-165,30]]]",
        "-165 | 175 | MultiLineString | [[[-165,10],[-180,25]],[[180,25],[175,30]]]",
        "180 | -180 | MultiLineString | [[[180,10],[180,10]],[[-180,10],[-180,30]]]"
      })
  void cutsAnEdgeAtTheAntimeridian(double start, double end, String type, String coordinates) {
    assertThat(GeoJsonRowWriter.formatGeometry(start, 10, end, 30).replace(".0", ""))
        .isEqualTo("{\"type\":\"%s\",\"coordinates\":%s}", type, coordinates);
  }
}
