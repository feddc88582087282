package io.deltaspan.control.catalog;

import io.deltaspan.storage.PartPlacement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Artifact ids, placements and tombstones.
 *
 * <p>A node trusts its own copy of a blob, so an id must never name two contents, even in another
 * history: that of an earlier cluster whose blobs were left in the directory, or that of a catalog
 * that lost its latest entries in a failure beyond the fault tolerance. Each Raft term therefore
 * has its own range of ids. Another history can repeat the term, so the first id within the range
 * follows the clock, which advances faster than attempts start.
 *
 * <p>Tombstones are explicit and stored as ranges, of which there are at most as many as live
 * artifacts and terms.
 */
final class ArtifactTable {
  /** The serialized table. */
  record Image(
      long lastId,
      List<StoredArtifact> artifacts,
      Map<Long, Long> tombstoneRanges,
      @Nullable Map<Long, List<Long>> references,
      @Nullable Map<Long, Integer> retainCounts) {}

  /** An artifact whose placement is encoded against that of its base. */
  record StoredArtifact(long id, long baseId, long version, byte[] placement) {}

  private static final long IDS_PER_TERM = 1_000_000_000L;

  private final TreeMap<Long, ArtifactEntry> artifacts = new TreeMap<>();

  /** Maps the first id of each range of tombstones to its last id. */
  private final TreeMap<Long, Long> tombstoneRanges = new TreeMap<>();

  private final Map<Long, List<Long>> references = new TreeMap<>();

  /** The references to each artifact beyond that of its first owner. */
  private final Map<Long, Integer> retainCounts = new TreeMap<>();

  private long lastId;

  long allocateId(long term, long nowMillis) {
    if (lastId < term * IDS_PER_TERM) {
      lastId = term * IDS_PER_TERM + Math.floorMod(nowMillis, IDS_PER_TERM / 2);
    }
    return ++lastId;
  }

  Optional<ArtifactEntry> findArtifact(long id) {
    return Optional.ofNullable(artifacts.get(id));
  }

  /** Returns the parts of artifact {@code id}, or none if it does not exist. */
  List<PartPlacement> getParts(long id) {
    return findArtifact(id).map(ArtifactEntry::parts).orElse(List.of());
  }

  List<ArtifactEntry> listArtifacts() {
    return List.copyOf(artifacts.values());
  }

  void addArtifact(ArtifactEntry artifact) {
    artifacts.put(artifact.id(), artifact);
  }

  int countArtifacts() {
    return artifacts.size();
  }

  List<Long> getReferences(long id) {
    return references.getOrDefault(id, List.of());
  }

  /** Keeps artifact {@code toId} as long as artifact {@code fromId} exists. */
  void addReference(long fromId, long toId) {
    retain(toId);
    references.put(fromId, Stream.concat(getReferences(fromId).stream(), Stream.of(toId)).toList());
  }

  void retain(long id) {
    retainCounts.merge(id, 1, Integer::sum);
  }

  /** Removes one reference; without any, the artifact is deleted and releases what it refers to. */
  void release(long id) {
    if (retainCounts.containsKey(id)) {
      retainCounts.compute(id, (_, count) -> count == null || count == 1 ? null : count - 1);
    } else {
      addTombstone(id);
      getReferences(id).forEach(this::release);
      references.remove(id);
    }
  }

  void moveParts(Command.Move move) {
    ArtifactEntry artifact = artifacts.get(move.artifactId());
    if (artifact != null && artifact.version() == move.expectedVersion()) {
      List<PartPlacement> parts = new ArrayList<>(artifact.parts());
      move.parts().forEach(part -> parts.set(part.partIndex(), part));
      addArtifact(
          new ArtifactEntry(
              artifact.id(), artifact.baseId(), artifact.version() + 1, List.copyOf(parts)));
    }
  }

  /** Deletes an artifact or aborts an intent. */
  void addTombstone(long id) {
    if (hasTombstone(id)) {
      return;
    }
    artifacts.remove(id);
    Map.Entry<Long, Long> previous = tombstoneRanges.floorEntry(id);
    long firstId = previous != null && previous.getValue() == id - 1 ? previous.getKey() : id;
    tombstoneRanges.put(firstId, Objects.requireNonNullElse(tombstoneRanges.remove(id + 1), id));
  }

  boolean hasTombstone(long id) {
    Map.Entry<Long, Long> range = tombstoneRanges.floorEntry(id);
    return range != null && id <= range.getValue();
  }

  long countTombstones() {
    return tombstoneRanges.entrySet().stream()
        .mapToLong(range -> range.getValue() - range.getKey() + 1)
        .sum();
  }

  Image saveImage() {
    List<StoredArtifact> stored = new ArrayList<>();
    for (ArtifactEntry artifact : artifacts.values()) {
      byte[] placement = PlacementCodec.encode(artifact.parts(), getParts(artifact.baseId()));
      stored.add(
          new StoredArtifact(artifact.id(), artifact.baseId(), artifact.version(), placement));
    }
    return new Image(
        lastId,
        stored,
        new TreeMap<>(tombstoneRanges),
        new TreeMap<>(references),
        new TreeMap<>(retainCounts));
  }

  void restoreImage(Image image) {
    lastId = image.lastId();
    references.putAll(Objects.requireNonNullElse(image.references(), Map.of()));
    retainCounts.putAll(Objects.requireNonNullElse(image.retainCounts(), Map.of()));
    tombstoneRanges.putAll(image.tombstoneRanges());
    // A base has a lower id than its dependents, so it is restored before them.
    for (StoredArtifact stored : image.artifacts()) {
      List<PartPlacement> parts =
          PlacementCodec.decode(stored.placement(), getParts(stored.baseId()));
      addArtifact(new ArtifactEntry(stored.id(), stored.baseId(), stored.version(), parts));
    }
  }
}
