package io.deltaspan.tables.parquet;

import dev.hardwood.HardwoodContext;
import dev.hardwood.internal.HardwoodContextImpl;
import dev.hardwood.internal.compression.CodecExpansion;
import dev.hardwood.internal.compression.Decompressor;
import dev.hardwood.internal.encoding.RleBitPackingHybridDecoder;
import dev.hardwood.internal.metadata.DataPageHeader;
import dev.hardwood.internal.metadata.DataPageHeaderV2;
import dev.hardwood.internal.metadata.DictionaryPageHeader;
import dev.hardwood.internal.metadata.PageHeader;
import dev.hardwood.internal.thrift.PageHeaderReader;
import dev.hardwood.internal.thrift.PageHeaderWriter;
import dev.hardwood.internal.thrift.ThriftCompactReader;
import dev.hardwood.internal.thrift.ThriftCompactWriter;
import dev.hardwood.metadata.CompressionCodec;
import dev.hardwood.metadata.Encoding;
import io.deltaspan.tables.values.InvalidRowException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.zip.CRC32;

/**
 * Decompresses the valid column chunks that Hardwood 1.1.0.Final cannot read. It misreads some LZ4
 * pages in Hadoop's framing without an error (its issues 2379 and 2382), and refuses the padding
 * that fastparquet appends to a page. Its public API does not expose pages, hence the internal
 * classes.
 *
 * @param isPadded whether fastparquet wrote the chunk
 * @param hasLevels whether the column may have nulls
 */
