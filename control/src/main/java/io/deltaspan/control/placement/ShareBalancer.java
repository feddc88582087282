package io.deltaspan.control.placement;

import io.deltaspan.control.catalog.Placements;
import io.deltaspan.storage.PlacementTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Gives a node that holds no group of a table, being new or long absent, its share of the groups,
 * so that it computes on local cells. Smaller imbalances stay, since every move costs a cached
 * cell. Not thread-safe.
 */
final class ShareBalancer {
  private record Recipient(long tableId, int nodeId) {}

  /** With fewer copies per node, a node that took part in the load may have none. */
  private static final int MIN_SHARE = 4;

  /** A node that is first seen below this fraction of its share may have only repaired copies. */
  private static final double UNFINISHED_FRACTION = 0.75;

  /** The nodes that an earlier plan has seen writable. */
  private final Set<Integer> knownNodeIds = new HashSet<>();

  /** Nodes that have received only some of their share. */
  private final Set<Recipient> recipients = new HashSet<>();

  /** The previous leader's recipients that no plan has seen writable. */
  private final Set<Integer> inheritedIds;

  ShareBalancer(List<Integer> inheritedIds) {
    this.inheritedIds = new HashSet<>(inheritedIds);
  }

  /** Returns the nodes whose shares are unfinished, by ascending id. */
  List<Integer> listRecipientIds() {
    return Stream.concat(inheritedIds.stream(), recipients.stream().map(Recipient::nodeId))
        .distinct()
        .sorted()
        .toList();
  }

  /** Plans the moves of all tables, the newest first. No group moves twice in one plan. */
  List<Move> planMoves(
      Placements placements, ReplicaView view, DiskUsage usage, Set<Move.Group> fixedGroups) {
    List<NodeStatus> nodes = view.getNodes().stream().filter(NodeStatus::isWritable).toList();
    List<Move> moves = new ArrayList<>();
    for (Placements.Table table : placements.tables().reversed().values()) {
      // One group cannot be spread, and each uploaded chunk has such a table.
      if (table.getGroups().countGroups() == 1) {
        continue;
      }
      Shares shares = new Shares(table.getGroups(), nodes, view, usage);
      for (NodeStatus node : nodes) {
        Recipient recipient = new Recipient(table.getGroups().id(), node.getId());
        double maxLoad = getMaxFraction(node) * shares.equalShare;
        if (shares.equalShare >= MIN_SHARE && shares.computeLoad(node.getId(), 0) <= maxLoad) {
          recipients.add(recipient);
        }
        if (recipients.contains(recipient) && node.failureCount() == 0) {
          shares.fillNode(node, fixedGroups, moves);
        }
      }
    }
    nodes.forEach(node -> knownNodeIds.add(node.getId()));
    inheritedIds.removeAll(knownNodeIds);
    if (moves.isEmpty() && nodes.stream().allMatch(node -> node.failureCount() == 0)) {
      recipients.clear();
    }
    return moves;
  }

  /** Returns the fraction of its share up to which {@code node} becomes a recipient. */
  private double getMaxFraction(NodeStatus node) {
    if (inheritedIds.contains(node.getId())) {
      return 1;
    }
    return knownNodeIds.contains(node.getId()) ? 0 : UNFINISHED_FRACTION;
  }

  /** How many parts of one table each node holds, and should hold. */
  private static final class Shares {
    final int[] partCounts;
    final double equalShare;
    private final PlacementTable table;
    private final ReplicaView view;
    private final DiskUsage usage;

    Shares(PlacementTable table, List<NodeStatus> nodes, ReplicaView view, DiskUsage usage) {
      this.table = table;
      this.view = view;
      this.usage = usage;
      partCounts = new int[view.getIdLimit()];
      for (int group = 0; group < table.countGroups(); group++) {
        for (int nodeId : view.selectLive(table.replicaNodeIds()[group])) {
          partCounts[nodeId] += countParts(group);
        }
      }
      equalShare =
          Arrays.stream(partCounts).sum()
              / nodes.stream().mapToDouble(node -> usage.getWeight(node.getId())).sum();
    }

    void fillNode(NodeStatus target, Set<Move.Group> fixedGroups, List<Move> moves) {
      // Cells precede the directory shards, and a shuffled order takes a share of both.
      List<Integer> groups =
          new ArrayList<>(IntStream.range(0, table.countGroups()).boxed().toList());
      Collections.shuffle(groups, new SplittableRandom(target.getId()));
      // A node that returns after its copies were replaced takes them back without a transfer.
      groups.sort(Comparator.comparing(group -> !target.hasSurplusCopy(table, group)));
      // Zones can rule out the donors that are above their share; then any fuller one will do.
      for (boolean aboveShare : new boolean[] {true, false}) {
        for (int index : groups) {
          Move.Group group = new Move.Group(table.id(), index);
          double targetLoad = computeLoad(target.getId(), countParts(index));
          if (targetLoad <= equalShare
              && !fixedGroups.contains(group)
              && usage.fitsWithin(
                  target, usage.getGroupBytes(group), usage.getBalancingLimit(target))) {
            int slot = selectDonor(index, target, aboveShare ? equalShare : targetLoad);
            if (slot >= 0) {
              fixedGroups.add(group);
              moves.add(moveGroup(group, slot, target));
            }
          }
        }
      }
    }

    /**
     * Returns the slot of the fullest replica node above {@code minLoad} that may be replaced, or
     * -1.
     */
    private int selectDonor(int group, NodeStatus target, double minLoad) {
      int[] replicaNodeIds = table.replicaNodeIds()[group];
      if (!view.isReplicated(replicaNodeIds)
          || PlacementTable.containsNode(replicaNodeIds, target.getId())) {
        return -1;
      }
      return IntStream.range(0, replicaNodeIds.length)
          .filter(slot -> computeLoad(replicaNodeIds[slot], 0) > minLoad)
          .filter(
              slot -> {
                int[] changed = replaceSlot(replicaNodeIds, slot, target);
                return !view.sharesMachine(changed) && !view.sharesZone(changed);
              })
          .boxed()
          .max(Comparator.comparingDouble(slot -> computeLoad(replicaNodeIds[slot], 0)))
          .orElse(-1);
    }

    private Move moveGroup(Move.Group group, int slot, NodeStatus target) {
      int[] replicaNodeIds = table.replicaNodeIds()[group.index()];
      partCounts[replicaNodeIds[slot]] -= countParts(group.index());
      partCounts[target.getId()] += countParts(group.index());
      usage.recordMove(group, replicaNodeIds[slot], target.getId());
      // The sizes are estimates, so the target itself stops before it is full.
      return new Move(
          group,
          replaceSlot(replicaNodeIds, slot, target),
          replicaNodeIds.length + 1,
          new int[] {target.getId()},
          target.usableBytes() / 6);
    }

    private double computeLoad(int nodeId, int addedCount) {
      return (partCounts[nodeId] + addedCount) / usage.getWeight(nodeId);
    }

    private int countParts(int group) {
      return table.partEnds()[group] - table.findFirstPart(group);
    }

    private static int[] replaceSlot(int[] replicaNodeIds, int slot, NodeStatus node) {
      int[] changed = replicaNodeIds.clone();
      changed[slot] = node.getId();
      return changed;
    }
  }
}
