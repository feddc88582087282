package io.deltaspan.tables.schema;

import static io.deltaspan.tables.values.InvalidRowException.createError;
import static io.deltaspan.tables.values.InvalidRowException.quoteText;

import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.snapshot.CellCoordinates;
import io.deltaspan.tables.CsvIdNote;
import io.deltaspan.tables.CsvText;
import io.deltaspan.tables.TableFormat;
import io.deltaspan.tables.parquet.ParquetAppender;
import io.deltaspan.tables.parquet.ParquetColumn;
import io.deltaspan.tables.parquet.ParquetReader;
import io.deltaspan.tables.parquet.ParquetRowWriter;
import io.deltaspan.tables.rows.ParsedChunk;
import io.deltaspan.tables.validation.LocalTable;
import io.deltaspan.tables.validation.NotationValidator;
import io.deltaspan.tables.values.Lines;
import io.deltaspan.tables.values.Separator;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A table of points for {@code snap}, whose other columns are passed on to its output. */
public final class PointTable {
  public final List<Double> longitudes = new ArrayList<>();
  public final List<Double> latitudes = new ArrayList<>();
  public final List<String> notes;

  private final String fileName;
  private final TableFormat outputFormat;

  /** The copied columns, unless {@link #parquetFile} is copied as it is. */
  private final List<TextColumn> columns = new ArrayList<>();

  private @Nullable LocalFile parquetFile;

  /** The columns of an earlier {@code snap}, which get new values. */
  private final List<String> replacedNames;

  /**
   * Reads {@code path}, which may be a pipe. Throws INVALID_INPUT if it has a bad row or none, or
   * if {@code outputFormat} cannot hold its columns.
   *
   * @param columnOption the entries of {@code --columns}
   * @param decimalSeparator the value of {@code --decimal-separator}
   */
  public PointTable(
      Path path,
      @Nullable List<String> columnOption,
      @Nullable String decimalSeparator,
      TableOptions options,
      TableFormat outputFormat) {
    fileName = path.toString();
    this.outputFormat = outputFormat;
    Boolean decimalComma = ValueOptions.parseDecimalComma(decimalSeparator);
    ColumnResolver resolver = PointColumns.createResolver(columnOption, options.keepTotals());
    List<List<String>> rows = new ArrayList<>();
    LocalTableReader reader = new LocalTableReader(resolver, options, 1, createListener(rows));
    FileLayout layout = reader.readPart(path);
    notes = reader.validateTable(fileName);
    validatePoints(reader.table);
    boolean isSnapped = SnapOutput.findVertexColumn(layout.header()) >= 0;
    replacedNames = isSnapped ? SnapOutput.NAMES : List.of();
    if (isSnapped) {
      notes.add(PointColumns.describeReplacement(fileName));
    }
    if (parquetFile == null) {
      addTextColumns(layout, rows, resolver.getValues().attributes());
    } else if (outputFormat != TableFormat.PARQUET) {
      addParquetColumns(parquetFile);
    }
    validateNames(
        copiesParquet() ? layout.header() : columns.stream().map(TextColumn::name).toList());
    columns.removeIf(column -> replacedNames.contains(column.name()));
    if (parquetFile == null) {
      columns.replaceAll(column -> resolveThousands(column, layout, decimalComma));
    }
  }

  /** The output has no semicolons, so its readers would take 1.250 for a decimal unasked. */
  private TextColumn resolveThousands(
      TextColumn column, FileLayout layout, @Nullable Boolean decimalComma) {
    boolean mayHaveThousands =
        Objects.requireNonNullElse(decimalComma, layout.separator() == Separator.SEMICOLON);
    Optional<String> number = mayHaveThousands ? column.findAmbiguousNumber() : Optional.empty();
    if (number.isEmpty()) {
      return column;
    }
    if (decimalComma != null) {
      return column.mapValues(value -> value.replace(".", ""));
    }
    throw createError(
        "%s: the number %s is ambiguous, because three digits follow every point in the column %s; %s"
            .formatted(
                fileName,
                quoteText(number.get()),
                quoteText(column.name()),
                NotationValidator.DECIMAL_SEPARATOR_REMEDY));
  }

  private LocalTableReader.Listener createListener(List<List<String>> rows) {
    return new LocalTableReader.Listener() {
      @Override
      public void acceptChunk(FileLayout layout, ParsedChunk chunk) {
        for (int axis : new int[] {0, 1}) {
          for (long bits :
              chunk.getAttributeReaders().get(axis).takeSignedValues(WeightFormat.FLOAT64)) {
            (axis == 0 ? longitudes : latitudes).add(Double.longBitsToDouble(bits));
          }
        }
      }

      @Override
      public Optional<Consumer<List<String>>> findFieldConsumer() {
        return Optional.of(rows::add);
      }

      @Override
      public void acceptParquet(LocalFile file) {
        parquetFile = file;
      }
    };
  }

  private boolean copiesParquet() {
    return parquetFile != null && outputFormat == TableFormat.PARQUET;
  }

  private void validatePoints(LocalTable table) {
    if (longitudes.isEmpty()) {
      throw createError(fileName + " contains no points");
    }
    for (int row = 0; row < longitudes.size(); row++) {
      if (!CellCoordinates.isValid(longitudes.get(row), latitudes.get(row))) {
        throw createError(
            "%s: the point (%s, %s) %s"
                .formatted(
                    table.describeRow(row),
                    longitudes.get(row),
                    latitudes.get(row),
                    CellCoordinates.RANGE_RULE));
      }
    }
  }

