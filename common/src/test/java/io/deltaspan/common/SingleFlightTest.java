package io.deltaspan.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class SingleFlightTest {
  private final Map<String, String> cache = new ConcurrentHashMap<>();
  private final SingleFlight<String, String> loads = new SingleFlight<>();
  private final FutureTask<String> secondRead =
      new FutureTask<>(() -> loads.getOrLoad(cache, "key", () -> "second"));

  /** Runs {@code loader} once the second read of the key waits for it. */
  private String loadFirst(Supplier<String> loader) {
    return loads.getOrLoad(
        cache,
        "key",
        () -> {
          Thread thread = Thread.ofPlatform().start(secondRead);
          while (thread.isAlive() && thread.getState() != Thread.State.WAITING) {
            Thread.onSpinWait();
          }
          return loader.get();
        });
  }

  @Test
  void sharesLoadThatLoadsAnotherKey() {
    assertThat(loadFirst(() -> loads.getOrLoad(cache, "other", () -> "first"))).isEqualTo("first");
    assertThat(Futures.awaitResult(secondRead)).isEqualTo("first");
  }

  @Test
  void letsWaitingThreadLoadAfterFailure() {
    assertThatThrownBy(
            () ->
                loadFirst(
                    () -> {
                      throw new IllegalStateException("aborted");
                    }))
        .hasMessage("aborted");
    assertThat(Futures.awaitResult(secondRead)).isEqualTo("second");
  }
}
