package io.deltaspan.control.catalog;

import io.deltaspan.control.model.JobStatus;
import io.deltaspan.control.model.SnapshotRecord;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The contents that each unfinished job copies from the catalog to a backup, which it keeps from
 * being deleted, or from a backup to the catalog, which its last commit adds at once.
 */
final class BackupTable {
  /** The serialized table. That of 0.3.0 has no {@code backupIdsByJob}. */
  record Image(
      Map<String, CatalogContents> capturedByJob,
      Map<String, Map<Integer, CatalogContents>> pagesByJob,
      @Nullable Map<String, String> backupIdsByJob) {}

  private final ArtifactTable artifacts;
  private final SnapshotTable snapshots;
  private final JobIndex jobs;
  private final Map<String, CatalogContents> capturedByJob = new TreeMap<>();
  private final Map<String, String> backupIdsByJob = new TreeMap<>();
  private final Map<String, Map<Integer, CatalogContents>> pagesByJob = new TreeMap<>();

  BackupTable(ArtifactTable artifacts, SnapshotTable snapshots, JobIndex jobs) {
    this.artifacts = artifacts;
    this.snapshots = snapshots;
    this.jobs = jobs;
  }

  void captureContents(Command.CaptureContents command) {
    if (jobs.isUnfinished(command.jobId()) && !capturedByJob.containsKey(command.jobId())) {
      CatalogContents contents =
          new CatalogContents(
                  snapshots.listSnapshots(),
                  jobs.streamJobs().toList(),
                  artifacts.saveImage().artifacts())
              .selectSnapshots(command.snapshotNames(), "the cluster");
      contents.listOwnedIds().forEach(artifacts::retain);
      capturedByJob.put(command.jobId(), contents);
    }
    if (command.backupId() != null && capturedByJob.containsKey(command.jobId())) {
      backupIdsByJob.putIfAbsent(command.jobId(), command.backupId());
    }
  }

  Optional<CapturedBackup> findCaptured(String jobId) {
    return Optional.ofNullable(backupIdsByJob.get(jobId))
        .map(
            backupId ->
                new CapturedBackup(backupId, Objects.requireNonNull(capturedByJob.get(jobId))));
  }

  void addPage(Command.AddRestoredPage command) {
    if (jobs.isUnfinished(command.jobId())) {
      pagesByJob
          .computeIfAbsent(command.jobId(), _ -> new TreeMap<>())
          .put(command.pageIndex(), command.page());
    }
  }

  /** Returns what the job restores, which is nothing for a job of another kind. */
  CatalogContents getRestored(String jobId) {
    return CatalogContents.concatenate(pagesByJob.getOrDefault(jobId, Map.of()).values());
  }

  /**
   * Adds the restored contents of {@code jobId}, which still owns their artifacts. A job keeps its
   * number and its idempotency key unless they are in use.
   *
   * @return the largest job number, which is at least {@code lastJobNumber}
   */
  long publishRestored(String jobId, long lastJobNumber) {
    CatalogContents contents = getRestored(jobId);
    contents.artifacts().forEach(artifacts::linkArtifact);
    contents.listOwnedIds().forEach(artifacts::retain);
    long maxNumber =
        contents.jobs().stream()
            .mapToLong(entry -> entry.status().jobNumber())
            .reduce(lastJobNumber, Math::max);
    Map<String, String> newIds = new HashMap<>();
    for (JobEntry entry : contents.jobs()) {
      JobStatus job = entry.status();
      if (jobs.findJob(job.jobId()).isPresent()) {
        job = job.withIds(++maxNumber, job.snapshotArtifactId());
      }
      UUID key = entry.keyDigest();
      jobs.putJob(
          new JobEntry(
              job,
              key == null || jobs.findByKey(key).isPresent() ? null : key,
              entry.details(),
              entry.detailsId(),
              null,
              0));
      newIds.put(entry.status().jobId(), job.jobId());
    }
    for (SnapshotRecord snapshot : contents.snapshots()) {
      snapshots.putSnapshot(snapshot);
      snapshots.setIndexJob(snapshot.name(), newIds.get(snapshot.indexJobId()));
    }
    return maxNumber;
  }

  void releaseEndedJobs() {
    backupIdsByJob.keySet().removeIf(jobId -> !jobs.isUnfinished(jobId));
    pagesByJob.keySet().removeIf(jobId -> !jobs.isUnfinished(jobId));
    for (String jobId : List.copyOf(capturedByJob.keySet())) {
      if (!jobs.isUnfinished(jobId)) {
        Objects.requireNonNull(capturedByJob.remove(jobId))
            .listOwnedIds()
            .forEach(artifacts::release);
      }
    }
  }

  /** Returns null if the table is empty. */
  @Nullable Image saveImage() {
    Map<String, Map<Integer, CatalogContents>> pages = new TreeMap<>(pagesByJob);
    pages.replaceAll((_, jobPages) -> new TreeMap<>(jobPages));
    return capturedByJob.isEmpty() && pages.isEmpty()
        ? null
        : new Image(
            new TreeMap<>(capturedByJob),
            pages,
            backupIdsByJob.isEmpty() ? null : new TreeMap<>(backupIdsByJob));
  }

  void restoreImage(@Nullable Image image) {
    if (image != null) {
      capturedByJob.putAll(image.capturedByJob());
      backupIdsByJob.putAll(Objects.requireNonNullElse(image.backupIdsByJob(), Map.of()));
      image.pagesByJob().forEach((jobId, pages) -> pagesByJob.put(jobId, new TreeMap<>(pages)));
    }
  }
}
