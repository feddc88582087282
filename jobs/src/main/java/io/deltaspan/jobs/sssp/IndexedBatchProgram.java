package io.deltaspan.jobs.sssp;

import com.fasterxml.jackson.databind.JsonNode;
import io.deltaspan.common.Json;
import io.deltaspan.common.PackedJson;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.LayerPlan;
import io.deltaspan.control.model.NodeRecord;
import io.deltaspan.control.model.StagePlan;
import io.deltaspan.engine.hierarchy.query.IndexedBatchPlan;
import io.deltaspan.engine.plan.TaskBatchRunner;
import io.deltaspan.engine.strategy.SearchPlan;
import io.deltaspan.engine.strategy.TaskStrategy;
import io.deltaspan.jobs.stage.StageContext;
import io.deltaspan.jobs.stage.StageProgram;
import io.deltaspan.jobs.stage.TaskStageProgram;
import io.deltaspan.query.result.LoadDetail;
import io.deltaspan.query.result.SsspSpec;
import io.deltaspan.runtime.StageNode;
import io.deltaspan.runtime.TaskSet;
import io.deltaspan.runtime.WorkCounters;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Computes the next batch of a job's sources with the index, as a task stage. */
public final class IndexedBatchProgram implements TaskStageProgram {
  /**
   * What the leader commits with the stage's plan.
   *
   * @param wave the {@link TaskBatchRunner#batch}
   * @param remainingCount includes the sources of this batch
   */
  public record Parameters(
      long indexArtifactId, JsonNode wave, int remainingCount, SearchPlan plan) {}

  private final Parameters parameters;
  private final TaskBatchRunner<?> runner;

  public IndexedBatchProgram(StageContext context, StagePlan plan) {
    parameters = plan.parameters().unpackStrictly(Parameters.class);
    runner =
        TaskBatchRunner.decode(
            parameters.plan().method(),
            createInput(context, parameters.indexArtifactId()),
            parameters.wave());
  }

  /** Keeps the collective stage of the context's plan unless a task strategy takes the batch. */
  public static StagePlan planStage(StageContext context) {
    NextBatch batch = NextBatch.read(context);
    long[] remaining = batch.request().sourceAddresses();
    TaskBatchRunner<?> runner =
        TaskBatchRunner.planBatch(
                batch.problem(),
                createInput(context, batch.indexArtifactId()),
                remaining,
                batch.request().backoff())
            .orElse(null);
    if (runner == null) {
      return context.getPlan();
    }
    TaskStrategy.MemoryShares shares = runner.estimateShares();
    StagePlan plan =
        new StagePlan(
            StagePlan.Execution.TASKS,
            StagePlan.Output.RESULT,
            context.getPlan().inputIds(),
            PackedJson.pack(
                new Parameters(
                    batch.indexArtifactId(),
                    Json.toTree(runner.batch()),
                    remaining.length,
                    runner.describePlan(batch.problem()))),
            context.getJob().request().interactive() ? shares.peak() : shares.total());
    if (findPackedLevel(runner) == null) {
      return plan;
    }
    int cellCount = runner.input().layout().countCells();
    return plan.withLayers(List.of(new LayerPlan(batch.indexArtifactId(), cellCount)));
  }

  private static @Nullable Integer findPackedLevel(TaskBatchRunner<?> runner) {
    return runner.batch() instanceof IndexedBatchPlan batch && batch.packsCells()
        ? batch.storedLevel()
        : null;
  }

  private static TaskStrategy.Input createInput(StageContext context, long indexArtifactId) {
    List<NodeRecord> nodes = context.listParticipants();
    SsspSpec.Search spec = SsspSpec.Search.decode(context.getJob());
    return new TaskStrategy.Input(
        LoadDetail.decodeLayout(context.getSnapshot()),
        context.getReader().openArtifact(indexArtifactId).orientArcs(spec.inbound()),
        nodes.stream().mapToInt(NodeRecord::threadCount).sum(),
        nodes.stream()
            .mapToLong(node -> node.memoryBytes() / node.threadCount())
            .min()
            .orElseThrow(),
        nodes.stream().mapToLong(NodeRecord::memoryBytes).min().orElseThrow(),
        Objects.requireNonNullElse(spec.targetAddresses(), new long[0]));
  }

  /** See {@link TaskStrategy.MemoryShares#own}. */
  public double estimateOwnShare() {
    return runner.estimateShares().own();
  }

  @Override
  public TaskSet createTasks(StageNode node) {
    return runner.createTasks(node);
  }

  @Override
  public JobRecord.Progress describeProgress(double fraction) {
    return new JobRecord.Progress(
        fraction == 0 ? "search" : "sweep",
        fraction * runner.countSources() / parameters.remainingCount());
  }

  @Override
  public StageProgram.Outcome describeResult(List<byte[]> totals, WorkCounters counters) {
    return NextBatch.describeOutcome(
        runner.decodeOutput(totals).addCounters(counters),
        parameters.plan(),
        parameters.indexArtifactId(),
        parameters.remainingCount(),
        false,
        findPackedLevel(runner));
  }
}
