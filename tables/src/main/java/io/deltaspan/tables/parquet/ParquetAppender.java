package io.deltaspan.tables.parquet;

import static io.deltaspan.tables.parquet.ParquetFields.ENTRY_KEY;
import static io.deltaspan.tables.parquet.ParquetFields.ENTRY_VALUE;
import static io.deltaspan.tables.parquet.ParquetFields.FILE_COLUMN_ORDERS;
import static io.deltaspan.tables.parquet.ParquetFields.FILE_KEY_VALUES;
import static io.deltaspan.tables.parquet.ParquetFields.FILE_ROW_GROUPS;
import static io.deltaspan.tables.parquet.ParquetFields.FILE_SCHEMA;
import static io.deltaspan.tables.parquet.ParquetFields.GROUP_COLUMNS;
import static io.deltaspan.tables.parquet.ParquetFields.GROUP_COMPRESSED_SIZE;
import static io.deltaspan.tables.parquet.ParquetFields.GROUP_ROW_COUNT;
import static io.deltaspan.tables.parquet.ParquetFields.GROUP_SIZE;
import static io.deltaspan.tables.parquet.ParquetFields.GROUP_SORTING_COLUMNS;
import static io.deltaspan.tables.parquet.ParquetFields.SCHEMA_CHILD_COUNT;
import static io.deltaspan.tables.parquet.ParquetFields.SCHEMA_NAME;
import static io.deltaspan.tables.parquet.ParquetFields.SCHEMA_TYPE;

import io.deltaspan.common.ByteWriter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Adds columns to a Parquet file of any writer. Its pages stay at their offsets and are not
 * decoded, so its columns keep their values and types.
 */
public final class ParquetAppender {
  /** Returns a file of {@link ParquetRowWriter} with the new columns of a range of rows. */
  public interface RowEncoder {
    byte[] encodeRows(int startRow, int endRow);
  }

  /** Spark, Avro and Iceberg repeat the schema in these entries, which would hide new columns. */
  private static final Pattern SCHEMA_KEY = Pattern.compile(".*\\.(schema|row\\.metadata)");

  private ParquetAppender() {}

  /** Returns {@code file} without the columns {@code removedNames}, and with {@code columns}. */
  public static byte[] appendColumns(
      byte[] file, List<String> removedNames, List<ParquetColumn> columns, RowEncoder encoder) {
    ThriftStruct metadata = ParquetFields.readFooter(file, file.length);
    byte[] emptyFile = encoder.encodeRows(0, 0);
    ThriftStruct added = ParquetFields.readFooter(emptyFile, emptyFile.length);
    BitSet removedColumns = editSchema(metadata, removedNames, columns);
    ByteWriter output =
        new ByteWriter().putBytes(file, 0, ParquetFields.findFooter(file, file.length));
    List<ThriftStruct> groups = new ArrayList<>();
    int startRow = 0;
    for (ThriftStruct group : metadata.<List<ThriftStruct>>getField(FILE_ROW_GROUPS)) {
      int endRow = startRow + Math.toIntExact(group.<Long>getField(GROUP_ROW_COUNT));
      if (endRow > startRow) {
        appendChunks(group, removedColumns, encoder.encodeRows(startRow, endRow), output);
        groups.add(group);
      }
      startRow = endRow;
    }
    metadata.putField(FILE_ROW_GROUPS, groups);
    if (metadata.hasField(FILE_COLUMN_ORDERS)) {
      replaceColumns(metadata, FILE_COLUMN_ORDERS, removedColumns, added);
    }
    if (metadata.hasField(FILE_KEY_VALUES)) {
      editEntries(metadata, removedNames, columns);
    }
    return ParquetFields.appendFooter(output, metadata).toByteArray();
  }

