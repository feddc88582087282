package io.deltaspan.control.leader;

import io.deltaspan.control.catalog.ArtifactEntry;
import io.deltaspan.storage.BlobId;
import io.deltaspan.storage.PartPlacement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Which copies exist at one moment.
 *
 * @param inventories the current inventories, which only live nodes have
 */
record ReplicaView(Map<Integer, Member> members, Map<Integer, Inventories.Inventory> inventories) {
  /** Returns whether every live node has a current inventory. */
  boolean isComplete() {
    return inventories.size() == members.values().stream().filter(Member::live).count();
  }

  /** Returns whether the node, which the blob's placement names, is known to lack the blob. */
  boolean isMissing(int nodeId, BlobId blobId) {
    Inventories.Inventory inventory = inventories.get(nodeId);
    return inventory != null && inventory.missing().contains(blobId);
  }

  /** Returns the nodes of {@code part} that are live and have listed their copy. */
  List<Member> getVerifiedHolders(long artifactId, PartPlacement part) {
    BlobId blobId = new BlobId(artifactId, part.partIndex());
    List<Member> holders = new ArrayList<>(part.nodeIds().length);
    for (int nodeId : part.nodeIds()) {
      Member member = members.get(nodeId);
      if (member != null && inventories.containsKey(nodeId) && !isMissing(nodeId, blobId)) {
        holders.add(member);
      }
    }
    return holders;
  }

  boolean isReplicated(long artifactId, PartPlacement part, int replicaCount) {
    // A status request runs this for every part, so it avoids streams.
    List<String> machines = new ArrayList<>(replicaCount);
    for (Member holder : getVerifiedHolders(artifactId, part)) {
      if (!machines.contains(holder.entry().getMachine())) {
        machines.add(holder.entry().getMachine());
      }
    }
    return machines.size() >= replicaCount;
  }

  long countUnderReplicated(List<ArtifactEntry> artifacts, int replicaCount) {
    return artifacts.stream()
        .mapToLong(
            artifact ->
                artifact.parts().stream()
                    .filter(part -> !isReplicated(artifact.id(), part, replicaCount))
                    .count())
        .sum();
  }
}
