package io.deltaspan.control.placement;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.deltaspan.common.Json;
import io.deltaspan.common.PackedJson;
import io.deltaspan.control.TestRequests;
import io.deltaspan.control.catalog.ArtifactCommit;
import io.deltaspan.control.catalog.ArtifactEntry;
import io.deltaspan.control.catalog.Catalog;
import io.deltaspan.control.catalog.Command;
import io.deltaspan.control.catalog.NodeEntry;
import io.deltaspan.control.model.ArtifactRecord;
import io.deltaspan.control.model.CommittedStage;
import io.deltaspan.control.model.JobRequest;
import io.deltaspan.control.model.JobStatus;
import io.deltaspan.control.model.ReplicaHealth;
import io.deltaspan.control.model.SnapshotRecord;
import io.deltaspan.control.model.StagePlan;
import io.deltaspan.storage.BlobId;
import io.deltaspan.storage.PartPlacement;
import io.deltaspan.storage.PlacementTable;
import io.deltaspan.storage.ReplicaSelector;
import io.deltaspan.storage.StorageNode;
import io.deltaspan.storage.StoredParts;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A real catalog and planner over disks that are sets of blob ids. Nothing runs by itself. */
final class ModelCluster {
  static final int PART_BYTES = 100;

  /** A node; one that is down is overdue unless {@code mayReturn}. */
  static final class Node {
    final Set<BlobId> blobs =
        new TreeSet<>(
            Comparator.comparingLong(BlobId::artifactId).thenComparingInt(BlobId::partIndex));
    boolean live = true;
    boolean mayReturn;
    boolean excluded;
    long diskBytes = 1L << 30;
  }

  /** A step that has written its parts and is not committed yet. */
  record Step(String jobId, long artifactId, long tableId, List<PartPlacement> parts) {}

  final Catalog catalog = new Catalog(() -> {});
  final Map<Integer, Node> nodes = new TreeMap<>();
  private MovePlanner planner = new MovePlanner(List.of());

  ModelCluster(int nodeCount) {
    IntStream.rangeClosed(1, nodeCount).forEach(id -> registerNode(id, "machine" + id, null));
  }

  /** Adds the node {@code id}, which must be the next, or changes its labels. */
  Node registerNode(int id, String machine, @Nullable String zone) {
    NodeEntry.Registration registration =
        new NodeEntry.Registration(
            "disk" + id, "", machine, zone, "address" + id, "", 1, 1, 1, 0, 0, "");
    assertThat(applyCommand(new Command.RegisterNode(registration, null, 2)).asInt()).isEqualTo(id);
    return nodes.computeIfAbsent(id, _ -> new Node());
  }

  JsonNode applyCommand(Command command) {
    return Catalog.decodeResponse(catalog.applyCommand(Catalog.encodeCommand(1, 0, command)));
  }

  /**
   * Loads a snapshot whose part p is on the nodes that {@code replicaNodeIdsOfPart} returns for p.
   */
  SnapshotRecord loadSnapshot(String name, int partCount, IntFunction<int[]> replicaNodeIdsOfPart) {
    commitStep(writeStep(TestRequests.createLoad(name, null), partCount, replicaNodeIdsOfPart));
    return catalog.getSnapshot(name);
  }

  /** Derives a snapshot that shares all parts of {@code base} but those in {@code changedParts}. */
  SnapshotRecord deriveSnapshot(String name, SnapshotRecord base, Set<Integer> changedParts) {
    ArtifactRecord stored = catalog.getArtifact(base.load().artifactId());
    Step step =
        writeStep(
            createDerivation(name, stored.artifactId()),
            stored.partCount(),
            part -> changedParts.contains(part) ? stored.findReplicaNodeIds(part) : new int[0]);
    commitStep(
        step,
        ArtifactCommit.describeLayer(
            stored.table(),
            step.parts().stream().filter(part -> changedParts.contains(part.partId())).toList(),
            stored.partCount(),
            false,
            part -> stored.resolveBlob(part).artifactId()));
    return catalog.getSnapshot(name);
  }

  static JobRequest createDerivation(String name, long baseId) {
    ObjectNode fields = Json.MAPPER.valueToTree(TestRequests.createLoad(name, null));
    return Json.fromTree(fields.put("snapshot_artifact_id", baseId), JobRequest.class);
  }

  /** Writes a result beside the snapshot, as far as its replica nodes are up. */
  Step writeResult(SnapshotRecord snapshot, int partCount) {
    PlacementTable table = catalog.getTable(snapshot.load().artifactId());
    List<StorageNode> upNodes =
        getView().getNodes().stream().filter(NodeStatus::isWritable).map(NodeStatus::node).toList();
    return writeStep(
        TestRequests.createQuery("ana", snapshot, 1),
        partCount,
        part ->
            ReplicaSelector.selectNodes(upNodes, table.findReplicaNodeIds(part), part, 3).stream()
                .mapToInt(StorageNode::id)
                .toArray());
  }

