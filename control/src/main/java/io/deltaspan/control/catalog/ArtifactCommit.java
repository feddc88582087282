package io.deltaspan.control.catalog;

import io.deltaspan.common.PartId;
import io.deltaspan.storage.PartOrigins;
import io.deltaspan.storage.PartPlacement;
import io.deltaspan.storage.PlacementTable;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Where the blobs of a new artifact were written, as a command states it. Blobs beyond the table
 * extend it, so the first artifact of a table creates it.
 *
 * @param tableVersion the version of the table from which {@code exceptions} differ
 * @param blobCount the parts, including the manifest
 * @param sizeBytes of one copy of all blobs
 * @param exceptions the replica nodes of those blobs that differ from their group's or have no
 *     group
 * @param maxGroupParts how many consecutive parts with equal replica nodes may form one new group
 * @param origins null if all parts were written; else 0 stands for the new artifact
 */
public record ArtifactCommit(
    long tableId,
    long tableVersion,
    int blobCount,
    boolean hasManifest,
    long sizeBytes,
    Map<Integer, int[]> exceptions,
    int maxGroupParts,
    @Nullable PartOrigins origins) {
  /** The origin of a part that a sparse layer lacks. */
  public static final long ABSENT = -1;

  /** Groups are the unit of balancing, so a node should hold at least about this many. */
  private static final int MIN_GROUPS_PER_NODE = 32;

  /** Describes an artifact that shares no part; {@code blobs} are ordered by part index. */
  public static ArtifactCommit describeBlobs(
      PlacementTable table, List<PartPlacement> blobs, boolean hasManifest) {
    return describeLayer(table, blobs, blobs.size(), hasManifest, _ -> 0);
  }

  /** Describes the {@code written} blobs relative to {@code table}, and the origins of the rest. */
  public static ArtifactCommit describeLayer(
      PlacementTable table,
      List<PartPlacement> written,
      int blobCount,
      boolean hasManifest,
      IntToLongFunction originOfPart) {
    Map<Integer, int[]> exceptions = new TreeMap<>();
    BitSet writtenParts = new BitSet();
    for (PartPlacement blob : written) {
      int index = PartId.getIndex(blob.partId());
      writtenParts.set(index);
      if (!PlacementTable.hasSameNodes(blob.nodeIds(), table.findReplicaNodeIds(index))) {
        exceptions.put(index, blob.nodeIds());
      }
    }
    long nodeCount =
        written.stream().flatMapToInt(blob -> Arrays.stream(blob.nodeIds())).distinct().count();
    return new ArtifactCommit(
        blobCount == 0 ? PlacementTable.NO_ID : table.id(),
        table.version(),
        blobCount,
        hasManifest,
        written.stream().mapToLong(PartPlacement::sizeBytes).sum(),
        exceptions,
        (int) Math.max(1, written.size() / Math.max(1, MIN_GROUPS_PER_NODE * nodeCount)),
        written.size() == blobCount
            ? null
            : PartOrigins.collectRuns(
                blobCount, part -> writtenParts.get(part) ? 0 : originOfPart.applyAsLong(part)));
  }

  /** Returns this commit with replica nodes for the groups of absent parts beyond {@code table}. */
  public ArtifactCommit placeAbsentParts(PlacementTable table, IntFunction<int[]> nodeIdsOfPart) {
    Map<Integer, int[]> placed = new TreeMap<>(exceptions);
    IntStream.range(table.countParts(), blobCount)
        .filter(part -> findOriginId(part) == ABSENT)
        .forEach(part -> placed.put(part, nodeIdsOfPart.apply(part)));
    return new ArtifactCommit(
        tableId, tableVersion, blobCount, hasManifest, sizeBytes, placed, maxGroupParts, origins);
  }

  /** Returns the artifact that already stores the part, or 0 if the part was written. */
  long findOriginId(int partIndex) {
    return origins == null ? 0 : origins.findArtifactId(partIndex);
  }

  /** Returns this commit with the origins of {@code base} for the parts that name it. */
  ArtifactCommit flattenOrigins(ArtifactEntry base) {
    if (origins == null || base.origins() == null) {
      return this;
    }
    PartOrigins flat =
        PartOrigins.collectRuns(
            blobCount,
            part ->
                findOriginId(part) == base.id() && part < base.countParts()
                    ? base.findOriginId(part)
                    : findOriginId(part));
    return new ArtifactCommit(
        tableId, tableVersion, blobCount, hasManifest, sizeBytes, exceptions, maxGroupParts, flat);
  }

  /** Returns {@code table} with groups for those blobs that have none. */
  public PlacementTable extendTable(PlacementTable table) {

    return table.appendGroups(
        blobCount, part -> Objects.requireNonNull(exceptions.get(part)), maxGroupParts);
  }
}
