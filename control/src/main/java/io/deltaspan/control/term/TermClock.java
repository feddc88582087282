package io.deltaspan.control.term;

import io.deltaspan.control.ControlTimings;
import io.deltaspan.control.protocol.NodeProtocol.LeaderTimes;
import java.security.SecureRandom;
import java.util.concurrent.TimeUnit;

/** A leader's clocks of deadlines and of retention. Both count its term's monotonic time. */
public final class TermClock {
  /** Far above the wall-clock times that nodes without a leader use for deadlines. */
  private static final long MIN_DEADLINE_ORIGIN = 1L << 48;

  /** Keeps deadlines exact in programs that parse JSON numbers as doubles. */
  private static final long MAX_DEADLINE_ORIGIN = 1L << 52;

  private final ControlTimings timings;
  private final long startNanos;
  private final long retentionOriginMillis;

  /** Random, so that no other leader's deadline is valid, whatever became of the log. */
  private final long deadlineOriginMillis =
      new SecureRandom().nextLong(MIN_DEADLINE_ORIGIN, MAX_DEADLINE_ORIGIN);

  /** The retention clock continues from {@code retentionOriginMillis}. */
  public TermClock(ControlTimings timings, long retentionOriginMillis) {
    this.timings = timings;
    this.retentionOriginMillis = retentionOriginMillis;
    startNanos = timings.getNanos();
  }

  public LeaderTimes readTimes() {
    return new LeaderTimes(timings.getMillis(), deadlineOriginMillis + getElapsedMillis());
  }

  /** Returns the time by which the catalog forgets requests. It never outruns the true time. */
  public long getRetentionMillis() {
    return retentionOriginMillis + getElapsedMillis();
  }

  private long getElapsedMillis() {
    return TimeUnit.NANOSECONDS.toMillis(timings.getNanos() - startNanos);
  }
}
