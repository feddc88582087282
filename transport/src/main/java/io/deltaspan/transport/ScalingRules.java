package io.deltaspan.transport;

/** The rules for large and oversubscribed clusters that several modules apply. */
public final class ScalingRules {
  private static final int MAX_FULL_MESH_NODE_COUNT = 256;
  private static final int WORKERS_PER_PROCESSOR_AND_STEP = 2;

  private ScalingRules() {}

  /**
   * Returns whether bulk transfers may connect every pair of nodes. At 400 machines that stalled
   * links for over 30 s (journal/large-cluster-timeouts.md).
   */
  public static boolean allowsFullMesh(int nodeCount) {
    return nodeCount <= MAX_FULL_MESH_NODE_COUNT;
  }

  /**
   * Returns the {@link RpcEndpoint#getTimeoutScale timeout scale} that a machine needs. Where
   * several workers share a processor, a garbage collection or a burst of I/O takes that many times
   * longer, and a healthy node would miss fixed timeouts.
   */
  public static int computeTimeoutScale(double workersPerProcessor) {
    return Math.max(1, (int) Math.round(workersPerProcessor / WORKERS_PER_PROCESSOR_AND_STEP));
  }
}
