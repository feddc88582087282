package io.deltaspan.tables.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class IdListTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "7\n007\n30",
        "```csv\nvertex\n7\n007\n30\n```\n",
        "\ufeff7\r\n\r\n 007 \r\n\"30\"\r\n",
        "# depots\nDepot ID\n7\n007\n30 # north, east\n",
        "\"Ports\"\n\"node\",\"lanes\"\n7,1\n007,2\n30,3\n",
        "node,lanes\n7,1,\n007,2,\n30,3,\n",
        "Depots,,\n7,,\n007,,\n30,,\n",
        "\"\",\"x\"\n\"1\",7\n\"2\",007\n\"3\",3e+01\n",
        ",id\n0,7\n1,007\n2,30\n",
        "\"depot\"\n\"1\" 7\n\"2\" 007\n\"3\" 30\n",
        "\"node\",\"note\"\n\"1\",7,\n\"2\",007,\n\"3\",30,\n",
        "name node\na 7\nb 007\nc 30\n",
        "vertex,address\n7,\"North yard\n8,Gate 2\"\n007,\n30,x\n",
        "depot_id,lat,lon,node_id\n1,5.1,6.1,7\n2,5.2,6.2,007\n3,5.3,6.3,30\n",
        "Depots for 2024\nnode\n7\n007\n30\n",
        "name;depot_id\n\"a;b\";7\n;\nc;007\nd;30\n",
        "id\tvertex\n1\t7\n2\t007\n3\t30\n",
      })
  void readsIdsAsWritten(String text) throws IOException {
    assertThat(readIds(Files.writeString(directory.resolve("ids"), text), () -> false))
        .containsExactly("7", "007", "30");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Gate A\nDST\n7\n",
        "\ufeffDepot\r\n\r\n# north\r\n\"Gate A\"\r\nDST\r\n7",
        "Ports 2024\ncity,depot\na,Gate A\nb,DST\nc,7\n"
      })
  void takesNoTextIdForATitle(String text) throws IOException {
    assertThat(readIds(Files.writeString(directory.resolve("ids"), text), () -> true))
        .containsExactly("Gate A", "DST", "7");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ID", "DST", "\"SRC\""})
  void refusesFirstLineThatMayBeAHeaderOrACode(String firstLine) throws IOException {
    Path file = Files.writeString(directory.resolve("ids"), firstLine + "\n7\n");
    assertThatThrownBy(() -> readIds(file, () -> true))
        .hasMessageContaining("a header or a text id");
    assertThat(readIds(file, () -> false)).containsExactly("7");
  }

  @Test
  void readsAnIdColumnOfCodesUnlessAnotherMayHoldTheVertex() throws IOException {
    Path file = Files.writeString(directory.resolve("ids"), "id,lat,lon\nNLRTM,51.9,4.1\n");
    assertThat(readIds(file, () -> true)).containsExactly("NLRTM");
    for (String text : List.of("id,nearest_port\nAMS,NLRTM\n", "id,lat,lon\n1,51.9,4.1\n")) {
      Files.writeString(file, text);
      assertThatThrownBy(() -> readIds(file, () -> true)).hasMessageContaining("--id-column");
    }
  }

  @Test
  void refusesTheTotalRowOfALongList() throws IOException {
    String text = "name,vertex\n" + "a,7\n".repeat(500) + "Total,3500\n\n";
    Path file = Files.writeString(directory.resolve("ids"), text);
    assertThatThrownBy(() -> readIds(file, () -> false))
        .hasMessageContaining("line 502: the row is a total");
  }

  @Test
  void takesNoTextIdForADimacsArc() throws IOException {
    Path file = Files.writeString(directory.resolve("ids"), "A 1 North Exit\nB\n");
    assertThat(readIds(file, () -> true)).containsExactly("A 1 North Exit", "B");
  }

  @Test
  void takesNoTextIdForAHeaderOrAComment() throws IOException {
    Path file = Files.writeString(directory.resolve("ids"), "NLRTM\n7\n");
    assertThat(readIds(file, () -> true)).containsExactly("NLRTM", "7");
    Files.writeString(file, "8\n#7\n");
    assertThat(readIds(file, () -> false)).containsExactly("8");
    assertThatThrownBy(() -> readIds(file, () -> true))
        .hasMessageContaining("line 2: the line may be a comment");
  }

  @Test
  void readsIntegerIdsThatWerePrintedAsDoubles() throws IOException {
    Path file = Files.writeString(directory.resolve("ids"), "depot\n7.0\n1.000\n");
    assertThat(readIds(file, () -> false)).containsExactly("7", "1.000");
    assertThat(readIds(file, () -> true)).containsExactly("7.0", "1.000");
  }

  @Test
  void decodesByTheByteOrderMark() throws IOException {
    Path file =
        Files.writeString(directory.resolve("ids"), "\ufeff7\r\n8\r\n", StandardCharsets.UTF_16LE);
    assertThat(readIds(file, () -> false)).containsExactly("7", "8");
  }

  @Test
  void keepsAMistypedFirstId() throws IOException {
    assertThat(readIds(Files.writeString(directory.resolve("ids"), "1o\n2\n"), () -> false))
        .containsExactly("1o", "2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "1~~2,3 | line 3: expected 1 field",
        "1 2 3 | line 1: expected 1 field",
        "source,target~1,2 | --id-column NAME, out of 'source', 'target'",
        "id,name~17,North~42,South | --id-column",
        "depot_id,name~1,North~2,South | --id-column",
        "depot,x,y~17,5.1,6.1 | --id-column",
        "customer,nearest_node~17,5 | --id-column",
        "vertex,node~17,5 | --id-column",
        "stop,junction~17,5 | out of 'stop', 'junction'",
        "node,note~1,7,~2,8, | the header has 2 names, but the rows have 3 fields",
        "name,vertex~a, | line 2: vertex is empty",
        "vertex | contains no vertex ids",
        "depot~7~1.2E+11 | line 3: vertex '1.2E+11' is a rounded number",
      })
  void refusesAmbiguousLists(String text, String cause) throws IOException {
    Path file = Files.writeString(directory.resolve("ids"), text.replace('~', '\n'));
    assertThatThrownBy(() -> readIds(file, () -> false))
        .hasMessageStartingWith(file.toString())
        .hasMessageContaining(cause);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "id,lat,stop~1,5.1,7~2,5.2,8; Stop",
        "Depots~id,lat,stop~1,5.1,7~2,5.2,8; junction|stop",
        "id,vertex~7,1~8,2; id",
        "vertex~7~8; stop"
      })
  void readsTheNamedColumn(String text, String idColumn) throws IOException {
    Path file = Files.writeString(directory.resolve("ids"), text.replace('~', '\n'));
    assertThat(IdList.readFile(file, idColumn, TableOptions.createDefault(), () -> false).ids())
        .containsExactly("7", "8");
  }

  @Test
  void reportsTheColumnsOfACompressedTable() throws IOException {
    Path file = directory.resolve("ids");
    try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file))) {
      output.write("name,node\nNorth,7\n".getBytes(StandardCharsets.UTF_8));
    }
    assertThat(IdList.readFile(file, null, TableOptions.createDefault(), () -> false))
        .isEqualTo(
            new IdList(List.of("7"), List.of(file + ": columns: vertex='node'; ignored: 'name'")));
    assertThatThrownBy(
            () -> IdList.readFile(file, "stop", TableOptions.createDefault(), () -> false))
        .hasMessageContainingAll("no column 'stop'", "'name', 'node'");
  }

  @Test
  void readsADirectoryOfParts() throws IOException {
    String suffix = "-a8e42d81-4ec6-4ae3-af14-f4175764d3b7-c000.csv";
    Files.writeString(directory.resolve("part-00000" + suffix), "name,depot\n");
    Files.writeString(directory.resolve("part-00001" + suffix), "name,depot\na,7\n");
    Files.writeString(directory.resolve("part-00002" + suffix), "name,depot\nb,8\n");
    assertThatThrownBy(() -> readIds(directory, () -> false))
        .hasMessageContaining("_SUCCESS")
        .hasMessageNotContaining("--");
    Files.createFile(directory.resolve("_SUCCESS"));
    assertThat(readIds(directory, () -> false)).containsExactly("7", "8");
  }

  private static List<String> readIds(Path file, BooleanSupplier hasTextIds) {
    return IdList.readFile(file, null, TableOptions.createDefault(), hasTextIds).ids();
  }
}
