package io.deltaspan.ingest.derive;

import static io.deltaspan.api.Change.ADD_EDGES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.deltaspan.api.Change;
import io.deltaspan.api.LoadRequest.InputFile;
import io.deltaspan.ingest.input.InputSchema;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A change table is read with the columns, units and options of its base's load. */
class ChangeSchemaTest {
  @TempDir Path directory;

  /** The file describes its own notation. */
  @ParameterizedTest(name = "{0}")
  @CsvFileSource(resources = "change-cases.txt", delimiter = '¦', quoteCharacter = '`')
  void readsChangesLikeTheBase(String description, String base, String changes, String expected) {
    ChangeScript script = new ChangeScript(directory);
    script.assertOutcome(script.loadTable(base), changes, expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "v"})
  void keepsTheEndpointsOfRowsWithoutAnArc(String prefix) {
    for (long step : new long[] {1, 1_000_003}) {
      SplittableRandom random = new SplittableRandom(step);
      Set<String> vertices = new HashSet<>();
      List<String> tables = new ArrayList<>();
      for (int idLimit : new int[] {300, 400, 500}) {
        StringBuilder text = new StringBuilder("source,target,cost,reverse_cost\n");
        for (int row = 0; row < 400; row++) {
          List<String> ids =
              random.longs(2, 0, idLimit).mapToObj(id -> prefix + id * step).toList();
          vertices.addAll(ids);
          text.append(String.join(",", ids))
              .append(idLimit == 400 || random.nextInt(3) == 0 ? ",-1,-1\n" : ",1,2\n");
        }
        tables.add(text.toString());
      }
      StoredSnapshot snapshot =
          StoredSnapshot.loadText(directory, tables.removeFirst(), 50, 6, Map.of());
      for (String table : tables) {
        snapshot = snapshot.deriveText(Map.of(ADD_EDGES, table), Map.of(), 1 << 30);
      }

      assertThat(snapshot.readRows().values()).allMatch(row -> row.reverseWeight().equals("2"));
      assertThat(snapshot.listVertices()).containsExactlyInAnyOrderElementsOf(vertices);
    }
  }

  @Test
  void addsTheVerticesThatAFileDeclares() {
    StoredSnapshot base = new ChangeScript(directory).loadTable("1,2,5");
    assertThat(
            base.deriveText(Map.of(ADD_EDGES, "p sp 5 1\na 2 3 7\n"), Map.of(), 1 << 30)
                .listVertices())
        .containsExactlyInAnyOrder("1", "2", "3", "4", "5");
  }

  @Test
  void needsMemoryOnlyForDeclaredVerticesThatAreNew() {
    long budgetBytes = 400_000;
    StoredSnapshot base =
        StoredSnapshot.loadText(directory, "p sp 30000 1\na 1 2 5\n", 5000, 100, Map.of());
    StoredSnapshot derived =
        base.deriveText(Map.of(ADD_EDGES, "p sp 30002 1\na 2 3 7\n"), Map.of(), budgetBytes);
    assertThat(derived.listVertices()).hasSize(30_002).contains("30001", "30002");
    for (int vertexCount : new int[] {50_000, 2_000_000_000}) {
      Map<Change, String> texts = Map.of(ADD_EDGES, "p sp " + vertexCount + " 1\na 2 3 7\n");
      assertThatThrownBy(() -> base.deriveText(texts, Map.of(), budgetBytes))
          .hasMessageContaining("new vertices that a problem or size line declares");
    }
  }

