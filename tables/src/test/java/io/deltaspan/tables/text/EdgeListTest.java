package io.deltaspan.tables.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.tables.rows.EndpointColumns;
import io.deltaspan.tables.rows.ParsedChunk;
import io.deltaspan.tables.schema.ColumnResolver;
import io.deltaspan.tables.schema.FileLayout;
import io.deltaspan.tables.schema.SchemaResolver;
import io.deltaspan.tables.schema.ValueOptions;
import io.deltaspan.tables.values.InvalidRowException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class EdgeListTest {
  private static final ValueOptions AUTO = ValueOptions.DEFAULT;
  private static final String EXPECTED = "1>2:0.5 2>30:1200";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1,2,0.5\n2,30,1200\n",
        "1,2,0.5\r\n2,30,1200",
        "1,2,0.5\r2,30,1200\r",
        "\ufeff1 2 .5\n  2\t 30  1.2e3 \n",
        "\ufeff\"Source\",\"Target\",\"Weight\"\n\"1\",\"2\",\"0.50\"\n\"2\",\"30\",\"1,200.0\"\n",
        "1\u00012\u00010.5\n2\u000130\u00011200\n",
        "1|2|0.5|\n2|30|1200|\n",
        "1, 2, 0.5\n\n,,\n2, 30, +1200\n\u001a",
        "sep=;\nCOST;To;From\n0,5;2;1\n1.200,00;30;2\n",
        "1,2,\"0,5\"\n2,30,1200\n",
        "1 2 0,5\n2 30 1200\n",
        "Routes from port to port by distance\nExported,2024\n\nsrc,dst,weight\n1,2,0.5\n2,30,1200\n",
        "Network 2024\n1 2 0.5\n2 30 1200 # ferry\n",
        "# weight source target\n0.5 1 2\n% comment with a \"quote\n1200 2 30\n",
        "#weight,source,target\n0.5,1,2\n1200,2,30\n",
        ",source,target,weight,lanes\n0,1,2,0.5,7\n1,2,30,1200,8\n",
        "name,source,target,weight\n#1 road,1,2,0.5\n# comment\n\"a, \"\"b\"\"\n9,9,9,9\n\",2,30,1200\n",
        "source\ttarget\tweight\tnote\n1\t2\t0.5\t\n2\t30\t1200\t5\" pipe\n",
        "source,target,weight\n1,2,0.5\n\ufeffsource,target,weight\n2,30,1200\n",
        "c roads\np sp 30 2\nc arcs\na 1 2 0.5\nc more\na 2 30 1200\n",
        "a 1 2 0.5\na 2 30 1200",
        "\n% roads\n %%MatrixMarket matrix coordinate real general\n30 30 2\n1 2 0.5\n2 30 1200\n",
        "%%MatrixMarket matrix coordinate real general\n% comment\n30 30 2\n1 2 0.5\n2 30 1200\n",
      })
  void readsOrdinaryFilesAlike(String text) {
    assertThat(readEdges(text, null)).isEqualTo(EXPECTED);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "edge_id,source,target,weight | 7 1 2 0.5/8 2 30 1200",
        "-,weight,target,source | x,0.5,2,1,y/x,1200,30,2,y",
        "source,target,weight | a,b,c/1,2,0.5/2,30,1200",
        "source,target,weight | weight,source,target/0.5,1,2/1200,2,30",
        "von,nach,km | km,von,nach/0.5,1,2/1200,2,30",
        "weight=time | src,dst,cost,time/1,2,9,0.5/2,30,9,1200",
        "source=b,target=a,weight=c | a,b,c/2,1,0.5/30,2,1200",
      })
  void selectsColumns(String columns, String text) {
    assertThat(readEdges(text.replace('/', '\n'), List.of(columns.split(",", -1))))
        .isEqualTo(EXPECTED);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "src,dst,cost | id,src,dst,km,time/0,1,2,3,4 | has no column 'cost'",
        "source,target,weight | id,src,dst,cost/0,1,2,3 | has no column 'source'",
        "target,source,weight | source,target,weight/1,2,3 | may or may not swap",
        "edge_id,source,target,weight | 1,2,3 | lists 4 columns",
        "weight=km | 1,2,3 | has no header",
        "source,target | 1,2,3 | needs a source",
      })
  void refusesColumnsThatDoNotMatch(String columns, String text, String cause) {
    assertThatThrownBy(() -> readEdges(text.replace('/', '\n'), List.of(columns.split(",", -1))))
        .hasMessageContaining(cause);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "5,1,2~0,2,3~2,1,-2 | 3 | pgRouting",
        "0,1,3~1,2,NaN | 2 | not a finite number",
        "0,1,3~1,2,inf | 2 | not a finite number",
        "0,1,3~1,2,1e999 | 2 | outside the range",
        "0,1,3~~1,2, | 3 | weight is empty",
        "0,1,~1,2,3 | 1 | weight is empty",
        "5 1~1 2 3 | 1 | weight column is missing",
        "src,dst~0,1 | 1 | has no weight column",
        "5,1~1,2 | 1 | weight column is missing",
        "x,1,~1,2,3 | 1 | weight is empty",
        "x y 3~y z 4~End | 3 | weight column is missing",
        "a,b,c~1,2,3 | 1 | --columns",
        "1,2,3,4 | 1 | 4 columns and no header",
        "1,2,3~1,2,3,5 | 2 | expected 3 fields",
        "a 7 1 3~a 007 1 3 | 2 | leading zero",
        "from,to,km~NLRTM,,3 | 2 | target is empty",
        "from,to,km~M\ufffdnchen,Wien,3 | 2 | save the file as UTF-8",
        "id,u,v,w~9223372036854775808,1,2,3 | 2 | exceeds the largest id",
        "1;2;1,234 | 1 | ambiguous",
        "1;2;1,5~1;2;1.234 | 2 | ambiguous",
        "1;2;1,5~1;2;1.5 | 2 | decimal point",
        "src,dst,cost,time~1,2,3,4 | 1 | could be the weight",
        "src,dst,cost,note~1,2,3,\"a~b\"~1,2,3,\"open~1,2,3,x | 4 | not closed",
        "Roads~%%MatrixMarket matrix coordinate real general~2 2 1~1 2 3 | 2 | banner",
        "a 1 2 3~v 1 2 3 | 2 | DIMACS",
        "BZh91AY&SY | 1 | bzip2",
      })
  void namesTheLineAndTheCause(String text, int lineNumber, String cause) {
    assertThatThrownBy(() -> readEdges(text.replace('~', '\n'), null))
        .hasMessageStartingWith("edges.csv, line " + lineNumber + ": ")
        .hasMessageContaining(cause);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "PAR1,Gate 7 B,0.5\nGate 7 B,K\u00f6ln,1200\n",
        "PAR1, Gate 7 B, 0.5\r\nGate 7 B , K\u00f6ln\u00a0, 1200",
        "Ports\nfrom;to;km\nPAR1;Gate 7 B;0,5\n\"Gate 7 B\";\"K\u00f6ln\";1200\n",
        "PAR1 \"Gate 7 B\" 0.5\n# a comment\n\"Gate 7 B\" K\u00f6ln 1200\n",
        "# u\tv\tw\nPAR1\tGate 7 B\t0.5\nGate 7 B\tK\u00f6ln\t1200\n",
      })
  void readsTextIds(String text) {
    assertThat(readEdges(text, null)).isEqualTo("PAR1>Gate 7 B:0.5 Gate 7 B>K\u00f6ln:1200");
  }

  @Test
  void limitsTheLengthOfTextIds() {
    String name = "x".repeat(EndpointColumns.MAX_NAME_BYTES);
    assertThat(readEdges(name + ",b,1\n", null)).isEqualTo(name + ">b:1");
    assertThatThrownBy(() -> readEdges(name + "x,b,1\n", null))
        .hasMessageContaining("longer than 1024 bytes");
  }

  @Test
  void keepsLargeIdsExact() {
    assertThat(readEdges("4294967296,9007199254740993,1\n9223372036854775807,0,0\n", null))
        .isEqualTo("4294967296>9007199254740993:1 9223372036854775807>0:0");
  }

  @Test
  void refusesMutatedFilesOnlyWithALineAndACause() {
    SplittableRandom random = new SplittableRandom(3);
    String[] samples = {
      "Title\nid;src;dst;weight;note\n1;2;3;4,5;\"a\nb\"\n",
      "c x\np sp 2 1\na 1 2 3\n",
      "# u v w\n1 2 3\n",
      "1,2,3\n"
    };
    String alphabet = "\"\n\r,; \t#%ac019.e-";
    for (int trial = 0; trial < 10_000; trial++) {
      StringBuilder text = new StringBuilder(samples[trial % samples.length]);
      for (int i = random.nextInt(1, 6); i > 0; i--) {
        int start = random.nextInt(text.length());
        text.replace(
            start,
            start + random.nextInt(3),
            "" + alphabet.charAt(random.nextInt(alphabet.length())));
      }
      try {
        readEdges(text.toString(), trial % 3 == 0 ? List.of("source", "target", "weight") : null);
      } catch (RuntimeException e) {
        assertThat(e)
            .as("%s", text)
            .isInstanceOf(DeltaspanException.class)
            .hasMessageMatching("edges.csv, line [0-9]+: .+");
      }
    }
  }

  /** Prints the rows of {@code chunk} as {@code source>target:weight}, and consumes them. */
  static String formatEdges(ParsedChunk chunk) {
    List<String> ids = new ArrayList<>();
    chunk.getEndpoints().convertToNames();
    chunk
        .getEndpoints()
        .forEachName((bytes, start, end) -> ids.add(new String(bytes, start, end - start, UTF_8)));
    long[] weights = chunk.getWeights().encodeWeights(WeightFormat.FLOAT64);
    return IntStream.range(0, weights.length)
        .mapToObj(
            row ->
                ids.get(row)
                    + ">"
                    + ids.get(weights.length + row)
                    + ":"
                    + WeightFormat.FLOAT64.format(weights[row]))
        .collect(Collectors.joining(" "));
  }

  private static String readEdges(String text, List<String> columns) {
    byte[] bytes = text.getBytes(UTF_8);
    FileLayout layout =
        new SchemaResolver(new ColumnResolver(columns, ValueOptions.DEFAULT))
            .detectLayout("edges.csv", bytes);
    ParsedChunk chunk =
        new ChunkParser(
                Arrays.copyOfRange(bytes, layout.dataOffset(), bytes.length), true, layout, AUTO)
            .parseChunk();
    if (chunk.getError() != null) {
      throw InvalidRowException.createError(
          "edges.csv", layout.preambleLineCount() + chunk.getLineCount() + 1L, chunk.getError());
    }
    return formatEdges(chunk);
  }
}
