package io.deltaspan.tables.edges;

import io.deltaspan.tables.edges.RowNames.Finding;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the header and the first row of a list of ids. Unlike an edge list it may have one column
 * and no number, so only the snapshot's id type tells a title from an id.
 */
record ListDetector(FileHead head, @Nullable String idColumn, BooleanSupplier hasTextIds) {
  /** The normalized headers of one column that are not also plausible as a text id. */
  private static final Pattern CERTAIN_HEADER =
      Pattern.compile("vertex|node|depot|customer|source|target|.*ids?");

  /** An integer id, and after spaces a comment or another number. */
  private static final Pattern SPACED_ROW = Pattern.compile("[0-9]+ +[0-9#]");

  private static final Pattern COMMENTED_ROW = Pattern.compile(" *[0-9]+ +# ");

  TextTable detectTable() {
    for (HeadLine line : head.getLines()) {
      if (Lines.isAmbiguousComment(line.text()) && hasTextIds.getAsBoolean()) {
        throw head.createError(
            line, "the line may be a comment or a text id; remove it, or quote the id");
      }
    }
    TextTable table =
        findKnownStart().or(this::findUnknownHeader).orElseGet(() -> createColumn(List.of(), 0));
    Finding rowNames =
        table.getHeader().size() > 1 ? RowNames.inspectTable(table, List.of()) : Finding.ABSENT;
    if (rowNames == Finding.AMBIGUOUS
        && table.sampleColumn(0).getFirst().equals("1")
        && table.sampleColumn(1).stream().allMatch(value -> value.matches("-?[0-9]+"))) {
      throw new InvalidRowException(
          RowNames.describeMismatch(table) + "; write a name for every field in the header");
    }
    return rowNames == Finding.PRESENT ? table.addRowNames() : table;
  }

  /** Finds a header with a known name, or the first integer id. */
  private Optional<TextTable> findKnownStart() {
    List<HeadLine> content = head.getContent();
    for (int i = 0; i < content.size(); i++) {
      HeadLine line = content.get(i);
      Optional<TextTable> rowNames = i == 0 ? findRowNames(line) : Optional.empty();
      if (rowNames.isPresent()) {
        return rowNames;
      }
      TextTable table = splitAsHeader(i);
      List<String> fields = table.getHeader();
      boolean isSingle = fields.stream().skip(1).allMatch(String::isEmpty);
      boolean isKnown = fields.stream().anyMatch(this::isIdName);
      boolean isNumber = fields.stream().limit(1).anyMatch(NumberParser::isNumeric);
      if (i > 0 && (isKnown ? fields.size() == 1 : isNumber) && hasTextIds.getAsBoolean()) {
        // The lines above are ids rather than titles, and this one may be an id such as DST.
        break;
      }
      if (isSingle && !isNumber && i + 1 < content.size() && isHeaderOfSeveralColumns(i + 1)) {
        continue;
      }
      if (isKnown && isSingle) {
        if (mayBeTextId(fields.getFirst()) && hasTextIds.getAsBoolean()) {
          throw head.createError(
              line,
              "the line may be a header or a text id; start the list with the header 'vertex', above the id or instead of the header");
        }
        return Optional.of(createColumn(fields.subList(0, 1), line.index() + 1));
      }
      if (isKnown) {
        return Optional.of(table);
      }
      // The header of an index column is empty.
      if (fields.size() > 1 && fields.getFirst().isEmpty() && i == 0) {
        return Optional.of(findIndentedColumn(line, table).orElse(table));
      }
      if (isNumber) {
        head.refuseIdsAbove(line);
        refuseOtherName(content.subList(0, i), isSingle);
        // Words above the first number are a header; a line with a digit may be a mistyped id.
        boolean wordsAbove =
            content.subList(0, i).stream()
                .noneMatch(above -> above.text().matches("\\S*[0-9]\\S*"));
        // A line without a letter or a digit, such as *, may be a text id.
        boolean mayHaveIdsAbove =
            head.getLines().subList(0, line.index()).stream()
                    .anyMatch(above -> !above.text().isBlank() && !Lines.isComment(above.text()))
                && hasTextIds.getAsBoolean();
        return isSingle
            ? Optional.of(
                createColumn(
                    List.of(),
                    wordsAbove && !mayHaveIdsAbove
                        ? findFirstRowIndex(content.subList(0, i), line)
                        : 0))
            : Optional.empty();
      }
    }
    return Optional.empty();
  }

  /** Below a name such as osmid, a line is no title but a row, even if it is no valid id. */
  private int findFirstRowIndex(List<HeadLine> titles, HeadLine firstNumber) {
    for (HeadLine title : titles.reversed()) {
      String text = title.text().strip();
      if (text.matches("\\S+") && ColumnNames.matchesName(ColumnNames.QUALIFIED_VERTEX, text)) {
        // psql and sqlite3 underline a header. A shorter line may mark a missing id.
        String next = head.getLines().get(title.index() + 1).text().strip();
        boolean isUnderline = next.matches("[-=]+") && next.length() >= text.length();
        return title.index() + (isUnderline ? 2 : 1);
      }
    }
    return firstNumber.index();
  }

