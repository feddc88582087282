package io.deltaspan.tables.text;

import static io.deltaspan.tables.rows.WeightColumn.POWERS_OF_TEN;
import static io.deltaspan.tables.text.Digits.ONE_PER_BYTE;
import static io.deltaspan.tables.text.Digits.combineDigits;
import static io.deltaspan.tables.text.Digits.countDigits;

import io.deltaspan.common.LittleEndian;
import io.deltaspan.format.EdgeBatch;
import io.deltaspan.tables.rows.ParsedChunk;
import io.deltaspan.tables.rows.WeightColumn;
import io.deltaspan.tables.rows.WeightReader;
import io.deltaspan.tables.rows.WeightReader.Notation;
import io.deltaspan.tables.schema.AttributeColumns;
import io.deltaspan.tables.schema.ColumnRole;
import io.deltaspan.tables.schema.DeclinedColumn;
import io.deltaspan.tables.schema.FileLayout;
import io.deltaspan.tables.values.Direction;
import io.deltaspan.tables.values.InvalidRowException;
import io.deltaspan.tables.values.NullMarkers;
import io.deltaspan.tables.values.Separator;
import io.deltaspan.tables.values.SummaryLabels;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * Reads plain rows straight from bytes, eight digits at a time. It accepts a subset of what {@link
 * RecordParser} accepts, with the same result, and declines every other line without judging it.
 */
final class FastRowScanner {

  /** Numbers of this many digits fit an unsigned long, so an overflow shows in the sign. */
  private static final int MAX_DIGIT_COUNT = 19;

  private static final int DECLINED = -1;

  /** The rows that the general loop reads before {@link #integerRows} is tried again. */
  private static final int GENERAL_RUN_ROW_COUNT = 16;

  private final byte[] bytes;
  private final ColumnRole[] roles;
  private final byte separator;
  private final boolean whitespace;
  private final boolean dimacs;
  private final IntegerRowScanner integerRows;
  private final boolean allowsNames;
  private final boolean hasWeights;
  private final boolean hasReverseWeights;
  private final boolean hasDirections;
  private final byte decimalMark;
  private final ParsedChunk output;

  /** The number that {@link #scanDigits} has accumulated. */
  private long value;

  private long source;
  private long target;
  private long edgeId;
  private final ScannedWeight weight;
  private final ScannedWeight reverseWeight;

  /** By column index; empty if the table has no attributes. */
  private final @Nullable ScannedWeight[] attributes;

  private Direction direction = Direction.FORWARD;

  /** The names of the columns. A line that repeats one, in any letter case, may be a header. */
  private final byte[][] header;

  /** A weight of the current row, which is added once the whole row is accepted. */
  private static final class ScannedWeight {
    private final WeightReader reader;
    private long mantissa;
    private int decimalCount;
    private boolean negative;
    private Notation notation = Notation.INTEGER;
    private @Nullable Notation markedNotation;

    ScannedWeight(WeightReader reader) {
      this.reader = reader;
    }

    void addToColumn() {
      if (mantissa == EdgeBatch.NO_ARC) {
        reader.getColumn().addNoArc();
      } else {
        if (notation != markedNotation) {
          reader.markNotation(notation);
          markedNotation = notation;
        }
        if (negative) {
          reader.getNegativeRows().set(reader.getColumn().getCount());
        }
        reader.getColumn().addWeight(mantissa, decimalCount);
      }
    }
  }

