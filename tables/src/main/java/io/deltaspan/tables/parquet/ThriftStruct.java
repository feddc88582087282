package io.deltaspan.tables.parquet;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import java.util.AbstractList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * A struct of the Thrift compact protocol, with the types of a Parquet footer: a value is a
 * Boolean, a Byte, a Short, an Integer, a Long, a Double, a byte array, a struct or a list of one
 * of these.
 */
final class ThriftStruct {
  private static final int STOP = 0;
  private static final int TRUE = 1;
  private static final int FALSE = 2;
  private static final int I8 = 3;
  private static final int I16 = 4;
  private static final int I32 = 5;
  private static final int I64 = 6;
  private static final int DOUBLE = 7;
  private static final int BINARY = 8;
  private static final int LIST = 9;
  private static final int STRUCT = 12;
  private static final int LONG_LIST_SIZE = 15;
  private static final int MAX_ID_DELTA = 15;

  /** A struct in encoded form, which takes a tenth of the memory. */
  record Encoded(byte[] bytes) {}

  /** An empty list that was read, and is written back with the type of its elements. */
  private static final class EmptyList extends AbstractList<Object> {
    final int elementType;

    EmptyList(int elementType) {
      this.elementType = elementType;
    }

    @Override
    public Object get(int index) {
      throw new IndexOutOfBoundsException(index);
    }

    @Override
    public int size() {
      return 0;
    }
  }

  private final SortedMap<Integer, Object> fields = new TreeMap<>();

  ThriftStruct putField(int fieldId, Object value) {
    fields.put(fieldId, value);
    return this;
  }

  void removeField(int fieldId) {
    fields.remove(fieldId);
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
      int delta = field.getKey() - previousId;
      output.putByte((delta > MAX_ID_DELTA ? 0 : delta) << 4 | getType(field.getValue()));
      if (delta > MAX_ID_DELTA) {
        output.putVarLong(encodeZigZag(field.getKey()));
      }
      // The type of a Boolean field is its value.
      if (!(field.getValue() instanceof Boolean)) {
        writeValue(output, field.getValue());
      }
      previousId = field.getKey();
    }
    output.putByte(STOP);
  }

  static ThriftStruct read(ByteReader input) {
    ThriftStruct struct = new ThriftStruct();
    int fieldId = 0;
    for (int header = input.getByte(); header != STOP; header = input.getByte()) {
      int delta = (header & 0xff) >>> 4;
      int type = header & 0xf;
      fieldId = delta == 0 ? (int) decodeZigZag(input.getVarLong()) : fieldId + delta;
      struct.putField(fieldId, type <= FALSE ? (Object) (type == TRUE) : readValue(input, type));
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
      case Boolean flag -> flag ? TRUE : FALSE;
      case Byte _ -> I8;
      case Short _ -> I16;
      case Double _ -> DOUBLE;
      case Integer _ -> I32;
      case Long _ -> I64;
      case byte[] _, String _ -> BINARY;
      case List<?> _ -> LIST;
      default -> STRUCT;
    };
  }

  private static void writeValue(ByteWriter output, Object value) {
    switch (value) {
      case Boolean _ -> output.putByte(getType(value));
      case Byte number -> output.putByte(number);
      case Double number -> output.putLong(Double.doubleToRawLongBits(number));
      case Number number -> output.putVarLong(encodeZigZag(number.longValue()));
      case byte[] bytes -> output.putByteArray(bytes);
      case String text -> output.putString(text);
      case Encoded(byte[] bytes) -> output.putBytes(bytes, 0, bytes.length);
      case List<?> list -> {
        int type =
            list instanceof EmptyList empty
                ? empty.elementType
                : list.isEmpty() ? STRUCT : getType(list.getFirst());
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
      case TRUE, FALSE -> Boolean.valueOf(input.getByte() == TRUE);
      case I8 -> Byte.valueOf((byte) input.getByte());
      case I16 -> Short.valueOf((short) decodeZigZag(input.getVarLong()));
      case DOUBLE -> Double.valueOf(Double.longBitsToDouble(input.getLong()));
      case I32 -> Integer.valueOf((int) decodeZigZag(input.getVarLong()));
      case I64 -> Long.valueOf(decodeZigZag(input.getVarLong()));
      case BINARY -> input.getByteArray();
      case STRUCT -> read(input);
      case LIST -> {
        int header = input.getByte();
        int size = header >>> 4 == LONG_LIST_SIZE ? input.getVarInt() : header >>> 4;
        yield size == 0
            ? new EmptyList(header & 0xf)
            : IntStream.range(0, size).mapToObj(_ -> readValue(input, header & 0xf)).toList();
      }
      default -> throw new IllegalArgumentException("unsupported Thrift type " + type);
    };
  }
}