  /** Finds ids that start at {@code line} after empty columns, which are no index. */
  private Optional<TextTable> findIndentedColumn(HeadLine line, TextTable table) {
    List<String> values = table.getHeader().stream().filter(field -> !field.isEmpty()).toList();
    if (values.size() != 1
        || !table.sampleColumn(0).isEmpty()
        // pandas writes an empty series so.
        || (table.getSample().isEmpty() && values.getFirst().equals("0"))
        || !(Lines.startsWithId(values.getFirst()) || hasTextIds.getAsBoolean())) {
      return Optional.empty();
    }
    List<String> header =
        table.getHeader().stream().map(field -> field.isEmpty() ? "" : "vertex").toList();
    return Optional.of(new TextTable(head, table.getSeparator(), header, line.index()));
  }

  /** A single word directly above one column is its name, which the option must not contradict. */
  private void refuseOtherName(List<HeadLine> titles, boolean isSingle) {
    if (idColumn != null && isSingle && !titles.isEmpty()) {
      IdList.requireName(titles.getLast().text().strip(), idColumn);
    }
  }

  private boolean isHeaderOfSeveralColumns(int contentIndex) {
    List<String> fields = splitAsHeader(contentIndex).getHeader();
    return fields.stream().filter(name -> !name.isEmpty()).count() > 1
        && fields.stream().noneMatch(NumberParser::isNumeric);
  }

  /** Finds a table of R, whose quoted header does not show its separator if it has one name. */
  private Optional<TextTable> findRowNames(HeadLine line) {
    return Separator.DETECTABLE.stream()
        .filter(_ -> line.startsWithQuote())
        .map(separator -> createTable(line, separator))
        .filter(
            table ->
                RowNames.arePossible(table)
                    && table.sampleColumn(0).stream().allMatch(NumberParser::isNumeric)
                    && !table.sampleColumn(table.getHeader().size()).isEmpty()
                    && table.getSample().getFirst().line().startsWithQuote())
        .findFirst()
        .map(TextTable::addRowNames);
  }

  /** Finds a line of several words above a row of as many fields. */
  private Optional<TextTable> findUnknownHeader() {
    return IntStream.range(0, head.getContent().size())
        .takeWhile(i -> splitAsHeader(i).getHeader().stream().noneMatch(NumberParser::isNumeric))
        .filter(this::isHeaderOfSeveralColumns)
        .mapToObj(this::splitAsHeader)
        .filter(table -> hasShape(table) || RowNames.arePossible(table))
        .findFirst();
  }

  /** Spaces separate names only if they are quoted or above integer ids, as in "id name". */
  private TextTable splitAsHeader(int contentIndex) {
    HeadLine line = head.getContent().get(contentIndex);
    Separator separator = findDelimiter(line).orElse(Separator.WHITESPACE);
    TextTable table = createTable(line, separator);
    if (separator != Separator.WHITESPACE
        || table.getHeader().size() == 1
        || (table.getHeader().stream().allMatch(NumberParser::isNumeric)
            && !hasTextIds.getAsBoolean())
        || (hasShape(table)
            && (line.startsWithQuote()
                || (table.getSample().getFirst().fields().stream().anyMatch(NumberParser::isNumeric)
                    && !hasTextIds.getAsBoolean())))) {
      return table;
    }
    return createTable(line, Separator.COMMA);
  }

  /** Returns a table of one column, whose integer ids may be followed by a comment. */
  private TextTable createColumn(List<String> header, int firstLineIndex) {
    List<HeadLine> rows = head.getLines().subList(firstLineIndex, head.getLines().size());
    Separator separator =
        rows.stream().anyMatch(row -> SPACED_ROW.matcher(row.text()).lookingAt())
                && !hasTextIds.getAsBoolean()
            ? Separator.WHITESPACE
            : head.getContent().stream()
                .filter(row -> row.index() >= firstLineIndex)
                .flatMap(row -> findDelimiter(row).stream())
                .findFirst()
                .orElse(Separator.COMMA);
    return new TextTable(head, separator, header, firstLineIndex);
  }

  private TextTable createTable(HeadLine header, Separator separator) {
    return new TextTable(
        head, separator, separator.splitLeniently(header.text()), header.index() + 1);
  }

  private static boolean hasShape(TextTable table) {
    return !table.getSample().isEmpty()
        && table.getSample().getFirst().fields().size() == table.getHeader().size();
  }

  private Optional<Separator> findDelimiter(HeadLine line) {
    if (COMMENTED_ROW.matcher(line.text()).lookingAt() && !hasTextIds.getAsBoolean()) {
      return Optional.empty();
    }
    String unquoted =
        line.startsWithQuote() ? line.text().replaceAll("\"[^\"]*\"", "") : line.text();
    return Separator.DETECTABLE.stream()
        .filter(
            separator ->
                separator != Separator.WHITESPACE
                    && unquoted.indexOf(separator.getCharacter()) >= 0)
        .findFirst();
  }

  private boolean isIdName(String name) {
    return IdList.isIdName(name, idColumn);
  }

  /** ID in capitals is also the code of a country and of a state. */
  private boolean mayBeTextId(String name) {
    return !isNamedByOption(name)
        && (name.matches("IDS?") || !ColumnNames.matchesName(CERTAIN_HEADER, name));
  }

  private boolean isNamedByOption(String name) {
    return idColumn != null && !ColumnNames.findColumns(List.of(name), idColumn).isEmpty();
  }
}
