package io.deltaspan.control.catalog;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.model.CommittedStage;
import io.deltaspan.control.model.JobKind;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobRequest;
import io.deltaspan.control.model.JobState;
import io.deltaspan.control.model.JobStatus;
import io.deltaspan.control.model.LayerPlan;
import io.deltaspan.control.model.SnapshotRecord;
import io.deltaspan.control.model.StagePlan;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The life cycle of jobs, and its effects on snapshots and artifacts. Every method checks all its
 * conditions before its first change, so a refused command leaves no trace.
 */
final class JobTable {
  /** The serialized table. */
  record Image(long lastJobNumber, List<JobEntry> jobs) {}

  static final int MAX_UNFINISHED_JOBS = 256;
  static final int MAX_UNFINISHED_JOBS_PER_USER = 64;

  private final NodeTable nodes;
  private final ArtifactTable artifacts;
  private final IdempotencyTable idempotency;
  private final SnapshotTable snapshots;
  private final JobIndex jobs;
  private final BackupTable backups;
  private long lastJobNumber;

  /** That of the entry that is being applied. */
  private @Nullable Integer numberSuffix;

  JobTable(
      NodeTable nodes,
      ArtifactTable artifacts,
      IdempotencyTable idempotency,
      SnapshotTable snapshots,
      JobIndex jobs,
      BackupTable backups) {
    this.backups = backups;
    this.nodes = nodes;
    this.artifacts = artifacts;
    this.idempotency = idempotency;
    this.snapshots = snapshots;
    this.jobs = jobs;
  }

  /** Returns the job that the key created, if any; fails if the key cannot be used again. */
  Optional<JobStatus> findSubmission(String user, String idempotencyKey, long requestDigest) {
    UUID keyDigest = IdempotencyTable.digestKey(user, idempotencyKey);
    JobStatus earlier = jobs.findByKey(keyDigest).map(JobEntry::status).orElse(null);
    long earlierDigest = earlier == null ? 0 : earlier.requestDigest();
    IdempotencyTable.DeletedJob join = idempotency.findJoin(keyDigest).orElse(null);
    if (join != null) {
      String buildId = JobStatus.formatId(join.jobNumber());
      earlier = jobs.findJob(buildId).map(JobEntry::status).orElse(null);
      earlierDigest = Objects.requireNonNull(join.requestDigest());
    }
    if (earlier == null) {
      idempotency.checkKeyUnused(keyDigest, idempotencyKey);
    } else if (earlierDigest != 0 && earlierDigest != requestDigest) {
      throw earlier.createKeyConflict(idempotencyKey);
    }
    return Optional.ofNullable(earlier);
  }

  JobStatus joinBuild(Command.JoinBuild join) {
    return findSubmission(join.user(), join.idempotencyKey(), join.requestDigest())
        .orElseGet(
            () -> {
              JobStatus build = jobs.getJob(join.jobId()).status();
              idempotency.rememberJoin(join, build);
              return build;
            });
  }

  /** Returns the job that {@code request} repeats, or nothing if it may be added; else fails. */
  Optional<JobStatus> checkSubmission(JobRequest request) {
    Optional<JobStatus> earlier =
        findSubmission(request.user(), request.idempotencyKey(), request.requestDigest());
    if (earlier.isPresent()) {
      return earlier;
    }
    if (request.requestId() != null) {
      idempotency.checkNotRefused(request.requestId());
    }
    if (request.kind().createsSnapshot()) {
      checkNameUnbound(request.snapshotName());
      var _ = findSnapshot(request);
    } else if (!request.kind().usesBackup()) {
      checkInputs(request);
    }
    checkQueueLength("the cluster", streamUnfinished().count(), MAX_UNFINISHED_JOBS);
    long userJobCount =
        streamUnfinished().filter(job -> job.status().user().equals(request.user())).count();
    checkQueueLength("user " + request.user(), userJobCount, MAX_UNFINISHED_JOBS_PER_USER);
    return Optional.empty();
  }

  JobStatus submitJob(Command.SubmitJob submit, long nowMillis) {
    return checkSubmission(submit.request())
        .orElseGet(() -> addJob(submit.request(), nowMillis, submit.clientTimeMillis()));
  }

