package io.deltaspan.control.repair;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Futures;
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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the parts that a new snapshot or index shares survive as many losses as those that it
 * writes. A copy counts if its node has answered since the stage opened, has a healthy disk, and
 * lists it; none is read. A part with too few gets a copy at once, as an exception of the artifact
 * that stores it, so that concurrent derivations share the copy and none waits for the repair of
 * whole groups.
 */
public record SharedCopies(
    LeaderContext context,
    BlobClient blobs,
    Membership membership,
    InventoryCollector inventories,
    Reconciler reconciler) {

  /** A blob with too few copies. {@code partId} is {@link #MANIFEST_PART_ID} for a manifest. */
  private record Shortage(int partId, BlobId blobId, int[] namedIds) {}

  private static final int MANIFEST_PART_ID = -1;

  private static final Logger LOG = LoggerFactory.getLogger(SharedCopies.class);

  /** A longer stage probes the nodes again at its end. */
  private static final Duration MAX_PROBE_AGE = Duration.ofSeconds(1);

  private static final int MAX_RESTORATION_COUNT = 2;
  private static final int REWRITE_WINDOW_BYTES = 16 << 20;

  /**
   * Returns once each part that the stage shares has all copies. The result is the ordered {@code
   * parts} and those shared ones that could not be restored, and were written again.
   *
   * @param openNanos the result of {@link Membership#requestProbes} when the stage opened, or 0
   */
  public List<PartPlacement> confirmCopies(
      StageAssignment assignment, List<PartPlacement> parts, long openNanos) {
    List<WrittenLayer> layers = WrittenLayer.splitParts(assignment, parts);
    if (layers.stream()
        .allMatch(layer -> layer.sparse() || layer.parts().size() == layer.partCount())) {
      return parts;
    }
    long probeNanos = membership.renewProbes(openNanos, MAX_PROBE_AGE);
    for (int restorationCount = 0; ; restorationCount++) {
      ReplicaView view = getView(probeNanos);
      List<Shortage> shortages = listShortages(assignment, layers, view);
      if (shortages.isEmpty()) {
        return parts;
      }
      if (restorationCount == MAX_RESTORATION_COUNT) {
        // A manifest describes its own artifact, so no other can store it.
        shortages.removeIf(shortage -> shortage.partId() == MANIFEST_PART_ID);
        return Stream.concat(parts.stream(), rewriteParts(assignment, shortages, view).stream())
            .sorted(Comparator.comparingInt(PartPlacement::partId))
            .toList();
      }
      reconciler.runWithoutDeletions(
          epoch -> {
            // Another stage may have restored them meanwhile.
            ReplicaView latest = getView(probeNanos);
            restoreCopies(listShortages(assignment, layers, latest), latest, epoch);
          });
    }
  }

  /** Returns once each blob that one of {@code artifactIds} stores has all copies. */
  public void confirmArtifacts(List<Long> artifactIds) {
    long probeNanos = membership.requestProbes();
    for (int restorationCount = 0;
        !listShortages(artifactIds, getView(probeNanos)).isEmpty();
        restorationCount++) {
      if (restorationCount == MAX_RESTORATION_COUNT) {
        throw new DeltaspanException(ErrorCode.UNAVAILABLE, "some of the job's parts lack a copy");
      }
      reconciler.runWithoutDeletions(
          epoch -> {
            ReplicaView latest = getView(probeNanos);
            restoreCopies(listShortages(artifactIds, latest), latest, epoch);
          });
    }
  }

  private List<Shortage> listShortages(List<Long> artifactIds, ReplicaView view) {
    BitSet soundIds = findSoundNodes(view);
    List<Shortage> shortages = new ArrayList<>();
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
        BlobId id = new BlobId(artifactId, index);
        int[] namedIds = artifact.findReplicaNodeIds(table, index);
        if (artifact.storesPart(index)
            && !view.isReplicated(selectHolders(id, namedIds, view, soundIds))) {
          shortages.add(new Shortage(index, id, namedIds));
        }
      }
    }
    return shortages;
  }

  private List<PartPlacement> rewriteParts(
      StageAssignment assignment, List<Shortage> shortages, ReplicaView view) {
    LOG.info("stage {} writes {} shared parts again", assignment.artifactId(), shortages.size());
    BitSet soundIds = findSoundNodes(view);
    List<StorageNode> nodes =
        listNodes(view, node -> node.isWritable() && soundIds.get(node.node().id()));
    ArtifactWriter writer =
        new ArtifactWriter(
            blobs,
            assignment.artifactId(),
            index -> assignment.selectReplicaNodes(nodes, index, 0),
            nodes,
            REWRITE_WINDOW_BYTES);
    for (Shortage shortage : shortages) {
      context.checkLeading();
      List<StorageNode> sources =
          listNodes(
              view,
              node ->
                  node.live() && PlacementTable.containsNode(shortage.namedIds, node.node().id()));
      writer.writePart(
          shortage.partId(), blobs.readRange(shortage.blobId(), 0, Integer.MAX_VALUE, sources));
    }
    return writer.awaitDurable();
  }

  private static List<StorageNode> listNodes(ReplicaView view, Predicate<NodeStatus> filter) {
    return view.getNodes().stream().filter(filter).map(NodeStatus::node).toList();
  }

  /** Nodes that do not answer in time are down in the view. */
  private ReplicaView getView(long probeNanos) {
    Map<Integer, Member> members =
        membership.awaitProbes(probeNanos, context.timings().probeTimeout().dividedBy(2));
    ReplicaView view = inventories.getView(members);
    if (view.isComplete()) {
      return view;
    }
    inventories.awaitValid(context.timings().probeTimeout());
    return inventories.getView(membership.awaitProbes(probeNanos, Duration.ZERO));
  }

  private List<Shortage> listShortages(
      StageAssignment assignment, List<WrittenLayer> layers, ReplicaView view) {
    List<ArtifactRecord> inputs = context.catalog().getArtifacts(assignment.plan().inputIds());
    PlacementTable table = context.catalog().getTable(assignment.findOutputTable().id());
    BitSet soundIds = findSoundNodes(view);
    List<Shortage> shortages = new ArrayList<>();
    LongSet retainedIds = new LongLinkedOpenHashSet();
    for (WrittenLayer layer : layers) {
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
        if (!view.isReplicated(selectHolders(blobId, namedIds, view, soundIds))) {
          shortages.add(new Shortage(PartId.pack(layer.layer(), index), blobId, namedIds));
        }
      }
    }
    retainedIds
        .longStream()
        .mapToObj(context.catalog()::findArtifact)
        .flatMap(Optional::stream)
        .flatMap(artifact -> findManifestShortage(artifact, table, view, soundIds).stream())
        .forEach(shortages::add);
    return shortages;
  }

  /** The output keeps the manifest of {@code artifact} alive. One without a source is omitted. */
  private static Optional<Shortage> findManifestShortage(
      ArtifactEntry artifact, PlacementTable table, ReplicaView view, BitSet soundIds) {
    if (!artifact.hasManifest()) {
      return Optional.empty();
    }
    BlobId id = new BlobId(artifact.id(), artifact.blobCount() - 1);
    int[] namedIds = artifact.findReplicaNodeIds(table, id.partIndex());
    return view.isReplicated(selectHolders(id, namedIds, view, soundIds))
            || view.selectSources(namedIds, id.artifactId(), id.partIndex()).length == 0
        ? Optional.empty()
        : Optional.of(new Shortage(MANIFEST_PART_ID, id, namedIds));
  }

  private BitSet findSoundNodes(ReplicaView view) {
    Map<Integer, Member> members = membership.getMembers();
    BitSet soundIds = new BitSet();
    for (NodeStatus node : view.getNodes()) {
      Member member = members.get(node.node().id());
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

  private void restoreCopies(List<Shortage> shortages, ReplicaView view, NodeProtocol.Epoch epoch) {
    if (shortages.isEmpty()) {
      return;
    }
    long startNanos = System.nanoTime();
    Map<Integer, Member> members = membership.getMembers();
    BitSet soundIds = findSoundNodes(view);
    Map<Integer, List<Transfer.Copy>> copiesByTarget = new HashMap<>();
    List<Command.BlobMove> moves = new ArrayList<>();
    for (Shortage shortage : shortages) {
      BlobId id = shortage.blobId();
      ArtifactEntry origin = context.catalog().findArtifact(id.artifactId()).orElseThrow();
      int[] holderIds = selectHolders(id, shortage.namedIds(), view, soundIds);
      int[] newIds = selectReplicaNodes(shortage, origin.tableId(), holderIds, view, soundIds);
      int[] sourceIds = view.selectSources(shortage.namedIds(), id.artifactId(), id.partIndex());
      long sizeBytes = origin.sizeBytes() / origin.countStoredBlobs();
      for (int targetId : newIds) {
        if (!PlacementTable.containsNode(holderIds, targetId)) {
          copiesByTarget
              .computeIfAbsent(targetId, _ -> new ArrayList<>())
              .add(new Transfer.Copy(id, sizeBytes, targetId, sourceIds));
        }
      }
      moves.add(new Command.BlobMove(id, shortage.namedIds(), newIds));
    }
    try {
      makeCopies(copiesByTarget, members, epoch);
      reconciler.commitBlobMoves(moves);
      long millis = Duration.ofNanos(System.nanoTime() - startNanos).toMillis();
      LOG.info("restored the copies of {} shared parts in {} ms", moves.size(), millis);
    } catch (DeltaspanException failure) {
      LOG.warn("cannot restore the copies of shared parts: {}", failure.getMessage());
    } finally {
      // A target's inventory may list a new copy as missing, or as surplus.
      copiesByTarget.keySet().forEach(inventories::invalidateInventory);
    }
  }

  /** Prefers the holders, then the nodes that the part's group is moving to, or is on. */
  private int[] selectReplicaNodes(
      Shortage shortage, long tableId, int[] holderIds, ReplicaView view, BitSet soundIds) {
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

  private void makeCopies(
      Map<Integer, List<Transfer.Copy>> copiesByTarget,
      Map<Integer, Member> members,
      NodeProtocol.Epoch epoch) {
    CopyRequests requests = new CopyRequests(context, members, epoch, 0);
    List<CompletableFuture<?>> targets = new ArrayList<>();
    for (List<Transfer.Copy> copies : copiesByTarget.values()) {
      targets.add(
          CompletableFuture.runAsync(
              () -> copyPages(requests, copies), Thread::startVirtualThread));
    }
    Futures.awaitResult(
        CompletableFuture.allOf(targets.toArray(CompletableFuture<?>[]::new)).thenApply(_ -> true));
  }

  private void copyPages(CopyRequests requests, List<Transfer.Copy> copies) {
    for (var remaining = copies.iterator(); remaining.hasNext(); ) {
      List<Transfer.Copy> page = CopyRequests.takePage(remaining, CopyRequests.MAX_PAGE_BYTES);
      CompletableFuture<BlobId[]> call = requests.requestCopies(page);
      int targetId = page.getFirst().targetId();
      // The call's own timeout is too long for a target that has gone down.
      var _ = call.whenComplete((_, _) -> context.changes().notifyChange());
      while (!context.changes().waitUntil(call::isDone, context.timings().probeInterval())) {
        Member target = membership.getMembers().get(targetId);
        if (target == null
            || !target.live()
            || target.hasFailingDisk()
            || context.tasks().isClosed()) {
          throw new DeltaspanException(
              ErrorCode.UNAVAILABLE, "node " + targetId + " failed while it copied shared parts");
        }
      }
      BlobId[] lostIds = Futures.awaitResult(call);
      if (lostIds.length > 0) {
        throw new DeltaspanException(
            ErrorCode.UNAVAILABLE, "no live node has an intact copy of " + lostIds[0]);
      }
    }
  }
}
