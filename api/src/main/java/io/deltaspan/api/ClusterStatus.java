package io.deltaspan.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's nodes and replica health.
 *
 * @param version the release of the responding node
 * @param underReplicatedCount parts with fewer than {@code replicaCount} copies on live machines
 * @param lostCount those of them that have no copy on any live machine
 * @param misplacedCount parts with two copies in one zone, although there are enough zones
 * @param uncountedNodeCount nodes whose copies a new leader has yet to count. Until it is 0, the
 *     three counts of parts may be too low
 * @param pendingAuditCount nodes whose audit events may lack a copy
 * @param capacityBytes how large one copy of all data may become, so that the machines that are up
 *     keep room for repair
 * @param headroomBytes what stored data and unfinished jobs leave of that; a larger job is refused.
 *     Negative if the room for repair is short
 * @param writeRefusal why loads and jobs are refused now; absent when they are accepted
 * @param collectionSuspension present while garbage collection is suspended, because a node has
 *     seen a commit that the cluster lacks
 * @param suspensionId present after a rebuild or a lost commit, until it is used to resume
 * @param forkNotice present while nodes run that have another history of this cluster, or belong to
 *     another cluster
 */
public record ClusterStatus(
    String version,
    List<Node> nodes,
    int replicaCount,
    long underReplicatedCount,
    long lostCount,
    long misplacedCount,
    int uncountedNodeCount,
    int pendingAuditCount,
    long capacityBytes,
    long headroomBytes,
    @Nullable String writeRefusal,
    @Nullable String collectionSuspension,
    @Nullable String suspensionId,
    @Nullable String forkNotice) {

  /**
   * One node; {@code state} is up, down, draining, drained, or excluded while steps leave it out.
   * {@code draining} holds until its drain has finished, also while it is down. {@code fault} is
   * absent, or slow_disk, hung_disk, failing_disk, full_disk, slow_node, slow_link, packet_loss or
   * broken_link, and {@code faultDetail} its measurement. {@code memoryBytes} is the budget of its
   * jobs and caches, and {@code diskBytes} the size of its file system. {@code zone} is the
   * machine's name if none was given. {@code speedPercent} is present while the node gets much less
   * processor time than the median node, and so less work.
   */
  public record Node(
      int id,
      String machine,
      String zone,
      String state,
      boolean draining,
      boolean voter,
      boolean leader,
      long pid,
      String dataDirectory,
      String address,
      String httpAddress,
      int threadCount,
      long memoryBytes,
      long diskBytes,
      @Nullable String fault,
      @Nullable String faultDetail,
      @Nullable Integer speedPercent) {}
}
