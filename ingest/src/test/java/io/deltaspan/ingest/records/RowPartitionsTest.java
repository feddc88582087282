package io.deltaspan.ingest.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.common.SpillStore;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.testing.MemoryArtifact;
import io.deltaspan.testing.TestWorkers;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RowPartitionsTest {
  private static final int ROW_COUNT = 20_000;

  /** The ids are runs with gaps between them, and one weight in 20 belongs to a long link. */
  @Test
  void sendsTheRowsOfACellInAboutTwoBytesEach() {
    SplittableRandom random = new SplittableRandom(1);
    long[] ids = LongStream.range(0, ROW_COUNT).map(row -> row + row / 200 * 150_000).toArray();
    long[] weights =
        LongStream.range(0, ROW_COUNT)
            .map(row -> random.nextLong(row % 20 == 0 ? 1 << 24 : 1 << 10))
            .toArray();
    long[] sentBytes = new long[2];
    LongArrayList receivedIds = new LongArrayList();
    LongArrayList receivedWeights = new LongArrayList();

    var _ =
        TestWorkers.runWorkers(
            2,
            1,
            new MemoryArtifact(),
            worker -> {
              Exchange exchange = worker.getExchange();
              try (SpillStore store = SpillStore.openTemporary()) {
                RowPartitions rows = new RowPartitions(store, 2, ROW_COUNT);
                int rowCount = exchange.getRank() == 0 ? ROW_COUNT : 0;
                rows.shuffleRows(
                    exchange,
                    _ -> 1,
                    sender -> sender.sendRows(7, new long[][] {ids, weights}, 0, rowCount));
                rows.readBatches(
                    7,
                    ROW_COUNT / 3,
                    columns -> {
                      receivedIds.addAll(LongArrayList.wrap(columns[0]));
                      receivedWeights.addAll(LongArrayList.wrap(columns[1]));
                    });
              }
              sentBytes[exchange.getRank()] = exchange.getCounters().bytesSent();
              return true;
            });

    assertThat(receivedIds.toLongArray()).isEqualTo(ids);
    assertThat(receivedWeights.toLongArray()).isEqualTo(weights);
    assertThat(sentBytes[0]).isBetween((long) ROW_COUNT, 2L * ROW_COUNT);
  }
}
