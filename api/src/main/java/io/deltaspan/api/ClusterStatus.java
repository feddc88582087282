package io.deltaspan.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's nodes and replica health.
 *
 * @param writeRefusal why loads and jobs are refused now; absent when they are accepted
 */
public record ClusterStatus(
    List<Node> nodes, int replicaCount, long underReplicatedCount, @Nullable String writeRefusal) {

  /**
   * One node; {@code state} is up, down, draining, drained, or excluded while steps leave it out
   * after a failure. {@code memoryBytes} is the budget of its jobs and caches.
   */
  public record Node(
      int id,
      String machine,
      String state,
      boolean voter,
      boolean leader,
      long pid,
      String dataDirectory,
      String address,
      String httpAddress,
      int threadCount,
      long memoryBytes) {}
}
