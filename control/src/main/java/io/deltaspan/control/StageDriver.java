package io.deltaspan.control;

import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobRequest;
import io.deltaspan.control.model.JobStatus;
import io.deltaspan.control.model.StageAssignment;
import io.deltaspan.control.model.StagePlan;
import io.deltaspan.control.model.StageResult;
import io.deltaspan.control.model.Upload;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Gives jobs their meaning: it plans their stages, and runs this node's share of each. */
public interface StageDriver {
  /** A stage in progress on this node. */
  interface RunningStage {
    /**
     * Completes when this node's parts are durable. A stage that fails with {@code UNAVAILABLE} or
     * {@code BUSY} is attempted again; any other code, from any participant, fails the job.
     */
    CompletableFuture<StageResult> getResult();

    /**
     * Opens the stage {@code next} for workers whose result {@link StageResult#continues}. {@link
     * #getResult} describes that stage from then on. Does not block.
     */
    default void continueStage(StageAssignment next) {
      throw new UnsupportedOperationException("the step has a single stage");
    }

    JobRecord.Progress getProgress();

    /**
     * Returns the longest time for which a worker has neither computed nor waited for other
     * workers. Does not block.
     */
    default Duration measureBlockedTime() {
      return Duration.ZERO;
    }

    /** Makes the stage fail soon with {@code UNAVAILABLE}. Does not block. */
    void abort();
  }

  /** Returns false if {@link #planStage} would return a collective stage. Does not block. */
  default boolean mayPlanTasks(JobRecord job) {
    return false;
  }

  /**
   * Selects, among the complete jobs of the same kind on the ancestors of the snapshot of {@code
   * job}, those whose details {@link #acceptsBase} should see. Does not block.
   */
  default Predicate<JobStatus> createBaseFilter(JobRecord job) {
    return _ -> false;
  }

  /**
   * Returns whether {@link #planStage} should get {@code base} as its draft's input job. The draft
   * then also has the artifacts of that result, which the plan may add to its inputs.
   */
  default boolean acceptsBase(JobRecord job, JobRecord base) {
    return false;
  }

  /**
   * Plans the next stage of a job, on the leader. It may read the inputs of {@code draft}, whose
   * own plan is a collective stage on the snapshot, its index, the input job and the checkpoints. A
   * task stage opens once its {@link StagePlan#memoryShare}, at most 1, is free.
   */
  default StagePlan planStage(StageAssignment draft) {
    return draft.plan();
  }

  /**
   * Returns the share that the task stage {@code plan} needs beside another of its kind with the
   * same inputs, whose decoded values it shares.
   */
  default double estimateOwnShare(StageAssignment draft, StagePlan plan) {
    return plan.memoryShare();
  }

  /**
   * Returns whether the stages of {@code job} need less memory with a larger {@link
   * StagePlan#decodeHalvingCount} than {@code halvingCount}. Does not block.
   */
  default boolean canHalveStage(JobRecord job, int halvingCount) {
    return false;
  }

  /** Starts a collective stage. Does not block. */
  RunningStage startStage(StageAssignment assignment);

  /** Returns the program of a task stage that {@link #planStage} has planned. It may block. */
  default TaskProgram openTasks(StageAssignment assignment) {
    throw new UnsupportedOperationException("the driver plans no task stages");
  }

  /** Returns the expected size of one copy of what the unfinished {@code job} has yet to write. */
  default long estimateRemainingBytes(JobRecord job) {
    return job.request().diskBytes();
  }

  /** Returns the uploaded chunks that {@code request} reads, which its submission commits. */
  default List<Upload> listUploads(JobRequest request) {
    return List.of();
  }

  /** Returns the size of the input job's details, which every stage of {@code request} copies. */
  default long countInputJobBytes(JobRequest request) {
    return 0;
  }

  /** Returns the few bytes that a list of jobs needs of {@code job}'s details. */
  default byte[] summarizeJob(JobRecord job) {
    return new byte[0];
  }
}
