package io.deltaspan.engine.deltastepping.multisource;

import io.deltaspan.common.ByteWriter;
import io.deltaspan.runtime.Exchange;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/** Holds the records that a worker produces while it cannot send. */
final class BufferedOutbox implements Exchange.Outbox {
  private final ByteWriter records = new ByteWriter();

  /** Per record: its destination, and its start in {@link #records}. */
  private final IntArrayList headers = new IntArrayList();

  @Override
  public ByteWriter beginRecord(int destinationRank) {
    headers.add(destinationRank);
    headers.add(records.getSize());
    return records;
  }

  long getSizeBytes() {
    return records.getSize() + (long) Integer.BYTES * headers.size();
  }

  void moveRecords(Exchange.Outbox outbox) {
    for (int index = 0; index < headers.size(); index += 2) {
      int start = headers.getInt(index + 1);
      int end = index + 2 < headers.size() ? headers.getInt(index + 3) : records.getSize();
      outbox.beginRecord(headers.getInt(index)).putBytes(records.getArray(), start, end - start);
    }
    headers.clear();
    records.clear();
  }
}
