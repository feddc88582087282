package io.deltaspan.control.catalog;

import io.deltaspan.control.model.UncertainPeriod;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The dates that may be too early, in log order. It stays empty while the clocks agree. */
final class UncertainPeriodTable {
  static final int MAX_PERIODS = 1000;

  /** Errors that differ by at most this much belong to one period. */
  private static final long ERROR_TOLERANCE_MILLIS = 2000;

  private final List<UncertainPeriod> periods = new ArrayList<>();

  /** Records the date of a log entry; {@code errorMillis} is null if it is certain. */
  void recordDate(long dateMillis, @Nullable Long errorMillis) {
    boolean isOpen = !periods.isEmpty() && periods.getLast().endedAtMillis() == null;
    if (errorMillis == null) {
      if (isOpen) {
        periods.replaceAll(period -> endPeriod(period, dateMillis));
      }
      return;
    }
    UncertainPeriod added = new UncertainPeriod(dateMillis, dateMillis, errorMillis, null);
    if (isOpen
        && Math.abs(periods.getLast().errorMillis() - errorMillis) <= ERROR_TOLERANCE_MILLIS) {
      added = mergePeriods(periods.removeLast(), added);
    }
    periods.add(added);
    if (periods.size() > MAX_PERIODS) {
      UncertainPeriod oldest = periods.removeFirst();
      periods.set(0, mergePeriods(oldest, periods.getFirst()));
    }
  }

  private static UncertainPeriod endPeriod(UncertainPeriod period, long dateMillis) {
    return period.endedAtMillis() != null
        ? period
        : new UncertainPeriod(
            period.firstMillis(), period.lastMillis(), period.errorMillis(), dateMillis);
  }

  private static UncertainPeriod mergePeriods(UncertainPeriod earlier, UncertainPeriod later) {
    return new UncertainPeriod(
        Math.min(earlier.firstMillis(), later.firstMillis()),
        Math.max(earlier.lastMillis(), later.lastMillis()),
        Math.max(earlier.errorMillis(), later.errorMillis()),
        later.endedAtMillis());
  }

  List<UncertainPeriod> listPeriods() {
    return List.copyOf(periods);
  }

  /** Returns null for an empty table, so that the image stays that of earlier releases. */
  @Nullable List<UncertainPeriod> saveImage() {
    return periods.isEmpty() ? null : listPeriods();
  }

  void restoreImage(@Nullable List<UncertainPeriod> image) {
    if (image != null) {
      periods.addAll(image);
    }
  }
}
