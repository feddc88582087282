package io.deltaspan.tables.parquet;

import static io.deltaspan.tables.parquet.ParquetFields.ENTRY_KEY;
import static io.deltaspan.tables.parquet.ParquetFields.ENTRY_VALUE;
import static io.deltaspan.tables.parquet.ParquetFields.FILE_COLUMN_ORDERS;
import static io.deltaspan.tables.parquet.ParquetFields.FILE_CREATED_BY;
import static io.deltaspan.tables.parquet.ParquetFields.FILE_KEY_VALUES;
import static io.deltaspan.tables.parquet.ParquetFields.FILE_ROW_COUNT;
import static io.deltaspan.tables.parquet.ParquetFields.FILE_ROW_GROUPS;
import static io.deltaspan.tables.parquet.ParquetFields.FILE_SCHEMA;
import static io.deltaspan.tables.parquet.ParquetFields.FILE_VERSION;
import static io.deltaspan.tables.parquet.ParquetFields.GROUP_COLUMNS;
import static io.deltaspan.tables.parquet.ParquetFields.GROUP_ROW_COUNT;
import static io.deltaspan.tables.parquet.ParquetFields.GROUP_SIZE;
import static io.deltaspan.tables.parquet.ParquetFields.MAGIC;
import static io.deltaspan.tables.parquet.ParquetFields.ORDER_TYPE_DEFINED;
import static io.deltaspan.tables.parquet.ParquetFields.SCHEMA_CHILD_COUNT;
import static io.deltaspan.tables.parquet.ParquetFields.SCHEMA_NAME;
import static io.deltaspan.tables.parquet.ParquetFields.appendFooter;

import io.deltaspan.common.ByteWriter;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.tables.RowWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Builds a Parquet file of at most one row group in memory. The bytes depend only on the rows, so
 * any node encodes a piece of an export alike, and {@link ParquetJoiner} joins the pieces without
 * decoding them.
 */
public final class ParquetRowWriter implements RowWriter {
  private static final int WKB_LITTLE_ENDIAN = 1;
  private static final int WKB_POINT = 1;
  private static final int WKB_LINE_STRING = 2;

  private final SortedMap<String, String> entries = new TreeMap<>();
  private final List<ParquetColumn> columns;
  private final ColumnChunkWriter[] chunks;
  private int columnIndex;
  private long rowCount;

  public ParquetRowWriter(List<ParquetColumn> columns) {
    this.columns = columns;
    chunks = columns.stream().map(ColumnChunkWriter::new).toArray(ColumnChunkWriter[]::new);
    columns.getLast().describeGeometry().ifPresent(value -> entries.put("geo", value));
  }

  @Override
  public void addMetadata(Map<String, String> newEntries) {
    entries.putAll(newEntries);
  }

  @Override
  public void addId(long id) {
    chunks[columnIndex++].addNumber(id);
  }

  @Override
  public void addVertexId(int key, long id) {
    chunks[columnIndex++].addKeyedNumber(key, id);
  }

  @Override
  public void addVertexName(int key, byte[] bytes, int offset, int length) {
    chunks[columnIndex++].addKeyedText(key, bytes, offset, length);
  }

  @Override
  public void addWeight(long value) {
    chunks[columnIndex++].addNumber(value);
  }

  @Override
  public void addNumber(long value, WeightFormat format) {
    addWeight(value);
  }

  @Override
  public void addGeometry(double... coordinates) {
    ByteWriter binary = new ByteWriter(9 + 8 * coordinates.length).putByte(WKB_LITTLE_ENDIAN);
    if (coordinates.length == 2) {
      binary.putInt(WKB_POINT);
    } else {
      binary.putInt(WKB_LINE_STRING).putInt(coordinates.length / 2);
    }
    for (double coordinate : coordinates) {
      binary.putLong(Double.doubleToLongBits(coordinate));
    }
    chunks[columnIndex++].addBinary(binary.toByteArray());
  }

  @Override
  public void addEmpty() {
    chunks[columnIndex++].addNull();
  }

  @Override
  public void endRow() {
    columnIndex = 0;
    rowCount++;
  }

  /** Returns the whole file. Call it once. */
  public byte[] finishFile() {
    ByteWriter file = new ByteWriter().putInt(MAGIC);
    List<ThriftStruct> rowGroups = new ArrayList<>();
    if (rowCount > 0) {
      List<ThriftStruct> chunkMetadata =
          Stream.of(chunks).map(chunk -> chunk.finishChunk(file)).toList();
      rowGroups.add(
          new ThriftStruct()
              .putField(GROUP_COLUMNS, chunkMetadata)
              .putField(
                  GROUP_SIZE,
                  Stream.of(chunks).mapToLong(ColumnChunkWriter::getUncompressedBytes).sum())
              .putField(GROUP_ROW_COUNT, rowCount));
    }
    List<ThriftStruct> schema = new ArrayList<>();
    schema.add(
        new ThriftStruct()
            .putField(SCHEMA_NAME, "schema")
            .putField(SCHEMA_CHILD_COUNT, columns.size()));
    columns.forEach(column -> schema.add(column.describeSchema()));
    ThriftStruct order = new ThriftStruct().putField(ORDER_TYPE_DEFINED, new ThriftStruct());
    ThriftStruct metadata =
        new ThriftStruct()
            .putField(FILE_VERSION, 2)
            .putField(FILE_SCHEMA, schema)
            .putField(FILE_ROW_COUNT, rowCount)
            .putField(FILE_ROW_GROUPS, rowGroups)
            .putField(FILE_CREATED_BY, "deltaspan version 1.0.0 (build 0)")
            .putField(FILE_COLUMN_ORDERS, Collections.nCopies(columns.size(), order));
    if (!entries.isEmpty()) {
      metadata.putField(
          FILE_KEY_VALUES,
          entries.entrySet().stream()
              .map(
                  entry ->
                      new ThriftStruct()
                          .putField(ENTRY_KEY, entry.getKey())
                          .putField(ENTRY_VALUE, entry.getValue()))
              .toList());
    }
    return appendFooter(file, metadata).toByteArray();
  }
}
