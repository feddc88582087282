package io.deltaspan.query.artifact;

import io.deltaspan.storage.BlobId;
import io.deltaspan.storage.StorageNode;
import java.util.List;

/** Knows where the copies of a part are, given its artifact and its part id. */
@FunctionalInterface
public interface ReplicaLocator {
  /**
   * Returns the replica nodes, live ones first; {@code refresh} asks not to use cached placements.
   */
  List<StorageNode> findReplicaNodes(BlobId id, boolean refresh);

  default boolean hasLayer(long artifactId, int layer) {
    return layer == 0;
  }

  /** Returns the blob that has the content of a part, which another artifact may store. */
  default BlobId resolveBlob(BlobId part) {
    return part;
  }
}
