package io.deltaspan.common;

import java.time.Duration;

/**
 * The refusal of a change that arrived too late, which clients can recognize. Each leader's clock
 * of deadlines starts at a random value, so a deadline that is far from it is another leader's.
 */
public final class ExpiredDeadline {
  private static final String PREFIX = "Deltaspan-Deadline has passed";
  private static final Duration MAX_LIFETIME = Duration.ofDays(1);

  private ExpiredDeadline() {}

  /** Fails with {@code UNAVAILABLE} unless {@code deadlineMillis} is within the next day. */
  public static void checkDeadline(long deadlineMillis, long nowMillis) {
    if (deadlineMillis <= nowMillis || deadlineMillis - nowMillis > MAX_LIFETIME.toMillis()) {
      throw new DeltaspanException(
          ErrorCode.UNAVAILABLE,
          "%s, is that of another leader, or is over a day ahead: it is %d, and leader_time_millis is %d"
              .formatted(PREFIX, deadlineMillis, nowMillis));
    }
  }

  public static boolean matchesFailure(DeltaspanException failure) {
    return failure.getCode() == ErrorCode.UNAVAILABLE && failure.getMessage().startsWith(PREFIX);
  }
}
