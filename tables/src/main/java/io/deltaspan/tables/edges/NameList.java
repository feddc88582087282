package io.deltaspan.tables.edges;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * One way to read a comment or a title as the names of a table's columns.
 *
 * @param separator what splits the line, which need not be the separator of the rows
 */
record NameList(HeadLine line, Separator separator, List<String> names) {
  /** What announces the names, as in "Columns: u v km". */
  private static final Pattern COLUMN_LABEL =
      Pattern.compile(
          "(?i)^[^,;|]*?\\b(col(umn)?|field|header|format|schema|layout|line|row)s?\\b"
              + "([^,;|:=]*[:=]|\\s+(are|is|has|have|-)\\s)\\s*");

  private static final Pattern ANY_LABEL = Pattern.compile("^[^,;|\\t]*[:=]\\s*");
  private static final Pattern UNIT = Pattern.compile("\\([^),;]*\\)|\\[[^],;]*]");
  private static final Pattern WORD = Pattern.compile("[\\p{L}\\p{N}_]+");
  private static final Pattern WORD_BOUNDARY = Pattern.compile("_|(?<=\\p{Ll})(?=\\p{Lu})");
  private static final Pattern PREPOSITION = Pattern.compile("(?i)from|to");

  /** A field with more words is prose. */
  private static final int MAX_NAME_WORD_COUNT = 4;

  /** Returns every reading of {@code line} that has {@code nameCount} names. */
  static List<NameList> splitLine(HeadLine line, int nameCount) {
    String content = Lines.stripCommentPrefix(line.text());
    List<NameList> readings = new ArrayList<>();
    for (Separator separator : Separator.DETECTABLE) {
      List<String> texts =
          new ArrayList<>(List.of(COLUMN_LABEL.matcher(content).replaceFirst(""), content));
      // Any few words after a colon would pass for names between spaces.
      if (separator != Separator.WHITESPACE && nameCount > 1) {
        texts.add(ANY_LABEL.matcher(content).replaceFirst(""));
      }
      texts.add(line.text());
      texts.stream()
          .map(separator::splitLeniently)
          .filter(names -> names.size() == nameCount)
          .distinct()
          .forEach(names -> readings.add(new NameList(line, separator, names)));
    }
    return readings;
  }

  /** Returns whether a separator shows where each name ends, and none is a number or a sentence. */
  boolean isDelimited() {
    return separator != Separator.WHITESPACE
        && names.size() > 1
        && names.stream()
            .noneMatch(
                name ->
                    NumberParser.isNumeric(name)
                        || name.contains(": ")
                        || listWords(removeUnits(name)).size() > MAX_NAME_WORD_COUNT);
  }

  /** Returns the role that {@code name} means or else those of its words, as in origin_zone. */
  static Set<ColumnRole> findPossibleRoles(String name) {
    // In "Roads, Bremen, directed", the last word describes the whole graph.
    Set<ColumnRole> roles =
        EnumSet.of(
            name.matches("(?i)(un)?directed") ? ColumnRole.IGNORED : ColumnNames.findRole(name));
    if (roles.contains(ColumnRole.IGNORED)) {
      List<String> words = splitName(removeUnits(name));
      for (int index = 0; index < words.size(); index++) {
        // Inside a name, "from" and "to" are prose.
        if (index == 0 || index == words.size() - 1 || !isPreposition(words.get(index))) {
          roles.add(ColumnNames.findRole(words.get(index)));
        }
      }
      // The other roles have words such as "id" and "directed", which may qualify any name.
      roles.retainAll(ColumnResolver.DEFAULT_ROLES);
    }
    return roles;
  }

  static String removeUnits(String text) {
    return UNIT.matcher(text).replaceAll(" ");
  }

  static List<String> listWords(String text) {
    return WORD.matcher(text).results().map(MatchResult::group).toList();
  }

  /** Like {@link #listWords}, but also splits from_zone and fromZone. */
  static List<String> splitName(String name) {
    return listWords(WORD_BOUNDARY.matcher(name).replaceAll(" "));
  }

  static boolean isPreposition(String word) {
    return PREPOSITION.matcher(word).matches();
  }
}
