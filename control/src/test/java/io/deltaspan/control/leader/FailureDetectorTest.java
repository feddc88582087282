package io.deltaspan.control.leader;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class FailureDetectorTest {
  private final FailureDetector detector = new FailureDetector(0);

  @Test
  void needsTwoConsecutiveRefusals() {
    assertThat(detector.isDecided()).isFalse();
    detector.recordAnswer(1);
    assertThat(detector.recordRefusal(2)).isTrue();
    detector.recordAnswer(3);
    assertThat(detector.recordRefusal(4)).isTrue();
    assertThat(detector.isLive()).isTrue();
    assertThat(detector.recordRefusal(5)).isFalse();
    assertThat(detector.isLive()).isFalse();
    assertThat(detector.getDownNanos(12)).isEqualTo(7);
  }

  @Test
  void declaresDownOnlyAfterTheTimeout() {
    detector.recordAnswer(50);
    detector.checkSilence(Duration.ofNanos(100), 150);
    assertThat(detector.isLive()).isTrue();
    detector.checkSilence(Duration.ofNanos(100), 151);
    assertThat(detector.isLive()).isFalse();
  }
}
