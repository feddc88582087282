package io.deltaspan.control.leader;

import io.deltaspan.control.catalog.ArtifactEntry;
import io.deltaspan.control.leader.RepairPlanner.Copy;
import io.deltaspan.storage.BlobId;
import io.deltaspan.storage.PartPlacement;
import io.deltaspan.storage.StorageNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * Gives a node that has no part of a snapshot, being new or long absent, an equal share of the
 * copies, so that it computes on local cells. A part's index and results move with it. Smaller
 * imbalances stay, since every move costs a cached cell. Not thread-safe.
 */
final class Rebalancer {
  private record Recipient(long snapshotId, int nodeId) {}

  /** With fewer copies per node, a node that took part in the load may have none. */
  private static final int MIN_SHARE = 4;

  /** Nodes that have received only some of their share. */
  private final Set<Recipient> recipients = new HashSet<>();

  /** Plans one batch, for the first snapshot that needs one. {@code view} must be complete. */
  List<Copy> planCopies(
      ReplicaView view, List<ArtifactEntry> artifacts, Set<Integer> avoidedTargetIds) {
    List<Member> upNodes = view.members().values().stream().filter(Member::isUp).toList();
    for (ArtifactEntry snapshot : artifacts) {
      if (snapshot.baseId() == 0 && !upNodes.isEmpty()) {
        Batch batch = new Batch(view, snapshot, artifacts, upNodes.size());
        for (Member node : upNodes) {
          Recipient recipient = new Recipient(snapshot.id(), node.getId());
          if (batch.share >= MIN_SHARE && batch.getCopyCount(node.getId()) == 0) {
            recipients.add(recipient);
          }
          if (recipients.contains(recipient) && !avoidedTargetIds.contains(node.getId())) {
            batch.fillNode(node);
          }
        }
        if (!batch.copies.isEmpty()) {
          return batch.copies;
        }
      }
    }
    recipients.clear();
    return List.of();
  }

  /** The moves of one snapshot; each part moves at most once. */
  private static final class Batch {
    final List<Copy> copies = new ArrayList<>();
    final int share;
    private final ReplicaView view;
    private final ArtifactEntry snapshot;
    private final List<ArtifactEntry> colocatedArtifacts;
    private final Map<Integer, Integer> copyCounts = new HashMap<>();
    private final BitSet movedParts = new BitSet();

    Batch(ReplicaView view, ArtifactEntry snapshot, List<ArtifactEntry> artifacts, int nodeCount) {
      this.view = view;
      this.snapshot = snapshot;
      colocatedArtifacts =
          artifacts.stream()
              .filter(other -> other.id() == snapshot.id() || other.baseId() == snapshot.id())
              .toList();
      snapshot.parts().stream()
          .flatMapToInt(part -> Arrays.stream(part.nodeIds()))
          .forEach(nodeId -> copyCounts.merge(nodeId, 1, Integer::sum));
      share = copyCounts.values().stream().mapToInt(Integer::intValue).sum() / nodeCount;
    }

    int getCopyCount(int nodeId) {
      return copyCounts.getOrDefault(nodeId, 0);
    }

    void fillNode(Member target) {
      // Cells precede the directory shards, and a shuffled order takes a share of both.
      List<PartPlacement> parts = new ArrayList<>(snapshot.parts());
      Collections.shuffle(parts, new SplittableRandom(target.getId()));
      // A node that returns after its copies were replaced takes them back without a transfer.
      Set<BlobId> surplus =
          Objects.requireNonNull(view.inventories().get(target.getId())).surplus();
      parts.sort(
          Comparator.comparing(
              part -> !surplus.contains(new BlobId(snapshot.id(), part.partIndex()))));
      long freeBytes = Math.min(target.getUsableBytes() / 2, RepairPlanner.MAX_BYTES_PER_TARGET);
      for (PartPlacement part : parts) {
        if (getCopyCount(target.getId()) >= share || freeBytes <= part.sizeBytes()) {
          return;
        }
        int donorId =
            Arrays.stream(part.nodeIds())
                .boxed()
                .max(Comparator.comparingInt(this::getCopyCount))
                .orElseThrow();
        if (getCopyCount(donorId) > share
            && !movedParts.get(part.partIndex())
            && canMove(snapshot, part, donorId, target)) {
          movedParts.set(part.partIndex());
          copyCounts.merge(donorId, -1, Integer::sum);
          copyCounts.merge(target.getId(), 1, Integer::sum);
          freeBytes -= movePart(part.partIndex(), donorId, target);
        }
      }
    }

    /** Returns the bytes that move. */
    private long movePart(int partIndex, int donorId, Member target) {
      long byteCount = 0;
      for (ArtifactEntry artifact : colocatedArtifacts) {
        PartPlacement part =
            partIndex < artifact.parts().size() ? artifact.parts().get(partIndex) : null;
        if (part != null && canMove(artifact, part, donorId, target)) {
          List<StorageNode> sources =
              view.getVerifiedHolders(artifact.id(), part).stream()
                  .map(holder -> holder.entry().toStorageNode())
                  .toList();
          copies.add(
              new Copy(artifact, part, RepairPlanner.findSlot(part, donorId), target, sources));
          byteCount += part.sizeBytes();
        }
      }
      return byteCount;
    }

    /** Returns whether all copies exist, and would still be on distinct machines. */
    private boolean canMove(
        ArtifactEntry artifact, PartPlacement part, int donorId, Member target) {
      List<Member> holders = view.getVerifiedHolders(artifact.id(), part);
      return holders.size() == part.nodeIds().length
          && RepairPlanner.findSlot(part, donorId) >= 0
          && holders.stream()
              .noneMatch(
                  holder ->
                      holder.getId() != donorId
                          && holder.entry().getMachine().equals(target.entry().getMachine()));
    }
  }
}
