package io.deltaspan.control.model;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.storage.PlacementTable;
import io.deltaspan.storage.ReplicaSelector;
import io.deltaspan.storage.StorageNode;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One attempt at a job's next stage, identical on all participants.
 *
 * @param artifactId the artifact to write, which is unique to the stage; 0 while it is planned.
 *     Further layers have the following ids
 * @param snapshot null for a load
 * @param artifacts the plan's inputs, the snapshot's first
 * @param movingGroups the new replica nodes of those groups of the snapshot's table that are moving
 * @param participants the nodes that compute, in rank order
 * @param writableNodes the nodes that may receive replicas; in a task stage, the participants
 * @param readableNodes every live node, excluded ones and participants included
 */
public record StageAssignment(
    long artifactId,
    JobRecord job,
    StagePlan plan,
    @Nullable SnapshotRecord snapshot,
    @Nullable JobRecord inputJob,
    List<ArtifactRecord> artifacts,
    Map<Integer, int[]> movingGroups,
    List<NodeRecord> participants,
    List<StorageNode> writableNodes,
    List<StorageNode> readableNodes,
    int replicaCount) {

  /** Creates an assignment whose participants receive all replicas. */
  public StageAssignment(
      long artifactId,
      JobRecord job,
      StagePlan plan,
      @Nullable SnapshotRecord snapshot,
      @Nullable JobRecord inputJob,
      List<ArtifactRecord> artifacts,
      Map<Integer, int[]> movingGroups,
      List<NodeRecord> participants,
      List<StorageNode> readableNodes,
      int replicaCount) {
    this(
        artifactId,
        job,
        plan,
        snapshot,
        inputJob,
        artifacts,
        movingGroups,
        participants,
        participants.stream().map(NodeRecord::node).toList(),
        readableNodes,
        replicaCount);
  }

  public StageAssignment withInputJob(JobRecord newInputJob, List<ArtifactRecord> newArtifacts) {
    return new StageAssignment(
        artifactId,
        job,
        plan,
        snapshot,
        newInputJob,
        newArtifacts,
        movingGroups,
        participants,
        writableNodes,
        readableNodes,
        replicaCount);
  }

  /** Fails with {@code UNAVAILABLE} if the node at {@code address} takes no part. */
  public NodeRecord getParticipant(String address) {
    return participants.stream()
        .filter(record -> record.node().address().equals(address))
        .findFirst()
        .orElseThrow(
            () -> new DeltaspanException(ErrorCode.UNAVAILABLE, address + " is not a participant"));
  }

  /** Returns the placement table of the stage's output: the snapshot's, or a new one for a load. */
  public PlacementTable findOutputTable() {
    return snapshot == null && !job.status().kind().restoresBackup()
        ? PlacementTable.createEmpty(artifactId)
        : findInputTable();
  }

  /** Returns the placement table of the first input, or else an empty one. */
  public PlacementTable findInputTable() {
    return artifacts.isEmpty() || artifacts.getFirst().table().id() == PlacementTable.NO_ID
        ? PlacementTable.createEmpty(artifactId)
        : artifacts.getFirst().table();
  }

  /**
   * Places an output part on the replica nodes of its group or, in a load, first on its writer.
   * Other writable nodes stand in for replica nodes that are not writable.
   */
  public List<StorageNode> selectReplicaNodes(int partIndex, int writerId) {
    return selectReplicaNodes(writableNodes, partIndex, writerId);
  }

  /** Like {@link #selectReplicaNodes(int, int)}, but among {@code nodes}. */
  public List<StorageNode> selectReplicaNodes(
      List<StorageNode> nodes, int partIndex, int writerId) {
    return selectReplicaNodes(nodes, partIndex, writerId, new int[0]);
  }

  /** The same, but prefers {@code holderIds}, which have a copy, to nodes that have none. */
  public List<StorageNode> selectReplicaNodes(
      List<StorageNode> nodes, int partIndex, int writerId, int[] holderIds) {
    PlacementTable table = findOutputTable();
    int group = table.findGroup(partIndex);
    int[] preferredIds =
        snapshot == null && table.countGroups() == 0
            ? ReplicaSelector.listPreferredIds(
                nodes, writerId != 0 ? writerId : selectWriterId(nodes, partIndex), partIndex)
            : movingGroups.getOrDefault(group, table.findReplicaNodeIds(partIndex));
    long key =
        table.id() << 32 | (group < table.countGroups() ? table.findFirstPart(group) : partIndex);
    int[] orderedIds =
        Stream.of(
                Arrays.stream(preferredIds)
                    .filter(id -> PlacementTable.containsNode(holderIds, id)),
                Arrays.stream(holderIds),
                Arrays.stream(preferredIds))
            .flatMapToInt(ids -> ids)
            .toArray();
    return ReplicaSelector.selectNodes(nodes, orderedIds, key, replicaCount);
  }

  /** Gives each node consecutive cells, like a load. The shortest sparse layer has one per part. */
  private int selectWriterId(List<StorageNode> nodes, int partIndex) {
    int cellCount =
        plan.layers().stream()
            .filter(LayerPlan::sparse)
            .mapToInt(LayerPlan::partCount)
            .filter(count -> count > 0)
            .min()
            .orElse(nodes.size());
    long nodeIndex = (long) (partIndex % cellCount) * nodes.size() / cellCount;
    return nodes.get(Math.floorMod(artifactId + nodeIndex, nodes.size())).id();
  }
}
