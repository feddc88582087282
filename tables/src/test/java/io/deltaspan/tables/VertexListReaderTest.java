package io.deltaspan.tables;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class VertexListReaderTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "7\n007\n30",
        "\ufeff7\r\n\r\n 007 \r\n\"30\"\r\n",
        "# depots\nDepot ID\n7\n007,\n30 # north\n",
        "Depots for 2024\nHafen\n7\n007\n30\n",
        "name;depot_id\n\"a;b\";7\n;\nc;007\nd;30\n",
        "id\tvertex\n1\t7\n2\t007\n3\t30\n",
      })
  void readsIdsAsWritten(String text) throws IOException {
    assertThat(
            VertexListReader.readIds(
                Files.writeString(directory.resolve("ids"), text), () -> false))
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
    assertThat(
            VertexListReader.readIds(Files.writeString(directory.resolve("ids"), text), () -> true))
        .containsExactly("Gate A", "DST", "7");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ID", "DST", "\"SRC\""})
  void refusesFirstLineThatMayBeAHeaderOrACode(String firstLine) throws IOException {
    Path file = Files.writeString(directory.resolve("ids"), firstLine + "\n7\n");
    assertThatThrownBy(() -> VertexListReader.readIds(file, () -> true))
        .hasMessageContaining("a header or a text id");
    assertThat(VertexListReader.readIds(file, () -> false)).containsExactly("7");
  }

  @Test
  void takesNoTextIdForAHeaderOrAComment() throws IOException {
    Path file = Files.writeString(directory.resolve("ids"), "NLRTM\n7\n");
    assertThat(VertexListReader.readIds(file, () -> true)).containsExactly("NLRTM", "7");
    Files.writeString(file, "8\n#7\n");
    assertThat(VertexListReader.readIds(file, () -> false)).containsExactly("8");
    assertThatThrownBy(() -> VertexListReader.readIds(file, () -> true))
        .hasMessageContaining("line 2: the line may be a comment");
  }

  @Test
  void readsIntegerIdsThatWerePrintedAsDoubles() throws IOException {
    Path file = Files.writeString(directory.resolve("ids"), "depot\n7.0\n1.000\n");
    assertThat(VertexListReader.readIds(file, () -> false)).containsExactly("7", "1.000");
    assertThat(VertexListReader.readIds(file, () -> true)).containsExactly("7.0", "1.000");
  }

  @Test
  void decodesByTheByteOrderMark() throws IOException {
    Path file =
        Files.writeString(directory.resolve("ids"), "\ufeff7\r\n8\r\n", StandardCharsets.UTF_16LE);
    assertThat(VertexListReader.readIds(file, () -> false)).containsExactly("7", "8");
  }

  @Test
  void keepsAMistypedFirstId() throws IOException {
    assertThat(
            VertexListReader.readIds(
                Files.writeString(directory.resolve("ids"), "1o\n2\n"), () -> false))
        .containsExactly("1o", "2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "1~~2,3 | line 3: expected 1 field",
        "1 2 3 | line 1: expected 1 field",
        "source,target~1,2 | line 1: several columns",
        "name,vertex~a, | line 2: the vertex id is empty",
        "vertex | contains no vertex ids",
      })
  void refusesAmbiguousLists(String text, String cause) throws IOException {
    Path file = Files.writeString(directory.resolve("ids"), text.replace('~', '\n'));
    assertThatThrownBy(() -> VertexListReader.readIds(file, () -> false))
        .hasMessageStartingWith(file.toString())
        .hasMessageContaining(cause);
  }
}
