package io.deltaspan.ingest.input;

import static io.deltaspan.testing.ParquetSamples.readSample;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.deltaspan.api.LoadRequest;
import io.deltaspan.format.WeightFormat;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DirectionInputTest extends LoadFixture {
  private static final String PGROUTING =
      """
      gid,source,target,length_m,cost,reverse_cost
      1,1,2,500,5,5
      2,3,2,100,1,-1
      3,3,4,2000,20,20
      4,4,1,200,2,2
      """;
  private static final String GMNS =
      """
      link_id,from_node_id,to_node_id,directed,length
      1,1,2,0,5
      2,3,2,1,1
      3,3,4,0,20
      4,4,1,0,2
      """;
  private static final String OSMNX =
      """
      u,v,key,osmid,oneway,length
      1,2,0,8,False,5
      2,1,0,8,False,6
      2,3,0,9,True,4
      """;

  private LoadRequest createRequest(String text, String... columns) {
    return createRequest(upload("a", text, text.length() / 2))
        .withField("columns", columns.length == 0 ? null : columns);
  }

  /** Returns a request for one row whose direction column has the given name and value. */
  private LoadRequest createRowRequest(String name, String value) {
    return createRequest("u,v," + name + ",w\n1,2," + value + ",5\n", "direction=" + name);
  }

  @Test
  void readsTheTablesOfPgRoutingAndGmns() {
    for (LoadRequest request :
        List.of(createRequest(PGROUTING, "weight=cost"), createRequest(GMNS))) {
      assertThat(load(request).edges())
          .containsExactly("1:1>2:5/5", "2:3>2:1/-", "3:3>4:20/20", "4:4>1:2/2");
      assertThat(load(request.withField("directed", null)).directed()).isTrue();
      assertThat(load(request.withField("directed", false)).error())
          .contains("a, line 3: ", "--undirected", "--columns");
    }
  }

  @Test
  void loadsAsUndirectedIfNoRowContradictsIt() {
    Outcome outcome =
        load(createRequest("u,v,w,directed\n1,2,5,0\n2,1,5,0\n").withField("directed", false));
    assertThat(outcome.edges()).containsExactly("0:1>2:5", "1:2>1:5");
    assertThat(outcome.directed()).isFalse();
    assertThat(
            load(createRequest("u,v,weight,reverse_weight\n1,2,5,6\n").withField("directed", false))
                .error())
        .contains("--undirected");
  }

  @Test
  void readsNegativeAndMissingWeightsAsNoArc() {
    Outcome outcome =
        load(
            createRequest(
                "source,target,cost,reverse_cost\n2,1,-1,5\n2,3,4,-1\n7,8,-1,\n3,4,,0.25\n4,5,0,NA\n5,6,-0.5,\\N\n6,1,1,2"));
    assertThat(outcome.edges())
        .containsExactly(
            "0:2>1:-/5",
            "1:2>3:4/-",
            "2:7>8:-/-",
            "3:3>4:-/0.25",
            "4:4>5:0/-",
            "5:5>6:-/-",
            "6:6>1:1/2");
    assertThat(outcome.format()).isEqualTo(new WeightFormat(false, 2));
    assertThat(outcome.notes()).anyMatch(note -> note.startsWith("skipped 2 row(s)"));
  }

  @Test
  void appliesTheRulesOfWeightsToReverseWeights() {
    String header = "u;v;weight;reverse_weight\n";
    assertThat(load(createRequest(header + "1;2;1;0.12345678901234567\n")).format().exactSums())
        .isNotNull();
    assertThat(load(createRequest(header + "1;2;1;0.26\n").withField("weight_decimals", 1)).edges())
        .containsExactly("0:1>2:1/0.3");
    assertThat(load(createRequest(header + "1;2;-1,5;2,5\n")).edges())
        .containsExactly("0:1>2:-/2.5");
    assertThat(load(createRequest(header + "1;2;400;1.250\n")).error())
        .contains("--decimal-separator");
    assertThat(load(createRequest(header + "1;2;1;#DIV/0!\n")).error())
        .contains("line 2: reverse_weight '#DIV/0!' is not a number");
    assertThat(load(createRequest(header + "1;2;1;\n").withField("default_weight", "1")).error())
        .contains("a default weight does not apply", "omit --default-weight");
    assertThat(load(createRequest("u,v,w\n1,2,-1\n")).error()).contains("reverse_weight=NAME");
  }

  @ParameterizedTest
  @CsvSource({
    "directed, 1|true|TRUE|t|T|Y|1.0, 5/-",
    "directed, 0|False|f|F|N|0.0, 5/5",
    "oneway, yes|YES|true|1|t|FT, 5/-",
    "oneway, no|NO|false|0|f||NA|UNKNOWN|B, 5/5",
    "oneway, -1|reverse|REVERSED|TF|-1.0, -/5",
    "direction, 1|+1|forward|AB, 5/-",
    "direction, 0|both, 5/5",
    "direction, -1|backward|BA, -/5",
    "two_way, true|1|T, 5/5",
    "is_bidirectional, false|0|no, 5/-",
  })
  void readsTheSpellingsOfEachConvention(String name, String values, String expectedWeights) {
    for (String value : values.split("\\|", -1)) {
      assertThat(load(createRowRequest(name, value)).edges())
          .as(value)
          .containsExactly("0:1>2:" + expectedWeights);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "oneway, T|F|N|2|reversible|yes;no",
    "direction, |N|2|inbound|f|b|B",
    "directed, |2",
    "dir_flag, 0|-1"
  })
  void asksAboutValuesWithoutACertainMeaning(String name, String values) {
    for (String value : values.split("\\|", -1)) {
      LoadRequest request = createRowRequest(name, value);
      assertThat(load(request).error())
          .as(value)
          .contains("a, line 2: direction ", "--direction-values");
      assertThat(load(request.withField("direction_values", List.of(value + "=backward"))).edges())
          .containsExactly("0:1>2:-/5");
    }
  }

  @Test
  void readsTheUsersDirectionValues() {
    LoadRequest request = createRequest("u,v,w,oneway\n1,2,5,F\n2,3,6,N\n3,4,7,T\n4,5,8,B\n");
    assertThat(
            load(request.withField(
                    "direction_values", List.of("f=forward", "T=backward", "N=none")))
                .edges())
        .containsExactly("0:1>2:5/-", "2:3>4:-/7", "3:4>5:8/8");
    for (List<String> entries :
        List.of(List.of("T"), List.of("T=up"), List.of("T=both", "t=none"))) {
      assertThatThrownBy(() -> load(request.withField("direction_values", entries)))
          .hasMessageStartingWith("--direction-values");
    }
  }

  @Test
  void keepsAnArcOnlyIfItsWeightAndItsDirectionAllowIt() {
    String text =
        "source,target,cost,reverse_cost,one_way\n1,2,5,6,1\n2,3,5,6,-1\n3,4,5,6,2\n4,5,5,-5,3\n5,6,5,6,0\n";
    assertThat(
            load(createRequest(
                    text, "weight=cost", "reverse_weight=reverse_cost", "direction=one_way"))
                .edges())
        .containsExactly("0:1>2:5/-", "1:2>3:-/6", "2:3>4:5/6", "3:4>5:5/-", "4:5>6:5/6");
  }

  @Test
  void readsTheCodesOfOsm2pgroutingBesideAnotherWeight() {
    String text = "source,target,length_m,cost,reverse_cost,one_way\n1,2,5,1,1,2\n2,3,4,1,1,3\n";
    assertThat(load(createRequest(text, "weight=length_m")).edges())
        .containsExactly("0:1>2:5/5", "1:2>3:4/4");
  }

  @Test
  void asksAboutTheOneWayMarkerOfOsm2po() {
    String text = "source,target,cost,reverse_cost\n1,2,900000,1000000\n2,3,1.25,1000000.0\n";
    for (String type : List.of("auto", "float64")) {
      assertThat(load(createRequest(text).withField("weight_type", type)).error())
          .contains("a, line 3: ", "osm2po", "reverse_weight=NAME");
    }
    assertThat(load(createRequest(text, "reverse_weight=reverse_cost")).edges())
        .containsExactly("0:1>2:900000/1000000", "1:2>3:1.25/1000000");
  }

  @Test
  void asksWhetherBothArcsAreAlreadyRows() {
    String withoutOsmnxColumns = "u,v,oneway,length\n1,2,False,5\n2,3,True,4\n2,1,False,6\n";
    String withoutMirrorRow = OSMNX.replace("2,1,0,8,False,6\n", "");
    for (String text : List.of(OSMNX, withoutOsmnxColumns, withoutMirrorRow)) {
      assertThat(load(createRequest(text)).error()).contains("a, line 2: ", "osmnx", "direction=-");
      assertThat(load(createRequest(text, "direction=oneway")).error()).contains("osmnx");
      assertThat(load(createRequest(text, "direction=-")).edges()).startsWith("0:1>2:5");
      assertThat(
              load(createRequest(text).withField("direction_values", List.of("false=both")))
                  .edges())
          .startsWith("0:1>2:5/5");
    }
    String symmetric = OSMNX.replace(",6", ",5");
    assertThat(load(createRequest(symmetric)).error()).contains("osmnx");
    assertThat(load(createRequest(symmetric, "direction=oneway")).edges()).hasSize(3);
    assertThat(load(upload("a", readSample("pandas-osmnx"))).error())
        .contains("a, row 1: ", "osmnx");
  }

  @ParameterizedTest
  @CsvSource({
    "duckdb-reverse-cost, 0.1/7, 1200/-, -/2.25, true",
    "arrow-reverse-weight, 0.1/7, 1200/-, 2.25/-, false",
    "arrow-direction, 0.1/0.1, 1200/-, -/2.25, false",
    "arrow-direction-float, 0.1/0.1, 1200/-, -/2.25, false",
    "polars-directed, 0.1/0.1, 1200/-, 2.25/-, false",
    "pandas-oneway, 0.1/0.1, 1200/-, -/2.25, false",
  })
  void readsParquet(String name, String first, String second, String third, boolean hasClosedRow) {
    List<String> expected =
        new ArrayList<>(List.of("0:1>2:" + first, "1:2>30:" + second, "2:30>1:" + third));
    if (hasClosedRow) {
      expected.add("3:4>5:-/-");
    }
    assertThat(load(upload("a", readSample(name))).edges()).containsExactlyElementsOf(expected);
  }
}
