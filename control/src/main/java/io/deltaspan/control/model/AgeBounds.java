package io.deltaspan.control.model;

import java.util.List;

/**
 * Bounds the ages of the objects that existed when it was read, also if the cluster time is or was
 * that of a minority of wrong clocks.
 *
 * @param earliestNowMillis the earliest possible true time
 * @param isConfirmed false if so few machines answer that all of their clocks can be wrong
 */
public record AgeBounds(
    long earliestNowMillis, boolean isConfirmed, List<UncertainPeriod> periods) {
  /** Returns these bounds with the client's clock as a possible time, unless they are confirmed. */
  public AgeBounds includeClientTime(long clientMillis) {
    return isConfirmed
        ? this
        : new AgeBounds(Math.min(Math.max(0, clientMillis), earliestNowMillis), false, periods);
  }

  /** Returns the latest true time at which an object with {@code dateMillis} was created. */
  public long computeLatestMillis(long dateMillis) {
    return UncertainPeriod.computeLatestMillis(periods, dateMillis);
  }

  /** Returns the age that an object with {@code dateMillis} certainly has. */
  public long computeMinAgeMillis(long dateMillis) {
    return Math.max(0, earliestNowMillis - computeLatestMillis(dateMillis));
  }
}
