package io.deltaspan.tables.edges;

import io.deltaspan.tables.edges.FileLayout.Dialect;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Recognizes the format of a file from its head. */
public final class LayoutDetector {
  /** The bytes at the start of a file that must include its header and first row. */
  public static final int HEAD_SIZE_BYTES = 256 << 10;

  /** Far beyond any cluster's memory, yet the bytes of so many vertices fit a long. */
  private static final int MAX_VERTEX_COUNT_DIGITS = 15;

  private static final Map<String, String> UNSUPPORTED_SIGNATURES =
      Map.of(
          "\u001f\u008b",
          "gzip inside a compressed file; decompress it once",
          "PAR1\u0015",
          "Parquet inside a compressed file; decompress it first",
          "PK\u0003\u0004",
          "ZIP or XLSX; extract it, or save it as CSV",
          "BZh91AY&SY",
          "bzip2; decompress it, or use gzip or zstd",
          "\u00fd7zXZ",
          "xz; decompress it, or use gzip or zstd");
  private static final Pattern DIMACS_COMMENT = Pattern.compile("(?s)\\s*[cC](\\s.*)?");
  private static final Pattern DIMACS_PROBLEM =
      Pattern.compile("(?i)\\s*p\\s+\\w+\\s+([0-9]+)\\s+([0-9]{1,18})\\s*");
  private static final Pattern DIMACS_ARC =
      Pattern.compile("(?i)\\s*a\\s+[-0-9]\\S*\\s+\\S+\\s+\\S+\\s*");
  private static final Pattern MATRIX_BANNER =
      Pattern.compile(
          "(?i)\\s*%%?MatrixMarket\\s+matrix\\s+coordinate\\s+(?:real|double|integer)\\s+(general|symmetric)\\s*");
  private static final Pattern MATRIX_SIZE =
      Pattern.compile("\\s*([0-9]+)\\s+\\1\\s+([0-9]{1,18})\\s*");

  private LayoutDetector() {}

  /**
   * Detects the layout from the first {@link #HEAD_SIZE_BYTES} bytes of a file, or all if fewer.
   */
  public static FileLayout detectLayout(String fileName, byte[] head, ColumnResolver columns) {
    requireText(fileName, head);
    boolean wholeFile = head.length < HEAD_SIZE_BYTES;
    List<HeadLine> lines = HeadLine.splitLines(head, wholeFile);
    List<HeadLine> content =
        lines.stream()
            .filter(line -> line.hasContent() && !isDimacsComment(line.text()))
            .limit(1)
            .toList();
    if (!wholeFile && lines.stream().noneMatch(HeadLine::hasContent)) {
      throw InvalidRowException.createError(
          fileName,
          lines.size() + 1L,
          "no row ends within the first " + HEAD_SIZE_BYTES + " bytes");
    }
    // Below a blank line or a title, a missed banner would turn the size line into an edge.
    Optional<HeadLine> banner =
        lines.stream()
            .limit(TableDetector.MAX_PREAMBLE_LINE_COUNT)
            .filter(line -> line.text().toLowerCase(Locale.ROOT).contains("%matrixmarket"))
            .findFirst();
    if (banner.isPresent()) {
      if (content.stream().anyMatch(line -> line.index() < banner.get().index())) {
        throw banner
            .get()
            .createError(fileName, "a Matrix Market banner must come before all text but comments");
      }
      return detectMatrix(fileName, banner.get(), content);
    }
    return content.stream()
        .findFirst()
        .filter(_ -> !columns.isOptionGiven())
        .flatMap(first -> detectDimacs(fileName, first))
        .orElseGet(() -> new TableDetector(fileName, lines, columns).detectLayout());
  }

  static boolean isDimacsComment(String text) {
    return DIMACS_COMMENT.matcher(text).matches();
  }

  private static void requireText(String fileName, byte[] head) {
    String bytes = new String(head, 0, Math.min(head.length, 512), StandardCharsets.ISO_8859_1);
    UNSUPPORTED_SIGNATURES.entrySet().stream()
        .filter(entry -> bytes.startsWith(entry.getKey()))
        .map(Map.Entry::getValue)
        .findAny()
        .or(
            () ->
                bytes.indexOf(0) < 0
                    ? Optional.empty()
                    : Optional.of("binary, or text that is not UTF-8"))
        .ifPresent(
            format -> {
              throw InvalidRowException.createError(
                  fileName, 1, "the file has an unsupported format: " + format);
            });
  }

  private static Optional<FileLayout> detectDimacs(String fileName, HeadLine first) {
    Matcher problem = DIMACS_PROBLEM.matcher(first.text());
    if (problem.matches()) {
      return Optional.of(
          createLayout(
              Dialect.DIMACS,
              first.endOffset(),
              first.index() + 1,
              parseVertexCount(fileName, first, problem.group(1)),
              Long.parseLong(problem.group(2))));
    }
    return DIMACS_ARC.matcher(first.text()).matches()
        ? Optional.of(
            createLayout(
                Dialect.DIMACS,
                first.startOffset(),
                first.index(),
                FileLayout.UNDECLARED,
                FileLayout.UNDECLARED))
        : Optional.empty();
  }

  private static FileLayout detectMatrix(
      String fileName, HeadLine bannerLine, List<HeadLine> content) {
    Matcher banner = MATRIX_BANNER.matcher(bannerLine.text());
    if (!banner.matches()) {
      throw bannerLine.createError(
          fileName,
          "a Matrix Market file must be 'coordinate', 'real' or 'integer', and 'general' or 'symmetric'");
    }
    HeadLine sizeLine = content.isEmpty() ? bannerLine : content.getFirst();
    Matcher size = MATRIX_SIZE.matcher(sizeLine.text());
    if (!size.matches()) {
      throw sizeLine.createError(
          fileName, "expected the size of a square matrix: rows, columns and entries");
    }
    Dialect dialect =
        banner.group(1).equalsIgnoreCase("general")
            ? Dialect.GENERAL_MATRIX
            : Dialect.SYMMETRIC_MATRIX;
    return createLayout(
        dialect,
        sizeLine.endOffset(),
        sizeLine.index() + 1,
        parseVertexCount(fileName, sizeLine, size.group(1)),
        Long.parseLong(size.group(2)));
  }

  private static long parseVertexCount(String fileName, HeadLine line, String digits) {
    if (digits.length() > MAX_VERTEX_COUNT_DIGITS) {
      throw line.createError(
          fileName, "the vertex count has more than " + MAX_VERTEX_COUNT_DIGITS + " digits");
    }
    return Long.parseLong(digits);
  }

  private static FileLayout createLayout(
      Dialect dialect,
      int dataOffset,
      int preambleLineCount,
      long declaredVertexCount,
      long declaredEdgeCount) {
    return new FileLayout(
        dialect,
        Separator.WHITESPACE,
        ColumnResolver.DEFAULT_ROLES,
        List.of(),
        false,
        dataOffset,
        preambleLineCount,
        declaredVertexCount,
        declaredEdgeCount,
        List.of());
  }
}
