package io.deltaspan.tables.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A line of a list that may hold an id is never skipped as a comment or a header. */
class AmbiguousListLineTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "store,node\nMain,5\n#12,17\n",
        "store;node;note\nMain;5;a\n%12;17.0\n",
        "store,node\n#11 North,\n//host,17\n",
        "store\tnode\nMain\t5\n#\t17\n",
        "store,node\nMain,5\n# 1,2\n",
        "store,node\nMain,5\n# Closed,42\n",
        "store node\nMain 5\n#12 17\n"
      })
  void refusesRowThatStartsLikeComment(String text) {
    for (String idColumn : new String[] {null, "node"}) {
      assertThatThrownBy(() -> readIds(text, idColumn, false))
          .hasMessageContaining("line 3: the line may be a comment or a row");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "store,node\nMain,5\n\"#12\",17\n# Closed,42,May\n#north, east\n",
        "node,lat\n5,1\n#42,2\n17,3\n",
        "store,node\n\"Main\n#12,42\n\",5\nSide,17\n"
      })
  void skipsOnlyCertainComments(String text) throws IOException {
    assertThat(readIds(text, null, false)).containsExactly("5", "17");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "Depots,\n"})
  void readsHeaderWhoseFirstNameIsANumberSign(String title) throws IOException {
    assertThat(readIds(title + "#,vertex\n1,5\n2,17\n", null, false)).containsExactly("5", "17");
    assertThat(readIds(title + "#,vertex\n1,A\n2,B\n", null, true)).containsExactly("A", "B");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Origin", "DEST", "Destination", "src", "Sources", "Nodes", "ID"})
  void refusesFirstTextIdThatIsAlsoColumnName(String name) throws IOException {
    for (String idColumn : new String[] {null, "stop"}) {
      assertThatThrownBy(() -> readIds(name + "\nA\n", idColumn, true))
          .hasMessageContaining("line 1: the line may be a header or a text id");
    }
    assertThat(readIds("vertex\n" + name + "\nA\n", null, true)).containsExactly(name, "A");
    assertThat(readIds(name + "\nA\n", name, true)).containsExactly("A");
    assertThat(readIds(name + "\n7\n", null, false)).containsExactly("7");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Depot", "NODE", "id", "origin_id", "Customer ID"})
  void skipsCertainHeaderAboveTextIds(String name) throws IOException {
    assertThat(readIds(name + "\nA\n", null, true)).containsExactly("A");
  }

  @Test
  void readsAFirstZeroAsAnIdUnlessItIsNamedAsTheHeader() throws IOException {
    assertThat(readIds("0\n42\n7\n", null, false)).containsExactly("0", "42", "7");
    assertThat(readIds("0\n42\n7\n", "0", false)).containsExactly("42", "7");
    assertThat(readIds("vertex\n0\n42\n7\n", null, false)).containsExactly("0", "42", "7");
    assertThat(readIds("0\n7\n42\n", null, false)).containsExactly("0", "7", "42");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesRowOfUnits(boolean hasTextIds) throws IOException {
    assertThatThrownBy(() -> readIds("vertex,demand\n-,t\n7,5\n", null, hasTextIds))
        .hasMessageContaining(
            "line 2: the vertex id '-' may mark a missing value or a row of units");
    assertThat(readIds("vertex,demand\n\"-\",4\nNA,5\n", null, true)).containsExactly("-", "NA");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        ",17\n,42\n",
        "\t17\n\t42\n",
        ";;17;\n;;42;\n",
        ",Hafen\n,17\n,42\n",
        ",0\n0,17\n1,42\n",
        "17 # Hamburg, DE\n42 # Oslo\n",
        "Ports\n17 # north; main\n42\n"
      })
  void keepsTheFirstId(String text) throws IOException {
    assertThat(readIds(text, null, false)).containsExactly("17", "42");
  }

  @Test
  void refusesRowOfATextIdThatStartsLikeComment() throws IOException {
    assertThatThrownBy(() -> readIds("store,node\nMain,A\n# 1,B\n", null, true))
        .hasMessageContaining("line 3: the line may be a comment or a row");
    assertThat(readIds("store,node\nMain,A\n# closed\n# store,node\n", null, true))
        .containsExactly("A");
  }

  @Test
  void keepsAFirstTextIdWithoutLettersOrDigits() throws IOException {
    assertThat(readIds("\"*\"\n17\n", null, true)).containsExactly("*", "17");
  }

  @Test
  void readsNoIdFromAnEmptySeries() {
    assertThatThrownBy(() -> readIds(",0\n", null, false)).hasMessageContaining("no vertex ids");
  }

  @Test
  void refusesTheOnlyColumnIfTheOptionNamesAnother() throws IOException {
    assertThatThrownBy(() -> readIds("trucks\n5\n", "stop", false))
        .hasMessageContaining("there is no column 'stop'");
    assertThat(readIds("trucks\n5\n", "stop|trucks", false)).containsExactly("5");
  }

  @ParameterizedTest
  @ValueSource(strings = {",trucks\n0,5\n", "trucks\n5\n", "depot\n5\n"})
  void refusesAListThatIsPartitionedByItsIds(String text) throws IOException {
    Files.writeString(Files.createDirectory(directory.resolve("vertex=17")).resolve("a"), text);
    for (String idColumn : new String[] {null, "vertex"}) {
      assertThatThrownBy(
              () -> IdList.readFile(directory, idColumn, TableOptions.createDefault(), () -> false))
          .hasMessageFindingMatch("(the partition key|there is no column) 'vertex'");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesAListThatIsPartitionedByDepot(boolean hasTextIds) throws IOException {
    Path partition = directory.resolve(hasTextIds ? "depot=NLRTM" : "depot=11");
    Files.writeString(
        Files.createDirectory(partition).resolve("a"),
        hasTextIds ? ",backup\n0,DEHAM\n" : "customer,trucks\n40,5\n");
    assertThatThrownBy(
            () -> IdList.readFile(directory, null, TableOptions.createDefault(), () -> hasTextIds))
        .hasMessageContaining("the partition key 'depot'");
    assertThat(
            IdList.readFile(
                    directory, "backup|customer", TableOptions.createDefault(), () -> hasTextIds)
                .ids())
        .hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"depots=500", "nodes=400", "depot=17", "node=3"})
  void readsAListBelowADirectoryOfAParameter(String name) throws IOException {
    Path file = Files.createDirectory(directory.resolve(name)).resolve("a");
    for (String text : List.of("5\n", "depot\n5\n")) {
      assertThat(
              IdList.readFile(
                      Files.writeString(file, text),
                      null,
                      TableOptions.createDefault(),
                      () -> false)
                  .ids())
          .containsExactly("5");
    }
  }

  @Test
  void refusesALabelledTotalUnlessTheOptionKeepsIt() throws IOException {
    Path file = Files.writeString(directory.resolve("ids"), "name,node\nTotal,11\na,3\n");
    assertThatThrownBy(() -> IdList.readFile(file, null, TableOptions.createDefault(), () -> false))
        .hasMessageContainingAll("line 2: the row is a total", "--keep-totals");
    assertThat(IdList.readFile(file, null, TableOptions.create(0, true, false), () -> false).ids())
        .containsExactly("11", "3");
  }

  @Test
  void skipsOneUnknownLineAtMost() throws IOException {
    assertThat(readIds("warehouse\n42\n", null, false)).containsExactly("42");
    assertThatThrownBy(() -> readIds("warehouse\nunknown\n42\n", null, false))
        .hasMessageContainingAll("line 2: ", "--skip-lines 2");
    IdList list =
        IdList.readFile(
            directory.resolve("ids"), null, TableOptions.create(2, false, false), () -> false);
    assertThat(list.ids()).containsExactly("42");
    assertThat(list.notes()).singleElement().asString().contains("skipped 2 line(s)");
  }

  @Test
  void skipsATitleAboveTheHeaderOfTextIds() throws IOException {
    assertThat(readIds("Depot list\nvertex\nAsh\n", null, true)).containsExactly("Ash");
  }

  @ParameterizedTest
  @ValueSource(strings = {"osmid", "nearest_node", "Depots in May\nosmid"})
  void keepsAnInvalidFirstIdBelowANameOfVertices(String header) throws IOException {
    assertThat(readIds(header + "\ninf\n3\n", null, false)).containsExactly("inf", "3");
    assertThat(readIds(header + "\n\n# comment\n3\n", null, false)).containsExactly("3");
    assertThat(readIds(header + "\n--------------\n     3\n", null, false)).containsExactly("3");
    for (String marker : List.of("-", "--", "?")) {
      assertThatThrownBy(() -> readIds(header + "\n" + marker + "\n3\n", null, false))
          .hasMessageContaining("missing value");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"depots=11", "nodes=11", "depot=11", "depot_id=11"})
  void refusesAValueColumnBelowAKeyOfIds(String name) throws IOException {
    Path partition = Files.createDirectory(directory.resolve(name));
    Path file = Files.writeString(partition.resolve("a"), ",trucks\n0,5\n");
    for (Path path : List.of(directory, partition, file)) {
      assertThatThrownBy(
              () -> IdList.readFile(path, null, TableOptions.createDefault(), () -> false))
          .hasMessageContaining("the partition key");
    }
  }

  @Test
  void readsAListThatIsPartitionedByNames() throws IOException {
    Path part = Files.createDirectory(directory.resolve("depot=Leeds")).resolve("a");
    Files.writeString(part, ",osmid\n0,5\n");
    assertThat(IdList.readFile(directory, null, TableOptions.createDefault(), () -> false).ids())
        .containsExactly("5");
  }

  @Test
  void refusesATotalThatCountsTheRowsUnlessTheyStartAtZero() throws IOException {
    assertThatThrownBy(() -> readIds("name,node\na,7\nb,9\nTotal,2\n", null, false))
        .hasMessageContaining("the row is a total");
    assertThat(readIds("node,brand\n0,a\n1,b\n2,Total\n", null, false)).hasSize(3);
  }

  @Test
  void keepsTheFirstTextIdAfterAnEmptyColumn() throws IOException {
    assertThat(readIds(",A\n,B\n", null, true)).containsExactly("A", "B");
  }

  @ParameterizedTest
  @ValueSource(strings = {"17 #main", "17 (main)", "17 Hamburg", "#N/A", "NULL", "nan"})
  void skipsNoLeadingRowAsATitle(String row) {
    assertThatThrownBy(() -> readIds("Hafen\n" + row + "\n42\n", null, false))
        .hasMessageContaining("line 2: ");
  }

  private List<String> readIds(String text, String idColumn, boolean hasTextIds)
      throws IOException {
    Path file = Files.writeString(directory.resolve("ids"), text);
    return IdList.readFile(file, idColumn, TableOptions.createDefault(), () -> hasTextIds).ids();
  }
}
