package io.deltaspan.control.catalog;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.model.CommittedStage;
import io.deltaspan.control.model.JobState;
import io.deltaspan.control.model.JobStatus;
import io.deltaspan.control.model.SnapshotRecord;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Snapshots, their complete jobs, and the artifacts of both, without nodes. It is a stored format,
 * of backups too.
 *
 * @param artifacts by ascending id. One that counts as deleted only stores parts of the others
 */
public record CatalogContents(
    List<SnapshotRecord> snapshots, List<JobEntry> jobs, List<ArtifactEntry> artifacts) {
  static CatalogContents concatenate(Collection<CatalogContents> pages) {
    return new CatalogContents(
        pages.stream().flatMap(page -> page.snapshots.stream()).toList(),
        pages.stream().flatMap(page -> page.jobs.stream()).toList(),
        pages.stream().flatMap(page -> page.artifacts.stream()).toList());
  }

  /**
   * Returns the snapshots {@code names}, or all if it is empty, with their jobs and artifacts.
   *
   * @param owner names these contents in the error for a missing snapshot
   */
  public CatalogContents selectSnapshots(List<String> names, String owner) {
    Map<String, SnapshotRecord> selected = new TreeMap<>();
    snapshots.forEach(snapshot -> selected.put(snapshot.name(), snapshot));
    for (String name : names) {
      if (!selected.containsKey(name)) {
        throw new DeltaspanException(ErrorCode.NOT_FOUND, owner + " has no snapshot " + name);
      }
    }
    if (!names.isEmpty()) {
      selected.keySet().retainAll(Set.copyOf(names));
    }
    Map<String, JobEntry> loads = new HashMap<>();
    List<JobEntry> selectedJobs = new ArrayList<>();
    for (JobEntry entry : jobs) {
      JobStatus job = entry.status();
      SnapshotRecord snapshot = selected.get(job.snapshotName());
      if (snapshot == null || job.state() != JobState.COMPLETE) {
        continue;
      }
      if (job.kind().createsSnapshot()) {
        if (job.finishedAtMillis() == snapshot.createdAtMillis()) {
          loads.put(snapshot.name(), entry);
        }
      } else if ((job.kind().storesResult() || job.kind().buildsIndex())
          && job.snapshotArtifactId() == snapshot.load().artifactId()) {
        selectedJobs.add(entry);
      }
    }
    selectedJobs.addAll(loads.values());
    selectedJobs.sort(Comparator.comparingLong(entry -> entry.status().jobNumber()));
    CatalogContents owners =
        new CatalogContents(List.copyOf(selected.values()), selectedJobs, List.of());
    return new CatalogContents(
        owners.snapshots, selectedJobs, selectArtifacts(owners.listOwnedIds()));
  }

  CatalogContents mapRecords(
      UnaryOperator<SnapshotRecord> snapshotMapper, UnaryOperator<JobStatus> jobMapper) {
    return new CatalogContents(
        snapshots.stream().map(snapshotMapper).toList(),
        jobs.stream()
            .map(
                job ->
                    new JobEntry(
                        jobMapper.apply(job.status()),
                        job.keyDigest(),
                        job.details(),
                        job.detailsId(),
                        job.stage(),
                        job.stepAttemptCount(),
                        job.waits(),
                        job.backoff()))
            .toList(),
        artifacts);
  }

  public Stream<Long> streamSnapshotArtifactIds() {
    return snapshots.stream()
        .flatMap(each -> Stream.of(each.load(), each.index(), each.conversion()))
        .filter(Objects::nonNull)
        .map(CommittedStage::artifactId);
  }

  /** Returns the artifacts that the snapshots and the jobs own directly. */
  List<Long> listOwnedIds() {

    Stream<Long> jobIds =
        jobs.stream()
            .flatMap(
                job ->
                    job.detailsId() != 0
                        ? Stream.of(job.detailsId())
                        : job.listResultIds().stream());
    return Stream.concat(streamSnapshotArtifactIds(), jobIds).toList();
  }

  private List<ArtifactEntry> selectArtifacts(List<Long> ownedIds) {
    Map<Long, ArtifactEntry> all = indexArtifacts();
    Map<Long, ArtifactEntry> selected = new TreeMap<>();
    Map<Long, BitSet> sharedParts = new HashMap<>();
    for (Deque<Long> ids = new ArrayDeque<>(ownedIds); !ids.isEmpty(); ) {
      ArtifactEntry artifact = Objects.requireNonNull(all.get(ids.pop()));
      if (selected.put(artifact.id(), artifact.removePlacement()) == null) {
        LongStream.concat(Arrays.stream(artifact.references()), artifact.streamLayerIds())
            .forEach(ids::add);
        artifact
            .streamOriginIds()
            .forEach(
                id ->
                    sharedParts
                        .computeIfAbsent(id, _ -> new BitSet())
                        .or(Objects.requireNonNull(artifact.origins()).findParts(id)));
      }
    }
    sharedParts.forEach(
        (id, parts) ->
            selected.computeIfAbsent(
                id, _ -> Objects.requireNonNull(all.get(id)).keepOnly(parts).removePlacement()));
    return List.copyOf(selected.values());
  }

  public Map<Long, ArtifactEntry> indexArtifacts() {
    return artifacts.stream().collect(Collectors.toMap(ArtifactEntry::id, artifact -> artifact));
  }
}
