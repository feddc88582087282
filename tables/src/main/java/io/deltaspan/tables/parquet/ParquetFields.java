package io.deltaspan.tables.parquet;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import java.util.List;

/** The ids of the fields and enum values of parquet.thrift that are in use. */
final class ParquetFields {
  /** {@code PAR1}, which begins and ends a file. */
  static final int MAGIC = 0x31524150;

  static final int FILE_VERSION = 1;
  static final int FILE_SCHEMA = 2;
  static final int FILE_ROW_COUNT = 3;
  static final int FILE_ROW_GROUPS = 4;
  static final int FILE_KEY_VALUES = 5;
  static final int FILE_CREATED_BY = 6;
  static final int FILE_COLUMN_ORDERS = 7;

  static final int ENTRY_KEY = 1;
  static final int ENTRY_VALUE = 2;
  static final int ORDER_TYPE_DEFINED = 1;

  static final int SCHEMA_TYPE = 1;
  static final int SCHEMA_TYPE_LENGTH = 2;
  static final int SCHEMA_REPETITION = 3;
  static final int SCHEMA_NAME = 4;
  static final int SCHEMA_CHILD_COUNT = 5;
  static final int SCHEMA_CONVERTED_TYPE = 6;
  static final int SCHEMA_SCALE = 7;
  static final int SCHEMA_PRECISION = 8;
  static final int SCHEMA_LOGICAL_TYPE = 10;
  static final int LOGICAL_STRING = 1;
  static final int LOGICAL_DECIMAL = 5;
  static final int DECIMAL_SCALE = 1;
  static final int DECIMAL_PRECISION = 2;

  static final int GROUP_COLUMNS = 1;
  static final int GROUP_SIZE = 2;
  static final int GROUP_ROW_COUNT = 3;
  static final int GROUP_SORTING_COLUMNS = 4;
  static final int GROUP_COMPRESSED_SIZE = 6;
  static final int CHUNK_FILE_OFFSET = 2;
  static final int CHUNK_METADATA = 3;

  static final int COLUMN_TYPE = 1;
  static final int COLUMN_ENCODINGS = 2;
  static final int COLUMN_PATH = 3;
  static final int COLUMN_CODEC = 4;
  static final int COLUMN_VALUE_COUNT = 5;
  static final int COLUMN_UNCOMPRESSED_SIZE = 6;
  static final int COLUMN_COMPRESSED_SIZE = 7;
  static final int COLUMN_DATA_OFFSET = 9;
  static final int COLUMN_DICTIONARY_OFFSET = 11;
  static final int COLUMN_STATISTICS = 12;
  static final int STATISTICS_NULL_COUNT = 3;
  static final int STATISTICS_MAXIMUM = 5;
  static final int STATISTICS_MINIMUM = 6;

  static final int PAGE_TYPE = 1;
  static final int PAGE_UNCOMPRESSED_SIZE = 2;
  static final int PAGE_COMPRESSED_SIZE = 3;
  static final int PAGE_CRC = 4;
  static final int PAGE_DATA_HEADER = 5;
  static final int PAGE_DICTIONARY_HEADER = 7;
  static final int DICTIONARY_VALUE_COUNT = 1;
  static final int DICTIONARY_ENCODING = 2;
  static final int DATA_VALUE_COUNT = 1;
  static final int DATA_ENCODING = 2;
  static final int DATA_DEFINITION_ENCODING = 3;
  static final int DATA_REPETITION_ENCODING = 4;

  static final int TYPE_INT64 = 2;
  static final int TYPE_DOUBLE = 5;
  static final int TYPE_BYTE_ARRAY = 6;
  static final int TYPE_FIXED_LENGTH_BYTE_ARRAY = 7;
  static final int CONVERTED_UTF8 = 0;
  static final int CONVERTED_DECIMAL = 5;
  static final int REPETITION_REQUIRED = 0;
  static final int REPETITION_OPTIONAL = 1;
  static final int ENCODING_PLAIN = 0;
  static final int ENCODING_RLE = 3;
  static final int ENCODING_RLE_DICTIONARY = 8;
  static final int CODEC_ZSTD = 6;
  static final int PAGE_TYPE_DATA = 0;
  static final int PAGE_TYPE_DICTIONARY = 2;

  private ParquetFields() {}

  /** Returns the offset of the metadata of the file in {@code bytes[0, sizeBytes)}. */
  static int findFooter(byte[] bytes, int sizeBytes) {
    int footerEnd = sizeBytes - 2 * Integer.BYTES;
    return footerEnd - new ByteReader(bytes, footerEnd, Integer.BYTES).getInt();
  }

  static ThriftStruct readFooter(byte[] bytes, int sizeBytes) {
    int start = findFooter(bytes, sizeBytes);
    return ThriftStruct.read(new ByteReader(bytes, start, sizeBytes - start));
  }

  /** Adds {@code shiftBytes} to the offsets of the pages of a row group of ours. */
  static void shiftPages(ThriftStruct group, long shiftBytes) {
    for (ThriftStruct chunk : group.<List<ThriftStruct>>getField(GROUP_COLUMNS)) {
      ThriftStruct column = chunk.getField(CHUNK_METADATA);
      for (int field : List.of(COLUMN_DATA_OFFSET, COLUMN_DICTIONARY_OFFSET)) {
        if (column.hasField(field)) {
          column.putField(field, column.<Long>getField(field) + shiftBytes);
        }
      }
    }
  }

  /** Appends the end of a file: its metadata, their length and the magic number. */
  static ByteWriter appendFooter(ByteWriter output, ThriftStruct fileMetadata) {
    int start = output.getSize();
    fileMetadata.write(output);
    return output.putInt(output.getSize() - start).putInt(MAGIC);
  }
}
