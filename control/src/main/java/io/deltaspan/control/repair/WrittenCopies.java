package io.deltaspan.control.repair;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.control.membership.Member;
import io.deltaspan.control.membership.Membership;
import io.deltaspan.control.placement.NodeStatus;
import io.deltaspan.control.placement.Transfer;
import io.deltaspan.control.protocol.NodeProtocol;
import io.deltaspan.control.term.LeaderContext;
import io.deltaspan.storage.BlobId;
import io.deltaspan.storage.PartPlacement;
import io.deltaspan.storage.PlacementTable;
import io.deltaspan.storage.ReplicaSelector;
import io.deltaspan.storage.StorageNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The copies of blobs that no commit names yet, and that therefore are in no inventory. A copy
 * counts if its node answers, and has neither restarted nor lost any copy since it was written.
 */
final class WrittenCopies {
  private static final Logger LOG = LoggerFactory.getLogger(WrittenCopies.class);

  private final Map<BlobId, PartPlacement> placements = new HashMap<>();

  /** Each node as it was before it wrote, or last verified, its copies. */
  private final Map<Integer, Member> replicaNodes = new HashMap<>();

  WrittenCopies(Collection<Member> replicaNodes) {
    replicaNodes.forEach(member -> this.replicaNodes.put(member.getId(), member));
  }

  void addBlob(BlobId id, PartPlacement placement) {
    placements.put(id, placement);
  }

  PartPlacement getPlacement(BlobId id) {
    return Objects.requireNonNull(placements.get(id));
  }

  Collection<Member> listReplicaNodes() {
    return replicaNodes.values();
  }

  IntStream streamNodeIds() {
    return placements.values().stream().flatMapToInt(each -> Arrays.stream(each.nodeIds()));
  }

  /** Tries to replace the copies that do not count in {@code view}; false if there are none. */
  boolean restoreCopies(LeaderContext context, Membership membership, CopyConfirmer.View view) {
    Map<BlobId, PartPlacement> restored = new HashMap<>();
    List<Transfer.Copy> copies = new ArrayList<>();
    try {
      placements.forEach(
          (id, placement) -> {
            int[] holderIds =
                view.replicas().selectNodes(placement.nodeIds(), node -> keepsCopies(node, view));
            if (holderIds.length < placement.nodeIds().length) {
              restored.put(id, planCopies(id, placement, holderIds, view, copies));
            }
          });
      if (restored.isEmpty()) {
        return false;
      }
      // The reconciler deletes no blob of an uncommitted artifact, so the copies need no epoch.
      new CopyRequests(context, view.members(), NodeProtocol.Epoch.ZERO, 0)
          .makeCopies(copies, membership);
    } catch (DeltaspanException failure) {
      LOG.warn("cannot restore the copies of written parts: {}", failure.getMessage());
      return true;
    }
    LOG.info("restored the copies of {} written parts", restored.size());
    placements.putAll(restored);
    // A node that had changed has now verified or received every copy that it is named for.
    copies.forEach(copy -> replicaNodes.put(copy.targetId(), view.members().get(copy.targetId())));
    return true;
  }

  private boolean keepsCopies(NodeStatus node, CopyConfirmer.View view) {
    Member current = Objects.requireNonNull(view.members().get(node.node().id()));
    Member earlier = replicaNodes.get(current.getId());
    // A cluster without spare machines does not exclude a failing disk, and has to count it.
    return current.live()
        && earlier != null
        && earlier.hasSameDisk(current)
        && !(node.excluded() && current.hasFailingDisk());
  }

  /** Adds to {@code copies}, and returns the placement after them. Named nodes are preferred. */
  private static PartPlacement planCopies(
      BlobId id,
      PartPlacement placement,
      int[] holderIds,
      CopyConfirmer.View view,
      List<Transfer.Copy> copies) {
    int[] namedIds = placement.nodeIds();
    List<StorageNode> candidates =
        view.replicas().getNodes().stream()
            .filter(
                node ->
                    PlacementTable.containsNode(holderIds, node.node().id())
                        || (node.live()
                            && node.active()
                            && !node.excluded()
                            && node.usableBytes() > 0))
            .map(NodeStatus::node)
            .toList();
    int[] newIds =
        ReplicaSelector.selectNodes(
                candidates,
                IntStream.concat(Arrays.stream(holderIds), Arrays.stream(namedIds)).toArray(),
                id.artifactId() << 32 | id.partIndex(),
                namedIds.length)
            .stream()
            .mapToInt(StorageNode::id)
            .toArray();
    int[] sourceIds = view.replicas().selectNodes(namedIds, NodeStatus::live);
    Arrays.stream(newIds)
        .filter(targetId -> !PlacementTable.containsNode(holderIds, targetId))
        .forEach(
            targetId ->
                copies.add(new Transfer.Copy(id, placement.sizeBytes(), targetId, sourceIds)));
    return new PartPlacement(placement.partId(), placement.sizeBytes(), placement.digest(), newIds);
  }
}
