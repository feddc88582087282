package io.deltaspan.jobs.stage;

import io.deltaspan.control.model.ArtifactRecord;
import io.deltaspan.control.model.CommittedStage;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.NodeRecord;
import io.deltaspan.control.model.SnapshotRecord;
import io.deltaspan.control.model.StageAssignment;
import io.deltaspan.control.model.StagePlan;
import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.index.IndexCache;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.query.artifact.ArtifactReader;
import io.deltaspan.query.artifact.PartCache;
import io.deltaspan.query.artifact.ReplicaLocator;
import io.deltaspan.query.result.LoadDetail;
import io.deltaspan.runtime.IdleExecutor;
import io.deltaspan.storage.BlobClient;
import io.deltaspan.storage.BlobId;
import io.deltaspan.storage.StorageNode;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The inputs of one stage on one node, shared by its workers. */
public final class StageContext {
  private final StageAssignment assignment;
  private final Map<Long, ArtifactRecord> artifacts;
  private final Map<Integer, StorageNode> readableNodes;
  private final List<StorageNode> participants;
  private final ArtifactReader reader;
  private final IdleExecutor idleExecutor;
  private final Set<Integer> slowNodeIds = ConcurrentHashMap.newKeySet();

  public StageContext(
      StageAssignment assignment, BlobClient client, PartCache cache, IdleExecutor idleExecutor) {
    this.idleExecutor = idleExecutor;
    this.assignment = assignment;
    artifacts =
        assignment.artifacts().stream()
            .collect(Collectors.toMap(ArtifactRecord::artifactId, artifact -> artifact));
    readableNodes =
        assignment.readableNodes().stream()
            .collect(Collectors.toMap(StorageNode::id, node -> node));
    participants = assignment.participants().stream().map(NodeRecord::node).toList();
    assignment.participants().stream()
        .filter(NodeRecord::isSlow)
        .forEach(record -> slowNodeIds.add(record.node().id()));
    reader =
        new ArtifactReader(
            client,
            cache,
            new ReplicaLocator() {
              @Override
              public List<StorageNode> findReplicaNodes(BlobId id, boolean refresh) {
                return Arrays.stream(getReplicaNodeIds(id.artifactId(), id.partIndex()))
                    .mapToObj(readableNodes::get)
                    .filter(Objects::nonNull)
                    .sorted(Comparator.comparing(node -> slowNodeIds.contains(node.id())))
                    .toList();
              }

              @Override
              public boolean hasLayer(long artifactId, int layer) {
                return Objects.requireNonNull(artifacts.get(artifactId)).hasLayer(layer);
              }

              @Override
              public BlobId resolveBlob(BlobId part) {
                return Objects.requireNonNull(artifacts.get(part.artifactId()))
                    .resolveBlob(part.partIndex());
              }
            });
  }

  /**
   * Makes later remote reads ask {@code nodeIds} last, like the nodes that are known to be slow.
   */
  public void avoidReadsFrom(Set<Integer> nodeIds) {
    slowNodeIds.addAll(nodeIds);
  }

  public IdleExecutor getIdleExecutor() {
    return idleExecutor;
  }

  /** Returns the artifacts that the stage reads, the snapshot's first. */
  public List<ArtifactRecord> listInputs() {
    return assignment.artifacts();
  }

  public StageAssignment getAssignment() {
    return assignment;
  }

  public JobRecord getJob() {
    return assignment.job();
  }

  public List<NodeRecord> listParticipants() {
    return assignment.participants();
  }

  public StagePlan getPlan() {
    return assignment.plan();
  }

  public List<CommittedStage> listCheckpoints() {
    return getJob().details().checkpoints();
  }

  /** Returns the cache for the decoded forms of the parts that the stage writes. */
  public IndexCache getOutputCache() {
    return new IndexCache() {
      @Override
      public <T> void putDecoded(int partIndex, PartSource.Decoder<T> decoder, T value) {
        reader.cache().putDecoded(new BlobId(assignment.artifactId(), partIndex), decoder, value);
      }
    };
  }

  public JobRecord getInputJob() {
    return Objects.requireNonNull(assignment.inputJob());
  }

  public SnapshotRecord getSnapshot() {
    return Objects.requireNonNull(assignment.snapshot());
  }

  public ArtifactReader getReader() {
    return reader;
  }

  public Map<Integer, StorageNode> getReadableNodes() {
    return readableNodes;
  }

  public int[] getNodeIdOfRank() {
    return assignment.participants().stream()
        .flatMapToInt(
            record -> IntStream.range(0, record.threadCount()).map(_ -> record.node().id()))
        .toArray();
  }

  /** Assigns the snapshot's cells to the participants' workers. */
  public AssignedSnapshot assignSnapshot() {
    return assignSnapshot(CellAssigner.Order.CONTIGUOUS);
  }

  public AssignedSnapshot assignSnapshot(CellAssigner.Order order) {
    SnapshotLayout layout = LoadDetail.decodeLayout(getSnapshot());
    long artifactId = getSnapshot().load().artifactId();
    long[] cellCosts =
        Arrays.stream(layout.cellEdgeCounts()).mapToLong(edgeCount -> edgeCount + 1L).toArray();
    return new AssignedSnapshot(
        layout,
        reader.openArtifact(artifactId),
        assignParts(artifactId, 0, cellCosts, Map.of(), order));
  }

  /**
   * Returns the rank of each part from {@code firstPartId}, preferably on a replica node. A node in
   * {@code sharesByNodeId} gets at most that share of its parts, and a slow one that of its speed.
   */
  public int[] assignParts(
      long artifactId,
      int firstPartId,
      long[] costs,
      Map<Integer, Double> sharesByNodeId,
      CellAssigner.Order order) {
    Map<Integer, Integer> indexOfNode = new HashMap<>();
    participants.forEach(node -> indexOfNode.put(node.id(), indexOfNode.size()));
    return CellAssigner.assignCells(
        costs,
        index ->
            Arrays.stream(getReplicaNodeIds(artifactId, firstPartId + index))
                .map(nodeId -> indexOfNode.getOrDefault(nodeId, -1))
                .filter(nodeIndex -> nodeIndex >= 0)
                .toArray(),
        assignment.participants().stream().mapToInt(NodeRecord::threadCount).toArray(),
        index ->
            Math.min(
                assignment.participants().get(index).getSpeed(),
                sharesByNodeId.getOrDefault(participants.get(index).id(), 1.0)),
        order);
  }

  private int[] getReplicaNodeIds(long artifactId, int partIndex) {
    return Objects.requireNonNull(artifacts.get(artifactId)).findReplicaNodeIds(partIndex);
  }
}
