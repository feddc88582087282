package io.deltaspan.jobs.index;

import io.deltaspan.control.model.StagePlan;
import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.hierarchy.build.IndexOutput;
import io.deltaspan.engine.hierarchy.prune.PruningUpdater;
import io.deltaspan.engine.hierarchy.stage.CellPreparer;
import io.deltaspan.engine.mst.IdleReduction;
import io.deltaspan.engine.mst.WarmUpForest;
import io.deltaspan.engine.plan.CollectiveBatchRunner;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.jobs.index.IndexStages.Checkpoint;
import io.deltaspan.jobs.index.IndexStages.Step;
import io.deltaspan.jobs.stage.CellAssigner;
import io.deltaspan.jobs.stage.StageContext;
import io.deltaspan.jobs.stage.StageProgram;
import io.deltaspan.runtime.WorkCounters;
import io.deltaspan.runtime.Worker;
import java.util.BitSet;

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
      IdleReduction reduction = new IdleReduction(snapshot, worker.getExchange().getRank());
      context.getIdleExecutor().submitWork(reduction.estimateStepBytes(), reduction);
    }
    if (context.getPlan().output() == StagePlan.Output.CHECKPOINT) {
      Checkpoint checkpoint =
          BaseIndex.find(context)
              .map(base -> updatePruning(worker, base))
              .orElseGet(() -> pruneAllCells(worker));
      return new Outcome(checkpoint, WorkCounters.ZERO, false);
    }
    WorkCounters counters = CollectiveBatchRunner.prepareSnapshot(worker, interleavedSnapshot);
    return new Outcome(new IndexOutput(0, 0, counters, false), counters, true);
  }

  private Checkpoint pruneAllCells(Worker worker) {
    boolean isContractible = CellPreparer.prepareCells(worker, snapshot);
    return new Checkpoint(isContractible ? Step.FULL_BUILD : Step.NO_INDEX, 0, new BitSet());
  }

  private Checkpoint updatePruning(Worker worker, BaseIndex base) {
    int cellCount = snapshot.layout().countCells();
    long indexId = base.index().artifactId();
    return new PruningUpdater(
            worker,
            snapshot.layout(),
            snapshot.openReader(),
            base.openPruning(cellCount),
            base.findChangedCells(cellCount))
        .updateCells(context.getPlan().scope() == null)
        .map(cells -> CellPreparer.prepareUpdate(worker, cells, cellCount))
        .map(cells -> new Checkpoint(Step.UPDATE, indexId, cells))
        .orElseGet(() -> new Checkpoint(Step.SEARCH, indexId, new BitSet()));
  }
}
