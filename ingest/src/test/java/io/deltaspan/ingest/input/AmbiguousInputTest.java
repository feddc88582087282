package io.deltaspan.ingest.input;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.LoadRequest;
import io.deltaspan.tables.schema.IdList;
import io.deltaspan.tables.schema.TableOptions;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Input with two readings is refused until an option settles it. A slash stands for a line feed.
 */
class AmbiguousInputTest extends LoadFixture {
  private static final int LARGE_ROW_COUNT = 60_000;

  private Outcome loadText(String text, String columns) {
    return load(
        createRequest(upload("a", text.replace('/', '\n')))
            .withField("columns", columns == null ? null : List.of(columns.split(","))));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '!',
      quoteCharacter = '`',
      textBlock =
          """
          0,1,2/1,2,9 ! line 1: '0,1,2' may be a row ! source=0,target=1,weight=2 ! 0:1>2:9
          0 1 2/1 2 9 ! line 1: '0 1 2' may be a row ! source,target,weight ! 0:0>1:2
          id,u,v,km/100,1,2,5/101a,2,3,5 ! line 3: edge_id '101a' ! edge_id=- ! 0:1>2:5
          to from travel time/2 1 50/3 2 70 ! line 1: 'to from travel time' may be a header ! target,source,weight ! 0:1>2:50
          Roads/from node  km  to node/1 50 2/2 70 3 ! line 2: ! source,weight,target ! 0:1>2:50
          nach,von,km/2 1 50/3 2 70 ! has no source column ! target,source,weight ! 0:1>2:50
          u,v,cost (€),reverse_cost (£)/1,2,5,6 ! may hold the weight ! reverse_weight=reverse_cost ! 0:1>2:5/6
          % fare,origin,destination zone/50,1,2/70,2,3 ! may be a header ! weight,source,target ! 0:1>2:50
          % Target ID,Source ID,Toll/2,1,50 ! may be a header ! target,source,weight ! 0:1>2:50
          % destination city;origin port;fare/2 1 50 ! may be a header ! target,source,weight ! 0:1>2:50
          % km,von,nach/50,1,2 ! may be a header ! weight,source,target ! 0:1>2:50
          % source toll target/1 50 2 ! may be a header ! source,weight,target ! 0:1>2:50
          % [target] [source] [toll]/2 1 50 ! may be a header ! target,source,weight ! 0:1>2:50
          % von,nach,oneway/1,2,1 ! may be a header ! source,target,weight ! 0:1>2:1
          % duration start_station_id end_station_id/50 1 2 ! may be a header ! weight,source,target ! 0:1>2:50
          % distance node_i node_j/50 1 2 ! may be a header ! weight,source,target ! 0:1>2:50
          % km,von,nach,/50 1 2 ! may be a header ! weight,source,target ! 0:1>2:50
          % toll,source,target/50,1,2/70,2,3 ! may be a header ! weight,source,target ! 0:1>2:50
          % km von nach/50 1 2 ! may be a header ! weight,source,target ! 0:1>2:50
          id,u,v,km/#1,1,2,5/#2,2,3,4 ! line 2: the line may be a comment ! edge_id=- ! 0:1>2:5
          id,u,v,km/a,1,2,5/7,2,3,4 ! line 3: the column 'id' has the value '7' ! edge_id=- ! 0:1>2:5
          u,v,km,dir/1,2,5,NB/2,3,4,both ! line 3: the column 'dir' has the value 'both' ! direction=- ! 0:1>2:5
          u,v,km,dir/1,2,5,270 ! line 2: direction '270' ! direction=- ! 0:1>2:5
          """)
  void refusesUntilColumnsDecide(String text, String error, String columns, String firstEdge) {
    assertThat(loadText(text, null).error()).startsWith("INVALID_INPUT a, line").contains(error);
    assertThat(loadText(text, columns).edges()).startsWith(firstEdge);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '!',
      textBlock =
          """
          Distances from A to B/Printed by the road office/u,v,km/A,B,5 ! 1 !
          u,v,km/-,-,km/A,B,5 ! 2 ! source,target,weight
          u v km/--- --- ---/A B 5 ! 2 ! source,target,weight
          Road network/Edition of May/A B 5/B C 4 ! 2 !
          Roads/Edition of May 2026/A B 5/B C 4 ! 2 !
          Roads/Bremen, 2026/A,B,5/B,C,4 ! 2 !
          Roads/Bremen, May/A,B,5/B,C,4 ! 2 !
          Road network 2026/Edition of May/A B 5/B C 4 ! 2 !
          """)
  void namesSkipLinesForALineAboveTheRows(String text, int skipLineCount, String columns) {
    LoadRequest request = createRequest(upload("a", text.replace('/', '\n')));
    assertThat(load(request).error()).contains("--skip-lines");
    LoadRequest skipping =
        request
            .withField("skip_lines", skipLineCount)
            .withField("columns", columns == null ? null : List.of(columns.split(",")));
    assertThat(load(skipping).edges()).startsWith("0:'A'>'B':5");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "# Nodes: 3/1 2 5/2 3 7",
        "# Distances from each depot to source vertices/1 2 5/2 3 7",
        "# Format: source target toll/1 2 5/2 3 7",
        "# each line has source target weight/1 2 5/2 3 7",
        "# Weighted origin-destination matrix/1 2 5/2 3 7",
        "# source,target,toll/1,2,5/2,3,7",
        "# Source ID,Target ID,Toll/1,2,5/2,3,7",
        "# Source ID Target ID Toll/1 2 5/2 3 7",
        "# from_zone to_zone fare/1 2 5/2 3 7",
        "# station id,next station id,cost to destination/1,2,5/2,3,7",
        "# von,nach,km/1,2,5/2,3,7",
        "# Distances from city to city/1 2 5/2 3 7",
        "# Roads of Bremen, taken from OSM, up to date/1,2,5/2,3,7",
        "# Bremen, source: OSM, license: ODbL/1,2,5/2,3,7",
        "# Travel time, Bremen, 2026/1,2,5/2,3,7",
        "# Road network, Bremen, directed/1,2,5/2,3,7",
        "# sorted by: weight, source, target/1,2,5/2,3,7",
        "# u,v,km/# converted from: dst,src,weight/1,2,5/2,3,7",
        "Distances in km,,/1,2,5/2,3,7",
        "# i,j,v/1,2,5/2,3,7",
        "# Generated 2027-01-09, 1:15 local time/1,2,5/2,3,7",
        "# Units: km, minutes, EUR/1,2,5/2,3,7",
        "# v_i,v_j,w_ij/1,2,5/2,3,7",
        "# v,w,weight/1,2,5/2,3,7",
        "# id,neighbor,distance/1,2,5/2,3,7",
        "# src,dst,end_to_end_delay/1,2,5/2,3,7",
        "% author: V. Eins, A. Zwei, M. Drei/1,2,5/2,3,7",
        "# Column 1: source/# Column 2: target/# Column 3: km/1,2,5/2,3,7",
        "# 0: source, 1: target, 2: km/1,2,5/2,3,7",
        "# Format: distance in km/1,2,5/2,3,7",
        "from to travel time/1 2 5/2 3 7",
        "My road network/1,2,5/2,3,7",
        "u,v,km,toll,bridge,lanes/1,2,5,yes,0,1/2,3,7,no,1,2",
        "u,v,cost,fuel_cost,maxspeed/1,2,5,2,-1/2,3,7,3,50",
        "u,v,km,climb,toll/1,2,5,-3,5/2,3,7,-1,7",
        "u,v,km,elevation/1,2,5,300/2,3,7,-1",
        "u,v,length,Shape_Leng/1,2,5,5/2,3,7,7",
        "u,v,km,fare,return_date,returns/1,2,5,6,20260101,3/2,3,7,9,20260102,4",
        "u,v,km,return/1,2,5,empty/2,3,7,loaded",
        "Road network 2026/u v km/1 2 5/2 3 7",
        "id,u,v,km/e1,1,2,5/e2,2,3,7",
        "id,u,v,km,direction/,1,2,5,/e2,2,3,7,NB",
        "# Daily origin destination flows/1 2 5/2 3 7",
        "# Distance in km/1 2 5/2 3 7",
        "# Undirected graph, weights in km, one row per edge/1,2,5/2,3,7",
        "# Columns: km,source,target/5 1 2/7 2 3",
        "length (km)  source  target/5 1 2/7 2 3",
        "Road network, March, 2026/u,v,km/1,2,5/2,3,7",
        "Report,2026,3,14/u,v,km/1,2,5/2,3,7",
        "\"Road/network\",,/u,v,km/1,2,5/2,3,7",
        "\"Roads/u,v,km/1,2,5/2,3,7",
        "Origin,\"Travel/time\",Destination/1,5,2/2,7,3",
        "u,v,km/1,2,5/U,V,KM/2,3,7",
        "u,v,cost,Einbahn,b_cost,Type/1,2,5,no,5,Directed/2,3,7,yes,-1,Undirected",
      })
  void loadsOrdinaryFiles(String text) {
    assertThat(loadText(text, null).edges()).containsExactly("0:1>2:5", "1:2>3:7");
  }

  private Outcome loadWithDefaultWeight(String text, String... columns) {
    return load(
        createRequest(upload("a", text.replace('/', '\n')))
            .withField("default_weight", "9")
            .withField("columns", columns.length == 0 ? null : List.of(columns)));
  }

  @Test
  void readsACommentedHeaderWithoutAWeight() {
    assertThat(List.of("# source,target,oneway/1,2,0", "# oneway,u,v,id/0 1 2 0"))
        .flatMap(text -> loadWithDefaultWeight(text).edges())
        .containsExactly("0:1>2:9/9", "0:1>2:9/9");
    assertThat(loadWithDefaultWeight("# lanes,source,target/4,1,2").edges())
        .containsExactly("0:1>2:9");
    assertThat(loadWithDefaultWeight("# source target edge_id/1 2 50").edges())
        .containsExactly("50:1>2:9");
    assertThat(loadText("# source,target,oneway/1,2,0", null).error()).contains("may be a header");
  }

  @Test
  void refusesWeightsInDifferentCurrencies() {
    LoadRequest request =
        createRequest(
            upload("a", "u,v,cost\n1,2,5\n"),
            upload("b", "u,v,cost (€)\n2,3,6\n"),
            upload("c", "u,v,cost (£)\n3,4,7\n"));
    assertThat(List.of(request, request.withField("columns", List.of("weight=cost"))))
        .allSatisfy(each -> assertThat(load(each).error()).contains("'weight=cost (€)|cost (£)'"));
    assertThat(load(request.withField("columns", List.of("weight=cost (€)|cost (£)"))).edges())
        .hasSize(3);
  }

  @Test
  void loadsWhatOnlyResemblesAnotherForm() {
    assertThat(loadText("# SNAP/0 1 2/1 2 9", null).edges()).hasSize(2);
    assertThat(loadText("4 6 0/2 3 4/1 3 4/1 2 4/1 2 9", null).edges()).hasSize(5);
    LoadRequest undirected =
        createRequest(upload("a", "u,v,km,flag\n1,2,5,no\n")).withField("directed", false);
    assertThat(load(undirected).edges()).containsExactly("0:1>2:5");
  }

  @ParameterizedTest
  @ValueSource(strings = {"source=von,target=nach,weight=km", "von,nach,km"})
  void keepsEdgeIdsWhenColumnsNamesTheOtherRoles(String columns) {
    assertThat(loadText("edge_id,von,nach,km/100,1,2,5", columns).edges())
        .containsExactly("100:1>2:5");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '!',
      value = {
        "Total,%d,%d,9 ! true",
        "Grand total,%d.0,%d.0,9.0//# end/ ! true",
        "x,Total,%2$d,9 ! true",
        "Total,60000,60000,9 ! true",
        "x,%d,%d,9 ! true",
        "x,%d.0,%d.0,9 ! true",
        "x,%d,7,9 ! false"
      })
  void refusesTheTotalRowOfALargeFile(String lastRow, boolean isTotal) {
    long sum = (long) LARGE_ROW_COUNT * (LARGE_ROW_COUNT - 1) / 2;
    String text =
        IntStream.range(0, LARGE_ROW_COUNT)
            .mapToObj(row -> "road," + row + "," + (row + 1) + ",1/")
            .collect(
                Collectors.joining(
                    "", "name,u,v,km/", lastRow.formatted(sum, sum + LARGE_ROW_COUNT)));
    assertThat(loadText(text, null).error())
        .matches(isTotal ? "INVALID_INPUT a, line 60002: the row is a total.*" : "");
  }

  @ParameterizedTest
  @CsvSource({
    "travel_direction=both, travel_direction=forward, true, true",
    "One%20Way=yes, One%20Way=no, true, true",
    "oneway=no, oneway=no, true, true",
    "oneway=no, oneway=no, false, false",
    "oneway=yes, oneway=yes, true, false",
    "reverse_cost=-1, reverse_cost=5, true, true",
    "Einbahn=ja, Einbahn=nein, true, false",
    "direction=NB, direction=NB, true, false",
    "einbahn=0, einbahn=1, true, false",
    "car_oneway=no, car_oneway=no, true, true",
    "Type=Directed, Type=Undirected, false, false",
    "reverse=False, dir=exports, true, false",
    "direction=B, direction=B, true, true",
    "symmetric=true, symmetric=true, true, true",
    "province=AB/province=M, province=BA, false, false",
    "einbahn=yes, einbahn=__HIVE_DEFAULT_PARTITION__, true, false",
    "flow=both/flow=closed, flow=forward, true, false",
    "direction=NB, direction=__HIVE_DEFAULT_PARTITION__, true, false",
    "cost=5, cost=10, true, false",
    "cost=5, cost=5, true, false",
    "km_retour=5, km_retour=10, true, false",
    "edge_id=5, edge_id=10, true, true",
    "source=osm, source=survey, true, false",
    "roads/yes, roads/no, true, false",
    "roads/both, roads/forward, false, false",
    "'{no,yes}', '{no,yes}', true, false",
    "'{eu,no,us}', '{eu,no,us}', true, false",
    "roads/0, roads/1, true, false",
    "roads/no, roads/si, true, false",
    "toll=true, toll=false, true, false",
    "bucket=0, bucket=1, true, false"
  })
  void refusesPartitionsThatDecideTheArcs(
      String first, String second, boolean directed, boolean isRefused) {
    LoadRequest request =
        createRequest(
                upload(first + "/a", "u,v,km\n1,2,5\n"), upload(second + "/b", "u,v,km\n2,3,7\n"))
            .withField("directed", directed);
    assertThat(load(request).error()).matches(isRefused ? ".*the partition key.*" : "");
    assertThat(load(request.withField("all_partitions", true)).edges()).hasSize(2);
  }

  @Test
  void refusesFilesWithoutAHeaderThatArePartitionedBySource() {
    LoadRequest request =
        createRequest(upload("source=1/a", "2,5,3\n"), upload("source=2/a", "3,7,4\n"));
    assertThat(load(request).error()).contains("the partition key 'source' may give the source");
    assertThat(load(request.withField("columns", List.of("source", "target", "weight"))).edges())
        .hasSize(2);
  }

  @Test
  void joinsPartitionsWhoseHeaderTheOptionOverrides() {
    String text = "id,to,km\n1,2,5\n";
    LoadRequest request = createRequest(upload("region=eu/a", text), upload("region=us/a", text));
    assertThat(load(request.withField("columns", List.of("source", "target", "weight"))).edges())
        .containsExactly("0:1>2:5", "1:1>2:5");
  }

  @Test
  void readsTheHeaderOfPig() throws IOException {
    Path parts = Files.createDirectory(importDirectory.resolve("pig"));
    Files.writeString(parts.resolve(".pig_header"), "weight\tsource\ttarget\n");
    Files.writeString(parts.resolve("part-0"), "50\t1\t2\n");
    assertThat(load(new LoadRequest.InputFile("pig", null)).edges()).containsExactly("0:1>2:50");
  }

  @Test
  void refusesRowsAboveTheHeader() {
    assertThat(List.of("A,B,5/u,v,km/B,C,7", "A B 5/u v km/B C 7", "1 B 5/u v km/2 3 7"))
        .map(text -> loadText(text, null).error())
        .allMatch(error -> error.contains("line 1: the line may be a title or a row"));
  }

  @Test
  void loadsAnExportWhoseLastVertexIsNamedTotal() {
    String export = "edge_id,source,target,weight,reverse_weight/0,A,B,5,/1,B,C,7,/2,Total,Total,,";
    assertThat(loadText(export, null).edges()).hasSize(2);
    assertThat(loadText("edge_id,source,target,weight/1,1,2,5/2,2,3,4/Total,3,5,9", null).error())
        .contains("the row is a total");
  }

  @Test
  void refusesTheReverseOfANamedWeightInAnotherCurrency() {
    assertThat(loadText("u,v,toll (€),reverse_toll (£)/1,2,5,60", "weight=toll").error())
        .contains("may hold the weight");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '!',
      value = {"1,2,-1,3/3,4,5,1/ ! 16,24,16,16", "-1,-2,1,1/-3,4,1,1/ ! -16,8,8,8"})
  void refusesTheSumThatPandasAppends(String rows, String lastRow) {
    assertThat(loadText("u,v,cost,reverse_cost/" + rows.repeat(4) + lastRow, null).error())
        .contains("line 10: the row is a total");
  }

  @Test
  void loadsAnExportOfDoublesThatMostlyEqualItsMarker() {
    String text = "edge_id,source,target,weight,float64/0,1,2,1,1/1,2,3,1,1/2,3,4,2.5,1";
    Outcome outcome = loadText(text, null);
    assertThat(outcome.edges()).hasSize(3);
    assertThat(outcome.notes()).isNotEmpty().noneMatch(note -> note.contains("ignored"));
  }

  @Test
  void refusesTheTotalOfAllPartsInTheLast() {
    assertThat(
            load(upload("a", "u,v,km\n1,2,5\n2,3,4\n"), upload("b", "3,4,1\nTotal,9,10\n")).error())
        .contains("b, line 2: the row is a total");
  }

  @ParameterizedTest
  @ValueSource(strings = {"#N/D", "#N/B", "#¡REF!", "#Н/Д"})
  void refusesSpreadsheetErrorsInOtherLanguages(String marker) {
    assertThat(List.of(marker + ";3;6", "3;" + marker + ";6"))
        .map(row -> load(upload("a", "u;v;km\n1;2;5\n" + row + "\n")).error())
        .allSatisfy(error -> assertThat(error).contains("line 3: ", marker));
  }

  @ParameterizedTest
  @CsvSource({"0, 1, 1", "1, 1, 1", "0, 2, 0", "1, 2, 0"})
  void loadsARegularGraphWithGrowingWeights(int firstId, int factor, int offset) {
    String text =
        IntStream.range(firstId, 40)
            .mapToObj(id -> "%d,%d,%d/".formatted(id, factor * id + offset, id))
            .collect(Collectors.joining());
    assertThat(loadText("u,v,km/" + text, null).edges()).hasSize(40 - firstId);
  }

  /** Writes a directory with one file per partition. */
  private Path writeList(List<String> partitions, String... texts) throws IOException {
    Path parts = Files.createTempDirectory(directory, "depots");
    for (int index = 0; index < partitions.size(); index++) {
      Path partition = Files.createDirectories(parts.resolve(partitions.get(index)));
      Files.writeString(
          partition.resolve("part.csv"), texts[index % texts.length].replace('/', '\n'));
    }
    return parts;
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '!',
      value = {
        "region_id=3 ! osmid/5",
        "region_id=3 ! ,nearest_node/0,5",
        "region_id=3 ! Depots of the north/depot/5",
        "region_id=3 ! node,trucks/5,2",
        "region=north ! 5",
        "region=north ! store/5",
        "bucket=3 ! 5",
        "year=2026/month=1 ! store/5",
        "run_id=7 ! 5",
        "store=5 ! ,store/0,5"
      })
  void readsAnOrdinaryPartitionedList(String partition, String text) throws IOException {
    Path parts = writeList(List.of(partition, "hub=0"), text, "");
    assertThat(IdList.readFile(parts, null, TableOptions.createDefault(), () -> false).ids())
        .containsExactly("5");
  }

  @ParameterizedTest
  @ValueSource(strings = {"customer=42", "depots=500", "nodes=8", "node=7"})
  void readsAColumnOfVerticesInADirectoryOfAParameter(String name) throws IOException {
    Path parts = writeList(List.of(name), ",nearest_node/0,5");
    Path link = Files.createSymbolicLink(directory.resolve("current"), parts.resolve(name));
    for (Path path : List.of(link, parts.resolve(name))) {
      assertThat(IdList.readFile(path, null, TableOptions.createDefault(), () -> false).ids())
          .containsExactly("5");
    }
  }

  @ParameterizedTest
  @CsvSource({"'#¡REF!', windows-1252", "'#VÆRDI!', windows-1252", "'#Н/Д', windows-1251"})
  void skipsNoSpreadsheetErrorInACodePage(String marker, Charset charset) {
    byte[] content = ("u;v;km\n1;2;5\n" + marker + ";3;6\n").getBytes(charset);
    assertThat(load(upload("a", content)).error()).contains("line 3: ");
  }

  @Test
  void roundsNoOtherFileBesideAnExportOfDoubles() {
    assertThat(
            load(
                    upload("a", "edge_id,source,target,weight,float64\n0,1,2,1,1\n"),
                    upload("b", "edge_id,source,target,weight\n1,2,3,9007199254740993\n"))
                .edges())
        .contains("1:2>3:9007199254740993");
  }

  @Test
  void readsNoSizeLineOfAMatrixAsAnEdge() {
    String rest = " matrix coordinate real general/3 3 1/1 2 5";
    assertThat(loadText("%%Matrix Market" + rest, null).error()).contains("line 1: ");
    assertThat(loadText("% license/".repeat(120) + "%%MatrixMarket" + rest, null).edges())
        .containsExactly("0:1>2:5");
  }

  @Test
  void readsNamesInLatin9() {
    Charset charset = Charset.forName("ISO-8859-15");

    assertThat(
            load(
                    upload("a", "u,v,cost (€)\n1,2,5\n".getBytes(charset)),
                    upload("b", "u,v,cost (€)\n2,3,6\n"))
                .edges())
        .hasSize(2);
  }

  @Test
  void refusesDifferentCurrenciesInWindows1252() {
    Charset charset = Charset.forName("windows-1252");
    LoadRequest request =
        createRequest(
            upload("a", "u,v,cost (€)\n1,2,5\n".getBytes(charset)),
            upload("b", "u,v,cost (£)\n2,3,6\n".getBytes(charset)));
    assertThat(load(request).error()).contains("€", "£", "one unit");
    assertThat(load(request.withField("columns", List.of("weight=cost (€)|cost (£)"))).edges())
        .hasSize(2);
    assertThat(
            load(createRequest(request.files().getFirst(), upload("c", "u,v,cost (€)\n2,3,6\n")))
                .edges())
        .hasSize(2);
  }
}
