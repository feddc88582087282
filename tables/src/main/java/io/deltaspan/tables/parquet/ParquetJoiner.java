package io.deltaspan.tables.parquet;

import static io.deltaspan.tables.parquet.ParquetFields.FILE_ROW_COUNT;
import static io.deltaspan.tables.parquet.ParquetFields.FILE_ROW_GROUPS;
import static io.deltaspan.tables.parquet.ParquetFields.appendFooter;

import io.deltaspan.common.ByteWriter;
import io.deltaspan.tables.TableFormat;
import io.deltaspan.tables.TableJoiner;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Joins files of {@link ParquetRowWriter}: it copies their row groups and writes one footer with
 * the new offsets. Until then no reader accepts the output. It keeps about 200 bytes per row group.
 */
public final class ParquetJoiner implements TableJoiner {
  private final OutputStream output;
  private final List<ThriftStruct.Encoded> rowGroups = new ArrayList<>();
  private @Nullable ThriftStruct fileMetadata;
  private long sizeBytes;
  private long rowCount;

  public ParquetJoiner(OutputStream output) {
    this.output = output;
  }

  @Override
  public void appendTable(byte[] table, int tableBytes) throws IOException {
    int footerStart = ParquetFields.findFooter(table, tableBytes);
    fileMetadata = ParquetFields.readFooter(table, tableBytes);
    // Only the first table's magic number is kept.
    int start = sizeBytes == 0 ? 0 : Integer.BYTES;
    for (ThriftStruct group : fileMetadata.<List<ThriftStruct>>getField(FILE_ROW_GROUPS)) {
      ParquetFields.shiftPages(group, sizeBytes - start);
      rowGroups.add(group.encode());
    }
    rowCount += fileMetadata.<Long>getField(FILE_ROW_COUNT);
    TableFormat.writeRange(output, table, start, footerStart);
    sizeBytes += footerStart - start;
  }

  @Override
  public void finishFile() throws IOException {
    ThriftStruct metadata =
        Objects.requireNonNull(fileMetadata, "no table was appended")
            .putField(FILE_ROW_COUNT, rowCount)
            .putField(FILE_ROW_GROUPS, rowGroups);
    ByteWriter footer = appendFooter(new ByteWriter(), metadata);
    TableFormat.writeRange(output, footer.getArray(), 0, footer.getSize());
    output.flush();
  }
}