  FastRowScanner(byte[] bytes, FileLayout layout, ParsedChunk output) {
    this.bytes = bytes;
    this.output = output;
    roles = layout.roles().toArray(ColumnRole[]::new);
    separator = (byte) layout.separator().getCharacter();
    whitespace = layout.separator() == Separator.WHITESPACE;
    dimacs = layout.dialect() == FileLayout.Dialect.DIMACS;
    allowsNames = !layout.isGraphFormat();
    integerRows = new IntegerRowScanner(bytes, layout, output);
    hasWeights = layout.hasColumn(ColumnRole.WEIGHT);
    hasReverseWeights = layout.hasColumn(ColumnRole.REVERSE_WEIGHT);
    hasDirections = layout.hasColumn(ColumnRole.DIRECTION);
    weight = new ScannedWeight(output.getWeightReader(ColumnRole.WEIGHT));
    reverseWeight = new ScannedWeight(output.getWeightReader(ColumnRole.REVERSE_WEIGHT));
    int[] attributeColumns = output.getAttributeColumns();
    attributes = new ScannedWeight[attributeColumns.length == 0 ? 0 : roles.length];
    for (int attribute = 0; attribute < attributeColumns.length; attribute++) {
      if (attributeColumns[attribute] != AttributeColumns.NO_COLUMN) {
        attributes[attributeColumns[attribute]] =
            new ScannedWeight(output.getAttributeReaders().get(attribute));
      }
    }
    decimalMark = (byte) (weight.reader.hasDecimalComma() ? ',' : '.');
    header =
        layout.header().stream()
            .map(name -> name.getBytes(StandardCharsets.UTF_8))
            .toArray(byte[][]::new);
  }

  static int countLineFeeds(byte[] bytes) {
    long lowBits = 0x7f * ONE_PER_BYTE;
    int count = 0;
    for (int offset = 0; offset < bytes.length; offset += Long.BYTES) {
      long word = readWord(bytes, offset) ^ ('\n' * ONE_PER_BYTE);
      count += Long.bitCount(~(((word & lowBits) + lowBits) | word | lowBits));
    }
    return count;
  }

  /** Adds the rows from {@code start} on, and returns the offset of the first line it declines. */
  int scanRows(int start) {
    int offset = start;
    while (true) {
      offset = integerRows.scanRows(offset);
      for (int i = 0; i < GENERAL_RUN_ROW_COUNT; i++) {
        int next = scanRow(offset);
        if (next == DECLINED) {
          return offset;
        }
        output.addRow(source, target, edgeId);
        if (hasWeights) {
          weight.addToColumn();
        }
        if (hasReverseWeights) {
          reverseWeight.addToColumn();
        }
        if (hasDirections) {
          output.addDirection(direction);
        }
        for (ScannedWeight attribute : attributes) {
          if (attribute != null) {
            attribute.addToColumn();
          }
        }
        offset = next;
      }
    }
  }

  private boolean isValidId(int start, int digitCount) {
    return digitCount > 0 && (bytes[start] != '0' || digitCount == 1);
  }

  private int scanRow(int start) {
    int offset = start;
    if (dimacs) {
      if (getByte(offset) != 'a' || getByte(offset + 1) != ' ') {
        return DECLINED;
      }
      offset++;
    }
    for (int column = 0; ; column++) {
      offset = scanField(skipPadding(offset), column);
      if (offset == DECLINED) {
        return DECLINED;
      }
      if (column == roles.length - 1) {
        break;
      }
      int next = getByte(offset++);
      if (next != separator && !(whitespace && next == '\t')) {
        return DECLINED;
      }
    }
    offset = skipPadding(offset);
    offset += getByte(offset) == separator ? 1 : 0;
    offset += getByte(offset) == '\r' ? 1 : 0;
    return getByte(offset) == '\n' ? offset + 1 : DECLINED;
  }

  private int scanField(int start, int column) {
    ColumnRole role = roles[column];
    boolean quoted = getByte(start) == '"';
    if (quoted && separator == '\t' && start > 0 && bytes[start - 1] == ' ') {
      return DECLINED;
    }
    int offset = quoted ? start + 1 : start;
    if (role == ColumnRole.WEIGHT || role == ColumnRole.REVERSE_WEIGHT) {
      offset = scanWeight(offset, quoted, role == ColumnRole.WEIGHT ? weight : reverseWeight);
    } else if (role == ColumnRole.DIRECTION) {
      offset = scanDirection(offset, quoted);
    } else if (role == ColumnRole.IGNORED) {
      offset = scanIgnored(offset, column, quoted);
    } else {
      offset = scanId(offset, column, quoted);
    }
    ScannedWeight attribute = column < attributes.length ? attributes[column] : null;
    if (attribute != null && scanWeight(quoted ? start + 1 : start, quoted, attribute) != offset) {
      return DECLINED;
    }
    if (quoted && offset != DECLINED) {
      boolean closed = getByte(offset) == '"' && getByte(offset + 1) != ' ';
      return closed || (whitespace && getByte(offset) == '"') ? offset + 1 : DECLINED;
    }
    return offset;
  }

