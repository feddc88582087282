package io.deltaspan.tables.schema;

import static io.deltaspan.tables.values.InvalidRowException.quoteText;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.tables.values.InvalidRowException;
import io.deltaspan.tables.values.Lines;
import io.deltaspan.tables.values.NullMarkers;
import io.deltaspan.tables.values.NumberParser;
import io.deltaspan.tables.values.Separator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the separator, the header and the first row of a table, by the rules of docs/input.md. It
 * skips no record that could be a row: such a record is left to the parser, or is an error.
 */
final class TableDetector {
  /** What psql and sqlite3 print below the header of a list. */
  private static final Pattern UNDERLINE = Pattern.compile("\\s*[-=]{3,}\\s*");

  record ResolvedTable(TextTable table, TableRoles columns) {}

  private final FileHead head;
  private final ColumnResolver columns;
  private final TableKind kind;
  private final ColumnOption option;

  TableDetector(FileHead head, ColumnResolver columns) {
    this.head = head;
    this.columns = columns;
    kind = columns.getKind();
    option = columns.getOption();
  }

  /**
   * @param firstPart the layout of the input's first file, whose header this one may lack
   */
  ResolvedTable detectTable(@Nullable FileLayout firstPart) {
    Optional<HeadRecord> header = findKnownHeader(0);
    if (header.isPresent()) {
      return startBelowKnownHeader(header.get());
    }
    Separator separator = selectSeparator(0);
    List<HeadRecord> records = listRecords(0, separator);
    if (records.isEmpty()) {
      return resolveWithoutRecords(separator, firstPart);
    }
    return Optional.ofNullable(firstPart)
        .flatMap(this::continueTable)
        .orElseGet(() -> startWithoutKnownHeader(records));
  }

  /** Finds a record that names the required columns. A plural such as Depots is a title. */
  Optional<HeadRecord> findCertainHeader() {
    return findRecord(
        0,
        record ->
            columns.recognizesHeader(record, isFirst(record))
                && (record.countValues() > 1
                    || !ColumnNames.matchesName(ColumnNames.PLURAL, record.line().text())));
  }

  /** Returns a note on the last line that the user skips although it fits the rows below it. */
  Optional<InputNote> findSkippedRow(ResolvedTable resolved) {
    List<ColumnRole> roles = resolved.columns().roles();
    Optional<HeadRecord> firstRow = resolved.table().getFirstRows().stream().findFirst();
    long minIntegerCount = firstRow.map(row -> countIntegerIds(row, roles)).orElse(0L);
    return head.getSkippedLines().reversed().stream()
        .filter(HeadLine::hasContent)
        .map(
            line ->
                firstRow
                    .map(row -> HeadRecord.split(line, row.separator()))
                    .orElseGet(() -> HeadRecord.splitBest(line)))
        .filter(
            record ->
                (fitsRoles(record, roles) && countIntegerIds(record, roles) >= minIntegerCount)
                    // An edge whose weight is missing or mistyped is still no title.
                    || (record.fields().size() == roles.size()
                        && countIntegerIds(record, roles) > 1))
        .map(record -> InputNote.create(InputNote.Kind.SKIPPED_ROW, record.line()))
        .findFirst();
  }

  /** If the first column is ignored, lines that all start with a comment mark may be rows. */
  private ResolvedTable resolveWithoutRecords(Separator separator, @Nullable FileLayout firstPart) {
    int lineIndex = head.getSkippedLineCount();
    Optional<HeadLine> markedLine =
        head.getLines().reversed().stream()
            .filter(line -> Lines.isComment(line.text()))
            .findFirst();
    if (markedLine.isPresent()
        && option.listsRoles()
        && option.getOrderedRoles().getFirst() == ColumnRole.IGNORED) {
      return new ResolvedTable(
          new TextTable(
              head, HeadRecord.splitBest(markedLine.get()).separator(), List.of(), lineIndex),
          new TableRoles(option.getOrderedRoles(), Map.of()));
    }
    if (markedLine.isPresent()
        && firstPart != null
        && firstPart.dialect() == FileLayout.Dialect.EDGE_LIST
        && firstPart.roles().getFirst() == ColumnRole.IGNORED) {
      return new ResolvedTable(
          new TextTable(head, firstPart.separator(), firstPart.header(), lineIndex),
          new TableRoles(firstPart.roles(), firstPart.declinedRoles()));
    }
    return new ResolvedTable(
        new TextTable(head, separator, List.of(), lineIndex),
        new TableRoles(kind.defaultRoles(), Map.of()));
  }

