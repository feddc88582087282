package io.deltaspan.tables;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.tables.parquet.ParquetColumn;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Writes rows as the features of an RFC 7946 collection, one per line. The geometry comes last. */
final class GeoJsonRowWriter implements RowWriter {
  private static final String HEAD = "{\"type\":\"FeatureCollection\",\"features\":[";
  private static final String TAIL = "\n]}\n";

  /** Joins the features of several collections. */
  static final class Joiner implements TableJoiner {
    private final OutputStream output;
    private boolean hasFeatures;

    Joiner(OutputStream output) {
      this.output = output;
    }

    @Override
    public void appendTable(byte[] table, int tableBytes) throws IOException {
      if (tableBytes > HEAD.length() + TAIL.length()) {
        writeText(hasFeatures ? "," : HEAD);
        hasFeatures = true;
        TableFormat.writeRange(output, table, HEAD.length(), tableBytes - TAIL.length());
      }
    }

    @Override
    public void finishFile() throws IOException {
      writeText(hasFeatures ? TAIL : HEAD + TAIL);
      output.flush();
    }

    private void writeText(String text) throws IOException {
      output.write(text.getBytes(StandardCharsets.UTF_8));
    }
  }

  private final WeightFormat weightFormat;

  /** The text before the value of each column. */
  private final String[] prefixes;

  private final StringBuilder text = new StringBuilder(HEAD);
  private int columnIndex;

  GeoJsonRowWriter(List<ParquetColumn> columns, WeightFormat weightFormat) {
    this.weightFormat = weightFormat;
    prefixes =
        columns.stream().map(column -> "," + quoteText(column.name()) + ":").toArray(String[]::new);
    prefixes[0] = "\n{\"type\":\"Feature\",\"properties\":{" + prefixes[0].substring(1);
    prefixes[prefixes.length - 1] = "},\"geometry\":";
  }

  private static String quoteText(String value) {
    return '"' + new String(JsonStringEncoder.getInstance().quoteAsString(value)) + '"';
  }

  private StringBuilder startValue() {
    if (columnIndex == 0 && text.length() > HEAD.length()) {
      text.append(',');
    }
    return text.append(prefixes[columnIndex++]);
  }

  @Override
  public void addId(long id) {
    startValue().append(id);
  }

  @Override
  public void addVertexId(int key, long id) {
    addId(id);
  }

  @Override
  public void addVertexName(int key, byte[] bytes, int offset, int length) {
    startValue().append(quoteText(new String(bytes, offset, length, StandardCharsets.UTF_8)));
  }

  @Override
  public void addWeight(long value) {
    addNumber(value, weightFormat);
  }

  @Override
  public void addNumber(long value, WeightFormat format) {
    startValue().append(format.format(value));
  }

  @Override
  public void addGeometry(double... coordinates) {
    startValue().append(formatGeometry(coordinates));
  }

  /** Cuts an edge whose shorter way crosses the antimeridian in two (RFC 7946, section 3.1.9). */
  static String formatGeometry(double... coordinates) {
    if (coordinates.length == 2) {
      return "{\"type\":\"Point\",\"coordinates\":" + formatPoints(coordinates) + "}";
    }
    if (Math.abs(coordinates[2] - coordinates[0]) <= 180) {
      return "{\"type\":\"LineString\",\"coordinates\":[" + formatPoints(coordinates) + "]}";
    }
    double meridian = Math.copySign(180, coordinates[0]);
    double startDegrees = 180 - Math.abs(coordinates[0]);
    double share =
        startDegrees == 0 ? 0 : startDegrees / (startDegrees + 180 - Math.abs(coordinates[2]));
    double latitude =
        Math.rint((coordinates[1] + share * (coordinates[3] - coordinates[1])) * 1e7) / 1e7;
    return "{\"type\":\"MultiLineString\",\"coordinates\":[[%s],[%s]]}"
        .formatted(
            formatPoints(coordinates[0], coordinates[1], meridian, latitude),
            formatPoints(-meridian, latitude, coordinates[2], coordinates[3]));
  }

  private static String formatPoints(double... coordinates) {
    return "[" + CsvRowWriter.formatCoordinates(coordinates, ",", "],[") + "]";
  }

  @Override
  public void addEmpty() {
    startValue().append("null");
  }

  @Override
  public void endRow() {
    text.append('}');
    columnIndex = 0;
  }

  /** Returns the whole file. Call it once. */
  byte[] finishFile() {
    return text.append(TAIL).toString().getBytes(StandardCharsets.UTF_8);
  }
}