  private void addTextColumns(FileLayout layout, List<List<String>> rows, AttributeColumns axes) {
    int[] axisColumns = axes.findColumns(layout.header());
    UnaryOperator<String> decoder =
        replacedNames.isEmpty() ? UnaryOperator.identity() : SnapOutput::unescapeField;
    for (int index = 0; index < layout.header().size(); index++) {
      int column = index;
      String name = decoder.apply(layout.header().get(column));
      if (name.indexOf('\ufffd') >= 0) {
        throw createError(
            "%s: the column name %s is not UTF-8 text; save the file as UTF-8"
                .formatted(fileName, quoteText(name)));
      }
      List<String> values =
          rows.stream()
              .map(row -> column < row.size() ? decoder.apply(row.get(column)) : "")
              .toList();
      // A spreadsheet ends its rows with the separators of empty columns.
      if (!name.isEmpty() || !values.stream().allMatch(String::isEmpty)) {
        columns.add(
            new TextColumn(
                name,
                values,
                column == axisColumns[0]
                    ? longitudes
                    : column == axisColumns[1] ? latitudes : null));
      }
    }
  }

  private void addParquetColumns(LocalFile file) {
    try (ParquetReader reader = new ParquetReader(file)) {
      Table table = reader.openTable(_ -> true);
      List<String> omittedNames = new ArrayList<>();
      for (int index = 0; index < table.getColumnCount(); index++) {
        String name = table.getHeader().get(index);
        table
            .readTexts(index)
            .ifPresentOrElse(
                values -> columns.add(new TextColumn(name, values, null)),
                () -> omittedNames.add(name));
      }
      if (!omittedNames.isEmpty()) {
        notes.add(
            "%s: left out the columns that have no form as text, which only Parquet output keeps: %s"
                .formatted(fileName, String.join(", ", omittedNames)));
      }
    }
  }

  private void validateNames(List<String> names) {
    PointColumns.validateAddedNames(fileName, names, !replacedNames.isEmpty());
    for (String name : names) {
      if (outputFormat == TableFormat.PARQUET && Collections.frequency(names, name) > 1) {
        throw createError(
            "%s: two columns have the name %s, which Parquet does not allow; rename the column"
                .formatted(fileName, quoteText(name)));
      }
    }
  }

  /**
   * Returns a file with the input's columns and the two new ones, in which an empty text is null.
   * Adds to {@link #notes}.
   */
  public byte[] encodeFile(
      List<String> vertices, boolean hasTextIds, List<String> snapDistances, boolean verbatim) {
    List<TextColumn> all = new ArrayList<>(columns);
    all.add(new TextColumn(SnapOutput.VERTEX, vertices, null));
    all.add(new TextColumn(SnapOutput.SNAP_DISTANCE, snapDistances, null));
    if (outputFormat != TableFormat.PARQUET) {
      return encodeCsv(all, vertices.size(), verbatim);
    }
    List<ParquetColumn> types =
        new ArrayList<>(columns.stream().map(TextColumn::selectType).toList());
    types.add(ParquetColumn.forIds(SnapOutput.VERTEX, hasTextIds, true));
    types.add(ParquetColumn.forWeights(SnapOutput.SNAP_DISTANCE, WeightFormat.FLOAT64, 0, true));
    ParquetAppender.RowEncoder encoder =
        (start, end) -> {
          ParquetRowWriter rows = new ParquetRowWriter(types);
          for (int row = start; row < end; row++) {
            for (int index = 0; index < all.size(); index++) {
              all.get(index).writeValue(rows, row, row - start, types.get(index).type());
            }
            rows.endRow();
          }
          return rows.finishFile();
        };
    return parquetFile == null
        ? encoder.encodeRows(0, vertices.size())
        : ParquetAppender.appendColumns(parquetFile.bytes(), replacedNames, types, encoder);
  }

  private byte[] encodeCsv(List<TextColumn> all, int rowCount, boolean verbatim) {
    Optional<String> escapedValue =
        all.stream()
            .flatMap(column -> column.values().stream())
            .filter(value -> verbatim && SnapOutput.isEscaped(value))
            .findFirst();
    if (escapedValue.isPresent()) {
      throw createError(
          "a list would read the value %s as the escaped form of another id; omit --verbatim-ids, or write Parquet"
              .formatted(quoteText(escapedValue.get())));
    }
    all.stream()
        .flatMap(column -> Stream.concat(Stream.of(column.name()), column.values().stream()))
        .filter(value -> !verbatim && CsvText.needsApostrophe(value))
        .findFirst()
        .ifPresent(value -> notes.add(CsvIdNote.ESCAPED.describeExample(value)));
    StringBuilder text = new StringBuilder();
    for (int row = -1; row < rowCount; row++) {
      for (int index = 0; index < all.size(); index++) {
        TextColumn column = all.get(index);
        String value = row < 0 ? column.name() : column.values().get(row);
        String field = value.isEmpty() ? "" : CsvText.encodeField(value, verbatim);
        // Without quotes, a first field such as #12 would start a comment.
        text.append(index == 0 && Lines.isComment(field) ? '"' + field + '"' : field).append(',');
      }
      text.setCharAt(text.length() - 1, '\n');
    }
    return text.toString().getBytes(StandardCharsets.UTF_8);
  }
}
