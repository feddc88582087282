package io.deltaspan.transport.rpc;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The peers that this node avoids: those that were late recently, and those that the leader has
 * excluded. Late peers are reported to the leader, which checks them. Thread-safe.
 */
public final class PeerHealth {
  private record LateCall(long timeNanos, long durationNanos) {
    boolean isWithin(int durationCount, long nowNanos) {
      return nowNanos - timeNanos < durationCount * durationNanos;
    }
  }

  private static final long FIRST_DURATION_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long MAX_DURATION_NANOS = Duration.ofSeconds(32).toNanos();

  private final Map<String, LateCall> latePeers = new ConcurrentHashMap<>();
  private final Set<String> unreportedAddresses = new HashSet<>();
  private final Set<String> respondingAddresses = ConcurrentHashMap.newKeySet();
  private volatile Set<String> excludedAddresses = Set.of();

  public void recordResponse(String address) {
    respondingAddresses.add(address);
  }

  /** Returns whether a call to {@code address} has succeeded since the previous poll of it. */
  public boolean pollResponse(String address) {
    return respondingAddresses.remove(address);
  }

  /** Avoids {@code address} for 1 s, and twice as long whenever it is late again soon after. */
  public synchronized void recordLate(String address) {
    long nowNanos = System.nanoTime();
    LateCall previous = latePeers.get(address);
    if (previous == null || !previous.isWithin(1, nowNanos)) {
      long durationNanos =
          previous != null && previous.isWithin(4, nowNanos)
              ? Math.min(2 * previous.durationNanos(), MAX_DURATION_NANOS)
              : FIRST_DURATION_NANOS;
      latePeers.put(address, new LateCall(nowNanos, durationNanos));
    }
    recordSuspect(address);
  }

  /** Has the leader check {@code address}, without avoiding it meanwhile. */
  public synchronized void recordSuspect(String address) {
    unreportedAddresses.add(address);
  }

  /** Returns the addresses that were recorded since the previous call. */
  public synchronized List<String> drainSuspects() {
    List<String> addresses = List.copyOf(unreportedAddresses);
    unreportedAddresses.clear();
    return addresses;
  }

  public void setExcludedAddresses(Set<String> addresses) {
    excludedAddresses = addresses;
  }

  public Set<String> getExcludedAddresses() {
    return excludedAddresses;
  }

  public boolean isAvoided(String address) {
    LateCall lateCall = latePeers.get(address);
    return excludedAddresses.contains(address)
        || (lateCall != null && lateCall.isWithin(1, System.nanoTime()));
  }

  /** Returns {@code addresses} with the avoided ones last, and otherwise in the given order. */
  public List<String> sortAddresses(List<String> addresses) {
    Map<Boolean, List<String>> groups =
        addresses.stream().collect(Collectors.partitioningBy(this::isAvoided));
    return Stream.of(false, true)
        .flatMap(key -> groups.getOrDefault(key, List.of()).stream())
        .toList();
  }
}
