package io.deltaspan.jobs.stage;

import io.deltaspan.runtime.WorkCounters;
import io.deltaspan.runtime.Worker;

/** What every worker of a stage runs. One instance serves all workers of a node. */
public interface StageProgram {
  /** A stage's result; only rank 0's is used. {@code detail} goes into {@link StageOutput}. */
  record Outcome(Object detail, WorkCounters counters, boolean lastStep) {}

  Outcome runWorker(Worker worker);
}
