package io.deltaspan.tables.parquet;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * A struct of the Thrift compact protocol, with the types that {@link ParquetRowWriter} writes: a
 * value is an Integer, a Long, a byte array, a struct or a list of one of these.
 */
final class ThriftStruct {
  private static final int STOP = 0;
  private static final int I32 = 5;
  private static final int I64 = 6;
  private static final int BINARY = 8;
  private static final int LIST = 9;
  private static final int STRUCT = 12;
  private static final int LONG_LIST_SIZE = 15;

  /** A struct in encoded form, which takes a tenth of the memory. */
  record Encoded(byte[] bytes) {}

  private final SortedMap<Integer, Object> fields = new TreeMap<>();

  /** Sets a field; consecutive field ids must differ by at most 15. */
  ThriftStruct putField(int fieldId, Object value) {
    fields.put(fieldId, value);
    return this;
  }

  boolean hasField(int fieldId) {
    return fields.containsKey(fieldId);
  }

  @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
  <T> T getField(int fieldId) {
    return (T) Objects.requireNonNull(fields.get(fieldId), () -> "no Thrift field " + fieldId);
  }

  Encoded encode() {
    ByteWriter output = new ByteWriter();
    write(output);
    return new Encoded(output.toByteArray());
  }

  void write(ByteWriter output) {
    int previousId = 0;
    for (Map.Entry<Integer, Object> field : fields.entrySet()) {
      output.putByte((field.getKey() - previousId) << 4 | getType(field.getValue()));
      writeValue(output, field.getValue());
      previousId = field.getKey();
    }
    output.putByte(STOP);
  }

  static ThriftStruct read(ByteReader input) {
    ThriftStruct struct = new ThriftStruct();
    int fieldId = 0;
    for (int header = input.getByte(); header != STOP; header = input.getByte()) {
      fieldId += header >>> 4;
      struct.putField(fieldId, readValue(input, header & 0xf));
    }
    return struct;
  }

  private static long encodeZigZag(long value) {
    return value << 1 ^ value >> 63;
  }

  private static long decodeZigZag(long code) {
    return code >>> 1 ^ -(code & 1);
  }

  private static int getType(Object value) {
    return switch (value) {
      case Integer _ -> I32;
      case Long _ -> I64;
      case byte[] _, String _ -> BINARY;
      case List<?> _ -> LIST;
      default -> STRUCT;
    };
  }

  private static void writeValue(ByteWriter output, Object value) {
    switch (value) {
      case Number number -> output.putVarLong(encodeZigZag(number.longValue()));
      case byte[] bytes -> output.putByteArray(bytes);
      case String text -> output.putString(text);
      case Encoded(byte[] bytes) -> output.putBytes(bytes, 0, bytes.length);
      case List<?> list -> {
        int type = list.isEmpty() ? STRUCT : getType(list.getFirst());
        output.putByte(Math.min(list.size(), LONG_LIST_SIZE) << 4 | type);
        if (list.size() >= LONG_LIST_SIZE) {
          output.putVarLong(list.size());
        }
        list.forEach(element -> writeValue(output, element));
      }
      default -> ((ThriftStruct) value).write(output);
    }
  }

  private static Object readValue(ByteReader input, int type) {
    return switch (type) {
      case I32 -> Integer.valueOf((int) decodeZigZag(input.getVarLong()));
      case I64 -> Long.valueOf(decodeZigZag(input.getVarLong()));
      case BINARY -> input.getByteArray();
      case STRUCT -> read(input);
      case LIST -> {
        int header = input.getByte();
        int size = header >>> 4 == LONG_LIST_SIZE ? input.getVarInt() : header >>> 4;
        yield IntStream.range(0, size).mapToObj(_ -> readValue(input, header & 0xf)).toList();
      }
      default -> throw new IllegalArgumentException("unsupported Thrift type " + type);
    };
  }
}
