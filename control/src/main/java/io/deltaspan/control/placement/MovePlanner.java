package io.deltaspan.control.placement;

import io.deltaspan.control.catalog.ArtifactEntry;
import io.deltaspan.control.catalog.Placements;
import io.deltaspan.storage.PlacementTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Plans the moves that give every placement group its copies. It replaces a replica node that has
 * lost its disk, is overdue, is draining, shares a machine or a zone with another replica node, or
 * cannot store the copies that it lacks. If no group needs that, it plans the shares of new nodes.
 *
 * <p>A plan takes time in proportion to the groups plus the artifacts, not to their product. Not
 * thread-safe.
 */
public final class MovePlanner {
  /** The consecutive failures to make copies after which a replica node is replaced. */
  private static final int MAX_FAILURE_COUNT = 3;

  private final ShareBalancer balancer;
  private boolean lacksTarget;

  /** {@code inheritedRecipientIds} are the previous leader's {@link #listRecipientIds}. */
  public MovePlanner(List<Integer> inheritedRecipientIds) {
    balancer = new ShareBalancer(inheritedRecipientIds);
  }

  /** Returns the nodes that are receiving their share, by ascending id. */
  public List<Integer> listRecipientIds() {
    return balancer.listRecipientIds();
  }

  /** Returns whether the latest plan has found no node for a copy, which free space may change. */
  public boolean lacksTarget() {
    return lacksTarget;
  }

  /**
   * Returns the moves, those of the groups with the fewest copies first.
   *
   * @param deferredGroups groups that may not move now, as {@code movingGroups} may not
   */
  public List<Move> planMoves(
      Placements placements,
      ReplicaView view,
      Set<Move.Group> movingGroups,
      Set<Move.Group> deferredGroups) {
    DiskUsage usage = new DiskUsage(placements, view);
    lacksTarget = false;
    List<NodeStatus> surplusNodes = view.listNodesWith(Inventory::surplus);
    List<Defect> defects = new ArrayList<>();
    placements.tables().values().forEach(table -> findDefects(table, view, defects));
    defects.sort(Comparator.comparingInt(defect -> defect.copyCount));
    List<Move> moves = new ArrayList<>();
    for (Defect defect : defects) {
      boolean hasSource =
          defect.hasLiveReplicaNode
              || surplusNodes.stream()
                  .anyMatch(node -> node.hasSurplusCopy(defect.table, defect.group.index()));
      // Without a source the replica nodes stay, since one of them may return.
      if ((hasSource || usage.getGroupBytes(defect.group) == 0)
          && !movingGroups.contains(defect.group)
          && !deferredGroups.contains(defect.group)) {
        planMove(defect, view, usage).ifPresent(moves::add);
      }
    }
    if (moves.isEmpty() && movingGroups.isEmpty() && view.isComplete()) {
      Set<Move.Group> fixedGroups = new HashSet<>(deferredGroups);
      defects.forEach(defect -> fixedGroups.add(defect.group));
      return balancer.planMoves(placements, view, usage, fixedGroups);
    }
    return moves;
  }

  /** A group that is not as it should be. */
  private static final class Defect {
    final PlacementTable table;
    final Move.Group group;

    /** Nodes that lack a blob of the group, as its replica nodes or as those of an exception. */
    final BitSet lackingIds = new BitSet();

    int copyCount;
    boolean hasLiveReplicaNode;
    boolean hasException;

    /**
     * Whether a copy must be restored or leave its node, which an exception alone does not need.
     */
    boolean needsRepair;

    Defect(PlacementTable table, int groupIndex, ReplicaView view) {
      this.table = table;
      group = new Move.Group(table.id(), groupIndex);
      copyCount = view.getReplicaCount();
      addPlacement(getReplicaNodeIds(), view);
      int[] registeredIds = view.selectNodes(getReplicaNodeIds(), _ -> true);
      needsRepair |= view.sharesMachine(registeredIds) || view.sharesZone(registeredIds);
    }

    int[] getReplicaNodeIds() {
      return table.replicaNodeIds()[group.index()];
    }

    void addException(int[] nodeIds, ReplicaView view) {
      hasException = true;
      addPlacement(nodeIds, view);
      Arrays.stream(getReplicaNodeIds())
          .filter(nodeId -> !PlacementTable.containsNode(nodeIds, nodeId))
          .forEach(lackingIds::set);
    }

    private void addPlacement(int[] nodeIds, ReplicaView view) {
      int[] liveIds = view.selectLive(nodeIds);
      int[] damagedIds =
          view.selectNodes(liveIds, node -> node.hasMissingCopy(table, group.index()));
      Arrays.stream(damagedIds).forEach(lackingIds::set);
      hasLiveReplicaNode |= liveIds.length > 0;
      needsRepair |=
          damagedIds.length > 0
              || view.selectNodes(nodeIds, MovePlanner::isRetained).length < view.getReplicaCount();
      copyCount = Math.min(copyCount, liveIds.length - damagedIds.length);
    }
  }

