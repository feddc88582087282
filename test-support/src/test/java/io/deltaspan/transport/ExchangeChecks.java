package io.deltaspan.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.runtime.Exchange;
import java.util.Arrays;
import java.util.SplittableRandom;

/** Worker tasks that check the exchange contract, over any link. */
final class ExchangeChecks {
  private ExchangeChecks() {}

  /**
   * Sends numbered records to pseudo-random peers; checks order, count, superstep and reduction.
   */
  static Exchange.Counters checkSupersteps(Exchange exchange, int stepCount, int maxRecordCount) {
    int workerCount = exchange.getWorkerCount();
    int rank = exchange.getRank();
    for (int step = 0; step < stepCount; step++) {
      int currentStep = step;
      int[] receivedCounts = new int[workerCount];
      long[] sentTotals =
          exchange.runSuperstep(
              outbox -> sendRecords(exchange, outbox, currentStep, maxRecordCount),
              (senderRank, records) -> {
                while (records.hasRemaining()) {
                  long expected = encodeRecord(currentStep, rank, receivedCounts[senderRank]++);
                  long actual = records.getLong();
                  if (actual != expected) {
                    assertThat(actual).as("record from rank %d", senderRank).isEqualTo(expected);
                  }
                }
              },
              Exchange.Reducer.SUM);
      assertThat(sentTotals[rank]).isEqualTo(Arrays.stream(receivedCounts).sum());
      Arrays.fill(sentTotals, -1);
    }
    return exchange.getCounters();
  }

  private static long[] sendRecords(
      Exchange exchange, Exchange.Outbox outbox, int step, int maxRecordCount) {
    SplittableRandom random = new SplittableRandom(step * 10_007L + exchange.getRank());
    long[] sentCounts = new long[exchange.getWorkerCount()];
    int recordCount = random.nextInt(4) == 0 ? 0 : random.nextInt(maxRecordCount);
    for (int index = 0; index < recordCount; index++) {
      int destination = random.nextInt(3) == 0 ? 0 : random.nextInt(sentCounts.length);
      outbox
          .beginRecord(destination)
          .putLong(encodeRecord(step, destination, sentCounts[destination]++));
    }
    return sentCounts;
  }

  private static long encodeRecord(long step, long destinationRank, long sequence) {
    return step << 48 | destinationRank << 32 | sequence;
  }
}
