package io.deltaspan.ingest.derive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.deltaspan.api.Change;
import io.deltaspan.common.PartId;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.snapshot.CellAttributes;
import io.deltaspan.format.snapshot.CellBoxes;
import io.deltaspan.format.snapshot.CellCoordinates;
import io.deltaspan.format.snapshot.CellRows;
import io.deltaspan.format.snapshot.CellTopology;
import io.deltaspan.format.snapshot.EdgeAttribute;
import io.deltaspan.format.snapshot.SnapshotLayers;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Loads and derives attributes and coordinates, and compares every stored copy with a model. */
@Tag("slow")
class SnapshotColumnsTest {
  private static final String EDGES =
      "from,to,minutes,km,toll\n1,2,5,1.5,0\n2,3,7,2.25,3\n3,4,1,4,0\n";
  private static final String VERTICES = "id,lon,lat\n1,2.35,48.85\n2,-0.5,44.8\n3,5,-4\n";
  private static final Map<String, Object> OPTIONS =
      Map.of("directed", true, "attributes", List.of("km", "toll"));
  private static final Map<String, Object> COST_OPTIONS =
      Map.of("directed", true, "attributes", List.of("cost"), "columns", List.of("weight=cost"));

  @TempDir Path directory;

  private final Map<Long, List<BigDecimal>> attributesOfEdge = new TreeMap<>();
  private final Map<String, List<Double>> pointOfVertex = new HashMap<>();
  private SplittableRandom random = new SplittableRandom(0);
  private String idPrefix = "";

