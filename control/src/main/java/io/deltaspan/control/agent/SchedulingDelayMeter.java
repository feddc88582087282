package io.deltaspan.control.agent;

import java.time.Duration;

/**
 * Measures how late this process wakes up, because of garbage collections, page faults or other
 * processes. One thread calls {@link #recordWakeUp} after every {@link #INTERVAL}.
 */
final class SchedulingDelayMeter {
  static final Duration INTERVAL = Duration.ofMillis(100);

  /** A peak halves in 50 wake-ups, which take 5 s on an idle machine. */
  private static final double DECAY_FACTOR = Math.pow(0.5, 1.0 / 50);

  private long previousNanos = Long.MAX_VALUE;
  private volatile double peakNanos;

  void recordWakeUp(long nowNanos) {
    long delayNanos =
        previousNanos == Long.MAX_VALUE ? 0 : nowNanos - previousNanos - INTERVAL.toNanos();
    previousNanos = nowNanos;
    peakNanos = Math.max((double) delayNanos, DECAY_FACTOR * peakNanos);
  }

  /** Returns the largest recent delay. */
  long getDelayMillis() {
    return (long) (peakNanos / 1e6);
  }
}
