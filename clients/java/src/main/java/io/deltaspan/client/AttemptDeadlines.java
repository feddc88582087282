package io.deltaspan.client;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ExpiredDeadline;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The deadlines of the attempts of one change. A failed attempt may still wait in a paused node, so
 * the call does not end without an outcome before the leader would refuse that attempt.
 */
final class AttemptDeadlines {
  private static final Duration MIN_LIFETIME = Duration.ofSeconds(2);
  private static final Duration MAX_LIFETIME = Duration.ofMinutes(1);

  private Duration minLifetime = MIN_LIFETIME;
  private long latestExpiryNanos = System.nanoTime();
  private long failedExpiryNanos = latestExpiryNanos;
  private @Nullable Long retryEndNanos;

  /** Returns the next attempt's deadline on the clock that has just shown {@code leaderMillis}. */
  long createDeadline(long leaderMillis, Duration remainingRetryTime) {
    long remainingNanos = TimeUnit.NANOSECONDS.convert(remainingRetryTime);
    if (retryEndNanos != null) {
      remainingNanos = Math.min(remainingNanos, retryEndNanos - System.nanoTime());
    }
    long lifetimeMillis =
        Math.clamp(
            TimeUnit.NANOSECONDS.toMillis(remainingNanos),
            minLifetime.toMillis(),
            MAX_LIFETIME.toMillis());
    latestExpiryNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(lifetimeMillis);
    return leaderMillis + lifetimeMillis;
  }

  /** Returns whether {@code failure} is the first expiry, after which attempts get more time. */
  boolean extendLifetime(DeltaspanException failure) {
    if (!ExpiredDeadline.matchesFailure(failure) || !minLifetime.equals(MIN_LIFETIME)) {
      return false;
    }
    minLifetime = HttpCall.CONTROL_TIMEOUT;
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
    return retryEndNanos != null && System.nanoTime() - retryEndNanos >= 0;
  }

  /** Returns for how long a failed attempt can still take effect. */
  Duration getPendingTime() {
    return Duration.ofNanos(Math.max(0, failedExpiryNanos - System.nanoTime()));
  }
}
