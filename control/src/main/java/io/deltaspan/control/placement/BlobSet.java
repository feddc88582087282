package io.deltaspan.control.placement;

import io.deltaspan.control.catalog.ArtifactEntry;
import io.deltaspan.storage.PlacementTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * A set of committed blobs, in about 24 bytes per artifact: the artifacts of a table usually have
 * equal part indexes here, and share one array of them. Only {@link Inventory} changes it.
 */
public final class BlobSet {
  private static final int[] NO_PARTS = {};

  private final Long2ObjectMap<int[]> partsByArtifact = new Long2ObjectOpenHashMap<>(0);
  private final Map<IntList, int[]> distinctParts = new HashMap<>();
  private final Map<Long, BitSet> partsByTable = new HashMap<>();

  /** Adds the ascending {@code partIndexes} of an artifact that the set does not contain yet. */
  void addParts(ArtifactEntry artifact, int[] partIndexes) {
    if (partIndexes.length > 0) {
      partsByArtifact.put(
          artifact.id(),
          distinctParts.computeIfAbsent(IntArrayList.wrap(partIndexes), _ -> partIndexes));
      BitSet tableParts = partsByTable.computeIfAbsent(artifact.tableId(), _ -> new BitSet());
      for (int partIndex : partIndexes) {
        tableParts.set(partIndex);
      }
    }
  }

  public boolean isEmpty() {
    return partsByArtifact.isEmpty();
  }

  int[] getParts(long artifactId) {
    return partsByArtifact.getOrDefault(artifactId, NO_PARTS);
  }

  boolean containsBlob(long artifactId, int partIndex) {
    return Arrays.binarySearch(getParts(artifactId), partIndex) >= 0;
  }

  /** Returns whether the set has a blob of the group, of whichever artifact. */
  boolean intersectsGroup(PlacementTable table, int group) {
    BitSet parts = isEmpty() ? null : partsByTable.get(table.id());
    int partIndex = parts == null ? -1 : parts.nextSetBit(table.findFirstPart(group));
    return partIndex >= 0 && partIndex < table.partEnds()[group];
  }
}
