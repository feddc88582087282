package io.deltaspan.control.membership;

import static io.deltaspan.control.model.NodeRecord.FULL_SPEED_PERCENT;

import io.deltaspan.control.catalog.NodeEntry;
import io.deltaspan.control.protocol.HealthProtocol;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Finds the nodes that get much less processor time than the median node, so that stages give them
 * less work. They are not excluded (journal/stolen-time.md). Not thread-safe.
 */
final class SlowNodes {
  // A node is slow from the first speed until the second. Each change moves work to cold caches.
  private static final int SLOW_PERCENT = 80;
  private static final int RECOVERED_PERCENT = 95;

  /** A slow node's speed is updated once it has changed by this much. */
  private static final int MIN_CHANGE_PERCENT = 15;

  // These two limits keep the other nodes' additional work, and so their memory, within a third.
  private static final int MIN_PERCENT = 25;
  private static final int MAX_SLOW_DIVISOR = 3;

  private static final Duration MIN_INTERVAL = Duration.ofSeconds(2);

  /** After a change, every node that serves a read fetches the list of nodes. */
  private static final Duration INTERVAL_PER_NODE = Duration.ofMillis(100);

  /** Among more nodes, the leader's probes, polls and commits need most of its processors. */
  private static final int MAX_NODE_COUNT_WITH_FULL_LEADER = 64;

  private Map<Integer, Integer> percentsById = Map.of();
  private long nextUpdateNanos;

  /** Returns the share of their time for which the threads of a node can run. */
  static double computeShare(NodeEntry.Registration node, HealthProtocol.Suspicions report) {
    int initialCount = Math.min(node.threadCount(), node.processorCount());
    double keptShare =
        report.processorCount() == 0 || report.processorCount() >= initialCount
            ? 1
            : (double) report.processorCount() / initialCount;
    return keptShare * (100 - report.stolenPercent()) / 100;
  }

  /** Returns {@code members}, with the leader as a slow node if they are many. */
  static List<Member> limitLeaderSpeed(List<Member> members, String leaderAddress) {
    return members.size() <= MAX_NODE_COUNT_WITH_FULL_LEADER
        ? members
        : members.stream()
            .map(
                member ->
                    member.getAddress().equals(leaderAddress)
                        ? member.withSpeedPercent(MIN_PERCENT)
                        : member)
            .toList();
  }

  /** Returns a slow node's speed relative to the median node's, and otherwise the full speed. */
  int getSpeedPercent(int nodeId) {
    return percentsById.getOrDefault(nodeId, FULL_SPEED_PERCENT);
  }

  /** If an update is due, takes the {@link #computeShare} of each live node by its id. */
  void updateSpeeds(Supplier<Map<Integer, Double>> shareReader, long nowNanos) {
    if (nowNanos < nextUpdateNanos) {
      return;
    }
    List<Map.Entry<Integer, Double>> shares =
        shareReader.get().entrySet().stream().sorted(Map.Entry.comparingByValue()).toList();
    nextUpdateNanos =
        nowNanos + Math.max(MIN_INTERVAL.toNanos(), shares.size() * INTERVAL_PER_NODE.toNanos());
    Map<Integer, Integer> updated = new HashMap<>();
    for (Map.Entry<Integer, Double> share : shares) {
      double median = shares.get(shares.size() / 2).getValue();
      int percent = Math.max(MIN_PERCENT, (int) (100 * share.getValue() / median));
      int previous = getSpeedPercent(share.getKey());
      boolean wasSlow = previous < FULL_SPEED_PERCENT;
      if (median > 0
          && percent < (wasSlow ? RECOVERED_PERCENT : SLOW_PERCENT)
          && updated.size() < shares.size() / MAX_SLOW_DIVISOR) {
        updated.put(
            share.getKey(), Math.abs(percent - previous) < MIN_CHANGE_PERCENT ? previous : percent);
      }
    }
    percentsById = updated;
  }
}
