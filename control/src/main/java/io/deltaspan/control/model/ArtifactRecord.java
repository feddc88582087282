package io.deltaspan.control.model;

import io.deltaspan.storage.PlacementTable;
import java.util.Map;

/**
 * An immutable set of blobs and their current replicas.
 *
 * @param partCount the parts with content. A manifest is stored after them, if there is one
 * @param exceptions the holders of those parts that are not stored with their group
 */
public record ArtifactRecord(
    long artifactId,
    int partCount,
    boolean hasManifest,
    PlacementTable table,
    Map<Integer, int[]> exceptions) {

  public int[] findHolderIds(int partIndex) {
    return table.findHolderIds(partIndex, exceptions);
  }

  public ArtifactRecord replaceTable(PlacementTable newTable) {
    return new ArtifactRecord(artifactId, partCount, hasManifest, newTable, exceptions);
  }
}
