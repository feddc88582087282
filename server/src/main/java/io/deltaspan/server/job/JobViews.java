package io.deltaspan.server.job;

import io.deltaspan.api.ErrorResponse;
import io.deltaspan.api.Job;
import io.deltaspan.api.JobTrace;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobState;
import io.deltaspan.control.model.JobStatus;
import io.deltaspan.jobs.JobTotals;
import io.deltaspan.jobs.JobType;
import io.deltaspan.jobs.JobTypes;
import io.deltaspan.jobs.sssp.SearchPlans;
import io.deltaspan.jobs.trace.StageTrace;
import io.deltaspan.query.result.StageOutput;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Presents catalog jobs in the API's terms. */
public final class JobViews {

  /** Below this progress, a first stage says too little about the time left. */
  private static final double MIN_ESTIMATE_FRACTION = 0.1;

  /** After a restart, a stage that has run this long has a rate at any progress. */
  private static final double MIN_ESTIMATE_SECONDS = 3;

  private JobViews() {}

  /** {@code nowMillis} is the leader's wall clock. */
  public static Job describeJob(JobTypes types, JobRecord job, long nowMillis) {
    JobType<?> type = types.getType(job.request());
    byte[] summary = job.status().summary();
    Job.Summary result = job.state() == JobState.COMPLETE ? type.describeResult(job) : null;
    return createJob(
        job.status(),
        selectSnapshotId(job.status(), JobTotals.findCreatedSnapshotId(job)),
        summary != null ? JobTotals.decode(summary) : type.sumTotals(job),
        result,
        type.listNotes(job, result),
        nowMillis);
  }

  /** Describes a finished job as an item of a list. */
  public static Job describeJob(JobStatus job) {
    return describeJob(job, job.finishedAtMillis());
  }

  /** Describes an item of a list of jobs. */
  public static Job describeJob(JobStatus job, long nowMillis) {
    JobTotals totals = JobTotals.decode(Objects.requireNonNull(job.summary()));
    return createJob(
        job, selectSnapshotId(job, totals.createdSnapshotId()), totals, null, List.of(), nowMillis);
  }

  /** Returns {@code job} as the response to its submission showed it. */
  public static Job describeAsQueued(Job job) {
    return new Job(
        job.jobId(),
        job.kind(),
        "queued",
        job.snapshot(),
        job.snapshotId(),
        job.user(),
        job.priority(),
        job.submittedAt(),
        null,
        null,
        new Job.Metrics(0, 0, 0, 0, 0, 0, 0, 0, 0, 0),
        null,
        job.indexed(),
        job.search(),
        job.notes());
  }

  private static @Nullable Long selectSnapshotId(JobStatus job, @Nullable Long createdId) {
    return job.kind().createsSnapshot() || job.kind().usesBackup()
        ? createdId
        : Long.valueOf(job.snapshotArtifactId());
  }

  private static Job createJob(
      JobStatus job,
      @Nullable Long snapshotId,
      JobTotals totals,
      Job.@Nullable Summary summary,
      List<String> notes,
      long nowMillis) {
    JobRecord.Failure failure = job.failure();
    return new Job(
        job.jobId(),
        job.kind().getName(),
        job.state().name().toLowerCase(Locale.ROOT),
        job.snapshotName(),
        snapshotId,
        job.user(),
        job.priority(),
        Instant.ofEpochMilli(job.submittedAtMillis()).toString(),
        job.state() == JobState.RUNNING || job.progress() != null
            ? describeProgress(job, nowMillis, totals)
            : null,
        summary,
        describeMetrics(job, nowMillis, totals),
        failure == null ? null : new ErrorResponse(failure.code(), failure.message()),
        totals.indexUse() == JobTotals.IndexUse.NOT_APPLICABLE
            ? null
            : totals.indexUse() == JobTotals.IndexUse.USED,
        totals.plan() == null ? null : SearchPlans.describePlan(totals.plan()),
        Stream.concat(listNotes(job, totals).stream(), notes.stream()).toList());
  }

  private static List<String> listNotes(JobStatus job, JobTotals totals) {
    return totals.indexUse() != JobTotals.IndexUse.MISSING
        ? List.of()
        : List.of(
            "the job runs without an index, which can be 100 times slower, because snapshot %1$s had none at its start; unless the snapshot's index_state is building or ready, run 'deltaspan snapshot reindex %1$s'"
                .formatted(job.snapshotName()));
  }

  public static JobTrace describeTrace(JobRecord job) {
    return StageTrace.describeSteps(
        job.steps().stream().map(step -> StageOutput.decode(step).trace()).toList());
  }

  private static Job.Progress describeProgress(JobStatus job, long nowMillis, JobTotals totals) {
    JobRecord.Progress step =
        Objects.requireNonNullElse(job.progress(), JobRecord.Progress.STARTING);
    int sourceCount = totals.sourceCount();
    int doneCount = totals.storedSourceCount();
    if (step.phase().startsWith(JobRecord.Progress.WAITING_PREFIX)) {
      return new Job.Progress(
          step.phase(), (double) doneCount / Math.max(1, sourceCount), null, describeRestart(job));
    }
    if (sourceCount == 0) {
      return estimateProgress(job, nowMillis, totals, step.phase(), step.fraction());
    }
    return estimateProgress(
        job,
        nowMillis,
        totals,
        doneCount + " of " + sourceCount + " sources stored",
        (doneCount + step.fraction() * (sourceCount - doneCount)) / sourceCount);
  }

  private static Job.Progress estimateProgress(
      JobStatus job, long nowMillis, JobTotals totals, String phase, double fraction) {
    // The time before a restart includes the outage, so only the running stage has a rate then.
    JobRecord.Progress stage = job.attemptCount() > 1 ? job.progress() : null;
    double elapsedSeconds =
        (stage == null ? Math.max(0, nowMillis - job.startedAtMillis()) : stage.stageMillis())
            / 1000.0;
    double doneShare = stage == null ? fraction : stage.fraction();
    boolean hasRate =
        doneShare > 0
            && elapsedSeconds > 0
            && (doneShare >= MIN_ESTIMATE_FRACTION
                || (stage == null
                    ? totals.stepCount() > 0
                    : elapsedSeconds >= MIN_ESTIMATE_SECONDS));
    return new Job.Progress(
        phase,
        fraction,
        hasRate ? elapsedSeconds * Math.max(0, 1 - doneShare) / doneShare : null,
        describeRestart(job));
  }

  private static @Nullable String describeRestart(JobStatus job) {
    String cause = job.progress() == null ? null : job.progress().restartCause();
    return job.attemptCount() < 2
        ? null
        : "attempt %d started because %s"
            .formatted(job.attemptCount(), Objects.requireNonNullElse(cause, "the leader changed"));
  }

  private static Job.Metrics describeMetrics(JobStatus job, long nowMillis, JobTotals totals) {
    long endMillis = job.state().isTerminal() ? job.finishedAtMillis() : nowMillis;
    return new Job.Metrics(
        totals.superstepCount(),
        totals.bytesSent(),
        totals.frameCount(),
        totals.relaxationsPerArc(),
        totals.workImbalance(),
        totals.receiveImbalance(),
        job.attemptCount(),
        totals.stepCount(),
        totals.resultBytes(),
        Math.max(0, endMillis - job.submittedAtMillis()) / 1000.0);
  }
}
