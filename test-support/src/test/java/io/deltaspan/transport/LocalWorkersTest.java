package io.deltaspan.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.deltaspan.runtime.Exchange;
import io.deltaspan.testing.LocalWorkers;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class LocalWorkersTest {
  @ParameterizedTest
  @CsvSource({
    "1,0,5,50000",
    "1,1,5,500",
    "2,2,50,500",
    "7,0,10,200000",
    "7,3,50,500",
    "12,8,20,2000",
    "11,9,20,2000",
    "16,4,50,500",
    "16,5,200,5",
    "33,6,20,500",
    "1000,0,2,50",
    "1000,7,2,50"
  })
  void deliversEveryRecordInOrder(int workerCount, long seed, int stepCount, int recordCount) {
    List<Exchange.Counters> counters =
        LocalWorkers.run(
            workerCount,
            seed,
            exchange -> ExchangeChecks.checkSupersteps(exchange, stepCount, recordCount));
    assertThat(counters).hasSize(workerCount).allMatch(c -> c.superstepCount() == stepCount);
    assertThat(counters.stream().mapToLong(Exchange.Counters::bytesSent).sum())
        .isEqualTo(counters.stream().mapToLong(Exchange.Counters::bytesReceived).sum());
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2, 3})
  void reducesOperandsOfDifferentLengths(long seed) {
    Exchange.Reducer union =
        (left, right) ->
            LongStream.concat(Arrays.stream(left), Arrays.stream(right)).sorted().toArray();
    List<long[]> results =
        LocalWorkers.run(
            13, seed, exchange -> exchange.allReduce(new long[] {exchange.getRank()}, union));
    assertThat(results).containsOnly(LongStream.range(0, 13).toArray());
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1})
  void rethrowsTheFirstFailure(long seed) {
    AssertionError failure = new AssertionError("injected");
    Function<Exchange, Exchange.Counters> task =
        exchange -> {
          if (exchange.getRank() == 3) {
            throw failure;
          }
          return ExchangeChecks.checkSupersteps(exchange, 3, 100_000);
        };
    assertThatThrownBy(() -> LocalWorkers.run(5, seed, task)).isSameAs(failure);
  }
}
