package io.deltaspan.format.result;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.FormatVersion;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.legacy.RankedSavings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * The stored result of one batch in one cell: a column of distances per source, behind an offset
 * table. A column has all owned vertices, or far fewer from which a read restores them, and the
 * {@link DistanceChecksum} of all owned vertices. The layout is in docs/formats.md.
 *
 * <p>A part may have a preamble. If that is a {@link SavingReference}, its columns store only their
 * differences from it.
 */
public final class SourceBatchPart {
  /** The size to which parts are planned. */
  public static final int MAX_BYTES = 128 << 20;

  private static final int FORMAT_VERSION = 1;
  private static final int HEADER_BYTES = 1 + Integer.BYTES;

  private static final int DISTANCES = 0;
  private static final int RANKED_SAVINGS = 1;
  private static final int WORDS = 2;
  private static final int SAVINGS = 3;

  /** The offset table is cached in multiples of this size, which saves a read per column. */
  private static final int TABLE_BYTES = 4096;

  private record TableKey(int partIndex, int sizeBytes) implements PartSource.DerivedKey<byte[]> {}

  /** Reads {@code length} bytes of one part, from {@code offset}. */
  private interface RangeReader {
    ByteReader readRange(int offset, int length);
  }

  /**
   * The words of one source's stored distances, and the checksum of the distances of all owned
   * vertices.
   */
  public record Column(long[] distances, int checksum) {}

  /** One source's column in an encoded part. */
  public record ColumnReference(byte[] part, int sourceIndex) {
    private int findStart() {
      return readOffset(part, sourceIndex);
    }

    private int findEnd() {
      return readOffset(part, sourceIndex + 1);
    }
  }

  private final int sourceCount;
  private final ByteWriter header = new ByteWriter();
  private final ByteWriter minima = new ByteWriter();
  private final ByteWriter columns = new ByteWriter();

  /** Starts a part, to which the caller appends {@code sourceCount} columns in order. */
  public SourceBatchPart(int sourceCount) {
    this(sourceCount, new byte[0]);
  }

  private SourceBatchPart(int sourceCount, byte[] preamble) {
    this.sourceCount = sourceCount;
    columns.putBytes(preamble, 0, preamble.length);
    header.putByte(FORMAT_VERSION).putInt(sourceCount);
    appendOffset();
  }

  /** Starts a part that has {@code preamble} before its first column. */
  public static SourceBatchPart createWithPreamble(int sourceCount, byte[] preamble) {
    return new SourceBatchPart(sourceCount, preamble);
  }

  /** Reads at most {@code maxLength} bytes of what precedes the first column. */
  public static ByteReader readPreamble(PartSource batchParts, int partIndex, int maxLength) {
    byte[] table = batchParts.readRange(partIndex, 0, getOffsetPosition(1));
    int start = getColumnsPosition(readSourceCount(table));
    int length = Math.min(maxLength, readOffset(table, 0) - start);
    return new ByteReader(
        length == 0 ? new byte[0] : batchParts.readRange(partIndex, start, length));
  }

  /** Returns what precedes the first column in the whole {@code content} of a part. */
  public static byte[] readPreamble(byte[] content) {
    return Arrays.copyOfRange(
        content, getColumnsPosition(readSourceCount(content)), readOffset(content, 0));
  }

  /** Returns whether two whole parts have the same column and minimum for one source. */
  public static boolean hasEqualColumns(byte[] left, byte[] right, int sourceIndex) {
    return readMinimum(left, sourceIndex) == readMinimum(right, sourceIndex)
        && Arrays.equals(
            left,
            readOffset(left, sourceIndex),
            readOffset(left, sourceIndex + 1),
            right,
            readOffset(right, sourceIndex),
            readOffset(right, sourceIndex + 1));
  }

  /** Returns an upper bound on the bytes that a column of {@code count} distances adds. */
  public static long getMaxColumnBytes(int count) {
    return 72 + 8L * count + count / 16;
  }

  /**
   * Returns the smallest of the first {@code count} of {@code distances}, or {@code UNREACHABLE}.
   */
  public static long findMinimum(long[] distances, int count) {
    long minimum = WeightFormat.UNREACHABLE;
    for (int index = 0; index < count; index++) {
      minimum = Math.min(minimum, distances[index]);
    }
    return minimum;
  }

