package io.deltaspan.control.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ProgressRateTest {
  @Test
  void leavesOutTheStartOfAnAttempt() {
    ProgressRate rate = new ProgressRate();
    assertThat(rate.estimateMillis(0, 1000)).isZero();
    assertThat(rate.estimateMillis(0.01, 5000)).isZero();
    assertThat(rate.estimateMillis(0.11, 8000)).isEqualTo(3300);
  }
}
