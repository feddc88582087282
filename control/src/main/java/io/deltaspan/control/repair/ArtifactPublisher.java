package io.deltaspan.control.repair;

import com.fasterxml.jackson.databind.JsonNode;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.Futures;
import io.deltaspan.common.PartId;
import io.deltaspan.control.catalog.ArtifactCommit;
import io.deltaspan.control.catalog.Command;
import io.deltaspan.control.membership.Member;
import io.deltaspan.control.model.StageAssignment;
import io.deltaspan.control.term.LeaderContext;
import io.deltaspan.storage.BlobClient;
import io.deltaspan.storage.BlobId;
import io.deltaspan.storage.Manifest;
import io.deltaspan.storage.PartPlacement;
import io.deltaspan.storage.PlacementTable;
import io.deltaspan.storage.ReplicaSelector;
import io.deltaspan.storage.StorageNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.Supplier;

/** Writes the blobs that the leader itself produces, and commits the artifacts of stages. */
public record ArtifactPublisher(
    LeaderContext context,
    BlobClient blobs,
    InventoryCollector inventories,
    Reconciler reconciler,
    CopyConfirmer confirmer) {

  /** Artifacts without a snapshot share this many tables of one group, with negative ids. */
  private static final int SHARED_TABLE_COUNT = 64;

  private static final int MAX_COMMIT_TRIES = 5;

  /** Starts to write an artifact that has one part and no snapshot, on some of {@code nodes}. */
  Future<PartPlacement> writeStandalone(long artifactId, byte[] content, List<StorageNode> nodes) {
    long tableId = selectSharedTable(artifactId);
    int[] preferredIds =
        reconciler
            .getMovingGroups(tableId)
            .getOrDefault(0, context.catalog().getTable(tableId).findReplicaNodeIds(0));
    return CompletableFuture.supplyAsync(
        () ->
            Futures.awaitResult(
                writeBlob(new BlobId(artifactId, 0), content, nodes, preferredIds, tableId)),
        Thread::startVirtualThread);
  }

  /** Describes the artifact that {@link #writeStandalone} has written as {@code blob}. */
  static ArtifactCommit describeStandalone(long artifactId, PartPlacement blob) {
    // With explicit replica nodes, the commit does not depend on the table's version.
    return ArtifactCommit.describeBlobs(
        PlacementTable.createEmpty(selectSharedTable(artifactId)), List.of(blob), false);
  }

  private static long selectSharedTable(long artifactId) {
    return -1L - Math.floorMod(artifactId, SHARED_TABLE_COUNT);
  }

  /**
   * Writes the manifests of a stage's ordered {@code writtenParts}. Once all written and shared
   * blobs have all copies, commits the command that {@code commandFactory} returns for them.
   *
   * @param participants the stage's nodes as they were before they wrote or confirmed their copies
   * @param openNanos the probe clock when the attempt began
   */
  public void publishStep(
      StageAssignment assignment,
      List<Member> participants,
      List<PartPlacement> writtenParts,
      long openNanos,
      Function<List<Command.NewLayer>, Command> commandFactory) {
    long artifactId = assignment.artifactId();
    List<PartPlacement> parts = confirmer.restoreSharedParts(assignment, writtenParts, openNanos);
    List<WrittenLayer> layers = WrittenLayer.splitParts(assignment, parts);
    List<WrittenLayer> newLayers =
        layers.stream()
            .filter(WrittenLayer::isNew)
            .sorted(Comparator.comparingInt(WrittenLayer::partCount).reversed())
            .toList();
    boolean hasManifests = layers.stream().anyMatch(layer -> layer.partCount() > 0);
    Map<BlobId, CompletableFuture<PartPlacement>> writes = new HashMap<>();
    if (hasManifests) {
      newLayers.forEach(
          layer ->
              writes.put(
                  layer.getManifestId(artifactId),
                  writeManifest(assignment, participants, layer, parts)));
    }
    WrittenCopies written = new WrittenCopies(participants);
    parts.forEach(part -> written.addBlob(BlobId.forPart(artifactId, part.partId()), part));
    writes.forEach((id, write) -> written.addBlob(id, Futures.awaitResult(write)));
    Supplier<JsonNode> commit =
        () -> {
          PlacementTable table = context.catalog().getTable(assignment.findOutputTable().id());
          List<Command.NewLayer> commits = new ArrayList<>();
          for (WrittenLayer layer : newLayers) {
            ArtifactCommit artifact =
                layer
                    .describeCommit(table, artifactId, written, hasManifests)
                    .placeAbsentParts(
                        table, index -> listIds(assignment.selectReplicaNodes(index, 0)));
            commits.add(new Command.NewLayer(layer.layer(), artifact));
            // Another stage may extend any table but this stage's own first.
            table = table.id() == artifactId ? artifact.extendTable(table) : table;
          }
          return context.commitCommand(commandFactory.apply(commits));
        };
    try {
      for (int tryCount = 1; context.catalog().findArtifact(artifactId).isEmpty(); tryCount++) {
        confirmer.confirmCopies(
            () -> confirmer.sharedCopies().listSharedBlobs(assignment, parts), written, openNanos);
        try {
          var _ = reconciler.callWithFixedTables(commit);
          return;
        } catch (DeltaspanException failure) {
          // The log may have been slow, for this entry or for a move.
          if (tryCount == MAX_COMMIT_TRIES) {
            throw failure;
          }
        }
      }
    } finally {
      inventories.recheckReplicaNodes(written.listReplicaNodes());
    }
  }

  /** Stores a manifest with the parts of its index in other layers. */
  private CompletableFuture<PartPlacement> writeManifest(
      StageAssignment assignment,
      List<Member> participants,
      WrittenLayer layer,
      List<PartPlacement> allParts) {
    int index = layer.partCount();
    List<StorageNode> nodes =
        participants.stream().map(member -> member.entry().toStorageNode()).toList();
    int[] preferredIds =
        allParts.stream()
            .filter(part -> PartId.getIndex(part.partId()) == index)
            .map(PartPlacement::nodeIds)
            .findFirst()
            .orElseGet(
                () -> listIds(assignment.selectReplicaNodes(nodes, index, nodes.getFirst().id())));
    return writeBlob(
        layer.getManifestId(assignment.artifactId()),
        Manifest.describeParts(layer.parts()).encode(),
        nodes,
        preferredIds,
        assignment.artifactId());
  }

  /** Completes once the blob is durable on enough of {@code nodes}. */
  private CompletableFuture<PartPlacement> writeBlob(
      BlobId id, byte[] content, List<StorageNode> nodes, int[] preferredIds, long key) {
    int replicaCount = context.catalog().getSettings().countReplicas();
    context.checkLeading();
    List<StorageNode> replicaNodes =
        ReplicaSelector.selectNodes(nodes, preferredIds, key, replicaCount);
    return blobs.writeReplicas(id, content, replicaNodes, nodes, context.timings().callTimeout());
  }

  private static int[] listIds(List<StorageNode> nodes) {
    return nodes.stream().mapToInt(StorageNode::id).toArray();
  }
}
