package io.deltaspan.tables.schema;

import static io.deltaspan.tables.schema.FileLayout.UNDECLARED;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.tables.schema.FileLayout.Dialect;
import io.deltaspan.tables.text.ChunkParser;
import io.deltaspan.tables.values.InvalidRowException;
import io.deltaspan.tables.values.Lines;
import io.deltaspan.tables.values.NumberParser;
import io.deltaspan.tables.values.Separator;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Resolves the format and the columns of a text file from its head and the user's options. The
 * parsers follow the result, and decide nothing.
 *
 * @param skipLineCount the value of {@code --skip-lines}
 * @param isSkipShared whether that option applies to other files too, so that it spares this one if
 *     it would skip the header
 * @param ignoresFirstThruNode whether paths may pass through the zones of a TNTP network
 * @param firstPart the layout of the load's first file, whose header a later file may lack
 */
public record SchemaResolver(
    ColumnResolver columns,
    int skipLineCount,
    boolean isSkipShared,
    boolean ignoresFirstThruNode,
    @Nullable FileLayout firstPart) {
  /** The bytes at the start of a file that must include its header and first row. */
  public static final int HEAD_SIZE_BYTES = 256 << 10;

  /** Far beyond any cluster's memory, yet the bytes of so many vertices fit a long. */
  private static final int MAX_VERTEX_COUNT_DIGITS = 15;

  private static final Pattern DIMACS_COMMENT = Pattern.compile("(?s)\\s*[cC](\\s.*)?");
  private static final Pattern DIMACS_PROBLEM =
      Pattern.compile("(?i)\\s*p\\s+\\w+\\s+([0-9]+)\\s+([0-9]{1,18})\\s*");
  private static final Pattern DIMACS_ARC =
      Pattern.compile("(?i)\\s*a\\s+[-0-9]\\S*\\s+\\S+\\s+\\S+\\s*");
  private static final Pattern MATRIX_BANNER =
      Pattern.compile(
          "(?i)\\s*%%?MatrixMarket\\s+matrix\\s+coordinate\\s+(real|double|integer|pattern)\\s+(general|symmetric)\\s*");
  private static final Pattern POSSIBLE_BANNER =
      Pattern.compile("(?i)%matrixmarket|%\\W*matrix\\W*market\\s+matrix\\s+(coordinate|array)");
  private static final Pattern MATRIX_SIZE =
      Pattern.compile("\\s*([0-9]+)\\s+\\1\\s+([0-9]{1,18})\\s*");

  /** Creates the resolver of a file without further options. */
  public SchemaResolver(ColumnResolver columns) {
    this(columns, 0, false, false, null);
  }

  public SchemaResolver withFirstPart(FileLayout layout) {
    return new SchemaResolver(columns, skipLineCount, isSkipShared, ignoresFirstThruNode, layout);
  }

  /**
   * Detects the layout from the first {@link #HEAD_SIZE_BYTES} bytes of a file, or all if fewer.
   */
  public FileLayout detectLayout(String fileName, byte[] bytes) {
    boolean keepsHeader =
        isSkipShared
            && skipLineCount > 0
            && !columns.getOption().isOrdered()
            && (describesItself(fileName, bytes, skipLineCount)
                ? repeatsSkippedHeader(fileName, bytes)
                : describesItself(fileName, bytes, 0));
    if (keepsHeader) {
      return detectLayout(fileName, bytes, 0)
          .withNote(new InputNote(InputNote.Kind.KEPT_HEADER, 0, 0, ""));
    }
    FileLayout layout = detectLayout(fileName, bytes, skipLineCount);
    if (skipLineCount == 0
        || layout.hasOwnHeader()
        || layout.findNote(InputNote.Kind.SKIPPED_ROW).isPresent()) {
      return layout;
    }
    // Rows follow titles, so if any row was skipped, the last skipped line is one.
    return readHead(fileName, bytes, skipLineCount).getSkippedLines().reversed().stream()
        .filter(HeadLine::hasContent)
        .findFirst()
        .filter(line -> parsesAsRow(fileName, bytes, line))
        .map(line -> layout.withNote(InputNote.create(InputNote.Kind.SKIPPED_ROW, line)))
        .orElse(layout);
  }

  /** Returns whether {@code line} would be read as a row if only the lines above were skipped. */
  private boolean parsesAsRow(String fileName, byte[] bytes, HeadLine line) {
    try {
      FileLayout layout = detectLayout(fileName, bytes, line.index());
      byte[] text = Arrays.copyOfRange(bytes, line.startOffset(), line.endOffset());
      return layout.dataOffset() <= line.startOffset()
          && new ChunkParser(text, true, layout, columns.getValues()).parseChunk().getRowCount()
              > 0;
    } catch (DeltaspanException _) {
      return false;
    }
  }

  /** Returns whether the header after the skipped lines only repeats one among them. */
  private boolean repeatsSkippedHeader(String fileName, byte[] bytes) {
    try {
      Optional<HeadRecord> later = findCertainHeader(fileName, bytes, skipLineCount);
      return later.isPresent()
          && findCertainHeader(fileName, bytes, 0)
              .filter(first -> first.line().index() < skipLineCount)
              .filter(first -> ColumnNames.repeatsHeader(later.get().fields(), first.fields()))
              .isPresent();
    } catch (DeltaspanException _) {
      return false;
    }
  }

  private Optional<HeadRecord> findCertainHeader(
      String fileName, byte[] bytes, int skippedLineCount) {
    return new TableDetector(readHead(fileName, bytes, skippedLineCount), columns)
        .findCertainHeader();
  }

  /** Returns whether the lines after the skipped ones state their format or their columns. */
  private boolean describesItself(String fileName, byte[] bytes, int skippedLineCount) {
    try {
      if (findCertainHeader(fileName, bytes, skippedLineCount).isPresent()) {
        return true;
      }
      // The header may also be in a comment.
      FileLayout layout = detectLayout(fileName, bytes, skippedLineCount);
      return layout.declaredEdgeCount() != UNDECLARED
          || (layout.hasOwnHeader() && layout.header().size() > 1);
    } catch (DeltaspanException _) {
      return false;
    }
  }

  private static FileHead readHead(String fileName, byte[] bytes, int skippedLineCount) {
    FileHead head = new FileHead(fileName, bytes, bytes.length < HEAD_SIZE_BYTES, skippedLineCount);
    UnsupportedFormats.refuseSignature(fileName, bytes, head.getOffset(head.getSkippedLineCount()));
    return head;
  }

  private FileLayout detectLayout(String fileName, byte[] bytes, int skippedLineCount) {
    FileHead head = readHead(fileName, bytes, skippedLineCount);
    if (!head.isWholeFile() && head.getContent().isEmpty()) {
      throw InvalidRowException.createError(
          fileName,
          head.getLines().size() + 1L,
          "no row ends within the first " + HEAD_SIZE_BYTES + " bytes");
    }
    // A text id such as A 1 North Exit has the form of a DIMACS arc.
    if (columns.getKind() == TableKind.VERTEX_IDS) {
      return detectTable(head);
    }
    Optional<HeadLine> first =
        head.getLines().stream()
            .filter(line -> line.hasContent() && !isDimacsComment(line.text()))
            .findFirst();
    // Below a blank line or a title, a missed banner would turn the size line into an edge.
    Optional<HeadLine> banner =
        head.getLines().stream()
            .limit(Math.max(FileHead.MAX_PREAMBLE_LINE_COUNT, first.map(HeadLine::index).orElse(0)))
            .filter(line -> POSSIBLE_BANNER.matcher(line.text()).find())
            .findFirst();
    if (banner.isPresent()) {
      return detectMatrix(head, banner.get(), first.orElse(banner.get()));
    }

    refuseMisplacedProblemLine(head);
    return first
        .flatMap(line -> head.locateErrors(line, () -> detectDimacs(head, line)))
        .or(() -> new TntpDetector(head, columns).detectLayout(ignoresFirstThruNode))
        .orElseGet(() -> detectTable(head));
  }

  private FileLayout detectTable(FileHead head) {
    TableDetector detector = new TableDetector(head, columns);
    TableDetector.ResolvedTable resolved = detector.detectTable(firstPart);
    TextTable table = resolved.table();
    FileLayout layout =
        table.createLayout(
            columns.getKind(), Dialect.EDGE_LIST, resolved.columns(), UNDECLARED, UNDECLARED);
    layout =
        ExportHeader.verifyMark(
            layout,
            index ->
                table.listFirstValues(index).stream().allMatch(value -> value.matches("1(\\.0)?")));
    if (!layout.hasOwnHeader()) {
      layout = detector.findSkippedRow(resolved).map(layout::withNote).orElse(layout);
    }
    boolean inheritsComma =
        firstPart != null
            && firstPart.decimalComma()
            && layout.findNote(InputNote.Kind.INHERITED_HEADER).isPresent();
    return inheritsComma || hasDecimalComma(head, table, layout.roles())
        ? layout.withDecimalComma()
        : layout;
  }

  private static boolean hasDecimalComma(FileHead head, TextTable table, List<ColumnRole> roles) {
    Separator separator = table.getSeparator();
    String marker = separator == Separator.COMMA ? "\"" : ",";
    return head.streamRecordLines(table.getFirstLineIndex(), separator, Lines::isComment)
        .filter(line -> line.text().contains(marker))
        .map(line -> HeadRecord.split(line, separator))
        .flatMap(
            row ->
                Stream.of(ColumnRole.WEIGHT, ColumnRole.REVERSE_WEIGHT)
                    .filter(roles::contains)
                    .map(role -> row.getField(roles.indexOf(role))))
        .anyMatch(NumberParser::requiresDecimalComma);
  }

  public static boolean isDimacsComment(String text) {
    return DIMACS_COMMENT.matcher(text).matches();
  }

  /** Below a title, a missed problem line would be an edge of a table with four columns. */
  private static void refuseMisplacedProblemLine(FileHead head) {
    List<HeadLine> lines =
        head.getContent().stream().filter(line -> !isDimacsComment(line.text())).toList();
    for (int i = 1; i + 1 < lines.size(); i++) {
      if (DIMACS_PROBLEM.matcher(lines.get(i).text()).matches()
          && DIMACS_ARC.matcher(lines.get(i + 1).text()).matches()) {
        throw head.createError(
            lines.get(i), "a DIMACS problem line must come before all text but comments");
      }
    }
  }

  private Optional<FileLayout> detectDimacs(FileHead head, HeadLine first) {
    Matcher problem = DIMACS_PROBLEM.matcher(first.text());
    if (problem.matches()) {
      return Optional.of(
          createSizedLayout(
              head, Dialect.DIMACS, columns.resolveFixedRoles("DIMACS", 3), first, problem));
    }
    // Without a problem line, ordered columns describe the rows as a table.
    return DIMACS_ARC.matcher(first.text()).matches() && !columns.getOption().isOrdered()
        ? Optional.of(
            createLayout(
                head,
                Dialect.DIMACS,
                columns.resolveFixedRoles("DIMACS", 3),
                first.index(),
                UNDECLARED,
                UNDECLARED))
        : Optional.empty();
  }

  private FileLayout detectMatrix(FileHead head, HeadLine bannerLine, HeadLine sizeLine) {
    if (sizeLine.index() < bannerLine.index()) {
      throw head.createError(
          bannerLine, "a Matrix Market banner must come before all text but comments");
    }
    Matcher banner = MATRIX_BANNER.matcher(bannerLine.text());
    if (!banner.matches()) {
      throw head.createError(
          bannerLine,
          "a Matrix Market file must be 'coordinate', 'real', 'integer' or 'pattern', and 'general' or 'symmetric'");
    }
    int columnCount = banner.group(1).equalsIgnoreCase("pattern") ? 2 : 3;
    List<ColumnRole> roles =
        head.locateErrors(
            bannerLine, () -> columns.resolveFixedRoles("Matrix Market", columnCount));
    Matcher size = MATRIX_SIZE.matcher(sizeLine.text());
    if (!size.matches()) {
      throw head.createError(
          sizeLine, "expected the size of a square matrix: rows, columns and entries");
    }
    Dialect dialect =
        banner.group(2).equalsIgnoreCase("general")
            ? Dialect.GENERAL_MATRIX
            : Dialect.SYMMETRIC_MATRIX;
    return head.locateErrors(
        sizeLine, () -> createSizedLayout(head, dialect, roles, sizeLine, size));
  }

  /** The groups of {@code size}, a match of {@code sizeLine}, are the vertex and the edge count. */
  private FileLayout createSizedLayout(
      FileHead head, Dialect dialect, List<ColumnRole> roles, HeadLine sizeLine, Matcher size) {
    if (size.group(1).length() > MAX_VERTEX_COUNT_DIGITS) {
      throw new InvalidRowException(
          "the vertex count has more than " + MAX_VERTEX_COUNT_DIGITS + " digits");
    }
    return createLayout(
        head,
        dialect,
        roles,
        sizeLine.index() + 1,
        Long.parseLong(size.group(1)),
        Long.parseLong(size.group(2)));
  }

  private FileLayout createLayout(
      FileHead head,
      Dialect dialect,
      List<ColumnRole> roles,
      int preambleLineCount,
      long declaredVertexCount,
      long declaredEdgeCount) {
    return new TextTable(head, Separator.WHITESPACE, List.of(), preambleLineCount)
        .createLayout(
            columns.getKind(),
            dialect,
            new TableRoles(roles, Map.of()),
            declaredVertexCount,
            declaredEdgeCount);
  }
}
