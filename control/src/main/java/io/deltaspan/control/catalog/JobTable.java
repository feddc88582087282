package io.deltaspan.control.catalog;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.model.CommittedStep;
import io.deltaspan.control.model.JobKind;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobRequest;
import io.deltaspan.control.model.JobState;
import io.deltaspan.control.model.SnapshotRecord;
import io.deltaspan.storage.PartPlacement;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Jobs and the snapshots that they bind and pin. Every method checks all its conditions before its
 * first change, so a refused command leaves no trace.
 */
final class JobTable {
  /** The serialized table. */
  record Image(long lastJobNumber, List<JobEntry> jobs, List<SnapshotRecord> snapshots) {}

  static final int MAX_UNFINISHED_JOBS = 256;
  static final int MAX_UNFINISHED_JOBS_PER_USER = 64;

  private final NodeTable nodes;
  private final ArtifactTable artifacts;
  private final IdempotencyTable idempotency;
  private final Map<String, JobEntry> jobs = new LinkedHashMap<>();
  private final Map<String, JobEntry> unfinishedJobs = new LinkedHashMap<>();
  private final Map<IdempotencyTable.Key, String> jobIdsByKey = new HashMap<>();
  private final Map<String, SnapshotRecord> snapshots = new TreeMap<>();
  private long lastJobNumber;

  JobTable(NodeTable nodes, ArtifactTable artifacts, IdempotencyTable idempotency) {
    this.nodes = nodes;
    this.artifacts = artifacts;
    this.idempotency = idempotency;
  }

  Optional<JobEntry> findJob(String jobId) {
    return Optional.ofNullable(jobs.get(jobId));
  }

  JobEntry getJob(String jobId) {
    return findJob(jobId)
        .orElseThrow(
            () -> new DeltaspanException(ErrorCode.NOT_FOUND, "job " + jobId + " does not exist"));
  }

  List<JobRecord> listJobs() {
    return jobs.values().stream().map(JobEntry::job).toList();
  }

  List<JobEntry> listUnfinishedJobs() {
    return List.copyOf(unfinishedJobs.values());
  }

  SnapshotRecord getSnapshot(String name) {
    SnapshotRecord snapshot = snapshots.get(name);
    if (snapshot == null) {
      throw new DeltaspanException(ErrorCode.NOT_FOUND, "snapshot " + name + " does not exist");
    }
    return snapshot;
  }

  List<SnapshotRecord> listSnapshots() {
    return List.copyOf(snapshots.values());
  }

  boolean hasPendingIndex(String snapshotName) {
    SnapshotRecord snapshot = snapshots.get(snapshotName);
    return snapshot != null && unfinishedJobs.containsKey(snapshot.indexJobId());
  }

  /** Returns the job that {@code request} repeats, or nothing if it may be added; else fails. */
  Optional<JobRecord> checkSubmission(JobRequest request) {
    String earlierJobId = jobIdsByKey.get(IdempotencyTable.Key.fromRequest(request));
    if (earlierJobId != null) {
      return Optional.of(getJob(earlierJobId).job());
    }
    idempotency.checkKeyUnused(request);
    if (request.kind() == JobKind.LOAD) {
      checkNameUnbound(request.snapshotName());
    } else {
      checkInputs(request);
    }
    checkQueueLength("the cluster", unfinishedJobs.size(), MAX_UNFINISHED_JOBS);
    long userJobCount =
        streamUnfinished().filter(job -> job.request().user().equals(request.user())).count();
    checkQueueLength("user " + request.user(), userJobCount, MAX_UNFINISHED_JOBS_PER_USER);
    return Optional.empty();
  }

  JobRecord submitJob(JobRequest request, long nowMillis) {
    return checkSubmission(request).orElseGet(() -> addJob(request, nowMillis));
  }

  long startAttempt(String jobId, long term, long nowMillis) {
    JobEntry entry = getJob(jobId);
    if (entry.job().state().isTerminal()) {
      throw createConflict("job " + jobId + " has finished");
    }
    abortIntent(entry);
    long artifactId = artifacts.allocateId(term, nowMillis);
    putJob(entry.startAttempt(artifactId, nowMillis));
    return artifactId;
  }

