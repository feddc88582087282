package io.deltaspan.control.repair;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.PartId;
import io.deltaspan.control.catalog.ArtifactEntry;
import io.deltaspan.control.catalog.Command;
import io.deltaspan.control.membership.Member;
import io.deltaspan.control.membership.Membership;
import io.deltaspan.control.model.ArtifactRecord;
import io.deltaspan.control.model.StageAssignment;
import io.deltaspan.control.placement.NodeStatus;
import io.deltaspan.control.placement.ReplicaView;
import io.deltaspan.control.placement.Transfer;
import io.deltaspan.control.protocol.NodeProtocol;
import io.deltaspan.control.term.LeaderContext;
import io.deltaspan.storage.ArtifactWriter;
import io.deltaspan.storage.BlobClient;
import io.deltaspan.storage.BlobId;
import io.deltaspan.storage.PartPlacement;
import io.deltaspan.storage.PlacementTable;
import io.deltaspan.storage.ReplicaSelector;
import io.deltaspan.storage.StorageNode;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The copies of committed blobs that a new artifact shares. A copy counts if its node answers, has
 * a healthy disk, and lists it; none is read. A part with too few gets a copy at once, as an
 * exception of the artifact that stores it, so that concurrent derivations share the copy and none
 * waits for the repair of whole groups.
 */
