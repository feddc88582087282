package io.deltaspan.jobs.mst;

import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.mst.ForestOutput;
import io.deltaspan.engine.mst.ForestRunner;
import io.deltaspan.jobs.stage.StageContext;
import io.deltaspan.jobs.stage.StageProgram;
import io.deltaspan.runtime.Worker;

/** Computes the minimum spanning forest. */
public final class MstProgram implements StageProgram {
  private final AssignedSnapshot snapshot;

  public MstProgram(StageContext context) {
    snapshot = context.assignSnapshot();
  }

  @Override
  public Outcome runWorker(Worker worker) {
    ForestOutput forest = ForestRunner.runForest(worker, snapshot);
    return new Outcome(forest, forest.counters(), true);
  }
}