  /**
   * Appends the first {@code count} of {@code distances} as the next source's column. {@code
   * checksum} and {@code minDistance} describe all owned vertices, stored or not.
   */
  public void appendColumn(long[] distances, int count, int checksum, long minDistance) {
    appendColumn(distances, count, 1, checksum, minDistance);
  }

  /** Appends distances of {@code wordCount} words; the checksum and minimum are of rounded ones. */
  public void appendColumn(
      long[] distances, int count, int wordCount, int checksum, long minDistance) {
    minima.putLong(minDistance);
    columns.putInt(checksum).putByte(wordCount == 1 ? DISTANCES : WORDS);
    if (wordCount > 1) {
      columns.putByte(wordCount);
    }
    DistanceCodec.writeDistances(columns, distances, 0, count, wordCount);
    appendOffset();
  }

  /** Appends a {@code column} for {@link SavingReference#readDistances}. */
  public void appendSavings(ByteWriter column, int checksum, long minDistance) {
    minima.putLong(minDistance);
    columns.putInt(checksum).putByte(SAVINGS).putBytes(column.getArray(), 0, column.getSize());
    appendOffset();
  }

  public byte[] toByteArray() {
    return toByteArray(new byte[0]);
  }

  /** Returns the part, with a {@code trailer} after the last column that reads ignore. */
  public byte[] toByteArray(byte[] trailer) {
    if (header.getSize() != getOffsetPosition(sourceCount + 1)) {
      throw new IllegalStateException("a batch part needs exactly " + sourceCount + " columns");
    }
    return new ByteWriter(header.getSize() + minima.getSize() + columns.getSize() + trailer.length)
        .putBytes(header.getArray(), 0, header.getSize())
        .putBytes(minima.getArray(), 0, minima.getSize())
        .putBytes(columns.getArray(), 0, columns.getSize())
        .putBytes(trailer, 0, trailer.length)
        .getArray();
  }

  public static byte[] readTrailer(byte[] content) {
    return Arrays.copyOfRange(
        content, readOffset(content, readSourceCount(content)), content.length);
  }

  /** Returns one part with the columns of all {@code parts}, which have no reference. */
  public static byte[] concatenate(List<byte[]> parts, byte[] trailer) {
    return concatenate(new byte[0], parts, trailer);
  }

  /** The same, with a {@linkplain #createWithPreamble preamble}. */
  public static byte[] concatenate(byte[] preamble, List<byte[]> parts, byte[] trailer) {
    List<ColumnReference> columns = new ArrayList<>();
    for (byte[] content : parts) {
      for (int source = 0; source < readSourceCount(content); source++) {
        columns.add(new ColumnReference(content, source));
      }
    }
    return joinColumns(preamble, columns, trailer);
  }

  /** Returns one part with {@code columns}, whose parts have no reference. */
  public static byte[] joinColumns(byte[] preamble, List<ColumnReference> columns, byte[] trailer) {
    ByteWriter header = new ByteWriter().putByte(FORMAT_VERSION).putInt(columns.size());
    int offset = getColumnsPosition(columns.size()) + preamble.length;
    header.putInt(offset);
    for (ColumnReference column : columns) {
      offset = Math.addExact(offset, column.findEnd() - column.findStart());
      header.putInt(offset);
    }
    columns.forEach(column -> header.putLong(readMinimum(column.part(), column.sourceIndex())));
    // A part may have hundreds of megabytes, so it is allocated once.
    ByteWriter output =
        new ByteWriter(offset + trailer.length)
            .putBytes(header.getArray(), 0, header.getSize())
            .putBytes(preamble, 0, preamble.length);
    for (ColumnReference column : columns) {
      output.putBytes(column.part(), column.findStart(), column.findEnd() - column.findStart());
    }
    return output.putBytes(trailer, 0, trailer.length).getArray();
  }

  /** Returns each source's smallest distance in the cell; queries skip cells by it. */
  public static long[] readMinima(PartSource batchParts, int partIndex, int sourceCount) {
    byte[] table = batchParts.readRange(partIndex, 0, getColumnsPosition(sourceCount));
    Objects.checkIndex(sourceCount - 1, readSourceCount(table));
    ByteReader input =
        new ByteReader(table, getOffsetPosition(sourceCount + 1), sourceCount * Long.BYTES);
    long[] minima = new long[sourceCount];
    Arrays.setAll(minima, _ -> input.getLong());
    return minima;
  }

