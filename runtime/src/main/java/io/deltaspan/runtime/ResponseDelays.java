package io.deltaspan.runtime;

import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Measures how late this node's timers and its peers' answers are, and derives what a timeout must
 * allow for that. In a cold or overloaded cluster many nodes are late, and taking over their work
 * would add to the load; a failed machine is late alone (journal/heartbeats.md). Thread-safe.
 */
public final class ResponseDelays {
  /** A delay counts half as much after this time. */
  private static final long HALF_LIFE_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long RETENTION_NANOS = 8 * HALF_LIFE_NANOS;
  private static final long UPDATE_INTERVAL_NANOS = Duration.ofMillis(20).toNanos();

  /** The delay that is assumed before the first measurement, while classes are being loaded. */
  private static final long INITIAL_DELAY_NANOS = Duration.ofMillis(200).toNanos();

  private static final int DELAY_FACTOR = 4;

  /** Beyond this, times the timeout scale, the leader's failure detection is as fast. */
  private static final long MAX_ALLOWANCE_NANOS = Duration.ofSeconds(3).toNanos();

  /** The latest peers may have failed, so at least this many, or a quarter, are ignored. */
  private static final int MIN_IGNORED_COUNT = 2;

  /** A machine that its host or its garbage collector pauses keeps pausing for minutes. */
  private static final long PAUSE_HALF_LIFE_NANOS = Duration.ofSeconds(30).toNanos();

  private static final long MAX_PAUSE_ALLOWANCE_NANOS = Duration.ofSeconds(1).toNanos();

  /** A maximum that decays. */
  private record Peak(double delayNanos, long timeNanos, long halfLifeNanos) {
    Peak(double delayNanos, long timeNanos) {
      this(delayNanos, timeNanos, HALF_LIFE_NANOS);
    }

    double computeDelay(long nowNanos) {
      return delayNanos * Math.pow(0.5, (double) (nowNanos - timeNanos) / halfLifeNanos);
    }

    Peak merge(Peak later) {
      double maxDelayNanos = Math.max(later.delayNanos, computeDelay(later.timeNanos));
      return new Peak(maxDelayNanos, later.timeNanos, halfLifeNanos);
    }
  }

  private final LongSupplier nanoClock;
  private final Map<Integer, Peak> peaksByPeer = new HashMap<>();
  private final Map<Integer, Peak> pausesByPeer = new HashMap<>();
  private Peak localPeak = new Peak(0, 0);
  private boolean isUsed;
  private long allowanceNanos;
  private long updatedNanos;

  public ResponseDelays() {
    this(System::nanoTime);
  }

  ResponseDelays(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  /** Records the time of a call that a peer answers at once, or for which it has been pending. */
  public synchronized void recordPeerDelay(int peerId, long delayNanos) {
    peaksByPeer.merge(peerId, new Peak(delayNanos, readClock()), Peak::merge);
  }

  /** Records the time of a call that the peer has answered, which shows that it was only paused. */
  public synchronized void recordAnswerDelay(int peerId, long delayNanos) {
    double pauseNanos = Math.min(MAX_PAUSE_ALLOWANCE_NANOS, delayNanos);
    pausesByPeer.merge(
        peerId, new Peak(pauseNanos, readClock(), PAUSE_HALF_LIFE_NANOS), Peak::merge);
  }

  /**
   * Returns the time to add to the timeout of one peer for its own pauses. Only answers raise it,
   * so a peer that has failed does not. A peer that {@code isSlow} gets the limit.
   */
  public synchronized long getPauseAllowanceNanos(int peerId, boolean isSlow) {
    Peak pause = pausesByPeer.get(peerId);
    long pauseNanos = pause == null ? 0 : (long) (DELAY_FACTOR * pause.computeDelay(readClock()));
    return isSlow ? MAX_PAUSE_ALLOWANCE_NANOS : Math.min(MAX_PAUSE_ALLOWANCE_NANOS, pauseNanos);
  }

  /** Records how late a timer of this node has run. */
  public synchronized void recordLocalDelay(long delayNanos) {
    Peak peak = new Peak(delayNanos, readClock());
    localPeak = localPeak.merge(peak);
  }

  /** Returns the time to add to a timeout. Its limit grows with {@code timeoutScale}. */
  public synchronized long getAllowanceNanos(int timeoutScale) {
    long nowNanos = readClock();
    if (nowNanos - updatedNanos >= UPDATE_INTERVAL_NANOS) {
      peaksByPeer.values().removeIf(peak -> nowNanos - peak.timeNanos() > RETENTION_NANOS);
      double[] delays =
          peaksByPeer.values().stream().mapToDouble(peak -> peak.computeDelay(nowNanos)).toArray();
      Arrays.sort(delays);
      int index = delays.length - 1 - Math.max(MIN_IGNORED_COUNT, delays.length / 4);
      double delayNanos = Math.max(localPeak.computeDelay(nowNanos), index < 0 ? 0 : delays[index]);
      allowanceNanos = (long) (DELAY_FACTOR * delayNanos);
      updatedNanos = nowNanos;
    }
    return Math.min(MAX_ALLOWANCE_NANOS * timeoutScale, allowanceNanos);
  }

  /** The initial delay decays from the first use on. */
  private long readClock() {
    long nowNanos = nanoClock.getAsLong();
    if (!isUsed) {
      isUsed = true;
      localPeak = new Peak(INITIAL_DELAY_NANOS, nowNanos);
      updatedNanos = nowNanos - UPDATE_INTERVAL_NANOS;
    }
    return nowNanos;
  }
}
