package io.deltaspan.tables.parquet;

import dev.hardwood.Validity;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.reader.BinaryDictionary;
import dev.hardwood.reader.BinaryValues;
import dev.hardwood.reader.ColumnReader;
import dev.hardwood.schema.ColumnSchema;
import io.deltaspan.tables.rows.ParsedChunk;
import io.deltaspan.tables.rows.WeightColumn;
import io.deltaspan.tables.rows.WeightReader;
import io.deltaspan.tables.schema.ColumnRole;
import io.deltaspan.tables.schema.DeclinedColumn;
import io.deltaspan.tables.values.InvalidRowException;
import io.deltaspan.tables.values.Lines;
import io.deltaspan.tables.values.NumberParser;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.time.temporal.JulianFields;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * Converts one column of one row group. A value means what its text would mean in an edge list, so
 * each type has a direct path for ordinary values, and prints the others for the text parsers.
 */
final class ParquetColumnReader {
  /** From these magnitudes on, a float and a double may be the rounding of another integer. */
  private static final double FLOAT_ID_LIMIT = 0x1p24;

  private static final double DOUBLE_ID_LIMIT = 0x1p53;

  private enum Kind {
    /** An integer, or a decimal with {@link #scale}. */
    SCALED,
    FLOATING,
    TEXT,
    UUID,
    BOOLEAN,
    UNSUPPORTED
  }

  private final ColumnRole role;
  private final ParsedChunk output;
  private final boolean isWeight;
  private final boolean isDirection;
  private final LongArrayList ids;
  private final WeightReader weightReader;
  private final WeightColumn weights;
  private Kind kind = Kind.SCALED;
  private int scale;
  private boolean unsigned;
  private boolean hasPrintedNumbers;

  /** The encoded id of each entry of the row group's dictionary that has been used; else 0. */
  private final LongArrayList idOfEntry = new LongArrayList();

  ParquetColumnReader(ColumnRole role, ParsedChunk output) {
    this(role, output, output.getWeightReader(role));
  }

  /** An attribute is read like a weight, with its own {@code weightReader}. */
  ParquetColumnReader(ColumnRole role, ParsedChunk output, WeightReader weightReader) {
    this.role = role;
    this.output = output;
    isWeight = role == ColumnRole.WEIGHT || role == ColumnRole.REVERSE_WEIGHT;
    isDirection = role == ColumnRole.DIRECTION;
    ids = role == ColumnRole.EDGE_ID ? output.getEdgeIds() : output.getEndpoints().getColumn(role);
    this.weightReader = weightReader;
    weights = weightReader.getColumn();
  }

  String describeIdRemedy() {
    return output.getKind().describeIdRemedy(role);
  }

  static String getName(ColumnSchema schema) {
    return schema.fieldPath().toString();
  }

  static void validateType(ColumnSchema schema, ColumnRole role, String label) {
    Kind kind = classifyType(schema);
    if (kind == Kind.UNSUPPORTED || (kind == Kind.BOOLEAN && role != ColumnRole.DIRECTION)) {
      Object type = Objects.requireNonNullElse(schema.logicalType(), schema.type());
      throw new InvalidRowException(
          "the %s column %s has the type %s; cast it to a number or a string"
              .formatted(
                  label,
                  InvalidRowException.quoteText(getName(schema)),
                  schema.maxRepetitionLevel() > 0 ? "LIST" : type));
    }
  }

  static boolean isFloating(ColumnSchema schema) {
    return classifyType(schema) == Kind.FLOATING;
  }

  /** Returns the first values of a column of strings, UUIDs or other bytes; a null is empty. */
  static List<String> readFirstTexts(ColumnSchema schema, ColumnReader values, int maxRowCount)
      throws IOException {
    if (!values.nextBatch()) {
      return List.of("");
    }
    return IntStream.range(0, Math.min(maxRowCount, values.getValueCount()))
        .mapToObj(
            index -> {
              if (values.getLeafValidity().isNull(index)) {
                return "";
              }
              byte[] bytes = values.getBinaryValues().getBinary(index);
              return classifyType(schema) == Kind.UUID
                  ? formatUuid(ByteBuffer.wrap(bytes))
                  : new String(bytes, StandardCharsets.UTF_8);
            })
        .toList();
  }

  /** Bytes without an annotation may be a geometry. */
  static boolean hasTextForm(ColumnSchema schema) {
    return isTemporal(schema)
        || (classifyType(schema) != Kind.UNSUPPORTED
            && !(isText(schema) && schema.logicalType() == null));
  }

