package io.deltaspan.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.runtime.Collectives.Proposal;
import io.deltaspan.testing.LocalWorkers;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CollectivesTest {
  private static final int WORKER_COUNT = 5;

  private record Totals(long rankSum, long workerCount) {}

  record Named(String name, int rank) {}

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2})
  void typedValuesReachEveryWorker(long seed) {
    LocalWorkers.run(
        WORKER_COUNT,
        seed,
        exchange -> {
          int rank = exchange.getRank();
          List<Proposal<Named>> own =
              rank == 1
                  ? List.of()
                  : List.of(new Proposal<>(-rank, new Named("é".repeat(rank), rank)));
          assertThat(Collectives.selectFirst(exchange, own, Named.class))
              .contains(new Proposal<>(-4, new Named("éééé", 4)));
          assertThat(Collectives.selectFirst(exchange, List.of(), Named.class)).isEmpty();
          assertThat(Collectives.gatherAll(exchange, own, Named.class))
              .extracting(Named::rank)
              .containsExactly(4, 3, 2, 0);
          assertThat(Reductions.reduceRecord(exchange, new Totals(rank, 1), Exchange.Reducer.SUM))
              .isEqualTo(new Totals(10, WORKER_COUNT));
          assertThat(
                  Collectives.computeOnce(
                      exchange, () -> Optional.of("rank " + rank), String.class))
              .contains("rank 0");
          return rank;
        });
  }

  @Test
  void everyWorkerThrowsTheFailureOfTheLowestOrder() {
    List<String> messages =
        LocalWorkers.run(
            WORKER_COUNT,
            3,
            exchange -> {
              DeferredFailures failures = new DeferredFailures(exchange);
              if (exchange.getRank() % 2 == 1) {
                failures.addFailure(
                    -exchange.getRank(),
                    new DeltaspanException(ErrorCode.INVALID_INPUT, "rank " + exchange.getRank()));
              }
              return catchThrowableOfType(DeltaspanException.class, failures::throwFirstFailure)
                  .getMessage();
            });
    assertThat(messages).containsOnly("rank 3");
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2})
  void eachKeyGetsTheAnswerOfItsOwner(long seed) {
    LocalWorkers.run(
        WORKER_COUNT,
        seed,
        exchange -> {
          SplittableRandom random = new SplittableRandom(exchange.getRank());
          long[] keys = random.longs(3000L * exchange.getRank()).toArray();
          int[] ranks = random.ints(keys.length, 1, WORKER_COUNT).toArray();
          long[] expected =
              IntStream.range(0, keys.length)
                  .mapToLong(index -> keys[index] >> ranks[index])
                  .toArray();
          Collectives.queryOwners(
              exchange,
              keys,
              ranks,
              keys.length,
              (batch, count) -> {
                for (int index = 0; index < count; index++) {
                  batch[index] >>= exchange.getRank();
                }
              });
          assertThat(keys).isEqualTo(expected);
          return keys.length;
        });
  }
}
