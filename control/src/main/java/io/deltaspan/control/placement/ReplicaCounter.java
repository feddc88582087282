package io.deltaspan.control.placement;

import io.deltaspan.control.catalog.ArtifactEntry;
import io.deltaspan.control.catalog.Placements;
import io.deltaspan.control.model.ReplicaHealth;
import io.deltaspan.storage.PlacementTable;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;

/**
 * Counts the parts that lack copies. It judges each group once for all artifacts of its table, and
 * visits single parts only where they are exceptions or are missing on a node.
 */
public final class ReplicaCounter {
  private final ReplicaView view;
  private final List<NodeStatus> damagedNodes;
  private long underReplicatedCount;
  private long lostCount;
  private long misplacedCount;

  private ReplicaCounter(ReplicaView view) {
    this.view = view;
    damagedNodes = view.listNodesWith(Inventory::missing);
  }

  public static ReplicaHealth countParts(Placements placements, ReplicaView view) {
    ReplicaCounter counter = new ReplicaCounter(view);
    placements.tables().values().forEach(counter::addTable);
    return new ReplicaHealth(
        counter.underReplicatedCount, counter.lostCount, counter.misplacedCount);
  }

  private void addTable(Placements.Table table) {
    PlacementTable groups = table.getGroups();
    long[] blobCounts = table.sumByGroup(_ -> 1);
    for (int group = 0; group < groups.countGroups(); group++) {
      if (!view.isSound(groups.replicaNodeIds()[group])) {
        addParts(view.selectLive(groups.replicaNodeIds()[group]), blobCounts[group]);
      }
    }
    for (ArtifactEntry artifact : table.getArtifacts()) {
      if (!artifact.exceptions().isEmpty() || !damagedNodes.isEmpty()) {
        correctCounts(groups, artifact);
      }
    }
  }

  private void correctCounts(PlacementTable groups, ArtifactEntry artifact) {
    BitSet parts = new BitSet();
    artifact.exceptions().keySet().forEach(parts::set);
    for (NodeStatus node : damagedNodes) {
      for (int part : Objects.requireNonNull(node.inventory()).missing().getParts(artifact.id())) {
        parts.set(part);
      }
    }
    for (int part = parts.nextSetBit(0); part >= 0; part = parts.nextSetBit(part + 1)) {
      // An inventory may be older than the deletion of a part.
      if (!artifact.storesPart(part)) {
        continue;
      }
      if (part < groups.countParts()) {
        addParts(view.selectLive(groups.findReplicaNodeIds(part)), -1);
      }
      addParts(
          view.selectSources(artifact.findReplicaNodeIds(groups, part), artifact.id(), part), 1);
    }
  }

  private void addParts(int[] sourceIds, long partCount) {
    underReplicatedCount += view.isReplicated(sourceIds) ? 0 : partCount;
    lostCount += sourceIds.length == 0 ? partCount : 0;
    misplacedCount += view.sharesZone(sourceIds) ? partCount : 0;
  }
}