  void commitStep(Command.CommitStep command, long nowMillis) {
    JobEntry entry = getJob(command.jobId());
    JobRequest request = entry.job().request();
    CommittedStep step = command.step();
    if (entry.intentId() != step.artifactId()) {
      // An id that was ever allocated is an open intent, an artifact or a tombstone.
      if (artifacts.findArtifact(step.artifactId()).isEmpty()
          && !artifacts.hasTombstone(step.artifactId())) {
        throw new DivergedLogException(
            "%s commits artifact %d, which was never allocated"
                .formatted(command.jobId(), step.artifactId()));
      }
      throw createConflict(
          "attempt %d of %s was aborted".formatted(step.artifactId(), command.jobId()));
    }
    long baseId = request.snapshotArtifactId();
    if (artifacts.findArtifact(baseId).map(ArtifactEntry::version).orElse(0L)
        != command.baseVersion()) {
      throw createConflict("the placement of artifact " + baseId + " changed during the commit");
    }
    List<PartPlacement> parts =
        PlacementCodec.decode(command.placement(), artifacts.getParts(baseId));
    parts.forEach(nodes::checkReplication);
    artifacts.addArtifact(new ArtifactEntry(step.artifactId(), baseId, 0, parts));
    putJob(entry.commitStep(step, command.lastStep() || request.kind().isBuild(), nowMillis));
    if (request.kind() == JobKind.LOAD) {
      bindSnapshot(entry.job(), step, nowMillis);
    } else if (request.kind() == JobKind.INDEX) {
      setIndex(getSnapshot(request.snapshotName()), step, command.jobId());
    }
  }

  /** Moves the job to {@code state} and deletes its partial results, unless it is terminal. */
  JobRecord abandonJob(
      String jobId, JobState state, JobRecord.@Nullable Failure failure, long nowMillis) {
    JobEntry entry = getJob(jobId);
    if (!entry.job().state().isTerminal()) {
      abortIntent(entry);
      deleteResults(entry.job());
      putJob(entry.abandonJob(state, failure, nowMillis));
    }
    return getJob(jobId).job();
  }

  void deleteJob(String jobId, long nowMillis) {
    JobRecord job = getJob(jobId).job();
    if (!job.state().isTerminal()) {
      throw createConflict("job " + jobId + " has not finished; cancel it first");
    }
    checkUnpinned(
        "job " + jobId,
        streamUnfinished().filter(other -> jobId.equals(other.request().inputJobId())));
    deleteResults(job);
    jobs.remove(jobId);
    jobIdsByKey.remove(IdempotencyTable.Key.fromRequest(job.request()));
    idempotency.rememberDeletedJob(job, nowMillis);
    SnapshotRecord snapshot = snapshots.get(job.request().snapshotName());
    if (snapshot != null && jobId.equals(snapshot.indexJobId())) {
      setIndex(snapshot, snapshot.index(), null);
    }
  }

  void deleteSnapshot(String name, long nowMillis) {
    SnapshotRecord snapshot = getSnapshot(name);
    long artifactId = snapshot.load().artifactId();
    checkUnpinned(
        "snapshot " + name, listJobs().stream().filter(job -> pinsSnapshot(job, artifactId)));
    if (snapshot.indexJobId() != null) {
      abandonJob(snapshot.indexJobId(), JobState.CANCELLED, null, nowMillis);
    }
    if (snapshot.index() != null) {
      artifacts.addTombstone(snapshot.index().artifactId());
    }
    artifacts.addTombstone(artifactId);
    snapshots.remove(name);
  }

  Image saveImage() {
    return new Image(lastJobNumber, List.copyOf(jobs.values()), listSnapshots());
  }

  void restoreImage(Image image) {
    lastJobNumber = image.lastJobNumber();
    image.jobs().forEach(this::putJob);
    image.snapshots().forEach(snapshot -> snapshots.put(snapshot.name(), snapshot));
  }

  private JobRecord addJob(JobRequest request, long nowMillis) {
    JobEntry entry = JobEntry.createQueued("job-" + ++lastJobNumber, request, nowMillis);
    putJob(entry);
    if (request.kind() == JobKind.INDEX) {
      setIndex(getSnapshot(request.snapshotName()), null, entry.job().jobId());
    }
    return entry.job();
  }

  private void putJob(JobEntry entry) {
    JobRecord job = entry.job();
    jobs.put(job.jobId(), entry);
    jobIdsByKey.put(IdempotencyTable.Key.fromRequest(job.request()), job.jobId());
    if (job.state().isTerminal()) {
      unfinishedJobs.remove(job.jobId());
    } else {
      unfinishedJobs.put(job.jobId(), entry);
    }
  }