  private static boolean isTemporal(ColumnSchema schema) {
    return schema.maxRepetitionLevel() == 0
        && (schema.logicalType() instanceof LogicalType.DateType
            || schema.type() == PhysicalType.INT96
            || (schema.logicalType() instanceof LogicalType.TimestampType
                && schema.type() == PhysicalType.INT64));
  }

  /** Returns a date or a timestamp in the form of ISO 8601. */
  private static String formatTime(ColumnSchema schema, ColumnReader values, int index) {
    if (schema.type() == PhysicalType.INT96) {
      // Spark's timestamps are the nanoseconds of the day and the Julian day, without a zone.
      ByteBuffer bits =
          ByteBuffer.wrap(values.getBinaryValues().getBinary(index)).order(ByteOrder.LITTLE_ENDIAN);
      return DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(
          LocalDate.EPOCH
              .with(JulianFields.JULIAN_DAY, bits.getInt(Long.BYTES))
              .atStartOfDay()
              .plusNanos(bits.getLong(0)));
    }
    if (!(schema.logicalType() instanceof LogicalType.TimestampType type)) {
      return LocalDate.ofEpochDay(values.getInts()[index]).toString();
    }
    Instant time =
        Instant.EPOCH.plus(values.getLongs()[index], ChronoUnit.valueOf(type.unit().name()));
    return type.isAdjustedToUTC()
        ? time.toString()
        : DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(time.atOffset(ZoneOffset.UTC));
  }

  /** Returns the first values of a column that {@link #hasTextForm}; a null is empty. */
  static List<String> readTexts(
      ColumnSchema schema, ColumnReader values, ParquetMetadata metadata, int rowCount)
      throws IOException {
    OptionalInt durationScale =
        schema.type() == PhysicalType.INT64
            ? metadata.findDurationScale(schema.fieldPath().elements())
            : OptionalInt.empty();
    List<String> texts = new ArrayList<>();
    while (texts.size() < rowCount && values.nextBatch()) {
      for (int index = 0; index < values.getValueCount() && texts.size() < rowCount; index++) {
        if (values.getLeafValidity().isNull(index)) {
          texts.add("");
        } else if (durationScale.isPresent()) {
          BigDecimal seconds =
              BigDecimal.valueOf(values.getLongs()[index], durationScale.getAsInt());
          texts.add(seconds.stripTrailingZeros().toPlainString());
        } else {
          texts.add(formatValue(schema, values, index));
        }
      }
    }
    return texts;
  }

  private static String formatValue(ColumnSchema schema, ColumnReader values, int index) {
    if (isTemporal(schema)) {
      return formatTime(schema, values, index);
    }
    int scale =
        schema.logicalType() instanceof LogicalType.DecimalType decimal ? decimal.scale() : 0;
    boolean unsigned =
        schema.logicalType() instanceof LogicalType.IntType integer && !integer.isSigned();
    return switch (schema.type()) {
      case INT32 ->
          unsigned
              ? Integer.toUnsignedString(values.getInts()[index])
              : BigDecimal.valueOf(values.getInts()[index], scale).toPlainString();
      case INT64 ->
          unsigned
              ? Long.toUnsignedString(values.getLongs()[index])
              : BigDecimal.valueOf(values.getLongs()[index], scale).toPlainString();
      case FLOAT -> Float.toString(values.getFloats()[index]);
      case DOUBLE -> Double.toString(values.getDoubles()[index]);
      case BOOLEAN -> Boolean.toString(values.getBooleans()[index]);
      default -> {
        byte[] bytes = values.getBinaryValues().getBinary(index);
        yield switch (classifyType(schema)) {
          case SCALED -> new BigDecimal(new BigInteger(bytes), scale).toPlainString();
          case UUID -> formatUuid(ByteBuffer.wrap(bytes));
          default -> {
            Lines.requireUtf8(
                bytes, 0, bytes.length, "in the column " + getName(schema) + ", the value");
            yield new String(bytes, StandardCharsets.UTF_8);
          }
        };
      }
    };
  }

  static boolean isText(ColumnSchema schema) {
    return classifyType(schema) == Kind.TEXT || classifyType(schema) == Kind.UUID;
  }

  private static String formatUuid(ByteBuffer bits) {
    return new UUID(bits.getLong(), bits.getLong()).toString();
  }

  /** Holds the values of a range of rows of a text column to the kind of its first. */
  static void validateValues(
      DeclinedColumn column, ColumnReader values, int firstRow, ParsedChunk output)
      throws IOException {
    for (int row = -firstRow; row < output.getLineCount() && values.nextBatch(); ) {
      if (acceptsDictionary(column, values)) {
        row += values.getValueCount();
        continue;
      }
      BinaryValues batch = values.getBinaryValues();
      Validity validity = values.getLeafValidity();
      for (int index = 0;
          index < values.getValueCount() && row < output.getLineCount();
          index++, row++) {
        try {
          if (row >= 0 && !validity.isNull(index)) {
            column.validateValue(batch.buffer(index), batch.start(index), batch.end(index));
          }
        } catch (InvalidRowException e) {
          output.setLineCount(row);
          output.setError(e.getMessage());
        }
      }
    }
  }

