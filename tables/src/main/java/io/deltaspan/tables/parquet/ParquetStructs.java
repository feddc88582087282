package io.deltaspan.tables.parquet;

import static io.deltaspan.tables.parquet.ParquetFields.FILE_SCHEMA;
import static io.deltaspan.tables.parquet.ParquetFields.SCHEMA_CHILD_COUNT;
import static io.deltaspan.tables.parquet.ParquetFields.SCHEMA_CONVERTED_TYPE;
import static io.deltaspan.tables.parquet.ParquetFields.SCHEMA_LOGICAL_TYPE;
import static io.deltaspan.tables.parquet.ParquetFields.SCHEMA_TYPE;

import dev.hardwood.internal.metadata.PageHeader;
import dev.hardwood.internal.thrift.PageHeaderReader;
import dev.hardwood.internal.thrift.ThriftCompactReader;
import io.deltaspan.tables.FileContent;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.BitSet;

/** Reads the parts of a file's Thrift structs that the library's public API does not expose. */
final class ParquetStructs {
  /** The footer's length and the signature. */
  private static final int TRAILER_BYTES = 8;

  /** A header has the page's statistics, whose strings writers limit to 4 KiB each. */
  private static final int MAX_PAGE_HEADER_BYTES = 64 << 10;

  /** {@code sizeBytes} includes the header. A dictionary has no values of rows. */
  record Page(long sizeBytes, int valueCount) {}

  private ParquetStructs() {}

  static Page readPageHeader(FileContent file, long offset) throws IOException {
    ThriftCompactReader thrift =
        new ThriftCompactReader(ByteBuffer.wrap(file.readRange(offset, MAX_PAGE_HEADER_BYTES)));
    PageHeader header = PageHeaderReader.read(thrift);
    return new Page(
        (long) thrift.getBytesRead() + header.compressedPageSize(),
        switch (header.type()) {
          case DATA_PAGE -> header.dataPageHeader().numValues();
          case DATA_PAGE_V2 -> header.dataPageHeaderV2().numValues();
          default -> 0;
        });
  }

  /** Returns the indexes of the columns that have a logical or a converted type in the footer. */
  static BitSet findAnnotatedColumns(FileContent file) {
    long end = file.getSizeBytes() - TRAILER_BYTES;
    int sizeBytes =
        ByteBuffer.wrap(file.readRange(end, Integer.BYTES)).order(ByteOrder.LITTLE_ENDIAN).getInt();
    ByteBuffer footer = ByteBuffer.wrap(file.readRange(end - sizeBytes, sizeBytes));
    ThriftCompactReader thrift = new ThriftCompactReader(footer.slice());
    for (int field = thrift.readFieldHeader();
        ThriftCompactReader.fieldId(field) != FILE_SCHEMA;
        field = thrift.readFieldHeader()) {
      thrift.skipField(ThriftCompactReader.fieldType(field));
    }
    int elementCount = ThriftCompactReader.listSize(thrift.readListHeader());
    BitSet annotatedColumns = new BitSet();
    for (int element = 0, columnIndex = 0; element < elementCount; element++) {
      // Field ids are relative within a struct, so each needs a reader of its own.
      thrift =
          new ThriftCompactReader(
              footer.position(footer.position() + thrift.getBytesRead()).slice());
      boolean isColumn = false;
      boolean isGroup = false;
      boolean isAnnotated = false;
      for (int field; (field = thrift.readFieldHeader()) != ThriftCompactReader.STOP_FIELD; ) {
        int fieldId = ThriftCompactReader.fieldId(field);
        isColumn |= fieldId == SCHEMA_TYPE;
        isAnnotated |= fieldId == SCHEMA_CONVERTED_TYPE || fieldId == SCHEMA_LOGICAL_TYPE;
        if (fieldId == SCHEMA_CHILD_COUNT) {
          isGroup = thrift.readI32() > 0;
        } else {
          thrift.skipField(ThriftCompactReader.fieldType(field));
        }
      }
      if (isColumn && !isGroup) {
        annotatedColumns.set(columnIndex++, isAnnotated);
      }
    }
    return annotatedColumns;
  }
}
