package io.deltaspan.tables.edges;

import static io.deltaspan.tables.edges.ColumnRole.EDGE_ID;
import static io.deltaspan.tables.edges.ColumnRole.SOURCE;
import static io.deltaspan.tables.edges.ColumnRole.TARGET;
import static io.deltaspan.tables.edges.ColumnRole.WEIGHT;
import static io.deltaspan.tables.edges.InvalidRowException.quoteText;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Refuses a table that seems to have no header, if its first row or a line above it may be one.
 *
 * @param fields those of {@code firstRow}
 */
record SkippedHeaders(FileHead head, HeadLine firstRow, List<String> fields) {

  /** What precedes the names, and the second words of names. */
  private static final Pattern FILLER =
      Pattern.compile("(?i)^.*:\\s|\\b(node|vertex|edge)([ ]id)?\\b");

  private static final Pattern SORT_KEYS =
      Pattern.compile("(?i)\\b(sort|order|group)(ed)? by\\b.*");

  /** As in "Column 1: weight" and "1: weight, 2: source". */
  private static final Pattern NUMBERED_NAME =
      Pattern.compile(
          "(?i)(?:^\\W*|[,;]\\s*|\\b(?:col|column|field)\\s*)([0-9])\\s*[:=](?![0-9])([^,;]+)");

  /**
   * Returns whether the row is 0, 1, 2 and so on, after the empty name of an index, above a row.
   */
  private boolean isDefaultHeader() {
    List<String> names = fields.stream().dropWhile(String::isEmpty).toList();
    return names.size() > 1
        && !head.getContent().getLast().equals(firstRow)
        && head.getLines().stream().limit(firstRow.index()).allMatch(line -> line.text().isBlank())
        && IntStream.range(0, names.size()).allMatch(i -> names.get(i).equals(Integer.toString(i)));
  }

