package io.deltaspan.control.agent;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StolenTimeMeterTest {
  private MachineCounters counters = new MachineCounters(0, 0, 5000, 900, 9000, 8);
  private final StolenTimeMeter meter = new StolenTimeMeter(counters);

  /** Each second has 100 ticks on each of {@code processorCount} processors. */
  private void runSeconds(int seconds, int busyTicks, int stolenTicks, int processorCount) {
    for (int second = 0; second < seconds; second++) {
      counters =
          new MachineCounters(
              0,
              0,
              counters.idleTicks() + 100L * processorCount - busyTicks - stolenTicks,
              counters.stolenTicks() + stolenTicks,
              counters.totalTicks() + 100L * processorCount,
              processorCount);
      meter.recordCounters(counters);
    }
  }

  @Test
  void keepsTheShareOfTheLastJobWhileIdle() {
    runSeconds(30, 400, 400, 8);
    assertThat(meter.getStolenPercent()).isBetween(48, 50);
    runSeconds(60, 5, 0, 8);
    assertThat(meter.getStolenPercent()).isBetween(45, 50);
    runSeconds(40, 800, 0, 8);
    assertThat(meter.getStolenPercent()).isLessThan(5);
  }

  @Test
  void ignoresAFewTicksAndTheTicksOfOtherProcessors() {
    runSeconds(2, 1, 5, 8);
    runSeconds(1, 0, 200, 2);
    assertThat(meter.getStolenPercent()).isLessThan(5);
    assertThat(meter.getProcessorCount()).isEqualTo(2);
  }
}
