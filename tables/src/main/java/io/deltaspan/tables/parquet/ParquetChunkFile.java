package io.deltaspan.tables.parquet;

import dev.hardwood.InputFile;
import dev.hardwood.internal.thrift.FileMetaDataWriter;
import dev.hardwood.internal.thrift.ThriftCompactWriter;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.ColumnMetaData;
import dev.hardwood.metadata.CompressionCodec;
import dev.hardwood.metadata.FieldPath;
import dev.hardwood.metadata.FileMetaData;
import dev.hardwood.metadata.RepetitionType;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.metadata.SchemaElement;
import dev.hardwood.schema.ColumnSchema;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/**
 * Wraps the pages of one column chunk as a Parquet file in memory. The library then reads them in
 * order and on the calling thread, and sees no index or statistics that damage could have changed.
 */
final class ParquetChunkFile {

  private ParquetChunkFile() {}

  /** The file's only column has the physical type and the levels of {@code column}. */
  static InputFile wrapPages(
      ColumnSchema column, CompressionCodec codec, long rowCount, byte[] pages) {
    List<SchemaElement> schema = createSchema(column);
    int signatureBytes = ParquetReader.SIGNATURE.length;
    ColumnMetaData chunk =
        new ColumnMetaData(
            column.type(),
            List.of(),
            new FieldPath(Collections.nCopies(schema.size() - 1, column.name())),
            codec,
            rowCount,
            pages.length,
            pages.length,
            Map.of(),
            signatureBytes,
            null,
            null,
            null,
            null,
            null,
            List.of(),
            null);
    RowGroup group =
        new RowGroup(
            List.of(new ColumnChunk(chunk, null, null, null, null, "")), pages.length, rowCount);
    ThriftCompactWriter writer = new ThriftCompactWriter();
    FileMetaDataWriter.write(
        writer, new FileMetaData(1, schema, rowCount, List.of(group), Map.of(), null, List.of()));
    byte[] footer = writer.toByteArray();
    return InputFile.of(
        ByteBuffer.allocate(2 * signatureBytes + pages.length + footer.length + Integer.BYTES)
            .order(ByteOrder.LITTLE_ENDIAN)
            .put(ParquetReader.SIGNATURE)
            .put(pages)
            .put(footer)
            .putInt(footer.length)
            .put(ParquetReader.SIGNATURE)
            .flip());
  }

  /** Returns the root, a group for each further definition level, and the column. */
  private static List<SchemaElement> createSchema(ColumnSchema column) {
    String name = column.name();
    int levelCount = column.maxDefinitionLevel();
    List<SchemaElement> schema = new ArrayList<>();
    for (int level = 0; level < Math.max(1, levelCount); level++) {
      RepetitionType repetition = level == 0 ? RepetitionType.REQUIRED : RepetitionType.OPTIONAL;
      schema.add(new SchemaElement(name, null, null, repetition, 1, null, null, null, null, null));
    }
    RepetitionType repetition = levelCount == 0 ? RepetitionType.REQUIRED : RepetitionType.OPTIONAL;
    schema.add(
        new SchemaElement(
            name,
            column.type(),
            column.typeLength(),
            repetition,
            null,
            null,
            null,
            null,
            null,
            null));
    return schema;
  }
}
