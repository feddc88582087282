package io.deltaspan.control.agent;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Limits the search for the leader to one call in flight per seed, and to the interval that each
 * seed asks for. After a power loss all nodes search at once, while the voters need their
 * processors for the recovery. Thread-safe.
 */
final class SeedCalls {
  private static final Duration MIN_INTERVAL = Duration.ofMillis(200);

  /** Shorter than the delay of a recovery, which must learn what each node remembers. */
  private static final Duration MAX_INTERVAL = Duration.ofMillis(1200);

  private static final Duration INTERVAL_PER_CALLER = Duration.ofMillis(5);

  private final Set<String> pendingAddresses = new HashSet<>();
  private final Map<String, Long> nextCallNanos = new HashMap<>();

  /** Returns the interval that a seed asks of each of its {@code callerCount} callers. */
  static long computeIntervalMillis(int callerCount) {
    return Math.clamp(
        callerCount * INTERVAL_PER_CALLER.toMillis(),
        MIN_INTERVAL.toMillis(),
        MAX_INTERVAL.toMillis());
  }

  /** Returns whether a call may start, which {@link #finishCall} must then end. */
  synchronized boolean tryStartCall(String address, long nowNanos) {
    nextCallNanos.values().removeIf(dueNanos -> dueNanos - nowNanos <= 0);
    return !nextCallNanos.containsKey(address) && pendingAddresses.add(address);
  }

  /** Shortens the interval by a random part, so that callers which started together spread. */
  synchronized void finishCall(String address, long nowNanos, long intervalMillis) {
    long intervalNanos = Duration.ofMillis(intervalMillis).toNanos();
    pendingAddresses.remove(address);
    nextCallNanos.put(
        address,
        nowNanos + intervalNanos - ThreadLocalRandom.current().nextLong(1 + intervalNanos / 4));
  }
}
