package io.deltaspan.control.catalog;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.model.CommittedStage;
import io.deltaspan.control.model.SnapshotRecord;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The snapshots by name. Each owns the artifacts of its load and of its current index. */
final class SnapshotTable {
  private final ArtifactTable artifacts;
  private final TreeMap<String, SnapshotRecord> snapshots = new TreeMap<>();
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
    return snapshots.values().stream()
        .filter(snapshot -> snapshot.load().artifactId() == artifactId)
        .findAny();
  }

  /** Returns the index of the latest snapshot that has one and stores parts of {@code derived}. */
  Optional<Long> findBaseIndexId(SnapshotRecord derived) {
    Set<Long> originIds =
        artifacts.findArtifact(derived.load().artifactId()).stream()
            .flatMap(artifact -> artifact.streamOriginIds().boxed())
            .collect(Collectors.toSet());
    return snapshots.values().stream()
        .filter(
            snapshot ->
                snapshot.index() != null && originIds.contains(snapshot.load().artifactId()))
        .max(Comparator.comparingLong(snapshot -> snapshot.load().artifactId()))
        .map(snapshot -> Objects.requireNonNull(snapshot.index()).artifactId());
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
            jobId));
  }

  private static long countBytes(@Nullable SnapshotRecord snapshot) {
    return snapshot == null
        ? 0
        : snapshot.load().output().getSizeBytes()
            + (snapshot.index() == null ? 0 : snapshot.index().output().getSizeBytes());
  }
}
