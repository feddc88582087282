package io.deltaspan.tables.edges;

import dev.hardwood.InputFile;
import dev.hardwood.internal.metadata.DataPageHeaderV2;
import dev.hardwood.internal.metadata.PageHeader;
import dev.hardwood.internal.thrift.OffsetIndexReader;
import dev.hardwood.internal.thrift.PageHeaderReader;
import dev.hardwood.internal.thrift.ThriftCompactReader;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.CompressionCodec;
import dev.hardwood.metadata.PageLocation;
import dev.hardwood.metadata.PageType;
import io.deltaspan.common.ByteReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Gives the Parquet library the footer of a file, and then only pages whose sizes were checked.
 * Hardwood 1.1.0.Beta3 loops forever on a page that exceeds its column chunk, and lets native code
 * write past its buffer if a snappy page is longer than its header says. Its public API does not
 * expose page headers, hence the internal classes. Version 1.1.0.Final checks both itself, and
 * needs only the methods of {@link InputFile}.
 */
final class ParquetInput implements InputFile {

  private final FileContent file;

  /** The readable ranges by offset; none until the footer has been read. */
  private volatile NavigableMap<Long, byte[]> ranges = new TreeMap<>();

  ParquetInput(FileContent file) {
    this.file = file;
  }

  /** Reads and checks {@code chunk}, and confines all further reads to it. */
  void selectColumn(ColumnChunk chunk) throws IOException {
    long offset = chunk.chunkStartOffset();
    byte[] bytes = readFile(offset, Math.toIntExact(chunk.metaData().totalCompressedSize()));
    List<Long> dataPageOffsets = new ArrayList<>();
    for (int position = 0; position < bytes.length; ) {
      ThriftCompactReader thrift =
          new ThriftCompactReader(
              ByteBuffer.wrap(bytes, position, bytes.length - position).slice());
      PageHeader header = PageHeaderReader.read(thrift);
      if (header.type() == PageType.DATA_PAGE || header.type() == PageType.DATA_PAGE_V2) {
        dataPageOffsets.add(offset + position);
      }
      position += thrift.getBytesRead();
      Objects.checkFromIndexSize(position, header.compressedPageSize(), bytes.length);
      if (chunk.metaData().codec() == CompressionCodec.SNAPPY) {
        validateSnappyLength(header, bytes, position);
      }
      position += header.compressedPageSize();
    }
    NavigableMap<Long, byte[]> checked = new TreeMap<>(Map.of(offset, bytes));
    if (chunk.offsetIndexOffset() != null && chunk.offsetIndexLength() != null) {
      byte[] index = readFile(chunk.offsetIndexOffset(), chunk.offsetIndexLength());
      List<PageLocation> pages =
          OffsetIndexReader.read(new ThriftCompactReader(ByteBuffer.wrap(index))).pageLocations();
      if (!pages.stream().map(PageLocation::offset).toList().equals(dataPageOffsets)) {
        throw new IOException("the offset index does not match the pages");
      }
      checked.putIfAbsent(chunk.offsetIndexOffset(), index);
    }
    ranges = checked;
  }

  private static void validateSnappyLength(PageHeader header, byte[] bytes, int start)
      throws IOException {
    DataPageHeaderV2 levels =
        header.type() == PageType.DATA_PAGE_V2 ? header.dataPageHeaderV2() : null;
    int levelBytes =
        levels == null
            ? 0
            : levels.definitionLevelsByteLength() + levels.repetitionLevelsByteLength();
    Objects.checkFromIndexSize(0, levelBytes, header.compressedPageSize());
    ByteReader stream =
        new ByteReader(bytes, start + levelBytes, header.compressedPageSize() - levelBytes);
    if ((levels == null || levels.isCompressed())
        && stream.hasRemaining()
        && stream.getVarLong() != header.uncompressedPageSize() - levelBytes) {
      throw new IOException("a snappy page has another length than its header states");
    }
  }

  @Override
  public ByteBuffer readRange(long offset, int length) {
    if (ranges.isEmpty()) {
      return ByteBuffer.wrap(readFile(offset, length));
    }
    Map.Entry<Long, byte[]> range = Objects.requireNonNull(ranges.floorEntry(offset));
    return ByteBuffer.wrap(range.getValue())
        .slice(Math.toIntExact(offset - range.getKey()), length);
  }

  private byte[] readFile(long offset, int length) {
    Objects.checkFromToIndex(offset, offset + length, file.getSizeBytes());
    return file.readRange(offset, length);
  }

  @Override
  public void open() {}

  @Override
  public long length() {
    return file.getSizeBytes();
  }

  @Override
  public String name() {
    return file.getName();
  }

  @Override
  public void close() {}
}
