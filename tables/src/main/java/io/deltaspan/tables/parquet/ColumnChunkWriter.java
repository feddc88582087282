package io.deltaspan.tables.parquet;

import static io.deltaspan.tables.parquet.ParquetFields.CHUNK_FILE_OFFSET;
import static io.deltaspan.tables.parquet.ParquetFields.CHUNK_METADATA;
import static io.deltaspan.tables.parquet.ParquetFields.CODEC_UNCOMPRESSED;
import static io.deltaspan.tables.parquet.ParquetFields.COLUMN_CODEC;
import static io.deltaspan.tables.parquet.ParquetFields.COLUMN_COMPRESSED_SIZE;
import static io.deltaspan.tables.parquet.ParquetFields.COLUMN_DATA_OFFSET;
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
import static io.deltaspan.tables.parquet.ParquetFields.ENCODING_RLE;
import static io.deltaspan.tables.parquet.ParquetFields.PAGE_COMPRESSED_SIZE;
import static io.deltaspan.tables.parquet.ParquetFields.PAGE_CRC;
import static io.deltaspan.tables.parquet.ParquetFields.PAGE_DATA_HEADER;
import static io.deltaspan.tables.parquet.ParquetFields.PAGE_TYPE;
import static io.deltaspan.tables.parquet.ParquetFields.PAGE_TYPE_DATA;
import static io.deltaspan.tables.parquet.ParquetFields.PAGE_UNCOMPRESSED_SIZE;
import static io.deltaspan.tables.parquet.ParquetFields.STATISTICS_MAXIMUM;
import static io.deltaspan.tables.parquet.ParquetFields.STATISTICS_MINIMUM;
import static io.deltaspan.tables.parquet.ParquetFields.STATISTICS_NULL_COUNT;
import static io.deltaspan.tables.parquet.ParquetFields.TYPE_DOUBLE;
import static io.deltaspan.tables.parquet.ParquetFields.TYPE_INT64;

import io.deltaspan.common.ByteWriter;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.zip.CRC32;

/** Encodes one column of a row group as uncompressed version 1 data pages with checksums. */
final class ColumnChunkWriter {
  private static final int PAGE_ROW_COUNT = 1 << 14;

  private final ParquetColumn column;
  private final DeltaEncoder encoder = new DeltaEncoder();
  private final ByteWriter chunk = new ByteWriter();
  private final ByteWriter page = new ByteWriter();

  /** The page's numbers; for text, the length of the prefix shared with the previous value. */
  private final long[] values = new long[PAGE_ROW_COUNT];

  private final long[] suffixLengths;
  private final ByteWriter suffixes = new ByteWriter();
  private final ByteWriter previousText = new ByteWriter();
  private final BitSet pageNulls = new BitSet();
  private int pageRowCount;
  private int pageValueCount;
  private long rowCount;
  private long nullCount;
  private long minimum = Long.MAX_VALUE;
  private long maximum;

  ColumnChunkWriter(ParquetColumn column) {
    this.column = column;
    suffixLengths = new long[column.type() == ParquetColumn.Type.TEXT ? PAGE_ROW_COUNT : 0];
  }

  /** Adds a non-negative integer, unscaled decimal, or the bits of a non-negative double. */
  void addNumber(long value) {
    values[pageValueCount++] = value;
    endValue();
  }

  void addText(byte[] bytes, int offset, int length) {
    int mismatch =
        Arrays.mismatch(
            previousText.getArray(), 0, previousText.getSize(), bytes, offset, offset + length);
    int prefixLength = mismatch < 0 ? length : mismatch;
    if (mismatch >= 0) {
      suffixes.putBytes(bytes, offset + prefixLength, length - prefixLength);
      previousText.clear();
      previousText.putBytes(bytes, offset, length);
    }
    suffixLengths[pageValueCount] = (long) length - prefixLength;
    addNumber(prefixLength);
  }

  void addNull() {
    if (!column.nullable()) {
      throw new IllegalStateException("column " + column.name() + " is not nullable");
    }
    pageNulls.set(pageRowCount);
    endValue();
  }

  private void endValue() {
    if (++pageRowCount == PAGE_ROW_COUNT) {
      writePage();
    }
  }