  private List<HeadRecord> listRecords(int firstLineIndex, Separator separator) {
    return head.streamRecords(firstLineIndex, separator)
        .limit(FileHead.MAX_PREAMBLE_LINE_COUNT)
        .toList();
  }

  /** Returns the separator of the first row of numbers, or else of most lines. */
  private Separator selectSeparator(int firstLineIndex) {
    List<Separator> votes = new ArrayList<>();
    for (HeadLine line : head.getContent()) {
      if (line.index() >= firstLineIndex) {
        HeadRecord record = HeadRecord.splitBest(line);
        if (record.isNumericRow() && columns.splitsRecord(record)) {
          return record.separator();
        }
        // A sentence above a list does not show its separator, but a remark after an id does.
        boolean isProse =
            kind.isList()
                && record.separator() == Separator.WHITESPACE
                && record.countNumbers() == 0;
        if (!isProse
            && columns.splitsRecord(record)
            && !record.fields().equals(List.of(line.text().strip()))) {
          votes.addFirst(record.separator());
        }
      }
    }
    return votes.stream()
        .max(Comparator.comparingInt(separator -> Collections.frequency(votes, separator)))
        .orElse(Separator.COMMA);
  }

  /** Finds the first record that names all required columns, or else the endpoints. */
  private Optional<HeadRecord> findKnownHeader(int firstLineIndex) {
    Optional<HeadRecord> header =
        findRecord(firstLineIndex, record -> columns.recognizesHeader(record, isFirst(record)))
            .or(() -> findRecord(firstLineIndex, this::namesOnlyEndpoints));
    // A title such as Depots is also a name, so a header directly below it takes precedence.
    return header
        .filter(record -> record.countValues() == 1)
        .map(record -> head.findNextLineIndex(record.line()))
        .flatMap(
            index ->
                findKnownHeader(index)
                    .filter(next -> isFirstFrom(index, next))
                    .filter(next -> next.countValues() > 1 || !columns.hasTextIds()))
        .or(() -> header);
  }

  /** Under listed roles, a record such as start,end below another is a row of text ids. */
  private boolean namesOnlyEndpoints(HeadRecord record) {
    return kind.hasRole(ColumnRole.TARGET)
        && record.countNumbers() == 0
        && ColumnNames.namesEndpoints(record.fields())
        && record.fields().stream().noneMatch(name -> !name.isEmpty() && NullMarkers.isNull(name))
        && (!option.listsRoles()
            || listRecords(0, record.separator()).stream()
                .filter(above -> above.line().index() < record.line().index())
                .allMatch(above -> above.countValues() != record.countValues()));
  }

  private boolean isFirst(HeadRecord record) {
    return isFirstFrom(0, record);
  }

  private boolean isFirstFrom(int firstLineIndex, HeadRecord record) {
    return head.getLines().subList(firstLineIndex, record.line().index()).stream()
        .noneMatch(HeadLine::hasContent);
  }

  /** Of the separators that make the same record a header, that with the most names wins. */
  private Optional<HeadRecord> findRecord(int firstLineIndex, Predicate<HeadRecord> isHeader) {
    HeadRecord first = null;
    for (Separator separator : Separator.DETECTABLE) {
      int lastIndex = first == null ? Integer.MAX_VALUE : first.line().index();
      HeadRecord found =
          head.streamPossibleHeaders(firstLineIndex, separator)
              .limit(FileHead.MAX_PREAMBLE_LINE_COUNT)
              .takeWhile(record -> record.line().index() <= lastIndex)
              .filter(record -> isHeader.test(record) && hasHeaderShape(record))
              .findFirst()
              .orElse(null);
      if (found != null
          && (first == null
              || found.line().index() < lastIndex
              || (first.fields().size() == 1 && found.fields().size() > 1))) {
        first = found;
      }
    }
    return Optional.ofNullable(first);
  }