  /** Returns whether the batch refers to a small dictionary whose entries are all accepted. */
  private static boolean acceptsDictionary(DeclinedColumn column, ColumnReader values) {
    BinaryDictionary dictionary = values.getBinaryDictionary();
    return dictionary != null
        && dictionary.size() < values.getValueCount()
        && IntStream.range(0, dictionary.size())
            .mapToObj(dictionary::getBinary)
            .allMatch(entry -> column.acceptsValue(entry, 0, entry.length));
  }

  private static Kind classifyType(ColumnSchema schema) {
    if (schema.maxRepetitionLevel() > 0) {
      return Kind.UNSUPPORTED;
    }
    return switch (schema.logicalType()) {
      case LogicalType.DecimalType _, LogicalType.IntType _, LogicalType.NullType _ -> Kind.SCALED;
      case LogicalType.StringType _, LogicalType.EnumType _ -> Kind.TEXT;
      case LogicalType.UuidType _ -> Kind.UUID;
      case null ->
          switch (schema.type()) {
            case INT32, INT64 -> Kind.SCALED;
            case FLOAT, DOUBLE -> Kind.FLOATING;
            case BOOLEAN -> Kind.BOOLEAN;
            case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY -> Kind.TEXT;
            default -> Kind.UNSUPPORTED;
          };
      default -> Kind.UNSUPPORTED;
    };
  }

  /** Appends the values of a range of rows, up to the first bad one, and returns their count. */
  int readValues(
      ColumnSchema schema,
      ColumnReader values,
      ParquetMetadata metadata,
      int firstRow,
      int rowCount)
      throws IOException {
    selectType(schema, metadata);
    try {
      for (long row = 0;
          getCount() < rowCount && values.nextBatch();
          row += values.getValueCount()) {
        int start = Math.clamp(firstRow - row, 0, values.getValueCount());
        int end = Math.clamp(firstRow + rowCount - row, 0, values.getValueCount());
        Validity validity = values.getLeafValidity();
        while (start < end) {
          int nextNull = validity.hasNulls() ? validity.nextNull(start, end) : -1;
          addBatch(values, start, nextNull < 0 ? end : nextNull);
          if (nextNull < 0) {
            break;
          }
          addNull();
          start = nextNull + 1;
        }
      }
    } catch (InvalidRowException e) {
      reportError(e);
    }
    return getCount();
  }

  /** Like {@link #readValues}, for a range index; {@code firstRow} counts from the file's start. */
  int readRange(ParquetMetadata.RangeIndex index, long firstRow, int rowCount) {
    try {
      for (long row = firstRow; row < firstRow + rowCount; row++) {
        addScaled(index.start() + row * index.step());
      }
    } catch (InvalidRowException e) {
      reportError(e);
    }
    return getCount();
  }

  private void selectType(ColumnSchema schema, ParquetMetadata metadata) throws IOException {
    kind = classifyType(schema);
    scale = schema.logicalType() instanceof LogicalType.DecimalType decimal ? decimal.scale() : 0;
    unsigned = schema.logicalType() instanceof LogicalType.IntType integer && !integer.isSigned();
    hasPrintedNumbers = metadata.hasPrintedNumbers(getName(schema));
    if (isWeight && schema.type() == PhysicalType.INT64) {
      metadata
          .findDurationScale(schema.fieldPath().elements())
          .ifPresent(
              durationScale -> {
                scale = durationScale;
                weightReader.markNotation(WeightReader.Notation.DURATION);
              });
    }
  }

  /** Keeps the error of the first row, whichever column it is in. */
  private void reportError(InvalidRowException error) {
    if (getCount() < output.getLineCount()) {
      output.setLineCount(getCount());
      output.setError(error.getMessage());
    }
  }

  private int getCount() {
    return isWeight ? weights.getCount() : isDirection ? output.getDirectionCount() : ids.size();
  }

  private void addNull() {
    if (isWeight) {
      weightReader.addMissing("is null");
    } else if (isDirection || output.getEndpoints().allowsEmptyId(role)) {
      addText("");
    } else {
      throw new InvalidRowException(
          output.getKind().getLabel(role) + " is null" + describeIdRemedy());
    }
  }

