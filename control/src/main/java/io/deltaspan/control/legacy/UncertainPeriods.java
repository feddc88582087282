package io.deltaspan.control.legacy;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The dates that release 0.2.0 marked as possibly too early, in log order. Only entries of earlier
 * releases change it, and it is empty if their clocks always agreed.
 */
public final class UncertainPeriods {
  /**
   * The dates from {@code firstMillis} to {@code lastMillis}, which a leader assigned while the
   * true time may have been up to {@code errorMillis} later.
   *
   * @param endedAtMillis the first certain date after the period, if there is one
   */
  public record Period(
      long firstMillis, long lastMillis, long errorMillis, @Nullable Long endedAtMillis) {
    private Period endAt(long dateMillis) {
      return endedAtMillis != null
          ? this
          : new Period(firstMillis, lastMillis, errorMillis, dateMillis);
    }

    private Period mergeWith(Period later) {
      return new Period(
          Math.min(firstMillis, later.firstMillis),
          Math.max(lastMillis, later.lastMillis),
          Math.max(errorMillis, later.errorMillis),
          later.endedAtMillis);
    }
  }

  public static final int MAX_PERIODS = 1000;

  /** Errors that differ by at most this much belong to one period. */
  private static final long ERROR_TOLERANCE_MILLIS = 2000;

  private final List<Period> periods = new ArrayList<>();

  /** Records the date of a log entry; {@code errorMillis} is null if it is certain. */
  public void recordDate(long dateMillis, @Nullable Long errorMillis) {
    boolean isOpen = !periods.isEmpty() && periods.getLast().endedAtMillis() == null;
    if (errorMillis == null) {
      if (isOpen) {
        periods.replaceAll(period -> period.endAt(dateMillis));
      }
      return;
    }
    Period added = new Period(dateMillis, dateMillis, errorMillis, null);
    if (isOpen
        && Math.abs(periods.getLast().errorMillis() - errorMillis) <= ERROR_TOLERANCE_MILLIS) {
      added = periods.removeLast().mergeWith(added);
    }
    periods.add(added);
    if (periods.size() > MAX_PERIODS) {
      Period oldest = periods.removeFirst();
      periods.set(0, oldest.mergeWith(periods.getFirst()));
    }
  }

  /** Returns the latest true time at which {@code dateMillis} can have been assigned. */
  public long computeLatestMillis(long dateMillis) {
    long latestMillis = dateMillis;
    for (Period period : periods) {
      if (dateMillis >= period.firstMillis() && dateMillis <= period.lastMillis()) {
        long endMillis = period.endedAtMillis() == null ? Long.MAX_VALUE : period.endedAtMillis();
        latestMillis =
            Math.max(latestMillis, Math.min(dateMillis + period.errorMillis(), endMillis));
      }
    }
    return latestMillis;
  }

  /** Returns null if there is no period. */
  public @Nullable List<Period> saveImage() {
    return periods.isEmpty() ? null : List.copyOf(periods);
  }

  public void restoreImage(@Nullable List<Period> image) {
    if (image != null) {
      periods.addAll(image);
    }
  }
}
