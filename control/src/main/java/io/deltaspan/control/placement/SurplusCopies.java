package io.deltaspan.control.placement;

import io.deltaspan.control.catalog.Placements;
import io.deltaspan.storage.BlobId;
import io.deltaspan.storage.PlacementTable;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** Decides which of a node's surplus copies may be deleted. */
public final class SurplusCopies {
  private SurplusCopies() {}

  /**
   * Streams, lazily, the surplus copies of {@code node} for which all of this holds now: neither
   * the blob's placement nor its group names the node, the group is not in {@code movingGroups},
   * and all copies that the placement names are verified. Copies of deleted parts are included too.
   */
  public static Stream<BlobId> streamRedundant(
      Placements placements, ReplicaView view, NodeStatus node, Set<Move.Group> movingGroups) {
    BlobSet surplus = Objects.requireNonNull(node.inventory()).surplus();
    return placements.artifacts().stream()
        .mapMulti(
            (artifact, blobIds) -> {
              for (int part : surplus.getParts(artifact.id())) {
                PlacementTable table = placements.getGroups(artifact.tableId());
                int[] namedIds = artifact.findReplicaNodeIds(table, part);
                if (!artifact.storesPart(part)
                    || (!PlacementTable.containsNode(namedIds, node.getId())
                        && !PlacementTable.containsNode(
                            table.findReplicaNodeIds(part), node.getId())
                        && !movingGroups.contains(new Move.Group(table.id(), table.findGroup(part)))
                        && view.isReplicated(view.selectSources(namedIds, artifact.id(), part)))) {
                  blobIds.accept(new BlobId(artifact.id(), part));
                }
              }
            });
  }
}
