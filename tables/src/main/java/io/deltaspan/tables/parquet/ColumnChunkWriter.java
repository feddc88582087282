package io.deltaspan.tables.parquet;

import static io.deltaspan.tables.parquet.ParquetFields.CHUNK_FILE_OFFSET;
import static io.deltaspan.tables.parquet.ParquetFields.CHUNK_METADATA;
import static io.deltaspan.tables.parquet.ParquetFields.CODEC_ZSTD;
import static io.deltaspan.tables.parquet.ParquetFields.COLUMN_CODEC;
import static io.deltaspan.tables.parquet.ParquetFields.COLUMN_COMPRESSED_SIZE;
import static io.deltaspan.tables.parquet.ParquetFields.COLUMN_DATA_OFFSET;
import static io.deltaspan.tables.parquet.ParquetFields.COLUMN_DICTIONARY_OFFSET;
import static io.deltaspan.tables.parquet.ParquetFields.COLUMN_ENCODINGS;
import static io.deltaspan.tables.parquet.ParquetFields.COLUMN_PATH;
import static io.deltaspan.tables.parquet.ParquetFields.COLUMN_STATISTICS;
import static io.deltaspan.tables.parquet.ParquetFields.COLUMN_TYPE;
import static io.deltaspan.tables.parquet.ParquetFields.COLUMN_UNCOMPRESSED_SIZE;
import static io.deltaspan.tables.parquet.ParquetFields.COLUMN_VALUE_COUNT;
import static io.deltaspan.tables.parquet.ParquetFields.DATA_DEFINITION_ENCODING;
import static io.deltaspan.tables.parquet.ParquetFields.DATA_ENCODING;
import static io.deltaspan.tables.parquet.ParquetFields.DATA_REPETITION_ENCODING;
import static io.deltaspan.tables.parquet.ParquetFields.DATA_VALUE_COUNT;
import static io.deltaspan.tables.parquet.ParquetFields.DICTIONARY_ENCODING;
import static io.deltaspan.tables.parquet.ParquetFields.DICTIONARY_VALUE_COUNT;
import static io.deltaspan.tables.parquet.ParquetFields.ENCODING_PLAIN;
import static io.deltaspan.tables.parquet.ParquetFields.ENCODING_RLE;
import static io.deltaspan.tables.parquet.ParquetFields.ENCODING_RLE_DICTIONARY;
import static io.deltaspan.tables.parquet.ParquetFields.PAGE_COMPRESSED_SIZE;
import static io.deltaspan.tables.parquet.ParquetFields.PAGE_CRC;
import static io.deltaspan.tables.parquet.ParquetFields.PAGE_DATA_HEADER;
import static io.deltaspan.tables.parquet.ParquetFields.PAGE_DICTIONARY_HEADER;
import static io.deltaspan.tables.parquet.ParquetFields.PAGE_TYPE;
import static io.deltaspan.tables.parquet.ParquetFields.PAGE_TYPE_DATA;
import static io.deltaspan.tables.parquet.ParquetFields.PAGE_TYPE_DICTIONARY;
import static io.deltaspan.tables.parquet.ParquetFields.PAGE_UNCOMPRESSED_SIZE;
import static io.deltaspan.tables.parquet.ParquetFields.STATISTICS_MAXIMUM;
import static io.deltaspan.tables.parquet.ParquetFields.STATISTICS_MINIMUM;
import static io.deltaspan.tables.parquet.ParquetFields.STATISTICS_NULL_COUNT;
import static io.deltaspan.tables.parquet.ParquetFields.TYPE_DOUBLE;
import static io.deltaspan.tables.parquet.ParquetFields.TYPE_INT64;

import com.github.luben.zstd.Zstd;
import io.deltaspan.common.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32;

/**
 * Encodes one column of a row group as compressed version 1 pages with checksums. Vertex ids get a
 * dictionary and other values are plain, since some readers silently misread the delta encodings.
 */
final class ColumnChunkWriter {
  private static final int PAGE_ROW_COUNT = 1 << 14;

