package io.deltaspan.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class ResponseDelaysTest {
  private long nowNanos;
  private final ResponseDelays delays = new ResponseDelays(() -> nowNanos);

  private long getAllowanceMillis() {
    return Duration.ofNanos(delays.getAllowanceNanos(1)).toMillis();
  }

  /** Waits for earlier delays to decay, and then records one for each peer. */
  private void recordDelays(long... delaysMillis) {
    var _ = getAllowanceMillis();
    nowNanos += Duration.ofMinutes(1).toNanos();
    for (int peerId = 0; peerId < delaysMillis.length; peerId++) {
      delays.recordPeerDelay(peerId, Duration.ofMillis(delaysMillis[peerId]).toNanos());
    }
  }

  @Test
  void ignoresTwoFailedPeers() {
    recordDelays(5000, 1, 5000, 2);
    assertThat(getAllowanceMillis()).isEqualTo(8);
    recordDelays(5000, 5000);
    assertThat(getAllowanceMillis()).isZero();
  }

  @Test
  void growsUpToALimitIfManyPeersAreLate() {
    recordDelays(300, 1, 400, 500, 2);
    assertThat(getAllowanceMillis()).isEqualTo(1200);
    recordDelays(5000, 5000, 5000);
    assertThat(getAllowanceMillis()).isEqualTo(3000);
    assertThat(Duration.ofNanos(delays.getAllowanceNanos(2))).hasSeconds(6);
  }

  private long getPauseAllowanceMillis(int peerId) {
    return Duration.ofNanos(delays.getPauseAllowanceNanos(peerId, false)).toMillis();
  }

  @Test
  void allowsOnlyForThePausesAfterWhichAPeerHasAnswered() {
    recordDelays(5000, 5000);
    delays.recordAnswerDelay(1, Duration.ofMillis(150).toNanos());
    delays.recordAnswerDelay(1, Duration.ofMillis(2).toNanos());
    delays.recordAnswerDelay(2, Duration.ofMinutes(1).toNanos());
    assertThat(getPauseAllowanceMillis(0)).isZero();
    assertThat(getPauseAllowanceMillis(1)).isEqualTo(600);
    assertThat(getPauseAllowanceMillis(2)).isEqualTo(1000);
    nowNanos += Duration.ofSeconds(90).toNanos();
    assertThat(getPauseAllowanceMillis(1)).isEqualTo(75);
    assertThat(getPauseAllowanceMillis(2)).isEqualTo(500);
    assertThat(Duration.ofNanos(delays.getPauseAllowanceNanos(0, true))).hasSeconds(1);
  }

  @Test
  void decaysAfterAColdStartAndAfterALocalDelay() {
    assertThat(getAllowanceMillis()).isEqualTo(800);
    recordDelays();
    delays.recordLocalDelay(Duration.ofMillis(100).toNanos());
    assertThat(getAllowanceMillis()).isEqualTo(400);
    nowNanos += Duration.ofSeconds(2).toNanos();
    assertThat(getAllowanceMillis()).isEqualTo(100);
  }
}