  /** Returns one source's smallest distance, from the whole {@code content} of a part. */
  public static long readMinimum(byte[] content, int sourceIndex) {
    int position = getOffsetPosition(readSourceCount(content) + 1) + sourceIndex * Long.BYTES;
    return new ByteReader(content, position, Long.BYTES).getLong();
  }

  /** Reads the start of the offset table, the column and, if it needs it, the reference. */
  public static Column readColumn(PartSource batchParts, int partIndex, int sourceIndex) {
    int tableBytes = Math.ceilDiv(getOffsetPosition(sourceIndex + 2), TABLE_BYTES) * TABLE_BYTES;
    return readColumn(
        batchParts.getDerived(
            new TableKey(partIndex, tableBytes),
            () -> batchParts.readRange(partIndex, 0, tableBytes),
            table -> table.length),
        sourceIndex,
        (offset, length) -> new ByteReader(batchParts.readRange(partIndex, offset, length)));
  }

  /**
   * Returns a part with {@code count} consecutive columns of a stored one, which has no reference.
   */
  public static byte[] readColumns(PartSource batchParts, int partIndex, int first, int count) {
    byte[] table = batchParts.readRange(partIndex, 0, getOffsetPosition(first + count + 1));
    Objects.checkFromIndexSize(first, count, readSourceCount(table));
    int start = readOffset(table, first);
    int length = readOffset(table, first + count) - start;
    int position = getColumnsPosition(count);
    ByteWriter output = new ByteWriter(position + length).putByte(FORMAT_VERSION).putInt(count);
    for (int column = 0; column <= count; column++) {
      output.putInt(position + readOffset(table, first + column) - start);
    }
    int firstMinimum = getOffsetPosition(readSourceCount(table) + 1) + first * Long.BYTES;
    int minimaLength = count * Long.BYTES;
    output.putBytes(batchParts.readRange(partIndex, firstMinimum, minimaLength), 0, minimaLength);
    return output.putBytes(batchParts.readRange(partIndex, start, length), 0, length).getArray();
  }

  /** Reads one column of a part whose whole {@code content} is in memory. */
  public static Column readColumn(byte[] content, int sourceIndex) {
    return readColumn(
        content, sourceIndex, (offset, length) -> new ByteReader(content, offset, length));
  }

  private static Column readColumn(byte[] table, int sourceIndex, RangeReader part) {
    int sourceCount = readSourceCount(table);
    int start = readOffset(table, Objects.checkIndex(sourceIndex, sourceCount));
    ByteReader input = part.readRange(start, readOffset(table, sourceIndex + 1) - start);
    int checksum = input.getInt();
    int kind = input.getByte();
    if (kind == DISTANCES || kind == WORDS) {
      int wordCount = kind == WORDS ? input.getByte() : 1;
      return new Column(DistanceCodec.readDistances(input, wordCount), checksum);
    }
    int tableEnd = getColumnsPosition(sourceCount);
    ByteReader preamble = part.readRange(tableEnd, readOffset(table, 0) - tableEnd);
    long[] values =
        kind == RANKED_SAVINGS
            ? RankedSavings.readDistances(input, DistanceCodec.readDistances(preamble))
            : SavingReference.read(preamble).readDistances(input);
    return new Column(values, checksum);
  }

  /** {@code table} is a part, or at least its first five bytes. */
  public static int readSourceCount(byte[] table) {
    return FormatVersion.openPart(table, "batch part", FORMAT_VERSION).getInt();
  }

  private static int readOffset(byte[] table, int sourceIndex) {
    return new ByteReader(table, getOffsetPosition(sourceIndex), Integer.BYTES).getInt();
  }

  private void appendOffset() {
    header.putInt(Math.addExact(getColumnsPosition(sourceCount), columns.getSize()));
  }

  private static int getColumnsPosition(int sourceCount) {
    return getOffsetPosition(sourceCount + 1) + sourceCount * Long.BYTES;
  }

  private static int getOffsetPosition(int sourceIndex) {
    return HEADER_BYTES + sourceIndex * Integer.BYTES;
  }
}
