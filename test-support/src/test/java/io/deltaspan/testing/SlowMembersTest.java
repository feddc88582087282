package io.deltaspan.testing;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.runtime.Exchange;
import io.deltaspan.transport.exchange.ExchangeTuning;
import io.deltaspan.transport.exchange.GroupMember;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Slow members change the barrier's trees and the relays, and no result. */
class SlowMembersTest {
  private static final int SUPERSTEP_COUNT = 4;

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, 30);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void deliversAllRecordsAndReductions(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    double slowShare = (1 + seed % 5) / 5.0;
    List<GroupMember> members =
        IntStream.range(0, random.nextInt(2, 24))
            .mapToObj(
                node ->
                    new GroupMember(
                        "node-" + node, random.nextInt(1, 3), random.nextDouble() < slowShare))
            .toList();
    ExchangeTuning tuning =
        new ExchangeTuning(32, 96, random.nextInt(1, 4), random.nextInt(2, 5), 256, 1);
    try (SimulatedNetwork network = new SimulatedNetwork(members, tuning, seed)) {
      assertThat(LocalWorkers.runGroups(network.getGroups(), members, this::exchangeRanks))
          .containsOnly(true);
    }
  }

  private boolean exchangeRanks(Exchange exchange) {
    int workerCount = exchange.getWorkerCount();
    long expectedSum = (long) workerCount * (workerCount + 1) / 2;
    for (int superstep = 0; superstep < SUPERSTEP_COUNT; superstep++) {
      long[] receivedSum = {0};
      long[] reduction =
          exchange.runSuperstep(
              outbox -> {
                for (int rank = 0; rank < workerCount; rank++) {
                  outbox.beginRecord(rank).putLong(exchange.getRank() + 1L);
                }
                return new long[] {exchange.getRank() + 1L};
              },
              (_, records) -> receivedSum[0] += records.getLong(),
              Exchange.Reducer.SUM);
      assertThat(reduction).containsExactly(expectedSum);
      assertThat(receivedSum[0]).isEqualTo(expectedSum);
    }
    return true;
  }
}
