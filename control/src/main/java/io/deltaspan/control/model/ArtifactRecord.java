package io.deltaspan.control.model;

import io.deltaspan.storage.BlobId;
import io.deltaspan.storage.PartOrigins;
import io.deltaspan.storage.PlacementTable;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An immutable set of blobs and their current replicas.
 *
 * @param partCount the parts with content. A manifest is stored after them, if there is one
 * @param exceptions the replica nodes of those parts that are not stored with their group
 * @param origins null if the artifact stores all its parts
 */
public record ArtifactRecord(
    long artifactId,
    int partCount,
    boolean hasManifest,
    PlacementTable table,
    Map<Integer, int[]> exceptions,
    @Nullable PartOrigins origins) {

  /** Returns the blob with the part's content, which may be shared with another artifact. */
  public BlobId resolveBlob(int partIndex) {
    return new BlobId(origins == null ? artifactId : origins.findArtifactId(partIndex), partIndex);
  }

  public int[] findReplicaNodeIds(int partIndex) {
    return table.findReplicaNodeIds(partIndex, exceptions);
  }

  public ArtifactRecord replaceTable(PlacementTable newTable) {
    return new ArtifactRecord(artifactId, partCount, hasManifest, newTable, exceptions, origins);
  }
}
