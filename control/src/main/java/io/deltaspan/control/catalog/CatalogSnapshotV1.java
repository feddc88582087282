package io.deltaspan.control.catalog;

import io.deltaspan.common.Json;
import io.deltaspan.control.model.CommittedStage;
import io.deltaspan.control.model.JobDetails;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobRequest;
import io.deltaspan.control.model.JobState;
import io.deltaspan.control.model.JobStatus;
import io.deltaspan.control.model.SnapshotRecord;
import io.deltaspan.control.model.StagePlan;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Version 1 of the serialized catalog. Specifications and step outputs are deflated while they are
 * read. The conversion gives the same state as a replay of the version-1 entries that the image
 * covers, because each voter has taken its image at another position of the log.
 */
record CatalogSnapshotV1(
    long term,
    NodeTable.Image nodes,
    PlacementsV1.Image artifacts,
    Idempotency idempotency,
    Jobs jobs,
    TokenTable.Image tokens) {

  record Idempotency(List<DeletedJob> deletedJobs, List<IdempotencyTable.Deletion> deletions) {
    IdempotencyTable.Image convert() {
      return new IdempotencyTable.Image(
          deletedJobs.stream().map(DeletedJob::convert).toList(), deletions);
    }
  }

  record Key(String user, String idempotencyKey) {}

  record DeletedJob(Key key, String jobId, long timeMillis) {
    IdempotencyTable.DeletedJob convert() {
      return new IdempotencyTable.DeletedJob(
          IdempotencyTable.digestKey(key.user(), key.idempotencyKey()),
          key.user(),
          JobStatus.parseId(jobId),
          timeMillis,
          null);
    }
  }

  record Jobs(long lastJobNumber, List<Entry> jobs, List<SnapshotRecord> snapshots) {
    JobTable.Image convert() {
      return new JobTable.Image(lastJobNumber, jobs.stream().map(Entry::convert).toList());
    }
  }

  record Job(
      String jobId,
      JobRequest request,
      JobState state,
      List<CommittedStage> steps,
      int attemptCount,
      long submittedAtMillis,
      long startedAtMillis,
      long finishedAtMillis,
      JobRecord.@Nullable Failure failure) {}

  record Entry(Job job, long intentId, int stepAttemptCount) {
    JobEntry convert() {
      JobRequest request = job.request();
      JobEntry queued =
          JobEntry.createQueued(
              JobStatus.parseId(job.jobId()), request, job.submittedAtMillis(), 0);
      return new JobEntry(
          queued
              .status()
              .withState(
                  job.state(),
                  job.attemptCount(),
                  job.startedAtMillis(),
                  job.finishedAtMillis(),
                  job.failure()),
          queued.keyDigest(),
          JobEntry.keepsDetails(request.kind(), job.state())
              ? new JobDetails(request, job.steps(), List.of())
              : null,
          0,
          intentId == 0 ? null : new JobEntry.Stage(intentId, StagePlan.createStep(List.of())),
          stepAttemptCount);
    }
  }

  /** Reads what follows the version byte: a variable-length size, and JSON. */
  static Catalog.Image readImage(InputStream input) throws IOException {
    int sizeByte;
    do {
      sizeByte = input.read();
    } while (sizeByte >= 0x80);
    CatalogSnapshotV1 image = Json.STRICT_MAPPER.readValue(input, CatalogSnapshotV1.class);
    return new Catalog.Image(
        1,
        image.term,
        image.nodes,
        image.artifacts.convert(),
        image.idempotency.convert(),
        image.jobs.convert(),
        image.jobs.snapshots(),
        image.tokens,
        null,
        null,
        null);
  }

  /**
   * Adds the references that version 1 left implicit. It had one index per snapshot, so every
   * shortest-path result may read that one.
   */
  static void addReferences(JobIndex jobs, SnapshotTable snapshots, ArtifactTable artifacts) {
    for (SnapshotRecord snapshot : snapshots.listSnapshots()) {
      if (snapshot.index() != null) {
        artifacts.addReference(snapshot.index().artifactId(), snapshot.load().artifactId());
      }
    }
    for (JobEntry entry : jobs.streamJobs().toList()) {
      JobStatus status = entry.status();
      if (status.kind().storesResult()) {
        for (CommittedStage step : entry.job().steps()) {
          artifacts.addReference(step.artifactId(), status.snapshotArtifactId());
          CommittedStage index = snapshots.getSnapshot(status.snapshotName()).index();
          if (index != null && status.kind().readsIndex()) {
            artifacts.addReference(step.artifactId(), index.artifactId());
          }
        }
      }
    }
  }
}
