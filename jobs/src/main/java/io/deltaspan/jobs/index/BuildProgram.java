package io.deltaspan.jobs.index;

import io.deltaspan.control.model.JobRecord;
import io.deltaspan.engine.hierarchy.PartSize;
import io.deltaspan.engine.hierarchy.stage.BuildInputs;
import io.deltaspan.engine.hierarchy.stage.BuildStage;
import io.deltaspan.engine.hierarchy.stage.BuildTasks;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.format.snapshot.SnapshotReader;
import io.deltaspan.jobs.stage.StageContext;
import io.deltaspan.jobs.stage.StageProgram;
import io.deltaspan.jobs.stage.TaskStageProgram;
import io.deltaspan.query.result.LoadDetail;
import io.deltaspan.runtime.StageNode;
import io.deltaspan.runtime.TaskSet;
import io.deltaspan.runtime.WorkCounters;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A task stage of an index build, which contracts cells or groups. */
final class BuildProgram implements TaskStageProgram {
  private static final double CELL_PROGRESS_SHARE = 0.9;

  private final StageContext context;
  private final WarmUpMarkers warmUps;
  private final IndexStages.Parameters parameters;
  private IndexStages.Totals totals;

  BuildProgram(StageContext context, WarmUpMarkers warmUps) {
    this.context = context;
    this.warmUps = warmUps;
    parameters = context.getPlan().parameters().unpackStrictly(IndexStages.Parameters.class);
    totals = parameters.totals();
  }

  @Override
  public TaskSet createTasks(StageNode node) {
    SnapshotLayout layout = LoadDetail.decodeLayout(context.getSnapshot());
    warmUps.startWarmUp(layout, context.getReadableNodes().size());
    PartSource snapshot =
        context.getReader().openArtifact(context.getSnapshot().load().artifactId());
    return parameters
        .planner()
        .createTasks(
            node,
            parameters.stage(),
            new BuildInputs(
                layout,
                SnapshotReader.open(snapshot),
                LoadDetail.decode(context.getSnapshot()).derivation() != null,
                openInput(parameters.previousId()),
                openInput(parameters.preparedId())),
            context.getOutputCache());
  }

  private @Nullable PartSource openInput(long artifactId) {
    return artifactId == 0 ? null : context.getReader().openArtifact(artifactId);
  }

  /** Each level of groups takes half of what remains. */
  @Override
  public JobRecord.Progress describeProgress(double fraction) {
    int level = parameters.stage().firstLevel();
    return new JobRecord.Progress(
        "contract",
        level == 0
            ? CELL_PROGRESS_SHARE * fraction
            : 1 - (1 - CELL_PROGRESS_SHARE) * (2 - fraction) / Math.pow(2, level));
  }

  @Override
  public Outcome finishStage(Summary summary) {
    long unplannedCount =
        BuildTasks.decodeSizes(summary.totals()).stream().filter(PartSize::needsPlan).count();
    totals =
        new IndexStages.Totals(
            parameters.totals().writtenBytes() + summary.sizeBytes(),
            parameters.totals().unplannedCellCount() + (int) unplannedCount);
    if (!parameters.stage().isLast()) {
      return TaskStageProgram.super.finishStage(summary);
    }
    // The index has the parts of all its stages.
    Outcome outcome =
        TaskStageProgram.super.finishStage(
            new Summary(summary.totals(), totals.writtenBytes(), summary.nodes()));
    SnapshotLayout layout = LoadDetail.decodeLayout(context.getSnapshot());
    return new Outcome(
        outcome.output(),
        true,
        PlanJob.prepareFollowUp(
            context.getJob(),
            layout,
            BitSet.valueOf(parameters.stage().changedCells()).cardinality(),
            totals.unplannedCellCount()));
  }

  @Override
  public StageProgram.Outcome describeResult(List<byte[]> sizes, WorkCounters counters) {
    BuildStage stage = parameters.stage();
    if (stage.isLast()) {
      return new StageProgram.Outcome(BuildTasks.decodeOutput(sizes, counters), counters, true);
    }
    BuildStage next = parameters.planner().planNextStage(stage, BuildTasks.decodeSizes(sizes));
    return new StageProgram.Outcome(
        new IndexStages.Checkpoint(IndexStages.Step.NEXT_LEVEL, 0, new byte[0], next, totals),
        counters,
        false);
  }
}
