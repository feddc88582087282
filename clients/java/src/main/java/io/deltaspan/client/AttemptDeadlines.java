package io.deltaspan.client;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ExpiredDeadline;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The deadlines of the attempts of one change. A failed attempt may still wait in a paused node, so
 * the call does not end without an outcome before the leader would refuse that attempt.
 */
final class AttemptDeadlines {
  private static final Duration MIN_LIFETIME = Duration.ofSeconds(2);
  private static final Duration MAX_LIFETIME = Duration.ofMinutes(1);
  private static final int EXTENSION_FACTOR = 3;

  /** Exceeds the 10 minutes for which a node receives a request body. */
  private static final Duration MAX_EXTENDED_LIFETIME = Duration.ofMinutes(11);

  private final LongSupplier nanoClock;
  private Duration minLifetime = MIN_LIFETIME;
  private long latestStartNanos;
  private long latestExpiryNanos;
  private long failedExpiryNanos;
  private @Nullable Long retryEndNanos;

  AttemptDeadlines(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    latestStartNanos = nanoClock.getAsLong();
    latestExpiryNanos = latestStartNanos;
    failedExpiryNanos = latestStartNanos;
  }

  /** Returns the next attempt's deadline on the clock that has just shown {@code leaderMillis}. */
  long createDeadline(long leaderMillis, Duration remainingRetryTime) {
    long remainingNanos = TimeUnit.NANOSECONDS.convert(remainingRetryTime);
    if (retryEndNanos != null) {
      remainingNanos = Math.min(remainingNanos, retryEndNanos - nanoClock.getAsLong());
    }
    long lifetimeMillis =
        Math.max(
            minLifetime.toMillis(),
            Math.min(TimeUnit.NANOSECONDS.toMillis(remainingNanos), MAX_LIFETIME.toMillis()));
    latestStartNanos = nanoClock.getAsLong();
    latestExpiryNanos = latestStartNanos + TimeUnit.MILLISECONDS.toNanos(lifetimeMillis);
    return leaderMillis + lifetimeMillis;
  }

  /**
   * Returns whether {@code failure} is an expiry after which attempts get more time: the first one,
   * or one of an attempt that has outlasted the extended lifetime too.
   */
  boolean extendLifetime(DeltaspanException failure) {
    long elapsedNanos = nanoClock.getAsLong() - latestStartNanos;
    boolean needsMoreTime =
        minLifetime.equals(MIN_LIFETIME) || elapsedNanos >= minLifetime.toNanos();
    if (!ExpiredDeadline.matchesFailure(failure)
        || !needsMoreTime
        || minLifetime.equals(MAX_EXTENDED_LIFETIME)) {
      return false;
    }
    minLifetime =
        Duration.ofNanos(
            Math.clamp(
                EXTENSION_FACTOR * elapsedNanos,
                HttpCall.CONTROL_TIMEOUT.toNanos(),
                MAX_EXTENDED_LIFETIME.toNanos()));
    return true;
  }

  /** Records that the outcome of the latest attempt is unknown. */
  void recordFailure() {
    failedExpiryNanos += Math.max(0, latestExpiryNanos - failedExpiryNanos);
  }

  /**
   * Ends the retries when the attempts that have failed so far expire. Only the first call counts,
   * so that later failures cannot prolong the retries.
   */
  void limitRetries() {
    if (retryEndNanos == null) {
      retryEndNanos = failedExpiryNanos;
    }
  }

  boolean hasRetryLimitPassed() {
    return retryEndNanos != null && nanoClock.getAsLong() - retryEndNanos >= 0;
  }

  /** Returns for how long a failed attempt can still take effect. */
  Duration getPendingTime() {
    return Duration.ofNanos(Math.max(0, failedExpiryNanos - nanoClock.getAsLong()));
  }
}