  /** Level 1 saves 7% of the bytes for half again the time (journal/export-encodings.md). */
  private static final int COMPRESSION_LEVEL = -1;

  private final ParquetColumn column;
  private final ByteWriter dataPages = new ByteWriter();

  /** The plain values of the dictionary if there is one, and else of the current page. */
  private final ByteWriter plainValues = new ByteWriter();

  // They grow up to a page, since a cell of a table may have only a few rows.
  private int[] pageLevels = new int[PAGE_ROW_COUNT / 64];
  private int[] pageIndexes = new int[pageLevels.length];

  /** For each key, 1 plus its index in the dictionary, or 0. */
  private int[] entryOfKey = new int[0];

  private int dictionarySize;
  private int pageRowCount;
  private int pageValueCount;
  private long rowCount;
  private long nullCount;
  private long uncompressedBytes;
  private long minimum = Long.MAX_VALUE;
  private long maximum = Long.MIN_VALUE;

  ColumnChunkWriter(ParquetColumn column) {
    this.column = column;
  }

  /** Adds an integer, a non-negative unscaled decimal, or the bits of a non-negative double. */
  void addNumber(long value) {
    putNumber(value);
    endRow(1);
  }

  /** Adds a value through the dictionary. A column takes all of its values in this way, or none. */
  void addKeyedNumber(int key, long value) {
    if (selectEntry(key)) {
      putNumber(value);
    }
    endRow(1);
  }

  void addKeyedText(int key, byte[] bytes, int offset, int length) {
    if (selectEntry(key)) {
      plainValues.putInt(length).putBytes(bytes, offset, length);
    }
    endRow(1);
  }

  void addBinary(byte[] bytes) {
    plainValues.putInt(bytes.length).putBytes(bytes, 0, bytes.length);
    endRow(1);
  }

  void addNull() {
    if (!column.nullable()) {
      throw new IllegalStateException("column " + column.name() + " is not nullable");
    }
    endRow(0);
  }

  /** Appends the chunk to {@code file}, and returns its ColumnChunk struct. */
  ThriftStruct finishChunk(ByteWriter file) {
    if (pageRowCount > 0) {
      writeDataPage();
    }
    long start = file.getSize();
    ThriftStruct metadata = new ThriftStruct();
    List<Integer> encodings = List.of(ENCODING_PLAIN, ENCODING_RLE);
    if (dictionarySize > 0) {
      encodings = List.of(ENCODING_PLAIN, ENCODING_RLE, ENCODING_RLE_DICTIONARY);
      metadata.putField(COLUMN_DICTIONARY_OFFSET, start);
      ThriftStruct description =
          new ThriftStruct()
              .putField(DICTIONARY_VALUE_COUNT, dictionarySize)
              .putField(DICTIONARY_ENCODING, ENCODING_PLAIN);
      writePage(file, PAGE_TYPE_DICTIONARY, PAGE_DICTIONARY_HEADER, description, plainValues);
    }
    metadata.putField(COLUMN_DATA_OFFSET, (long) file.getSize());
    file.putBytes(dataPages.getArray(), 0, dataPages.getSize());
    metadata
        .putField(COLUMN_TYPE, column.type().physicalType)
        .putField(COLUMN_ENCODINGS, encodings)
        .putField(COLUMN_PATH, List.of(column.name()))
        .putField(COLUMN_CODEC, CODEC_ZSTD)
        .putField(COLUMN_VALUE_COUNT, rowCount)
        .putField(COLUMN_UNCOMPRESSED_SIZE, uncompressedBytes)
        .putField(COLUMN_COMPRESSED_SIZE, file.getSize() - start)
        .putField(COLUMN_STATISTICS, describeStatistics());
    return new ThriftStruct().putField(CHUNK_FILE_OFFSET, 0L).putField(CHUNK_METADATA, metadata);
  }

  long getUncompressedBytes() {
    return uncompressedBytes;
  }

  private void putNumber(long value) {
    minimum = Math.min(minimum, value);
    maximum = Math.max(maximum, value);
    if (column.type() == ParquetColumn.Type.WIDE_DECIMAL) {
      plainValues.putByte(0).putLong(Long.reverseBytes(value));
    } else {
      plainValues.putLong(value);
    }
  }

