package io.deltaspan.jobs.index;

import io.deltaspan.control.model.StagePlan;
import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.hierarchy.build.IndexOutput;
import io.deltaspan.engine.hierarchy.prune.EdgePruner;
import io.deltaspan.engine.hierarchy.stage.BuildStage;
import io.deltaspan.engine.hierarchy.stage.CellPreparer;
import io.deltaspan.engine.mst.WarmUpForest;
import io.deltaspan.engine.plan.CollectiveBatchRunner;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.jobs.stage.CellAssigner;
import io.deltaspan.jobs.stage.StageContext;
import io.deltaspan.jobs.stage.StageProgram;
import io.deltaspan.runtime.WorkCounters;
import io.deltaspan.runtime.Worker;

/**
 * The collective stages of an index build. A checkpoint prunes the snapshot. A result prepares the
 * plain searches of a snapshot for which no index is worth building.
 */
final class PreparationProgram implements StageProgram {
  private final StageContext context;
  private final AssignedSnapshot snapshot;
  private final AssignedSnapshot interleavedSnapshot;

  PreparationProgram(StageContext context, WarmUpMarkers warmUps) {
    this.context = context;
    snapshot = context.assignSnapshot();
    interleavedSnapshot = context.assignSnapshot(CellAssigner.Order.INTERLEAVED);
    warmUps.startWarmUp(snapshot.layout(), context.getReadableNodes().size());
  }

  @Override
  public Outcome runWorker(Worker worker) {
    SnapshotLayout layout = snapshot.layout();
    // First, so that its compilations end during the build and not during the next job.
    if (IndexStages.needsWarmUp(context, layout)) {
      WarmUpForest.runForests(worker, snapshot);
    }
    if (context.getPlan().output() == StagePlan.Output.CHECKPOINT) {
      BuildStage next =
          CellPreparer.prepareCells(worker, snapshot)
              ? IndexStages.createPlanner(context.listParticipants())
                  .planFullBuild(layout.countCells(), EdgePruner.needsPruning(layout))
              : null;
      return new Outcome(new IndexStages.Checkpoint(next, 0), WorkCounters.ZERO, false);
    }
    WorkCounters counters = CollectiveBatchRunner.prepareSnapshot(worker, interleavedSnapshot);
    return new Outcome(new IndexOutput(0, 0, counters, false), counters, true);
  }
}
