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
   * after a failure. {@code memoryBytes} is the budget of its jobs and caches, and {@code
   * diskBytes} the size of its file system. {@code zone} is the machine's name if none was given.
   */
  public record Node(
      int id,
      String machine,
      String zone,
      String state,
      boolean voter,
      boolean leader,
      long pid,
      String dataDirectory,
      String address,
      String httpAddress,
      int threadCount,
      long memoryBytes,
      long diskBytes) {}
}
