package io.deltaspan.control.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The dates from {@code firstMillis} to {@code lastMillis}, which a leader assigned while the true
 * time may have been up to {@code errorMillis} later.
 *
 * @param endedAtMillis the first certain date after the period; null until there is one
 */
public record UncertainPeriod(
    long firstMillis, long lastMillis, long errorMillis, @Nullable Long endedAtMillis) {
  /** Returns the latest true time at which {@code dateMillis} was assigned. */
  public static long computeLatestMillis(List<UncertainPeriod> periods, long dateMillis) {
    long latestMillis = dateMillis;
    for (UncertainPeriod period : periods) {
      latestMillis = Math.max(latestMillis, period.computeLatestMillis(dateMillis));
    }
    return latestMillis;
  }

  /** Returns the latest time at which this period can have assigned {@code dateMillis}. */
  private long computeLatestMillis(long dateMillis) {
    if (dateMillis < firstMillis || dateMillis > lastMillis) {
      return Long.MIN_VALUE;
    }
    return Math.min(
        dateMillis + errorMillis, endedAtMillis == null ? Long.MAX_VALUE : endedAtMillis);
  }
}
