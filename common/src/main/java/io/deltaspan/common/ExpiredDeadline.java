package io.deltaspan.common;

/** The refusal of a change that arrived too late, which clients can recognize. */
public final class ExpiredDeadline {
  private static final String PREFIX = "Deltaspan-Deadline has passed";

  private ExpiredDeadline() {}

  /** Fails with {@code UNAVAILABLE} if {@code nowMillis} has reached {@code deadlineMillis}. */
  public static void checkDeadline(long deadlineMillis, long nowMillis) {
    if (nowMillis >= deadlineMillis) {
      throw new DeltaspanException(
          ErrorCode.UNAVAILABLE,
          PREFIX + ": it is " + deadlineMillis + ", and the leader's time is " + nowMillis);
    }
  }

  public static boolean matchesFailure(DeltaspanException failure) {
    return failure.getCode() == ErrorCode.UNAVAILABLE && failure.getMessage().startsWith(PREFIX);
  }
}
