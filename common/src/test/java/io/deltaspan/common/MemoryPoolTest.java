package io.deltaspan.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class MemoryPoolTest {
  private final MemoryPool pool = new MemoryPool(1000, "tests");

  private void assertRefuses(long sizeBytes) {
    assertThatThrownBy(() -> pool.reserveBytes(sizeBytes, Duration.ZERO))
        .hasMessageContaining("memory for tests");
  }

  @Test
  void limitsReservationsToWhatTheStagesLeave() {
    MemoryPool.StageReservation stage = pool.reserveForStage(600, Duration.ZERO);
    try (var _ = pool.reserveBytes(300, Duration.ZERO)) {
      assertRefuses(101);
      stage.close();
      pool.reserveBytes(700, Duration.ZERO).close();
    }
  }

  @Test
  void runsAnOversizedReservationAloneBesideAStageThatTakesEverything() {
    var _ = pool.reserveForStage(1000, Duration.ZERO);
    assertThat(pool.getLimitBytes()).isEqualTo(100);
    try (var _ = pool.reserveBytes(5000, Duration.ZERO)) {
      assertRefuses(1);
    }
  }

  @Test
  void refusesAnExactReservationOnlyWhileAStageHoldsItsMemory() {
    try (var _ = pool.reserveForStage(600, Duration.ZERO)) {
      assertThatThrownBy(() -> pool.reserveBytes(MemoryPool.Kind.EXACT, 401, Duration.ofDays(1)))
          .hasMessageContaining("a running job holds");
      pool.reserveBytes(MemoryPool.Kind.EXACT, 400, Duration.ZERO).close();
    }
    var _ = pool.reserveBytes(MemoryPool.Kind.EXACT, 5000, Duration.ZERO);
    assertRefuses(1);
  }

  @Test
  void keepsAStageOutOfTheMemoryOfEarlierResponses() {
    var _ = pool.reserveBytes(MemoryPool.Kind.RESPONSE, 250, Duration.ZERO);
    assertThat(pool.getLimitBytes()).isEqualTo(750);
    try (MemoryPool.StageReservation stage = pool.reserveForStage(500, Duration.ZERO)) {
      assertThat(stage.usableBytes()).isEqualTo(500);
    }
    assertThat(pool.reserveForStage(1000, Duration.ZERO).usableBytes()).isEqualTo(850);
  }

  /** Returns once {@code action} waits on another thread. */
  private static FutureTask<?> startWaiting(Runnable action) throws InterruptedException {
    FutureTask<?> task = new FutureTask<>(action, null);
    Thread thread = Thread.ofPlatform().daemon().start(task);
    while (thread.getState() != Thread.State.TIMED_WAITING) {
      Thread.sleep(1);
    }
    return task;
  }

  @Test
  void refusesTheYoungerOfTwoGrowingHoldersAtOnce() throws InterruptedException {
    MemoryPool.Reservation older = pool.reserveBytes(500, Duration.ZERO);
    MemoryPool.Reservation younger = pool.reserveBytes(400, Duration.ZERO);
    FutureTask<?> growth = startWaiting(() -> older.resize(700, Duration.ofDays(1)));
    assertThat(younger.tryGrowing(401)).isFalse();
    assertThatThrownBy(() -> younger.resize(700, Duration.ofDays(1)))
        .hasMessageContaining("needs 1 MiB");
    younger.close();
    Futures.awaitResult(growth);
  }

  @Test
  void endsTheWaitOfAYoungerHolderWhenAnOlderOneWaits() throws InterruptedException {
    MemoryPool.Reservation older = pool.reserveBytes(500, Duration.ZERO);
    FutureTask<?> growth =
        startWaiting(
            () -> {
              try (MemoryPool.Reservation younger = pool.reserveBytes(400, Duration.ZERO)) {
                younger.resize(700, Duration.ofDays(1));
              }
            });
    older.resize(700, Duration.ofDays(1));
    assertThatThrownBy(() -> Futures.awaitResult(growth)).hasMessageContaining("retry later");
  }

  @Test
  void growsAHolderAheadOfAReservationThatWaitsForItsMemory() throws InterruptedException {
    MemoryPool.Reservation holder = pool.reserveBytes(500, Duration.ZERO);
    FutureTask<?> newcomer = startWaiting(() -> pool.reserveBytes(600, Duration.ofDays(1)));
    holder.resize(700, Duration.ZERO);
    assertThat(holder.tryGrowing(1000)).isTrue();
    assertThat(holder.tryGrowing(1001)).isFalse();
    holder.close();
    Futures.awaitResult(newcomer);
    assertThat(holder.tryGrowing(1)).as("growth after closing").isFalse();
  }

  @Test
  void reclaimsTheResponsesThatHoldTheShareOfAStage() {
    MemoryPool.Reservation response =
        pool.reserveBytes(MemoryPool.Kind.RESPONSE, 250, Duration.ZERO);
    var stage =
        CompletableFuture.supplyAsync(
            () -> pool.reserveForStage(1000, Duration.ZERO, Duration.ofMinutes(5)));
    while (!pool.isReclaimingResponses() && !stage.isDone()) {
      Thread.onSpinWait();
    }
    response.close();
    assertThat(stage.join().usableBytes()).isEqualTo(1000);
    assertThat(pool.isReclaimingResponses()).isFalse();
  }

  @Test
  void grantsAWaitingReservationAtTheNextRelease() {
    MemoryPool.Reservation first = pool.reserveBytes(1000, Duration.ZERO);
    var second = CompletableFuture.supplyAsync(() -> pool.reserveBytes(600, Duration.ofMinutes(1)));
    first.resize(400, Duration.ZERO);
    second.join();
    assertRefuses(1);
  }
}
