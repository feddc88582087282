package io.deltaspan.tables.schema;

import io.deltaspan.format.WeightFormat;
import io.deltaspan.tables.RowWriter;
import io.deltaspan.tables.parquet.ParquetColumn;
import io.deltaspan.tables.values.NullMarkers;
import io.deltaspan.tables.values.NumberParser;
import io.deltaspan.tables.values.Separator;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A column that {@code snap} writes from text, in which an empty value is null.
 *
 * @param degrees the parsed values, if the column holds a coordinate
 */
record TextColumn(String name, List<String> values, @Nullable List<Double> degrees) {
  private static final Pattern INTEGER = Pattern.compile("0|-?[1-9][0-9]{0,18}");
  private static final Pattern DECIMAL = Pattern.compile("-?[0-9]{1,17}(\\.[0-9]{1,30})?");

  /** Returns a numeric type only if every value prints back as it was written. */
  ParquetColumn selectType() {
    List<String> texts = values.stream().filter(value -> !value.isEmpty()).toList();
    if (degrees == null && texts.stream().allMatch(TextColumn::isInteger)) {
      return ParquetColumn.forIds(name, false, true);
    }
    // Programs print a whole double as 2 or as 2.0, but one column must not have both.
    boolean hasDoubles =
        degrees != null
            || IntStream.of(0, 1)
                .anyMatch(minScale -> texts.stream().allMatch(text -> isDouble(text, minScale)));
    return hasDoubles
        ? ParquetColumn.forWeights(name, WeightFormat.FLOAT64, 0, true)
        : ParquetColumn.forIds(name, true, true);
  }

  /** Finds a value such as 1.250 in a column of numbers whose points may separate thousands. */
  Optional<String> findAmbiguousNumber() {
    List<String> texts =
        values.stream()
            .map(Separator::trimField)
            .filter(text -> !NullMarkers.isNull(text))
            .toList();
    List<String> pointed = texts.stream().filter(text -> text.contains(".")).toList();
    return degrees == null
            && pointed.stream().allMatch(NumberParser::isAmbiguous)
            && texts.stream().allMatch(NumberParser::isNumeric)
        ? pointed.stream().findFirst()
        : Optional.empty();
  }

  TextColumn mapValues(UnaryOperator<String> mapper) {
    return new TextColumn(name, values.stream().map(mapper).toList(), degrees);
  }

  private static boolean isInteger(String text) {
    return INTEGER.matcher(text).matches() && new BigInteger(text).bitLength() < Long.SIZE;
  }

  private static boolean isDouble(String text, int minScale) {
    if (!DECIMAL.matcher(text).matches()) {
      return false;
    }
    BigDecimal number = BigDecimal.valueOf(Double.parseDouble(text)).stripTrailingZeros();
    return number
        .setScale(Math.max(minScale, number.scale()), RoundingMode.UNNECESSARY)
        .toPlainString()
        .equals(text);
  }

  /** Writes the value of {@code row}; {@code key} is unique among the rows of {@code writer}. */
  void writeValue(RowWriter writer, int row, int key, ParquetColumn.Type type) {
    String value = values.get(row);
    if (value.isEmpty()) {
      writer.addEmpty();
    } else if (type == ParquetColumn.Type.TEXT) {
      byte[] bytes = value.getBytes(StandardCharsets.UTF_8);
      writer.addVertexName(key, bytes, 0, bytes.length);
    } else if (type == ParquetColumn.Type.INTEGER) {
      writer.addId(Long.parseLong(value));
    } else {
      writer.addWeight(
          Double.doubleToRawLongBits(
              degrees == null ? Double.parseDouble(value) : degrees.get(row)));
    }
  }
}
