package io.deltaspan.jobs.sssp;

import io.deltaspan.common.PackedJson;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.NodeRecord;
import io.deltaspan.control.model.StageAssignment;
import io.deltaspan.control.model.StagePlan;
import io.deltaspan.engine.batch.MemoryBackoff;
import io.deltaspan.engine.batch.SourceBatchOutput;
import io.deltaspan.engine.hierarchy.IndexSummary;
import io.deltaspan.engine.hierarchy.query.IndexedBatchPlan;
import io.deltaspan.engine.hierarchy.query.IndexedBatchTasks;
import io.deltaspan.engine.hierarchy.query.SweepTotals;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.jobs.stage.StageContext;
import io.deltaspan.jobs.stage.StageProgram;
import io.deltaspan.jobs.stage.TaskStageProgram;
import io.deltaspan.query.result.IndexState;
import io.deltaspan.query.result.LoadDetail;
import io.deltaspan.query.result.SearchPlan;
import io.deltaspan.query.result.SsspDetail;
import io.deltaspan.query.result.SsspSpec;
import io.deltaspan.runtime.StageNode;
import io.deltaspan.runtime.TaskSet;
import io.deltaspan.runtime.WorkCounters;
import java.util.List;

/** Computes the next wave of a job's sources with the index, as a task stage. */
public final class IndexedBatchProgram implements TaskStageProgram {
  /** {@code remainingCount} includes the sources of this wave. */
  public record Parameters(
      long indexArtifactId, IndexedBatchPlan wave, int remainingCount, SearchPlan plan) {}

  private final StageContext context;
  private final Parameters parameters;
  private final SnapshotLayout layout;

  public IndexedBatchProgram(StageContext context, StagePlan plan) {
    this.context = context;
    parameters = plan.parameters().unpackStrictly(Parameters.class);
    layout = LoadDetail.decodeLayout(context.getSnapshot());
  }

  /** Keeps the draft's collective step if the job has no index, or its top graph is too large. */
  public static StagePlan planStage(StageContext context, StageAssignment draft) {
    long indexArtifactId =
        SsspSpec.Search.decode(draft.job()).noIndex()
            ? 0
            : IndexState.findUsableIndex(context.getSnapshot());
    if (indexArtifactId == 0) {
      return draft.plan();
    }
    SnapshotLayout layout = LoadDetail.decodeLayout(context.getSnapshot());
    IndexSummary summary =
        IndexSummary.load(context.getReader().openArtifact(indexArtifactId), layout.countCells());
    long[] remaining = SsspProgram.listRemainingSources(draft.job());
    List<NodeRecord> nodes = draft.participants();
    int workerCount = nodes.stream().mapToInt(NodeRecord::threadCount).sum();
    long workerBytes =
        nodes.stream()
            .mapToLong(node -> node.memoryBytes() / node.threadCount())
            .min()
            .orElseThrow();
    long nodeBytes = findMinMemoryBytes(nodes);
    MemoryBackoff backoff =
        SsspProgram.createBackoff(draft.job(), draft.plan().decodeHalvingCount());
    if (!IndexedBatchPlan.canReplicateTop(
        layout, summary, remaining.length, workerCount, workerBytes, nodeBytes, backoff)) {
      return draft.plan();
    }
    IndexedBatchPlan wave =
        IndexedBatchPlan.create(layout, summary, remaining, workerCount, workerBytes, backoff);
    return new StagePlan(
        StagePlan.Execution.TASKS,
        StagePlan.Output.RESULT,
        draft.plan().inputIds(),
        PackedJson.pack(
            new Parameters(
                indexArtifactId,
                wave,
                remaining.length,
                SearchPlan.create(
                    context.getSnapshot(),
                    false,
                    false,
                    SsspSpec.Search.decode(draft.job()).sourceAddresses().length,
                    workerCount))),
        draft.job().request().interactive()
            ? wave.estimatePeakShare(layout, summary, workerCount, nodeBytes)
            : wave.estimateMemoryShare(layout, summary, workerCount, nodeBytes));
  }

  private static long findMinMemoryBytes(List<NodeRecord> nodes) {
    return nodes.stream().mapToLong(NodeRecord::memoryBytes).min().orElseThrow();
  }

  /** See {@link IndexedBatchPlan#estimateOwnShare}. */
  public double estimateOwnShare(List<NodeRecord> nodes) {
    return parameters
        .wave()
        .estimateOwnShare(
            layout,
            IndexSummary.load(
                context.getReader().openArtifact(parameters.indexArtifactId()),
                layout.countCells()),
            nodes.stream().mapToInt(NodeRecord::threadCount).sum(),
            findMinMemoryBytes(nodes));
  }

  @Override
  public TaskSet createTasks(StageNode node) {
    return new IndexedBatchTasks(
        node,
        layout,
        context.getReader().openArtifact(parameters.indexArtifactId()),
        parameters.wave());
  }

  @Override
  public JobRecord.Progress describeProgress(double fraction) {
    return new JobRecord.Progress(
        fraction == 0 ? "search" : "sweep",
        fraction * parameters.wave().sourceAddresses().length / parameters.remainingCount());
  }

  @Override
  public StageProgram.Outcome describeResult(List<byte[]> totals, WorkCounters counters) {
    SourceBatchOutput sweeps = SweepTotals.decodeBatch(layout, parameters.wave(), totals);
    SourceBatchOutput wave =
        new SourceBatchOutput(sweeps.sources(), sweeps.counters().add(counters));
    return new StageProgram.Outcome(
        new SsspDetail(wave, parameters.indexArtifactId(), false, parameters.plan()),
        wave.counters(),
        wave.sources().size() == parameters.remainingCount());
  }
}
