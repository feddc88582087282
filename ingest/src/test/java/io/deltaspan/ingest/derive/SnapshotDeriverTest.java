package io.deltaspan.ingest.derive;

import static io.deltaspan.api.Change.ADD_EDGES;
import static io.deltaspan.api.Change.REMOVE_EDGES;
import static io.deltaspan.api.Change.UPDATE_WEIGHTS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.deltaspan.api.Change;
import io.deltaspan.common.Json;
import io.deltaspan.common.PartId;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.format.snapshot.WideCells;
import io.deltaspan.ingest.derive.StoredSnapshot.Row;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class SnapshotDeriverTest {
  private static final long BUDGET_BYTES = 1 << 30;
  private static final String PATH = "source,target,minutes\n1,2,10\n2,3,20\n3,4,30\n";

  @TempDir Path directory;

  /** A random edge list with a few hubs, and random changes of it. */
  private static final class Model {
    final SplittableRandom random;
    final boolean hasReverseWeights;
    final SortedMap<Long, Row> rows = new TreeMap<>();
    final Set<String> vertices = new HashSet<>();
    private final String idPrefix;
    private int idLimit = 200;
    private final List<Long> removedIds = new ArrayList<>();
    private final List<Long> lastRemovedIds = new ArrayList<>();

    /**
     * Whether the rows have an id column, whose ids are sparse and may be those of removed rows.
     */
    private final boolean hasEdgeIds;

    private long nextEdgeId;
    int decimalCount;

    Model(long seed) {
      random = new SplittableRandom(seed);
      hasReverseWeights = seed % 3 == 0;
      hasEdgeIds = seed % 4 >= 2;
      idPrefix = seed % 2 == 0 ? "" : "ü";
    }

    String drawWeight() {
      return (decimalCount > 9
              ? BigDecimal.valueOf(random.nextDouble(100))
              : BigDecimal.valueOf(random.nextInt(20), decimalCount))
          .stripTrailingZeros()
          .toPlainString();
    }

    Row drawRow(String source, String target) {
      int kind = hasReverseWeights ? random.nextInt(4) : 0;
      return new Row(
          source, target, kind == 1 ? "-1" : drawWeight(), kind == 0 ? "-1" : drawWeight());
    }

    String formatWeights(Row row) {
      return row.weight() + (hasReverseWeights ? "," + row.reverseWeight() : "") + "\n";
    }

    String addRows(int count, int newVertexCount, boolean addsHub) {
      idLimit += newVertexCount;
      StringBuilder text =
          new StringBuilder(
              (hasEdgeIds ? "edge_id," : "")
                  + "source,target,"
                  + formatWeights(new Row("", "", "cost", "reverse_cost")));
      for (int index = 0; index < count; index++) {
        int source = addsHub ? idLimit - 1 : random.nextInt(random.nextInt(8) == 0 ? 3 : idLimit);
        int target =
            addsHub || random.nextInt(4) == 0
                ? random.nextInt(idLimit)
                : source + random.nextInt(3);
        text.append(addRow(source, target));
      }
      return text.toString();
    }

    /** Adds {@code degree} edges at each of {@code centers}, and appends them to {@code text}. */
    String addStars(String text, int[] centers, int degree) {
      StringBuilder stars = new StringBuilder(text);
      for (int center : centers) {
        for (int index = 0; index < degree; index++) {
          int leaf = random.nextInt(idLimit);
          stars.append(random.nextBoolean() ? addRow(center, leaf) : addRow(leaf, center));
        }
      }
      return stars.toString();
    }

    private String addRow(int source, int target) {
      Row row = drawRow(idPrefix + source, idPrefix + target);
      long edgeId =
          !hasEdgeIds
              ? nextEdgeId++
              : !removedIds.isEmpty() && random.nextBoolean()
                  ? removedIds.remove(random.nextInt(removedIds.size()))
                  : random.nextLong(Long.MAX_VALUE);
      rows.put(edgeId, row);
      vertices.addAll(List.of(row.source(), row.target()));
      return (hasEdgeIds ? edgeId + "," : "")
          + row.source()
          + ","
          + row.target()
          + ","
          + formatWeights(row);
    }

    Map<Change, String> changeRows(boolean changesAll) {
      StringBuilder updates =
          new StringBuilder(
              "edge_id," + formatWeights(new Row("", "", "weight", "reverse_weight")));
      StringBuilder removals = new StringBuilder("edge_id\n");
      removedIds.addAll(lastRemovedIds);
      lastRemovedIds.clear();
      List<Long> ids = new ArrayList<>(rows.keySet());
      // Few removals stay as closed rows, and many are compacted.
      int removalPeriod = random.nextBoolean() ? 4 : 25;
      Collections.shuffle(ids, random);
      for (long id : ids.subList(0, random.nextBoolean() && !changesAll ? 30 : ids.size())) {
        Row old = rows.remove(id);
        if (random.nextInt(removalPeriod) == 0) {
          removals.append(id).append('\n');
          lastRemovedIds.add(id);
        } else {
          rows.put(id, drawRow(old.source(), old.target()));
          updates.append(id).append(',').append(formatWeights(rows.get(id)));
        }
      }
      boolean addsHub = random.nextInt(6) == 0;
      return Map.of(
          UPDATE_WEIGHTS,
          updates.toString(),
          REMOVE_EDGES,
          removals.toString(),
          ADD_EDGES,
          addRows(
              addsHub ? 300 : random.nextInt(3) * random.nextInt(60),
              random.nextInt(1, 80),
              addsHub));
    }
  }

  static LongStream listSeeds() {
    return LongStream.range(0, 24);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void storesTheChangedEdgeListThroughAChainOfDerivations(long seed) {
    Model model = new Model(seed);
    StoredSnapshot snapshot =
        StoredSnapshot.loadText(
            directory,
            model.addRows(600, 0, false),
            model.random.nextInt(10, 200),
            15,
            Map.of("directed", model.hasReverseWeights || seed % 5 == 0));
    for (int round = 0; round < 6; round++) {
      model.decimalCount = new int[] {0, 0, 0, 0, 1, 3, 17}[model.random.nextInt(7)];
      // A change to doubles is refused if it would round a decimal that stays.
      boolean changesAll =
          model.decimalCount == 17 && snapshot.layout().weightFormat().decimalCount() > 0;
      snapshot = snapshot.deriveText(model.changeRows(changesAll), Map.of(), BUDGET_BYTES);
      assertThat(snapshot.readRows()).isEqualTo(model.rows);
      assertThat(snapshot.listVertices()).containsExactlyInAnyOrderElementsOf(model.vertices);
    }
  }

  /** Centers are adjacent, share cells, fill whole ones, and may exceed the threshold gradually. */
  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2, 3, 4, 5, 6, 7, 9, 10})
  void makesHubsOfOldVerticesThroughAChainOfDerivations(long seed) {
    Model model = new Model(seed);
    StoredSnapshot snapshot =
        StoredSnapshot.loadText(
            directory,
            model.addRows(400, 0, false),
            seed % 8 < 2 ? 2 : model.random.nextInt(10, 200),
            15,
            Map.of("directed", model.hasReverseWeights || seed % 5 == 0));
    int firstCenter = model.random.nextInt(180);
    long threshold = 256;
    for (int round = 0; round < 4; round++) {
      Map<Change, String> texts = new EnumMap<>(model.changeRows(false));
      int[] centers = model.random.ints(8, firstCenter, firstCenter + 20).toArray();
      texts.put(
          ADD_EDGES, model.addStars(texts.get(ADD_EDGES), centers, model.random.nextInt(130, 400)));
      long edgeCount = snapshot.layout().edgeCount() + texts.get(ADD_EDGES).lines().count() - 1;
      threshold = Math.max(threshold, 4 * (2 * edgeCount / snapshot.layout().vertexCount()));
      snapshot = snapshot.deriveText(texts, Map.of(), BUDGET_BYTES);
      assertThat(snapshot.readRows()).isEqualTo(model.rows);
      assertThat(snapshot.listVertices()).containsExactlyInAnyOrderElementsOf(model.vertices);
      assertThat((long) snapshot.findMaxNonHubDegree()).isLessThanOrEqualTo(threshold);
    }
  }

  /** The parsers look up sorted rows themselves, and send shuffled ones to their shards. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void routesRowsInBatchesIfMemoryIsShort(boolean isSorted) {
    Model model = new Model(4);
    StoredSnapshot base =
        StoredSnapshot.loadText(
            directory, model.addRows(140_000, 30_000, false), 5000, 100, Map.of("directed", false));
    model.rows.replaceAll((_, row) -> model.drawRow(row.source(), row.target()));
    List<String> lines = new ArrayList<>();
    model.rows.forEach((edgeId, row) -> lines.add(edgeId + " " + row.weight() + "\n"));
    if (!isSorted) {
      Collections.shuffle(lines, model.random);
    }
    String updates = String.join("", lines);
    assertThat(base.deriveText(Map.of(UPDATE_WEIGHTS, updates), Map.of(), 1 << 20).readRows())
        .isEqualTo(model.rows);
    assertThatThrownBy(
            () ->
                base.deriveText(
                    Map.of(UPDATE_WEIGHTS, updates + lines.getFirst()), Map.of(), 1 << 20))
        .hasMessageContaining("line 140001: duplicate edge_id");
  }

  /** Each of the three nodes has the memory for 1,000 added edges. */
  @Test
  void refusesMoreAddedEdgesInOneCellThanItsNodeCanHold() {
    StoredSnapshot base =
        StoredSnapshot.loadText(directory, PATH, 100, 100, Map.of("directed", false));
    assertThat(
            base.deriveText(Map.of(ADD_EDGES, "1,3,5\n".repeat(1000)), Map.of(), 400_000)
                .readRows())
        .hasSize(1003);
    assertThatThrownBy(
            () -> base.deriveText(Map.of(ADD_EDGES, "1,3,5\n".repeat(2500)), Map.of(), 400_000))
        .hasMessageContaining(
            "2500 added edges in the cells of node 0, and the memory allows 1000");
  }

  @Test
  void recordsTheCellsWithWideWeightsThroughDerivations() {
    StoredSnapshot base =
        StoredSnapshot.loadText(
            directory, PATH + "4,5,2147483648\n", 100, 100, Map.of("directed", false));
    assertThat(base.layout().wideCells()).isEqualTo(new WideCells(4, 8));
    StoredSnapshot narrow = derive(base, UPDATE_WEIGHTS, "3,2147483647\n");
    assertThat(narrow.layout().wideCells()).isNull();
    assertThat(derive(narrow, UPDATE_WEIGHTS, "3,5000000000\n").layout().wideCells())
        .isEqualTo(base.layout().wideCells());
  }

  @Test
  void sharesEveryPartThatDoesNotChange() {
    Model model = new Model(1);
    StoredSnapshot base =
        StoredSnapshot.loadText(
            directory, model.addRows(600, 0, false), 25, 15, Map.of("directed", false));
    String updates =
        model.rows.entrySet().stream()
            .map(
                entry ->
                    entry.getKey()
                        + ","
                        + (entry.getKey() == 7 ? "99" : entry.getValue().weight())
                        + "\n")
            .collect(Collectors.joining());
    StoredSnapshot updated = derive(base, UPDATE_WEIGHTS, updates);
    assertThat(updated.writtenParts())
        .hasSizeBetween(1, 2)
        .allMatch(part -> PartId.getLayer(part) == 0);
    assertThat(derive(base, REMOVE_EDGES, "edge_id\n7\n").writtenParts())
        .isEqualTo(updated.writtenParts());
    // A new vertex changes both parts of a cell, its names and the two overlays.
    assertThat(derive(base, ADD_EDGES, "source,target,weight\nü100,new,1\n").writtenParts())
        .hasSize(5);
  }

  /** The counts are bounds for a cut edge, and do not depend on the size of the graph. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      0  | UPDATE_WEIGHTS | edge_id,weight;20000,7           | 8
      2  | UPDATE_WEIGHTS | edge_id,weight;20000,7           | 8
      17 | UPDATE_WEIGHTS | edge_id,weight;20000,0.1         | 8
      17 | REMOVE_EDGES   | 20000                            | 8
      2  | ADD_EDGES      | source,target,weight;ID7,ID8,0.5 | 12
      0  | ADD_EDGES      | source,target,weight;ID7,ID9999,1| 12
      """)
  void readsOnlyTheChangedCellsAndDirectoryPages(
      int decimalCount, Change change, String text, int maxPartCount) {
    for (int seed : new int[] {1, 4}) {
      Model model = new Model(seed);
      model.decimalCount = decimalCount;
      StoredSnapshot base =
          StoredSnapshot.loadText(
              directory, model.addRows(40_000, 3000, false), 100, 100, Map.of("directed", false));
      assertThat(base.layout().countCells()).isGreaterThan(2 * maxPartCount);
      var _ = base.parts().takeReadBytes();
      var _ = derive(base, change, text.replace("ID", model.idPrefix).replace(';', '\n') + "\n");
      assertThat(base.parts().takeReadBytes())
          .hasSizeLessThanOrEqualTo(maxPartCount + (seed == 1 ? 2 : 0));
    }
  }

  @Test
  void comparesSpellingsWithAnIdThatAnEarlierDerivationAdded() {
    StoredSnapshot base = loadPath("source,target,weight\na,b,1\n", Map.of("directed", false));
    StoredSnapshot extended = derive(base, ADD_EDGES, "source,target,weight\na,e\u0301,1\n");
    assertThatThrownBy(() -> derive(extended, ADD_EDGES, "source,target,weight\na,\u00e9,1\n"))
        .hasMessageContaining("may be two spellings of one id");
  }

  @Test
  void surveysTheCellsOfASmallChange() {
    Model model = new Model(4);
    StoredSnapshot base =
        StoredSnapshot.loadText(
            directory, model.addRows(40_000, 3000, false), 100, 100, Map.of("directed", false));
    for (int stride : new int[] {40_000, 5000, 100}) {
      String text =
          LongStream.range(0, 40_000 / stride)
              .mapToObj(index -> index * stride + ",77\n")
              .collect(Collectors.joining());
      ChangeSurvey survey = base.surveyText(UPDATE_WEIGHTS, text).orElseThrow();
      Set<Integer> changedCells = derive(base, UPDATE_WEIGHTS, text).writtenParts();
      assertThat(changedCells).containsAll(Arrays.stream(survey.sampledCells()).boxed().toList());
      int tolerance = stride == 100 ? changedCells.size() / 4 : 0;
      assertThat(survey.cellCount()).isCloseTo(changedCells.size(), within(tolerance));
    }
    assertThat(base.surveyText(UPDATE_WEIGHTS, "7,0.5\n").orElseThrow().cellCount())
        .as("more decimals")
        .isEqualTo(base.layout().countCells());
    SnapshotLayout largeLayout =
        Json.fromTree(
            ((ObjectNode) Json.toTree(base.layout())).put("edge_count", (1 << 20) + 1),
            SnapshotLayout.class);
    StoredSnapshot large =
        new StoredSnapshot(
            directory,
            largeLayout,
            base.textIds(),
            base.schema(),
            base.columns(),
            base.parts(),
            Set.of());
    assertThat(large.surveyText(UPDATE_WEIGHTS, "7,77\n")).isPresent();
    assertThat(large.surveyText(UPDATE_WEIGHTS, "7,0.5\n"))
        .as("more decimals in a large base")
        .isEmpty();
  }

  @Test
  void requiresTheHeadroomOfAllEdgesForANewDecimal() {
    String rows = "1,2,0.5\n".repeat(2000);
    StoredSnapshot base =
        StoredSnapshot.loadText(directory, "1,2,0.5\n" + rows, 100, 100, Map.of("directed", false));
    StoredSnapshot expected =
        StoredSnapshot.loadText(
            directory, "1,2,900000000000000.5\n" + rows, 100, 100, Map.of("directed", false));
    assertThat(derive(base, UPDATE_WEIGHTS, "0,900000000000000.5\n").layout().weightFormat())
        .isEqualTo(expected.layout().weightFormat());
  }

  @Test
  void requiresTheHeadroomOfClosedEdges() {
    String header = "source,target,cost,reverse_cost\n";
    String rows = "1,2,-1,-1\n".repeat(2000);
    Map<String, Object> options = Map.of("directed", true);
    StoredSnapshot base =
        StoredSnapshot.loadText(directory, header + "1,2,0.5,0.5\n" + rows, 100, 100, options);
    StoredSnapshot expected =
        StoredSnapshot.loadText(
            directory, header + "1,2,900000000000000.5,0.5\n" + rows, 100, 100, options);
    assertThat(expected.layout().weightFormat().float64()).isTrue();
    assertThat(
            derive(base, UPDATE_WEIGHTS, "id,cost\n0,900000000000000.5\n").layout().weightFormat())
        .isEqualTo(expected.layout().weightFormat());
  }

  @Test
  void refusesToOverwriteAReverseWeightThatTheSchemaLacks() {
    ChangeScript script = new ChangeScript(directory);
    StoredSnapshot base =
        script
            .loadTable("u,v,weight,reverse_weight 1,2,5,7 2,3,4,4")
            .withSchema(script.loadTable("u,v,weight 1,2,5").schema());
    script.assertOutcome(base, "update edge_id,weight 0,60", "!edge_id 0 have different weights");
    script.assertOutcome(base, "update edge_id,weight 1,60", "0:1>2:5/7 1:2>3:60/60");
    script.assertOutcome(
        base,
        "update edge_id,back 0,7 --columns=reverse_weight=back && update edge_id,weight 0,60",
        "0:1>2:60/7 1:2>3:4/4");
  }

  @Test
  void dropsClosedRowsOnlyInALargeDerivation() {
    Model model = new Model(4);
    StoredSnapshot snapshot =
        StoredSnapshot.loadText(
            directory, model.addRows(320, 0, false), 25, 15, Map.of("directed", false));
    for (int edgeId = 1; edgeId <= 30; edgeId++) {
      snapshot = derive(snapshot, REMOVE_EDGES, edgeId + "\n");
      model.rows.remove((long) edgeId);
    }
    assertThat(Objects.requireNonNull(snapshot.layout().layers()).closedEdgeCount()).isEqualTo(30);
    String updates =
        model.rows.entrySet().stream()
            .map(entry -> entry.getKey() + "," + entry.getValue().weight() + "\n")
            .collect(Collectors.joining());
    StoredSnapshot compacted = derive(snapshot, UPDATE_WEIGHTS, updates);
    assertThat(Objects.requireNonNull(compacted.layout().layers()).closedEdgeCount()).isZero();
    assertThat(compacted.readRows()).isEqualTo(model.rows);
    for (StoredSnapshot base : List.of(snapshot, compacted)) {
      assertThatThrownBy(() -> derive(base, UPDATE_WEIGHTS, "7,1\n"))
          .hasMessageContaining("line 1: edge_id 7 is not in the base");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      edge_id,weight;0,1;7,1    |         |                              | update_weights.csv, line 3: edge_id 7 is not in the base
      edge_id,weight;0,1;;0,2   |         |                              | update_weights.csv, line 4: duplicate edge_id 0, first used at update_weights.csv, line 2
      edge_id,weight;1,1        | 2;1     |                              | remove_edges.csv, line 2: duplicate edge_id 1, first used at update_weights.csv, line 2
                                | id;2;3  |                              | remove_edges.csv, line 3: edge_id 3 is not in the base
                                | 1;x     |                              | remove_edges.csv, line 2: edge_id 'x'
                                | 1;0;2   |                              | removes every edge
      edge_id,weight;1,-4       |         |                              | update_weights.csv, line 2: weight '-4' is negative
      edge_id,weight;1,2;0,     |         |                              | update_weights.csv, line 3: weight is empty
      source,target,weight;1,2,3|         |                              | has no edge_id column
      1,2,3                     |         |                              | has 3 columns and no header
      id,weight,reverse_weight;1,2,3|         |                              | contradicts the undirected base
                                |         | id,from,to,minutes;9,1,2,3;2,1,2,3| add_edges.csv, line 3: edge_id 2 is already in the base
                                |         | id,from,to,minutes;9,1,2,3;9,1,2,3| add_edges.csv, line 3: duplicate edge_id 9, first used at add_edges.csv, line 2
                                | 2       | id,from,to,minutes;2,1,2,3        | add_edges.csv, line 2: duplicate edge_id 2, first used at remove_edges.csv, line 1
                                |         | from,to,minutes;1,2,3;1,port,3    | add_edges.csv, line 3: target 'port' is text
      """)
  void namesTheRowOfABadChange(
      @Nullable String updates,
      @Nullable String removals,
      @Nullable String additions,
      String expectedMessage) {
    Map<Change, String> texts = new EnumMap<>(Change.class);
    texts.put(UPDATE_WEIGHTS, updates);
    texts.put(REMOVE_EDGES, removals);
    texts.put(ADD_EDGES, additions);
    texts.replaceAll((_, text) -> text == null ? "" : text.replace(';', '\n') + "\n");
    StoredSnapshot base = loadPath(PATH, Map.of("directed", false));
    assertThatThrownBy(() -> base.deriveText(texts, Map.of(), BUDGET_BYTES))
        .satisfies(
            failure ->
                assertThat(failure.getMessage().replace(directory + "/", ""))
                    .contains(expectedMessage));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1,2.5",
        "1\t2.5\r\n",
        "\ufeffEdge ID;Minutes\n1;2,5\n",
        "New times\nminutes,km,edge_id\n2.5,9,\"1\"\n",
        "# edge_id weight\n1 2.5\n",
        ",edge_id,source,target,weight\n0,1,a,b,2.5\n",
        "\"edge_id\" \"weight\"\n\"1\" 1 2.5\n"
      })
  void readsUpdatesAsUsersSaveThem(String text) {
    StoredSnapshot derived =
        derive(loadPath(PATH, Map.of("directed", false)), UPDATE_WEIGHTS, text);
    assertThat(derived.readRows().values())
        .extracting(Row::weight)
        .containsExactly("10", "2.5", "30");
    assertThat(derived.layout().weightFormat()).isEqualTo(new WeightFormat(false, 1));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2\n0",
        "\ufeffedge_id\r\n0\r\n\r\n2\r\n",
        "Closed roads\n0\n2\n",
        "# bridges\n0\n2\n",
        "name,edge_id\nOld bridge,0\nFord,2\n",
        "edge_id;reason\n0;flood\n2;works\n",
        ",edge_id\n0,0\n1,2\n",
        "\"x\"\n\"0\"\n\"2\"\n"
      })
  void readsRemovalsAsUsersSaveThem(String text) {
    StoredSnapshot derived = derive(loadPath(PATH, Map.of("directed", false)), REMOVE_EDGES, text);
    assertThat(derived.readRows()).containsOnlyKeys(1L);
    assertThat(derived.listVertices()).containsExactlyInAnyOrder("1", "2", "3", "4");
  }

  @Test
  void continuesFromTheLargestIdEverUsed() {
    StoredSnapshot shortened =
        derive(loadPath(PATH, Map.of("directed", false)), REMOVE_EDGES, "2\n");
    assertThat(derive(shortened, ADD_EDGES, "7,8,9\n").readRows()).containsOnlyKeys(0L, 1L, 3L);
    assertThat(derive(shortened, ADD_EDGES, "edge_id,from,to,minutes\n2,3,4,30\n").readRows())
        .containsOnlyKeys(0L, 1L, 2L);
  }

  @Test
  void updatesTheArcsThatTheBaseColumnsDescribe() {
    StoredSnapshot oneWay =
        loadPath("from,to,km,oneway\n1,2,1,yes\n2,3,1,no\n3,4,1,-1\n", Map.of("directed", true));
    assertThat(derive(oneWay, UPDATE_WEIGHTS, "edge_id,km\n0,5\n1,5\n2,5\n").readRows().values())
        .containsExactly(
            new Row("1", "2", "5", "-1"),
            new Row("2", "3", "5", "5"),
            new Row("3", "4", "-1", "5"));
    StoredSnapshot twoWay =
        loadPath("from,to,cost,reverse_cost\n1,2,1,2\n2,3,1,-1\n3,4,1,2\n", Map.of());
    assertThat(derive(twoWay, UPDATE_WEIGHTS, "edge_id,cost\n0,5\n1,-1\n2,\n").readRows().values())
        .containsExactly(new Row("1", "2", "5", "2"), new Row("3", "4", "-1", "2"));
    assertThat(
            derive(twoWay, UPDATE_WEIGHTS, "edge_id,reverse_cost\n0,-1\n1,7\n").readRows().values())
        .containsExactly(
            new Row("1", "2", "1", "-1"), new Row("2", "3", "1", "7"), new Row("3", "4", "1", "2"));
  }

  @ParameterizedTest
  @CsvSource({"0.5,auto", "0.30000000000000004,auto", "1e-30,auto", "1e300,auto", "0.5,float64"})
  void choosesTheWeightFormatOfALoad(String weight, String weightType) {
    Map<String, Object> options = Map.of("directed", false, "weight_type", weightType);
    for (String largest : List.of("30", "0.25", "9000000000000000000", "0.1234567890123456789")) {
      String text = PATH.replace("30", largest);
      StoredSnapshot derived =
          derive(loadPath(text, options), UPDATE_WEIGHTS, "edge_id,weight\n0," + weight + "\n");
      StoredSnapshot expected = loadPath(text.replace(",10", "," + weight), options);
      assertThat(derived.layout().weightFormat()).isEqualTo(expected.layout().weightFormat());
      assertThat(derived.readRows()).isEqualTo(expected.readRows());
    }
  }

  private StoredSnapshot loadPath(String text, Map<String, Object> options) {
    return StoredSnapshot.loadText(directory, text, 2, 100, options);
  }

  private static StoredSnapshot derive(StoredSnapshot base, Change change, String text) {
    return base.deriveText(Map.of(change, text), Map.of(), BUDGET_BYTES);
  }
}