record ParquetPageRewriter(
    HardwoodContext context,
    CompressionCodec codec,
    boolean isPadded,
    boolean hasLevels,
    boolean isBoolean) {

  private static final int PADDING_BYTES = 8;
  private static final int LEVEL_BATCH_SIZE = 1024;

  boolean isRequired() {
    return isPadded || codec == CompressionCodec.LZ4;
  }

  /** Returns the pages of {@code chunk} without compression and padding. */
  byte[] rewritePages(byte[] chunk) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream(chunk.length);
    ByteBuffer input = ByteBuffer.wrap(chunk);
    while (input.hasRemaining()) {
      ThriftCompactReader thrift = new ThriftCompactReader(input.slice());
      PageHeader header = PageHeaderReader.read(thrift);
      int start = input.position() + thrift.getBytesRead();
      ByteBuffer body = input.slice(start, header.compressedPageSize());
      input.position(start + body.remaining());
      if (header.crc() != null && header.crc() != computeCrc(body.duplicate())) {
        throw new IOException("a page has another CRC than its header states");
      }
      ThriftCompactWriter newHeader = new ThriftCompactWriter();
      byte[] newBody =
          switch (header.type()) {
            case DICTIONARY_PAGE -> rewriteDictionary(header, body, newHeader);
            case DATA_PAGE -> rewriteVersion1(header, body, newHeader);
            case DATA_PAGE_V2 -> rewriteVersion2(header, body, newHeader);
            default -> throw new IOException("a page has the type " + header.type());
          };
      output.writeBytes(newHeader.toByteArray());
      output.writeBytes(newBody);
    }
    return output.toByteArray();
  }

  private byte[] rewriteDictionary(PageHeader header, ByteBuffer body, ThriftCompactWriter output)
      throws IOException {
    DictionaryPageHeader page = header.dictionaryPageHeader();
    byte[] bytes = decompressBytes(body, header.uncompressedPageSize());
    int crc = computeCrc(ByteBuffer.wrap(bytes));
    PageHeaderWriter.writeDictionaryPageV1(
        output, page.numValues(), bytes.length, bytes.length, crc, page.encoding());
    return bytes;
  }

  private byte[] rewriteVersion1(PageHeader header, ByteBuffer body, ThriftCompactWriter output)
      throws IOException {
    DataPageHeader page = header.dataPageHeader();
    if (hasLevels && page.definitionLevelEncoding() != Encoding.RLE) {
      throw new InvalidRowException(
          "the level encoding %s is not supported with the codec %s; write the file with snappy or zstd"
              .formatted(page.definitionLevelEncoding(), codec));
    }
    byte[] bytes = decompressBytes(body, header.uncompressedPageSize());
    int end = bytes.length - PADDING_BYTES;
    if (isPadded
        && page.encoding() == Encoding.PLAIN
        && end >= 0
        && ByteBuffer.wrap(bytes).getLong(end) == 0) {
      bytes = Arrays.copyOf(bytes, end);
    }
    if (isPadded && isBoolean && page.encoding() == Encoding.PLAIN) {
      bytes = cutBooleans(bytes, page.numValues());
    }
    int crc = computeCrc(ByteBuffer.wrap(bytes));
    PageHeaderWriter.writeDataPageV1(
        output, page.numValues(), bytes.length, bytes.length, crc, page.encoding());
    return bytes;
  }

  private byte[] rewriteVersion2(PageHeader header, ByteBuffer body, ThriftCompactWriter output)
      throws IOException {
    DataPageHeaderV2 page = header.dataPageHeaderV2();
    int levelBytes = page.definitionLevelsByteLength() + page.repetitionLevelsByteLength();
    ByteBuffer values = body.slice(levelBytes, body.remaining() - levelBytes);
    if (page.isCompressed()) {
      values = ByteBuffer.wrap(decompressBytes(values, header.uncompressedPageSize() - levelBytes));
    }
    if (isPadded && isBoolean && page.encoding() == Encoding.PLAIN) {
      values.limit(measureBooleans(values.remaining(), page.numValues() - page.numNulls()));
    }
    ByteBuffer bytes = ByteBuffer.allocate(levelBytes + values.remaining());
    bytes.put(body.slice(0, levelBytes)).put(values).flip();
    PageHeaderWriter.writeDataPageV2(
        output,
        page.numValues(),
        page.numNulls(),
        page.numRows(),
        bytes.limit(),
        bytes.limit(),
        computeCrc(bytes),
        page.encoding(),
        page.definitionLevelsByteLength(),
        page.repetitionLevelsByteLength(),
        false);
    return bytes.array();
  }

  /** Removes the padding of a page of version 1, whose levels tell how many values it has. */
  private byte[] cutBooleans(byte[] page, int rowCount) {
    int start = 0;
    int valueCount = rowCount;
    if (hasLevels) {
      int levelBytes = ByteBuffer.wrap(page).order(ByteOrder.LITTLE_ENDIAN).getInt();
      start = Integer.BYTES + levelBytes;
      RleBitPackingHybridDecoder decoder =
          new RleBitPackingHybridDecoder(page, Integer.BYTES, levelBytes, 1);
      int[] levels = new int[LEVEL_BATCH_SIZE];
      valueCount = 0;
      for (int remaining = rowCount; remaining > 0; remaining -= levels.length) {
        int count = Math.min(remaining, levels.length);
        decoder.readInts(levels, 0, count);
        valueCount += Arrays.stream(levels, 0, count).sum();
      }
    }
    return Arrays.copyOf(page, start + measureBooleans(page.length - start, valueCount));
  }

  /** fastparquet appends a whole byte if the values fill their last one. */
  private static int measureBooleans(int sizeBytes, int valueCount) {
    return valueCount == Byte.SIZE * (sizeBytes - 1L) ? sizeBytes - 1 : sizeBytes;
  }

  private byte[] decompressBytes(ByteBuffer input, int sizeBytes) throws IOException {
    CodecExpansion.requireWithinExpansion("a page", codec, input.remaining(), sizeBytes);
    byte[] bytes = new byte[sizeBytes];
    if (sizeBytes == 0) {
      return bytes;
    }
    if (codec == CompressionCodec.LZ4) {
      Lz4Pages.decompressPage(input, bytes);
      return bytes;
    }
    HardwoodContextImpl library = HardwoodContextImpl.of(context);
    Decompressor decompressor = library.decompressorFactory().getDecompressor(codec);
    return library.decode(buffers -> decompressor.decompress(input, sizeBytes, bytes, buffers));
  }

  private static int computeCrc(ByteBuffer bytes) {
    CRC32 crc = new CRC32();
    crc.update(bytes);
    return (int) crc.getValue();
  }
}
