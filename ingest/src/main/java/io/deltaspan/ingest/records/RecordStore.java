package io.deltaspan.ingest.records;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.SpillBuffer;
import io.deltaspan.common.SpillStore;
import io.deltaspan.runtime.Exchange;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** An unordered collection of encoded records, in pages of a {@link SpillStore}. */
public final class RecordStore {
  private final SpillStore store;
  private final RecordFormat format;
  private final int pageBytes;
  private final Deque<SpillBuffer> pages = new ArrayDeque<>();
  private ByteWriter tail = new ByteWriter(0);
  private long storedBytes;

  public RecordStore(SpillStore store, RecordFormat format) {
    this.store = store;
    this.format = format;
    pageBytes = SpillStore.PAGE_BYTES - format.getRecordBytes() - Long.BYTES;
  }

  /** Creates {@code count} stores of one format. */
  public static List<RecordStore> createStores(SpillStore store, RecordFormat format, int count) {
    return Stream.generate(() -> new RecordStore(store, format)).limit(count).toList();
  }

  /**
   * Collective: appends each record of {@code producer} to one of its receiver's {@code stores},
   * whose index is the value of {@code field}.
   */
  public static void shuffleToStores(
      Exchange exchange,
      RecordFormat format,
      Consumer<RecordSender> producer,
      int field,
      List<RecordStore> stores) {
    RecordStore[] targets = stores.toArray(RecordStore[]::new);
    byte[] bytes = format.createBatchBuffer();
    long[] indexes = new long[RecordFormat.BATCH_LENGTH];
    int recordBytes = format.getRecordBytes();
    format.shuffleFrames(
        exchange,
        producer,
        (_, records) -> {
          while (records.hasRemaining()) {
            int count = format.copyBatch(records, bytes);
            format.decodeField(bytes, count, field, indexes);
            for (int row = 0; row < count; row++) {
              targets[(int) indexes[row]]
                  .reserveRecord()
                  .putBytes(bytes, row * recordBytes, recordBytes);
            }
          }
        });
    stores.forEach(RecordStore::releaseTail);
  }

  /** Collective: appends the records that the workers' {@code producer} sends to this worker. */
  public void receiveRecords(Exchange exchange, Consumer<RecordSender> producer) {
    byte[] bytes = format.createBatchBuffer();
    int recordBytes = format.getRecordBytes();
    format.shuffleFrames(
        exchange,
        producer,
        (_, records) -> {
          while (records.hasRemaining()) {
            int capacity = Math.ceilDiv(pageBytes - reserveRecord().getSize(), recordBytes);
            int length =
                Math.min(
                    records.getRemaining(),
                    Math.min(capacity, RecordFormat.BATCH_LENGTH) * recordBytes);
            records.getBytes(bytes, length);
            tail.putBytes(bytes, 0, length);
          }
        });
    releaseTail();
  }

  /** Appends the records of {@code producer}, whose ranks have no meaning here. */
  public void appendRecords(Consumer<RecordSender> producer) {
    RecordSender sender = new RecordSender(format, _ -> reserveRecord());
    producer.accept(sender);
    sender.flush();
    releaseTail();
  }

  public RecordFormat getFormat() {
    return format;
  }

  public long getRecordCount() {
    return storedBytes / format.getRecordBytes();
  }

  /** Passes all records to {@code handler}, and keeps them. */
  public void readRecords(RecordFormat.BatchHandler handler) {
    scanPages(handler, false);
  }

  /** Passes all records to {@code handler}, and releases each page when it is reached. */
  public void takeRecords(RecordFormat.BatchHandler handler) {
    scanPages(handler, true);
    storedBytes = 0;
  }

  /** Returns the values of one field. All calls list the records in the same order. */
  public long[] readColumn(int field) {
    long[] column = new long[Math.toIntExact(getRecordCount())];
    int[] rowCount = {0};
    readRecords(
        (batch, count) -> {
          System.arraycopy(batch[field], 0, column, rowCount[0], count);
          rowCount[0] += count;
        });
    return column;
  }

  /** Returns one array per field, and releases the records. */
  public long[][] takeColumns() {
    long[][] columns = new long[format.getFieldCount()][Math.toIntExact(getRecordCount())];
    int[] rowCount = {0};
    takeRecords(
        (batch, count) -> {
          for (int field = 0; field < columns.length; field++) {
            System.arraycopy(batch[field], 0, columns[field], rowCount[0], count);
          }
          rowCount[0] += count;
        });
    return columns;
  }

  public void clear() {
    pages.forEach(SpillBuffer::clear);
    pages.clear();
    storedBytes = 0;
  }

  private void scanPages(RecordFormat.BatchHandler handler, boolean releases) {
    if (pages.isEmpty()) {
      return;
    }
    Exchange.FrameHandler decoder = format.createDecoder(handler);
    byte[] bytes = new byte[(int) Math.min(storedBytes, SpillStore.PAGE_BYTES)];
    for (Iterator<SpillBuffer> iterator = pages.iterator(); iterator.hasNext(); ) {
      SpillBuffer page = iterator.next();
      ByteReader records = new ByteReader(page.readBytes(bytes), 0, page.getSize());
      if (releases) {
        page.clear();
        iterator.remove();
      }
      decoder.handleFrame(0, records);
    }
  }

  private ByteWriter reserveRecord() {
    if (tail.getSize() >= pageBytes) {
      storeTail();
    }
    return tail;
  }

  private void storeTail() {
    if (tail.getSize() > 0) {
      pages.add(store.storeBytes(tail));
      storedBytes += tail.getSize();
      tail.clear();
    }
  }

  private void releaseTail() {
    storeTail();
    tail = new ByteWriter(0);
  }
}
