package io.deltaspan.tables.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.deltaspan.tables.parquet.ParquetColumn;
import io.deltaspan.tables.parquet.ParquetRowWriter;
import io.deltaspan.testing.ExpectedFailure;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PairListTest {
  private static PairList readBytes(byte[] content, boolean hasDemands, String... columns)
      throws IOException {
    PairList.Options options =
        new PairList.Options(
            hasDemands, false, false, List.of(columns), null, TableOptions.createDefault());
    return PairList.readFile("f", new ByteArrayInputStream(content), options, () -> false, _ -> {});
  }

  /** Reads {@code text}, in which a slash ends a line. */
  private static PairList readText(String text, boolean hasDemands, String... columns)
      throws IOException {
    return readBytes(text.replace('/', '\n').getBytes(StandardCharsets.UTF_8), hasDemands, columns);
  }

  private static List<String> formatRows(PairList list) {
    return IntStream.range(0, list.sources().length)
        .mapToObj(
            row ->
                list.ids().get(list.sources()[row])
                    + ">"
                    + list.ids().get(list.vertices()[row])
                    + (list.demands().length == 0
                        ? ""
                        : ":" + list.demandFormat().format(list.demands()[row])))
        .toList();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "source,vertex,demand/1,100000,2.5/3,1,4/",
        "1,100000,2.5/3,1,4",
        "1 100000 2.5/3 1 4/",
        "\ufeffDemand;Customer;Depot\r/2,5;100000;1\r/\r/4;1;3\r/",
        "\"\",\"from\",\"to\",\"trips\"/\"1\",1,1e+05,2.5/\"2\",3,1,4/",
        "Orders of May//id\torigin\tdestination\tdirection\ttons/A\t1.0\t100000\tin\t2.5/B\t3\t1\tx\t4/",
        "# orders/source,vertex,flow,demand/1,100000,in,2.5/3,1,out,4/"
      })
  void readsOrdinaryFilesAlike(String text) throws IOException {
    assertThat(formatRows(readText(text, true))).containsExactly("1>100000:2.5", "3>1:4");
  }

  @ParameterizedTest
  @ValueSource(strings = {"1,2/3,4/", "source,vertex,distance/1,2,/3,4,7/", "to\tfrom/2\t1/4\t3"})
  void readsPairsWithoutDemands(String text) throws IOException {
    assertThat(formatRows(readText(text, false))).containsExactly("1>2", "3>4");
  }

  @Test
  void takesTheColumnsThatTheOptionNames() throws IOException {
    assertThat(
            formatRows(
                readText("kg,shop,plant/5,2,1/", true, "source=plant", "vertex=shop", "demand=kg")))
        .containsExactly("1>2:5");
    assertThatThrownBy(() -> readText("1,2/", false, "demand=kg"))
        .hasMessageContaining("out of source, vertex, but has 'demand=kg'");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "source,vertex,demand/1,2,3//1,2,-1/  | f, line 4: demand",
        "source,vertex,demand/1,2,3/1,2,/     | f, line 3: demand is empty",
        "source,vertex,demand/1,2,3/1,,2/     | f, line 3: vertex is empty",
        "source,vertex,demand/1,2,3/Total,,3/ | f, line 3",
        "source,vertex,demand/1,2,400/1,3,1.250/ | f, line 3: the demand is ambiguous",
        "source,vertex,kg/1,2,3/              | no column for the demand; name it with --columns",
        "from,to,customer,tons/1,2,3,4/       | columns 'to', 'customer' could be the vertex",
        "source,vertex,weight,demand/1,2,9,4/ | columns 'weight', 'demand' could be the demand",
        "origin,destination,trips,o_node,d_node/1,2,3,4,5/ | beside 'o_node', 'd_node'",
        "depot,customer,lat,lon,tons/1,2,48.1,2.5,3/ | may hold the table's own keys",
        "source,depot,vertex,tons/1,2,3,4/ | columns 'source', 'depot' could be the source",
        "# tons,customer,warehouse/1,3,2/ | may be a header",
        "1,2,1e308/1,2,1e308/ | the sum of the demands exceeds",
        "1,2,3,4/                             | 4 column(s) and no header",
        "source,vertex,demand/                | f contains no pairs"
      })
  void namesTheCauseOfBadInput(String text, String expectedMessage) {
    assertThatThrownBy(() -> readText(text, true)).hasMessageContaining(expectedMessage);
  }

  @Test
  void countsASymmetricMatrixInBothDirections() throws IOException {
    String text = "%%MatrixMarket matrix coordinate integer symmetric/4 4 3/2 1 5/3 3 6/4 1 7/";
    PairList list = readText(text, true);
    assertThat(formatRows(list)).containsExactly("2>1:5", "3>3:6", "4>1:7", "1>2:5", "1>4:7");
    assertThat(list.locator().apply(4)).isEqualTo("f, line 5");
    assertThat(formatRows(readText(text, false)))
        .containsExactly("2>1", "3>3", "4>1", "1>2", "1>4");
  }

  @Test
  void readsPairsOfTextIdsWithoutAHeader() throws IOException {
    for (List<String> columns : List.of(List.<String>of(), List.of("source", "vertex"))) {
      PairList.Options options =
          new PairList.Options(false, false, false, columns, null, TableOptions.createDefault());
      InputStream input =
          new ByteArrayInputStream("Paris,Lyon\nParis,Lille\n".getBytes(StandardCharsets.UTF_8));
      assertThat(formatRows(PairList.readFile("f", input, options, () -> true, _ -> {})))
          .containsExactly("Paris>Lyon", "Paris>Lille");
    }
  }

  @Test
  void findsADecimalCommaAfterTheFirstChunks() throws IOException {
    String rows = "source;vertex;demand/" + "1000;2000;3/".repeat(400_000);
    assertThat(formatRows(readText(rows + "1;2;2,5/", true)))
        .startsWith("1000>2000:3")
        .endsWith("1>2:2.5");
    assertThatThrownBy(() -> readText(rows.replaceFirst(";3/", ";1.250/") + "1;2;2,5/", true))
        .hasMessageContaining("--decimal-separator");
  }

  @Test
  void reservesMemoryBeforeItDecodesParquetRows() {
    int rowCount = 100_000;
    ParquetRowWriter rows =
        new ParquetRowWriter(
            List.of(
                ParquetColumn.forIds("source", false, true),
                ParquetColumn.forIds("vertex", false, true)));
    for (int row = 0; row < rowCount; row++) {
      rows.addId(1);
      // Decoding would fail at this null.
      rows.addEmpty();
      rows.endRow();
    }
    InputStream input = new ByteArrayInputStream(rows.finishFile());
    PairList.Options options =
        new PairList.Options(false, false, false, List.of(), null, TableOptions.createDefault());
    LongConsumer limit =
        sizeBytes -> {
          if (sizeBytes > 16L * rowCount) {
            throw new IllegalStateException("no memory");
          }
        };
    assertThatThrownBy(() -> PairList.readFile("f", input, options, () -> false, limit))
        .hasMessage("no memory");
  }

  @Test
  void usesDoublesIfTheSumOverflowsFixedPoint() throws IOException {
    assertThat(readText("1,2,5000000000000000000/", true).demandFormat().float64()).isFalse();
    assertThat(readText("1,2,5000000000000000000/".repeat(2), true).demandFormat().exactSums())
        .isNotNull();
  }

  @Test
  void locatesRowsAcrossTheChunksOfCompressedFile() throws IOException {
    int rowCount = 400_000;
    String text =
        IntStream.range(0, rowCount)
            .mapToObj(row -> "7," + row + ",1.5,\"a\nb\"" + (row % 1000 == 0 ? "\n\n" : "\n"))
            .collect(Collectors.joining("", "source,vertex,demand,remark\n", ""));
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    try (OutputStream output = new GZIPOutputStream(compressed)) {
      output.write(text.getBytes(StandardCharsets.UTF_8));
    }
    PairList list = readBytes(compressed.toByteArray(), true);
    assertThat(formatRows(list)).hasSize(rowCount).endsWith("7>399999:1.5");
    assertThat(list.locator().apply(rowCount - 1)).isEqualTo("f, line " + (2 * rowCount + 400));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "'# store,warehouse,pallets/1,2,3/'                    | may be a header",
        "'# Store, Warehouse, Pallets/1,2,3/'                  | may be a header",
        "depot,customer,tons,nearest_node/1,2,3,unknown/1,3,3,7/ | own keys",
        "depot,customer,tons,custlat,custlon/1,2,3,48,2/       | own keys",
        "depot,customer,tons,StoreLat/1,2,3,48/                | own keys"
      })
  void refusesNamesThatLeaveTheVertexColumnsOpen(String text, String expected) {
    assertThatThrownBy(() -> readText(text, true)).hasMessageContaining(expected);
  }

  @Test
  @ExpectedFailure("the refusal")
  void refusesACommentedHeaderOfUnknownNamesBetweenSpaces() {
    assertThat(catchThrowable(() -> readText("# store warehouse pallets/1 2 3/", true)))
        .as("the refusal")
        .isNotNull();
  }

  @Test
  @ExpectedFailure("the refusal")
  void refusesACompetingColumnWhoseFirstValuesAreWords() {
    String text = "depot,customer,tons,nearest_node/" + "1,2,3,unknown/".repeat(200) + "1,3,3,7/";
    assertThat(catchThrowable(() -> readText(text, true))).as("the refusal").isNotNull();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "depot,customer,tons,flat,salon/1,2,3,4,5/",
        "depot,customer,tons,node_type,is_junction/1,2,3,4,0/",
        "# Orders of May, checked, final/1,2,3/",
        "# depot,store,pallets/1,2,3/"
      })
  void ignoresNamesThatOnlyResembleThoseOfVertices(String text) throws IOException {
    assertThat(formatRows(readText(text, true))).containsExactly("1>2:3");
  }
}
