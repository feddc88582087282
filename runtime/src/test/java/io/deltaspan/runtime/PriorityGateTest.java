package io.deltaspan.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.common.Priority;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class PriorityGateTest {
  private long cpuNanos;
  private long pausedNanos;
  private final PriorityGate gate = new PriorityGate(() -> cpuNanos, nanos -> pausedNanos += nanos);

  private Duration measurePause(Priority priority, Runnable abortCheck) {
    pausedNanos = 0;
    gate.yieldToHigherPriority(priority, abortCheck);
    return Duration.ofNanos(pausedNanos);
  }

  @Test
  void pausesOnlyWhileAStageOfAHigherPriorityRuns() {
    Runnable release = gate.registerStage(Priority.NORMAL);
    assertThat(measurePause(Priority.NORMAL, () -> {})).isZero();
    assertThat(measurePause(Priority.HIGH, () -> {})).isZero();
    assertThat(measurePause(Priority.LOW, release)).isEqualTo(Duration.ofMillis(5));
    assertThat(measurePause(Priority.LOW, () -> {})).isZero();
  }

  @Test
  void leavesAWorkerAFifthOfItsTimeUnderEndlessLoad() {
    var _ = gate.registerStage(Priority.HIGH);
    assertThat(measurePause(Priority.NORMAL, () -> {})).isEqualTo(Duration.ofSeconds(15));
    assertThat(measurePause(Priority.NORMAL, () -> {})).isZero();
    cpuNanos += Duration.ofSeconds(1).toNanos();
    assertThat(measurePause(Priority.NORMAL, () -> {})).isEqualTo(Duration.ofSeconds(4));
  }
}
