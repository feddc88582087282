package io.deltaspan.tables.edges;

import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Judges by its first values whether a column of an unknown name may make rows one-way. */
record UnknownColumns(Table table) {

  /** Yes and no in common languages, and the codes of GIS tools for directions. */
  private static final Pattern FLAG =
      Pattern.compile(
          "(?iu)true|false|yes|no|ja|nein|nee|oui|non|s[ií]|sim|não|wahr|falsch|[tfynjb]|ft|tf|-?1|0");

  private static final Pattern NO_ARC = Pattern.compile("-[0-9.,]+|1000000([.,]0+)?");

  /**
   * The opposite direction in common languages, as in cost_retour. Other encodings lose umlauts.
   */
  private static final Pattern OPPOSITE =
      Pattern.compile(
          "return|retour|(zu)?r(ü|ue?)?ck(w(ä|ae)?rts|weg|richtung)?|gegen(richtung)?|terug"
              + "|vuelta|volta|ritorno|retorno|(in|re)vers[oa]");

  /** The longest addition to a name that is no word, as in b_cost and cost_21. */
  private static final int MAX_AFFIX_LENGTH = 2;

  /** The factor by which the two weights of most two-way rows differ at most. */
  private static final int MAX_REVERSE_RATIO = 2;

  boolean mayHoldDirections(int index) {
    return isUnknown(index)
        && mayBeDirections(
            table.getHeader().get(index),
            readValues(index).stream().filter(value -> !value.isEmpty()).toList());
  }

  static boolean mayBeDirections(String name, List<String> values) {
    Set<String> distinct = Set.copyOf(values);
    // One constant number, such as a count of 1, is no flag.
    return DirectionReader.areMixedDirections(values)
        || (!ColumnNames.matchesName(ColumnNames.OTHER_FLAG, name)
            && distinct.stream().allMatch(FLAG.asMatchPredicate())
            && (distinct.size() > 1 || !distinct.stream().allMatch(NumberParser::isNumeric)));
  }

  /**
   * A reverse weight has the weight's name with an affix, or a word for the opposite direction. Or
   * it mostly equals the weight without being a copy, or is mostly near it and marks missing arcs.
   * Under a name that says something else, it must both equal the weight and mark missing arcs.
   */
  boolean mayHoldReverseWeights(int index, int weightIndex) {
    if (!isUnknown(index)) {
      return false;
    }
    String name = ColumnRole.normalizeName(table.getHeader().get(index));
    String weightName = ColumnRole.normalizeName(table.getHeader().get(weightIndex));
    List<String> values = readValues(index);
    if (Stream.of(name, name.replace(weightName, "")).anyMatch(OPPOSITE.asMatchPredicate())
        && values.stream().anyMatch(NumberParser::isNumeric)) {
      return true;
    }
    if (values.isEmpty()
        || !values.stream().allMatch(value -> value.isEmpty() || NumberParser.isNumeric(value))) {
      return false;
    }
    boolean hasWeightName = weightName.length() > MAX_AFFIX_LENGTH && name.contains(weightName);
    if (hasWeightName && name.length() <= weightName.length() + MAX_AFFIX_LENGTH) {
      return true;
    }
    List<String> weights = readValues(weightIndex);
    if (values.equals(weights)) {
      return false;
    }
    List<Integer> arcRows =
        IntStream.range(0, Math.min(values.size(), weights.size()))
            .filter(row -> !values.get(row).isEmpty() && !NO_ARC.matcher(values.get(row)).matches())
            .boxed()
            .toList();
    long equalCount =
        arcRows.stream()
            .filter(row -> values.get(row).equals(weights.get(row)) && !values.get(row).equals("0"))
            .count();
    boolean isMostlyEqual = 2 * equalCount > arcRows.size();
    boolean isMostlyNear =
        2 * arcRows.stream().filter(row -> areNear(values.get(row), weights.get(row))).count()
            > arcRows.size();
    List<String> markers = values.stream().filter(NO_ARC.asMatchPredicate()).distinct().toList();
    return (!markers.isEmpty() && (hasWeightName || isMostlyEqual))
        || (!ColumnNames.matchesName(ColumnNames.OTHER_FLAG, name)
            && (isMostlyEqual || (markers.equals(List.of("-1")) && isMostlyNear)));
  }

  private static boolean areNear(String value, String weight) {
    try {
      double ratio =
          Double.parseDouble(value.replace(',', '.'))
              / Double.parseDouble(weight.replace(',', '.'));
      return ratio >= 1.0 / MAX_REVERSE_RATIO && ratio <= MAX_REVERSE_RATIO;
    } catch (NumberFormatException _) {
      return false;
    }
  }

  private boolean isUnknown(int index) {
    String name = table.getHeader().get(index);
    return ColumnNames.findRole(name) == ColumnRole.IGNORED
        && !ColumnNames.matchesName(ColumnNames.ROW_INDEX, name);
  }

  private List<String> readValues(int index) {
    return table.sampleRows(index).stream().map(DirectionReader::normalizeValue).toList();
  }
}
