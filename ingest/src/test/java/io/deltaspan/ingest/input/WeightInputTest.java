package io.deltaspan.ingest.input;

import static io.deltaspan.testing.ParquetSamples.readSample;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.deltaspan.api.LoadRequest;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WeightInputTest extends LoadFixture {
  private static final String THOUSANDS =
      "\ufefffrom;to;length_m\n1;2;1.250\n1;3;400\n2;4;12.000\n";

  private Outcome loadWith(String fieldName, Object value, String text) {
    return load(createRequest(upload("a", text)).withField(fieldName, value));
  }

  @ParameterizedTest
  @ValueSource(strings = {";", "\t", "|", ",", " ", "\u0001"})
  void asksWhetherAPointSeparatesThousands(String separator) {
    String text = THOUSANDS.replace(";", separator);
    assertThat(load(upload("a", text, 30)).error()).contains("a, line 2: ", "--decimal-separator");
    assertThat(loadWith("decimal_separator", ",", text).edges())
        .containsExactly("0:1>2:1250", "1:1>3:400", "2:2>4:12000");
    assertThat(loadWith("decimal_separator", ".", text).edges())
        .containsExactly("0:1>2:1.25", "1:1>3:400", "2:2>4:12");
  }

  @Test
  void findsThousandsPointsAndDecimalsBeyondTheHead() {
    String integers = "from;to;km\n" + "1;2;300\n".repeat(50_000);
    assertThat(load(upload("a", integers + "2;3;1.234")).error())
        .contains("line 50002: ", "--decimal-separator");
    String ambiguous = "from;to;km\n" + "1;2;1.250\n".repeat(50_000);
    assertThat(load(upload("a", ambiguous + "2;3;0.125\n")).edges()).startsWith("0:1>2:1.25");
  }

  @Test
  void takesEvidenceOnlyFromFilesWithTheSameSeparator() {
    assertThat(load(upload("a", "1;2;1.250\n"), upload("b", "2;3;0.5\n")).edges()).hasSize(2);
    assertThat(load(upload("a", "1;2;1.250\n"), upload("b", "2,3,0.5\n")).error())
        .contains("--decimal-separator");
    assertThat(load(upload("a", "1;2;1.250\n"), upload("b", "2;3;0,5\n")).error())
        .contains("--decimal-separator");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1,2,1.250\n1,3,400.000\n",
        "1 2 1.250\n1 3 400\n1 4 0.5\n",
        "1\t2\t1.250\n1\t3\t400.000\n",
        "1;2;1.250\n1;3;1400.000\n",
        "1;2;1.25\n1;3;400\n"
      })
  void readsAPointThatIsEvidentlyADecimalMark(String text) {
    assertThat(load(upload("a", text)).edges()).startsWith("0:1>2:1.25");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"1,250 | , | 1.25", "1,250 | . | 1250", "1.250.000 | , | 1250000"})
  void readsOtherWeightsWithTheDecimalSeparator(String weight, String separator, String expected) {
    String text = "u;v;w\n1;2;" + weight + "\n";
    assertThat(load(upload("a", text)).error()).contains("line 2: ", "--decimal-separator");
    assertThat(loadWith("decimal_separator", separator, text).edges())
        .containsExactly("0:1>2:" + expected);
  }

  @Test
  void refusesWeightThatContradictsTheDecimalSeparator() {
    assertThat(loadWith("decimal_separator", ",", "1;2;1.5\n").error())
        .contains("weight '1.5' is not a number with the --decimal-separator ','");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "\"\"", "NA", "NaN", "NULL", "\\N"})
  void skipsOrFillsMissingWeightsOnRequest(String marker) {
    String text = ",from_id,to_id,travel_time\n0,1,2,5.0\n1,1,3," + marker + "\n2,2,3,4.5\n";
    assertThat(load(upload("a", text)).error())
        .contains("line 3: weight ", "--skip-missing-weights", "--default-weight");
    Outcome skipped = loadWith("skip_missing_weights", true, text);
    assertThat(skipped.edges()).containsExactly("0:1>2:5", "2:2>3:4.5");
    assertThat(skipped.notes()).anyMatch(note -> note.startsWith("skipped 1 row(s)"));
    assertThat(loadWith("default_weight", "0.25", text).edges())
        .containsExactly("0:1>2:5", "1:1>3:0.25", "2:2>3:4.5");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "# Directed graph: example.txt\n# FromNodeId\tToNodeId\n1\t2\n2\t3\n",
        "%%MatrixMarket matrix coordinate pattern general\n%\n5 5 2\n1 2\n2 3\n",
        "source,target\n1,2\nsource,target\n2,3\n",
        "1 2\n2 3"
      })
  void givesTheDefaultWeightToFilesWithoutWeights(String text) {
    assertThat(load(upload("a", text)).error()).contains("--default-weight");
    assertThat(loadWith("default_weight", "0.5", text).edges())
        .containsExactly("0:1>2:0.5", "1:2>3:0.5");
  }

  @Test
  void skipsOnlyMissingWeights() {
    for (String weight : List.of("-1", "#DIV/0!", "inf", "5 km")) {
      assertThat(loadWith("skip_missing_weights", true, "u,v,w\n1,2," + weight + "\n").error())
          .contains("line 2: weight '" + weight + "' is ");
    }
    assertThat(loadWith("skip_missing_weights", true, "u,v,w\n1,2,\n").error())
        .contains("no edges");
    assertThat(
            load(createRequest(upload("a", readSample("bad-nan")))
                    .withField("skip_missing_weights", true))
                .edges())
        .containsExactly("1:2>30:1", "2:30>1:1");
  }

  @Test
  void comparesTheDataRowsWithTheExpectedEdgeCount() {
    LoadRequest request =
        createRequest(
                upload("a", "# roads\nu,v,w\n1,2,3\n\n2,3,\n", 15), upload("b", "u,v,w\n3,4,5\n"))
            .withField("skip_missing_weights", true);
    assertThat(load(request.withField("expected_edge_count", 3)).edges()).hasSize(2);
    for (int rowCount : new int[] {2, 4}) {
      assertThat(load(request.withField("expected_edge_count", rowCount)).error())
          .endsWith("the input has 3 data rows, but --expected-edge-count is " + rowCount);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "decimal_separator, x",
    "default_weight, -1",
    "default_weight, NaN",
    "expected_edge_count, -1"
  })
  void refusesInvalidOptionAtSubmission(String fieldName, String value) {
    assertThatThrownBy(() -> loadWith(fieldName, value, "1,2,3\n"))
        .hasMessageStartingWith("--" + fieldName.replace('_', '-'));
  }

  @Test
  void convertsDurationsToSeconds() {
    Outcome outcome =
        load(
            Stream.of(
                    "pandas-duration-s",
                    "pandas-duration-ms",
                    "pandas-duration-ns",
                    "polars-duration",
                    "arrow-spark-interval")
                .map(name -> upload(name, readSample(name)))
                .toArray(LoadRequest.InputFile[]::new));
    assertThat(outcome.edges())
        .containsExactly("0:1>2:60", "1:1>2:60", "2:1>2:60", "3:1>2:0.0015", "4:1>2:60");
    assertThat(outcome.notes()).anyMatch(note -> note.contains("seconds"));
  }

  @Test
  void refusesDurationsBesideNumbers() {
    assertThat(
            load(
                    upload("a", readSample("pandas-duration-ms")),
                    upload("b", "source,target,duration\n2,3,60000\n"))
                .error())
        .contains("a, row 1 has a weight of the type duration, but b, line 2");
  }

  @ParameterizedTest
  @CsvSource({"0.5,1,true", "0.5,7,false", "9007199254740993,1,false", "9007199254740992,1,true"})
  void followsTheMarkOfDoublesOnlyInTheRowsOfAnExport(
      String weight, String mark, boolean expected) {
    LoadRequest request =
        createRequest(
            upload(
                "a",
                "edge_id,source,target,weight,float64\n0,1,2,%s,%s\n".formatted(weight, mark)));
    Outcome outcome =
        runWorkers(
            worker -> {
              LoadedEdges edges = readEdges(worker, request);
              assertThat(edges.weightFormat().float64()).isEqualTo(expected);
              return edges;
            });
    assertThat(outcome.error()).isEmpty();
  }
}