  /** A sentence can contain "from" and "to", so between spaces the rows must match the names. */
  private boolean hasHeaderShape(HeadRecord header) {
    int nameCount = header.fields().size();
    if (Lines.isComment(header.line().text())) {
      // Above rows with a field less, the mark starts a commented header.
      return head.streamRecords(head.findNextLineIndex(header.line()), header.separator())
          .limit(1)
          .allMatch(row -> row.fields().size() >= header.countColumns());
    }
    if (nameCount == 1) {
      return Separator.DETECTABLE.stream()
          .filter(other -> other != Separator.WHITESPACE)
          .allMatch(other -> other.splitLeniently(header.line().text()).size() == 1);
    }
    return header.separator() != Separator.WHITESPACE
        || head.streamRecords(head.findNextLineIndex(header.line()), Separator.WHITESPACE)
            .limit(1)
            .allMatch(
                row ->
                    columns.splitsRecord(header)
                        && (row.fields().size() == nameCount
                            || (row.fields().size() == nameCount + 1
                                && header.line().startsWithQuote())
                            || (!kind.isList()
                                && nameCount <= kind.defaultRoles().size()
                                && !ColumnNames.findRoles(header.fields())
                                    .contains(ColumnRole.IGNORED))));
  }

  private ResolvedTable startBelowKnownHeader(HeadRecord header) {
    Separator separator =
        header.fields().size() > 1
            ? header.separator()
            : selectSeparator(head.findNextLineIndex(header.line()));
    // Between spaces, a sentence such as "Distances from A to B" has the names of endpoints too.
    ResolvedTable resolved =
        separator == Separator.WHITESPACE
            ? resolvePossibleTitle(header, separator)
            : head.locateErrors(header.line(), () -> resolveHeader(header, separator));
    refuseMarkedEdgeIds(resolved);
    List<HeadRecord> titles =
        listRecords(0, separator).stream()
            .takeWhile(record -> record.line().index() < header.line().index())
            .toList();
    List<ColumnRole> roles = resolved.columns().roles();
    boolean hasIntegerIds =
        resolved.table().getFirstRows().stream()
            .limit(1)
            .anyMatch(row -> countIntegerIds(row, roles) == kind.listKeyRoles().size());
    for (HeadRecord title : titles) {
      boolean isText = countIntegerIds(title, roles) == 0;
      HeadRecord best = HeadRecord.splitBest(title.line());
      if ((kind.isList() && roles.size() == 1 && Lines.startsWithId(title.line().text()))
          || (best.countNumbers() == best.countValues()
              && best.countValues()
                  >= Math.max(kind.defaultRoles().size(), kind.needsHeader() ? 2 : 1))
          || hasCoordinates(title, resolved.table())
          || (fitsRoles(title, roles)
              && !(isText && (hasIntegerIds || title.countValues() == 1)))) {
        throw createSkipError(
            title,
            "the line may be a title or a row; move the header of line %d above it"
                .formatted(header.line().index() + 1),
            header);
      }
    }
    noteTitles(titles);
    return resolved;
  }

  private boolean hasCoordinates(HeadRecord record, TextTable table) {
    return kind.hasCoordinates()
        && Arrays.stream(columns.getValues().attributes().findColumns(table.getHeader()))
            .allMatch(index -> NumberParser.isNumeric(record.getField(index)));
  }

  /** Without a first value, edge ids such as #1 would turn all rows into comments. */
  private void refuseMarkedEdgeIds(ResolvedTable resolved) {
    TextTable table = resolved.table();
    List<ColumnRole> roles = resolved.columns().roles();
    if (!kind.equals(TableKind.EDGES)
        || !table.getFirstRows().isEmpty()
        || roles.getFirst() != ColumnRole.EDGE_ID
        || option.isOrdered()
        || option.isAssigned(ColumnRole.EDGE_ID)) {
      return;
    }
    for (HeadLine line :
        head.getLines().subList(table.getFirstLineIndex(), head.getLines().size())) {
      HeadLine unmarked = line.withText(Lines.stripCommentPrefix(line.text()));
      if (Lines.isAmbiguousComment(line.text())
          && fitsRoles(HeadRecord.split(unmarked, table.getSeparator()), roles)) {
        throw head.createError(
            line,
            "the line may be a comment or a row whose edge id is text; remove the line, or ignore the column with --columns edge_id=-");
      }
    }
  }

  private ResolvedTable resolveHeader(HeadRecord header, Separator separator) {
    int lineIndex = head.findNextLineIndex(header.line());
    if (kind.isList()
        && lineIndex < head.getLines().size()
        && UNDERLINE.matcher(head.getLines().get(lineIndex).text()).matches()) {
      lineIndex++;
    }
    TextTable table = new TextTable(head, separator, header.fields(), lineIndex);
    table = RowNames.arePresent(table, columns) ? table.addRowNames() : table;
    return new ResolvedTable(table, columns.resolveRoles(table));
  }

