package io.deltaspan.ingest.records;

import io.deltaspan.common.ByteWriter;
import io.deltaspan.runtime.Exchange;

/** Encodes records in batches and passes each to the buffer of its rank. */
public final class RecordSender {
  /** The rank of a row that {@link #sendBatch} leaves out. */
  public static final int NO_RANK = -1;

  private final RecordFormat format;
  private final Exchange.Outbox outbox;
  private final long[][] words;
  private final int lastWordBytes;
  private final long[][] pendingColumns;
  private final int[] pendingRanks = new int[RecordFormat.BATCH_LENGTH];
  private final long[] firstColumn;
  private final long[] secondColumn;
  private int pendingCount;

  RecordSender(RecordFormat format, Exchange.Outbox outbox) {
    this.format = format;
    this.outbox = outbox;
    words = new long[Math.ceilDiv(format.getRecordBytes(), Long.BYTES)][RecordFormat.BATCH_LENGTH];
    lastWordBytes = format.getRecordBytes() - (words.length - 1) * Long.BYTES;
    pendingColumns = format.createColumns();
    firstColumn = pendingColumns[0];
    secondColumn = pendingColumns[Math.min(1, pendingColumns.length - 1)];
  }

  /** Queues a record of two fields. */
  public void addRecord(int rank, long first, long second) {
    int row = pendingCount;
    pendingRanks[row] = rank;
    firstColumn[row] = first;
    secondColumn[row] = second;
    pendingCount = row + 1;
    if (row + 1 == RecordFormat.BATCH_LENGTH) {
      flush();
    }
  }

  public void addRecord(int rank, long first, long second, long third) {
    pendingColumns[2][pendingCount] = third;
    addRecord(rank, first, second);
  }

  public void addRecord(int rank, long first, long second, long third, long fourth) {
    pendingColumns[3][pendingCount] = fourth;
    addRecord(rank, first, second, third);
  }

  /** Sends the queued records. */
  public void flush() {
    sendBatch(pendingColumns, pendingRanks, pendingCount);
    pendingCount = 0;
  }

  /** Sends the first {@code count} rows of {@code columns}, at most one batch. */
  public void sendBatch(long[][] columns, int[] ranks, int count) {
    format.encodeWords(columns, count, words);
    long[] lastWords = words[words.length - 1];
    for (int row = 0; row < count; row++) {
      if (ranks[row] != NO_RANK) {
        ByteWriter output = outbox.beginRecord(ranks[row]);
        if (words.length > 1) {
          output.putLong(words[0][row]);
          for (int word = 1; word < words.length - 1; word++) {
            output.putLong(words[word][row]);
          }
        }
        output.putLowBytes(lastWords[row], lastWordBytes);
      }
    }
  }
}
