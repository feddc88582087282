package io.deltaspan.ingest.input;

import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.LoadRequest;
import io.deltaspan.common.Json;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The contract of docs/input.md: the graph depends only on the options, the header's names and the
 * fields that have a role, and no line that could be a row is skipped.
 */
class InputContractTest extends LoadFixture {
  private static final int TRIAL_COUNT = 150;
  private static final List<String> UNUSED_NAMES =
      List.of("Einbahn", "b_cost", "Type", "retour", "lanes", "time_am", "note");

  /** Values that resemble directions, weights, labels, names of columns and comments. */
  private static final List<String> UNUSED_VALUES =
      List.of(
          "yes", "no", "0", "1", "-1", "5", "both", "forward", "Total", "source", "", "NULL", "#7",
          "2026");

  /** A column, and the values that its rows may have. */
  private record Column(String name, List<String> values, boolean isUsed) {}

  private static <T> T drawElement(Random random, List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  /** The first column has a role, because a label in a row's first field marks a total. */
  private static List<Column> drawColumns(Random random) {
    List<String> ids =
        drawElement(
            random, List.of(List.of("7", "31", "64"), List.of("Ash", "Elm"), List.of("7", "Ash")));
    List<Column> columns = new ArrayList<>();
    columns.add(new Column("target", ids, true));
    columns.add(
        new Column(
            "km",
            drawElement(random, List.of(List.of("5", "2.5"), List.of("5", "5", "5", "4", "x"))),
            true));
    if (random.nextInt(3) == 0) {
      columns.add(
          new Column(
              "direction",
              drawElement(
                  random,
                  List.of(
                      List.of("NB", "", "south"),
                      List.of("forward", "backward"),
                      List.of("NB", "NB", "forward"),
                      List.of("forward", "forward", ""))),
              true));
    }
    if (random.nextInt(3) == 0) {
      columns.add(
          new Column(
              "id",
              drawElement(
                  random, List.of(List.of("e1", ""), List.of("e1", "e1", "#"), List.of("#"))),
              true));
    }
    random
        .ints(random.nextInt(4), 0, UNUSED_NAMES.size())
        .distinct()
        .forEach(index -> columns.add(new Column(UNUSED_NAMES.get(index), UNUSED_VALUES, false)));
    Collections.shuffle(columns, random);
    columns.addFirst(new Column("source", ids, true));
    return columns;
  }

  /** In the id column, # stands for the row's index. */
  private static List<String> drawRow(Random random, List<Column> columns, int rowIndex) {
    return columns.stream()
        .map(column -> drawElement(random, column.values()))
        .map(value -> value.equals("#") ? Integer.toString(rowIndex) : value)
        .collect(Collectors.toCollection(ArrayList::new));
  }

  private Outcome loadTable(List<Column> columns, List<List<String>> rows, String separator) {
    String text =
        columns.stream().map(Column::name).collect(Collectors.joining(separator, "", "\n"))
            + rows.stream()
                .map(row -> String.join(separator, row) + "\n")
                .collect(Collectors.joining());
    return load(createRequest(upload("a", text)).withField("keep_totals", true));
  }

  private static List<String> removeEdgeIds(Outcome outcome) {
    return outcome.edges().stream().map(edge -> edge.split(":", 2)[1]).sorted().toList();
  }

  @Test
  void dependsNeitherOnTheOrderOfRowsNorOnUnusedValues() {
    int acceptedCount = 0;
    for (int seed = 0; seed < TRIAL_COUNT; seed++) {
      Random random = new Random(seed * 7919L);
      List<Column> columns = drawColumns(random);
      String separator = drawElement(random, List.of(",", ";", "\t", "|"));
      List<List<String>> rows = new ArrayList<>();
      IntStream.range(0, random.nextInt(8) == 0 ? 130 : 1 + random.nextInt(6))
          .forEach(index -> rows.add(drawRow(random, columns, index)));
      Outcome original = loadTable(columns, rows, separator);
      acceptedCount += original.error().isEmpty() ? 1 : 0;

      for (List<String> row : rows) {
        IntStream.range(0, columns.size())
            .filter(index -> !columns.get(index).isUsed())
            .forEach(index -> row.set(index, drawElement(random, UNUSED_VALUES)));
      }
      assertThat(loadTable(columns, rows, separator).edges())
          .as("seed %d", seed)
          .isEqualTo(original.edges());

      Collections.shuffle(rows, random);
      assertThat(removeEdgeIds(loadTable(columns, rows, separator)))
          .as("seed %d", seed)
          .isEqualTo(removeEdgeIds(original));
    }
    assertThat(acceptedCount).isBetween(TRIAL_COUNT / 4, 3 * TRIAL_COUNT / 4);
  }

  /** Whatever precedes and interrupts the rows, a load has all of them and nothing else. */
  @Test
  void countsEveryRecordAsARowOrAsSkipped() {
    int acceptedCount = 0;
    for (int seed = 0; seed < 2 * TRIAL_COUNT; seed++) {
      Random random = new Random(seed * 7919L);
      String separator = drawElement(random, List.of(",", ";", "\t", " "));
      boolean hasWeights = random.nextBoolean();
      boolean hasHeader = random.nextBoolean();
      List<String> names = List.of("source", "target", "weight").subList(0, hasWeights ? 3 : 2);
      List<String> lines = new ArrayList<>();
      int titleCount = random.nextInt(3);
      for (int title = 0; title < titleCount; title++) {
        lines.add(drawElement(random, List.of("Roads", "Bremen", "-----")));
      }
      if (hasHeader) {
        lines.add(String.join(separator, names));
      }
      List<String> expected = new ArrayList<>();
      int textRowCount = drawElement(random, List.of(0, 0, 2, 5));
      for (int row = 0; row < 6; row++) {
        String source =
            row < textRowCount ? "town" + (char) ('a' + row) : Integer.toString(20 + row);
        String target =
            row + 1 < textRowCount ? "town" + (char) ('b' + row) : Integer.toString(21 + row);
        String weight = hasWeights ? drawElement(random, List.of("5", "NA")) : "NA";
        lines.add(String.join(separator, List.of(source, target, weight).subList(0, names.size())));
        expected.add(row + ":" + source + ">" + target + ":" + weight.replace("NA", "9"));
        if (random.nextInt(3) == 0) {
          String header = String.join(separator, names).toUpperCase(Locale.ROOT);
          lines.add(
              drawElement(
                  random,
                  List.of("", "# closed in May", separator.repeat(2), hasHeader ? header : "")));
        }
      }
      LoadRequest request =
          createRequest(upload("a", String.join("\n", lines) + "\n"))
              .withField("default_weight", "9")
              .withField("columns", hasHeader ? null : names);
      Outcome outcome = load(request);
      if (outcome.error().isEmpty()) {
        acceptedCount++;
        assertThat(outcome.edges())
            .as("%s", lines)
            .map(edge -> edge.replace("'", ""))
            .isEqualTo(expected);
        assertThat(
                outcome.notes().stream()
                    .anyMatch(note -> note.contains("skipped " + titleCount + " title")))
            .as("%s", lines)
            .isEqualTo(titleCount > 0);
      }
    }
    assertThat(acceptedCount).isEqualTo(2 * TRIAL_COUNT);
  }

  @Test
  void findsADecimalCommaBeyondTheHeadOfAFile() {
    String text = "u;v;km\n" + "1;2;5\n".repeat(50_000) + "2;3;0,5\n";
    assertThat(load(upload("a", text)).edges()).hasSize(50_001).endsWith("50000:2>3:0.5");
  }

  /** A slash stands for a line feed. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '!',
      quoteCharacter = '`',
      textBlock =
          """
      4/3/1 2 5/2 3 7                         ! line 1: ! --skip-lines 2 ! skip_lines  ! 2    ! 2
      3 2/1 2 5/2 3 7                         ! line 1: ! --skip-lines 1 ! skip_lines  ! 1    ! 2
      Road network 2026/1 2 5/2 3 7           ! line 1: ! --skip-lines N ! skip_lines  ! 1    ! 2
      1;2;5/u,v,km/2,3,7 ! line 1: ! --skip-lines 1 ! skip_lines  ! 1    ! 1
      Roads,Bremen,final/1,2,5/2,3,7          ! line 1: ! --skip-lines 1 ! skip_lines  ! 1    ! 2
      Roads,Bremen,2026/u,v,km/A,B,5/B,C,7    ! line 1: ! --skip-lines 1 ! skip_lines  ! 1    ! 2
      Upper Ash Birch 30/Birch Cedar 27       ! line 1: ! --skip-lines 1 ! skip_lines  ! 1    ! 1
      u,v,km/1,2,5/Printed,Page,1             ! line 3: ! --id-type text ! id_type     ! text ! 2
      name,u,v,km/a,1,2,5/North Total,3,5,9   ! line 3: ! --keep-totals  ! keep_totals ! true ! 2
      u,v,km/A,Sub-total:,5/B,C,7             ! line 2: ! --keep-totals  ! keep_totals ! true ! 2
      u,v,km/1,2,1/2,3,1/3,4,1/4,5,1/5,6,1/15,20,3 ! line 7: ! --keep-totals ! keep_totals ! true ! 6
      """)
  void namesTheOptionThatSettlesALine(
      String text, String line, String option, String fieldName, String value, int edgeCount) {
    LoadRequest request = createRequest(upload("a", text.replace('/', '\n') + "\n"));
    assertThat(load(request).error()).contains("a, " + line, option);
    assertThat(load(request.withField(fieldName, value)).edges()).hasSize(edgeCount);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '!',
      quoteCharacter = '´',
      textBlock =
          """
      start,end,NA/a,b,5                     ! source,target,weight
      a,b/start,end                          ! source,target
      name,u,v,km/#1,1,2,/x,2,3,4            !
      name,u,v,km/# 1,A,B,5/x,B,C,4          !
      u,v,km,note/1,2,5,a\0b/2,3,4,c        !
      ```csv/u,v,km/1,2,5/U,V,KM,/2,3,4/```  !
      """)
  void skipsNoRowForItsResemblanceToAHeaderOrAComment(String text, String columns) {
    LoadRequest request =
        createRequest(upload("a", text.replace('/', '\n') + "\n"))
            .withField("default_weight", "9")
            .withField("columns", columns == null ? null : columns.split(","));
    assertThat(load(request).edges()).hasSize(2);
  }

  /** A slash stands for a line feed, and & separates files. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '!',
      quoteCharacter = '´',
      textBlock =
          """
      ´ref,u,v,km,note/#1,A,B,5/x,B,C,9,z´               !
      ´ref,u,v,km/#1,A,B,5,/x,B,C,9,´                    !
      ´ref,u,v,km/x,A,B,5/#2,B,C,´                       !
      ´ref,note,u,v,km/#1,"a/b",A,B,5/x,y,B,C,9´         !
      ´ref,u,v,km/# a,"b/x,A,B,5/"y",B,C,9/# c,"d´       !
      ´#ref,u,v,km/x,A,B,5/#ref,u,v,km/#2,B,C,´          !
      ´ref,u,v,km/x,A,B,5&#2,B,C,9´                      !
      ´#1;A;B;5&x;B;C;9´                                 ! -,source,target,weight
      ´Roads,,,/As of,May,,/#,u,v,km/1,A,B,5/2,B,C,9´    !
      ´#,u,v,km,2026,Note: x/1,A,B,5,0,y/2,B,C,9,0,z´    !
      """)
  void readsACommentMarkInAnIgnoredFirstColumnAsText(String text, String columns) {
    LoadRequest.InputFile[] files =
        Stream.of(text.split("&"))
            .map(part -> upload("a" + part.hashCode(), part.replace('/', '\n') + "\n"))
            .toArray(LoadRequest.InputFile[]::new);
    Outcome outcome =
        load(
            createRequest(files)
                .withField("default_weight", "9")
                .withField("columns", columns == null ? null : columns.split(",")));
    assertThat(outcome.edges())
        .as(outcome.error())
        .map(edge -> edge.replace("'", ""))
        .containsExactly("0:A>B:5", "1:B>C:9");
  }

  @Test
  void refusesProseThatFitsARowOfTextIds() {
    String text = "name,u,v\n# a, b, c\nx,%s\n";
    LoadRequest integers = createRequest(upload("a", text.formatted("1,2")));
    assertThat(load(integers.withField("default_weight", "9")).edges()).hasSize(1);
    LoadRequest names = createRequest(upload("b", text.formatted("A,B")));
    assertThat(load(names.withField("default_weight", "9")).error())
        .contains("line 2: the line may be a comment or a row");
  }

  @Test
  void loadsNamesThatOnlyContainALabel() {
    assertThat(
            load(upload("a", "u,v,km,name\nBochum,Husum,5,Total\nSum Street,Dean,4,Mean\n"))
                .edges())
        .hasSize(2);
  }

  /** Idempotency keys store a digest of the first, and snapshots store the second. */
  @Test
  void keepsTheStoredFormsOfARequestWithoutTheNewOptions() {
    LoadRequest request = createRequest();
    assertThat(Json.toTree(request)).hasToString("{\"name\":\"g\",\"directed\":true,\"files\":[]}");
    LoadFingerprint stored = new LoadFingerprint("", Map.of("directed", "true"), null);
    assertThat(
            List.of(
                request,
                request.withField("skip_lines", 0),
                request.withField("keep_totals", true)))
        .allMatch(each -> stored.listOptionDifferences(each, 1).isEmpty());
    assertThat(stored.listOptionDifferences(request.withField("skip_lines", 1), 1)).hasSize(1);
  }

  @Test
  void refusesMalformedUtf16() {
    String text = "\ufeffu,v,name,km,lanes\n1,2,Road,50,2\n2,3,Depot \ud83d,60,4\n";
    ByteBuffer bytes = ByteBuffer.allocate(2 * text.length());
    bytes.asCharBuffer().put(text);
    assertThat(load(upload("a", bytes.array())).error())
        .contains("a, line 3: the UTF-16 text is malformed");
    assertThat(
            load(upload("a", text.substring(1).replace("\ud83d", "\ud83d\ude9a").getBytes(UTF_16)))
                .edges())
        .containsExactly("0:1>2:50", "1:2>3:60");
  }
}
