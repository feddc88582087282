package io.deltaspan.tables.schema;

import static io.deltaspan.tables.values.InvalidRowException.createError;

import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.snapshot.CellCoordinates;
import io.deltaspan.tables.CsvText;
import io.deltaspan.tables.RowWriter;
import io.deltaspan.tables.TableFormat;
import io.deltaspan.tables.parquet.ParquetColumn;
import io.deltaspan.tables.parquet.ParquetReader;
import io.deltaspan.tables.parquet.ParquetRowWriter;
import io.deltaspan.tables.values.InvalidRowException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A table of points for {@code snap}, whose other columns are passed on to its output. */
public final class PointTable {
  private static final String VERTEX = "vertex";
  private static final String SNAP_DISTANCE = "snap_distance";

  static final List<String> ADDED_NAMES = List.of(VERTEX, SNAP_DISTANCE);

  private static final Pattern INTEGER = Pattern.compile("|0|-?[1-9][0-9]{0,17}");
  private static final Pattern NUMBER =
      Pattern.compile("|-?(0|[1-9][0-9]{0,14})(\\.[0-9]+)?(E-?[0-9]+)?");

  private record Column(String name, List<String> values) {}

  public final List<Double> longitudes = new ArrayList<>();
  public final List<Double> latitudes = new ArrayList<>();
  public final List<String> notes = new ArrayList<>();

  private final List<Column> columns = new ArrayList<>();

  /**
   * Reads {@code path}, which may be a pipe. Throws INVALID_INPUT if it has a bad row or none.
   *
   * @param columnOption the entries of {@code --columns}
   */
  public PointTable(Path path, @Nullable List<String> columnOption, int skipLineCount) {
    ColumnResolver resolver = PointColumnResolver.forPoints(columnOption);
    LocalFile file = LocalFile.readWhole(path);
    try {
      if (ParquetReader.isParquet(file.bytes())) {
        readParquet(file, resolver);
      } else {
        readText(
            file.readLines(new SchemaResolver(resolver, skipLineCount, false, null)),
            resolver,
            file.getName());
      }
    } catch (InvalidRowException e) {
      throw createError(path + ": " + e.getMessage());
    }
    if (longitudes.isEmpty()) {
      throw createError(path + " contains no points");
    }
    // The output of an earlier snap gets new values.
    columns.removeIf(
        column ->
            column.name.equalsIgnoreCase(VERTEX) || column.name.equalsIgnoreCase(SNAP_DISTANCE));
  }

  private void readText(FileHead head, ColumnResolver resolver, String fileName) {
    TextTable table = new TableDetector(head, resolver).detectTable(null).table();
    head.getNotes().forEach(note -> notes.add(note.format(fileName)));
    List<String> header = table.getHeader();
    header.forEach(name -> columns.add(new Column(name, new ArrayList<>())));
    int[] axes = resolver.getValues().attributes().findColumns(header);
    table
        .streamRows()
        .forEach(
            row -> {
              if (row.countColumns() > header.size()) {
                throw head.createError(
                    row.line(),
                    "expected %d fields, but found %d"
                        .formatted(header.size(), row.fields().size()));
              }
              for (int index = 0; index < header.size(); index++) {
                columns.get(index).values.add(row.getField(index));
              }
              var _ =
                  head.locateErrors(
                      row.line(), () -> addPoint(row.getField(axes[0]), row.getField(axes[1])));
            });
  }

  private void readParquet(LocalFile file, ColumnResolver resolver) {
    try (ParquetReader reader = new ParquetReader(file)) {
      Table table = reader.openTable(_ -> true);
      List<String> omittedNames = new ArrayList<>();
      for (int index = 0; index < table.getColumnCount(); index++) {
        String name = table.getHeader().get(index);
        table
            .readTexts(index)
            .ifPresentOrElse(
                values -> columns.add(new Column(name, values)), () -> omittedNames.add(name));
      }
      if (!omittedNames.isEmpty()) {
        notes.add(
            file.getName()
                + ": left out the columns that are neither numbers nor strings: "
                + String.join(", ", omittedNames));
      }
      var _ = resolver.resolveRoles(table);
    }
    List<String> names = columns.stream().map(Column::name).toList();
    resolver.getValues().attributes().validateHeader(names, true);
    int[] axes = resolver.getValues().attributes().findColumns(names);
    for (int row = 0; row < columns.getFirst().values.size(); row++) {
      try {
        var _ =
            addPoint(columns.get(axes[0]).values.get(row), columns.get(axes[1]).values.get(row));
      } catch (InvalidRowException e) {
        throw createError("%s, row %d: %s".formatted(file.getName(), row + 1, e.getMessage()));
      }
    }
  }

