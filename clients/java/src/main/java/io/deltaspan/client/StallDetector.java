package io.deltaspan.client;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Measures how long a request has had neither response bytes nor activity on its node. */
final class StallDetector {
  /** Bounds the duplicates behind a load balancer, where a probe may reach another node. */
  private static final int BACKOFF_FACTOR = 8;

  private static final Duration MAX_PROBE_TIMEOUT = Duration.ofSeconds(10);

  private final long startNanos = System.nanoTime();
  private Duration responsiveTime = Duration.ZERO;
  private Duration timeout;
  private volatile long activityNanos = System.nanoTime();
  private volatile @Nullable Long responseNanos;

  StallDetector(Duration timeout) {
    this.timeout = timeout;
  }

  /** Any thread may call this. */
  void recordActivity() {
    activityNanos = System.nanoTime();
  }

  void recordAnsweredProbe() {
    responsiveTime = Duration.ofNanos(System.nanoTime() - startNanos);
  }

  /** The more work a false alarm would discard, the longer a probe may take. */
  Duration extendProbeTimeout(Duration minTimeout) {
    return Collections.max(
        List.of(
            minTimeout, Collections.min(List.of(responsiveTime.dividedBy(2), MAX_PROBE_TIMEOUT))));
  }

  /** Returns whether response bytes have arrived in the last {@code period}. */
  boolean hasReceivedWithin(Duration period) {
    Long nanos = responseNanos;
    return nanos != null && System.nanoTime() - nanos < period.toNanos();
  }

  /** Returns whether the timeout has expired, and then starts a longer one. */
  boolean pollStall() {
    if (System.nanoTime() - activityNanos < timeout.toNanos()) {
      return false;
    }
    timeout = timeout.multipliedBy(BACKOFF_FACTOR);
    recordActivity();
    return true;
  }

  /**
   * Returns a view of {@code input} whose block reads count as activity, and fail after an
   * interrupt, which the socket of a platform thread ignores.
   */
  InputStream monitorStream(InputStream input) {
    return new FilterInputStream(input) {
      @Override
      public int read(byte[] bytes, int offset, int length) throws IOException {
        if (Thread.currentThread().isInterrupted()) {
          throw new InterruptedIOException("the attempt was abandoned");
        }
        int count = in.read(bytes, offset, length);
        recordActivity();
        responseNanos = System.nanoTime();
        return count;
      }
    };
  }
}
