package io.deltaspan.control.leader;

import com.fasterxml.jackson.databind.JsonNode;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.catalog.ArtifactCommit;
import io.deltaspan.control.catalog.Command;
import io.deltaspan.control.model.StepAssignment;
import io.deltaspan.storage.ArtifactWriter;
import io.deltaspan.storage.BlobClient;
import io.deltaspan.storage.BlobId;
import io.deltaspan.storage.Manifest;
import io.deltaspan.storage.PartPlacement;
import io.deltaspan.storage.PlacementTable;
import io.deltaspan.storage.ReplicaSelector;
import io.deltaspan.storage.StorageNode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;

/** Writes the blobs that the leader itself produces, and commits the artifacts of steps. */
record ArtifactPublisher(
    LeaderContext context,
    BlobClient blobs,
    InventoryCollector inventories,
    Reconciler reconciler) {

  /** A one-part artifact that is being written. */
  record StandaloneWrite(long tableId, ArtifactWriter writer) {
    /** Names the holders explicitly, so that the commit does not depend on the table's version. */
    ArtifactCommit awaitCommit() {
      return ArtifactCommit.describeBlobs(
          PlacementTable.createEmpty(tableId), writer.awaitDurable(), false);
    }
  }

  /** Artifacts without a snapshot share this many tables of one group, with negative ids. */
  private static final int SHARED_TABLE_COUNT = 64;

  private static final int MAX_COMMIT_TRIES = 5;

  /** Starts to write an artifact that has one part and no snapshot, on some of {@code nodes}. */
  StandaloneWrite writeStandalone(long artifactId, byte[] content, List<StorageNode> nodes) {
    long tableId = -1L - Math.floorMod(artifactId, SHARED_TABLE_COUNT);
    int[] preferredIds =
        reconciler
            .getMovingGroups(tableId)
            .getOrDefault(0, context.catalog().getTable(tableId).findHolderIds(0));
    int replicaCount = context.catalog().getSettings().countReplicas();
    List<StorageNode> holders =
        ReplicaSelector.selectNodes(nodes, preferredIds, tableId, replicaCount);
    return new StandaloneWrite(tableId, writeBlob(new BlobId(artifactId, 0), content, holders));
  }

  /**
   * Writes the manifest of a step's {@code parts}, and commits the command that {@code
   * commandFactory} returns for all blobs.
   *
   * @param participants the step's nodes as they were before its first write
   */
  void publishStep(
      StepAssignment assignment,
      List<Member> participants,
      List<PartPlacement> parts,
      Function<ArtifactCommit, Command> commandFactory) {
    long artifactId = assignment.artifactId();
    List<PartPlacement> written = new ArrayList<>(parts);
    if (!parts.isEmpty()) {
      written.addAll(
          writeBlob(
                  new BlobId(artifactId, parts.size()),
                  Manifest.describeParts(artifactId, parts).encode(),
                  assignment.selectHolders(parts.size(), participants.getFirst().getId()))
              .awaitDurable());
    }
    Supplier<JsonNode> commit =
        () -> {
          PlacementTable table = context.catalog().getTable(assignment.findOutputTable().id());
          return context.commitCommand(
              commandFactory.apply(ArtifactCommit.describeBlobs(table, written, !parts.isEmpty())));
        };
    try {
      for (int tryCount = 1; context.catalog().findArtifact(artifactId).isEmpty(); tryCount++) {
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
      inventories.recheckHolders(participants);
    }
  }

  private ArtifactWriter writeBlob(BlobId id, byte[] content, List<StorageNode> holders) {
    ArtifactWriter writer = new ArtifactWriter(blobs, id.artifactId(), _ -> holders, 1);
    writer.writePart(id.partIndex(), content);
    CompletableFuture.delayedExecutor(
            context.timings().callTimeout().toMillis(), TimeUnit.MILLISECONDS)
        .execute(
            () -> writer.abort(new DeltaspanException(ErrorCode.UNAVAILABLE, "a write timed out")));
    return writer;
  }
}