public record SharedCopies(
    LeaderContext context,
    BlobClient blobs,
    Membership membership,
    InventoryCollector inventories,
    Reconciler reconciler) {

  /** {@code partId} is {@link #MANIFEST_PART_ID} for a manifest. */
  record SharedBlob(int partId, BlobId blobId, int[] namedIds) {
    boolean isManifest() {
      return partId == MANIFEST_PART_ID;
    }
  }

  private static final int MANIFEST_PART_ID = -1;

  private static final Logger LOG = LoggerFactory.getLogger(SharedCopies.class);

  private static final int REWRITE_WINDOW_BYTES = 16 << 20;

  /** Returns the blobs that one of {@code artifactIds} stores. */
  List<SharedBlob> listStoredBlobs(List<Long> artifactIds) {
    List<SharedBlob> blobs = new ArrayList<>();
    for (long artifactId : artifactIds) {
      ArtifactEntry artifact =
          context
              .catalog()
              .findArtifact(artifactId)
              .orElseThrow(
                  () ->
                      new DeltaspanException(
                          ErrorCode.UNAVAILABLE, "artifact " + artifactId + " was deleted"));
      PlacementTable table = context.catalog().getTable(artifact.tableId());
      for (int index = 0; index < artifact.blobCount(); index++) {
        if (artifact.storesPart(index)) {
          int[] namedIds = artifact.findReplicaNodeIds(table, index);
          blobs.add(new SharedBlob(index, new BlobId(artifactId, index), namedIds));
        }
      }
    }
    return blobs;
  }

  /**
   * Writes the shared parts that lack a copy as the stage's own, and returns them with the ordered
   * {@code parts}.
   */
  List<PartPlacement> rewriteParts(
      StageAssignment assignment, List<PartPlacement> parts, CopyConfirmer.View current) {
    // A manifest describes its own artifact, so no other can store it.
    List<SharedBlob> shortages =
        listShortages(listSharedBlobs(assignment, parts), current).stream()
            .filter(shortage -> !shortage.isManifest())
            .toList();
    if (shortages.isEmpty()) {
      return parts;
    }
    ReplicaView view = current.replicas();
    LOG.info("stage {} writes {} shared parts again", assignment.artifactId(), shortages.size());
    BitSet soundIds = findSoundNodes(current);
    List<StorageNode> nodes =
        listNodes(view, node -> node.isWritable() && soundIds.get(node.node().id()));
    ArtifactWriter writer =
        new ArtifactWriter(
            blobs,
            assignment.artifactId(),
            index -> assignment.selectReplicaNodes(nodes, index, 0),
            nodes,
            REWRITE_WINDOW_BYTES);
    for (SharedBlob shortage : shortages) {
      context.checkLeading();
      List<StorageNode> sources =
          listNodes(
              view,
              node ->
                  node.live() && PlacementTable.containsNode(shortage.namedIds, node.node().id()));
      writer.writePart(
          shortage.partId(), blobs.readRange(shortage.blobId(), 0, Integer.MAX_VALUE, sources));
    }
    return Stream.concat(parts.stream(), writer.awaitDurable().stream())
        .sorted(Comparator.comparingInt(PartPlacement::partId))
        .toList();
  }

  private static List<StorageNode> listNodes(ReplicaView view, Predicate<NodeStatus> filter) {
    return view.getNodes().stream().filter(filter).map(NodeStatus::node).toList();
  }

  /** Returns the blobs that a stage keeps alive beside its ordered written {@code parts}. */
  List<SharedBlob> listSharedBlobs(StageAssignment assignment, List<PartPlacement> parts) {
    List<ArtifactRecord> inputs = context.catalog().getArtifacts(assignment.plan().inputIds());
    PlacementTable table = context.catalog().getTable(assignment.findOutputTable().id());
    List<SharedBlob> blobs = new ArrayList<>();
    LongSet retainedIds = new LongLinkedOpenHashSet();
    for (WrittenLayer layer : WrittenLayer.splitParts(assignment, parts)) {
      if (layer.sparse()) {
        continue;
      }
      ArtifactRecord.Layer base = WrittenLayer.findLayer(inputs, layer.base().artifactId());
      if (!layer.isNew()) {
        retainedIds.add(base.artifactId());
      }
      BitSet written = new BitSet();
      layer.parts().forEach(part -> written.set(PartId.getIndex(part.partId())));
      for (int index = written.nextClearBit(0);
          index < layer.partCount();
          index = written.nextClearBit(index + 1)) {
        BlobId blobId = base.resolveBlob(index);
        retainedIds.add(blobId.artifactId());
        int[] namedIds = table.findReplicaNodeIds(index, base.exceptions());
        blobs.add(new SharedBlob(PartId.pack(layer.layer(), index), blobId, namedIds));
      }
    }
    retainedIds
        .longStream()
        .mapToObj(context.catalog()::findArtifact)
        .flatMap(Optional::stream)
        .filter(ArtifactEntry::hasManifest)
        .forEach(
            artifact -> {
              BlobId id = new BlobId(artifact.id(), artifact.blobCount() - 1);
              int[] namedIds = artifact.findReplicaNodeIds(table, id.partIndex());
              blobs.add(new SharedBlob(MANIFEST_PART_ID, id, namedIds));
            });
    return blobs;
  }

  /** Returns those of {@code blobs} that lack a copy. A manifest without a source is omitted. */
  static List<SharedBlob> listShortages(List<SharedBlob> blobs, CopyConfirmer.View current) {
    ReplicaView view = current.replicas();
    BitSet soundIds = findSoundNodes(current);
    // The common case allocates nothing, since a what-if shares every part of its base.
    boolean hasFailingDisk = current.members().values().stream().anyMatch(Member::hasFailingDisk);
    return blobs.stream()
        .filter(blob -> hasFailingDisk || !view.isSound(blob.namedIds()))
        .filter(
            blob ->
                !view.isReplicated(selectHolders(blob.blobId(), blob.namedIds(), view, soundIds)))
        .filter(blob -> !blob.isManifest() || selectSources(blob, view).length > 0)
        .toList();
  }

  private static int[] selectSources(SharedBlob blob, ReplicaView view) {
    BlobId id = blob.blobId();
    return view.selectSources(blob.namedIds(), id.artifactId(), id.partIndex());
  }

  private static BitSet findSoundNodes(CopyConfirmer.View view) {
    BitSet soundIds = new BitSet();
    for (NodeStatus node : view.replicas().getNodes()) {
      Member member = view.members().get(node.node().id());
      soundIds.set(
          node.node().id(), node.inventory() != null && member != null && !member.hasFailingDisk());
    }
    return soundIds;
  }

  private static int[] selectHolders(BlobId id, int[] namedIds, ReplicaView view, BitSet soundIds) {
    return view.selectNodes(
        namedIds,
        node ->
            soundIds.get(node.node().id())
                && !view.isMissing(node.node().id(), id.artifactId(), id.partIndex()));
  }

  /** Tries to give each of {@code blobs} all its copies on the live ones of {@code members}. */
  void restoreCopies(Supplier<List<SharedBlob>> blobs, Map<Integer, Member> members) {
    reconciler.runWithoutDeletions(
        epoch -> {
          // Another stage may have restored them meanwhile, which invalidates inventories.
          inventories.awaitValid(context.timings().probeTimeout());
          CopyConfirmer.View view = new CopyConfirmer.View(members, inventories.getView(members));
          List<SharedBlob> shortages = listShortages(blobs.get(), view);
          if (!shortages.isEmpty()) {
            moveBlobs(shortages, view, epoch);
          }
        });
  }

  private void moveBlobs(
      List<SharedBlob> shortages, CopyConfirmer.View current, NodeProtocol.Epoch epoch) {
    long startNanos = System.nanoTime();
    ReplicaView view = current.replicas();
    BitSet soundIds = findSoundNodes(current);
    List<Transfer.Copy> copies = new ArrayList<>();
    List<Command.BlobMove> moves = new ArrayList<>();
    for (SharedBlob shortage : shortages) {
      BlobId id = shortage.blobId();
      ArtifactEntry origin = context.catalog().findArtifact(id.artifactId()).orElseThrow();
      int[] holderIds = selectHolders(id, shortage.namedIds(), view, soundIds);
      int[] newIds = selectReplicaNodes(shortage, origin.tableId(), holderIds, view, soundIds);
      int[] sourceIds = selectSources(shortage, view);
      long sizeBytes = origin.sizeBytes() / origin.countStoredBlobs();
      for (int targetId : newIds) {
        if (!PlacementTable.containsNode(holderIds, targetId)) {
          copies.add(new Transfer.Copy(id, sizeBytes, targetId, sourceIds));
        }
      }
      moves.add(new Command.BlobMove(id, shortage.namedIds(), newIds));
    }
    try {
      new CopyRequests(context, current.members(), epoch, 0).makeCopies(copies, membership);
      reconciler.commitBlobMoves(moves);
      long millis = Duration.ofNanos(System.nanoTime() - startNanos).toMillis();
      LOG.info("restored the copies of {} shared parts in {} ms", moves.size(), millis);
    } catch (DeltaspanException failure) {
      LOG.warn("cannot restore the copies of shared parts: {}", failure.getMessage());
    } finally {
      // A target's inventory may list a new copy as missing, or as surplus.
      copies.stream()
          .map(Transfer.Copy::targetId)
          .distinct()
          .forEach(inventories::invalidateInventory);
    }
  }

  /** Prefers the holders, then the nodes that the part's group is moving to, or is on. */
  private int[] selectReplicaNodes(
      SharedBlob shortage, long tableId, int[] holderIds, ReplicaView view, BitSet soundIds) {
    List<StorageNode> candidates =
        listNodes(
            view,
            node ->
                PlacementTable.containsNode(holderIds, node.node().id())
                    || (node.isWritable() && soundIds.get(node.node().id())));
    PlacementTable table = context.catalog().getTable(tableId);
    int group = table.findGroup(shortage.blobId().partIndex());
    int[] groupIds =
        reconciler.getMovingGroups(tableId).getOrDefault(group, table.replicaNodeIds()[group]);
    return ReplicaSelector.selectNodes(
            candidates,
            IntStream.concat(Arrays.stream(holderIds), Arrays.stream(groupIds)).toArray(),
            tableId << 32 | table.findFirstPart(group),
            context.catalog().getSettings().countReplicas())
        .stream()
        .mapToInt(StorageNode::id)
        .toArray();
  }
}