  private int scanIgnored(int start, int column, boolean quoted) {
    int end = skipText(start, quoted);
    if (end == DECLINED
        || (column == 0
            && output.refusesTotals()
            && SummaryLabels.endsWithLabel(bytes, start, end))) {
      return DECLINED;
    }
    DeclinedColumn declined = output.getDeclinedColumn(column);
    return declined == null || declined.acceptsValue(bytes, start, end) ? end : DECLINED;
  }

  private int scanId(int start, int column, boolean quoted) {
    ColumnRole role = roles[column];
    value = 0;
    int end = scanDigits(start);
    int digitCount = end - start;
    int next = getByte(end);
    boolean endsField = next == '"' || (next >= 0 && next < ' ') || (next == separator && !quoted);
    if (!endsField || !isValidId(start, digitCount) || digitCount > MAX_DIGIT_COUNT || value < 0) {
      end = allowsNames && role != ColumnRole.EDGE_ID ? scanName(start, column, quoted) : DECLINED;
    }
    if (role == ColumnRole.SOURCE) {
      source = value;
    } else if (role == ColumnRole.TARGET) {
      target = value;
    } else {
      edgeId = value;
    }
    return end;
  }

  /** Sets {@link #value} to the encoding of a vertex id that need not be an integer. */
  private int scanName(int start, int column, boolean quoted) {
    int end = skipText(start, quoted);
    int last = end - 1;
    while (last >= start && bytes[last] == ' ') {
      last--;
    }
    // Whether padding in quotes belongs to the id depends on the header.
    if (last < start
        || bytes[start] == ' '
        || (quoted && last + 1 < end)
        || isColumnName(start, last + 1, column)) {
      return DECLINED;
    }
    if (bytes[start] < 0 || bytes[last] < 0) {
      String name = new String(bytes, start, last + 1 - start, StandardCharsets.UTF_8);
      if (Separator.trimField(name).length() < name.length()) {
        return DECLINED;
      }
    }
    try {
      value = output.getEndpoints().encodeId(bytes, start, last + 1, roles[column], quoted);
      return end;
    } catch (InvalidRowException _) {
      return DECLINED;
    }
  }

  private boolean isColumnName(int start, int end, int column) {
    return column < header.length
        && header[column].length == end - start
        && (bytes[start] < 0
            || Character.toLowerCase(bytes[start]) == Character.toLowerCase(header[column][0]))
        && new String(bytes, start, end - start, StandardCharsets.UTF_8)
            .equalsIgnoreCase(new String(header[column], StandardCharsets.UTF_8));
  }

  private int scanWeight(int start, boolean quoted, ScannedWeight result) {
    boolean negative = getByte(start) == '-';
    int digitStart = negative ? start + 1 : start;
    value = 0;
    int end = scanDigits(digitStart);
    int integerDigitCount = end - digitStart;
    if (integerDigitCount == 0) {
      result.mantissa = EdgeBatch.NO_ARC;
      return result.reader.skipsMissing() && !result.reader.recordsMissingRows()
          ? scanNull(start, quoted)
          : DECLINED;
    }
    int decimalCount = 0;
    result.notation = Notation.INTEGER;
    if (getByte(end) == decimalMark && (quoted || decimalMark != separator)) {
      int fractionStart = end + 1;
      end = scanDigits(fractionStart);
      decimalCount = end - fractionStart;
      if (decimalMark == '.') {
        result.notation =
            decimalCount == 3
                    && integerDigitCount <= 3
                    && bytes[digitStart] != '0'
                    && !isExponent(end)
                ? (bytes[end - 1] == '0' ? Notation.AMBIGUOUS_WITH_ZERO : Notation.AMBIGUOUS)
                : Notation.DECIMAL;
      }
    }
    if (integerDigitCount + decimalCount > MAX_DIGIT_COUNT || value < 0) {
      return DECLINED;
    }
    result.mantissa = value;
    result.decimalCount = decimalCount;
    end = isExponent(end) ? scanExponent(end + 1, result) : end;
    if (result.reader.isSigned()) {
      result.negative = negative;
      return end;
    }
    if (negative && result.mantissa > 0) {
      result.mantissa = EdgeBatch.NO_ARC;
      result.reader.markNegative();
      return result.reader.allowsNegative() ? end : DECLINED;
    }
    return negative ? DECLINED : end;
  }