  static LongStream listSeeds() {
    return LongStream.range(0, 24);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void storesTheValuesOfEveryRowAndVertexAlongAChainOfDerivations(long seed) {
    random = new SplittableRandom(seed);
    idPrefix = seed % 3 == 0 ? "v" : "";
    boolean hasIds = seed % 2 == 0;
    int vertexCount = 50 + random.nextInt(400);
    long nextId = 3L * vertexCount;
    StoredSnapshot snapshot =
        StoredSnapshot.loadFiles(
            directory,
            List.of(
                StoredSnapshot.writeFile(
                    directory,
                    "edges.csv",
                    drawEdges(0, nextId, hasIds, vertexCount, seed % 5 == 0)),
                StoredSnapshot.writeFile(
                        directory, "vertices.csv", drawVertices(vertexCount + 5, 0.9))
                    .withChange(Change.SET_VERTICES)),
            200,
            12,
            Map.of("directed", seed % 4 < 2, "attributes", List.of("km", "toll")));
    assertColumns(snapshot);
    for (int step = 0; step < 6; step++) {
      Map<Change, String> changes = new EnumMap<>(Change.class);
      List<Long> ids =
          attributesOfEdge.keySet().stream()
              .filter(_ -> random.nextInt(3) == 0)
              .limit(random.nextBoolean() ? 1 : 1000)
              .toList();
      if (random.nextBoolean()) {
        ids.forEach(attributesOfEdge::remove);
        changes.put(
            Change.REMOVE_EDGES,
            ids.stream().map(id -> id + "\n").collect(Collectors.joining("", "edge_id\n", "")));
      } else {
        changes.put(Change.UPDATE_ATTRIBUTES, drawTolls(ids, step + 1, random.nextInt(8) == 0));
      }
      if (random.nextBoolean()) {
        int addedCount = 1 + random.nextInt(60);
        vertexCount += 3;
        changes.put(
            Change.ADD_EDGES, drawEdges(nextId, nextId + addedCount, hasIds, vertexCount, false));
        nextId += addedCount;
      }
      if (random.nextInt(3) == 0) {
        changes.put(Change.SET_VERTICES, drawVertices(vertexCount, 0.2));
      }
      snapshot = snapshot.deriveText(changes, Map.of(), 1 << 22);
      assertColumns(snapshot);
    }
  }

  /** The vertices are interior ones, boundary ones and a hub. */
  @Test
  void surveysAndReadsOnlyTheCellsOfASmallChangeOfValues() {
    StoredSnapshot base =
        StoredSnapshot.loadFiles(
            directory,
            List.of(
                StoredSnapshot.writeFile(
                    directory, "edges.csv", drawEdges(0, 1800, true, 600, false)),
                StoredSnapshot.writeFile(directory, "vertices.csv", drawVertices(600, 1))
                    .withChange(Change.SET_VERTICES)),
            20,
            20,
            OPTIONS);
    int cellCount = base.layout().countCells();
    ChangeSurvey attributes =
        base.surveyText(Change.UPDATE_ATTRIBUTES, "edge_id,toll\n700,2\n").orElseThrow();
    assertThat(attributes.sampledCells()).hasSizeBetween(1, 2);
    assertThat(attributes.payloadBytes()).isPositive();
    int localChangeCount = 0;
    StoredSnapshot snapshot = base;
    for (CellRows cell : base.readCells()) {
      long[] ids = cell.topology().vertexIds();
      int ownedCount = cell.topology().layout().ownedCount();
      for (long vertexId :
          ownedCount == 0 ? new long[0] : new long[] {ids[0], ids[ownedCount - 1]}) {
        String text = "id,lon,lat\n" + vertexId + ",1.5,2.5\n";
        assertThat(base.surveyText(Change.SET_VERTICES, text).orElseThrow().sampledCells())
            .containsExactly(cell.topology().layout().cellIndex());
        var _ = base.parts().takeReadBytes();
        var _ = base.deriveText(Map.of(Change.SET_VERTICES, text), Map.of(), 1 << 22);
        localChangeCount += base.parts().takeReadBytes().size() < cellCount ? 1 : 0;
        pointOfVertex.put("" + vertexId, List.of(1.5, 2.5));
        snapshot = snapshot.deriveText(Map.of(Change.SET_VERTICES, text), Map.of(), 1 << 22);
      }
    }
    assertColumns(snapshot);
    assertThat(localChangeCount).isGreaterThan(cellCount);
  }

  private String drawEdges(
      long firstId, long endId, boolean hasIds, int vertexCount, boolean hasDoubles) {
    StringBuilder text =
        new StringBuilder(hasIds ? "edge_id," : "").append("toll,from,to,minutes,KM\n");
    // Many edges at one vertex make it a hub, in a load or by a promotion.
    int center = random.nextInt(vertexCount);
    for (long id = firstId; id < endId; id++) {
      int source = random.nextInt(vertexCount);
      int target =
          id % 2 == 0 && id < firstId + 60 ? center : (source + random.nextInt(6)) % vertexCount;
      BigDecimal km =
          hasDoubles
              ? BigDecimal.valueOf(random.nextDouble() * Math.pow(10, random.nextInt(-4, 4)))
              : BigDecimal.valueOf(random.nextInt(9999), 2);
      BigDecimal toll = BigDecimal.valueOf(random.nextInt(3));
      attributesOfEdge.put(id, List.of(km, toll));
      text.append(hasIds ? id + "," : "")
          .append(
              "%s,%s,%s,%d,%s\n"
                  .formatted(toll, idPrefix + source, idPrefix + target, random.nextInt(9), km));
    }
    return text.toString();
  }

  private String drawTolls(List<Long> ids, int decimalCount, boolean hasDoubles) {
    StringBuilder text = new StringBuilder("edge_id,toll\n");
    for (long id : ids) {
      BigDecimal toll =
          hasDoubles
              ? BigDecimal.valueOf(random.nextDouble() / 1e6)
              : BigDecimal.valueOf(1 + 10L * random.nextInt(99), decimalCount);
      attributesOfEdge.put(id, List.of(attributesOfEdge.get(id).getFirst(), toll));
      text.append(id).append(',').append(toll).append('\n');
    }
    return text.toString();
  }

  private String drawVertices(int vertexCount, double share) {
    StringBuilder text = new StringBuilder("name;Latitude;node;Longitude\n");
    for (int vertex = 0; vertex < vertexCount; vertex++) {
      if (random.nextDouble() < share) {
        BigDecimal longitude =
            BigDecimal.valueOf(random.nextLong(-1_800_000_000, 1_800_000_001), 7);
        BigDecimal latitude = BigDecimal.valueOf(random.nextInt(-90_000, 90_001), 3);
        pointOfVertex.put(
            idPrefix + vertex, List.of(longitude.doubleValue(), latitude.doubleValue()));
        text.append(
            "a;%s;%s;%s\n"
                .formatted(
                    latitude,
                    idPrefix + vertex,
                    longitude.toString().replace('.', vertex % 7 == 0 ? ',' : '.')));
      }
    }
    return text.toString();
  }

  private void assertColumns(StoredSnapshot snapshot) {
    assertThat(snapshot.readRows().keySet()).isEqualTo(attributesOfEdge.keySet());
    pointOfVertex.keySet().retainAll(Set.copyOf(snapshot.listVertices()));
    long[] boxes = CellBoxes.load(snapshot.parts(), snapshot.layout().countCells()).codes();
    for (CellRows rows : snapshot.readCells()) {
      CellTopology topology = rows.topology();
      int cell = topology.layout().cellIndex();
      for (int index = 0; index < 2; index++) {
        EdgeAttribute attribute = snapshot.columns().attributes().get(index);
        long[] values = CellAttributes.readColumn(snapshot.parts(), cell, attribute);
        assertThat(values).hasSize(topology.getRowCount());
        for (int row = 0; row < values.length; row++) {
          if (!rows.weights().closed().get(row)) {
            assertThat(new BigDecimal(attribute.format().format(values[row])))
                .isEqualByComparingTo(attributesOfEdge.get(topology.edgeIds()[row]).get(index));
            assertThat(values[row]).isLessThanOrEqualTo(attribute.maxValue());
            assertFitsExactSums(attribute.format(), values[row]);
          }
        }
      }
      CellCoordinates points = CellCoordinates.load(snapshot.parts(), cell);
      List<String> names = snapshot.listNames(topology);
      for (int vertex = 0; vertex < names.size(); vertex++) {
        assertThat(
                points.isKnown(vertex)
                    ? List.of(points.getLongitude(vertex), points.getLatitude(vertex))
                    : null)
            .isEqualTo(pointOfVertex.get(names.get(vertex)));
      }
      assertThat(Arrays.copyOfRange(boxes, 4 * cell, 4 * cell + 4))
          .isEqualTo(CellBoxes.measureBox(points, topology.layout().ownedCount()));
    }
  }

  private static void assertFitsExactSums(WeightFormat format, long value) {
    if (format.float64()) {
      double units =
          Math.scalb(
              Double.longBitsToDouble(value),
              -Objects.requireNonNull(format.exactSums()).unitExponent());
      assertThat(units).isEqualTo(Math.rint(units));
    }
  }

  private StoredSnapshot loadTexts(String edges, String vertices, Map<String, Object> options) {
    return StoredSnapshot.loadFiles(
        directory,
        List.of(
            StoredSnapshot.writeFile(directory, "edges.csv", edges),
            StoredSnapshot.writeFile(directory, "vertices.csv", vertices)
                .withChange(Change.SET_VERTICES)),
        40,
        100,
        options);
  }

  @Test
  void writesOnlyTheAttributesOfTheUpdatedCells() {
    StoredSnapshot base =
        loadTexts(
            IntStream.range(0, 600)
                .mapToObj(id -> id + "," + (id + 1) + ",1,2,0\n")
                .collect(Collectors.joining("", "from,to,minutes,km,toll\n", "")),
            VERTICES,
            OPTIONS);
    StoredSnapshot derived =
        base.deriveText(Map.of(Change.UPDATE_ATTRIBUTES, "edge_id,km\n7,2.5\n"), Map.of(), 1 << 22);
    assertThat(base.layout().countCells()).isGreaterThan(4);
    assertThat(derived.writtenParts())
        .hasSizeBetween(1, 2)
        .allMatch(part -> PartId.getLayer(part) == SnapshotLayers.ATTRIBUTES);
    assertThat(
            base.deriveText(
                    Map.of(Change.UPDATE_WEIGHTS, "edge_id,minutes\n7,9\n"), Map.of(), 1 << 22)
                .writtenParts())
        .allMatch(part -> PartId.getLayer(part) == SnapshotLayers.WEIGHTS);
  }

  @Test
  void readsAColumnAsWeightAndAttributeAndSkipsRowsWithoutAnArc() {
    StoredSnapshot snapshot =
        loadTexts(
            "from,to,km\n1,2,1.5\n2,3,\n3,1,4\n",
            VERTICES,
            Map.of(
                "directed",
                true,
                "attributes",
                List.of("km"),
                "columns",
                List.of("weight=km"),
                "skip_missing_weights",
                true));
    assertThat(snapshot.readRows().values())
        .extracting(StoredSnapshot.Row::weight)
        .containsExactly("1.5", "4");
    assertThat(
            CellAttributes.readColumn(snapshot.parts(), 0, snapshot.columns().getAttribute("KM")))
        .containsExactly(15, 40);
    StoredSnapshot updated =
        snapshot.deriveText(
            Map.of(Change.UPDATE_WEIGHTS, "edge_id,km\n0,50\n2,\n"),
            Map.of("skip_missing_weights", true),
            1 << 22);
    assertThat(CellAttributes.readColumn(updated.parts(), 0, updated.columns().getAttribute("km")))
        .containsExactly(500, 40);
    StoredSnapshot overridden =
        snapshot.deriveText(
            Map.of(
                Change.UPDATE_WEIGHTS,
                "edge_id,km\n0,50\n",
                Change.UPDATE_ATTRIBUTES,
                "edge_id,km\n0,7\n"),
            Map.of(),
            1 << 22);
    assertThat(
            CellAttributes.readColumn(
                overridden.parts(), 0, overridden.columns().getAttribute("km")))
        .containsExactly(70, 40);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      u,v,weight,reverse_weight 1,2,5,6 2,3,4,4 | true  | id,weight 0,9 1,-1                     |   | -1   | 9 4
      u,v,weight,reverse_weight 1,2,5,5 2,3,4,4 | false | id,weight,reverse_weight 0,9,9 1,-1,-1 |   |      | 9 4
      u,v,weight 1,2,5 2,3,4                    | true  | id,weight 1,                           | 7 | 7    | 5 7
      u;v;weight 1;2;5 2;3;4                    | true  | edge_id,source,target,weight 1,2,3,4.25 |  | 4.25 | 500 425
      u,v,weight 1,2,5 2,3,4                    | true  | edge_id,source,target,weight 0,1,2,6 1,9,9, | 99 | 4 | 6 4
      """)
  void readsAWeightThatIsAnAttributeByTheRulesOfWeights(
      String edges,
      boolean directed,
      String update,
      @Nullable String defaultWeight,
      @Nullable String expectedWeight,
      String expectedMantissas) {
    Map<String, Object> options =
        new HashMap<>(
            Map.of(
                "directed",
                directed,
                "attributes",
                List.of("weight"),
                "columns",
                List.of("weight=weight")));
    if (edges.contains(";")) {
      options.put("decimal_separator", ",");
    }
    StoredSnapshot updated =
        loadTexts(edges.replace(' ', '\n') + "\n", "id,lon,lat\n1,2,4\n2,0,4\n3,5,4\n", options)
            .deriveText(
                Map.of(Change.UPDATE_WEIGHTS, update.replace(' ', '\n') + "\n"),
                defaultWeight == null ? Map.of() : Map.of("default_weight", defaultWeight),
                1 << 22);
    StoredSnapshot.Row row = updated.readRows().get(1L);
    assertThat(row == null ? null : row.weight()).isEqualTo(expectedWeight);
    assertThat(
            CellAttributes.readColumn(updated.parts(), 0, updated.columns().getAttribute("weight")))
        .containsExactly(
            Arrays.stream(expectedMantissas.split(" ")).mapToLong(Long::parseLong).toArray());
  }

  @ParameterizedTest
  @ValueSource(strings = {"-,edge_id,weight", "EDGE_ID=ref", "edge_id=ref"})
  void updatesAWeightAndItsAttributeByTheSameIdColumn(String columns) {
    StoredSnapshot updated =
        loadTexts("u,v,cost\n1,2,5\n2,3,4\n", VERTICES, COST_OPTIONS)
            .deriveText(
                Map.of(Change.UPDATE_WEIGHTS, "id,ref,cost\n0,1,50\n"),
                Map.of("columns", List.of(columns.split(",", -1))),
                1 << 22);
    assertThat(
            CellAttributes.readColumn(updated.parts(), 0, updated.columns().getAttribute("cost")))
        .containsExactly(5, 50);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
      -,edge_id,weight ; id,ref,cost 0,1,50 ; ref,id,cost 3,2,60
      -,edge_id,weight ; id,ref,cost 0,1,50 ; id,no,cost 3,2,60
      edge_id,-,weight ; ,id,cost 1,0,50    ; ,id,cost 2,3,60
      edge_id,weight,- ; id,cost,x 1,50,9   ; id,Cost,cost 2,60,9
      weight=cost|fee  ; id,fee 2,60        ; id,cost 1,50
      edge_id,weight   ; 2,60               ; id,cost 1,50
      """)
  void copiesAnAttributeFromTheColumnsOfEachFilesWeights(
      String columns, String firstFile, String secondFile) {
    List<String> texts = List.of(firstFile, secondFile);
    StoredSnapshot updated =
        loadTexts("u,v,cost\n1,2,5\n2,3,6\n3,1,7\n1,3,8\n", VERTICES, COST_OPTIONS)
            .deriveFiles(
                IntStream.range(0, texts.size())
                    .mapToObj(
                        index ->
                            StoredSnapshot.writeFile(
                                    directory,
                                    index + ".csv",
                                    texts.get(index).replace(' ', '\n') + "\n")
                                .withChange(Change.UPDATE_WEIGHTS))
                    .toList(),
                Map.of("columns", List.of(columns.split(",", -1))),
                1 << 22);
    assertThat(updated.readRows().get(2L).weight()).isEqualTo("60");
    assertThat(
            CellAttributes.readColumn(updated.parts(), 0, updated.columns().getAttribute("cost")))
        .containsExactly(5, 50, 60, 8);
  }

  @Test
  void keepsTheAttributesOfAClosedEdgeAndSkipsOneThatLacksThem() {
    StoredSnapshot base =
        loadTexts(
            "from,to,cost,reverse_cost,km,toll\n1,2,1,1,2,0\n2,3,-1,-1,3,0\n1,3,-1,-1,,\n",
            VERTICES,
            OPTIONS);
    StoredSnapshot opened =
        base.deriveText(Map.of(Change.UPDATE_WEIGHTS, "edge_id,cost\n1,4\n"), Map.of(), 1 << 22);
    assertThat(opened.readRows()).containsOnlyKeys(0L, 1L);
    assertThat(CellAttributes.readColumn(opened.parts(), 0, opened.columns().getAttribute("km")))
        .containsExactly(2, 3);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      2.25,3      | 2.25,       | edges.csv, line 3: the edge lacks a value
      2.25,3      | 2.25,-3     | edges.csv, line 3: attribute toll '-3' is negative
      2.25,3      | far,3       | edges.csv, line 3: attribute km 'far'
      km,toll     | km,fee      | has no column for the attribute toll
      -0.5,44.8   | 894833,44.8 | vertices.csv, line 3: the vertex needs a longitude from -180 to 180
      -0.5,44.8   | -0.5,       | vertices.csv, line 3: the latitude is missing
      -0.5,44.8   | west,44.8   | vertices.csv, line 3: longitude 'west' is not a number
      3,5,-4      | 2,5,-4      | vertices.csv, line 4: an earlier row gives this vertex other coordinates
      3,5,-4      | c,5,-4      | vertices.csv, line 4: the vertex id is not an integer
      id,lon,lat  | id,a,b      | --vertex-columns longitude=NAME,latitude=NAME
      id,lon,lat  | key,lon,lat | has no column for the vertex; name it with --vertex-columns vertex=NAME
      """)
  void namesTheLineOfAnInvalidLoad(String valid, String invalid, String message) {
    assertThatThrownBy(
            () ->
                loadTexts(EDGES.replace(valid, invalid), VERTICES.replace(valid, invalid), OPTIONS))
        .hasStackTraceContaining(message);
  }

  @Test
  void refusesAttributesOfAnotherCurrencyOrDecimalMark() {
    StoredSnapshot base =
        loadTexts("from;to;minutes;km;toll (€)\n1;2;4,5;3,1;2,5\n", VERTICES, OPTIONS);
    Map.of(
            "edge_id,toll ($)\n0,9\n", "but its other values are from 'toll (€)'",
            "edge_id\ttoll\n0\t1.251\n", "the attribute toll is ambiguous",
            "from,to,minutes,km,toll ($)\n2,3,1,1,1\n", "but its other values are from 'toll (€)'",
            "from\tto\tminutes\tkm\ttoll\n2\t3\t1\t1.251\t1\n", "the attribute km is ambiguous")
        .forEach(
            (text, message) -> {
              Change change = text.startsWith("from") ? Change.ADD_EDGES : Change.UPDATE_ATTRIBUTES;
              assertThatThrownBy(() -> base.deriveText(Map.of(change, text), Map.of(), 1 << 22))
                  .hasStackTraceContaining(message);
            });
  }

  @Test
  void refusesTheAttributesOfARemovedEdge() {
    String edges =
        IntStream.range(0, 100)
            .mapToObj(id -> id + "," + (id + 1) + ",1,2,0\n")
            .collect(Collectors.joining("", "from,to,minutes,km,toll\n", ""));
    StoredSnapshot base = loadTexts(edges, VERTICES, OPTIONS);
    String update = "edge_id,km\n8,1\n7,1\n";
    String message = "line 3: the edge_id is not in the base snapshot, or this derivation removes";
    assertThatThrownBy(
            () ->
                base.deriveText(
                    Map.of(Change.REMOVE_EDGES, "7\n", Change.UPDATE_ATTRIBUTES, update),
                    Map.of(),
                    1 << 22))
        .hasStackTraceContaining(message);
    StoredSnapshot derived = base.deriveText(Map.of(Change.REMOVE_EDGES, "7\n"), Map.of(), 1 << 22);
    assertThatThrownBy(
            () -> derived.deriveText(Map.of(Change.UPDATE_ATTRIBUTES, update), Map.of(), 1 << 22))
        .hasStackTraceContaining(message);
  }

  @Test
  void namesTheAttributeThatCouldBeTheWeight() {
    assertThatThrownBy(() -> loadTexts("from,to,km,toll\n1,2,3,4\n", VERTICES, OPTIONS))
        .hasStackTraceContaining(
            "because 'km' is an attribute; name it with --columns weight=NAME");
  }

  @Test
  void refusesALoadWhoseVertexTableHasNoRows() {
    assertThatThrownBy(() -> loadTexts(EDGES, "id,lon,lat\n", OPTIONS))
        .hasStackTraceContaining("vertices.csv: the table of --vertices has no rows");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      UPDATE_ATTRIBUTES | edge_id,km;0,1;9,1           | update_attributes.csv, line 3: the edge_id is not in the base snapshot
      UPDATE_ATTRIBUTES | edge_id,km;0,1;0,2           | another row gives this edge_id the same attribute
      UPDATE_ATTRIBUTES | edge_id,km;0,1;0,1           | another row gives this edge_id the same attribute
      UPDATE_ATTRIBUTES | edge_id,km;0,1;1,            | update_attributes.csv, line 3: the edge lacks a value
      UPDATE_ATTRIBUTES | edge_id,miles;0,1            | has no column for the attributes km, toll
      ADD_EDGES         | from,to,minutes,km;4,5,1,1   | has no column for the attribute toll
      SET_VERTICES      | id,x,y;77,1,1                | set_vertices.csv, line 2: neither this vertex id
      """)
  void namesTheLineOfAnInvalidChange(Change change, String lines, String message) {
    StoredSnapshot base = loadTexts(EDGES, VERTICES, OPTIONS);
    assertThatThrownBy(
            () ->
                base.deriveText(Map.of(change, lines.replace(';', '\n') + "\n"), Map.of(), 1 << 22))
        .hasStackTraceContaining(message);
  }
}
