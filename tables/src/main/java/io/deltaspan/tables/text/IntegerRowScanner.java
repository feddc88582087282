package io.deltaspan.tables.text;

import static io.deltaspan.tables.rows.WeightColumn.POWERS_OF_TEN;
import static io.deltaspan.tables.text.Digits.combineDigits;
import static io.deltaspan.tables.text.Digits.convertCharacters;
import static io.deltaspan.tables.text.Digits.countDigits;

import io.deltaspan.common.LittleEndian;
import io.deltaspan.tables.rows.ParsedChunk;
import io.deltaspan.tables.schema.ColumnRole;
import io.deltaspan.tables.schema.FileLayout;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * Reads rows whose fields are all plain integers of up to 16 digits, in batches. It is the fastest
 * path (journal/edge-list-parsing.md), and accepts a subset of what {@link FastRowScanner} does.
 */
final class IntegerRowScanner {
  private static final int BATCH_LENGTH = 512;
  private static final int MAX_FIELD_BYTES = 2 * Long.BYTES + 2;
  private static final Set<ColumnRole> INTEGER_ROLES =
      EnumSet.of(
          ColumnRole.SOURCE,
          ColumnRole.TARGET,
          ColumnRole.EDGE_ID,
          ColumnRole.WEIGHT,
          ColumnRole.REVERSE_WEIGHT);

  private final byte[] bytes;
  private final List<ColumnRole> roles;
  private final byte separator;
  private final ParsedChunk output;

  /** {@link #BATCH_LENGTH} values per column. */
  private final long[] values;

  private int rowCount;

  IntegerRowScanner(byte[] bytes, FileLayout layout, ParsedChunk output) {
    this.bytes = bytes;
    this.output = output;
    roles = layout.roles();
    separator = (byte) layout.separator().getCharacter();
    boolean isSupported =
        layout.dialect() != FileLayout.Dialect.DIMACS
            && INTEGER_ROLES.containsAll(roles)
            && output.getAttributeColumns().length == 0;
    values = new long[isSupported ? roles.size() * BATCH_LENGTH : 0];
  }

  /** Adds the rows from {@code start} on, and returns the offset of the first line it declines. */
  int scanRows(int start) {
    int offset = start;
    for (rowCount = BATCH_LENGTH; rowCount == BATCH_LENGTH && values.length > 0; ) {
      offset = scanBatch(offset);
      if (rowCount > 0) {
        output.addIntegerRows(roles, values, BATCH_LENGTH, rowCount);
      }
    }
    return offset;
  }

  /** Fills {@link #values} and sets {@link #rowCount}; returns the end of the last whole row. */
  private int scanBatch(int start) {
    byte[] text = bytes;
    int lastColumnStart = values.length - BATCH_LENGTH;
    int limit = text.length - MAX_FIELD_BYTES;
    int rowStart = start;
    int slot = 0;
    // One loop over the fields: nested loops of two or three iterations compile badly.
    for (int offset = start; offset < limit; ) {
      long digits = convertCharacters((long) LittleEndian.LONG.get(text, offset));
      int digitCount = countDigits(digits);
      long value = combineDigits(digits, digitCount);
      // The first digit is 0 only in a number of one digit.
      if (digitCount == 0 || ((((int) digits & 0xff) - 1) & (1 - digitCount)) < 0) {
        break;
      }
      offset += digitCount;
      int next = text[offset];
      if (Integer.compareUnsigned(next - '0', 10) < 0) {
        digits = convertCharacters((long) LittleEndian.LONG.get(text, offset));
        digitCount = countDigits(digits);
        value = value * POWERS_OF_TEN[digitCount] + combineDigits(digits, digitCount);
        offset += digitCount;
        next = text[offset];
      }
      values[slot] = value;
      if (slot < lastColumnStart) {
        if (next != separator) {
          break;
        }
        slot += BATCH_LENGTH;
        offset++;
      } else {
        if (next != '\n' && (next != '\r' || text[++offset] != '\n')) {
          break;
        }
        rowStart = ++offset;
        slot += 1 - lastColumnStart;
        if (slot == BATCH_LENGTH) {
          rowCount = BATCH_LENGTH;
          return rowStart;
        }
      }
    }
    rowCount = slot % BATCH_LENGTH;
    return rowStart;
  }
}