  /** Returns the indexes of the removed columns among the leaves of the old schema. */
  private static BitSet editSchema(
      ThriftStruct metadata, List<String> removedNames, List<ParquetColumn> columns) {
    List<ThriftStruct> elements = metadata.getField(FILE_SCHEMA);
    ThriftStruct root = elements.getFirst();
    List<ThriftStruct> schema = new ArrayList<>(List.of(root));
    BitSet removedColumns = new BitSet();
    int leafCount = 0;
    // The elements are in depth-first order, so these are the rest of the current nested column.
    int pendingCount = 0;
    for (ThriftStruct element : elements.subList(1, elements.size())) {
      int childCount =
          element.hasField(SCHEMA_CHILD_COUNT) ? element.<Integer>getField(SCHEMA_CHILD_COUNT) : 0;
      boolean isLeaf = childCount == 0 && element.hasField(SCHEMA_TYPE);
      if (isLeaf && pendingCount == 0 && removedNames.contains(readString(element, SCHEMA_NAME))) {
        removedColumns.set(leafCount);
      } else {
        schema.add(element);
      }
      leafCount += isLeaf ? 1 : 0;
      pendingCount = Math.max(0, pendingCount - 1) + childCount;
    }
    columns.forEach(column -> schema.add(column.describeSchema()));
    root.putField(
        SCHEMA_CHILD_COUNT,
        root.<Integer>getField(SCHEMA_CHILD_COUNT) - removedColumns.cardinality() + columns.size());
    metadata.putField(FILE_SCHEMA, schema);
    return removedColumns;
  }

  /** Writes the pages of {@code addedFile}, and adds its columns to {@code group}. */
  private static void appendChunks(
      ThriftStruct group, BitSet removedColumns, byte[] addedFile, ByteWriter output) {
    ThriftStruct addedGroup =
        ParquetFields.readFooter(addedFile, addedFile.length)
            .<List<ThriftStruct>>getField(FILE_ROW_GROUPS)
            .getFirst();
    ParquetFields.shiftPages(addedGroup, (long) output.getSize() - Integer.BYTES);
    output.putBytes(
        addedFile,
        Integer.BYTES,
        ParquetFields.findFooter(addedFile, addedFile.length) - Integer.BYTES);
    replaceColumns(group, GROUP_COLUMNS, removedColumns, addedGroup);
    group.putField(
        GROUP_SIZE, group.<Long>getField(GROUP_SIZE) + addedGroup.<Long>getField(GROUP_SIZE));
    // Both are optional, and may describe removed columns.
    group.removeField(GROUP_SORTING_COLUMNS);
    group.removeField(GROUP_COMPRESSED_SIZE);
  }

  /** Edits a list with an element per column, to which that of {@code added} is appended. */
  private static void replaceColumns(
      ThriftStruct struct, int fieldId, BitSet removedColumns, ThriftStruct added) {
    List<ThriftStruct> old = struct.getField(fieldId);
    struct.putField(
        fieldId,
        Stream.concat(
                IntStream.range(0, old.size())
                    .filter(index -> !removedColumns.get(index))
                    .mapToObj(old::get),
                added.<List<ThriftStruct>>getField(fieldId).stream())
            .toList());
  }

  private static void editEntries(
      ThriftStruct metadata, List<String> removedNames, List<ParquetColumn> columns) {
    List<ThriftStruct> entries =
        new ArrayList<>(metadata.<List<ThriftStruct>>getField(FILE_KEY_VALUES));
    entries.removeIf(entry -> SCHEMA_KEY.matcher(readString(entry, ENTRY_KEY)).matches());
    for (ThriftStruct entry : entries) {
      String key = readString(entry, ENTRY_KEY);
      if (key.equals(ArrowSchemas.KEY)) {
        entry.putField(
            ENTRY_VALUE,
            ArrowSchemas.appendFields(readString(entry, ENTRY_VALUE), removedNames, columns));
      } else if (entry.hasField(ENTRY_VALUE)) {
        entry.putField(
            ENTRY_VALUE,
            ParquetMetadata.removePandasColumns(key, entry.getField(ENTRY_VALUE), removedNames));
      }
    }
    metadata.putField(FILE_KEY_VALUES, entries);
  }

  private static String readString(ThriftStruct struct, int fieldId) {
    return new String(struct.<byte[]>getField(fieldId), StandardCharsets.UTF_8);
  }
}
