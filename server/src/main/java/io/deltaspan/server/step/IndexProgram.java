package io.deltaspan.server.step;

import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.WorkCounters;
import io.deltaspan.engine.Worker;
import io.deltaspan.engine.index.IndexBuilder;
import io.deltaspan.engine.index.IndexOutput;

/** Builds a snapshot's index. */
final class IndexProgram implements StepProgram {
  private final AssignedSnapshot snapshot;

  IndexProgram(StepContext context) {
    snapshot = context.assignSnapshot();
  }

  @Override
  public Outcome runWorker(Worker worker) {
    IndexOutput index =
        IndexBuilder.isWorthBuilding(snapshot.layout())
            ? IndexBuilder.buildIndex(worker, snapshot)
            : new IndexOutput(0, 0, 0, WorkCounters.ZERO, false);
    return new Outcome(index, index.counters(), true);
  }
}
