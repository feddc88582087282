package io.deltaspan.tables.edges;

import static io.deltaspan.tables.edges.ColumnRole.EDGE_ID;
import static io.deltaspan.tables.edges.ColumnRole.SOURCE;
import static io.deltaspan.tables.edges.ColumnRole.TARGET;
import static io.deltaspan.tables.edges.ColumnRole.WEIGHT;
import static io.deltaspan.tables.edges.InvalidRowException.quoteText;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Refuses a table that seems to have no header, if its first row or a line above it may be one.
 *
 * @param fields those of {@code firstRow}
 */
record SkippedHeaders(FileHead head, HeadLine firstRow, List<String> fields) {

  /** What precedes the names, units in brackets, and the second words of names. */
  private static final Pattern FILLER =
      Pattern.compile("(?i)^.*:\\s|\\([^),;]*\\)|\\[[^],;]*]|\\b(node|vertex|edge)([ ]id)?\\b");

  private static final Pattern WORD = Pattern.compile("[\\p{L}\\p{N}_]+");
  private static final Pattern PREPOSITION = Pattern.compile("(?i)from|to");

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
  void refuseContradiction(List<ColumnRole> roles) {
    for (HeadLine line : head.getLines().subList(0, firstRow.index())) {
      if (hasOtherSeparator(line) || namesOtherOrder(line, roles)) {
        throw head.createError(
            line,
            "%s may be a header, but does not match the fields of the rows; write one name for each field, or list the roles in the order of the columns, as in --columns %s"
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

  private static boolean namesOtherOrder(HeadLine line, List<ColumnRole> roles) {
    String text = FILLER.matcher(line.text()).replaceAll(roles.contains(SOURCE) ? " " : " $2 ");
    List<String> words = WORD.matcher(text).results().map(match -> match.group()).toList();
    List<ColumnRole> named = ColumnNames.findRoles(words);
    if (!roles.contains(SOURCE)) {
      return roles.equals(List.of(EDGE_ID, WEIGHT))
          && Collections.indexOfSubList(named, roles.reversed()) >= 0;
    }
    int source = named.indexOf(SOURCE);
    int target = named.indexOf(TARGET);
    // A sentence has "from A to B" or "to source"; a header has only a weight between the two.
    if (source < 0
        || target < 0
        || PREPOSITION.matcher(words.get(source)).matches()
            != PREPOSITION.matcher(words.get(target)).matches()
        || !named.subList(Math.min(source, target) + 1, Math.max(source, target)).stream()
            .allMatch(WEIGHT::equals)) {
      return false;
    }
    // In "origin-destination matrix" the endpoints are one word of prose, not two column names.
    boolean hasWeightLast =
        named.contains(WEIGHT)
            ? named.indexOf(WEIGHT) > target
            : text.contains(words.get(source) + "-" + words.get(target));
    if (source == roles.indexOf(SOURCE)) {
      return target != roles.indexOf(TARGET);
    }
    // Further words lead, as in "each line has source target weight".
    boolean hasDefaultOrder = Collections.indexOfSubList(roles, List.of(SOURCE, TARGET)) == 0;
    return !hasDefaultOrder || target != source + 1 || (roles.contains(WEIGHT) && !hasWeightLast);
  }
}
