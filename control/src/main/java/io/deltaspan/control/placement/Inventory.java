package io.deltaspan.control.placement;

import io.deltaspan.control.catalog.ArtifactEntry;
import io.deltaspan.control.catalog.Placements;
import io.deltaspan.storage.PlacementTable;
import io.deltaspan.storage.StoredParts;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/**
 * How the copies on one node differ from the placements.
 *
 * @param missing copies that a placement names and the node lacks
 * @param surplus copies of committed blobs that the node has and no placement names
 */
public record Inventory(BlobSet missing, BlobSet surplus) {
  /**
   * Compares a node's listing with {@code placements}, which must have been read before it. Every
   * copy that they name was then durable before the listing, so an absent one is really lost.
   *
   * @param listing the node's artifacts by ascending id; only the current one is kept in memory
   */
  public static Inventory compareListing(
      Placements placements, int nodeId, Iterator<StoredParts> listing) {
    return compareListing(placements, nodeId, listing, _ -> {});
  }

  /** The same, and passes the listed artifacts that have no placement to {@code unplacedIds}. */
  public static Inventory compareListing(
      Placements placements, int nodeId, Iterator<StoredParts> listing, LongConsumer unplacedIds) {
    Inventory inventory = new Inventory(new BlobSet(), new BlobSet());
    Map<Long, int[]> partsByTable = new HashMap<>();
    StoredParts stored = listing.hasNext() ? listing.next() : null;
    for (ArtifactEntry artifact : placements.artifacts()) {
      int[] storedParts = new int[0];
      while (stored != null && stored.artifactId() <= artifact.id()) {
        if (stored.artifactId() == artifact.id()) {
          storedParts = stored.partIndexes();
        } else {
          unplacedIds.accept(stored.artifactId());
        }
        stored = listing.hasNext() ? listing.next() : null;
      }
      int[] tableParts =
          partsByTable.computeIfAbsent(
              artifact.tableId(), id -> placements.getTable(id).listParts(nodeId));
      inventory.compareArtifact(
          artifact, listExpectedParts(artifact, tableParts, nodeId), storedParts);
    }
    if (stored != null) {
      unplacedIds.accept(stored.artifactId());
      listing.forEachRemaining(parts -> unplacedIds.accept(parts.artifactId()));
    }
    return inventory;
  }

  private static int[] listExpectedParts(ArtifactEntry artifact, int[] tableParts, int nodeId) {
    int[] parts = selectPartsBelow(tableParts, artifact.blobCount());
    if (artifact.origins() != null) {
      parts = Arrays.stream(parts).filter(artifact::storesPart).toArray();
    }
    Map<Integer, int[]> exceptions = artifact.exceptions();
    return exceptions.isEmpty()
        ? parts
        : IntStream.concat(
                Arrays.stream(parts).filter(part -> !exceptions.containsKey(part)),
                exceptions.entrySet().stream()
                    .filter(entry -> PlacementTable.containsNode(entry.getValue(), nodeId))
                    .mapToInt(Map.Entry::getKey))
            .sorted()
            .toArray();
  }

  private void compareArtifact(ArtifactEntry artifact, int[] expected, int[] held) {
    if (!Arrays.equals(expected, held)) {
      missing.addParts(artifact, subtractParts(expected, held));
      surplus.addParts(
          artifact, subtractParts(selectPartsBelow(held, artifact.blobCount()), expected));
    }
  }

  private static int[] selectPartsBelow(int[] parts, int limit) {
    int index = Arrays.binarySearch(parts, limit);
    return Arrays.copyOf(parts, index >= 0 ? index : -1 - index);
  }

  private static int[] subtractParts(int[] parts, int[] removed) {
    return Arrays.stream(parts).filter(part -> Arrays.binarySearch(removed, part) < 0).toArray();
  }
}
