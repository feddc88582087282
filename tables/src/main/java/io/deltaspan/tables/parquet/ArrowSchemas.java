package io.deltaspan.tables.parquet;

import com.google.flatbuffers.FlatBufferBuilder;
import io.deltaspan.common.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Base64;
import java.util.List;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.FloatingPoint;
import org.apache.arrow.flatbuf.Int;
import org.apache.arrow.flatbuf.KeyValue;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.MessageHeader;
import org.apache.arrow.flatbuf.Precision;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.Type;
import org.apache.arrow.flatbuf.Utf8;

/**
 * The Arrow schema in a Parquet file's metadata, which alone has types such as durations, time
 * zones and categories.
 */
final class ArrowSchemas {
  static final String KEY = "ARROW:schema";

  private static final int IPC_CONTINUATION_MARKER = -1;

  // The offsets in a table's vtable of Message.header and Schema.fields.
  private static final int HEADER_SLOT = 8;
  private static final int FIELDS_SLOT = 6;

  private ArrowSchemas() {}

  static ByteBuffer decodeMessage(String encoded) {
    ByteBuffer bytes = ByteBuffer.wrap(Base64.getDecoder().decode(encoded));
    // The message follows its length, which since Arrow 0.15 follows the marker.
    bytes.position(bytes.getInt(0) == IPC_CONTINUATION_MARKER ? 2 * Integer.BYTES : Integer.BYTES);
    return bytes.slice().order(ByteOrder.LITTLE_ENDIAN);
  }

  static Schema readSchema(ByteBuffer message) {
    return (Schema) Message.getRootAsMessage(message).header(new Schema());
  }

  /**
   * Returns the {@code encoded} schema without {@code removedNames}, and with {@code columns} at
   * its end. The new message contains the old one and refers to its fields, whatever their types
   * are.
   */
  static String appendFields(
      String encoded, List<String> removedNames, List<ParquetColumn> columns) {
    ByteBuffer message = decodeMessage(encoded);
    Schema schema = readSchema(message);
    FlatBufferBuilder builder = new FlatBufferBuilder();
    byte[] bytes = new byte[message.capacity()];
    message.get(0, bytes);
    builder.prep(Long.BYTES, bytes.length);
    // A builder counts its offsets from the end of its buffer.
    int messageOffset = builder.createByteVector(bytes) - Integer.BYTES;
    int schemaPosition = findTarget(message, message.getInt(0), HEADER_SLOT);
    int vectorPosition = findTarget(message, schemaPosition, FIELDS_SLOT);
    IntArrayList fields = new IntArrayList();
    for (int index = 0; index < schema.fieldsLength(); index++) {
      int position = vectorPosition + Integer.BYTES * (1 + index);
      if (!removedNames.contains(String.valueOf(schema.fields(index).name()))) {
        fields.add(messageOffset - position - message.getInt(position));
      }
    }
    columns.forEach(column -> fields.add(createField(builder, column)));
    int metadata = copyMetadata(builder, schema, removedNames);
    int newSchema =
        Schema.createSchema(
            builder,
            schema.endianness(),
            Schema.createFieldsVector(builder, fields.toIntArray()),
            metadata,
            0);
    builder.finish(
        Message.createMessage(
            builder,
            Message.getRootAsMessage(message).version(),
            MessageHeader.Schema,
            newSchema,
            0,
            0));
    byte[] result = builder.sizedByteArray();
    return Base64.getEncoder()
        .encodeToString(
            new ByteWriter()
                .putInt(IPC_CONTINUATION_MARKER)
                .putInt(result.length)
                .putBytes(result, 0, result.length)
                .toByteArray());
  }

  /**
   * Returns the position of the object to which a field of the table at {@code position} refers.
   */
  private static int findTarget(ByteBuffer message, int position, int slot) {
    int field = position + message.getShort(position - message.getInt(position) + slot);
    return field + message.getInt(field);
  }

  /** Arrow prefers this copy of the file's key-value entries. */
  private static int copyMetadata(
      FlatBufferBuilder builder, Schema schema, List<String> removedNames) {
    int[] entries = new int[schema.customMetadataLength()];
    for (int index = 0; index < entries.length; index++) {
      KeyValue entry = schema.customMetadata(index);
      ByteBuffer oldValue = entry.valueAsByteBuffer();
      byte[] value = new byte[oldValue == null ? 0 : oldValue.remaining()];
      if (oldValue != null) {
        oldValue.get(value);
      }
      String key = String.valueOf(entry.key());
      entries[index] =
          KeyValue.createKeyValue(
              builder,
              builder.createString(key),
              builder.createString(
                  ByteBuffer.wrap(ParquetMetadata.removePandasColumns(key, value, removedNames))));
    }
    return entries.length == 0 ? 0 : Schema.createCustomMetadataVector(builder, entries);
  }

  private static int createField(FlatBufferBuilder builder, ParquetColumn column) {
    int name = builder.createString(column.name());
    int children = Field.createChildrenVector(builder, new int[0]);
    byte typeId;
    int type;
    switch (column.type()) {
      case INTEGER -> {
        typeId = Type.Int;
        type = Int.createInt(builder, Long.SIZE, true);
      }
      case DOUBLE -> {
        typeId = Type.FloatingPoint;
        type = FloatingPoint.createFloatingPoint(builder, Precision.DOUBLE);
      }
      case TEXT -> {
        typeId = Type.Utf8;
        Utf8.startUtf8(builder);
        type = Utf8.endUtf8(builder);
      }
      default ->
          throw new IllegalArgumentException("cannot append a column of the type " + column.type());
    }
    return Field.createField(builder, name, column.nullable(), typeId, type, 0, children, 0);
  }
}
