package io.deltaspan.tables.edges;

import static io.deltaspan.tables.edges.WeightColumn.POWERS_OF_TEN;

import io.deltaspan.common.LittleEndian;
import java.nio.charset.StandardCharsets;

/**
 * Reads plain rows straight from bytes, eight digits at a time. It accepts a subset of what {@link
 * RecordParser} accepts, with the same result, and declines every other line without judging it.
 */
final class FastRowScanner {
  private static final long ONE_PER_BYTE = 0x0101010101010101L;

  /** Numbers of this many digits fit an unsigned long, so an overflow shows in the sign. */
  private static final int MAX_DIGIT_COUNT = 19;

  private static final int DECLINED = -1;

  /** The rows that the general loop reads before the loop for plain rows is tried again. */
  private static final int GENERAL_RUN_ROW_COUNT = 16;

  private final byte[] bytes;
  private final ColumnRole[] roles;
  private final byte separator;
  private final boolean whitespace;
  private final boolean dimacs;
  private final boolean plainLayout;
  private final boolean allowsNames;
  private final byte decimalMark;
  private final ParsedChunk output;

  /** The number that {@link #scanDigits} has accumulated. */
  private long value;

  private long source;
  private long target;
  private long edgeId;
  private long mantissa;
  private int decimalCount;

