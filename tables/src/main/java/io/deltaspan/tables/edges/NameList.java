package io.deltaspan.tables.edges;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One way to read a comment or a title as the names of a table's columns.
 *
 * @param separator what splits the line, which need not be the separator of the rows
 * @param label what precedes the names, as in "Columns: u v km", or an empty string
 */
record NameList(HeadLine line, Separator separator, String label, List<String> names) {
  private static final Pattern COLUMN_LABEL =
      Pattern.compile(
          "(?i)[^,;|]*?\\b(col(umn)?|field|header|format|schema|layout|line|row)s?\\b"
              + "([^,;|:=]*[:=]|\\s+(are|is|has|have|-)\\s)\\s*");

  private static final Pattern ANY_LABEL =
      Pattern.compile("(?i)(?!\\W*units?\\b)[^,;|\\t]*[:=]\\s*");
  private static final Pattern PROSE_WORD = Pattern.compile("(?i)in|of|per|the|and|with|from|to");
  private static final Pattern UNIT = Pattern.compile("\\([^),;]*\\)|\\[[^],;]*]");
  private static final Pattern WORD = Pattern.compile("[\\p{L}\\p{N}_]+");
  private static final Pattern WORD_BOUNDARY = Pattern.compile("_|(?<=\\p{Ll})(?=\\p{Lu})");
  private static final Pattern PREPOSITION = Pattern.compile("(?i)from|to");

  private static final Pattern MATRIX_INDEX = Pattern.compile("(?i)(?:.*_)?([ij])");

  /** Names that alone prove no role: v is also a value, id a vertex, and directed the graph. */
  private static final Pattern VAGUE_NAME = Pattern.compile(".|id|(un)?directed");

  /** A field with more words is prose. */
  private static final int MAX_NAME_WORD_COUNT = 4;

  /** Returns every reading of {@code line} that has {@code nameCount} names. */
  static List<NameList> splitLine(HeadLine line, int nameCount) {
    String content = Lines.stripCommentPrefix(line.text());
    List<NameList> readings = new ArrayList<>();
    for (Separator separator : Separator.DETECTABLE) {
      readings.add(new NameList(line, separator, "", separator.splitLeniently(content)));
      readings.add(new NameList(line, separator, "", separator.splitLeniently(line.text())));
      for (Matcher label : List.of(COLUMN_LABEL.matcher(content), ANY_LABEL.matcher(content))) {
        if (label.lookingAt()) {
          List<String> names = separator.splitLeniently(content.substring(label.end()));
          readings.add(new NameList(line, separator, label.group(), names));
        }
      }
    }
    return readings.stream()
        .map(list -> list.removeTrailingSeparator(nameCount))
        .filter(list -> list.names.size() == nameCount)
        .toList();
  }

  private NameList removeTrailingSeparator(int nameCount) {
    return names.size() == nameCount + 1 && names.getLast().isEmpty()
        ? new NameList(line, separator, label, names.subList(0, nameCount))
        : this;
  }

  /** Returns whether separators or a label mark the names, and none is a number or a sentence. */
  boolean isDelimited() {
    boolean isMarked =
        separator != Separator.WHITESPACE
            || (COLUMN_LABEL.matcher(label).matches()
                && names.stream().noneMatch(PROSE_WORD.asMatchPredicate()));
    // "weight: int" is a column beside both endpoints, and else a property such as "source: OSM".
    boolean namesEndpoints =
        names.stream()
            .map(NameList::findWordRole)
            .toList()
            .containsAll(ColumnResolver.ENDPOINT_ROLES);
    return isMarked
        && names.size() > 1
        && names.stream()
            .noneMatch(
                name ->
                    name.isEmpty()
                        || NumberParser.isNumeric(name)
                        || (name.contains(": ") && !namesEndpoints)
                        || listWords(removeUnits(name)).size() > MAX_NAME_WORD_COUNT);
  }

  /** Returns the role that {@code name} means or else those of its words, as in origin_zone. */
  static Set<ColumnRole> findPossibleRoles(String name) {
    Set<ColumnRole> roles = EnumSet.of(findCertainRole(name));
    if (roles.contains(ColumnRole.IGNORED)) {
      List<String> words = listWords(WORD_BOUNDARY.matcher(removeUnits(name)).replaceAll(" "));
      for (int index = 0; index < words.size(); index++) {
        // Inside a name, "from" and "to" are prose.
        if (index == 0 || index == words.size() - 1 || !isPreposition(words.get(index))) {
          roles.add(findCertainRole(words.get(index)));
        }
      }
      // The words of the other roles may qualify any name.
      roles.retainAll(ColumnResolver.DEFAULT_ROLES);
    }
    return roles;
  }

  private static ColumnRole findCertainRole(String name) {
    return ColumnNames.matchesName(VAGUE_NAME, name)
        ? ColumnRole.IGNORED
        : ColumnNames.findRole(name);
  }

  /** Returns the one role that {@code word} would have beside the names of the other roles. */
  static ColumnRole findWordRole(String word) {
    ColumnRole role = ColumnNames.findRole(word);
    if (role != ColumnRole.IGNORED) {
      return role;
    }
    Matcher index = MATRIX_INDEX.matcher(word);
    if (index.matches()) {
      return index.group(1).equalsIgnoreCase("i") ? ColumnRole.SOURCE : ColumnRole.TARGET;
    }
    Set<ColumnRole> roles = findPossibleRoles(word);
    return roles.size() == 1 ? roles.iterator().next() : role;
  }

  static String removeUnits(String text) {
    return UNIT.matcher(text).replaceAll(" ");
  }

  static List<String> listWords(String text) {
    return WORD.matcher(text).results().map(MatchResult::group).toList();
  }

  static boolean isPreposition(String word) {
    return PREPOSITION.matcher(word).matches();
  }
}
