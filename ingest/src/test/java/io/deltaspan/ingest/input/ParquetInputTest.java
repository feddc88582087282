package io.deltaspan.ingest.input;

import static io.deltaspan.testing.ParquetSamples.readSample;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import io.deltaspan.api.LoadRequest;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.tables.FileContent;
import io.deltaspan.tables.parquet.ParquetColumn;
import io.deltaspan.tables.parquet.ParquetReader;
import io.deltaspan.tables.parquet.ParquetRowWriter;
import io.deltaspan.tables.parquet.SliceSizer;
import io.deltaspan.tables.rows.ParsedChunk;
import io.deltaspan.tables.schema.AttributeColumns;
import io.deltaspan.tables.schema.ColumnResolver;
import io.deltaspan.tables.schema.FileLayout;
import io.deltaspan.tables.schema.ValueOptions;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ParquetInputTest extends LoadFixture {
  private Outcome loadSample(String name) {
    return load(upload("a.parquet", readSample(name), 3, 100, 101));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "arrow-groups",
        "arrow-brotli",
        "arrow-narrow-gzip",
        "arrow-decimal-zstd",
        "arrow-strings-lz4",
        "arrow-version-2",
        "pandas-index",
        "pandas-unnamed",
        "polars",
        "duckdb",
        "duckdb-wide",
        "spark"
      })
  void readsEveryWriterAlike(String name) {
    Outcome outcome = loadSample(name);
    assertThat(outcome.error()).isEmpty();
    assertThat(outcome.edges()).containsExactly("0:1>2:0.1", "1:2>30:1200", "2:30>1:2.25");
    assertThat(outcome.format()).isEqualTo(new WeightFormat(false, 2));
  }

  @Test
  void holdsIgnoredIdsAndDirectionsToTheKindOfTheirFirstValue() {
    assertThat(loadSample("arrow-declined").edges()).hasSize(12).startsWith("0:1>2:0.1");
    assertThat(loadSample("bad-declined-id").error())
        .contains("row 12: the column 'id' has the value '7'");
    assertThat(loadSample("bad-declined-direction").error())
        .contains("row 12: the column 'direction' has the value 'both'");
  }

  @Test
  void readsTextIds() {
    assertThat(loadSample("pandas-category").edges())
        .containsExactly("0:'NLRTM'>'7':0.1", "1:'007'>'NLRTM':1200", "2:'K\u00f6ln'>'NLRTM':2.25");
    assertThat(loadSample("arrow-uncompressed").edges())
        .first()
        .isEqualTo("7:'K\u00f6ln'>'NLRTM':2.25");
    assertThat(loadSample("arrow-unsigned").edges())
        .first()
        .isEqualTo("0:'18446744073709551615'>'2':0.1");
    assertThat(loadSample("duckdb-uuid").edges())
        .containsExactly("0:'80000000-0000-0000-0000-000000000001'>'5':1");
  }

  @Test
  void mixesImportedPartsWithText() throws IOException {
    Path parts = Files.createDirectories(importDirectory.resolve("table/year=2024"));
    Files.write(parts.resolve("part-0"), readSample("arrow-empty"));
    Files.write(parts.resolve("part-1"), readSample("spark"));
    assertThat(load(upload("a.csv", "5,6,7"), new LoadRequest.InputFile("table", null)).edges())
        .containsExactly("0:5>6:7", "1:1>2:0.1", "2:2>30:1200", "3:30>1:2.25");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void readsSlicesOfARowGroup(int maxRowCount) {
    assertThat(readSlices("duckdb", maxRowCount)).containsExactly("0.1", "1200", "2.25");
    assertThat(readSlices("pandas-category", maxRowCount)).containsExactly("0.1", "1200", "2.25");
    assertThat(readSlices("bad-null", maxRowCount))
        .anyMatch(value -> value.startsWith("weight is null"))
        .endsWith("source is null");
  }

  @Test
  void sizesSlicesByTheirAttributesAndTextIds() {
    assertThat(countSlices(0, 0)).isEqualTo(1);
    assertThat(countSlices(0, 32)).isBetween(4, 8);
    assertThat(countSlices(200, 0)).isBetween(8, 10);
  }

  /** Returns the number of slices of 1 MB in a row group of 10,000 rows. */
  private int countSlices(int prefixLength, int attributeCount) {
    ParquetRowWriter rows =
        new ParquetRowWriter(
            List.of(
                ParquetColumn.forIds("source", true, false),
                ParquetColumn.forIds("target", true, false),
                ParquetColumn.forIds("weight", false, false)));
    for (int row = 0; row < 10_000; row++) {
      byte[] name = ("x".repeat(prefixLength) + row).getBytes(StandardCharsets.UTF_8);
      rows.addVertexName(row, name, 0, name.length);
      rows.addVertexName(row, name, 0, name.length);
      rows.addId(1);
      rows.endRow();
    }
    try (ParquetReader reader =
        new ParquetReader(
            new UploadedFile("a", upload("a", rows.finishFile()).chunks(), this::readUpload))) {
      FileLayout layout = reader.detectLayout(new ColumnResolver(null, ValueOptions.DEFAULT));
      AttributeColumns attributes =
          new AttributeColumns(Collections.nCopies(attributeCount, "weight"), false);
      return reader.listSlices(new SliceSizer(layout, attributes), 1_000_000).size();
    }
  }

  /** Returns the weights of each slice, or its error. */
  private List<String> readSlices(String name, int maxRowCount) {
    FileContent file =
        new UploadedFile("a", upload("a", readSample(name)).chunks(), this::readUpload);
    List<String> values = new ArrayList<>();
    try (ParquetReader reader = new ParquetReader(file)) {
      FileLayout layout = reader.detectLayout(new ColumnResolver(null, ValueOptions.DEFAULT));
      for (ParquetReader.Slice slice : reader.listSlices(maxRowCount)) {
        ParsedChunk chunk = reader.readSlice(slice, layout, ValueOptions.DEFAULT);
        if (chunk.getError() != null) {
          values.add(chunk.getError());
        } else {
          Arrays.stream(chunk.getWeights().encodeWeights(WeightFormat.FLOAT64))
              .mapToObj(WeightFormat.FLOAT64::format)
              .forEach(values::add);
        }
      }
    }
    return values;
  }

  @Test
  void readsTheRangeIndexOfPandas() {
    assertThat(loadSample("pandas-range-index").edges())
        .containsExactly("7:30>1:2.25", "9:2>30:1200", "11:1>2:0.1");
    assertThat(loadSample("fastparquet-range-index").edges())
        .isEqualTo(loadSample("pandas-range-index").edges());
    assertThat(loadSample("pandas-source-index").edges())
        .containsExactly("0:-1>2:0.1", "1:0>30:1200", "2:1>1:2.25");
    assertThat(loadSample("pandas-stale-index").error())
        .contains("RangeIndex of pandas for 3 rows, but the file has 2", "edge_id=-");
    LoadRequest request = createRequest(upload("a", readSample("pandas-stale-index")));
    assertThat(load(request.withField("columns", List.of("edge_id=-"))).edges())
        .containsExactly("0:2>30:1200", "1:30>1:2.25");
  }

  @Test
  void selectsColumnsByName() {
    List<LoadRequest.InputFile> files = List.of(upload("a", readSample("duckdb")));
    List<String> columns = List.of("source=dst", "target=src");
    assertThat(
            load(createRequest(files.toArray(LoadRequest.InputFile[]::new))
                    .withField("columns", columns)
                    .withField("weight_decimals", 0))
                .edges())
        .containsExactly("0:2>1:0", "1:30>2:1200", "2:1>30:2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "bad-null | , row 2: weight is null",
        "bad-negative | , row 3: weight '-2.5' is negative",
        "bad-nan | , row 1: weight 'NaN' is not a finite number",
        "bad-id | , row 2: target 9.007199254740992E15 is not an exact integer",
        "bad-type | : the weight column 'weight' has the type",
      })
  void namesTheRowAndTheCause(String name, String expectedMessage) {
    assertThat(loadSample(name).error()).startsWith("INVALID_INPUT a.parquet" + expectedMessage);
  }

  @Test
  void refusesPageWithWrongChecksum() {
    byte[] bytes = readSample("arrow-checksum");
    String weight =
        new String(new ByteWriter().putLong(1200).toByteArray(), StandardCharsets.ISO_8859_1);
    bytes[new String(bytes, StandardCharsets.ISO_8859_1).indexOf(weight)]++;
    assertThat(loadSample("arrow-checksum").edges()).contains("1:2>30:1200");
    assertThat(load(upload("a", bytes)).error()).contains("truncated or damaged", "CRC");
  }

  @Test
  void refusesTruncatedFile() {
    assertThat(load(upload("a", Arrays.copyOf(readSample("spark"), 200))).error())
        .startsWith("INVALID_INPUT a: the Parquet file is truncated or damaged");
  }

  /** Without page checksums a changed value cannot be detected, but a changed row count can. */
  @Test
  @Timeout(300)
  void readsMutatedFilesWholeOrRefusesThem() {
    SplittableRandom random = new SplittableRandom(1);
    List<String> names =
        List.of(
            "arrow-groups", "arrow-uncompressed", "arrow-version-2", "spark", "polars", "duckdb");
    for (int trial = 0; trial < 600; trial++) {
      byte[] bytes = readSample(names.get(trial % names.size()));
      bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(8));
      // A decoder that hangs may ignore interrupts.
      Outcome outcome =
          assertTimeoutPreemptively(
              Duration.ofSeconds(30), () -> load(upload("a", bytes)), "trial " + trial);
      if (outcome.error().isEmpty()) {
        assertThat(outcome.edges()).as("trial %d", trial).hasSize(3);
      } else {
        assertThat(outcome.error()).as("trial %d", trial).startsWith("INVALID_INPUT a");
      }
    }
  }
}
