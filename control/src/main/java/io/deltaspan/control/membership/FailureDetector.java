package io.deltaspan.control.membership;

import java.time.Duration;

/**
 * Decides from probe outcomes whether one process is live. Not thread-safe.
 *
 * <p>Two consecutive refusals or resets mean down at once; a single one may be a stale connection.
 * Silence means down after the timeout, measured on a clock that stops while the leader is paused.
 * Probes can be stuck behind other traffic, so responses to other calls postpone that for a while.
 */
final class FailureDetector {
  private static final int REFUSAL_LIMIT = 2;

  /** Less than the timeouts after which a node without probes aborts its stages. */
  private static final int MAX_UNANSWERED_TIMEOUT_COUNT = 3;

  private boolean live;
  private boolean decided;
  private int refusalCount;
  private long answeredAtNanos;
  private long respondedAtNanos = Long.MIN_VALUE;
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

  /** Records a response to any call. Only the answer to a probe makes the process live. */
  void recordResponse(long nowNanos) {
    respondedAtNanos = nowNanos;
  }

  boolean hasRespondedSince(long sinceNanos) {
    return respondedAtNanos >= sinceNanos;
  }

  /** Returns whether the next probe should follow at once. */
  boolean recordRefusal(long nowNanos) {
    if (++refusalCount >= REFUSAL_LIMIT) {
      setLive(false, nowNanos);
    }
    return refusalCount < REFUSAL_LIMIT;
  }

  void checkSilence(Duration timeout, long nowNanos) {
    int timeoutCount =
        live && hasRespondedSince(nowNanos - timeout.toNanos()) ? MAX_UNANSWERED_TIMEOUT_COUNT : 1;
    if (nowNanos - answeredAtNanos > timeoutCount * timeout.toNanos()) {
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