  long openStage(String jobId, StagePlan plan, long term, long nowMillis) {
    JobEntry entry = jobs.getJob(jobId);
    if (entry.status().state().isTerminal()) {
      throw createConflict("job " + jobId + " has finished");
    }
    for (long inputId : plan.inputIds()) {
      if (!artifacts.isReadable(inputId)) {
        throw createConflict("artifact %d, an input of %s, was deleted".formatted(inputId, jobId));
      }
    }
    for (LayerPlan layer : plan.layers()) {
      long baseId = layer.baseArtifactId();
      if (baseId != 0
          && (entry.status().snapshotArtifactId() == 0
              || plan.inputIds().stream().noneMatch(id -> artifacts.hasLayer(id, baseId)))) {
        throw new DeltaspanException(
            ErrorCode.INTERNAL,
            "the base %d is no layer of an input of %s in its snapshot's table"
                .formatted(baseId, jobId));
      }
    }
    plan.inputIds().forEach(artifacts::retain);
    abortStage(entry);
    long artifactId = artifacts.allocateId(term, nowMillis);
    artifacts.skipIds(artifactId + plan.listLayers().size() - 1);
    jobs.putJob(entry.openStage(new JobEntry.Stage(artifactId, plan), nowMillis));
    return artifactId;
  }

  void abortOpenStage(String jobId, long artifactId) {
    if (jobs.isUnfinished(jobId) && jobs.getJob(jobId).intentId() == artifactId) {
      JobEntry entry = jobs.getJob(jobId);
      abortStage(entry);
      jobs.putJob(entry.abortStage());
    }
  }

  void commitLayeredStage(Command.CommitLayeredStage command, long nowMillis) {
    JobEntry entry = jobs.getJob(command.jobId());
    CommittedStage step = command.step();
    StagePlan plan = getOpenPlan(entry, step.artifactId());
    if (command.lastStep()) {
      checkNamesUnbound(backups.getRestored(command.jobId()).snapshots());
    }
    artifacts.addLayers(step.artifactId(), plan.listLayers(), command.newLayers(), nodes);
    closeStage(entry, plan, step, command.lastStep(), nowMillis);
    JobStatus job = entry.status();
    if (plan.output() == StagePlan.Output.CONVERSION) {
      attachConversion(entry, step, nowMillis);
    } else if (plan.output() == StagePlan.Output.RESULT && job.kind().createsSnapshot()) {
      snapshots.putSnapshot(
          snapshots.getSnapshot(job.snapshotName()).withOrigin(job.snapshotArtifactId(), null));
    }
  }

  /** The base keeps its first conversion, and gets an index that derivations can start from. */
  private void attachConversion(JobEntry derivation, CommittedStage conversion, long nowMillis) {
    JobStatus job = derivation.status();
    SnapshotRecord base = snapshots.findByArtifact(job.snapshotArtifactId()).orElse(null);
    if (base == null || base.conversion() != null) {
      return;
    }
    artifacts.retain(conversion.artifactId());
    snapshots.putSnapshot(base.withOrigin(base.baseId(), conversion));
    JobRequest build = derivation.job().request().followUp();
    if (build != null && !jobs.isUnfinished(base.indexJobId())) {
      addJob(build.reindexBase(job, base), nowMillis, job.clientTimeMillis());
    }
  }

  void commitStage(Command.CommitStage command, long nowMillis) {
    JobEntry entry = jobs.getJob(command.jobId());
    StagePlan plan = getOpenPlan(entry, command.step().artifactId());
    artifacts.checkCommit(command.artifact(), nodes);
    artifacts.addArtifact(command.step().artifactId(), command.artifact());
    closeStage(entry, plan, command.step(), command.lastStep(), nowMillis);
  }

  void commitStep(Command.CommitStep command, long nowMillis) {
    JobEntry entry = jobs.getJob(command.jobId());
    StagePlan plan = getOpenPlan(entry, command.step().artifactId());
    new PlacementsV1(artifacts).commitStep(command, entry.status().snapshotArtifactId(), nodes);
    closeStage(entry, plan, command.step(), command.lastStep(), nowMillis);
  }

