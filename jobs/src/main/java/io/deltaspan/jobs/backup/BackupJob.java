package io.deltaspan.jobs.backup;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.deltaspan.api.BackupRequest;
import io.deltaspan.api.BackupSummary;
import io.deltaspan.api.BodyLimit;
import io.deltaspan.api.Job;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.PackedJson;
import io.deltaspan.common.Role;
import io.deltaspan.control.TaskProgram;
import io.deltaspan.control.catalog.CatalogContents;
import io.deltaspan.control.model.JobKind;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobRequest;
import io.deltaspan.control.model.StagePlan;
import io.deltaspan.filestore.FileStore;
import io.deltaspan.filestore.PooledFileStore;
import io.deltaspan.jobs.JobType;
import io.deltaspan.jobs.ResourceEstimate;
import io.deltaspan.jobs.Submission;
import io.deltaspan.jobs.stage.StageContext;
import io.deltaspan.jobs.stage.StageProgram;
import io.deltaspan.jobs.stage.TaskStageProgram;
import io.deltaspan.query.result.StageOutput;
import io.deltaspan.runtime.StageNode;
import io.deltaspan.runtime.TaskSet;
import io.deltaspan.runtime.WorkCounters;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A job that transfers the parts of a backup in task stages, one batch of artifacts after the
 * other, and concludes in a stage without parts.
 */
