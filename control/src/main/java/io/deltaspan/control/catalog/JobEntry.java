package io.deltaspan.control.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.deltaspan.control.model.CommittedStage;
import io.deltaspan.control.model.JobDetails;
import io.deltaspan.control.model.JobKind;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobRequest;
import io.deltaspan.control.model.JobState;
import io.deltaspan.control.model.JobStatus;
import io.deltaspan.control.model.StagePlan;
import java.util.List;
import java.util.UUID;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A job in the catalog. A finished job's entry has a fixed size, once its details have left it.
 *
 * @param keyDigest the user and the idempotency key; null once the job has changed its user
 * @param details null once they are in a blob or dropped
 * @param detailsId the artifact whose only part is the details, and which refers to the job's
 *     results; or 0
 * @param stage the only stage, or move of the details, that may commit
 * @param stepAttemptCount stages opened since the last committed one
 * @param waits null until a leader records some for the present stage
 * @param backoff null until an attempt has exhausted a heap; a committed stage keeps it
 */
public record JobEntry(
    JobStatus status,
    @Nullable UUID keyDigest,
    @Nullable JobDetails details,
    long detailsId,
    @Nullable Stage stage,
    int stepAttemptCount,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Waits waits,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Backoff backoff) {

  /**
   * How much of its time bounds a stage has used, from which a new leader continues.
   *
   * @param blockedMillis for how long no attempt has been able to start
   * @param stallCount the attempts that ended because no node reported progress
   * @param preemptionCount the attempts that gave their memory to a job of a higher priority
   * @param servedAtMillis the leader's time since which a started job has waited for a turn; 0 if
   *     that wait is short
   */
  public record Waits(
      long blockedMillis,
      int stallCount,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) int preemptionCount,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long servedAtMillis) {
    public static final Waits NONE = new Waits(0, 0, 0);

    public Waits(long blockedMillis, int stallCount, int preemptionCount) {
      this(blockedMillis, stallCount, preemptionCount, 0);
    }

    public Waits withServedAtMillis(long newMillis) {
      return new Waits(blockedMillis, stallCount, preemptionCount, newMillis);
    }
  }

  /**
   * How the job's stages are reduced because attempts have exhausted a heap with the whole budget.
   *
   * @param halvingCount how often the work of a stage is halved
   * @param minWorkerBytes the memory that each worker gets if possible
   */
  public record Backoff(int halvingCount, long minWorkerBytes) {
    public static final Backoff NONE = new Backoff(0, 0);
  }

  JobEntry(
      JobStatus status,
      @Nullable UUID keyDigest,
      @Nullable JobDetails details,
      long detailsId,
      @Nullable Stage stage,
      int stepAttemptCount) {
    this(status, keyDigest, details, detailsId, stage, stepAttemptCount, null, null);
  }

  /** An open stage, which writes the artifact {@code artifactId}. */
  public record Stage(long artifactId, StagePlan plan) {
    /** Returns the artifact ids that the stage's layers may be written under. */
    public LongStream streamLayerIds() {
      return LongStream.range(artifactId, artifactId + plan.listLayers().size());
    }
  }

  static JobEntry createQueued(
      long jobNumber, JobRequest request, long nowMillis, long clientTimeMillis) {
    return new JobEntry(
        JobStatus.createQueued(jobNumber, request, nowMillis).withClientTime(clientTimeMillis),
        IdempotencyTable.digestKey(request.user(), request.idempotencyKey()),
        JobDetails.fromRequest(request),
        0,
        null,
        0);
  }

  /** A failed index build keeps its small request, from which the leader retries it. */
  static boolean keepsDetails(JobKind kind, JobState state) {
    return state != JobState.CANCELLED && (state != JobState.FAILED || kind.buildsIndex());
  }

  /** Returns the job; its details must not be in a blob. */
  public JobRecord job() {
    if (detailsId != 0) {
      throw new IllegalStateException("the details of " + status.jobId() + " are in a blob");
    }
    return new JobRecord(status, details != null ? details : JobDetails.fromStatus(status));
  }

  /** Returns the artifact id of the open stage, or 0. */
  public long intentId() {
    return stage == null ? 0 : stage.artifactId();
  }

  public boolean hasOpenTasks() {
    return stage != null && stage.plan().execution() == StagePlan.Execution.TASKS;
  }

  JobEntry openStage(Stage newStage, long nowMillis) {
    boolean queued = status.state() == JobState.QUEUED;
    JobStatus running =
        status.withState(
            JobState.RUNNING,
            status.attemptCount() + (queued || stage != null || stepAttemptCount > 0 ? 1 : 0),
            queued ? nowMillis : status.startedAtMillis(),
            0,
            null);
    return new JobEntry(
        running, keyDigest, details, 0, newStage, stepAttemptCount + 1, waits, backoff);
  }

  JobEntry abortStage() {
    return new JobEntry(status, keyDigest, details, 0, null, stepAttemptCount, waits, backoff);
  }

  JobEntry commitStage(CommittedStage step, StagePlan.Output output) {
    return new JobEntry(
        status, keyDigest, job().details().addStage(step, output), 0, null, 0, null, backoff);
  }

  /** Ends the job; only a complete one keeps its stages. */
  JobEntry finishJob(JobState state, JobRecord.@Nullable Failure failure, long nowMillis) {
    List<CommittedStage> steps = state == JobState.COMPLETE ? job().steps() : List.of();
    return new JobEntry(
        status.withState(
            state, status.attemptCount(), status.startedAtMillis(), nowMillis, failure),
        keyDigest,
        keepsDetails(status.kind(), state)
            ? new JobDetails(job().request(), steps, List.of())
            : null,
        0,
        null,
        0);
  }

  JobEntry openDetails(long artifactId) {
    Stage move = new Stage(artifactId, StagePlan.createStep(List.of()));
    return new JobEntry(status, keyDigest, details, 0, move, 0);
  }

  JobEntry commitDetails(byte[] summary) {
    return new JobEntry(status.withReport(summary, null), keyDigest, null, intentId(), null, 0);
  }

  JobEntry changeUser(String user) {
    return new JobEntry(
        status.withUser(user), null, details, detailsId, stage, stepAttemptCount, waits, backoff);
  }

  JobEntry recordWaits(Waits newWaits) {
    return new JobEntry(
        status, keyDigest, details, detailsId, stage, stepAttemptCount, newWaits, backoff);
  }

  JobEntry recordBackoff(Backoff newBackoff) {
    return new JobEntry(
        status, keyDigest, details, detailsId, stage, stepAttemptCount, waits, newBackoff);
  }

  /** Returns the artifacts of the job's result; a build's artifact belongs to its snapshot. */
  List<Long> listResultIds() {
    return status.kind().isBuild() || (status.kind().usesBackup() && status.state().isTerminal())
        ? List.of()
        : job().steps().stream().map(CommittedStage::artifactId).toList();
  }

  List<Long> listCheckpointIds() {
    return job().details().checkpoints().stream().map(CommittedStage::artifactId).toList();
  }
}
