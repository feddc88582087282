package io.deltaspan.tables.schema;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.deltaspan.testing.ExpectedFailure;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The option --skip-lines on the parts of one table. A slash ends a line. */
class SkippedLinesTest {
  private static int countRows(int skipLineCount, String... parts) throws IOException {
    List<Integer> rowCounts = new ArrayList<>();
    LocalTableReader reader =
        new LocalTableReader(
            new ColumnResolver(null, ValueOptions.DEFAULT),
            TableOptions.create(skipLineCount, false, false),
            parts.length,
            (_, chunk) -> rowCounts.add(chunk.getRowCount()));
    for (String part : parts) {
      byte[] bytes = part.replace('/', '\n').getBytes(UTF_8);
      var _ = reader.readPart("part", new ByteArrayInputStream(bytes), false);
    }
    var _ = reader.validateTable("table");
    return rowCounts.stream().mapToInt(Integer::intValue).sum();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "1 | 0,1,2/1,2,3/       | 2,3,4/3,4,5/",
        "1 | 4,4,3/1,2,3/       | 2,3,4/3,4,5/",
        "1 | Roads/1,2,3/       | X,7,4/7,8,5/8,X,1/",
        "1 | Roads/1,2,3/       | 2,3,4 # bridge/3,4,5/",
        "2 | Roads/May/1,2,3/   | Roads/X,7,4/7,8,5/",
        "2 | 0,1,2/a,b,c/1,2,3/ | 0,1,2/2,3,4/3,4,5/"
      })
  void refusesToSkipARowOfOnePart(int skipLineCount, String first, String second) {
    assertThatThrownBy(() -> countRows(skipLineCount, first, second))
        .hasMessageContaining("the line may be a row");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "1 | 0,1,2/1,2,3/            | 0,1,2/2,3,4/3,4,5/",
        "1 | Roads of May/1,2,3/     | Roads of June/2,3,4/3,4,5/",
        "1 | Roads,May,2026/1,2,3/   | Roads,May,2026/2,3,4/3,4,5/",
        "2 | Roads/May/u,v,km/1,2,3/ | u,v,km/2,3,4/u,v,km/3,4,5/"
      })
  void skipsOnlyTitlesAndHeaders(int skipLineCount, String first, String second)
      throws IOException {
    assertThat(countRows(skipLineCount, first, second)).isEqualTo(3);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"7,8,9/1,2,3/ | 7,8,9/2,3,4/", "Roads/1,2,3/ | X,7,/7,8,5/"})
  @ExpectedFailure("the refusal of the skipped row")
  void refusesToSkipARowThatAllPartsHaveOrThatIsUnlikeTheOthers(String first, String second) {
    assertThat(catchThrowable(() -> countRows(1, first, second)))
        .as("the refusal of the skipped row")
        .isNotNull()
        .hasMessageContaining("the line may be a row");
  }
}
