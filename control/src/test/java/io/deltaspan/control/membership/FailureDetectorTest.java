package io.deltaspan.control.membership;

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
  void letsOtherResponsesPostponeButNotEndAFailure() {
    Duration timeout = Duration.ofNanos(100);
    detector.recordAnswer(0);
    detector.recordResponse(250);
    detector.checkSilence(timeout, 300);
    assertThat(detector.isLive()).isTrue();
    detector.checkSilence(timeout, 301);
    detector.recordResponse(302);
    assertThat(detector.isLive()).isFalse();

    detector.recordAnswer(400);
    detector.recordResponse(450);
    detector.checkSilence(timeout, 551);
    assertThat(detector.isLive()).isFalse();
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
