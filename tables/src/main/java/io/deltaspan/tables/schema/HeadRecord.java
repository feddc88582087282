package io.deltaspan.tables.schema;

import io.deltaspan.tables.values.NumberParser;
import io.deltaspan.tables.values.Separator;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** A record, which quoted line breaks extend beyond its first line, as one separator splits it. */
record HeadRecord(HeadLine line, Separator separator, List<String> fields) {
  private static final Pattern SPACED_DECIMAL_COMMA =
      Pattern.compile("\\s*\\S+\\s+\\S+\\s+[0-9.]+,[0-9]+\\s*");

  static HeadRecord split(HeadLine line, Separator separator) {
    return new HeadRecord(line, separator, separator.splitLeniently(line.text()));
  }

  /** Splits {@code line} with the separator that yields a row, then the most numbers and values. */
  static HeadRecord splitBest(HeadLine line) {
    return Separator.DETECTABLE.stream()
        .map(separator -> split(line, separator))
        .max(
            Comparator.<HeadRecord, Boolean>comparing(
                    record ->
                        record.isNumericRow()
                            || record.countNumbers() >= Math.max(1, record.countValues()))
                .thenComparing(HeadRecord::isDelimited)
                .thenComparingLong(HeadRecord::countNumbers)
                .thenComparingLong(HeadRecord::countValues))
        .orElseThrow();
  }

  /** Returns the field at {@code index}, or an empty string if the record ends before it. */
  String getField(int index) {
    return index < fields.size() ? fields.get(index) : "";
  }

  long countNumbers() {
    return fields.stream().filter(NumberParser::isNumeric).count();
  }

  long countValues() {
    return (long) fields.size() - Collections.frequency(fields, "");
  }

  /** Returns the field count without the empty fields at the end. */
  int countColumns() {
    int columnCount = fields.size();
    while (columnCount > 0 && fields.get(columnCount - 1).isEmpty()) {
      columnCount--;
    }
    return columnCount;
  }

  /** Text ids may contain spaces and numbers, so any other separator takes precedence. */
  private boolean isDelimited() {
    return separator != Separator.WHITESPACE
        && countValues() >= (SPACED_DECIMAL_COMMA.matcher(line.text()).matches() ? 3 : 2);
  }

  /** Returns whether the record has three numbers, which between spaces are most of its words. */
  boolean isNumericRow() {
    return countNumbers() >= 3
        && (separator != Separator.WHITESPACE || 2 * countNumbers() > countValues());
  }

  /** Returns whether the field at {@code index}, which is not empty, was written in quotes. */
  boolean isQuoted(int index) {
    int start = 0;
    int end = 0;
    for (String field : fields.subList(0, index + 1)) {
      String written = field.replace("\"", "\"\"");
      start = Math.max(end, line.text().indexOf(written, end));
      end = start + written.length();
    }
    return line.text().startsWith("\"", start - 1);
  }

  boolean hasUnquotedValue() {
    return IntStream.range(0, fields.size())
        .anyMatch(index -> !fields.get(index).isEmpty() && !isQuoted(index));
  }
}