  private StoredSnapshot deriveBesideIgnoredColumns(Change change, String text) {
    return new ChangeScript(directory)
        .loadTable("osmid,u,v,km,bridge,name 901,1,2,5,no,a 902,2,3,6,yes,b")
        .deriveText(Map.of(change, text.replace('/', '\n')), Map.of(), 1 << 30);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "# Bridge repairs/1,9",
        "# Bridge repairs/1 9",
        "# bridge repairs/1,9",
        "# name: monday/1 9",
        "# Bridge 12/1,9",
        "# Weight changes/1,9",
        "# link,km/1,9",
        "# link weight/1 9",
        "# Edge weights/1 9",
        "# Note: bridge repairs/1 9"
      })
  void skipsACommentAboveAnUpdate(String text) {
    assertThat(deriveBesideIgnoredColumns(Change.UPDATE_WEIGHTS, text).readRows().values())
        .map(StoredSnapshot.Row::weight)
        .containsExactly("5", "9");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "# km,osmid/1,901",
        "# km,link/1,901",
        "# km link/1 901",
        "# new,osmid/1 901",
        "# new osmid/1 901",
        "# OSMID new/1 9",
        "# osmid new/1 9"
      })
  void refusesAnUpdateBelowACommentedHeaderWithoutEdgeIds(String text) {
    assertThatThrownBy(() -> deriveBesideIgnoredColumns(Change.UPDATE_WEIGHTS, text))
        .hasMessageContaining("may be a header");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '!',
      value = {
        "UPDATE_WEIGHTS ! # link,length_m/1,9000",
        "UPDATE_WEIGHTS ! # link length_m/1 9000",
        "UPDATE_WEIGHTS ! # link,new_length_m/1,9000",
        "UPDATE_WEIGHTS ! # road miles/1 9",
        "UPDATE_WEIGHTS ! # link,minutes_new/1,9",
        "UPDATE_WEIGHTS ! # Columns: osmid,km/1,9",
        "UPDATE_WEIGHTS ! # Format: osmid km/1 9",
        "ADD_EDGES ! # von,nach,miles/3,4,9",
        "ADD_EDGES ! # von,nach,bridge/3,4,1"
      })
  void refusesAChangeBelowACommentThatNamesAnotherWeight(Change change, String text) {
    assertThatThrownBy(() -> deriveBesideIgnoredColumns(change, text))
        .hasMessageFindingMatch("may be a header|that of the base snapshot was 'km'");
  }

  @ParameterizedTest
  @ValueSource(strings = {"0 #works/1", "0 (old bridge)/1", "0;works/1", "0/edge_id,reason/1,ice"})
  void skipsNoRemovedEdgeAsATitle(String text) {
    assertThatThrownBy(() -> deriveBesideIgnoredColumns(Change.REMOVE_EDGES, text))
        .hasMessageContaining("line 1: ");
  }

  @Test
  void takesNoCommentOfARemovedEdgeForAHeader() {
    StoredSnapshot base = new ChangeScript(directory).loadTable("1,2,5 2,3,6 3,4,7");
    Map<Change, String> removal = Map.of(Change.REMOVE_EDGES, "1\n0 # Boise, ID\n");
    assertThat(base.deriveText(removal, Map.of(), 1 << 30).readRows().values())
        .map(StoredSnapshot.Row::weight)
        .containsExactly("7");
  }

  @Test
  void acceptsAnUpdateWithTheHeaderOfTheLoadedExport() {
    String header = "edge_id,source,target,weight,reverse_weight";
    StoredSnapshot base = new ChangeScript(directory).loadTable(header + " 0,1,2,5, 1,4,4,,");
    Map<Change, String> update = Map.of(Change.UPDATE_WEIGHTS, header + "\n0,1,2,9,\n");
    assertThat(base.deriveText(update, Map.of(), 1 << 30).readRows().values())
        .containsExactly(new StoredSnapshot.Row("1", "2", "9", "-1"));
  }

  @Test
  void skipsACommentThatOnlyResemblesTheNameOfAnIgnoredColumn() {
    assertThat(deriveBesideIgnoredColumns(Change.REMOVE_EDGES, "# Bridge/1").readRows())
        .containsOnlyKeys(0L);
  }

  @Test
  void refusesARemovalBelowTheCommentedNameOfAnIgnoredColumn() {
    assertThatThrownBy(() -> deriveBesideIgnoredColumns(Change.REMOVE_EDGES, "# osmid/1"))
        .hasMessageContaining("may be a header");
  }

  @Test
  void numbersDeclaredVerticesFromZeroLikeTheBase() {
    StoredSnapshot base = new ChangeScript(directory).loadTable("0,1,5");
    assertThat(
            base.deriveText(Map.of(ADD_EDGES, "p sp 4 1\na 1 3 7\n"), Map.of(), 1 << 30)
                .listVertices())
        .containsExactlyInAnyOrder("0", "1", "2", "3");
    assertThat(
            base.deriveText(Map.of(ADD_EDGES, "p sp 4 1\na 1 4 7\n"), Map.of(), 1 << 30)
                .listVertices())
        .containsExactlyInAnyOrder("0", "1", "2", "3", "4");
  }

  @Test
  void refusesAReverseWeightWithoutAUnitAfterDurations() {
    ChangeScript script = new ChangeScript(directory);
    StoredSnapshot base = script.loadTable("u,v,time,reverse_time 1,2,5,6");
    InputSchema schema = base.schema();
    base = base.withSchema(new InputSchema(schema.columns(), schema.options(), true, false, 0L));
    script.assertOutcome(base, "update edge_id,reverse_time 0,7", "!has no unit");
    script.assertOutcome(base, "update edge_id,reverse_weight 0,7", "0:1>2:5/7");
  }

  @ParameterizedTest
  @ValueSource(strings = {"0\n1\n", "1 # bridge\n2\n"})
  void refusesToSkipARemovedIdForTheHeaderOfAnotherTable(String removedIds) {
    StoredSnapshot base = new ChangeScript(directory).loadTable("1,2,5 2,3,6 3,4,7");
    Map<Change, String> changes =
        Map.of(Change.REMOVE_EDGES, removedIds, Change.UPDATE_WEIGHTS, "New weights\n2,9\n");
    assertThatThrownBy(() -> base.deriveText(changes, Map.of("skip_lines", 1), 1 << 30))
        .hasMessageContaining("line 1: the line may be a row");
    Map<Change, String> titled = new HashMap<>(changes);
    titled.put(Change.REMOVE_EDGES, "Closed roads\n0\n1\n");
    assertThat(base.deriveText(titled, Map.of("skip_lines", 1), 1 << 30).readRows())
        .containsOnlyKeys(2L);
  }

  @Test
  void refusesAnUpdateThatIsPartitionedByDirection() throws IOException {
    StoredSnapshot base =
        new ChangeScript(directory).loadTable("u,v,cost,reverse_cost 1,2,5,6 2,3,7,8");
    List<InputFile> files = new ArrayList<>();
    for (String partition : List.of("direction=forward", "direction=backward")) {
      Path part = Files.createDirectory(directory.resolve(partition)).resolve("a");
      Files.writeString(part, "edge_id,cost\n" + files.size() + ",60\n");
      files.add(new InputFile(partition + "/a", null).withChange(Change.UPDATE_WEIGHTS));
    }
    assertThatThrownBy(() -> base.deriveFiles(files, Map.of(), 1 << 30))
        .hasMessageContaining("the partition key 'direction'");
  }

  @Test
  void appliesAnUpdateThatIsPartitionedByAFlag() throws IOException {
    StoredSnapshot base = new ChangeScript(directory).loadTable("u,v,cost 1,2,5 2,3,7");
    List<InputFile> files = new ArrayList<>();
    for (String partition : List.of("congested=true", "congested=false")) {
      Path part = Files.createDirectory(directory.resolve(partition)).resolve("a");
      Files.writeString(part, "edge_id,cost\n" + files.size() + ",60\n");
      files.add(new InputFile(partition + "/a", null).withChange(Change.UPDATE_WEIGHTS));
    }
    assertThat(base.deriveFiles(files, Map.of(), 1 << 30).listVertices())
        .containsExactlyInAnyOrder("1", "2", "3");
  }

  @Test
  void refusesARemovalWithoutAHeaderThatIsPartitionedByEdgeId() throws IOException {
    StoredSnapshot base =
        new ChangeScript(directory).loadTable("edge_id,u,v,cost 0,1,2,5 1,2,3,7 2,3,4,1");
    List<InputFile> files = new ArrayList<>();
    for (String partition : List.of("edge_id=0", "edge_id=1")) {
      Files.writeString(Files.createDirectory(directory.resolve(partition)).resolve("a"), "2\n");
      files.add(new InputFile(partition + "/a", null).withChange(Change.REMOVE_EDGES));
    }
    assertThatThrownBy(() -> base.deriveFiles(files, Map.of(), 1 << 30))
        .hasMessageContaining("the partition key 'edge_id'");
  }

  @Test
  void takesNoProofOfADecimalPointFromAnotherFile() throws IOException {
    StoredSnapshot base =
        new ChangeScript(directory).loadTable("u|v|cost 1|2|1,5 2|3|1 --decimal_separator=,");
    Files.writeString(directory.resolve("first"), "edge_id|cost\n0|1.125\n");
    Files.writeString(directory.resolve("second"), "edge_id,weight\n1,0.5\n");
    List<InputFile> files =
        Stream.of("first", "second")
            .map(name -> new InputFile(name, null).withChange(Change.UPDATE_WEIGHTS))
            .toList();
    assertThatThrownBy(() -> base.deriveFiles(files, Map.of(), 1 << 30))
        .hasMessageContaining("first, line 2: the weight is ambiguous");
  }
}
