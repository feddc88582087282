package io.deltaspan.control.model;

import java.util.List;

/**
 * Bounds the ages of the objects that existed when it was read, also if the cluster time is or was
 * that of a minority of wrong clocks.
 *
 * @param earliestNowMillis the earliest possible true time
 */
public record AgeBounds(long earliestNowMillis, List<UncertainPeriod> periods) {
  /** Returns the latest true time at which an object with {@code dateMillis} was created. */
  public long computeLatestMillis(long dateMillis) {
    long latestMillis = dateMillis;
    for (UncertainPeriod period : periods) {
      latestMillis = Math.max(latestMillis, period.computeLatestMillis(dateMillis));
    }
    return latestMillis;
  }

  /** Returns the age that an object with {@code dateMillis} certainly has. */
  public long computeMinAgeMillis(long dateMillis) {
    return Math.max(0, earliestNowMillis - computeLatestMillis(dateMillis));
  }
}
