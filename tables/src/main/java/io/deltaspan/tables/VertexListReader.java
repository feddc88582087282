package io.deltaspan.tables;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.tables.edges.ColumnRole;
import io.deltaspan.tables.edges.InvalidRowException;
import io.deltaspan.tables.edges.Lines;
import io.deltaspan.tables.edges.NumberParser;
import io.deltaspan.tables.edges.Separator;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads a list of depots or targets: one id per line, or one column of a table. */
public final class VertexListReader {
  private static final int MAX_HEADER_LINE_COUNT = 100;
  private static final Pattern ID_COLUMN =
      Pattern.compile(
          "(source|src|origin|depot|target|dst|dest|destination|customer|vertex|vertice|node|id)s?(ids?)?");

  /** The form of airport, state and country codes, some of which are also column names. */
  private static final Pattern SHORT_CODE = Pattern.compile("[A-Z]{2,3}");

  private static final Pattern NUMBER = Pattern.compile("[-+]?[0-9][0-9.,]*");

  private record Line(long number, String text) {}

  private final Path file;
  private final BooleanSupplier idTypeQuery;
  private final List<Line> lines;
  private @Nullable Boolean textIds;

  private VertexListReader(Path file, BooleanSupplier idTypeQuery) {
    this.file = file;
    this.idTypeQuery = idTypeQuery;
    lines = readLines(file).stream().filter(line -> !isComment(line)).toList();
  }

  /**
   * Returns the ids in {@code file} in order, as written, except that the integer id 12.0 is 12.
   * Blank lines, comments, a header and titles above it are skipped. Throws INVALID_INPUT if the
   * file is unreadable, ambiguous or has no ids.
   *
   * @param hasTextIds asked only about a line whose meaning depends on the snapshot's id type
   */
  public static List<String> readIds(Path file, BooleanSupplier hasTextIds) {
    List<String> ids = new VertexListReader(file, hasTextIds).parseIds();
    if (ids.isEmpty()) {
      throw new DeltaspanException(ErrorCode.INVALID_INPUT, file + " contains no vertex ids");
    }
    return ids;
  }

  private boolean hasTextIds() {
    if (textIds == null) {
      textIds = idTypeQuery.getAsBoolean();
    }
    return textIds;
  }

  private boolean isComment(Line line) {
    if (Lines.isAmbiguousComment(line.text()) && hasTextIds()) {
      throw createError(line, "the line may be a comment or a text id; remove it, or quote the id");
    }
    return Lines.isComment(line.text());
  }

  private List<String> parseIds() {
    for (int i = 0; i < Math.min(lines.size(), MAX_HEADER_LINE_COUNT); i++) {
      Line line = lines.get(i);
      Separator separator = detectSeparator(line.text());
      List<String> fields = separator.splitLeniently(line.text());
      int[] idColumns = findIdColumns(fields);
      if (idColumns.length > 1) {
        throw createError(line, "several columns could hold the vertex ids; keep one of them");
      }
      boolean isNumber = NUMBER.matcher(fields.getFirst()).matches();
      if (i > 0 && (idColumns.length == 1 ? fields.size() == 1 : isNumber) && hasTextIds()) {
        // The lines above are ids rather than titles, and this one may be an id such as DST.
        break;
      }
      if (idColumns.length == 1) {
        if (fields.size() == 1 && SHORT_CODE.matcher(fields.getFirst()).matches() && hasTextIds()) {
          throw createError(
              line,
              "the line may be a header or a text id; start the list with the header 'vertex'");
        }
        return readColumn(i + 1, separator, idColumns[0], fields.size());
      }
      if (isNumber) {
        // Words above the first number are a header; a line with a digit may be a mistyped id.
        boolean wordsAbove =
            lines.subList(0, i).stream().noneMatch(above -> above.text().matches("\\S*[0-9]\\S*"));
        return readColumn(wordsAbove ? i : 0, separator, 0, 1);
      }
    }
    return readColumn(0, Separator.COMMA, 0, 1);
  }

  private List<String> readColumn(
      int firstLineIndex, Separator separator, int column, int columnCount) {
    List<String> ids = new ArrayList<>();
    for (Line line : lines.subList(firstLineIndex, lines.size())) {
      List<String> fields;
      try {
        fields =
            (columnCount == 1 ? detectSeparator(line.text()) : separator).splitRecord(line.text());
      } catch (InvalidRowException e) {
        throw createError(line, e.getMessage());
      }
      if (fields.stream().skip(columnCount).anyMatch(field -> !field.isEmpty())) {
        throw createError(
            line,
            "expected "
                + columnCount
                + " field(s), but found "
                + fields.size()
                + "; write one id per line, or add a header that names the id column 'vertex'");
      }
      if (column >= fields.size() || fields.get(column).isEmpty()) {
        throw createError(line, "the vertex id is empty");
      }
      String id = fields.get(column);
      OptionalLong integer = NumberParser.findPrintedDoubleId(id);
      ids.add(integer.isPresent() && !hasTextIds() ? Long.toString(integer.getAsLong()) : id);
    }
    return ids;
  }

  /** Finds the columns named like a vertex id, preferring "vertex" or "depot_id" to "id". */
  private static int[] findIdColumns(List<String> fields) {
    List<String> names = fields.stream().map(ColumnRole::normalizeName).toList();
    int[] columns =
        IntStream.range(0, names.size())
            .filter(i -> ID_COLUMN.matcher(names.get(i)).matches())
            .toArray();
    int[] vertexColumns =
        Arrays.stream(columns).filter(i -> names.get(i).matches("(vertex|node)(id)?")).toArray();
    return vertexColumns.length > 0 ? vertexColumns : columns;
  }

  private static Separator detectSeparator(String line) {
    if (line.matches("[0-9]+ +[0-9# ].*")) {
      return Separator.WHITESPACE;
    }
    String unquoted = line.replaceAll("\"[^\"]*\"", "");
    return Stream.of(Separator.TAB, Separator.SEMICOLON, Separator.PIPE)
        .filter(separator -> unquoted.indexOf(separator.getCharacter()) >= 0)
        .findFirst()
        .orElse(Separator.COMMA);
  }

  /** Reads whole lines through the CSV library, which decodes by the byte order mark. */
  private static List<Line> readLines(Path file) {
    List<Line> lines = new ArrayList<>();
    try (InputStream input = Files.newInputStream(file);
        CsvReader<CsvRecord> reader =
            CsvReader.builder()
                .fieldSeparator('\uffff')
                .quoteCharacter('\ufffe')
                .detectBomHeader(true)
                .ofCsvRecord(input)) {
      for (CsvRecord record : reader) {
        String text = record.getField(0);
        if (!Separator.trimField(text.replaceAll("[,;|\"]", "")).isEmpty()) {
          lines.add(new Line(record.getStartingLineNumber(), text));
        }
      }
    } catch (NoSuchFileException e) {
      throw new DeltaspanException(ErrorCode.INVALID_INPUT, file + " does not exist", e);
    } catch (IOException | UncheckedIOException | CsvParseException e) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT, "cannot read " + file + ": " + e.getMessage(), e);
    }
    return lines;
  }

  private DeltaspanException createError(Line line, String cause) {
    return InvalidRowException.createError(file.toString(), line.number(), cause);
  }
}
