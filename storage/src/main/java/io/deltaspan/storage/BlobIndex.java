package io.deltaspan.storage;

import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A sorted set of blob ids, in about 64 bytes per artifact and 4 per blob. Thread-safe. */
final class BlobIndex {
  private static final int[] NO_PARTS = {};

  /** The arrays are ascending, and are replaced rather than changed. */
  private final Long2ObjectSortedMap<int[]> partsByArtifact = new Long2ObjectAVLTreeMap<>();

  synchronized boolean containsBlob(BlobId id) {
    return Arrays.binarySearch(getParts(id.artifactId()), id.partIndex()) >= 0;
  }

  synchronized void addBlob(BlobId id) {
    int[] parts = getParts(id.artifactId());
    int index = -1 - Arrays.binarySearch(parts, id.partIndex());
    if (index >= 0) {
      int[] changed = Arrays.copyOf(parts, parts.length + 1);
      System.arraycopy(parts, index, changed, index + 1, parts.length - index);
      changed[index] = id.partIndex();
      partsByArtifact.put(id.artifactId(), changed);
    }
  }

  /** Returns whether the set contained {@code id}. */
  synchronized boolean removeBlob(BlobId id) {
    int[] parts = getParts(id.artifactId());
    int index = Arrays.binarySearch(parts, id.partIndex());
    if (index >= 0 && parts.length == 1) {
      partsByArtifact.remove(id.artifactId());
    } else if (index >= 0) {
      int[] changed = Arrays.copyOf(parts, parts.length - 1);
      System.arraycopy(parts, index + 1, changed, index, changed.length - index);
      partsByArtifact.put(id.artifactId(), changed);
    }
    return index >= 0;
  }

  /** Returns the first artifact with an id of at least {@code firstId}, if there is one. */
  synchronized @Nullable StoredParts findArtifact(long firstId) {
    Long2ObjectSortedMap<int[]> tail = partsByArtifact.tailMap(firstId);
    return tail.isEmpty()
        ? null
        : new StoredParts(tail.firstLongKey(), getParts(tail.firstLongKey()));
  }

  /** Streams the artifacts from {@code firstId} on, lazily and without holding a lock. */
  Stream<StoredParts> streamArtifacts(long firstId) {
    return Stream.iterate(
        findArtifact(firstId), Objects::nonNull, parts -> findArtifact(parts.artifactId() + 1));
  }

  /** Iterates over the blobs of the artifacts from {@code firstId} to {@code lastId}, lazily. */
  Iterable<BlobId> iterateBlobs(long firstId, long lastId) {
    return () ->
        streamArtifacts(firstId)
            .takeWhile(parts -> parts.artifactId() <= lastId)
            .flatMap(StoredParts::streamBlobIds)
            .iterator();
  }

  Iterable<BlobId> iterateBlobs() {
    return iterateBlobs(0, Long.MAX_VALUE);
  }

  private int[] getParts(long artifactId) {
    return partsByArtifact.getOrDefault(artifactId, NO_PARTS);
  }
}
