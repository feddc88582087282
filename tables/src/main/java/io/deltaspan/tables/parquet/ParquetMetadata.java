package io.deltaspan.tables.parquet;

import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import io.deltaspan.common.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.apache.arrow.flatbuf.Duration;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.Type;
import org.jspecify.annotations.Nullable;

/**
 * What writers such as Arrow, Spark and pandas state about a Parquet file's columns only in its
 * key-value metadata.
 */
record ParquetMetadata(Map<String, String> entries) {
  /** Arrow's units are seconds, milliseconds, microseconds and nanoseconds, in this order. */
  private static final int DECIMALS_PER_TIME_UNIT = 3;

  private static final int SPARK_INTERVAL_DECIMAL_COUNT = 6;

  private static final String FORMAT_MARKER_KEY = "deltaspan.weight_format";
  private static final String PANDAS_KEY = "pandas";
  private static final String PANDAS_ATTRS_KEY = "PANDAS_ATTRS";
  private static final String UNNAMED_INDEX = "__index_level_0__";

  /** An index of evenly spaced integers, for which pandas writes no column. */
  record RangeIndex(String name, long start, long step, long length) {}

  /** Returns the decimals of a second that a column counts, if it is a duration or an interval. */
  OptionalInt findDurationScale(List<String> fieldPath) throws IOException {
    String encoded = entries.get(ArrowSchemas.KEY);
    if (encoded == null) {
      return isSparkInterval(fieldPath)
          ? OptionalInt.of(SPARK_INTERVAL_DECIMAL_COUNT)
          : OptionalInt.empty();
    }
    Schema schema = ArrowSchemas.readSchema(ArrowSchemas.decodeMessage(encoded));
    Optional<Field> field = findField(schema.fieldsVector(), fieldPath.getFirst());
    for (String name : fieldPath.subList(1, fieldPath.size())) {
      field = field.flatMap(parent -> findField(parent.childrenVector(), name));
    }
    return field.stream()
        .filter(leaf -> leaf.typeType() == Type.Duration)
        .mapToInt(leaf -> DECIMALS_PER_TIME_UNIT * ((Duration) leaf.type(new Duration())).unit())
        .findFirst();
  }

  /**
   * Returns the range index, unless it has no name and says nothing: it numbers the rows from 0, or
   * its length is not {@code rowCount}.
   */
  Optional<RangeIndex> findRangeIndex(long rowCount) throws IOException {
    JsonNode index = parseEntry(PANDAS_KEY).at("/index_columns/0");
    long start = index.path("start").asLong();
    long step = index.path("step").asLong();
    if (!index.path("kind").asText().equals("range") || step == 0) {
      return Optional.empty();
    }
    long length = Math.ceilDiv(index.path("stop").asLong() - start, step);
    return index.path("name").isTextual() || (length == rowCount && (start != 0 || step != 1))
        ? Optional.of(new RangeIndex(index.path("name").asText(UNNAMED_INDEX), start, step, length))
        : Optional.empty();
  }

  /** The Python client marks the string columns that it printed from numbers of mixed types. */
  boolean hasPrintedNumbers(String columnName) {
    return entries.containsKey("deltaspan.numbers." + columnName);
  }

  /** The Python client moves an export's format marker to a table's metadata or a frame's attrs. */
  String findFormatMarker() throws IOException {
    return entries.getOrDefault(PANDAS_ATTRS_KEY, "").contains(FORMAT_MARKER_KEY)
        ? parseEntry(PANDAS_ATTRS_KEY).path(FORMAT_MARKER_KEY).asText()
        : entries.getOrDefault(FORMAT_MARKER_KEY, "");
  }

  /** Returns {@code value} without what pandas states about the columns {@code removedNames}. */
  static byte[] removePandasColumns(String key, byte[] value, List<String> removedNames) {
    if (!key.equals(PANDAS_KEY) || removedNames.isEmpty()) {
      return value;
    }
    try {
      JsonNode entry =
          new ParquetMetadata(Map.of(key, new String(value, StandardCharsets.UTF_8)))
              .parseEntry(key);
      if (entry.path("columns") instanceof ArrayNode columns) {
        columns.removeIf(column -> removedNames.contains(column.path("name").asText()));
      }
      if (entry.path("index_columns") instanceof ArrayNode indexNames) {
        indexNames.removeIf(name -> removedNames.contains(name.asText()));
      }
      return Json.MAPPER
          .writer()
          .without(JsonWriteFeature.WRITE_NAN_AS_STRINGS)
          .writeValueAsBytes(entry);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private JsonNode parseEntry(String key) throws IOException {
    return Json.MAPPER
        .reader()
        .with(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
        .readTree(entries.getOrDefault(key, "{}"));
  }

  /** Spark writes a day-time interval as a plain 64-bit count of microseconds. */
  private boolean isSparkInterval(List<String> fieldPath) throws IOException {
    JsonNode type =
        Json.MAPPER.readTree(
            entries.getOrDefault("org.apache.spark.sql.parquet.row.metadata", "{}"));
    for (String name : fieldPath) {
      type =
          type.path("fields")
              .valueStream()
              .filter(field -> field.path("name").asText().equals(name))
              .findFirst()
              .orElse(type)
              .path("type");
    }
    return type.asText().matches("interval (day|hour|minute|second).*");
  }

  private static Optional<Field> findField(Field.@Nullable Vector fields, String name) {
    return fields == null
        ? Optional.empty()
        : IntStream.range(0, fields.length())
            .mapToObj(fields::get)
            .filter(field -> name.equals(field.name()))
            .findFirst();
  }
}
