package io.deltaspan.jobs;

import io.deltaspan.api.BodyLimit;
import io.deltaspan.api.Job;
import io.deltaspan.api.JobSubmission;
import io.deltaspan.api.SnapshotQuery;
import io.deltaspan.common.Role;
import io.deltaspan.control.TaskProgram;
import io.deltaspan.control.model.JobKind;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobRequest;
import io.deltaspan.control.model.JobStatus;
import io.deltaspan.control.model.StagePlan;
import io.deltaspan.control.model.Upload;
import io.deltaspan.jobs.stage.StageContext;
import io.deltaspan.jobs.stage.StageProgram;
import io.deltaspan.query.rows.ExportPlanner;
import io.deltaspan.query.rows.ResultRows;
import io.deltaspan.query.rows.RowSource;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Everything that is particular to one type of job, from its request to its result. One instance
 * serves all jobs of a node. The defaults describe a job of collective stages.
 *
 * @param <R> the body of a submission
 */
public interface JobType<R extends JobSubmission> {
  /** The route {@code POST /v1/jobs/name}, and its summary in the OpenAPI document. */
  record Endpoint<R>(String name, String summary, Class<R> requestClass, BodyLimit bodyLimit) {}

  JobKind getKind();

  /** Returns null if no route below {@code /v1/jobs} submits this type. */
  @Nullable Endpoint<R> getEndpoint();

  default Role getSubmitterRole() {
    return Role.ANALYST;
  }

  /**
   * Returns whether this type runs the jobs of {@code kind} that read the snapshot {@code
   * snapshotId}, which is 0 for none. Types that share a kind override it.
   */
  default boolean runsJob(JobKind kind, long snapshotId) {
    return kind == getKind();
  }

  // On the node that receives the submission.

  /** Returns false to pass {@code request} to another type with the same request class. */
  default boolean acceptsRequest(R request) {
    return true;
  }

  /** Validates {@code request}, resolves its names and estimates its resources. It may block. */
  JobRequest prepareJob(Submission submission, R request);

  /**
   * Fails with {@code CONFLICT} if a name in {@code request} refers to something else than it did
   * for the earlier job. The catalog has compared the digests of the two requests.
   */
  default void checkRepetition(Repetition repetition, R request) {
    if (request instanceof SnapshotQuery query) {
      repetition.requireSameSnapshot(query.snapshot(), query.snapshotId());
    }
  }

  /** Compares {@code request} with an earlier job that has no digest, as in release 0.1.0. */
  default boolean matchesWithoutDigest(Repetition repetition, R request) {
    return request instanceof SnapshotQuery query && repetition.hasSnapshotName(query.snapshot());
  }

  // On the leader.

  /** See {@link StageDriver#createBaseFilter}. */
  default Predicate<JobStatus> createBaseFilter(JobRecord job) {
    return _ -> false;
  }

  /** See {@link StageDriver#acceptsBase}. */
  default boolean acceptsBase(JobRecord job, JobRecord base) {
    return false;
  }

  /** See {@link StageDriver#planStage}. */
  default StagePlan planStage(StageContext draft) {
    return draft.getPlan();
  }

  /** See {@link StageDriver#mayPlanTasks}. */
  default boolean mayPlanTasks(JobRecord job) {
    return false;
  }

  /** See {@link StageDriver#estimateOwnShare}. */
  default double estimateOwnShare(StageContext draft, StagePlan plan) {
    return plan.memoryShare();
  }

  /** See {@link StageDriver#estimateRemainingBytes}. */
  default long estimateRemainingBytes(JobRecord job) {
    return job.request().diskBytes();
  }

  /** See {@link StageDriver#canHalveStage}. The default halves the budget up to three times. */
  default boolean canHalveStage(JobRecord job, int halvingCount) {
    return halvingCount < 3;
  }

  /** See {@link StageDriver#listUploads}. */
  default List<Upload> listUploads(JobRequest request) {
    return List.of();
  }

  /** See {@link StageDriver#countInputJobBytes}. */
  default long countInputJobBytes(JobRequest request) {
    return 0;
  }

  // On every participant of a stage.

  /** Returns the program of a collective stage. It may block. */
  StageProgram createProgram(StageContext context);

  /** Returns the program of a task stage that {@link #planStage} has planned. It may block. */
  default TaskProgram createTaskProgram(StageContext context) {
    throw new UnsupportedOperationException(getKind() + " jobs have no task stages");
  }

  /** Returns how often the memory budget of a collective stage with {@code plan} is halved. */
  default int countBudgetHalvings(StagePlan plan) {
    return plan.decodeHalvingCount();
  }

  // On any node that describes a job.

  /** Returns what a list of jobs shows of the committed stages of {@code job}. */
  default JobTotals sumTotals(JobRecord job) {
    return JobTotals.sumStages(job, null);
  }

  /**
   * Returns the rows that every kind of export reads. The default serves distances and forests, and
   * its reads refuse other jobs.
   *
   * @param timeout how long a read may wait for memory
   */
  default RowSource openRows(ExportPlanner planner, String jobId, Duration timeout) {
    return new ResultRows(planner, jobId, timeout);
  }

  /** Returns the summary of the complete {@code job}, or null if the type has none. */
  default Job.@Nullable Summary describeResult(JobRecord job) {
    return null;
  }

  /** Returns what the user should know about {@code job}, whose summary is that of its result. */
  default List<String> listNotes(JobRecord job, Job.@Nullable Summary summary) {
    return List.of();
  }
}
