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

  /** A maximum that decays. */
  private record Peak(double delayNanos, long timeNanos) {
    double computeDelay(long nowNanos) {
      return delayNanos * Math.pow(0.5, (double) (nowNanos - timeNanos) / HALF_LIFE_NANOS);
    }

    Peak merge(Peak later) {
      return new Peak(Math.max(later.delayNanos, computeDelay(later.timeNanos)), later.timeNanos);
    }
  }

  private final LongSupplier nanoClock;
  private final Map<Integer, Peak> peaksByPeer = new HashMap<>();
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
