package io.deltaspan.ingest.input;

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
  @ValueSource(strings = {"NULL", "nan", "\\N", "#N/A", "#DIV/0!", "#VALUE!", "<NA>", "-", "?"})
  void notesMissingValueAmongTextIds(String id) {
    assertThat(loadAs("text", "NRT,n1,1\nNice,-5,2\n").notes()).isEmpty();
    assertThat(loadAs("text", "NRT,n1,1\nNice," + id + ",2\n").notes())
        .singleElement()
        .asString()
        .startsWith("a, line 2: target '" + id + "' may be a missing value");
  }

  @ParameterizedTest
  @ValueSource(strings = {"2.000", "1e+05", "NA", "NULL", "\\N", "#N/A", "\"1,234\""})
  void asksAboutIdThatMayBeADamagedInteger(String id) {
    String text = "1,2,3\n" + id + ",2,3\n";
    assertThat(loadAs("auto", text).error())
        .startsWith("INVALID_INPUT a, line 2: source")
        .contains("--id-type");
    assertThat(loadAs("text", text).edges())
        .containsExactly("0:'1'>'2':3", "1:'" + id.replace("\"", "") + "'>'2':3");
  }

  @Test
  void readsIdsThatWerePrintedAsDoubles() {
    assertThat(loadAs("auto", "id,u,v,w\n5.0,1.0,2,3\n").edges()).containsExactly("5:1>2:3");
    assertThat(loadAs("auto", "1.0,1,3\nx,1,3\n").edges()).first().isEqualTo("0:'1.0'>'1':3");
  }

  @Test
  void readsReformattedIntegersOnRequest() {
    assertThat(loadAs("integer", "1.0,1e+05,3\n").edges()).containsExactly("0:1>100000:3");
    for (String id : List.of("007", "1.5", "3.000", "1e16", "x", "-1")) {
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
  void notesAFirstRowThatIsTakenForAHeader() {
    List<LoadRequest.InputFile> files = List.of(upload("a", "AMS,RTM,n/a\nRTM,HAM,5\n"));
    List<String> columns = List.of("source", "target", "weight");
    assertThat(
            load(createRequest(files.toArray(LoadRequest.InputFile[]::new))
                    .withField("columns", columns))
                .notes())
        .contains("a: skipped line 1, 'AMS,RTM,n/a', as the header");
  }

  @Test
  void keepsNamesApartWhoseKeysCollide() {
    String first = "abcdefghijklmnop";
    String second = findCollision(first);
    assertThat(new TextIds(0, 0).computeKey(second)).isEqualTo(new TextIds(0, 0).computeKey(first));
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
