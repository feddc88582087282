package io.deltaspan.control.model;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The leader's view of the cluster.
 *
 * @param excludedNodeIds nodes that are up but that steps leave out,
 * @param drainingNodeIds nodes whose drain is unfinished, whether they are up or down
 * @param faults by node id; a faulty node is excluded unless too few machines would remain
 * @param voterAddresses the voters, without those that have restarted and not yet caught up
 * @param pendingAuditCount the nodes whose audit events may lack a copy
 * @param writeRefusal why loads and jobs are refused now, or null when they are accepted
 * @param collectionSuspension names a lost commit that suspends garbage collection, or is null
 * @param suspensionId null unless a rebuild or a lost commit has suspended the cluster
 * @param forkNotice names the running nodes of another history or cluster, or is null
 */
public record ClusterView(
    List<NodeRecord> nodes,
    List<Integer> excludedNodeIds,
    List<Integer> drainingNodeIds,
    Map<Integer, NodeFault> faults,
    List<String> voterAddresses,
    String leaderAddress,
    int replicaCount,
    ReplicaHealth health,
    int pendingAuditCount,
    DiskStatus disk,
    @Nullable String writeRefusal,
    @Nullable String collectionSuspension,
    @Nullable String suspensionId,
    @Nullable String forkNotice) {}
