package io.deltaspan.ingest.records;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.LittleEndian;
import io.deltaspan.runtime.Exchange;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * The layout of a record whose fields each take as many bits as their range needs. All records have
 * the same size, so a batch is encoded and decoded in short loops without a branch per value.
 */
public final class RecordFormat {
  /** The records of one batch, whose columns stay in the first-level cache. */
  public static final int BATCH_LENGTH = 512;

  /** The inclusive range of a field's values. A field with one value takes no bits. */
  public record Field(long min, long max) {
    public static Field upTo(long max) {
      return new Field(0, Math.max(0, max));
    }

    public int countBits() {
      return Long.SIZE - Long.numberOfLeadingZeros(max - min);
    }
  }

  /** Consumes decoded records. It may overwrite {@code columns}, but must not retain them. */
  @FunctionalInterface
  public interface BatchHandler {
    void handleBatch(long[][] columns, int count);
  }

  private final Field[] fields;
  private final int[] firstBits;
  private final int recordBytes;

  public RecordFormat(Field... fields) {
    this.fields = fields;
    firstBits = new int[fields.length];
    int bit = 0;
    for (int field = 0; field < fields.length; field++) {
      // A field lies within the eight bytes from its first byte.
      if (bit % Byte.SIZE + fields[field].countBits() > Long.SIZE) {
        bit = Math.ceilDiv(bit, Byte.SIZE) * Byte.SIZE;
      }
      firstBits[field] = bit;
      bit += fields[field].countBits();
    }
    recordBytes = Math.max(1, Math.ceilDiv(bit, Byte.SIZE));
  }

  public Field getField(int field) {
    return fields[field];
  }

  /** Returns this format with another range of one field. */
  public RecordFormat withField(int field, Field range) {
    Field[] changed = fields.clone();
    changed[field] = range;
    return new RecordFormat(changed);
  }

  /** Collective: sends the records of {@code producer} to {@code handler}, in one superstep. */
  public void shuffleRecords(
      Exchange exchange, Consumer<RecordSender> producer, BatchHandler handler) {
    shuffleFrames(exchange, producer, createDecoder(handler));
  }

  /** Collective: like {@link #shuffleRecords}, for a handler of the encoded records. */
  public void shuffleFrames(
      Exchange exchange, Consumer<RecordSender> producer, Exchange.FrameHandler handler) {
    exchange.exchangeRecords(
        outbox -> {
          RecordSender sender = new RecordSender(this, outbox);
          producer.accept(sender);
          sender.flush();
        },
        handler);
  }

  /** Returns a frame handler that passes the records to {@code handler}. */
  Exchange.FrameHandler createDecoder(BatchHandler handler) {
    long[][] columns = createColumns();
    byte[] bytes = createBatchBuffer();
    return (_, records) -> {
      while (records.hasRemaining()) {
        int count = copyBatch(records, bytes);
        for (int field = 0; field < columns.length; field++) {
          decodeField(bytes, count, field, columns[field]);
        }
        handler.handleBatch(columns, count);
      }
    };
  }

  int getFieldCount() {
    return fields.length;
  }

  int getRecordBytes() {
    return recordBytes;
  }

  long[][] createColumns() {
    return new long[fields.length][BATCH_LENGTH];
  }

  /** Returns a buffer for {@link #copyBatch}, with room for a load of eight bytes at its end. */
  byte[] createBatchBuffer() {
    return new byte[BATCH_LENGTH * recordBytes + Long.BYTES];
  }

  /** Moves one batch from {@code records} to {@code bytes}, and returns its length. */
  int copyBatch(ByteReader records, byte[] bytes) {
    int count = Math.clamp(records.getRemaining() / recordBytes, 1, BATCH_LENGTH);
    records.getBytes(bytes, count * recordBytes);
    return count;
  }

  void decodeField(byte[] bytes, int count, int field, long[] column) {
    long min = fields[field].min();
    int bitCount = fields[field].countBits();
    if (bitCount == 0) {
      Arrays.fill(column, 0, count, min);
      return;
    }
    long mask = -1L >>> -bitCount;
    int shift = firstBits[field] % Byte.SIZE;
    int stride = recordBytes;
    for (int row = 0, offset = firstBits[field] / Byte.SIZE; row < count; row++, offset += stride) {
      column[row] = min + (((long) LittleEndian.LONG.get(bytes, offset) >>> shift) & mask);
    }
  }

  /** Sets {@code words[k][row]} to the bytes from {@code 8 * k} of each record. */
  void encodeWords(long[][] columns, int count, long[][] words) {
    for (long[] word : words) {
      Arrays.fill(word, 0, count, 0);
    }
    for (int field = 0; field < fields.length; field++) {
      int bitCount = fields[field].countBits();
      if (bitCount == 0) {
        continue;
      }
      int word = firstBits[field] / Long.SIZE;
      int shift = firstBits[field] % Long.SIZE;
      long usedBits = insertBits(columns[field], count, fields[field].min(), shift, 0, words[word]);
      if (shift + bitCount > Long.SIZE) {
        var _ =
            insertBits(
                columns[field], count, fields[field].min(), 0, Long.SIZE - shift, words[word + 1]);
      }
      if (usedBits >>> 1 >>> (bitCount - 1) != 0) {
        throw new IllegalArgumentException(
            "a value of field " + field + " is outside " + fields[field]);
      }
    }
  }

  /** Returns the bitwise or of the values less {@code min}. */
  private static long insertBits(
      long[] column, int count, long min, int leftShift, int rightShift, long[] words) {
    long usedBits = 0;
    for (int row = 0; row < count; row++) {
      long value = column[row] - min;
      usedBits |= value;
      words[row] |= value << leftShift >>> rightShift;
    }
    return usedBits;
  }
}
