package io.deltaspan.engine.sssp;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.FormatVersion;
import io.deltaspan.engine.PartSource;
import java.util.Arrays;
import java.util.Objects;

/**
 * The stored result of one wave in one cell: a column of distances per source, behind an offset
 * table. A plain wave stores all owned vertices and an indexed wave far fewer; both store the
 * {@link DistanceChecksum} of all owned vertices. The layout is in docs/formats.md.
 */
public final class WavePart {
  /** The size that a wave's width keeps every part below. */
  public static final int MAX_BYTES = 128 << 20;

  private static final int FORMAT_VERSION = 1;
  private static final int HEADER_BYTES = 1 + Integer.BYTES;

  /** One source's stored distances, and the checksum of the distances of all owned vertices. */
  public record Column(long[] distances, int checksum) {}

  private final int sourceCount;
  private final ByteWriter header = new ByteWriter();
  private final ByteWriter columns = new ByteWriter();

  /** Starts a part, to which the caller appends {@code sourceCount} columns in order. */
  public WavePart(int sourceCount) {
    this.sourceCount = sourceCount;
    header.putByte(FORMAT_VERSION).putInt(sourceCount);
    appendOffset();
  }

  /** Returns an upper bound on the bytes that a column of {@code count} distances adds. */
  public static long getMaxColumnBytes(int count) {
    return 64 + 8L * count + count / 16;
  }

  /** Appends the first {@code count} of {@code distances} as the next source's column. */
  public void appendColumn(long[] distances, int count, int checksum) {
    DistanceCodec.writeDistances(columns.putInt(checksum), distances, 0, count);
    appendOffset();
  }

  public byte[] toByteArray() {
    if (header.getSize() != getOffsetPosition(sourceCount + 1)) {
      throw new IllegalStateException("a wave part needs exactly " + sourceCount + " columns");
    }
    byte[] content = Arrays.copyOf(header.getArray(), header.getSize() + columns.getSize());
    System.arraycopy(columns.getArray(), 0, content, header.getSize(), columns.getSize());
    return content;
  }

  /** Makes two range reads: the start of the offset table, then the column. */
  public static Column readColumn(PartSource waveParts, int partIndex, int sourceIndex) {
    byte[] table = waveParts.readRange(partIndex, 0, getOffsetPosition(sourceIndex + 2));
    checkSourceIndex(table, sourceIndex);
    int start = readOffset(table, sourceIndex);
    int length = readOffset(table, sourceIndex + 1) - start;
    return decodeColumn(new ByteReader(waveParts.readRange(partIndex, start, length)));
  }

  /** Reads one column of a part whose whole {@code content} is in memory. */
  public static Column readColumn(byte[] content, int sourceIndex) {
    checkSourceIndex(content, sourceIndex);
    int start = readOffset(content, sourceIndex);
    return decodeColumn(new ByteReader(content, start, content.length - start));
  }

  private static void checkSourceIndex(byte[] table, int sourceIndex) {
    Objects.checkIndex(
        sourceIndex, FormatVersion.openPart(table, "wave part", FORMAT_VERSION).getInt());
  }

  private static int readOffset(byte[] table, int sourceIndex) {
    return new ByteReader(table, getOffsetPosition(sourceIndex), Integer.BYTES).getInt();
  }

  private static Column decodeColumn(ByteReader input) {
    int checksum = input.getInt();
    return new Column(DistanceCodec.readDistances(input), checksum);
  }

  private void appendOffset() {
    header.putInt(Math.addExact(getOffsetPosition(sourceCount + 1), columns.getSize()));
  }

  private static int getOffsetPosition(int sourceIndex) {
    return HEADER_BYTES + sourceIndex * Integer.BYTES;
  }
}
