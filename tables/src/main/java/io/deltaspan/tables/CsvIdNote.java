package io.deltaspan.tables;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The ways in which a text id does not come back from a CSV file as it was. */
public enum CsvIdNote {
  ESCAPED(
      "ids such as %s get a leading apostrophe, so that a spreadsheet does not run them;"
          + " pass --verbatim-ids to keep them unchanged"),
  NUMERIC(
      "with default options, CSV readers turn ids such as %s into numbers, which changes or merges"
          + " them; export Parquet, or read the id columns as text"),
  MISSING(
      "with default options, CSV readers take ids such as %s for missing values; export Parquet,"
          + " or turn off the reader's null markers");

  private static final Pattern NUMBER =
      Pattern.compile(" *[-+]?(\\d+\\.?\\d*|\\.\\d+)([eE][-+]?\\d+)? *");

  /** Numbers that a reader prints as they were. */
  private static final Pattern CANONICAL_NUMBER =
      Pattern.compile("0|-?[1-9]\\d{0,17}|(?=.{3,16}$)-?(0|[1-9]\\d*)\\.\\d*[1-9]");

  /** The default null markers of pandas, which include R's. */
  private static final Set<String> NULL_MARKERS =
      Set.of(
          ",#N/A,#N/A N/A,#NA,-1.#IND,-1.#QNAN,-NaN,-nan,1.#IND,1.#QNAN,<NA>,N/A,NA,NULL,NaN,None,n/a,nan,null"
              .split(","));

  private final String template;

  CsvIdNote(String template) {
    this.template = template;
  }

  /** Makes {@code id} the example of the note that applies to it, unless that has one. */
  public static void recordExample(Map<CsvIdNote, String> examples, String id, boolean verbatim) {
    CsvIdNote note = classifyId(id, verbatim);
    if (note != null) {
      examples.putIfAbsent(note, id);
    }
  }

  /** Classifies the UTF-8 id in {@code bytes[offset, offset + length)}; most need no string. */
  public static @Nullable CsvIdNote classifyId(
      byte[] bytes, int offset, int length, boolean verbatim) {
    int letter = length == 0 ? 0 : bytes[offset] | 0x20;
    // The only null markers that begin with a letter begin with N, and have at most four.
    return letter >= 'a' && letter <= 'z' && (letter != 'n' || length > 4)
        ? null
        : classifyId(new String(bytes, offset, length, StandardCharsets.UTF_8), verbatim);
  }

  static @Nullable CsvIdNote classifyId(String id, boolean verbatim) {
    if (!id.isEmpty() && Character.isLetter(id.charAt(0))) {
      // Most ids need no pattern.
      return NULL_MARKERS.contains(id) ? MISSING : null;
    }
    if (!verbatim && CsvText.needsApostrophe(id)) {
      return ESCAPED;
    }
    if (NULL_MARKERS.contains(id)) {
      return MISSING;
    }
    return NUMBER.matcher(id).matches() && !CANONICAL_NUMBER.matcher(id).matches() ? NUMERIC : null;
  }

  public String describeExample(String id) {
    return template.replace("%s", '"' + id + '"');
  }

  /** Returns the messages for the user. */
  public static List<String> describeExamples(Map<CsvIdNote, String> examples) {
    return examples.entrySet().stream()
        .map(entry -> entry.getKey().describeExample(entry.getValue()))
        .toList();
  }
}
