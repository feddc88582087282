package io.deltaspan.engine.deltastepping.landmark;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.engine.deltastepping.DistanceTable;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Records as hub updates of a {@link DistanceTable} that merges by concatenation: per worker with
 * records, their length in bytes and their bytes, padded to a word.
 */
final class HubBroadcast {
  private HubBroadcast() {}

  static long[] createOperand(ByteWriter records) {
    int wordCount = Math.ceilDiv(records.getSize(), Long.BYTES);
    long[] operand = new long[wordCount == 0 ? 0 : 1 + wordCount];
    if (wordCount > 0) {
      operand[0] = records.getSize();
      byte[] padded = Arrays.copyOf(records.getArray(), wordCount * Long.BYTES);
      viewAsWords(padded).get(operand, 1, wordCount);
    }
    return operand;
  }

  /** Returns the records of each worker that had any, in no particular order. */
  static List<ByteReader> readRecords(long[] operand) {
    List<ByteReader> readers = new ArrayList<>();
    int position = 0;
    while (position < operand.length) {
      int byteCount = (int) operand[position];
      int wordCount = Math.ceilDiv(byteCount, Long.BYTES);
      byte[] bytes = new byte[wordCount * Long.BYTES];
      viewAsWords(bytes).put(operand, position + 1, wordCount);
      readers.add(new ByteReader(bytes, 0, byteCount));
      position += 1 + wordCount;
    }
    return readers;
  }

  private static LongBuffer viewAsWords(byte[] bytes) {
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).asLongBuffer();
  }
}
