package io.deltaspan.tables.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.format.WeightFormat;
import io.deltaspan.tables.rows.ParsedChunk;
import io.deltaspan.tables.rows.ParsedRows;
import io.deltaspan.tables.rows.WeightReader;
import io.deltaspan.tables.schema.ColumnResolver;
import io.deltaspan.tables.schema.ColumnRole;
import io.deltaspan.tables.schema.FileLayout;
import io.deltaspan.tables.schema.SchemaResolver;
import io.deltaspan.tables.schema.TableKind;
import io.deltaspan.tables.schema.ValueOptions;
import io.deltaspan.tables.values.Separator;
import io.deltaspan.tables.values.WeightOptions;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FastRowScannerTest {
  /** A line without a line feed bypasses the fast path, so the two parsers can be compared. */
  @Test
  void fastPathAgreesWithTheRecordParser() {
    SplittableRandom random = new SplittableRandom(1);
    String[] noise = {
      " ",
      "\t",
      "\"",
      ",",
      ";",
      ".",
      "0",
      "#",
      "%",
      "-",
      "e",
      "x",
      "\u00e9",
      "\u00a0",
      "\ufeff",
      "\ufffd",
      "\0",
      "|",
      "\r",
      "99999999",
      " Total",
      "sum",
      "NB",
      ":",
      "/"
    };
    int acceptedCount = 0;
    for (int trial = 0; trial < 40_000; trial++) {
      Separator separator = Separator.DETECTABLE.get(random.nextInt(Separator.DETECTABLE.size()));
      List<ColumnRole> roles = new ArrayList<>(TableKind.EDGES.defaultRoles());
      if (random.nextBoolean()) {
        roles.add(
            random.nextInt(4), random.nextBoolean() ? ColumnRole.IGNORED : ColumnRole.EDGE_ID);
      }
      for (ColumnRole role : List.of(ColumnRole.REVERSE_WEIGHT, ColumnRole.DIRECTION)) {
        if (random.nextInt(4) == 0) {
          roles.add(random.nextInt(roles.size() + 1), role);
        }
      }
      int ignoredIndex = roles.indexOf(ColumnRole.IGNORED);
      boolean isDeclined = ignoredIndex >= 0 && random.nextInt(4) == 0;
      FileLayout layout =
          new FileLayout(
              TableKind.EDGES,
              FileLayout.Dialect.EDGE_LIST,
              separator,
              roles,
              isDeclined
                  ? Map.of(
                      ignoredIndex,
                      random.nextBoolean() ? ColumnRole.EDGE_ID : ColumnRole.DIRECTION)
                  : Map.of(),
              isDeclined ? roles.stream().map(ColumnRole::getName).toList() : List.of(),
              random.nextBoolean(),
              0,
              0,
              FileLayout.UNDECLARED,
              FileLayout.UNDECLARED,
              List.of());
      StringBuilder line =
          new StringBuilder(
              roles.stream()
                  .map(role -> drawAnyField(random, role))
                  .collect(Collectors.joining("" + separator.getCharacter())));
      for (int i = random.nextInt(3); i > 0; i--) {
        line.insert(random.nextInt(line.length() + 1), noise[random.nextInt(noise.length)]);
      }
      ValueOptions options =
          ValueOptions.parse(
              new WeightOptions(false, random.nextBoolean() ? null : random.nextInt(4)),
              null,
              null,
              random.nextBoolean(),
              null,
              false);
      ParsedChunk fast =
          new ChunkParser(
                  (line + "\n".repeat(trial % 2 == 0 ? 1 : 40)).getBytes(UTF_8),
                  true,
                  layout,
                  options)
              .parseChunk();
      ParsedChunk slow =
          new ChunkParser(line.toString().getBytes(UTF_8), true, layout, options).parseChunk();
      acceptedCount += slow.getRowCount();
      assertThat(describeChunk(fast)).as("%s in %s", line, layout).isEqualTo(describeChunk(slow));
    }
    assertThat(acceptedCount).isBetween(10_000, 35_000);
  }

  /** Row 600 has an id with a leading zero, and row 900 a weight with decimals. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "EDGE_ID",
        "WEIGHT EDGE_ID",
        "SOURCE TARGET WEIGHT",
        "EDGE_ID TARGET SOURCE REVERSE_WEIGHT WEIGHT"
      })
  void readsBatchesOfIntegerRowsLikeTheOtherParsers(String roleNames) {
    SplittableRandom random = new SplittableRandom(3);
    List<ColumnRole> roles = Stream.of(roleNames.split(" ", -1)).map(ColumnRole::valueOf).toList();
    StringBuilder text = new StringBuilder();
    for (int row = 0; row < 3000; row++) {
      for (ColumnRole role : roles) {
        text.append(row == 600 && role == ColumnRole.SOURCE ? "0" : "");
        text.append(random.nextLong() >>> random.nextInt(row % 700 == 0 ? 1 : 11, Long.SIZE));
        text.append(row == 900 && role == ColumnRole.WEIGHT ? ".5" : "");
        text.append(role != roles.getLast() ? "," : row % 7 == 0 ? "\r\n" : "\n");
      }
    }
    FileLayout layout =
        new FileLayout(
            TableKind.EDGES,
            FileLayout.Dialect.EDGE_LIST,
            Separator.COMMA,
            roles,
            Map.of(),
            List.of(),
            false,
            0,
            0,
            FileLayout.UNDECLARED,
            FileLayout.UNDECLARED,
            List.of());
    // No row of integers starts with a space.
    List<ParsedChunk> chunks =
        Stream.of(text.toString(), text.toString().replaceAll("(?m)^(?=[0-9])", " "))
            .map(
                rows ->
                    new ChunkParser(rows.getBytes(UTF_8), true, layout, ValueOptions.DEFAULT)
                        .parseChunk())
            .toList();

    assertThat(chunks.getFirst().getRowCount()).isEqualTo(3000);
    assertThat(chunks.getFirst().getWeights().getMaxMantissaRow(0))
        .isEqualTo(chunks.getLast().getWeights().getMaxMantissaRow(0));
    assertThat(chunks.getFirst().takeBatch(WeightFormat.FLOAT64, 0))
        .usingRecursiveComparison()
        .isEqualTo(chunks.getLast().takeBatch(WeightFormat.FLOAT64, 0));
  }

  @Test
  void convertsWeightsToTheNearestDouble() {
    SplittableRandom random = new SplittableRandom(2);
    List<String> weights =
        Stream.generate(
                () -> drawField(random, ColumnRole.WEIGHT).replace(',', '.').replace("\"", ""))
            .limit(5000)
            .toList();
    byte[] bytes =
        weights.stream()
            .map(weight -> "0 0 " + weight + "\n")
            .collect(Collectors.joining())
            .getBytes(UTF_8);
    FileLayout layout =
        new SchemaResolver(new ColumnResolver(null, ValueOptions.DEFAULT))
            .detectLayout("edges", bytes);
    assertThat(
            new ChunkParser(bytes, true, layout, ValueOptions.DEFAULT)
                .parseChunk()
                .takeBatch(WeightFormat.FLOAT64, 0)
                .weights())
        .containsExactly(
            weights.stream()
                .mapToLong(weight -> Double.doubleToLongBits(Double.parseDouble(weight)))
                .toArray());
  }

  private static String drawAnyField(SplittableRandom random, ColumnRole role) {
    if (role != ColumnRole.DIRECTION && random.nextInt(8) > 0) {
      return drawField(random, role);
    }
    List<String> fields =
        role == ColumnRole.DIRECTION
            ? List.of("0", "1", "-1", "1.0", "yes", "\"no\"", "both", "")
            : List.of(
                "",
                "\"\"",
                "NA",
                "\"NA\"",
                "\\N",
                "-1",
                "-0",
                "-0.0",
                "-2.5e3",
                "1.250",
                "12.345",
                "1.250e1",
                "-9223372036854775808");
    return fields.get(random.nextInt(fields.size()));
  }

  private static String drawField(SplittableRandom random, ColumnRole role) {
    String field =
        Long.toString(random.nextLong() >>> random.nextInt(random.nextBoolean() ? 1 : 36, 64));
    boolean isWeight = role == ColumnRole.WEIGHT || role == ColumnRole.REVERSE_WEIGHT;
    if (isWeight && random.nextBoolean()) {
      field =
          new BigDecimal(field)
              .movePointLeft(random.nextInt(21))
              .toPlainString()
              .replace('.', random.nextBoolean() ? '.' : ',');
    }
    if (isWeight && random.nextInt(4) == 0) {
      field += List.of("e", "E+", "e-", "e-0").get(random.nextInt(4)) + random.nextInt(25);
    }
    return random.nextInt(5) == 0 ? '"' + field + '"' : field;
  }

  private static String describeChunk(ParsedChunk chunk) {
    if (chunk.getError() != null) {
      return "error";
    }
    List<Object> facts =
        new ArrayList<>(
            List.of(chunk.getEdgeIds().toString(), chunk.getEndpoints().findName(_ -> true)));
    for (WeightReader reader : chunk.getWeightReaders()) {
      facts.add(reader.getColumn().getRoundedCount());
      facts.add(Arrays.toString(reader.getColumn().getMaxMantissas()));
      // The loop for plain rows records its notation after them.
      Arrays.stream(WeightReader.Notation.values())
          .forEach(notation -> facts.add(reader.findFirstRow(notation).isPresent()));
    }
    chunk.getEndpoints().convertToNames();
    chunk
        .getEndpoints()
        .forEachName(
            (bytes, start, end) -> facts.add(new String(bytes, start, end - start, UTF_8)));
    ParsedRows rows = chunk.takeBatch(WeightFormat.FLOAT64, 0);
    return facts + Arrays.toString(rows.weights()) + Arrays.toString(rows.reverseWeights());
  }
}