  /** Returns whether {@code record} has a value of the right type for each of {@code roles}. */
  private boolean fitsRoles(HeadRecord record, List<ColumnRole> roles) {
    return record.countColumns() <= roles.size()
        && IntStream.range(0, roles.size())
            .allMatch(
                index -> {
                  String value = record.getField(index);
                  return switch (roles.get(index)) {
                    case SOURCE, TARGET -> !value.isEmpty();
                    case EDGE_ID -> NumberParser.isNumeric(value);
                    case WEIGHT ->
                        NumberParser.isNumeric(value)
                            || (index < record.fields().size()
                                && NullMarkers.isNull(value)
                                && (columns.allowsMissingWeights()
                                    || roles.contains(ColumnRole.REVERSE_WEIGHT)));
                    default -> true;
                  };
                });
  }

  private long countIntegerIds(HeadRecord record, List<ColumnRole> roles) {
    return kind.listKeyRoles().stream()
        .map(roles::indexOf)
        .filter(index -> index >= 0 && NumberParser.isNumeric(record.getField(index)))
        .count();
  }

  /** Gives the header of the first file to a part that starts with a row of it, as after split. */
  private Optional<ResolvedTable> continueTable(FileLayout firstPart) {
    List<String> header = firstPart.header();
    if (firstPart.dialect() != FileLayout.Dialect.EDGE_LIST
        || header.isEmpty()
        || option.listsRoles()) {
      return Optional.empty();
    }
    TextTable table =
        new TextTable(head, firstPart.separator(), header, head.getSkippedLineCount());
    Optional<HeadRecord> firstRow =
        table.getFirstRows().stream()
            .findFirst()
            .filter(
                row -> row.fields().size() >= header.size() && row.countColumns() <= header.size())
            .filter(row -> row.countNumbers() > 0 || fitsRoles(row, firstPart.roles()))
            .filter(row -> new CommentedHeaders(head, columns, row).findHeader().isEmpty());
    firstRow.ifPresent(row -> addNote(InputNote.Kind.INHERITED_HEADER, row));
    return firstRow.map(
        _ ->
            new ResolvedTable(table, new TableRoles(firstPart.roles(), firstPart.declinedRoles())));
  }

  private ResolvedTable startWithoutKnownHeader(List<HeadRecord> records) {
    int rowIndex = findFirstRow(records);
    HeadRecord firstRow = records.get(rowIndex);
    List<HeadRecord> titles = records.subList(0, rowIndex);
    if (kind.isList() && firstRow.countValues() == 1 && rowIndex > 1) {
      throw createSkipError(
          titles.get(1),
          "the line may be a title or a row; write a header with a known name above the ids",
          firstRow);
    }
    for (int index = rowIndex - 1; index >= 0; index--) {
      Optional<HeadRecord> header = splitNames(titles.get(index), firstRow);
      if (header.isPresent()) {
        noteTitles(titles.subList(0, index));
        return startBelowUnknownHeader(header.get(), firstRow.separator());
      }
    }
    noteTitles(titles);
    CommentedHeaders comments = new CommentedHeaders(head, columns, firstRow);
    Optional<HeadRecord> comment = comments.findHeader();
    if (comment.isPresent()) {
      return head.locateErrors(
          comment.get().line(), () -> resolveHeader(comment.get(), firstRow.separator()));
    }
    if (isUnknownHeader(records.subList(rowIndex, records.size()))) {
      return startBelowUnknownHeader(firstRow, firstRow.separator());
    }
    int lineIndex =
        titles.isEmpty()
            ? head.getSkippedLineCount()
            : head.findNextLineIndex(titles.getLast().line());
    ResolvedTable resolved = startAtRow(records.subList(rowIndex, records.size()), lineIndex);
    if (!option.isOrdered()) {
      comments.refuseMisplacedNames(resolved.columns().roles());
      titles.forEach(
          title -> refuseNamesBetweenSpaces(title, firstRow, resolved.columns().roles()));
    }
    return resolved;
  }

  /** Returns the index of the first of {@code records} that is no title. */
  private int findFirstRow(List<HeadRecord> records) {
    int keyCount = kind.listKeyRoles().size();
    List<Long> idCounts =
        records.stream()
            .map(record -> countIntegerIds(record, columns.guessRoles(record)))
            .toList();
    int integerIndex = idCounts.indexOf((long) keyCount);
    if (integerIndex > 0
        && !columns.hasTextIds()
        && idCounts.stream().skip(integerIndex).allMatch(count -> count % keyCount == 0)
        && areTitles(records.subList(0, integerIndex), records.get(integerIndex))) {
      return integerIndex;
    }
    HeadRecord last = records.getLast();
    return kind.isList() && last.countValues() == 1
        ? 0
        : (int)
            records.stream()
                .limit(records.size() - 1)
                .takeWhile(record -> record.countValues() == 1 && !resemblesRow(record, last))
                .count();
  }

