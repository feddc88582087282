package io.deltaspan.control.leader;

import java.time.Duration;
import java.util.Arrays;

/**
 * Decides from probe outcomes whether one process is live. Not thread-safe.
 *
 * <p>Two consecutive refusals or resets mean down at once; a single one may be a stale connection.
 * Silence means down after the timeout, measured on a clock that stops while the leader is paused.
 */
final class FailureDetector {
  private static final int REFUSAL_LIMIT = 2;
  private static final int SAMPLE_COUNT = 15;

  private final long timeoutNanos;
  private final long[] roundTripNanos = new long[SAMPLE_COUNT];
  private int nextSample;
  private boolean live;
  private boolean decided;
  private int refusalCount;
  private long answeredAtNanos;
  private long changedAtNanos;

  FailureDetector(Duration timeout, long nowNanos) {
    timeoutNanos = timeout.toNanos();
    answeredAtNanos = nowNanos;
    changedAtNanos = nowNanos;
  }

  void recordAnswer(long sentAtNanos, long nowNanos) {
    roundTripNanos[nextSample] = nowNanos - sentAtNanos;
    nextSample = (nextSample + 1) % SAMPLE_COUNT;
    answeredAtNanos = nowNanos;
    refusalCount = 0;
    setLive(true, nowNanos);
  }

  /** Returns whether the next probe should follow at once. */
  boolean recordRefusal(long nowNanos) {
    if (++refusalCount >= REFUSAL_LIMIT) {
      setLive(false, nowNanos);
    }
    return refusalCount < REFUSAL_LIMIT;
  }

  void checkSilence(long nowNanos) {
    if (nowNanos - answeredAtNanos > timeoutNanos) {
      setLive(false, nowNanos);
    }
  }

  boolean isLive() {
    return live;
  }

  /** Returns whether the process has answered, refused or timed out at least once. */
  boolean isDecided() {
    return decided;
  }

  long getDownNanos(long nowNanos) {
    return live ? 0 : nowNanos - changedAtNanos;
  }

  /** Returns a round-trip time that three quarters of the recent probes took at least. */
  long getSustainedRoundTripNanos() {
    long[] sorted = roundTripNanos.clone();
    Arrays.sort(sorted);
    return sorted[SAMPLE_COUNT / 4];
  }

  private void setLive(boolean nowLive, long nowNanos) {
    decided = true;
    if (live != nowLive) {
      live = nowLive;
      changedAtNanos = nowNanos;
    }
  }
}