  /**
   * pandas writes the header 0 above an unnamed series. Ids in ascending order are taken to start
   * with the id 0, as every sorted list with that id does.
   */
  static boolean mayHaveSeriesHeader(FileHead head, Supplier<List<String>> idReader) {
    if (head.getLines().stream().limit(1).noneMatch(line -> line.text().matches("0|\"0\""))) {
      return false;
    }
    List<String> ids = idReader.get();
    Comparator<String> numericOrder =
        Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder());
    return !ids.equals(ids.stream().sorted(numericOrder).toList());
  }

  /** Throws if pandas may have written the row for columns without names. */
  void refuseDefaultHeader() {
    if (!isDefaultHeader()) {
      return;
    }
    boolean hasWeight = fields.size() > 2;
    String cause =
        "%s may be a row or the default header of pandas; if it is a header, remove it or name the columns, as in --columns source=0,target=1%s"
            .formatted(quoteText(firstRow.text()), hasWeight ? ",weight=2" : "");
    throw head.createError(
        firstRow,
        fields.getFirst().isEmpty()
            ? cause
            : cause
                + "; if it is a row, list the roles in order, as in --columns source,target"
                + (hasWeight ? ",weight" : ""));
  }

  /** Throws if a title or a comment may name other columns than the default {@code roles}. */
  void refuseContradiction(List<ColumnRole> roles, ColumnResolver columns) {
    List<HeadLine> lines = head.getLines().subList(0, firstRow.index());
    int firstNumber =
        lines.stream()
                .anyMatch(
                    line ->
                        NUMBERED_NAME
                            .matcher(line.text())
                            .results()
                            .anyMatch(match -> match.group(1).equals("0")))
            ? 0
            : 1;
    for (HeadLine line : lines) {
      HeadLine names = line.withText(SORT_KEYS.matcher(line.text()).replaceFirst(""));
      if (hasOtherSeparator(line)
          || hasOtherName(names, roles, columns)
          || numbersOtherColumn(names, firstNumber, roles, columns)
          || namesOtherOrder(names, roles)) {
        throw head.createError(
            line,
            "%s may be a header, but does not match the columns that the rows would have; write a header with one name for each field, or list the roles in the order of the columns, as in --columns %s"
                .formatted(
                    quoteText(line.text()),
                    roles.stream().map(ColumnRole::getName).collect(Collectors.joining(","))));
      }
    }
  }

  /** Spaces do not count, since any title of three words has as many as an edge has fields. */
  private boolean hasOtherSeparator(HeadLine line) {
    return line.hasContent()
        && Separator.DETECTABLE.stream()
            .filter(separator -> separator != Separator.WHITESPACE)
            .map(separator -> separator.splitLeniently(line.text()))
            .anyMatch(
                names ->
                    names.size() > 1
                        && names.size() == fields.size()
                        && names.stream()
                            .noneMatch(name -> name.isEmpty() || NumberParser.isNumeric(name)));
  }

  /** Between separators, one name that contradicts the role of its column is enough. */
  private static boolean hasOtherName(
      HeadLine line, List<ColumnRole> roles, ColumnResolver columns) {
    return NameList.splitLine(line, roles.size()).stream()
        .filter(NameList::isDelimited)
        .map(NameList::names)
        .anyMatch(
            names ->
                IntStream.range(0, roles.size())
                    .filter(index -> !mentionsOtherColumn(names, index, roles))
                    .anyMatch(
                        index -> columns.contradictsRole(names.get(index), roles.get(index))));
  }

  /** In "src,dst,end_to_end_delay", the last name is no second target. */
  private static boolean mentionsOtherColumn(
      List<String> names, int index, List<ColumnRole> roles) {
    ColumnRole role = NameList.findWordRole(names.get(index));
    int otherIndex = roles.indexOf(role);
    return role != ColumnNames.findRole(names.get(index))
        && otherIndex >= 0
        && otherIndex != index
        && NameList.findWordRole(names.get(otherIndex)) == role;
  }

  private static boolean numbersOtherColumn(
      HeadLine line, int firstNumber, List<ColumnRole> roles, ColumnResolver columns) {
    return NUMBERED_NAME
        .matcher(line.text())
        .results()
        .anyMatch(
            match -> {
              int index = Integer.parseInt(match.group(1)) - firstNumber;
              return index < roles.size()
                  && columns.contradictsRole(match.group(2).strip(), roles.get(index));
            });
  }

  /** Among words, whose names may be anywhere, the order of two roles must contradict. */
  private static boolean namesOtherOrder(HeadLine line, List<ColumnRole> roles) {
    // Brackets hold a unit or, as in "[target] [source] [km]", the names themselves.
    return Stream.of(NameList.removeUnits(line.text()), line.text())
        .map(text -> FILLER.matcher(text).replaceAll(roles.contains(SOURCE) ? " " : " $2 "))
        .filter(text -> !NameList.listWords(text).isEmpty())
        .limit(1)
        .anyMatch(text -> namesOtherOrder(text, roles));
  }

  private static boolean namesOtherOrder(String text, List<ColumnRole> roles) {
    List<String> words = removeEndpointQualifiers(NameList.listWords(text));
    List<ColumnRole> named = words.stream().map(NameList::findWordRole).toList();
    if (!roles.contains(SOURCE)) {
      return roles.equals(List.of(EDGE_ID, WEIGHT))
          && Collections.indexOfSubList(named, roles.reversed()) >= 0;
    }
    int source = named.indexOf(SOURCE);
    int target = named.indexOf(TARGET);
    // A sentence has "from A to B" or "to source"; a header has only a weight between the two.
    if (source < 0
        || target < 0
        || NameList.isPreposition(words.get(source)) != NameList.isPreposition(words.get(target))
        || (words.size() != roles.size()
            && !named.subList(Math.min(source, target) + 1, Math.max(source, target)).stream()
                .allMatch(WEIGHT::equals))) {
      return false;
    }
    // In "origin-destination matrix" the endpoints are one word of prose, not two column names.
    boolean hasWeightLast =
        named.contains(WEIGHT)
            ? named.indexOf(WEIGHT) > target
            : text.contains(words.get(source) + "-" + words.get(target));
    if (source == roles.indexOf(SOURCE)) {
      boolean endsWithOtherRole =
          roles.contains(WEIGHT)
              && !named.contains(WEIGHT)
              && named.size() == target + 2
              && named.getLast() != ColumnRole.IGNORED
              && !ColumnResolver.ENDPOINT_ROLES.contains(named.getLast());
      return target != roles.indexOf(TARGET) || endsWithOtherRole;
    }
    // Further words lead, as in "each line has source target weight".
    boolean hasDefaultOrder = Collections.indexOfSubList(roles, List.of(SOURCE, TARGET)) == 0;
    return !hasDefaultOrder || target != source + 1 || (roles.size() > 2 && !hasWeightLast);
  }

  /** Removes the words that both endpoints' names share: "to zone from zone" is "to from". */
  private static List<String> removeEndpointQualifiers(List<String> words) {
    for (int length = 2; length <= 3; length++) {
      for (int start = 0; start + 2 * length <= words.size(); start++) {
        for (int offset = 0; offset < length; offset++) {
          List<String> first = new ArrayList<>(words.subList(start, start + length));
          List<String> second = new ArrayList<>(words.subList(start + length, start + 2 * length));
          List<String> endpoints = List.of(first.remove(offset), second.remove(offset));
          // "from city to city" is a sentence.
          if (first.equals(second)
              && !endpoints.getFirst().equalsIgnoreCase("from")
              && ColumnResolver.recognizesEndpoints(endpoints)) {
            return Stream.of(
                    words.subList(0, start),
                    endpoints,
                    words.subList(start + 2 * length, words.size()))
                .flatMap(List::stream)
                .toList();
          }
        }
      }
    }
    return words;
  }
}
