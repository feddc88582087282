package io.deltaspan.control;

import io.deltaspan.common.Clock;
import java.time.Duration;

/**
 * The intervals and bounds of the control plane. Tests shorten them.
 *
 * @param probeInterval time between the leader's probes of one node, in a small cluster
 * @param probeTimeout silence after which a node is down
 * @param replacementDelay how long a node is down before its copies and its vote are replaced
 * @param callTimeout how long a {@link ControlPlane} call retries
 * @param blockedTimeout how long a job waits for machines, memory, disk or input before it fails
 * @param stallTimeout how long a stage may report no progress before it is restarted
 * @param maxRetryDelay the limit of the exponential delay between failed attempts
 * @param exclusionDuration how long a failed link or a slow node is first avoided
 * @param inventoryInterval the maximum age of a node's inventory and garbage collection
 * @param clock measures the leader's timeouts and dates its entries. Blocking calls and the
 *     measurements of disks, links and tasks take real time
 */
public record ControlTimings(
    Duration probeInterval,
    Duration probeTimeout,
    Duration replacementDelay,
    Duration callTimeout,
    Duration blockedTimeout,
    Duration stallTimeout,
    Duration maxRetryDelay,
    Duration exclusionDuration,
    Duration inventoryInterval,
    Clock clock) {
  public static final ControlTimings DEFAULT =
      new ControlTimings(
          Duration.ofMillis(200),
          Duration.ofSeconds(4),
          Duration.ofSeconds(10),
          Duration.ofSeconds(20),
          Duration.ofMinutes(3),
          Duration.ofMinutes(10),
          Duration.ofSeconds(2),
          Duration.ofSeconds(30),
          Duration.ofMinutes(1),
          Clock.SYSTEM);

  private static final int STUCK_FACTOR = 3;
  private static final int IDLE_DIVISOR = 30;

  /** A stage that accesses files and reports no progress for this long may be hung. */
  public Duration getIdleTimeout() {
    return stallTimeout.dividedBy(IDLE_DIVISOR);
  }

  /** A worker that is blocked for this long waits for no call, and is stuck. */
  public Duration getStuckTimeout() {
    return callTimeout.multipliedBy(STUCK_FACTOR);
  }

  /** Returns the wall-clock time. */
  public long getMillis() {
    return clock.getWallMillis();
  }

  public long getNanos() {
    return clock.getNanos();
  }

  /** Lengthens the timeouts that a busy node could exceed, the probe interval and exclusions. */
  public ControlTimings scaleBy(int factor) {
    return new ControlTimings(
        probeInterval.multipliedBy(factor),
        probeTimeout.multipliedBy(factor),
        replacementDelay.multipliedBy(factor),
        callTimeout.multipliedBy(factor),
        blockedTimeout,
        stallTimeout,
        maxRetryDelay,
        exclusionDuration.multipliedBy(factor),
        inventoryInterval.multipliedBy(factor),
        clock);
  }
}
