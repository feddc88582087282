package io.deltaspan.common;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Counts the calls in flight per address, to send each new one to the least busy. Thread-safe. */
public final class LoadBalancer {
  private final Map<String, Integer> callCounts = new HashMap<>();

  /**
   * Returns {@code addresses} from the least to the most busy, ties in the given order, and counts
   * a call to the first until {@link #finishCall} gets the returned list.
   */
  public synchronized List<String> startCall(List<String> addresses) {
    List<String> ordered =
        addresses.stream()
            .sorted(Comparator.comparingInt(address -> callCounts.getOrDefault(address, 0)))
            .toList();
    addCalls(ordered, 1);
    return ordered;
  }

  public synchronized void finishCall(List<String> ordered) {
    addCalls(ordered, -1);
  }

  private void addCalls(List<String> ordered, int count) {
    if (!ordered.isEmpty()) {
      callCounts.merge(ordered.getFirst(), count, Integer::sum);
    }
  }
}