  /** Returns whether none of {@code records} can be a row of the table of integer ids below. */
  private boolean areTitles(List<HeadRecord> records, HeadRecord firstRow) {
    List<ColumnRole> roles = columns.guessRoles(firstRow);
    // Without a number in any role, a header fits the roles as well as a row of text ids does.
    int maxFittingCount =
        kind.isList() ? records.size() : roles.contains(ColumnRole.WEIGHT) ? 0 : 1;
    return records.stream().filter(record -> fitsRoles(record, roles)).count() <= maxFittingCount
        && records.stream()
            .allMatch(
                record ->
                    !resemblesRow(record, firstRow)
                        && !NumberParser.isNumeric(record.getField(0))
                        && (record.countNumbers() == 0
                            || record.fields().size() != firstRow.fields().size()));
  }

  /** Returns whether {@code record} is a row like {@code row}, but mistyped. */
  private boolean resemblesRow(HeadRecord record, HeadRecord row) {
    HeadRecord best = HeadRecord.splitBest(record.line());
    String text = record.line().text();
    return 2 * best.countNumbers() > best.countValues()
        || (kind.isList() && (Lines.startsWithId(text) || text.matches("\\s*[0-9]\\S*\\s*")))
        || (best.separator() != Separator.WHITESPACE
            && best.separator() != record.separator()
            && best.countNumbers() > 0
            && best.countValues() == row.countValues());
  }

  /** Returns {@code title} as a header, if it has one name per column of {@code firstRow}. */
  private Optional<HeadRecord> splitNames(HeadRecord title, HeadRecord firstRow) {
    if (title.countNumbers() > 0 || !title.line().hasContent()) {
      return Optional.empty();
    }
    if (kind.isList() && firstRow.countValues() == 1) {
      String name =
          title.fields().stream().filter(field -> !field.isEmpty()).findFirst().orElseThrow();
      return Optional.of(title)
          .filter(_ -> title.countValues() == 1 && columns.mayNameSingleColumn(name));
    }
    int nameCount = title.fields().size();
    boolean omitsRowNames =
        nameCount + 1 == firstRow.fields().size()
            && option
                .getRowNames()
                .orElse(title.line().startsWithQuote() && firstRow.line().startsWithQuote());
    boolean isDelimited =
        title.separator() != Separator.WHITESPACE
            && title.countValues() > 1
            && nameCount >= firstRow.countColumns();
    return omitsRowNames || isDelimited
        ? Optional.of(title)
        : CommentedHeaders.splitNames(title.line(), firstRow)
            .filter(names -> CommentedHeaders.separatesNames(names, firstRow))
            .findFirst();
  }

  /** Mostly, only a number shows that a record is a row. */
  private boolean isUnknownHeader(List<HeadRecord> records) {
    HeadRecord first = records.getFirst();
    if (!kind.isList()) {
      return first.countNumbers() == 0 && !columns.mayBeTextRow(first);
    }
    // pandas writes no name above its index, and 0 above an unnamed series.
    boolean hasIndex =
        first.getField(0).isEmpty()
            && (records.size() == 1
                ? first.fields().equals(List.of("", "0"))
                : !records.get(1).getField(0).isEmpty());
    return hasIndex || (first.countNumbers() == 0 && first.countValues() > 1);
  }

  private ResolvedTable startBelowUnknownHeader(HeadRecord header, Separator separator) {
    if (option.isOrdered()) {
      addNote(InputNote.Kind.UNUSED_HEADER, header);
    }
    return resolvePossibleTitle(header, separator);
  }

  private ResolvedTable resolvePossibleTitle(HeadRecord header, Separator separator) {
    try {
      return resolveHeader(header, separator);
    } catch (InvalidRowException e) {
      throw head.createError(
          header.line(),
          e.getMessage()
              + "; if the line is a title, pass --skip-lines "
              + head.findNextLineIndex(header.line())
              + (kind == TableKind.PAIRS
                      && header.countNumbers() == 0
                      && !option.isOrdered()
                      && columns.hasTextIds()
                  ? "; if it is a row, add the header source,vertex"
                  : ""));
    }
  }