abstract sealed class BackupJob implements JobType<BackupRequest>
    permits CreateBackupJob, VerifyBackupJob, RestoreJob {
  /** {@code location} is absolute, and {@code backupId} is empty for a new backup. */
  record Spec(String location, List<String> snapshotNames, String backupId) {}

  /** The detail of a stage. {@code totals} include the earlier stages; the last has a summary. */
  record Detail(
      String sourceId, int endPosition, PartTotals totals, @Nullable BackupSummary summary) {}

  final BackupServices services;
  private final String name;
  private final JobKind kind;
  private final String description;

  /** The leader plans every stage from the manifest. */
  private final Cache<Spec, BackupDirectory.Manifest> manifests =
      Caffeine.newBuilder()
          .maximumSize(2)
          .expireAfterWrite(Duration.ofMinutes(1))
          .scheduler(com.github.benmanes.caffeine.cache.Scheduler.systemScheduler())
          .build();

  BackupJob(BackupServices services, String name, JobKind.Output output, String description) {
    this.services = services;
    this.name = name;
    this.description = description;
    kind = JobKind.of(name.toUpperCase(Locale.ROOT), output, false);
  }

  /** Plans the stage after {@code previous}, which is null for the first. */
  abstract StagePlan planBatch(JobRecord job, Spec spec, @Nullable Detail previous)
      throws IOException;

  abstract PartTasks.Transfer createTransfer(
      StageContext context, BackupDirectory directory, PartBatch batch);

  /** Ends the job after its last batch, on the leader. It may be repeated. */
  abstract BackupSummary finishJob(
      JobRecord job, Spec spec, BackupDirectory directory, PartTotals totals) throws IOException;

  @Override
  public JobKind getKind() {
    return kind;
  }

  @Override
  public Endpoint<BackupRequest> getEndpoint() {
    return new Endpoint<>(name, description, BackupRequest.class, BodyLimit.SMALL);
  }

  @Override
  public Role getSubmitterRole() {
    return Role.ADMIN;
  }

  /** Finds the backup that {@code request} names. */
  @Override
  public JobRequest prepareJob(Submission submission, BackupRequest request) {
    String location = Submission.requireField("location", request.location());
    for (PooledFileStore directory : services.locations().openDirectories(location)) {
      FileStore store = directory.withRequestTimeout();
      List<String> ids =
          BackupDirectory.accessFiles(location, () -> BackupDirectory.listBackupIds(store));
      if (!ids.isEmpty()) {
        String backupId = Objects.requireNonNullElse(request.backupId(), ids.getLast());
        if (!ids.contains(backupId)) {
          throw new DeltaspanException(
              ErrorCode.NOT_FOUND,
              "%s has no backup %s; its latest are %s"
                  .formatted(location, backupId, ids.reversed().stream().limit(10).toList()));
        }
        Spec spec = new Spec(store.getLocation(""), listSnapshotNames(request), backupId);
        long sizeBytes = PartBatch.sumSizes(readManifest(store, spec).contents().artifacts());
        return createRequest(submission, spec, kind.needsDisk() ? sizeBytes : 0);
      }
    }
    throw new DeltaspanException(ErrorCode.NOT_FOUND, location + " has no complete backup");
  }

  static List<String> listSnapshotNames(BackupRequest request) {
    List<String> names = request.snapshots();
    if (names != null && (names.isEmpty() || names.stream().anyMatch(Objects::isNull))) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT, "'snapshots' must list names; omit it for all snapshots");
    }
    return Objects.requireNonNullElse(names, List.of());
  }

  static JobRequest createRequest(Submission submission, Spec spec, long diskBytes) {
    return submission.createRequest(
        "", 0, Submission.Options.NONE, new ResourceEstimate(0, 0, diskBytes), spec);
  }

  /** Returns the manifest with only the selected snapshots. */
  BackupDirectory.Manifest getManifest(Spec spec) {
    // A loading cache would hold a lock, which other locations share, during the read.
    BackupDirectory.Manifest manifest = manifests.getIfPresent(spec);
    if (manifest == null) {
      manifest = readManifest(openStore(spec), spec);
      manifests.put(spec, manifest);
    }
    return manifest;
  }

  private static BackupDirectory.Manifest readManifest(FileStore store, Spec spec) {
    BackupDirectory.Manifest manifest =
        BackupDirectory.accessFiles(
            spec.location(), () -> BackupDirectory.readManifest(store, spec.backupId()));
    return new BackupDirectory.Manifest(
        manifest.formatVersion(),
        manifest.sourceId(),
        manifest.createdAtMillis(),
        manifest.contents().selectSnapshots(spec.snapshotNames(), "backup " + spec.backupId()));
  }

  FileStore openStore(Spec spec) {
    return services.locations().openDirectories(spec.location()).getFirst();
  }

  @Override
  public boolean mayPlanTasks(JobRecord job) {
    return true;
  }

  @Override
  public boolean canHalveStage(JobRecord job, int halvingCount) {
    return false;
  }

  @Override
  public StagePlan planStage(StageContext draft) {
    JobRecord job = draft.getJob();
    Spec spec = job.request().spec().unpack(Spec.class);
    return BackupDirectory.accessFiles(
        spec.location(), () -> planBatch(job, spec, findLastDetail(job)));
  }

  static StagePlan createPlan(List<Long> inputIds, PartBatch batch) {
    return new StagePlan(
        StagePlan.Execution.TASKS, StagePlan.Output.RESULT, inputIds, PackedJson.pack(batch));
  }

  static @Nullable Detail findLastDetail(JobRecord job) {
    return job.steps().isEmpty()
        ? null
        : StageOutput.decodeDetail(job.steps().getLast(), Detail.class);
  }

  @Override
  public StageProgram createProgram(StageContext context) {
    throw new UnsupportedOperationException(name + " jobs have no collective stages");
  }

  @Override
  public TaskProgram createTaskProgram(StageContext context) {
    JobRecord job = context.getJob();
    Spec spec = job.request().spec().unpack(Spec.class);
    PartBatch batch = context.getPlan().parameters().unpack(PartBatch.class);
    BackupDirectory directory = new BackupDirectory(openStore(spec), batch.sourceId());
    return new TaskStageProgram() {
      @Override
      public TaskSet createTasks(StageNode node) {
        long memoryBytes = context.getAssignment().getParticipant(services.address()).memoryBytes();
        return new PartTasks(
            spec.location(), batch, createTransfer(context, directory, batch), memoryBytes);
      }

      @Override
      public JobRecord.Progress describeProgress(double fraction) {
        return new JobRecord.Progress(
            name, batch.startFraction() + fraction * (batch.endFraction() - batch.startFraction()));
      }

      @Override
      public StageProgram.Outcome describeResult(List<byte[]> taskTotals, WorkCounters counters) {
        Detail previous = findLastDetail(job);
        PartTotals totals =
            PartTotals.sumEncoded(taskTotals)
                .add(previous == null ? PartTotals.ZERO : previous.totals());
        BackupSummary summary =
            batch.isLast()
                ? BackupDirectory.accessFiles(
                    spec.location(), () -> finishJob(job, spec, directory, totals))
                : null;
        return new StageProgram.Outcome(
            new Detail(batch.sourceId(), batch.endPosition(), totals, summary),
            counters,
            batch.isLast());
      }
    };
  }

  static BackupSummary summarizeBackup(
      Spec spec,
      String backupId,
      long createdAtMillis,
      CatalogContents contents,
      PartTotals totals) {
    return new BackupSummary(
        spec.location(),
        backupId,
        Instant.ofEpochMilli(createdAtMillis).toString(),
        contents.snapshots().size(),
        contents.jobs().size(),
        contents.artifacts().stream()
            .mapToLong(each -> PartBatch.streamStoredParts(each).count())
            .sum(),
        totals.partCount(),
        totals.sizeBytes());
  }

  @Override
  public Job.Summary describeResult(JobRecord job) {
    return Job.Summary.forBackup(Objects.requireNonNull(findLastDetail(job)).summary());
  }
}
