package io.deltaspan.control.catalog;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import io.deltaspan.storage.PartOrigins;
import io.deltaspan.storage.PlacementTable;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.LongUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A committed artifact. Its size in memory does not depend on its number of parts, except for
 * {@code exceptions}, which the reconciler removes, and {@code origins}, which only derived
 * snapshots, their indexes and deleted bases have.
 *
 * @param tableId the {@link PlacementTable} of its blobs
 * @param sequence its number in the order of all commits, or 0 if a command of version 1 added it
 * @param blobCount its parts, including the manifest
 * @param sizeBytes of one copy of all blobs
 * @param exceptions the replica nodes of those blobs that are not stored with their group
 * @param references the artifacts that it reads, and that therefore outlive it
 * @param retainCount the references to it beyond that of its first owner, or -1 once it is deleted
 *     and only stores parts that other artifacts share
 * @param moveCount the applied moves of version 1, whose commands name this number
 * @param origins null if it stores all its parts
 * @param layerIds the artifacts of the layers from 1 on, with 0 for an absent one. They outlive it,
 *     like its references. Null if it has a single layer, or is a further layer itself
 */
public record ArtifactEntry(
    long id,
    long tableId,
    long sequence,
    int blobCount,
    boolean hasManifest,
    long sizeBytes,
    Map<Integer, int[]> exceptions,
    long[] references,
    int retainCount,
    int moveCount,
    @Nullable PartOrigins origins,
    @JsonInclude(JsonInclude.Include.NON_NULL) long @Nullable [] layerIds) {

  public ArtifactEntry {
    exceptions = exceptions.isEmpty() ? Map.of() : exceptions;
  }

  static ArtifactEntry create(
      long id, long tableId, long sequence, int blobCount, boolean hasManifest, long sizeBytes) {
    return new ArtifactEntry(
        id,
        tableId,
        sequence,
        blobCount,
        hasManifest,
        sizeBytes,
        Map.of(),
        new long[0],
        0,
        0,
        null,
        null);
  }

  /** Returns whether the part is a blob of this artifact, and is neither shared nor deleted. */
  public boolean storesPart(int partIndex) {
    return findOriginId(partIndex) == id;
  }

  public int countStoredBlobs() {
    return origins == null ? blobCount : origins.findParts(id).cardinality();
  }

  @JsonIgnore
  public boolean isDeleted() {
    return retainCount < 0;
  }

  /** Returns the other artifacts whose blobs this one shares. */
  public LongStream streamOriginIds() {
    return origins == null
        ? LongStream.empty()
        : Arrays.stream(origins.artifactIds())
            .filter(each -> each != id && each != PartOrigins.DELETED)
            .distinct();
  }

  /** Returns the artifacts of the further layers that are present. */
  public LongStream streamLayerIds() {
    return layerIds == null
        ? LongStream.empty()
        : Arrays.stream(layerIds).filter(each -> each != 0);
  }

  ArtifactEntry replaceSources(@Nullable PartOrigins newOrigins, long @Nullable [] newLayerIds) {
    return new ArtifactEntry(
        id,
        tableId,
        sequence,
        blobCount,
        hasManifest,
        sizeBytes,
        exceptions,
        references,
        retainCount,
        moveCount,
        newOrigins,
        newLayerIds);
  }

  /** Returns the deleted artifact, which keeps its manifest and {@code sharedParts}. */
  ArtifactEntry keepOnly(BitSet sharedParts) {
    IntPredicate isKept = part -> sharedParts.get(part) || (hasManifest && part == blobCount - 1);
    PartOrigins kept =
        PartOrigins.collectRuns(blobCount, part -> isKept.test(part) ? id : PartOrigins.DELETED);
    Map<Integer, int[]> keptExceptions = new TreeMap<>(exceptions);
    keptExceptions.keySet().removeIf(part -> !isKept.test(part));
    // The catalog does not know the sizes of parts, so the remaining size is an estimate.
    long keptBytes = sizeBytes / countStoredBlobs() * kept.findParts(id).cardinality();
    return new ArtifactEntry(
        id,
        tableId,
        sequence,
        blobCount,
        hasManifest,
        keptBytes,
        keptExceptions,
        new long[0],
        -1,
        moveCount,
        kept,
        null);
  }

  public int[] findReplicaNodeIds(PlacementTable table, int partIndex) {
    return table.findReplicaNodeIds(partIndex, exceptions);
  }

  /** Returns the number of parts without the manifest. */
  public int countParts() {
    return blobCount - (hasManifest ? 1 : 0);
  }

  public long findOriginId(int partIndex) {
    return origins == null ? id : origins.findArtifactId(partIndex);
  }

  /**
   * Keeps those of {@code replicaNodeIdsByPart} that differ from {@code table} as its exceptions.
   */
  ArtifactEntry replaceExceptions(PlacementTable table, Map<Integer, int[]> replicaNodeIdsByPart) {
    Map<Integer, int[]> differing = new TreeMap<>(replicaNodeIdsByPart);
    differing
        .entrySet()
        .removeIf(
            entry ->
                !storesPart(entry.getKey())
                    || PlacementTable.hasSameNodes(
                        entry.getValue(), table.findReplicaNodeIds(entry.getKey())));
    return copyWith(differing, references, retainCount, moveCount);
  }

  /** Returns this artifact with other ids for itself and for those that it names. */
  public ArtifactEntry mapIds(LongUnaryOperator mapping) {
    UnaryOperator<long[]> mapAll = ids -> Arrays.stream(ids).map(mapping).toArray();
    return new ArtifactEntry(
        mapping.applyAsLong(id),
        tableId,
        sequence,
        blobCount,
        hasManifest,
        sizeBytes,
        exceptions,
        mapAll.apply(references),
        retainCount,
        moveCount,
        origins == null
            ? null
            : new PartOrigins(origins.partEnds(), mapAll.apply(origins.artifactIds())),
        layerIds == null ? null : mapAll.apply(layerIds));
  }

  /** Returns this artifact without the nodes and the owners that it has in this cluster. */
  ArtifactEntry removePlacement() {
    return copyWith(Map.of(), references, Math.min(0, retainCount), 0);
  }

  ArtifactEntry addReference(long artifactId) {
    long[] extended =
        LongStream.concat(Arrays.stream(references), LongStream.of(artifactId)).toArray();
    return copyWith(exceptions, extended, retainCount, moveCount);
  }

  ArtifactEntry addRetainCount(int change) {
    return copyWith(exceptions, references, retainCount + change, moveCount);
  }

  ArtifactEntry replaceMoveCount(int count) {
    return copyWith(exceptions, references, retainCount, count);
  }

  private ArtifactEntry copyWith(
      Map<Integer, int[]> newExceptions,
      long[] newReferences,
      int newRetainCount,
      int newMoveCount) {
    return new ArtifactEntry(
        id,
        tableId,
        sequence,
        blobCount,
        hasManifest,
        sizeBytes,
        newExceptions,
        newReferences,
        newRetainCount,
        newMoveCount,
        origins,
        layerIds);
  }
}