  private static void findDefects(Placements.Table table, ReplicaView view, List<Defect> defects) {
    PlacementTable groups = table.getGroups();
    Map<Integer, Defect> defectsByGroup = new TreeMap<>();
    for (int index = 0; index < groups.countGroups(); index++) {
      if (view.isSound(groups.replicaNodeIds()[index])) {
        continue;
      }
      int group = index;
      int[] soundIds =
          view.selectNodes(
              groups.replicaNodeIds()[group],
              node -> isRetained(node) && !node.hasMissingCopy(groups, group));
      if (soundIds.length != view.getReplicaCount()
          || view.sharesMachine(soundIds)
          || view.sharesZone(soundIds)) {
        defectsByGroup.put(group, new Defect(groups, group, view));
      }
    }
    for (ArtifactEntry artifact : table.getArtifacts()) {
      artifact
          .exceptions()
          .forEach(
              (part, nodeIds) -> {
                if (part < groups.countParts()) {
                  defectsByGroup
                      .computeIfAbsent(
                          groups.findGroup(part), group -> new Defect(groups, group, view))
                      .addException(nodeIds, view);
                }
              });
    }
    defects.addAll(defectsByGroup.values());
  }

  private static boolean isRetained(NodeStatus node) {
    return node.active() && !node.overdue();
  }

  private Optional<Move> planMove(Defect defect, ReplicaView view, DiskUsage usage) {
    int[] replicaNodeIds = Arrays.copyOf(defect.getReplicaNodeIds(), view.getReplicaCount());
    IntArrayList retainedIds = new IntArrayList();
    Deque<Integer> openSlots = new ArrayDeque<>();
    for (int slot = 0; slot < replicaNodeIds.length; slot++) {
      NodeStatus replicaNode = view.findNode(replicaNodeIds[slot]);
      if (replicaNode == null) {
        // Slots without data are filled first, in case there are too few targets for all.
        openSlots.addFirst(slot);
      } else if (!isRetained(replicaNode)
          || isUnable(replicaNode, defect)
          || view.hasMachineOf(retainedIds.toIntArray(), replicaNode)
          || view.hasZoneOf(retainedIds.toIntArray(), replicaNode)) {
        openSlots.addLast(slot);
      } else {
        retainedIds.add(replicaNode.getId());
      }
    }
    for (int slot : openSlots) {
      NodeStatus target =
          selectTarget(defect, replicaNodeIds, slot, retainedIds.toIntArray(), view, usage);
      lacksTarget |= target == null;
      if (target != null) {
        usage.recordMove(defect.group, replicaNodeIds[slot], target.getId());
        replicaNodeIds[slot] = target.getId();
        retainedIds.add(target.getId());
      }
    }
    int[] targetIds =
        view.selectNodes(
            replicaNodeIds,
            node ->
                node.isWritable()
                    && (defect.lackingIds.get(node.getId())
                        || !PlacementTable.containsNode(defect.getReplicaNodeIds(), node.getId())));
    return targetIds.length > 0 || defect.hasException
        ? Optional.of(new Move(defect.group, replicaNodeIds, defect.copyCount, targetIds, 0))
        : Optional.empty();
  }

  /**
   * An excluded replica node receives no copy, so a move that kept it would wait for its return.
   */
  private static boolean isUnable(NodeStatus replicaNode, Defect defect) {
    return replicaNode.live()
        && defect.lackingIds.get(replicaNode.getId())
        && (replicaNode.usableBytes() == 0
            || (replicaNode.excluded() && defect.needsRepair)
            || replicaNode.failureCount() >= MAX_FAILURE_COUNT);
  }

  /**
   * Prefers, in this order, a node in an unused zone, one whose copies have not failed, one with
   * surplus copies of the group, and the one that stores the fewest bytes for its weight.
   */
  private static @Nullable NodeStatus selectTarget(
      Defect defect,
      int[] replicaNodeIds,
      int slot,
      int[] retainedIds,
      ReplicaView view,
      DiskUsage usage) {
    int[] otherIds = replicaNodeIds.clone();
    otherIds[slot] = 0;
    otherIds = view.selectNodes(otherIds, _ -> true);
    NodeStatus replicaNode = view.findNode(replicaNodeIds[slot]);
    // A replica node whose only fault is its zone is replaced only by a node in an unused zone.
    boolean isZoneMove =
        replicaNode != null
            && isRetained(replicaNode)
            && !isUnable(replicaNode, defect)
            && !view.hasMachineOf(retainedIds, replicaNode);
    long groupBytes = usage.getGroupBytes(defect.group);
    NodeStatus best = null;
    int bestRank = Integer.MAX_VALUE;
    double bestLoad = 0;
    for (NodeStatus node : view.getNodes()) {
      long limitBytes = isZoneMove ? usage.getZoneMoveLimit(node) : usage.getRepairLimit(node);
      if (!node.isWritable()
          || node.getId() == replicaNodeIds[slot]
          || !usage.fitsWithin(node, groupBytes, limitBytes)
          || view.hasMachineOf(otherIds, node)) {
        continue;
      }
      boolean sharesZone = view.hasZoneOf(retainedIds, node);
      int rank =
          (sharesZone ? 4 : 0)
              + (node.failureCount() > 0 ? 2 : 0)
              + (node.hasSurplusCopy(defect.table, defect.group.index()) ? 0 : 1);
      double load = usage.computeLoad(node, groupBytes);
      if (!(isZoneMove && sharesZone)
          && (rank < bestRank || (rank == bestRank && load < bestLoad))) {
        best = node;
        bestRank = rank;
        bestLoad = load;
      }
    }
    return best;
  }
}
