package io.deltaspan.control.catalog;

import io.deltaspan.control.model.CommittedStep;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobRequest;
import io.deltaspan.control.model.JobState;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A job with the state that only the scheduler needs.
 *
 * @param intentId the artifact id of the only attempt that may commit, or 0
 * @param stepAttemptCount attempts started since the last committed step
 */
public record JobEntry(JobRecord job, long intentId, int stepAttemptCount) {
  static JobEntry createQueued(String jobId, JobRequest request, long nowMillis) {
    return new JobEntry(
        new JobRecord(jobId, request, JobState.QUEUED, List.of(), 0, nowMillis, 0, 0, null, null),
        0,
        0);
  }

  JobEntry startAttempt(long artifactId, long nowMillis) {
    boolean queued = job.state() == JobState.QUEUED;
    return new JobEntry(
        new JobRecord(
            job.jobId(),
            job.request(),
            JobState.RUNNING,
            job.steps(),
            job.attemptCount() + (queued || intentId != 0 ? 1 : 0),
            job.submittedAtMillis(),
            queued ? nowMillis : job.startedAtMillis(),
            0,
            null,
            null),
        artifactId,
        stepAttemptCount + 1);
  }

  JobEntry commitStep(CommittedStep step, boolean lastStep, long nowMillis) {
    List<CommittedStep> steps = Stream.concat(job.steps().stream(), Stream.of(step)).toList();
    return lastStep
        ? closeIntent(JobState.COMPLETE, steps, nowMillis, null)
        : closeIntent(JobState.RUNNING, steps, 0, null);
  }

  /** Ends the job without results. */
  JobEntry abandonJob(JobState state, JobRecord.@Nullable Failure failure, long nowMillis) {
    return closeIntent(state, List.of(), nowMillis, failure);
  }

  private JobEntry closeIntent(
      JobState state,
      List<CommittedStep> steps,
      long finishedAtMillis,
      JobRecord.@Nullable Failure failure) {
    return new JobEntry(
        new JobRecord(
            job.jobId(),
            job.request(),
            state,
            steps,
            job.attemptCount(),
            job.submittedAtMillis(),
            job.startedAtMillis(),
            finishedAtMillis,
            failure,
            null),
        0,
        0);
  }
}