  /** Sets the row's dictionary index, and returns whether its entry is new. */
  private boolean selectEntry(int key) {
    entryOfKey = IntArrays.grow(entryOfKey, key + 1);
    boolean added = entryOfKey[key] == 0;
    if (added) {
      entryOfKey[key] = ++dictionarySize;
    }
    pageIndexes[pageValueCount] = entryOfKey[key] - 1;
    return added;
  }

  private void endRow(int definitionLevel) {
    pageValueCount += definitionLevel;
    pageLevels[pageRowCount++] = definitionLevel;
    if (pageRowCount == PAGE_ROW_COUNT) {
      writeDataPage();
    } else if (pageRowCount == pageLevels.length) {
      pageLevels = Arrays.copyOf(pageLevels, 4 * pageRowCount);
      pageIndexes = Arrays.copyOf(pageIndexes, pageLevels.length);
    }
  }

  private ThriftStruct describeStatistics() {
    ThriftStruct statistics = new ThriftStruct().putField(STATISTICS_NULL_COUNT, nullCount);
    int type = column.type().physicalType;
    // The bits of negative doubles do not order like the numbers.
    if (nullCount < rowCount && (type == TYPE_INT64 || (type == TYPE_DOUBLE && minimum >= 0))) {
      // The specification asks for -0.0 as the minimum of doubles that include a zero.
      long lowerBound = type == TYPE_DOUBLE && minimum == 0 ? Long.MIN_VALUE : minimum;
      statistics
          .putField(STATISTICS_MINIMUM, new ByteWriter().putLong(lowerBound).toByteArray())
          .putField(STATISTICS_MAXIMUM, new ByteWriter().putLong(maximum).toByteArray());
    }
    return statistics;
  }

  private void writeDataPage() {
    ByteWriter page = new ByteWriter();
    if (column.nullable()) {
      ByteWriter levels = new ByteWriter();
      HybridEncoder.writeValues(levels, pageLevels, pageRowCount, 1);
      page.putInt(levels.getSize()).putBytes(levels.getArray(), 0, levels.getSize());
    }
    if (dictionarySize > 0) {
      int bitWidth = Integer.SIZE - Integer.numberOfLeadingZeros(dictionarySize);
      HybridEncoder.writeValues(page.putByte(bitWidth), pageIndexes, pageValueCount, bitWidth);
    } else {
      page.putBytes(plainValues.getArray(), 0, plainValues.getSize());
      plainValues.clear();
    }
    ThriftStruct description =
        new ThriftStruct()
            .putField(DATA_VALUE_COUNT, pageRowCount)
            .putField(DATA_ENCODING, dictionarySize > 0 ? ENCODING_RLE_DICTIONARY : ENCODING_PLAIN)
            .putField(DATA_DEFINITION_ENCODING, ENCODING_RLE)
            .putField(DATA_REPETITION_ENCODING, ENCODING_RLE);
    writePage(dataPages, PAGE_TYPE_DATA, PAGE_DATA_HEADER, description, page);
    rowCount += pageRowCount;
    nullCount += pageRowCount - pageValueCount;
    pageRowCount = 0;
    pageValueCount = 0;
  }

  private void writePage(
      ByteWriter output, int type, int headerField, ThriftStruct description, ByteWriter content) {
    byte[] compressed = Zstd.compress(content.toByteArray(), COMPRESSION_LEVEL);
    CRC32 checksum = new CRC32();
    checksum.update(compressed);
    int start = output.getSize();
    new ThriftStruct()
        .putField(PAGE_TYPE, type)
        .putField(PAGE_UNCOMPRESSED_SIZE, content.getSize())
        .putField(PAGE_COMPRESSED_SIZE, compressed.length)
        .putField(PAGE_CRC, (int) checksum.getValue())
        .putField(headerField, description)
        .write(output);
    uncompressedBytes += output.getSize() - start + content.getSize();
    output.putBytes(compressed, 0, compressed.length);
  }
}
