package io.deltaspan.engine.deltastepping;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.runtime.Exchange;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A barrier operand that reduces a report and gathers every worker's records, so that hubs are
 * broadcast over the barrier's tree. It is the report's length, the report, and per worker with
 * records their length in bytes and their bytes, padded to a word.
 */
final class HubBroadcast {
  private HubBroadcast() {}

  static long[] createOperand(long[] report, ByteWriter records) {
    int wordCount = Math.ceilDiv(records.getSize(), Long.BYTES);
    long[] operand = new long[1 + report.length + (wordCount == 0 ? 0 : 1 + wordCount)];
    operand[0] = report.length;
    System.arraycopy(report, 0, operand, 1, report.length);
    if (wordCount > 0) {
      operand[1 + report.length] = records.getSize();
      byte[] padded = Arrays.copyOf(records.getArray(), wordCount * Long.BYTES);
      viewAsWords(padded).get(operand, 2 + report.length, wordCount);
    }
    return operand;
  }

  /** {@code reportReducer} must keep the report's length. */
  static Exchange.Reducer createReducer(Exchange.Reducer reportReducer) {
    return (left, right) -> {
      long[] report = reportReducer.merge(readReport(left), readReport(right));
      int addedLength = right.length - 1 - report.length;
      long[] merged = addedLength == 0 ? left : Arrays.copyOf(left, left.length + addedLength);
      System.arraycopy(report, 0, merged, 1, report.length);
      System.arraycopy(right, 1 + report.length, merged, left.length, addedLength);
      return merged;
    };
  }

  static long[] readReport(long[] operand) {
    return Arrays.copyOfRange(operand, 1, 1 + (int) operand[0]);
  }

  /** Returns the records of each worker that had any, in no particular order. */
  static List<ByteReader> readRecords(long[] operand) {
    List<ByteReader> readers = new ArrayList<>();
    int position = 1 + (int) operand[0];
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
