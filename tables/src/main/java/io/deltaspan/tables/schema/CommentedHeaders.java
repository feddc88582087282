package io.deltaspan.tables.schema;

import io.deltaspan.tables.values.InvalidRowException;
import io.deltaspan.tables.values.Lines;
import io.deltaspan.tables.values.Separator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The comments above {@code firstRow} that have one name per column, as NumPy and SNAP write their
 * header. Any other comment is prose.
 */
record CommentedHeaders(FileHead head, ColumnResolver columns, HeadRecord firstRow) {
  private static final Pattern LABEL =
      Pattern.compile("(?i)^\\s*(columns?|fields?|format|header)\\s*[:=]");
  private static final Pattern SENTENCE = Pattern.compile(".*[,;] .*\\w \\w.*|.*\\w \\w.*[,;] .*");
  private static final Pattern SPACE_BEFORE_UNIT = Pattern.compile("(?<=\\w) +(?=[(\\[])");
  private static final Pattern UNIT = Pattern.compile("(?<=\\w) *(\\([^)]*\\)|\\[[^]]*])");

  /** Returns the readings of {@code line}, by any separator, with a name per field of a row. */
  static Stream<HeadRecord> splitNames(HeadLine line, HeadRecord row) {
    String text = LABEL.matcher(Lines.stripCommentPrefix(line.text())).replaceFirst("");
    return Stream.of(text, SPACE_BEFORE_UNIT.matcher(text).replaceAll(""))
        .flatMap(
            each ->
                Separator.DETECTABLE.stream()
                    .map(
                        separator ->
                            new HeadRecord(line, separator, separator.splitLeniently(each))))
        .filter(
            names ->
                names.countColumns() >= row.countColumns()
                    && names.countColumns() <= row.fields().size()
                    && names.countNumbers() == 0
                    && names.fields().stream().noneMatch(name -> (name + " ").contains(": ")));
  }

  /** Spaces separate names only in a file that has white space between its fields. */
  static boolean separatesNames(HeadRecord names, HeadRecord row) {
    return names.separator() != Separator.WHITESPACE
        || row.separator() == Separator.WHITESPACE
        || row.separator() == Separator.TAB;
  }

  static String describeMismatch(HeadLine line, ColumnResolver columns, List<ColumnRole> roles) {
    return "%s may be a header, but does not match the columns that the rows would have; write a header with one name for each field, or list the roles in the order of the columns, as in %s %s"
        .formatted(
            InvalidRowException.quoteText(line.text()),
            columns.getOption().getName(),
            columns.getKind().formatOrder(roles));
  }

  /** Returns the last comment whose names give the required roles. */
  Optional<HeadRecord> findHeader() {
    return streamNames()
        .filter(
            names ->
                columns.recognizesHeader(names, false)
                    || (columns.isWeightOptional() && ColumnNames.namesEndpoints(names.fields())))
        .findFirst();
  }

  /** Throws if a comment has names that contradict, or put in doubt, the roles by position. */
  void refuseMisplacedNames(List<ColumnRole> roles) {
    Optional<HeadRecord> header =
        streamNames()
            .filter(names -> separatesNames(names, firstRow))
            .filter(
                names ->
                    hasUnknownPairNames(names)
                        || IntStream.range(0, roles.size())
                            .anyMatch(index -> isMisplaced(names, index, roles)))
            .findFirst();
    if (header.isPresent()) {
      throw head.createError(
          header.get().line(), describeMismatch(header.get().line(), columns, roles));
    }
  }

  /**
   * Names such as store,warehouse leave open which is the job's source, as they do in a header. A
   * sentence has spaces both after its commas and between its words.
   */
  private boolean hasUnknownPairNames(HeadRecord names) {
    String text = Lines.stripCommentPrefix(names.line().text()).strip();
    return List.of(TableKind.PAIRS, TableKind.DEMANDS).contains(columns.getKind())
        && names.separator() != Separator.WHITESPACE
        && !SENTENCE.matcher(LABEL.matcher(text).replaceFirst("").strip()).matches()
        && names.fields().stream()
            .limit(2)
            .allMatch(name -> name.length() > 1 && columns.findRole(name) == ColumnRole.IGNORED);
  }

  /** In "Distance in km", the weight's column has a weight's name too. */
  private boolean isMisplaced(HeadRecord names, int index, List<ColumnRole> roles) {
    String name = names.getField(index);
    String bareName = UNIT.matcher(name).replaceAll("");
    ColumnRole meaning = columns.findRole(bareName);
    int ownIndex = roles.indexOf(meaning);
    boolean isRepeated =
        meaning != ColumnRole.IGNORED
            && ownIndex >= 0
            && ownIndex != index
            && columns.findRole(names.getField(ownIndex)) == meaning;
    return !isRepeated
        && columns.contradictsRole(
            columns.findRole(name) == ColumnRole.IGNORED ? bareName : name, roles.get(index));
  }

  private Stream<HeadRecord> streamNames() {
    return head.getLines().subList(0, firstRow.line().index()).reversed().stream()
        .filter(line -> Lines.isComment(line.text()))
        .flatMap(line -> splitNames(line, firstRow));
  }
}