  FastRowScanner(byte[] bytes, FileLayout layout, ParsedChunk output) {
    this.bytes = bytes;
    this.output = output;
    roles = layout.roles().toArray(ColumnRole[]::new);
    separator = (byte) layout.separator().getCharacter();
    whitespace = layout.separator() == Separator.WHITESPACE;
    dimacs = layout.dialect() == FileLayout.Dialect.DIMACS;
    allowsNames = !layout.isGraphFormat();
    plainLayout = !dimacs && layout.roles().equals(ColumnResolver.DEFAULT_ROLES);
    decimalMark = (byte) (layout.decimalComma() ? ',' : '.');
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
      offset = plainLayout ? scanPlainRows(offset) : offset;
      for (int i = 0; i < GENERAL_RUN_ROW_COUNT; i++) {
        int next = scanRow(offset);
        if (next == DECLINED) {
          return offset;
        }
        output.addRow(source, target, edgeId);
        output.getWeights().addWeight(mantissa, decimalCount);
        offset = next;
      }
    }
  }

  /**
   * Adds rows of exactly a source, a target and an integer weight of up to eight digits each. With
   * no branch that depends on a length, it is the fastest path; see journal/edge-list-parsing.md.
   */
  private int scanPlainRows(int start) {
    int offset = start;
    while (offset < bytes.length - 4 * Long.BYTES) {
      long sourceDigits = readDigits(offset);
      int sourceLength = countDigits(sourceDigits);
      int targetStart = offset + sourceLength + 1;
      long targetDigits = readDigits(targetStart);
      int targetLength = countDigits(targetDigits);
      int weightStart = targetStart + targetLength + 1;
      long weightDigits = readDigits(weightStart);
      int weightLength = countDigits(weightDigits);
      int end = weightStart + weightLength;
      end += bytes[end] == '\r' ? 1 : 0;
      if (bytes[targetStart - 1] != separator
          || bytes[weightStart - 1] != separator
          || bytes[end] != '\n'
          || !isValidId(offset, sourceLength)
          || !isValidId(targetStart, targetLength)
          || weightLength == 0) {
        break;
      }
      output.addRow(
          combineDigits(sourceDigits, sourceLength), combineDigits(targetDigits, targetLength), 0);
      output.getWeights().addWeight(combineDigits(weightDigits, weightLength), 0);
      offset = end + 1;
    }
    return offset;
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
      offset = scanField(skipPadding(offset), roles[column]);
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

  private int scanField(int start, ColumnRole role) {
    boolean quoted = getByte(start) == '"';
    if (quoted && separator == '\t' && start > 0 && bytes[start - 1] == ' ') {
      return DECLINED;
    }
    int offset = quoted ? start + 1 : start;
    if (role == ColumnRole.WEIGHT) {
      offset = scanWeight(offset, quoted || decimalMark != separator);
    } else if (role == ColumnRole.IGNORED) {
      offset = skipText(offset, quoted);
    } else {
      offset = scanId(offset, role, quoted);
    }
    if (quoted && offset != DECLINED) {
      boolean closed = getByte(offset) == '"' && getByte(offset + 1) != ' ';
      return closed || (whitespace && getByte(offset) == '"') ? offset + 1 : DECLINED;
    }
    return offset;
  }

  private int scanId(int start, ColumnRole role, boolean quoted) {
    value = 0;
    int end = scanDigits(start);
    int digitCount = end - start;
    int next = getByte(end);
    boolean endsField = next == '"' || (next >= 0 && next < ' ') || (next == separator && !quoted);
    if (!endsField || !isValidId(start, digitCount) || digitCount > MAX_DIGIT_COUNT || value < 0) {
      end = allowsNames && role != ColumnRole.EDGE_ID ? scanName(start, role, quoted) : DECLINED;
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
  private int scanName(int start, ColumnRole role, boolean quoted) {
    int end = skipText(start, quoted);
    int last = end - 1;
    while (last >= start && bytes[last] == ' ') {
      last--;
    }
    if (last < start || bytes[start] == ' ') {
      return DECLINED;
    }
    if (bytes[start] < 0 || bytes[last] < 0) {
      String name = new String(bytes, start, last + 1 - start, StandardCharsets.UTF_8);
      if (Separator.trimField(name).length() < name.length()) {
        return DECLINED;
      }
    }
    try {
      value = output.getEndpoints().encodeId(bytes, start, last + 1, role);
      return end;
    } catch (InvalidRowException _) {
      return DECLINED;
    }
  }

  private int scanWeight(int start, boolean markAllowed) {
    value = 0;
    int end = scanDigits(start);
    int integerDigitCount = end - start;
    decimalCount = 0;
    if (getByte(end) == decimalMark && markAllowed) {
      int fractionStart = end + 1;
      end = scanDigits(fractionStart);
      decimalCount = end - fractionStart;
    }
    mantissa = value;
    if (integerDigitCount == 0 || integerDigitCount + decimalCount > MAX_DIGIT_COUNT || value < 0) {
      return DECLINED;
    }
    return getByte(end) == 'e' || getByte(end) == 'E' ? scanExponent(end + 1) : end;
  }

  private int scanExponent(int start) {
    int sign = getByte(start);
    int digitStart = sign == '-' || sign == '+' ? start + 1 : start;
    value = 0;
    int end = scanDigits(digitStart);
    long scale = sign == '-' ? decimalCount + value : decimalCount - value;
    if (end == digitStart
        || end > digitStart + 2
        || Math.abs(scale) > WeightColumn.MAX_DECIMAL_COUNT) {
      return DECLINED;
    }
    decimalCount = (int) Math.max(0, scale);
    long factor = POWERS_OF_TEN[(int) (decimalCount - scale)];
    if (mantissa > Long.MAX_VALUE / factor) {
      return DECLINED;
    }
    mantissa *= factor;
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
    return readWord(bytes, offset) ^ ('0' * ONE_PER_BYTE);
  }

  private static int countDigits(long word) {
    // A carry only leaves a byte that is no digit, so it cannot hide the first of them.
    long nonDigits = (word | (word + 0x76 * ONE_PER_BYTE)) & (ONE_PER_BYTE << 7);
    return Long.numberOfTrailingZeros(nonDigits) >>> 3;
  }

  /** Returns the number that the first {@code count} digits of {@code word} form, 1 to 8. */
  private static long combineDigits(long word, int count) {
    long digits = word << (Long.SIZE - Byte.SIZE * count);
    long pairs = (digits * 10 + (digits >>> 8)) & 0x00ff00ff00ff00ffL;
    long quads = (pairs * 100 + (pairs >>> 16)) & 0x0000ffff0000ffffL;
    return (quads * 10_000 + (quads >>> 32)) & 0xffffffffL;
  }

  /** Skips a field of text. One that could start a comment is left to the record parser. */
  private int skipText(int start, boolean quoted) {
    int first = getByte(start);
    if (first == '#' || first == '%' || (first == '/' && getByte(start + 1) == '/')) {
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