  private void bindSnapshot(JobRecord load, CommittedStep step, long nowMillis) {
    String name = load.request().snapshotName();
    snapshots.put(
        name, new SnapshotRecord(name, load.request().user(), nowMillis, step, null, null));
    JobRequest followUp = load.request().followUp();
    if (followUp != null) {
      // A line feed cannot occur in an HTTP header, so this key collides with no client's key.
      String idempotencyKey = "follow-up\n" + load.jobId();
      addJob(
          new JobRequest(
              followUp.kind(),
              followUp.user(),
              idempotencyKey,
              name,
              step.artifactId(),
              null,
              null,
              followUp.usesIndex(),
              followUp.interactive(),
              followUp.memoryBytes(),
              followUp.diskBytes(),
              followUp.spec()),
          nowMillis);
    }
  }

  private void setIndex(
      SnapshotRecord snapshot, @Nullable CommittedStep index, @Nullable String jobId) {
    snapshots.put(
        snapshot.name(),
        new SnapshotRecord(
            snapshot.name(),
            snapshot.user(),
            snapshot.createdAtMillis(),
            snapshot.load(),
            index,
            jobId));
  }

  private void abortIntent(JobEntry entry) {
    if (entry.intentId() != 0) {
      artifacts.addTombstone(entry.intentId());
    }
  }

  /** The artifact of a load or an index build belongs to its snapshot, not to the job. */
  private void deleteResults(JobRecord job) {
    if (!job.request().kind().isBuild()) {
      job.steps().forEach(step -> artifacts.addTombstone(step.artifactId()));
    }
  }

  private void checkNameUnbound(String name) {
    if (snapshots.containsKey(name)) {
      throw createConflict(
          "snapshot " + name + " already exists; delete it or choose another name");
    }
    for (JobRecord job : streamUnfinished().toList()) {
      if (job.request().kind() == JobKind.LOAD && job.request().snapshotName().equals(name)) {
        throw createConflict("snapshot " + name + " is already being loaded by " + job.jobId());
      }
    }
  }

  private void checkInputs(JobRequest request) {
    SnapshotRecord snapshot = getSnapshot(request.snapshotName());
    if (snapshot.load().artifactId() != request.snapshotArtifactId()) {
      throw createConflict("snapshot " + snapshot.name() + " was replaced during the submission");
    }
    if (request.kind() == JobKind.INDEX
        && (snapshot.index() != null || hasPendingIndex(snapshot.name()))) {
      throw createConflict(
          "snapshot " + snapshot.name() + " already has an index or an index build");
    }
    String inputJobId = request.inputJobId();
    if (inputJobId != null && getJob(inputJobId).job().state() != JobState.COMPLETE) {
      throw createConflict("job " + inputJobId + " is not complete");
    }
  }

  private Stream<JobRecord> streamUnfinished() {
    return unfinishedJobs.values().stream().map(JobEntry::job);
  }

  private static boolean pinsSnapshot(JobRecord job, long snapshotArtifactId) {
    JobKind kind = job.request().kind();
    boolean hasResults = job.state() == JobState.COMPLETE && kind != JobKind.VERIFY;
    return job.request().snapshotArtifactId() == snapshotArtifactId
        && !kind.isBuild()
        && (hasResults || !job.state().isTerminal());
  }

  private static void checkUnpinned(String subject, Stream<JobRecord> pinningJobs) {
    List<String> jobIds = pinningJobs.map(JobRecord::jobId).toList();
    if (!jobIds.isEmpty()) {
      throw createConflict(
          "%s is pinned by %d job(s), including %s; cancel or delete them first"
              .formatted(
                  subject, jobIds.size(), String.join(", ", jobIds.stream().limit(5).toList())));
    }
  }

  private static void checkQueueLength(String owner, long jobCount, int limit) {
    if (jobCount >= limit) {
      throw new DeltaspanException(
          ErrorCode.BUSY,
          "the queue is full: %s has %d unfinished jobs and the limit is %d; retry when one has finished"
              .formatted(owner, jobCount, limit));
    }
  }

  private static DeltaspanException createConflict(String message) {
    return new DeltaspanException(ErrorCode.CONFLICT, message);
  }
}
