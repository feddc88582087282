package io.deltaspan.tables.edges;

import dev.hardwood.Validity;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.reader.ColumnReader;
import dev.hardwood.schema.ColumnSchema;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.UUID;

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
    UNSUPPORTED
  }

  private final ColumnReader values;
  private final ColumnRole role;
  private final ParsedChunk output;
  private final PhysicalType type;
  private final Kind kind;
  private final int scale;
  private final boolean unsigned;
  private final LongArrayList ids;
  private final WeightColumn weights;

  /** The encoded id of each entry of the row group's dictionary that has been used; else 0. */
  private final LongArrayList idOfEntry = new LongArrayList();

  ParquetColumnReader(ColumnReader values, ColumnRole role, ParsedChunk output) {
    this.values = values;
    this.role = role;
    this.output = output;
    ColumnSchema schema = values.getColumnSchema();
    type = schema.type();
    kind = classifyType(schema);
    scale = schema.logicalType() instanceof LogicalType.DecimalType decimal ? decimal.scale() : 0;
    unsigned = schema.logicalType() instanceof LogicalType.IntType integer && !integer.isSigned();
    ids = role == ColumnRole.EDGE_ID ? output.getEdgeIds() : output.getEndpoints().getColumn(role);
    weights = output.getWeights();
  }

  static String getName(ColumnSchema schema) {
    return schema.fieldPath().toString();
  }

  static void validateType(ColumnSchema schema, ColumnRole role) {
    if (classifyType(schema) == Kind.UNSUPPORTED) {
      Object type = Objects.requireNonNullElse(schema.logicalType(), schema.type());
      throw new InvalidRowException(
          "the %s column %s has the type %s; cast it to a number or a string"
              .formatted(
                  role.getName(),
                  InvalidRowException.quoteText(getName(schema)),
                  schema.maxRepetitionLevel() > 0 ? "LIST" : type));
    }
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
            case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY -> Kind.TEXT;
            default -> Kind.UNSUPPORTED;
          };
      default -> Kind.UNSUPPORTED;
    };
  }

  /** Appends the values of a range of rows, up to the first bad one, and returns their count. */
  int readValues(int firstRow, int rowCount) throws IOException {
    try {
      for (long row = 0;
          getCount() < rowCount && values.nextBatch();
          row += values.getValueCount()) {
        int start = Math.clamp(firstRow - row, 0, values.getValueCount());
        int end = Math.clamp(firstRow + rowCount - row, 0, values.getValueCount());
        Validity validity = values.getLeafValidity();
        int firstNull = start < end && validity.hasNulls() ? validity.nextNull(start, end) : -1;
        addBatch(start, firstNull < 0 ? end : firstNull);
        if (firstNull >= 0) {
          throw new InvalidRowException(role.getName() + " is null");
        }
      }
    } catch (InvalidRowException e) {
      if (getCount() < output.getLineCount()) {
        output.setLineCount(getCount());
        output.setError(e.getMessage());
      }
    }
    return getCount();
  }

  private int getCount() {
    return role == ColumnRole.WEIGHT ? weights.getCount() : ids.size();
  }

  private void addBatch(int start, int end) {
    switch (type) {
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
      default -> addBinaries(start, end);
    }
  }

  private void addScaled(long unscaled) {
    if (unscaled >= 0 && role == ColumnRole.WEIGHT && scale <= WeightColumn.MAX_DECIMAL_COUNT) {
      weights.addWeight(unscaled, scale);
    } else if (unscaled >= 0 && scale == 0) {
      ids.add(unscaled);
    } else if (unsigned) {
      addText(Long.toUnsignedString(unscaled));
    } else {
      addDecimal(BigDecimal.valueOf(unscaled, scale));
    }
  }

  private void addDecimal(BigDecimal value) {
    if (role == ColumnRole.WEIGHT && value.signum() >= 0) {
      weights.addWeight(value);
    } else {
      addText(value.stripTrailingZeros().toPlainString());
    }
  }

  private void addFloating(double value, boolean isFloat) {
    if (role == ColumnRole.WEIGHT && value >= 0 && Double.isFinite(value)) {
      weights.addShortestDecimal(value, isFloat);
      return;
    }
    String text = isFloat ? Float.toString((float) value) : null;
    if (role == ColumnRole.WEIGHT) {
      addText(Objects.requireNonNullElseGet(text, () -> Double.toString(value)));
    } else if (value == Math.rint(value)
        && Math.abs(value) < (isFloat ? FLOAT_ID_LIMIT : DOUBLE_ID_LIMIT)) {
      addScaled((long) value);
    } else {
      throw new InvalidRowException(
          role.getName()
              + " "
              + value
              + " is not an exact integer; write the column as integers or strings");
    }
  }

  private void addBinaries(int start, int end) {
    byte[] bytes = values.getBinaryValues();
    int[] starts = values.getBinaryStarts();
    int[] ends = values.getBinaryEnds();
    int[] entries = role == ColumnRole.WEIGHT ? null : values.getDictionaryIds();
    for (int index = start; index < end; index++) {
      if (entries == null) {
        addBinary(bytes, starts[index], ends[index]);
        continue;
      }
      int entry = entries[index];
      while (idOfEntry.size() <= entry) {
        idOfEntry.add(0);
      }
      if (idOfEntry.getLong(entry) == 0) {
        addBinary(bytes, starts[index], ends[index]);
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
      ByteBuffer bits = ByteBuffer.wrap(bytes, start, end - start);
      addText(new UUID(bits.getLong(), bits.getLong()).toString());
    } else if (role == ColumnRole.SOURCE || role == ColumnRole.TARGET) {
      ids.add(output.getEndpoints().encodeId(bytes, start, end, role));
    } else {
      addText(new String(bytes, start, end - start, StandardCharsets.UTF_8).strip());
    }
  }

  private void addText(String text) {
    switch (role) {
      case WEIGHT -> weights.addWeight(NumberParser.parseWeight(text, false));
      case EDGE_ID -> ids.add(NumberParser.parseId(text, role));
      default -> ids.add(output.getEndpoints().encodeId(text, role));
    }
  }
}
