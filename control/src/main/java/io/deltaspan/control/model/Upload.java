package io.deltaspan.control.model;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.storage.StorageNode;
import java.util.List;

/**
 * An uploaded chunk: an artifact without a manifest, in parts of {@link #PART_BYTES}.
 *
 * @param artifactId 0 if no upload has returned {@code chunkId} with the size that the client names
 * @param sizeBytes as it is stored
 * @param nodeIds the nodes that received its parts, according to the client
 */
public record Upload(String chunkId, long artifactId, int sizeBytes, List<Integer> nodeIds) {
  /** A stored format: the artifact of an unfinished job outlives a restart. */
  public static final int PART_BYTES = 2 << 20;

  /** Opens an upload whose copies may all be on other nodes than its receiver. */
  public static final int ANY_NODE_ID = -1;

  /** A leased artifact id, and the nodes for its parts; none if the asking node may not upload. */
  public record Grant(
      long artifactId, List<StorageNode> replicaNodes, List<StorageNode> spareNodes) {}

  /** An empty chunk has one part. */
  public static int countParts(int sizeBytes) {
    return Math.max(1, Math.ceilDiv(sizeBytes, PART_BYTES));
  }

  public DeltaspanException createLostError() {
    return new DeltaspanException(
        ErrorCode.INPUT_LOST,
        "no live node has the uploaded chunk %s; upload the file again".formatted(chunkId));
  }
}
