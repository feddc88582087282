package io.deltaspan.server.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.MemoryPool;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReadLimiterTest {
  private final ReadLimiter limiter = new ReadLimiter(1, 4 << 20, Duration.ZERO);

  @Test
  void refusesAsBusyUntilMemoryIsReleased() {
    List<MemoryPool.Reservation> reservations =
        Stream.generate(() -> limiter.reserveMemory(1L << 40)).limit(4).toList();
    assertThatThrownBy(() -> limiter.reserveMemory(1))
        .isInstanceOfSatisfying(
            DeltaspanException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.BUSY));
    reservations.getFirst().close();
    assertThat(limiter.reserveMemory(1 << 20)).isNotNull();
  }

  @Test
  void queuesExportsButNotQueriesBehindExport() throws Exception {
    AtomicBoolean secondRan = new AtomicBoolean();
    Thread second = new Thread(() -> limiter.runExport(0, () -> secondRan.getAndSet(true)));
    boolean overlapped =
        limiter.runExport(
            0,
            () -> {
              second.start();
              while (second.isAlive() && second.getState() != Thread.State.WAITING) {
                Thread.onSpinWait();
              }
              return limiter.runQuery(secondRan::get);
            });
    second.join();
    assertThat(overlapped).isFalse();
    assertThat(secondRan).isTrue();
  }
}
