package io.deltaspan.control.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class SeedCallsTest {
  @Test
  void startsNoCallBesideAPendingOneToTheSameSeed() {
    SeedCalls calls = new SeedCalls();
    assertThat(calls.tryStartCall("first", 0)).isTrue();
    assertThat(calls.tryStartCall("first", Duration.ofMinutes(1).toNanos())).isFalse();
    assertThat(calls.tryStartCall("second", 0)).isTrue();
  }

  @Test
  void eachOf400CallersCallsASeedAboutOncePerSecond() {
    SeedCalls calls = new SeedCalls();
    int callCount = 0;
    for (long millis = 0; millis < 60_000; millis += 10) {
      long nowNanos = Duration.ofMillis(millis).toNanos();
      if (calls.tryStartCall("seed", nowNanos)) {
        calls.finishCall("seed", nowNanos, SeedCalls.computeIntervalMillis(400));
        callCount++;
      }
    }
    assertThat(callCount).isBetween(50, 67);
  }
}
