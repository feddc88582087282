package io.deltaspan.control.agent;

import java.time.Duration;

/**
 * Measures the share of the processor time that this machine asks for and its host withholds. One
 * thread calls {@link #recordCounters} after every {@link #INTERVAL}, or a multiple of it.
 */
final class StolenTimeMeter {
  static final Duration INTERVAL = Duration.ofSeconds(2);

  /**
   * A sample counts half as much after each processor has asked for this many further ticks: 10 s
   * at full load. An idle machine thus remembers its last job (journal/stolen-time.md).
   */
  private static final double HALF_LIFE_TICKS = 1000;

  /** The ticks without a loss that are assumed at the start, so that a few decide nothing. */
  private static final double INITIAL_TICKS = 200;

  private MachineCounters previous;
  private double requestedTicks = INITIAL_TICKS;
  private double stolenTicks;

  StolenTimeMeter(MachineCounters initial) {
    previous = initial;
  }

  synchronized void recordCounters(MachineCounters counters) {
    // The sums over other processors are not comparable.
    if (counters.processorCount() == previous.processorCount() && counters.processorCount() > 0) {
      MachineCounters increase = counters.subtract(previous);
      long ticks = Math.max(0, increase.totalTicks() - increase.idleTicks());
      double decay = Math.pow(0.5, ticks / (HALF_LIFE_TICKS * counters.processorCount()));
      requestedTicks = decay * requestedTicks + ticks;
      stolenTicks = decay * stolenTicks + Math.clamp(increase.stolenTicks(), 0, ticks);
    }
    previous = counters;
  }

  synchronized int getStolenPercent() {
    return (int) (100 * stolenTicks / requestedTicks);
  }

  /** Returns the processors on which this process may run now, or 0 if that is unknown. */
  synchronized int getProcessorCount() {
    return previous.processorCount();
  }
}
