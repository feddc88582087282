package io.deltaspan.control.agent;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SchedulingDelayMeterTest {
  private final SchedulingDelayMeter meter = new SchedulingDelayMeter();
  private long nowNanos = -7_000_000_000L;

  private void wakeUp(int count, long delayMillis) {
    for (int index = 0; index < count; index++) {
      nowNanos += SchedulingDelayMeter.INTERVAL.plusMillis(delayMillis).toNanos();
      meter.recordWakeUp(nowNanos);
    }
  }

  @Test
  void reportsAPauseAtOnceAndForgetsItGradually() {
    wakeUp(3, 0);
    assertThat(meter.getDelayMillis()).isZero();
    wakeUp(1, 801);
    assertThat(meter.getDelayMillis()).isEqualTo(801);
    wakeUp(100, 2);
    assertThat(meter.getDelayMillis()).isEqualTo(200);
  }
}