  private void closeStage(
      JobEntry entry, StagePlan plan, CommittedStage step, boolean lastStep, long nowMillis) {
    JobKind kind = entry.status().kind();
    // A result refers to all its inputs, and an index to its snapshot. A derived snapshot or index
    // shares single blobs of its base, so it has no reference to the base's whole artifact.
    if (kind.storesResult() || kind.buildsIndex()) {
      plan.inputIds().stream()
          .filter(inputId -> kind.storesResult() || inputId == entry.status().snapshotArtifactId())
          .filter(inputId -> !entry.listCheckpointIds().contains(inputId))
          .forEach(inputId -> artifacts.addReference(step.artifactId(), inputId));
    }
    plan.inputIds().forEach(artifacts::release);
    JobEntry committed = entry.commitStage(step, plan.output());
    if (plan.output() == StagePlan.Output.RESULT && (lastStep || kind.isBuild())) {
      completeJob(committed, step, nowMillis);
    } else {
      jobs.putJob(committed);
    }
  }

  void recordWaits(String jobId, JobEntry.Waits waits) {
    if (jobs.isUnfinished(jobId)) {
      jobs.putJob(jobs.getJob(jobId).recordWaits(waits));
    }
  }

  void recordBackoff(String jobId, JobEntry.Backoff backoff) {
    if (jobs.isUnfinished(jobId)) {
      jobs.putJob(jobs.getJob(jobId).recordBackoff(backoff));
    }
  }

  /** Moves the job to {@code state} and deletes its partial results, unless it is terminal. */
  JobStatus abandonJob(
      String jobId, JobState state, JobRecord.@Nullable Failure failure, long nowMillis) {
    JobEntry entry = jobs.getJob(jobId);
    if (!entry.status().state().isTerminal()) {
      releaseArtifacts(entry);
      jobs.putJob(entry.finishJob(state, failure, nowMillis));
    }
    return jobs.getJob(jobId).status();
  }

  List<Long> openDetails(List<String> jobIds, long term, long nowMillis) {
    for (String jobId : jobIds) {
      if (!jobs.isUnmoved(jobId)) {
        throw new DeltaspanException(ErrorCode.UNAVAILABLE, jobId + " has no details to move");
      }
    }
    List<Long> artifactIds = new ArrayList<>();
    for (String jobId : jobIds) {
      JobEntry entry = jobs.getJob(jobId);
      abortStage(entry);
      artifactIds.add(artifacts.allocateId(term, nowMillis));
      jobs.putJob(entry.openDetails(artifactIds.getLast()));
    }
    return artifactIds;
  }

  void commitDetails(List<Command.DetailsBlob> blobs) {
    for (Command.DetailsBlob blob : blobs) {
      artifacts.checkCommit(blob.artifact(), nodes);
    }
    for (Command.DetailsBlob blob : blobs) {
      JobEntry entry = jobs.findJob(blob.jobId()).orElse(null);
      if (entry != null && entry.intentId() == blob.artifactId()) {
        artifacts.addArtifact(blob.artifactId(), blob.artifact());
        for (long resultId : entry.listResultIds()) {
          artifacts.addReference(blob.artifactId(), resultId);
          artifacts.release(resultId);
        }
        jobs.putJob(entry.commitDetails(blob.summary()));
      }
    }
  }

  /** Returns the snapshot that the job reads: for a load its base, if it is a derivation. */
  Optional<SnapshotRecord> findSnapshot(JobRequest request) {
    if (!request.kind().createsSnapshot() && !request.kind().usesBackup()) {
      return Optional.of(snapshots.getSnapshot(request.snapshotName()));
    }
    return request.snapshotArtifactId() == 0
        ? Optional.empty()
        : Optional.of(
            snapshots
                .findByArtifact(request.snapshotArtifactId())
                .orElseThrow(
                    () ->
                        createConflict(
                            "the base of snapshot "
                                + request.snapshotName()
                                + " was deleted during the submission")));
  }

  /** Returns the artifacts that the next step of {@code request} reads, the snapshot's first. */
  List<Long> listInputIds(JobRequest request, SnapshotRecord snapshot) {
    Set<Long> inputIds = new LinkedHashSet<>(List.of(snapshot.load().artifactId()));
    if (request.kind().readsIndex() && snapshot.index() != null) {
      inputIds.add(snapshot.index().artifactId());
    }
    if (request.kind().buildsIndex() && snapshot.index() == null) {
      snapshots
          .findIndexedBase(snapshot)
          .ifPresent(
              base -> {
                inputIds.add(Objects.requireNonNull(base.index()).artifactId());
                inputIds.add(
                    Objects.requireNonNullElse(base.conversion(), base.load()).artifactId());
              });
    }
    if (request.kind().createsSnapshot() && snapshot.conversion() != null) {
      inputIds.add(snapshot.conversion().artifactId());
    }
    if (request.inputJobId() != null) {
      JobEntry input = jobs.getJob(request.inputJobId());
      for (long resultId :
          input.detailsId() != 0
              ? artifacts.getReferences(input.detailsId())
              : input.listResultIds()) {
        inputIds.add(resultId);
        inputIds.addAll(artifacts.getReferences(resultId));
      }
    }
    return List.copyOf(inputIds);
  }