  private int scanDirection(int start, boolean quoted) {
    int end = skipText(start, quoted);
    if (end == DECLINED) {
      return DECLINED;
    }
    try {
      direction = output.getDirectionReader().parseValue(bytes, start, end);
      return end;
    } catch (InvalidRowException _) {
      return DECLINED;
    }
  }

  private int scanNull(int start, boolean quoted) {
    int end = skipText(start, quoted);
    return end == DECLINED
            || end == start
            || NullMarkers.isNull(new String(bytes, start, end - start, StandardCharsets.US_ASCII))
        ? end
        : DECLINED;
  }

  private boolean isExponent(int offset) {
    return getByte(offset) == 'e' || getByte(offset) == 'E';
  }

  private int scanExponent(int start, ScannedWeight result) {
    int sign = getByte(start);
    int digitStart = sign == '-' || sign == '+' ? start + 1 : start;
    value = 0;
    int end = scanDigits(digitStart);
    long scale = sign == '-' ? result.decimalCount + value : result.decimalCount - value;
    if (end == digitStart
        || end > digitStart + 2
        || Math.abs(scale) > WeightColumn.MAX_DECIMAL_COUNT) {
      return DECLINED;
    }
    result.decimalCount = (int) Math.max(0, scale);
    long factor = POWERS_OF_TEN[(int) (result.decimalCount - scale)];
    if (result.mantissa > Long.MAX_VALUE / factor) {
      return DECLINED;
    }
    result.mantissa *= factor;
    return end;
  }

  /** Appends the digits at {@code start} to {@link #value} and returns the offset after them. */
  private int scanDigits(int start) {
    int offset = start;
    while (true) {
      long digits = readDigits(offset);
      int count = countDigits(digits);
      if (count == 0) {
        return offset;
      }
      value = value * POWERS_OF_TEN[count] + combineDigits(digits, count);
      offset += count;
      if (count < Long.BYTES) {
        return offset;
      }
    }
  }

  /** Reads eight bytes, lowest first, mapping the characters 0 to 9 to their values. */
  private long readDigits(int offset) {
    return Digits.convertCharacters(readWord(bytes, offset));
  }

  /** Skips a field of text. One that could start a comment is left to the record parser. */
  private int skipText(int start, boolean quoted) {
    int first = getByte(start);
    if (first == '#'
        || first == '%'
        || first == '`'
        || (first == '/' && getByte(start + 1) == '/')) {
      return DECLINED;
    }
    int offset = start;
    for (int next = first; next != '"' && (next < 0 || next >= ' '); next = getByte(++offset)) {
      if (next == separator && !quoted) {
        break;
      }
    }
    return whitespace && offset == start ? DECLINED : offset;
  }

  private int skipPadding(int start) {
    int offset = start;
    while (getByte(offset) == ' ' || (whitespace && getByte(offset) == '\t')) {
      offset++;
    }
    return offset;
  }

  private int getByte(int offset) {
    return offset < bytes.length ? bytes[offset] : 0;
  }

  /** Reads eight bytes, with zeros past the end. */
  private static long readWord(byte[] bytes, int offset) {
    if (offset <= bytes.length - Long.BYTES) {
      return (long) LittleEndian.LONG.get(bytes, offset);
    }
    long word = 0;
    for (int i = bytes.length - 1; i >= offset; i--) {
      word = (word << Byte.SIZE) | (bytes[i] & 0xff);
    }
    return word;
  }
}