  private boolean addPoint(String longitudeText, String latitudeText) {
    double longitude = parseDegrees(longitudeText);
    double latitude = parseDegrees(latitudeText);
    if (!CellCoordinates.isValid(longitude, latitude)) {
      throw new InvalidRowException(
          "the point (%s, %s) %s"
              .formatted(
                  InvalidRowException.quoteText(longitudeText),
                  InvalidRowException.quoteText(latitudeText),
                  CellCoordinates.RANGE_RULE));
    }
    return longitudes.add(longitude) && latitudes.add(latitude);
  }

  /** Returns NaN for anything but a number. No coordinate has a thousands separator. */
  private static double parseDegrees(String text) {
    try {
      return new BigDecimal(text.strip().replace(',', '.')).doubleValue();
    } catch (NumberFormatException _) {
      return Double.NaN;
    }
  }

  /**
   * Returns a file with the input's columns and the two new ones, in which an empty text is null.
   */
  public byte[] encodeFile(
      TableFormat format,
      List<String> vertices,
      boolean hasTextIds,
      List<String> snapDistances,
      boolean verbatim) {
    List<Column> all = new ArrayList<>(columns);
    all.add(new Column(VERTEX, vertices));
    all.add(new Column(SNAP_DISTANCE, snapDistances));
    if (format != TableFormat.PARQUET) {
      StringBuilder text = new StringBuilder();
      for (int row = -1; row < vertices.size(); row++) {
        for (Column column : all) {
          String value = row < 0 ? column.name : column.values.get(row);
          text.append(value.isEmpty() ? "" : CsvText.encodeField(value, verbatim)).append(',');
        }
        text.setCharAt(text.length() - 1, '\n');
      }
      return text.toString().getBytes(StandardCharsets.UTF_8);
    }
    List<ParquetColumn> types =
        new ArrayList<>(columns.stream().map(PointTable::selectType).toList());
    types.add(ParquetColumn.forIds(VERTEX, hasTextIds, true));
    types.add(ParquetColumn.forWeights(SNAP_DISTANCE, WeightFormat.FLOAT64, 0, true));
    ParquetRowWriter rows = new ParquetRowWriter(types);
    for (int row = 0; row < vertices.size(); row++) {
      for (int index = 0; index < all.size(); index++) {
        addValue(rows, row, all.get(index).values.get(row), types.get(index).type());
      }
      rows.endRow();
    }
    return rows.finishFile();
  }

  /** A code with a leading zero stays text. */
  private static ParquetColumn selectType(Column column) {
    boolean hasIntegers = column.values.stream().allMatch(INTEGER.asMatchPredicate());
    return !hasIntegers && column.values.stream().allMatch(NUMBER.asMatchPredicate())
        ? ParquetColumn.forWeights(column.name, WeightFormat.FLOAT64, 0, true)
        : ParquetColumn.forIds(column.name, !hasIntegers, true);
  }

  private static void addValue(RowWriter rows, int row, String value, ParquetColumn.Type type) {
    if (value.isEmpty()) {
      rows.addEmpty();
    } else if (type == ParquetColumn.Type.TEXT) {
      byte[] bytes = value.getBytes(StandardCharsets.UTF_8);
      rows.addVertexName(row, bytes, 0, bytes.length);
    } else if (type == ParquetColumn.Type.INTEGER) {
      rows.addId(Long.parseLong(value));
    } else {
      rows.addWeight(Double.doubleToRawLongBits(Double.parseDouble(value)));
    }
  }
}