  private void addBatch(ColumnReader values, int start, int end) {
    switch (values.getColumnSchema().type()) {
      case INT32 -> {
        int[] batch = values.getInts();
        for (int index = start; index < end; index++) {
          addScaled(unsigned ? Integer.toUnsignedLong(batch[index]) : batch[index]);
        }
      }
      case INT64 -> {
        long[] batch = values.getLongs();
        for (int index = start; index < end; index++) {
          addScaled(batch[index]);
        }
      }
      case FLOAT -> {
        float[] batch = values.getFloats();
        for (int index = start; index < end; index++) {
          addFloating(batch[index], true);
        }
      }
      case DOUBLE -> {
        double[] batch = values.getDoubles();
        for (int index = start; index < end; index++) {
          addFloating(batch[index], false);
        }
      }
      case BOOLEAN -> {
        boolean[] batch = values.getBooleans();
        for (int index = start; index < end; index++) {
          addText(Boolean.toString(batch[index]));
        }
      }
      default -> addBinaries(values, start, end);
    }
  }

  private void addScaled(long unscaled) {
    if (unscaled >= 0 && isWeight && scale <= WeightColumn.MAX_DECIMAL_COUNT) {
      weights.addWeight(unscaled, scale);
    } else if (isDirection && scale == 0) {
      addText(Long.toString(unscaled));
    } else if (unscaled >= 0 && scale == 0) {
      ids.add(unscaled);
    } else if (scale == 0
        && !unsigned
        && (role == ColumnRole.SOURCE || role == ColumnRole.TARGET)) {
      ids.add(output.getEndpoints().encodeId(unscaled, role));
    } else if (unsigned) {
      addText(Long.toUnsignedString(unscaled));
    } else {
      addDecimal(BigDecimal.valueOf(unscaled, scale));
    }
  }

  private void addDecimal(BigDecimal value) {
    if (isWeight && value.signum() >= 0) {
      weights.addWeight(value);
    } else if (isWeight) {
      weightReader.addNegative(value);
    } else {
      addText(value.stripTrailingZeros().toPlainString());
    }
  }

  private void addFloating(double value, boolean isFloat) {
    if (isDirection || (isWeight && !Double.isFinite(value))) {
      addText(Double.toString(value));
    } else if (isWeight && value >= 0) {
      weights.addShortestDecimal(value, isFloat);
    } else if (isWeight) {
      weightReader.addNegative(value);
    } else if (value == Math.rint(value)
        && Math.abs(value) < (isFloat ? FLOAT_ID_LIMIT : DOUBLE_ID_LIMIT)) {
      addScaled((long) value);
    } else {
      throw new InvalidRowException(
          output.getKind().getLabel(role)
              + " "
              + value
              + " is not an exact integer; write the column as integers or strings");
    }
  }

  private void addBinaries(ColumnReader values, int start, int end) {
    BinaryValues batch = values.getBinaryValues();
    int[] entries = isWeight || isDirection ? null : values.getDictionaryIds();
    for (int index = start; index < end; index++) {
      if (entries == null) {
        addBinary(batch.buffer(index), batch.start(index), batch.end(index));
        continue;
      }
      int entry = entries[index];
      while (idOfEntry.size() <= entry) {
        idOfEntry.add(0);
      }
      if (idOfEntry.getLong(entry) == 0) {
        addBinary(batch.buffer(index), batch.start(index), batch.end(index));
        idOfEntry.set(entry, ids.topLong());
      } else {
        ids.add(idOfEntry.getLong(entry));
      }
    }
  }

  private void addBinary(byte[] bytes, int start, int end) {
    if (kind == Kind.SCALED) {
      BigInteger unscaled = new BigInteger(bytes, start, end - start);
      if (unscaled.bitLength() < Long.SIZE) {
        addScaled(unscaled.longValue());
      } else {
        addDecimal(new BigDecimal(unscaled, scale));
      }
    } else if (kind == Kind.UUID) {
      addText(formatUuid(ByteBuffer.wrap(bytes, start, end - start)));
    } else if (role == ColumnRole.SOURCE || role == ColumnRole.TARGET) {
      ids.add(output.getEndpoints().encodeId(bytes, start, end, role, false));
    } else {
      addText(new String(bytes, start, end - start, StandardCharsets.UTF_8).strip());
    }
  }

  private void addText(String text) {
    switch (role) {
      case WEIGHT, REVERSE_WEIGHT -> weightReader.addText(text, hasPrintedNumbers);
      case DIRECTION -> output.addDirection(output.getDirectionReader().parseValue(text));
      case EDGE_ID -> ids.add(NumberParser.parseId(text, role, output.getKind()));
      default -> ids.add(output.getEndpoints().encodeId(text, role, false));
    }
  }
}