  void deleteJob(String jobId) {
    JobEntry entry = jobs.getJob(jobId);
    if (!entry.status().state().isTerminal()) {
      throw createConflict("job " + jobId + " has not finished; cancel it first");
    }
    checkUnpinned(
        "job " + jobId,
        streamUnfinished()
            .filter(other -> jobId.equals(other.request().inputJobId()))
            .map(JobRecord::status));
    releaseArtifacts(entry);
    jobs.removeJob(entry);
    if (entry.keyDigest() != null) {
      idempotency.rememberDeletedJob(entry.keyDigest(), entry.status());
    }
    snapshots
        .findSnapshot(entry.status().snapshotName())
        .filter(snapshot -> jobId.equals(snapshot.indexJobId()))
        .ifPresent(snapshot -> snapshots.setIndexJob(snapshot.name(), null));
  }

  void deleteSnapshot(String name, @Nullable Long snapshotId, long nowMillis) {
    SnapshotRecord snapshot = snapshots.getSnapshot(name).requireId(snapshotId);
    long artifactId = snapshot.load().artifactId();
    checkUnpinned(
        "snapshot " + name,
        jobs.streamJobs()
            .map(JobEntry::status)
            .filter(job -> job.snapshotArtifactId() == artifactId && job.pinsSnapshot()));
    if (snapshot.indexJobId() != null) {
      abandonJob(snapshot.indexJobId(), JobState.CANCELLED, null, nowMillis);
    }
    cancelIndexExtensions(name, nowMillis);
    snapshots.removeSnapshot(name);
  }

  private void cancelIndexExtensions(String snapshotName, long nowMillis) {
    for (JobRecord job : streamUnfinished().toList()) {
      if (job.request().kind().extendsIndex()
          && job.request().snapshotName().equals(snapshotName)) {
        abandonJob(job.jobId(), JobState.CANCELLED, null, nowMillis);
      }
    }
  }

  /** Gives all jobs and snapshots of {@code from} to {@code to}, and frees the former's keys. */
  void renameUser(String from, String to) {
    for (JobEntry entry : jobs.streamJobs().toList()) {
      if (entry.status().user().equals(from)) {
        jobs.putJob(entry.changeUser(to));
      }
    }
    snapshots.renameUser(from, to);
    idempotency.removeKeys(from);
  }

  void setNumberSuffix(@Nullable Integer suffix) {
    numberSuffix = suffix;
  }

  Image saveImage() {
    return new Image(lastJobNumber, jobs.streamJobs().toList());
  }

  void restoreImage(Image image) {
    lastJobNumber = image.lastJobNumber();
    image.jobs().forEach(jobs::putJob);
  }

  private JobStatus addJob(JobRequest request, long nowMillis, long clientTimeMillis) {
    lastJobNumber =
        numberSuffix == null
            ? lastJobNumber + 1
            : IdRanges.computeNextJobNumber(lastJobNumber, numberSuffix);
    JobEntry entry = JobEntry.createQueued(lastJobNumber, request, nowMillis, clientTimeMillis);
    jobs.putJob(entry);
    if (request.requestId() != null) {
      idempotency.recordOutcome(request.requestId(), null);
    }
    if (request.kind().buildsIndex() && !request.kind().extendsIndex()) {
      cancelIndexExtensions(request.snapshotName(), nowMillis);
      snapshots.setIndexJob(request.snapshotName(), entry.status().jobId());
    }
    return entry.status();
  }

  private StagePlan getOpenPlan(JobEntry entry, long artifactId) {
    JobStatus job = entry.status();
    if (entry.stage() != null && entry.intentId() == artifactId) {
      return entry.stage().plan();
    }
    // An id that was ever allocated is an open stage, an artifact or a tombstone.
    if (artifacts.findArtifact(artifactId).isEmpty() && !artifacts.hasTombstone(artifactId)) {
      throw new DivergedLogException(
          "%s commits artifact %d, which was never allocated".formatted(job.jobId(), artifactId));
    }
    throw createConflict("attempt %d of %s was aborted".formatted(artifactId, job.jobId()));
  }

