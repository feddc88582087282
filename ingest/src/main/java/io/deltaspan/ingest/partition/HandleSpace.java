package io.deltaspan.ingest.partition;

import io.deltaspan.ingest.records.RecordFormat;
import io.deltaspan.ingest.records.RecordFormat.Field;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Reductions;
import java.util.function.Consumer;

/** The handles of a distributed graph's vertices, whose indexes are at most {@code maxIndex}. */
record HandleSpace(HandleCodec codec, int maxIndex) {
  @FunctionalInterface
  interface ValueSink {
    void addValue(long handle, int value);
  }

  /** Collective. */
  static HandleSpace collectSizes(Exchange exchange, int ownIndexCount) {
    return new HandleSpace(
        HandleCodec.forOwnerCount(exchange.getWorkerCount()),
        (int) Math.max(0, Reductions.maxValue(exchange, ownIndexCount) - 1));
  }

  Field getIndexField() {
    return Field.upTo(maxIndex);
  }

  Field getHandleField() {
    return Field.upTo(codec.pack(0, maxIndex + 1) - 1);
  }

  /**
   * Collective: adds each value of {@code producer} to its owner's element of {@code sums}, which
   * saturates at {@link CellPlan#MAX_LOAD}.
   */
  void addAtOwners(Exchange exchange, Field valueField, int[] sums, Consumer<ValueSink> producer) {
    new RecordFormat(getIndexField(), valueField)
        .shuffleRecords(
            exchange,
            sender ->
                producer.accept(
                    (handle, value) ->
                        sender.addRecord(codec.getOwner(handle), codec.getIndex(handle), value)),
            (columns, count) -> {
              for (int row = 0; row < count; row++) {
                int index = (int) columns[0][row];
                sums[index] = (int) Math.min(CellPlan.MAX_LOAD, sums[index] + columns[1][row]);
              }
            });
  }
}
