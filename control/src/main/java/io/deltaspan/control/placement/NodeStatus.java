package io.deltaspan.control.placement;

import io.deltaspan.storage.PlacementTable;
import io.deltaspan.storage.StorageNode;
import org.jspecify.annotations.Nullable;

/**
 * What the leader knows about a node's storage.
 *
 * @param active whether it may receive copies; a draining node may not
 * @param overdue whether it has been down for the replacement delay
 * @param excluded whether it has a fault, so that copies to it wait
 * @param storedBytes as the node has measured them
 * @param failureCount its latest consecutive failures to make copies
 * @param inventory null unless it is live and has listed its copies since it last could lose one
 */
public record NodeStatus(
    StorageNode node,
    boolean live,
    boolean active,
    boolean overdue,
    boolean excluded,
    long storedBytes,
    long usableBytes,
    int failureCount,
    @Nullable Inventory inventory) {

  int getId() {
    return node.id();
  }

  /** Returns this node as if it were live and had all its copies. */
  NodeStatus assumeIntact() {
    Inventory intact = new Inventory(new BlobSet(), new BlobSet());
    return new NodeStatus(
        node, true, active, overdue, excluded, storedBytes, usableBytes, failureCount, intact);
  }

  public boolean isWritable() {
    return inventory != null && active && !excluded && usableBytes > 0;
  }

  /** Returns whether the node, which the blob's placement names, is known to lack the blob. */
  boolean isMissing(long artifactId, int partIndex) {
    return inventory != null && inventory.missing().containsBlob(artifactId, partIndex);
  }

  boolean hasMissingCopy(PlacementTable table, int group) {
    return inventory != null && inventory.missing().intersectsGroup(table, group);
  }

  boolean hasSurplusCopy(PlacementTable table, int group) {
    return inventory != null && inventory.surplus().intersectsGroup(table, group);
  }
}
