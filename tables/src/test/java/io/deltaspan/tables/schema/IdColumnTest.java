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
import org.junit.jupiter.params.provider.CsvSource;

class IdColumnTest {
  @TempDir Path directory;

  private List<String> readIds(String text, String idColumn, boolean hasTextIds)
      throws IOException {
    Path file = Files.writeString(directory.resolve("ids"), text);
    return IdList.readFile(file, idColumn, TableOptions.createDefault(), () -> hasTextIds).ids();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '!',
      quoteCharacter = '`',
      value = {
        ",demand ! ``",
        "Unnamed: 0,demand ! Unnamed: 0",
        "\"#\",demand ! #",
        ",customers ! ``",
        "depot,nodes ! depot",
        "depot_no,customers ! depot_no"
      })
  void takesNoValueColumnForTheIds(String header, String idColumn) throws IOException {
    String text = header + "\n30,5\n10,7\n";
    assertThatThrownBy(() -> readIds(text, null, false)).hasMessageContaining("--id-column");
    assertThatThrownBy(() -> readIds(text, "absent", false)).hasMessageContaining("'absent'");
    assertThat(readIds(text, idColumn, false)).containsExactly("30", "10");
  }

  @Test
  void skipsAnIndexThatNumbersTheRowsOrStandsBesideIds() throws IOException {
    assertThat(readIds(",0\n0,5\n1,7\n", null, false)).containsExactly("5", "7");
    assertThat(readIds(",depot\n30,5\n10,7\n", null, false)).containsExactly("5", "7");
    assertThat(readIds("customers\n5\n7\n", null, false)).containsExactly("5", "7");
  }

  @Test
  void keepsThePaddingOfAQuotedTextId() throws IOException {
    assertThat(readIds("vertex\n\"A \"\n A \n\" \"\n", null, true)).containsExactly("A ", "A", " ");
    assertThat(readIds("n;vertex\n1; \" A\"\n", null, true)).containsExactly(" A");
    assertThat(readIds("vertex\n\" 7 \"\n", null, false)).containsExactly("7");
  }
}