  /** Appends the chunk to {@code file}, and returns its ColumnChunk struct. */
  ThriftStruct finishChunk(ByteWriter file) {
    if (pageRowCount > 0) {
      writePage();
    }
    ThriftStruct metadata =
        new ThriftStruct()
            .putField(COLUMN_TYPE, column.type().physicalType)
            .putField(COLUMN_ENCODINGS, List.of(ENCODING_RLE, column.type().encoding))
            .putField(COLUMN_PATH, List.of(column.name()))
            .putField(COLUMN_CODEC, CODEC_UNCOMPRESSED)
            .putField(COLUMN_VALUE_COUNT, rowCount)
            .putField(COLUMN_UNCOMPRESSED_SIZE, (long) chunk.getSize())
            .putField(COLUMN_COMPRESSED_SIZE, (long) chunk.getSize())
            .putField(COLUMN_DATA_OFFSET, (long) file.getSize())
            .putField(COLUMN_STATISTICS, describeStatistics());
    file.putBytes(chunk.getArray(), 0, chunk.getSize());
    return new ThriftStruct().putField(CHUNK_FILE_OFFSET, 0L).putField(CHUNK_METADATA, metadata);
  }

  private ThriftStruct describeStatistics() {
    ThriftStruct statistics = new ThriftStruct().putField(STATISTICS_NULL_COUNT, nullCount);
    int type = column.type().physicalType;
    if (nullCount < rowCount && (type == TYPE_INT64 || type == TYPE_DOUBLE)) {
      // The specification asks for -0.0 as the minimum of doubles that include a zero.
      long lowerBound = type == TYPE_DOUBLE && minimum == 0 ? Long.MIN_VALUE : minimum;
      statistics
          .putField(STATISTICS_MINIMUM, new ByteWriter().putLong(lowerBound).toByteArray())
          .putField(STATISTICS_MAXIMUM, new ByteWriter().putLong(maximum).toByteArray());
    }
    return statistics;
  }

  private void writePage() {
    if (column.nullable()) {
      writeDefinitionLevels();
    }
    writeValues();
    CRC32 checksum = new CRC32();
    checksum.update(page.getArray(), 0, page.getSize());
    new ThriftStruct()
        .putField(PAGE_TYPE, PAGE_TYPE_DATA)
        .putField(PAGE_UNCOMPRESSED_SIZE, page.getSize())
        .putField(PAGE_COMPRESSED_SIZE, page.getSize())
        .putField(PAGE_CRC, (int) checksum.getValue())
        .putField(
            PAGE_DATA_HEADER,
            new ThriftStruct()
                .putField(DATA_VALUE_COUNT, pageRowCount)
                .putField(DATA_ENCODING, column.type().encoding)
                .putField(DATA_DEFINITION_ENCODING, ENCODING_RLE)
                .putField(DATA_REPETITION_ENCODING, ENCODING_RLE))
        .write(chunk);
    chunk.putBytes(page.getArray(), 0, page.getSize());
    for (int index = 0; index < pageValueCount; index++) {
      minimum = Math.min(minimum, values[index]);
      maximum = Math.max(maximum, values[index]);
    }
    rowCount += pageRowCount;
    nullCount += pageRowCount - pageValueCount;
    pageRowCount = 0;
    pageValueCount = 0;
    pageNulls.clear();
    List.of(page, suffixes, previousText).forEach(ByteWriter::clear);
  }

  /** Writes one run: of a repeated 1 if the page has no null, and bit-packed otherwise. */
  private void writeDefinitionLevels() {
    ByteWriter run = new ByteWriter();
    if (pageNulls.isEmpty()) {
      run.putVarLong((long) pageRowCount << 1).putByte(1);
    } else {
      int byteCount = Math.ceilDiv(pageRowCount, Byte.SIZE);
      pageNulls.flip(0, pageRowCount);
      run.putVarLong((long) byteCount << 1 | 1);
      run.putBytes(Arrays.copyOf(pageNulls.toByteArray(), byteCount), 0, byteCount);
    }
    page.putInt(run.getSize()).putBytes(run.getArray(), 0, run.getSize());
  }

  private void writeValues() {
    switch (column.type()) {
      case INTEGER, DECIMAL -> encoder.writeValues(page, values, pageValueCount);
      case DOUBLE -> Arrays.stream(values, 0, pageValueCount).forEach(page::putLong);
      case WIDE_DECIMAL ->
          Arrays.stream(values, 0, pageValueCount)
              .forEach(value -> page.putByte(0).putLong(Long.reverseBytes(value)));
      case TEXT -> {
        encoder.writeValues(page, values, pageValueCount);
        encoder.writeValues(page, suffixLengths, pageValueCount);
        page.putBytes(suffixes.getArray(), 0, suffixes.getSize());
      }
    }
  }
}
