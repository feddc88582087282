package io.deltaspan.control.catalog;

import io.deltaspan.control.model.ArtifactRecord;
import io.deltaspan.storage.PlacementTable;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * A committed artifact. Its size in memory does not depend on its number of parts, except for
 * {@code exceptions}, which the reconciler removes.
 *
 * @param tableId the {@link PlacementTable} of its blobs
 * @param sequence its number in the order of all commits, or 0 if a command of version 1 added it
 * @param blobCount its parts, including the manifest
 * @param sizeBytes of one copy of all blobs
 * @param exceptions the holders of those blobs that are not stored with their group
 * @param references the artifacts that it reads, and that therefore outlive it
 * @param retainCount the references to it beyond that of its first owner
 * @param moveCount the applied moves of version 1, whose commands name this number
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
    int moveCount) {

  public ArtifactEntry {
    exceptions = exceptions.isEmpty() ? Map.of() : exceptions;
  }

  static ArtifactEntry create(
      long id, long tableId, long sequence, int blobCount, boolean hasManifest, long sizeBytes) {
    return new ArtifactEntry(
        id, tableId, sequence, blobCount, hasManifest, sizeBytes, Map.of(), new long[0], 0, 0);
  }

  public int[] findHolderIds(PlacementTable table, int partIndex) {
    return table.findHolderIds(partIndex, exceptions);
  }

  ArtifactRecord toRecord(PlacementTable table) {
    return new ArtifactRecord(
        id, blobCount - (hasManifest ? 1 : 0), hasManifest, table, exceptions);
  }

  /** Keeps those of {@code holderIdsByPart} that differ from {@code table} as its exceptions. */
  ArtifactEntry replaceExceptions(PlacementTable table, Map<Integer, int[]> holderIdsByPart) {
    Map<Integer, int[]> differing = new TreeMap<>(holderIdsByPart);
    differing
        .entrySet()
        .removeIf(
            entry ->
                PlacementTable.hasSameNodes(entry.getValue(), table.findHolderIds(entry.getKey())));
    return copyWith(differing, references, retainCount, moveCount);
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
        newMoveCount);
  }
}
