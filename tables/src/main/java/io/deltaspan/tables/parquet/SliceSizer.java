package io.deltaspan.tables.parquet;

import dev.hardwood.metadata.ColumnMetaData;
import dev.hardwood.metadata.Encoding;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.metadata.SizeStatistics;
import io.deltaspan.tables.schema.AttributeColumns;
import io.deltaspan.tables.schema.ColumnRole;
import io.deltaspan.tables.schema.FileLayout;
import java.util.stream.IntStream;

/** Estimates from a file's footer the memory in which rows of a row group are parsed. */
public record SliceSizer(FileLayout layout, AttributeColumns attributes) {
  /** A row is held in four columns, and one of them packed. */
  private static final int BYTES_PER_ROW = 40;

  /** A mantissa and its decimal count. */
  private static final int BYTES_PER_ATTRIBUTE = 10;

  /** The buffer of text ids doubles, and is copied when it does. */
  private static final int NAME_COPY_COUNT = 3;

  long estimateRowBytes(RowGroup group) {
    long nameBytes =
        IntStream.range(0, group.columns().size())
            .filter(
                column -> hasRole(column, ColumnRole.SOURCE) || hasRole(column, ColumnRole.TARGET))
            .mapToLong(column -> measureTextBytes(group.columns().get(column).metaData()))
            .sum();
    return BYTES_PER_ROW
        + (long) BYTES_PER_ATTRIBUTE * attributes.names().size()
        + NAME_COPY_COUNT * (nameBytes / Math.max(1, group.numRows()));
  }

  /** Every slice reads all pages of one column at a time, and wraps a copy of them. */
  long estimatePageBytes(RowGroup group) {
    return 2
        * IntStream.range(0, group.columns().size())
            .filter(
                column ->
                    !hasRole(column, ColumnRole.IGNORED) || layout.isAttribute(column, attributes))
            .mapToLong(column -> group.columns().get(column).metaData().totalCompressedSize())
            .max()
            .orElse(0);
  }

  private boolean hasRole(int column, ColumnRole role) {
    return layout.roles().get(column) == role;
  }

  /** A slice holds each entry of a dictionary once, but expands the shared prefixes of deltas. */
  static long measureTextBytes(ColumnMetaData column) {
    if (column.type() != PhysicalType.BYTE_ARRAY
        && column.type() != PhysicalType.FIXED_LEN_BYTE_ARRAY) {
      return 0;
    }
    SizeStatistics sizes = column.sizeStatistics();
    Long unencodedBytes = sizes == null ? null : sizes.unencodedByteArrayDataBytes();
    long bytes =
        unencodedBytes != null && column.encodings().contains(Encoding.DELTA_BYTE_ARRAY)
            ? unencodedBytes
            : column.totalUncompressedSize();
    return Math.clamp(bytes, 0, 1L << 48);
  }
}
