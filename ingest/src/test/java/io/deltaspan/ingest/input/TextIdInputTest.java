package io.deltaspan.ingest.input;

import static io.deltaspan.testing.ParquetSamples.readSample;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.LoadRequest;
import io.deltaspan.common.Hashing;
import io.deltaspan.format.snapshot.TextIds;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TextIdInputTest extends LoadFixture {
  private Outcome loadAs(String idType, String text) {
    return load(createRequest(upload("a", text)).withField("id_type", idType));
  }

  @Test
  void makesAllIdsTextIfOneIs() {
    Outcome outcome = load(upload("a", "7,8,1\n"), upload("b", "NA,1E2,2\n\n7,007,3\n", 9));
    assertThat(outcome.edges()).containsExactly("0:'7'>'8':1", "1:'NA'>'1E2':2", "2:'7'>'007':3");
    assertThat(outcome.notes())
        .satisfiesExactly(
            note -> assertThat(note).startsWith("b, line 3: target '007' is not an integer"),
            note -> assertThat(note).startsWith("b, line 1: source 'NA' may be a missing value"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "NULL", "nan", "\\N", "#N/A", "#DIV/0!", "#VALUE!", "<NA>", "-", "?", ".", "\\\\N", "None",
        "N/A", "(null)", "NaT"
      })
  void refusesMissingValueAmongTextIdsUnlessTextIsRequested(String id) {
    assertThat(load(upload("a", "A\tB\t5\n"), upload("b", "7\t8\t1\n7\t" + id + "\t1\n")).error())
        .contains("b, line 2: target '" + id + "' marks a missing value", "--id-type text");
    assertThat(loadAs("text", "NRT,n1,1\nNice,-5,2\n").notes()).isEmpty();
    assertThat(loadAs("text", "NRT,n1,1\nNice," + id + ",2\n").notes())
        .singleElement()
        .asString()
        .startsWith("a, line 2: target '" + id + "' may be a missing value");
  }

  @ParameterizedTest
  @ValueSource(strings = {"2.000", "1e+05", "NA", "NULL", "\\N", "#N/A", "\"1,234\"", "２", "1２"})
  void asksAboutIdThatMayBeADamagedInteger(String id) {
    String text = "1,2,3\n" + id + ",2,3\n";
    assertThat(loadAs("auto", text).error())
        .startsWith("INVALID_INPUT a, line 2: source")
        .contains("--id-type");
    assertThat(loadAs("text", text).edges())
        .containsExactly("0:'1'>'2':3", "1:'" + id.replace("\"", "") + "'>'2':3");
  }

  @Test
  void readsNaAsAnIdUnlessOnlyItLacksQuotes() {
    for (String text :
        List.of(
            "ZA,NA,1\nNAN,Nan,2\n",
            "\"ZA\",\"NA\",1\n",
            "\"Washington, DC\",ZA,1\nZA,NA,2\n",
            "\"#general\",\"#A\",1\n")) {
      assertThat(load(upload("a", "u,v,w\n" + text)).error()).as(text).isEmpty();
    }
    for (String ending : List.of("\n", "")) {
      String text = "\"u\",\"v\",\"w\"\n\"Kiel, DE\",\"NA\",1\n\"NA\",NA,2" + ending;
      assertThat(load(upload("b", "u,v,w\nA,B,1\n"), upload("a", text, 30)).error())
          .contains("a, line 3: target 'NA' marks a missing value");
      assertThat(loadAs("text", text).edges()).hasSize(2);
    }
    assertThat(load(upload("a", readSample("pandas-nan-id"))).error())
        .contains("a, row 2: target 'nan' marks a missing value");
  }

  @Test
  void readsSignedIntegers() {
    assertThat(loadAs("auto", "u,v,length\n1,2.0,5\n2,-7.0,4\n-7,4.0,6\n").edges())
        .containsExactly("0:1>2:5", "1:2>-7:4", "2:-7>4:6");
    long[] ids = {
      Long.MIN_VALUE,
      Long.MIN_VALUE + 1,
      Long.MIN_VALUE + Integer.MAX_VALUE - 1,
      Long.MIN_VALUE + Integer.MAX_VALUE,
      -1
    };
    for (long id : ids) {
      String text = id + "," + Long.MAX_VALUE + ",1\n";
      assertThat(loadAs("auto", text).edges())
          .containsExactly("0:" + id + ">" + Long.MAX_VALUE + ":1");
      assertThat(loadAs("integer", text).edges()).isEqualTo(loadAs("auto", text).edges());
      assertThat(loadAs("auto", id + ",x,1\n").edges()).containsExactly("0:'" + id + "'>'x':1");
    }
    assertThat(loadAs("integer", "-1e+05,1,3\n").edges()).containsExactly("0:-100000>1:3");
    assertThat(loadAs("auto", "-9223372036854775809,-1,1\n").edges())
        .containsExactly("0:'-9223372036854775809'>'-1':1");
    assertThat(load(upload("a", readSample("arrow-signed"))).edges())
        .containsExactly(
            "0:" + Long.MIN_VALUE + ">-7:0.1", "1:-7>2:1200", "2:" + Long.MAX_VALUE + ">-1:2.25");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "Malm\u00f6 | Malmo\u0308 | Malm\u00f6",
        "2 | 2.0 | 2",
        "-2.00 | -2.0 | -2",
        "1e+05 | 100000 | 100000",
        "12345678 | 1.2345678E7 | 12345678",
        "1,234 | 1234 | 1234",
        "Gate 7 | Gate\u00a07 | Gate 7",
        "Ki\u00adel | Kiel | Kiel",
        "0A000000-0000-0000-0000-00000000000B | 0a000000-0000-0000-0000-00000000000b | 0a000000-0000-0000-0000-00000000000b",
      })
  void asksAboutTwoSpellingsOfAnId(String first, String second, String normal) {
    LoadRequest.InputFile firstFile = upload("a", "u\tv\tw\nx\t" + first + "\t5\n");
    LoadRequest.InputFile secondFile = upload("b", "u\tv\tw\nx\ty\t1\n" + second + "\ty\t4\n", 12);
    LoadRequest request = createRequest(firstFile, secondFile);
    assertThat(load(request).error())
        .contains(
            "b, line 3: source '" + second + "'",
            "target '" + first + "'",
            "(a, line 2)",
            "--normalize-ids");
    assertThat(load(request.withField("normalize_ids", true)).edges())
        .containsExactly("0:'x'>'" + normal + "':5", "1:'x'>'y':1", "2:'" + normal + "'>'y':4");
    Outcome asText = load(request.withField("id_type", "text"));
    assertThat(asText.edges()).contains("0:'x'>'" + first + "':5", "2:'" + second + "'>'y':4");
    assertThat(asText.notes()).anyMatch(note -> note.contains("two spellings"));
    assertThat(load(secondFile).edges()).contains("1:'" + second + "'>'y':4");
  }

  @Test
  void asksAboutPaddedIdsInParquet() {
    assertThat(load(upload("a", readSample("arrow-blank-id"))).error())
        .contains("row 2: source '   ' marks a missing value");
    LoadRequest request = createRequest(upload("a", readSample("arrow-padded")));
    assertThat(load(request).error()).contains("'Oslo  '", "'Oslo'", "--normalize-ids");
    assertThat(load(request.withField("normalize_ids", true)).edges())
        .startsWith("0:'Kiel'>'Oslo':0.1");
  }

  @Test
  void keepsSimilarIdsApart() {
    assertThat(
            loadAs("auto", "u,v,w\n007,7,1\n1.1,1.10,1\n1E2,100,1\nab,AB,1\n7.000,7000,1\n")
                .edges())
        .hasSize(5);
  }

  @Test
  void takesNoSpreadsheetErrorForAComment() {
    assertThat(loadAs("auto", "u;v;w\n1;2;5\n#NV;3;4\n").error()).contains("line 3: source '#NV'");
  }

  @ParameterizedTest
  @ValueSource(strings = {"-7", "1.5"})
  void namesTheOptionThatIgnoresBadEdgeIds(String id) {
    assertThat(loadAs("auto", "id,u,v,w\n" + id + ",1,2,5\n").error()).contains("edge_id=-");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1.23457E+11",
        "1.2E+08",
        "1E+12",
        "1.23457e+11",
        "-1.234568e+11",
        "1,23457E+11",
        "1.23457E+011"
      })
  void refusesRoundedIdWithEveryIdType(String id) {
    for (String idType : List.of("auto", "integer", "text")) {
      assertThat(loadAs(idType, "u;v;length\n1;" + id + ";5\n" + id + ";4;6\n").error())
          .contains("line 2: target '" + id + "' is a rounded number")
          .doesNotContain("--id-type");
    }
    assertThat(loadAs("integer", "1.5e+07,1.000000000000000000e+01,1\n").edges())
        .containsExactly("0:15000000>10:1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Pier \\\"A\\\"", "5\\\"", "5\\\" pipe", "a\\\",b", "\\\"A\\\" pier"})
  void namesTheBackslashEscape(String name) {
    assertThat(
            loadAs("auto", "src,dst,cost,name\n1,2,5,\"" + name + "\"\n2,3,4,\"\"\n3,4,1,\"a,b\"\n")
                .error())
        .contains("line 2: ", "backslash escape");
    assertThat(loadAs("auto", "src,dst,cost,name\n1,2,5,\"C:\\\"\n2,3,4,Quay\n").edges())
        .hasSize(2);
  }

  @Test
  void readsIdsThatWerePrintedAsDoubles() {
    assertThat(loadAs("auto", "id,u,v,w\n5.0,1.0,2,3\n").edges()).containsExactly("5:1>2:3");
    assertThat(loadAs("auto", "1.0,2,3\nx,2,3\n").edges()).first().isEqualTo("0:'1.0'>'2':3");
  }

  @Test
  void readsReformattedIntegersOnRequest() {
    assertThat(loadAs("integer", "1.0,1e+05,3\n").edges()).containsExactly("0:1>100000:3");
    for (String id : List.of("007", "1.5", "3.000", "1e16", "x", "-0", "-9223372036854775809")) {
      assertThat(loadAs("integer", "1,2,3\n1," + id + ",3\n").error())
          .contains("line 2: target '" + id + "' is not an integer");
    }
  }

  @Test
  void refusesLineThatMayBeACommentOrARow() {
    assertThat(loadAs("auto", "1,2,3\n#4,5,6\n").edges()).hasSize(1);
    assertThat(loadAs("auto", "a,b,3\n# c,d,6\n\"#e\",f,1\n").edges()).hasSize(2);
    assertThat(loadAs("auto", "a,b,3\n#c,d,6\n").error())
        .contains("line 2: the line may be a comment or a row");
    assertThat(loadAs("auto", "# ports\n#c,d,6\n\na,b,3\n").error())
        .contains("line 2: the line may be a comment or a row");
  }

  @Test
  void takesNoRowOfTextIdsForAHeader() {
    LoadRequest request =
        createRequest(upload("a", "AMS,RTM,n/a\nRTM,HAM,5\n"))
            .withField("columns", List.of("source", "target", "weight"));
    assertThat(load(request).error()).contains("a, line 1: weight 'n/a'", "--skip-lines 1");
    assertThat(load(request.withField("skip_lines", 1)).edges()).containsExactly("0:'RTM'>'HAM':5");
  }

  @Test
  void keepsNamesApartWhoseKeysCollide() {
    String first = "abcdefghijklmnop";
    String second = findCollision(first);
    assertThat(new TextIds(0, 0, false).computeKey(second))
        .isEqualTo(new TextIds(0, 0, false).computeKey(first));
    List<String> expected = List.of("0:'" + first + "'>'x':1", "1:'" + second + "'>'x':2");
    String text = "u\tv\tw\n" + first + "\tx\t1\n" + second + "\tx\t2\n";
    assertThat(load(upload("a", text)).edges()).isEqualTo(expected);
    assertThat(load(upload("a", text, 27)).edges()).isEqualTo(expected);
  }

  /** Cancels the difference of the first words in the second; the hash absorbs words by XOR. */
  private static String findCollision(String name) {
    ByteBuffer words =
        ByteBuffer.wrap(name.getBytes(StandardCharsets.UTF_8)).order(ByteOrder.LITTLE_ENDIAN);
    long start = Hashing.mixBits(name.length());
    long absorbed = Hashing.mixBits(start ^ words.getLong(0)) ^ words.getLong(8);
    for (int counter = 10_000_000; ; counter++) {
      words.put(0, Integer.toString(counter).getBytes(StandardCharsets.UTF_8));
      words.putLong(8, absorbed ^ Hashing.mixBits(start ^ words.getLong(0)));
      String candidate = new String(words.array(), StandardCharsets.ISO_8859_1);
      if (candidate.matches("[#-~]+")) {
        return candidate;
      }
    }
  }

  @Test
  void returnsRandomQuotedNamesUnchanged() {
    SplittableRandom random = new SplittableRandom(1);
    String[] pieces = {
      "a",
      "7",
      "0",
      ",",
      ";",
      "\"",
      "\n",
      "\r\n",
      " ",
      "#",
      "=",
      "\u00e9",
      "\u6e2f",
      "y".repeat(150)
    };
    List<String> names =
        Stream.generate(
                () ->
                    random
                        .ints(random.nextInt(5), 0, pieces.length)
                        .mapToObj(index -> pieces[index])
                        .collect(Collectors.joining("", "<", ">")))
            .limit(500)
            .toList();
    StringBuilder text = new StringBuilder("source,target,weight\n");
    List<String> expected = new ArrayList<>();
    for (int row = 0; row < 5000; row++) {
      String source = names.get(random.nextInt(random.nextInt(names.size()) + 1));
      String target = names.get(random.nextInt(names.size()));
      text.append(
          "\"%s\",\"%s\",1\n"
              .formatted(source.replace("\"", "\"\""), target.replace("\"", "\"\"")));
      expected.add(row + ":'" + source + "'>'" + target + "':1");
    }
    int[] cuts = random.ints(40, 0, text.length()).sorted().toArray();
    assertThat(load(upload("a", text.toString(), cuts)).edges()).isEqualTo(expected);
  }
}