  private ResolvedTable startAtRow(List<HeadRecord> rows, int lineIndex) {
    HeadRecord firstRow = rows.getFirst();
    TextTable table = new TextTable(head, firstRow.separator(), List.of(), lineIndex);
    if (kind.hasRole(ColumnRole.TARGET)) {
      UnsupportedFormats.refuseMetis(head);
      if (firstRow.countNumbers() == 0) {
        addNote(InputNote.Kind.TEXT_ROW, firstRow);
      }
    }
    if (head.getSkippedLineCount() == 0
        && head.getLines().stream()
            .limit(firstRow.line().index())
            .allMatch(line -> line.text().isBlank())) {
      refuseDefaultHeader(firstRow, rows.size() > 1);
    }
    try {
      return new ResolvedTable(table, columns.resolveRoles(table));
    } catch (InvalidRowException e) {
      Optional<String> quoting = firstRow.separator().explainSingleQuotes(firstRow.line().text());
      if (quoting.isPresent()) {
        throw head.createError(firstRow.line(), quoting.get());
      }
      int columnCount = firstRow.countColumns();
      throw rows.stream()
          .filter(row -> row.countColumns() != columnCount)
          .findFirst()
          .filter(row -> row.countColumns() == rows.getLast().countColumns())
          .map(row -> createSkipError(firstRow, e.getMessage(), row))
          .orElseGet(() -> head.createError(firstRow.line(), e.getMessage()));
    }
  }

  /** pandas names unnamed columns 0, 1, 2 and so on, after the empty name of an index. */
  private void refuseDefaultHeader(HeadRecord row, boolean hasRowsBelow) {
    List<String> names = row.fields().stream().dropWhile(String::isEmpty).toList();
    boolean hasIndex = row.getField(0).isEmpty();
    if ((option.isOrdered() && !hasIndex)
        || !IntStream.range(0, names.size())
            .allMatch(i -> names.get(i).equals(Integer.toString(i)))) {
      return;
    }
    if (kind.equals(TableKind.EDGE_IDS) && names.size() == 1) {
      throw head.createError(
          row.line(),
          "'0' may be an edge id or the default header of pandas; if it is the header, pass --skip-lines 1, or else add the header 'edge_id' above it");
    }
    if (!kind.isList() && !kind.needsHeader() && names.size() > 1 && hasRowsBelow) {
      List<String> roles =
          kind.defaultRoles().stream().limit(names.size()).map(kind::getLabel).toList();
      throw head.createError(
          row.line(),
          "%s may be a row or the default header of pandas; if it is a header, pass --skip-lines 1 or name the columns, as in %s %s%s"
              .formatted(
                  quoteText(row.line().text()),
                  option.getName(),
                  String.join(
                      ",",
                      IntStream.range(0, roles.size())
                          .mapToObj(i -> roles.get(i) + "=" + i)
                          .toList()),
                  hasIndex
                      ? ""
                      : "; if it is a row, list the roles in order, as in %s %s"
                          .formatted(option.getName(), String.join(",", roles))));
    }
  }

  /** Between spaces a name may have several words, so their count does not show a header. */
  private void refuseNamesBetweenSpaces(
      HeadRecord title, HeadRecord firstRow, List<ColumnRole> roles) {
    List<ColumnRole> named = ColumnNames.findRoles(title.fields());
    if (title.separator() == Separator.WHITESPACE
        && roles.contains(ColumnRole.TARGET)
        && ColumnNames.namesEndpoints(title.fields())
        && kind.listKeyRoles().stream()
            .anyMatch(role -> named.indexOf(role) != roles.indexOf(role))) {
      throw createSkipError(
          title, CommentedHeaders.describeMismatch(title.line(), columns, roles), firstRow);
    }
  }

  private void noteTitles(List<HeadRecord> titles) {
    if (!titles.isEmpty()) {
      HeadLine first = titles.getFirst().line();
      head.getNotes()
          .add(
              new InputNote(
                  InputNote.Kind.TITLE,
                  first.index(),
                  head.findNextLineIndex(titles.getLast().line()) - first.index(),
                  first.text()));
    }
  }

  private void addNote(InputNote.Kind noteKind, HeadRecord record) {
    head.getNotes().add(InputNote.create(noteKind, record.line()));
  }

  private DeltaspanException createSkipError(HeadRecord record, String cause, HeadRecord start) {
    int lineIndex = start.line().index();
    return head.createError(
        record.line(),
        "%s; if the table starts at line %d, pass --skip-lines %d"
            .formatted(cause, lineIndex + 1, lineIndex));
  }
}
