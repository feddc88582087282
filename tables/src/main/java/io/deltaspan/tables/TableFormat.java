package io.deltaspan.tables;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.tables.parquet.ParquetColumn;
import io.deltaspan.tables.parquet.ParquetJoiner;
import io.deltaspan.tables.parquet.ParquetRowWriter;
import it.unimi.dsi.fastutil.io.FastByteArrayOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The file formats of exports. */
public enum TableFormat {
  CSV("text/csv; charset=utf-8"),
  PARQUET("application/vnd.apache.parquet"),
  GEOJSON("application/geo+json");

  private static final int MAX_WRITE_BYTES = 1 << 18;

  private final String contentType;

  TableFormat(String contentType) {
    this.contentType = contentType;
  }

  /** Returns the format whose file extension is {@code name}; CSV for null. */
  public static TableFormat parse(@Nullable String name) {
    return switch (name) {
      case null -> CSV;
      case "csv" -> CSV;
      case "parquet" -> PARQUET;
      case "geojson" -> GEOJSON;
      default ->
          throw new DeltaspanException(
              ErrorCode.INVALID_INPUT,
              "format must be csv, parquet or geojson, not '" + name + "'");
    };
  }

  public String getExtension() {
    return name().toLowerCase(Locale.ROOT);
  }

  public String getContentType() {
    return contentType;
  }

  public TableJoiner createJoiner(OutputStream output) {
    return switch (this) {
      case CSV -> new CsvJoiner(output);
      case PARQUET -> new ParquetJoiner(output);
      case GEOJSON -> new GeoJsonRowWriter.Joiner(output);
    };
  }

  /** Returns a whole file with the rows that {@code producer} writes. A geometry comes last. */
  public byte[] encodeTable(
      List<ParquetColumn> columns,
      WeightFormat weightFormat,
      boolean verbatimIds,
      Consumer<RowWriter> producer) {
    if (this == PARQUET) {
      ParquetRowWriter rows = new ParquetRowWriter(columns);
      producer.accept(rows);
      return rows.finishFile();
    }
    if (this == GEOJSON) {
      GeoJsonRowWriter rows = new GeoJsonRowWriter(columns, weightFormat);
      producer.accept(rows);
      return rows.finishFile();
    }
    FastByteArrayOutputStream output = new FastByteArrayOutputStream();
    CsvRowWriter rows = new CsvRowWriter(output, weightFormat, ',', verbatimIds);
    rows.writeHeader(
        columns.stream()
            .map(column -> CsvText.encodeField(column.name(), verbatimIds))
            .collect(Collectors.joining(",")));
    producer.accept(rows);
    rows.flush();
    return Arrays.copyOf(output.array, output.length);
  }

  /** Returns one file with the rows of {@code tables}, of which there is at least one. */
  public byte[] joinTables(List<byte[]> tables) {
    if (tables.size() == 1) {
      return tables.getFirst();
    }
    ByteArrayOutputStream output =
        new ByteArrayOutputStream(tables.stream().mapToInt(table -> table.length).sum());
    TableJoiner joiner = createJoiner(output);
    try {
      for (byte[] table : tables) {
        joiner.appendTable(table);
      }
      joiner.finishFile();
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
    return output.toByteArray();
  }

  /** Writes {@code bytes[start, end)} in blocks, since streams copy a whole write to a buffer. */
  public static void writeRange(OutputStream output, byte[] bytes, int start, int end)
      throws IOException {
    for (int offset = start; offset < end; offset += MAX_WRITE_BYTES) {
      output.write(bytes, offset, Math.min(MAX_WRITE_BYTES, end - offset));
    }
  }

  /** Keeps the header line of the first table only. */
  private static final class CsvJoiner implements TableJoiner {
    private final OutputStream output;
    private boolean hasHeader;

    CsvJoiner(OutputStream output) {
      this.output = output;
    }

    @Override
    public void appendTable(byte[] table, int tableBytes) throws IOException {
      int start = 0;
      if (hasHeader) {
        do {
          start++;
        } while (table[start - 1] != '\n');
      }
      hasHeader = true;
      writeRange(output, table, start, tableBytes);
    }

    @Override
    public void finishFile() throws IOException {
      output.flush();
    }
  }
}
