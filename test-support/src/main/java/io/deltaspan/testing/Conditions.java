package io.deltaspan.testing;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionTimeoutException;

/** Waits for conditions that have no notification. */
public final class Conditions {
  private static final Duration POLL_INTERVAL =
      Duration.ofMillis(Long.getLong("deltaspan.pollIntervalMillis", 10));
  private static final Duration TIMEOUT =
      Duration.ofSeconds(Long.getLong("deltaspan.waitTimeoutSeconds", 90));

  private Conditions() {}

  /**
   * Polls {@code condition} in the calling thread. A timeout is an {@link AssertionError} that
   * contains {@code description}, so that {@link ExpectedFailure} can match it.
   */
  public static void waitUntil(String description, BooleanSupplier condition) {
    try {
      Awaitility.await()
          .pollInSameThread()
          .dontCatchUncaughtExceptions()
          .pollDelay(Duration.ZERO)
          .pollInterval(POLL_INTERVAL)
          .atMost(TIMEOUT)
          .until(condition::getAsBoolean);
    } catch (ConditionTimeoutException timeout) {
      throw new AssertionError("timeout while waiting until " + description, timeout);
    }
  }
}
