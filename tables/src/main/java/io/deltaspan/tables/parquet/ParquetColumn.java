package io.deltaspan.tables.parquet;

import static io.deltaspan.tables.parquet.ParquetFields.CONVERTED_DECIMAL;
import static io.deltaspan.tables.parquet.ParquetFields.CONVERTED_UTF8;
import static io.deltaspan.tables.parquet.ParquetFields.DECIMAL_PRECISION;
import static io.deltaspan.tables.parquet.ParquetFields.DECIMAL_SCALE;
import static io.deltaspan.tables.parquet.ParquetFields.LOGICAL_DECIMAL;
import static io.deltaspan.tables.parquet.ParquetFields.LOGICAL_STRING;
import static io.deltaspan.tables.parquet.ParquetFields.REPETITION_OPTIONAL;
import static io.deltaspan.tables.parquet.ParquetFields.REPETITION_REQUIRED;
import static io.deltaspan.tables.parquet.ParquetFields.SCHEMA_CONVERTED_TYPE;
import static io.deltaspan.tables.parquet.ParquetFields.SCHEMA_LOGICAL_TYPE;
import static io.deltaspan.tables.parquet.ParquetFields.SCHEMA_NAME;
import static io.deltaspan.tables.parquet.ParquetFields.SCHEMA_PRECISION;
import static io.deltaspan.tables.parquet.ParquetFields.SCHEMA_REPETITION;
import static io.deltaspan.tables.parquet.ParquetFields.SCHEMA_SCALE;
import static io.deltaspan.tables.parquet.ParquetFields.SCHEMA_TYPE;
import static io.deltaspan.tables.parquet.ParquetFields.SCHEMA_TYPE_LENGTH;
import static io.deltaspan.tables.parquet.ParquetFields.TYPE_BYTE_ARRAY;
import static io.deltaspan.tables.parquet.ParquetFields.TYPE_DOUBLE;
import static io.deltaspan.tables.parquet.ParquetFields.TYPE_FIXED_LENGTH_BYTE_ARRAY;
import static io.deltaspan.tables.parquet.ParquetFields.TYPE_INT64;

import io.deltaspan.format.WeightFormat;
import java.util.Optional;

/** A column of a Parquet table; {@code scale} is the number of decimals of a decimal type. */
public record ParquetColumn(String name, Type type, int scale, boolean nullable) {
  /** 19 digits and a sign need nine bytes. */
  static final int WIDE_DECIMAL_BYTES = 9;

  private static final int MAX_INT64_PRECISION = 18;
  private static final long MAX_INT64_DECIMAL = 999_999_999_999_999_999L;

  /** The logical types, each with its physical type. */
  public enum Type {
    INTEGER(TYPE_INT64),
    DECIMAL(TYPE_INT64),
    WIDE_DECIMAL(TYPE_FIXED_LENGTH_BYTE_ARRAY),
    DOUBLE(TYPE_DOUBLE),
    TEXT(TYPE_BYTE_ARRAY),
    POINT(TYPE_BYTE_ARRAY),
    LINE(TYPE_BYTE_ARRAY);

    final int physicalType;

    Type(int physicalType) {
      this.physicalType = physicalType;
    }
  }

  public static ParquetColumn forIds(String name, boolean text, boolean nullable) {
    return new ParquetColumn(name, text ? Type.TEXT : Type.INTEGER, 0, nullable);
  }

  /** Returns a column that holds encoded values of up to {@code maxValue} exactly. */
  public static ParquetColumn forWeights(
      String name, WeightFormat format, long maxValue, boolean nullable) {
    Type decimal = maxValue <= MAX_INT64_DECIMAL ? Type.DECIMAL : Type.WIDE_DECIMAL;
    Type fixedPoint = format.decimalCount() == 0 ? Type.INTEGER : decimal;
    return new ParquetColumn(
        name, format.float64() ? Type.DOUBLE : fixedPoint, format.decimalCount(), nullable);
  }

  /** Returns the column of well-known binary, which is null where a vertex has no coordinates. */
  public static ParquetColumn forGeometry(boolean hasLines) {
    return new ParquetColumn("geometry", hasLines ? Type.LINE : Type.POINT, 0, true);
  }

  /** Returns the file's metadata by GeoParquet 1.1, whose default coordinates are WGS 84. */
  Optional<String> describeGeometry() {
    return type == Type.POINT || type == Type.LINE
        ? Optional.of(
"""
{"version":"1.1.0","primary_column":"%s","columns":{"%1$s":{"encoding":"WKB","geometry_types":["%s"]}}}"""
                .formatted(name, type == Type.POINT ? "Point" : "LineString"))
        : Optional.empty();
  }

  ThriftStruct describeSchema() {
    ThriftStruct element =
        new ThriftStruct()
            .putField(SCHEMA_TYPE, type.physicalType)
            .putField(SCHEMA_REPETITION, nullable ? REPETITION_OPTIONAL : REPETITION_REQUIRED)
            .putField(SCHEMA_NAME, name);
    return switch (type) {
      case INTEGER, DOUBLE, POINT, LINE -> element;
      case DECIMAL -> annotateDecimal(element, MAX_INT64_PRECISION);
      case WIDE_DECIMAL ->
          annotateDecimal(
              element.putField(SCHEMA_TYPE_LENGTH, WIDE_DECIMAL_BYTES), MAX_INT64_PRECISION + 1);
      case TEXT ->
          element
              .putField(SCHEMA_CONVERTED_TYPE, CONVERTED_UTF8)
              .putField(
                  SCHEMA_LOGICAL_TYPE,
                  new ThriftStruct().putField(LOGICAL_STRING, new ThriftStruct()));
    };
  }

  private ThriftStruct annotateDecimal(ThriftStruct element, int precision) {
    ThriftStruct decimal =
        new ThriftStruct().putField(DECIMAL_SCALE, scale).putField(DECIMAL_PRECISION, precision);
    return element
        .putField(SCHEMA_CONVERTED_TYPE, CONVERTED_DECIMAL)
        .putField(SCHEMA_SCALE, scale)
        .putField(SCHEMA_PRECISION, precision)
        .putField(SCHEMA_LOGICAL_TYPE, new ThriftStruct().putField(LOGICAL_DECIMAL, decimal));
  }
}
