package io.deltaspan.tables.values;

import java.nio.charset.StandardCharsets;
import java.util.stream.Stream;

/** The words with which a spreadsheet labels a row that summarizes other rows. */
public final class SummaryLabels {
  public static final String REMEDY = "remove the row, or pass --keep-totals to read it as data";

  private static final int LOWER_CASE_BIT = 0x20;
  private static final byte[][] WORDS =
      Stream.of("total totals subtotal subtotals sum summe gesamt average mean".split(" "))
          .map(word -> word.getBytes(StandardCharsets.US_ASCII))
          .toArray(byte[][]::new);

  private SummaryLabels() {}

  /** Returns whether the last word of {@code bytes[start, end)} is a label, in any letter case. */
  public static boolean endsWithLabel(byte[] bytes, int start, int end) {
    int wordEnd = end;
    while (wordEnd > start && (bytes[wordEnd - 1] == ' ' || bytes[wordEnd - 1] == ':')) {
      wordEnd--;
    }
    // This runs on every text id, and most end with a digit.
    if (wordEnd == start || bytes[wordEnd - 1] < 'A') {
      return false;
    }
    for (byte[] word : WORDS) {
      int wordStart = wordEnd - word.length;
      if (wordStart == start
          || (wordStart > start && (bytes[wordStart - 1] == ' ' || bytes[wordStart - 1] == '-'))) {
        int length = 0;
        while (length < word.length
            && (bytes[wordStart + length] | LOWER_CASE_BIT) == word[length]) {
          length++;
        }
        if (length == word.length) {
          return true;
        }
      }
    }
    return false;
  }

  public static void refuseLabel(String field) {
    byte[] bytes = field.getBytes(StandardCharsets.UTF_8);
    refuseLabel(bytes, 0, bytes.length);
  }

  public static void refuseLabel(byte[] bytes, int start, int end) {
    if (endsWithLabel(bytes, start, end)) {
      throw new InvalidRowException(
          "the row is a total or another summary, by its label %s; %s"
              .formatted(
                  InvalidRowException.quoteText(Lines.decodeText(bytes, start, end)), REMEDY));
    }
  }
}