  void commitStep(Step step) {
    commitStep(
        step, ArtifactCommit.describeBlobs(catalog.getTable(step.tableId()), step.parts(), false));
  }

  private void commitStep(Step step, ArtifactCommit artifact) {
    applyCommand(
        new Command.CommitStage(
            step.jobId(),
            new CommittedStage(step.artifactId(), 0, PackedJson.EMPTY_OBJECT),
            true,
            artifact));
  }

  ReplicaView getView() {
    List<NodeStatus> statuses = new ArrayList<>();
    for (NodeEntry entry : catalog.listNodes()) {
      Node node = nodes.get(entry.id());
      long storedBytes = (long) PART_BYTES * node.blobs.size();
      statuses.add(
          new NodeStatus(
              entry.toStorageNode(),
              node.live,
              entry.isActive(),
              !node.live && !node.mayReturn,
              node.excluded,
              storedBytes,
              Math.max(0, node.diskBytes - storedBytes),
              0,
              node.live
                  ? Inventory.compareListing(catalog.getPlacements(), entry.id(), listCopies(node))
                  : null));
    }
    return new ReplicaView(statuses, 3);
  }

  ReplicaHealth countParts() {
    return ReplicaCounter.countParts(catalog.getPlacements(), getView());
  }

  void replaceLeader() {
    applyCommand(new Command.SetRecipients(planner.listRecipientIds()));
    planner = new MovePlanner(catalog.getRecipientIds());
  }

  List<Move> planMoves(Set<Move.Group> movingGroups) {
    return planner.planMoves(catalog.getPlacements(), getView(), movingGroups, Set.of());
  }

  /** Makes the copies of {@code move}, and returns its transfer without committing it. */
  Transfer makeCopies(Move move) {
    Transfer transfer = new Transfer(move, catalog.getPlacements(), getView());
    transfer
        .streamCopies()
        .filter(
            copy ->
                IntStream.of(copy.sourceIds())
                    .anyMatch(id -> nodes.get(id).blobs.contains(copy.blobId())))
        .forEach(copy -> nodes.get(copy.targetId()).blobs.add(copy.blobId()));
    return transfer;
  }

  void commitMove(Transfer transfer) {
    applyCommand(new Command.MoveGroups(transfer.findResult().stream().toList()));
  }

  void deleteSurplus(Set<Move.Group> movingGroups) {
    ReplicaView view = getView();
    for (NodeStatus node : view.listNodesWith(Inventory::surplus)) {
      SurplusCopies.streamRedundant(catalog.getPlacements(), view, node, movingGroups)
          .forEach(nodes.get(node.getId()).blobs::remove);
    }
  }

  /** Plans and moves until nothing is planned, and returns the number of moves. */
  int reconcileGroups() {
    int moveCount = 0;
    for (int round = 0; ; round++) {
      deleteSurplus(Set.of());
      List<Move> moves = planMoves(Set.of());
      if (moves.isEmpty()) {
        return moveCount;
      }
      assertThat(round).as("rounds of planning").isLessThan(20);
      moves.forEach(move -> commitMove(makeCopies(move)));
      moveCount += moves.size();
    }
  }

  /** Returns the replica nodes that the catalog names for each blob. */
  Map<BlobId, int[]> listReplicaNodes() {
    Map<BlobId, int[]> replicaNodeIds = new HashMap<>();
    for (ArtifactEntry artifact : catalog.getPlacements().artifacts()) {
      ArtifactRecord record = catalog.getArtifact(artifact.id());
      for (int part = 0; part < artifact.blobCount(); part++) {
        replicaNodeIds.put(new BlobId(artifact.id(), part), record.findReplicaNodeIds(part));
      }
    }
    return replicaNodeIds;
  }

  private Step writeStep(
      JobRequest request, int partCount, IntFunction<int[]> replicaNodeIdsOfPart) {
    String jobId =
        Json.fromTree(applyCommand(new Command.SubmitJob(request)), JobStatus.class).jobId();
    long artifactId =
        applyCommand(new Command.OpenStage(jobId, StagePlan.createStep(List.of()))).asLong();
    List<PartPlacement> parts = new ArrayList<>();
    for (int part = 0; part < partCount; part++) {
      parts.add(new PartPlacement(part, PART_BYTES, 0, replicaNodeIdsOfPart.apply(part)));
      for (int nodeId : parts.getLast().nodeIds()) {
        nodes.get(nodeId).blobs.add(new BlobId(artifactId, part));
      }
    }
    long snapshotId = request.snapshotArtifactId();
    return new Step(
        jobId,
        artifactId,
        snapshotId == 0 ? artifactId : catalog.getArtifact(snapshotId).table().id(),
        parts);
  }

  private static Iterator<StoredParts> listCopies(Node node) {
    return node.blobs.stream()
        .collect(Collectors.groupingBy(BlobId::artifactId, TreeMap::new, Collectors.toList()))
        .entrySet()
        .stream()
        .map(
            each ->
                new StoredParts(
                    each.getKey(), each.getValue().stream().mapToInt(BlobId::partIndex).toArray()))
        .iterator();
  }
}
