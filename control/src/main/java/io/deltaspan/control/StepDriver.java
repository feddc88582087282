package io.deltaspan.control;

import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.StepAssignment;
import io.deltaspan.control.model.StepResult;
import java.util.concurrent.CompletableFuture;

/** Runs this node's share of a step. */
public interface StepDriver {
  /** A step in progress on this node. */
  interface RunningStep {
    /**
     * Completes when this node's parts are durable. A step that fails with {@code UNAVAILABLE} is
     * attempted again; any other code, from any participant, fails the job.
     */
    CompletableFuture<StepResult> getResult();

    JobRecord.Progress getProgress();

    /** Makes the step fail soon with {@code UNAVAILABLE}. Does not block. */
    void abort();
  }

  /** Does not block. */
  RunningStep startStep(StepAssignment assignment);

  /** Returns the few bytes that a list of jobs needs of {@code job}'s details. */
  default byte[] summarizeJob(JobRecord job) {
    return new byte[0];
  }
}
