package io.deltaspan.server.step;

import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.mst.ForestOutput;
import io.deltaspan.engine.mst.ForestRunner;
import io.deltaspan.runtime.Worker;

/** Computes the minimum spanning forest. */
final class MstProgram implements StepProgram {
  private final AssignedSnapshot snapshot;

  MstProgram(StepContext context) {
    snapshot = context.assignSnapshot();
  }

  @Override
  public Outcome runWorker(Worker worker) {
    ForestOutput forest = ForestRunner.runForest(worker, snapshot);
    return new Outcome(forest, forest.counters(), true);
  }
}
