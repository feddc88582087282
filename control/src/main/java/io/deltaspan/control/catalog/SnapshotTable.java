package io.deltaspan.control.catalog;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.model.CommittedStage;
import io.deltaspan.control.model.SnapshotRecord;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The snapshots by name. Each owns the artifacts of its load, its conversion and its current index.
 */
final class SnapshotTable {
  private final ArtifactTable artifacts;
  private final TreeMap<String, SnapshotRecord> snapshots = new TreeMap<>();
  private final Map<Long, String> namesByArtifact = new HashMap<>();
  private long descriptorBytes;

  SnapshotTable(ArtifactTable artifacts) {
    this.artifacts = artifacts;
  }

  Optional<SnapshotRecord> findSnapshot(String name) {
    return Optional.ofNullable(snapshots.get(name));
  }

  SnapshotRecord getSnapshot(String name) {
    return findSnapshot(name)
        .orElseThrow(
            () ->
                new DeltaspanException(
                    ErrorCode.NOT_FOUND, "snapshot " + name + " does not exist"));
  }

  Optional<SnapshotRecord> findByArtifact(long artifactId) {
    return Optional.ofNullable(namesByArtifact.get(artifactId)).map(snapshots::get);
  }

  /**
   * Returns the nearest ancestor of {@code derived} that has an index or, where the chain is
   * broken, the latest snapshot that has one and stores parts of {@code derived}.
   */
  Optional<SnapshotRecord> findIndexedBase(SnapshotRecord derived) {
    Optional<SnapshotRecord> base = findByArtifact(derived.baseId());
    while (base.isPresent() && base.get().index() == null) {
      base = findByArtifact(base.get().baseId());
    }
    return base.or(
        () ->
            artifacts.findArtifact(derived.load().artifactId()).stream()
                .flatMapToLong(ArtifactEntry::streamOriginIds)
                .mapToObj(this::findByArtifact)
                .flatMap(Optional::stream)
                .filter(snapshot -> snapshot.index() != null)
                .max(Comparator.comparingLong(snapshot -> snapshot.load().artifactId())));
  }

  /** Returns the ids of the known ancestors of {@code derived}, the nearest first. */
  List<Long> listAncestorIds(SnapshotRecord derived) {
    Set<Long> ids = new LinkedHashSet<>();
    Optional<SnapshotRecord> base = findByArtifact(derived.baseId());
    while (base.isPresent() && ids.add(base.get().load().artifactId())) {
      base = findByArtifact(base.get().baseId());
    }
    // These remain known where a deletion has broken the chain.
    artifacts.findArtifact(derived.load().artifactId()).stream()
        .flatMapToLong(ArtifactEntry::streamOriginIds)
        .boxed()
        .sorted(Comparator.reverseOrder())
        .forEach(ids::add);
    return List.copyOf(ids);
  }

  /** Returns the snapshots whose name sorts after {@code afterName}, in order. */
  Stream<SnapshotRecord> streamSnapshots(String afterName) {
    return snapshots.tailMap(afterName, false).values().stream();
  }

  List<SnapshotRecord> listSnapshots() {
    return List.copyOf(snapshots.values());
  }

  long getDescriptorBytes() {
    return descriptorBytes;
  }

  void putSnapshot(SnapshotRecord snapshot) {
    descriptorBytes += countBytes(snapshot) - countBytes(snapshots.put(snapshot.name(), snapshot));
    namesByArtifact.put(snapshot.load().artifactId(), snapshot.name());
  }

  void setIndexJob(String name, @Nullable String jobId) {
    SnapshotRecord snapshot = getSnapshot(name);
    putChanged(snapshot, snapshot.user(), snapshot.index(), jobId);
  }

  /** The previous index remains as long as a result or an open stage refers to it. */
  void replaceIndex(String name, CommittedStage index) {
    SnapshotRecord snapshot = getSnapshot(name);
    releaseIndex(snapshot);
    putChanged(snapshot, snapshot.user(), index, snapshot.indexJobId());
  }

  void removeSnapshot(String name) {
    SnapshotRecord snapshot = getSnapshot(name);
    releaseIndex(snapshot);
    artifacts.release(snapshot.load().artifactId());
    if (snapshot.conversion() != null) {
      artifacts.release(snapshot.conversion().artifactId());
    }
    namesByArtifact.remove(snapshot.load().artifactId());
    descriptorBytes -= countBytes(snapshots.remove(name));
  }

  void renameUser(String from, String to) {
    listSnapshots().stream()
        .filter(snapshot -> snapshot.user().equals(from))
        .forEach(snapshot -> putChanged(snapshot, to, snapshot.index(), snapshot.indexJobId()));
  }

  private void releaseIndex(SnapshotRecord snapshot) {
    if (snapshot.index() != null) {
      artifacts.release(snapshot.index().artifactId());
    }
  }

  private void putChanged(
      SnapshotRecord snapshot,
      String user,
      @Nullable CommittedStage index,
      @Nullable String jobId) {
    putSnapshot(
        new SnapshotRecord(
            snapshot.name(),
            user,
            snapshot.createdAtMillis(),
            snapshot.clientTimeMillis(),
            snapshot.load(),
            index,
            jobId,
            snapshot.baseId(),
            snapshot.conversion(),
            snapshot.restored()));
  }

  static long countBytes(@Nullable SnapshotRecord snapshot) {
    return snapshot == null
        ? 0
        : snapshot.load().output().getSizeBytes()
            + (snapshot.index() == null ? 0 : snapshot.index().output().getSizeBytes());
  }
}
