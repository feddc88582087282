package io.deltaspan.control.leader;

import java.time.Duration;

/**
 * Decides from probe outcomes whether one process is live. Not thread-safe.
 *
 * <p>Two consecutive refusals or resets mean down at once; a single one may be a stale connection.
 * Silence means down after the timeout, measured on a clock that stops while the leader is paused.
 */
final class FailureDetector {
  private static final int REFUSAL_LIMIT = 2;

  private boolean live;
  private boolean decided;
  private int refusalCount;
  private long answeredAtNanos;
  private long changedAtNanos;

  FailureDetector(long nowNanos) {
    answeredAtNanos = nowNanos;
    changedAtNanos = nowNanos;
  }

  void recordAnswer(long nowNanos) {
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

  void checkSilence(Duration timeout, long nowNanos) {
    if (nowNanos - answeredAtNanos > timeout.toNanos()) {
      setLive(false, nowNanos);
    }
  }

  /** Declares the process down until its next answer, because its whole machine is silent. */
  void recordMachineFailure(long nowNanos) {
    setLive(false, nowNanos);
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

  private void setLive(boolean nowLive, long nowNanos) {
    decided = true;
    if (live != nowLive) {
      live = nowLive;
      changedAtNanos = nowNanos;
    }
  }
}