  private void completeJob(JobEntry entry, CommittedStage lastStep, long nowMillis) {
    entry.listCheckpointIds().forEach(artifacts::release);
    jobs.putJob(entry.finishJob(JobState.COMPLETE, null, nowMillis));
    JobStatus job = entry.status();
    if (job.kind().buildsIndex()) {
      snapshots.replaceIndex(job.snapshotName(), lastStep);
    } else if (job.kind().usesBackup()) {
      lastJobNumber = backups.publishRestored(job.jobId(), lastJobNumber);
      entry.listResultIds().forEach(artifacts::release);
    } else if (job.kind().createsSnapshot()) {
      snapshots.putSnapshot(
          new SnapshotRecord(
              job.snapshotName(),
              job.user(),
              nowMillis,
              job.clientTimeMillis(),
              lastStep,
              null,
              null));
      JobRequest followUp = entry.job().request().followUp();
      if (followUp != null) {
        addJob(followUp.followJob(job, lastStep.artifactId()), nowMillis, job.clientTimeMillis());
      }
    }
  }

  private void abortStage(JobEntry entry) {
    if (entry.stage() != null) {
      entry.stage().streamLayerIds().forEach(artifacts::addTombstone);
      entry.stage().plan().inputIds().forEach(artifacts::release);
    }
  }

  /** Releases everything that the job owns. */
  private void releaseArtifacts(JobEntry entry) {
    abortStage(entry);
    if (entry.detailsId() != 0) {
      artifacts.release(entry.detailsId());
    } else {
      entry.listResultIds().forEach(artifacts::release);
      entry.listCheckpointIds().forEach(artifacts::release);
    }
  }

  void checkNamesUnbound(List<SnapshotRecord> restored) {
    for (SnapshotRecord snapshot : restored) {
      if (snapshots.findSnapshot(snapshot.name()).isPresent()) {
        throw createConflict(
            "snapshot %s already exists; delete it, or select others with --snapshot"
                .formatted(snapshot.name()));
      }
      checkNameUnbound(snapshot.name());
    }
  }

  private void checkNameUnbound(String name) {
    if (snapshots.findSnapshot(name).isPresent()) {
      throw createConflict(
          "snapshot " + name + " already exists; delete it or choose another name");
    }
    for (JobRecord job : streamUnfinished().toList()) {
      if (job.request().kind().createsSnapshot() && job.request().snapshotName().equals(name)) {
        throw createConflict("snapshot " + name + " is already being loaded by " + job.jobId());
      }
    }
  }

  private void checkInputs(JobRequest request) {
    SnapshotRecord snapshot = snapshots.getSnapshot(request.snapshotName());
    if (snapshot.load().artifactId() != request.snapshotArtifactId()) {
      throw createConflict("snapshot " + snapshot.name() + " was replaced during the submission");
    }
    if (request.kind().buildsIndex() && jobs.isUnfinished(snapshot.indexJobId())) {
      throw createConflict(
          "the index of snapshot %s is already being built by %s"
              .formatted(snapshot.name(), snapshot.indexJobId()));
    }
    for (JobRecord job :
        request.kind().writesFiles() ? streamUnfinished().toList() : List.<JobRecord>of()) {
      if (job.status().sharesDestination(request.requestDigest())) {
        throw createConflict(
            job.jobId() + " is writing to this name; cancel it, or choose another");
      }
    }
    String inputJobId = request.inputJobId();
    if (inputJobId != null && jobs.getJob(inputJobId).status().state() != JobState.COMPLETE) {
      throw createConflict("job " + inputJobId + " is not complete");
    }
  }

  private Stream<JobRecord> streamUnfinished() {
    return jobs.listUnfinishedJobs().stream().map(JobEntry::job);
  }

  private static void checkUnpinned(String subject, Stream<JobStatus> pinningJobs) {
    List<JobStatus> pinning = pinningJobs.toList();
    if (!pinning.isEmpty()) {
      throw createConflict(
          "%s is pinned by %d job(s), including %s; cancel or delete them first"
              .formatted(
                  subject,
                  pinning.size(),
                  String.join(", ", pinning.stream().limit(5).map(JobStatus::jobId).toList())));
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
