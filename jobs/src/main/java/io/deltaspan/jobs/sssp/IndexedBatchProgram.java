package io.deltaspan.jobs.sssp;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import io.deltaspan.common.Json;
import io.deltaspan.common.PackedJson;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.LayerPlan;
import io.deltaspan.control.model.NodeRecord;
import io.deltaspan.control.model.StagePlan;
import io.deltaspan.engine.hierarchy.IndexSummary;
import io.deltaspan.engine.hierarchy.query.IndexedBatchPlan;
import io.deltaspan.engine.plan.TaskBatchRunner;
import io.deltaspan.engine.strategy.SearchPlan;
import io.deltaspan.engine.strategy.TaskStrategy;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.jobs.stage.StageContext;
import io.deltaspan.jobs.stage.StageProgram;
import io.deltaspan.jobs.stage.TaskStageProgram;
import io.deltaspan.query.result.LoadDetail;
import io.deltaspan.query.result.SsspDetail;
import io.deltaspan.query.result.SsspSpec;
import io.deltaspan.runtime.StageNode;
import io.deltaspan.runtime.TaskSet;
import io.deltaspan.runtime.WorkCounters;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Computes the next batch of a job's sources with the index, as a task stage. */
public final class IndexedBatchProgram implements TaskStageProgram {
  /**
   * What the leader commits with the stage's plan.
   *
   * @param wave the {@link TaskBatchRunner#batch}
   * @param remainingCount includes the sources of this batch
   * @param indexSummary the part that all nodes would otherwise read from one node as they start;
   *     null up to release 0.3.0
   */
  public record Parameters(
      long indexArtifactId,
      JsonNode wave,
      int remainingCount,
      SearchPlan plan,
      @JsonInclude(JsonInclude.Include.NON_NULL) SsspDetail.@Nullable Reference reference,
      byte @Nullable [] indexSummary) {}

  private final Parameters parameters;
  private final TaskBatchRunner<?> runner;

  public IndexedBatchProgram(StageContext context, StagePlan plan) {
    parameters = plan.parameters().unpackStrictly(Parameters.class);
    if (parameters.indexSummary() != null) {
      IndexSummary.preload(
          context.getReader().openArtifact(parameters.indexArtifactId()),
          LoadDetail.decodeLayout(context.getSnapshot()).countCells(),
          parameters.indexSummary());
    }
    runner =
        TaskBatchRunner.decode(
            parameters.plan().method(),
            createInput(context, parameters.indexArtifactId(), parameters.reference()),
            parameters.wave());
  }

  /** Keeps the collective stage of the context's plan unless a task strategy takes the batch. */
  public static StagePlan planStage(StageContext context) {
    NextBatch batch = NextBatch.read(context);
    long[] remaining = batch.request().sourceAddresses();
    TaskBatchRunner<?> runner =
        TaskBatchRunner.planBatch(
                batch.problem(),
                createInput(context, batch.indexArtifactId(), null),
                remaining,
                batch.request().backoff())
            .orElse(null);
    if (runner == null) {
      return context.getPlan();
    }
    SsspDetail.Reference reference =
        runner.batch() instanceof IndexedBatchPlan indexed
            ? ReferenceSelector.selectReference(
                context, runner.input(), batch.indexArtifactId(), indexed, remaining.length)
            : null;
    List<Long> referencedIds =
        reference == null
            ? List.of()
            : List.of(reference.artifactId(), reference.indexArtifactId());
    TaskStrategy.MemoryShares shares = runner.estimateShares();
    int cellCount = runner.input().layout().countCells();
    IndexSummary summary =
        IndexSummary.load(context.getReader().openArtifact(batch.indexArtifactId()), cellCount);
    StagePlan plan =
        new StagePlan(
            StagePlan.Execution.TASKS,
            StagePlan.Output.RESULT,
            Stream.concat(context.getPlan().inputIds().stream(), referencedIds.stream()).toList(),
            PackedJson.pack(
                new Parameters(
                    batch.indexArtifactId(),
                    Json.toTree(runner.batch()),
                    remaining.length,
                    runner.describePlan(batch.problem()),
                    reference,
                    summary.content)),
            context.getJob().request().interactive() ? shares.peak() : shares.total());
    if (findPackedLevel(runner) == null) {
      return plan;
    }
    List<LayerPlan> layers =
        new ArrayList<>(List.of(new LayerPlan(batch.indexArtifactId(), cellCount)));
    // The commit confirms that all blobs of a shared layer have all copies.
    referencedIds.forEach(
        id -> layers.add(LayerPlan.inheritLayer(ReferenceSelector.getInput(context, id), 0)));
    return plan.withLayers(layers);
  }

  private static @Nullable Integer findPackedLevel(TaskBatchRunner<?> runner) {
    return runner.batch() instanceof IndexedBatchPlan batch && batch.packsCells()
        ? batch.storedLevel()
        : null;
  }

  private static TaskStrategy.Input createInput(
      StageContext context, long indexArtifactId, SsspDetail.@Nullable Reference reference) {
    SnapshotLayout layout = LoadDetail.decodeLayout(context.getSnapshot());
    List<NodeRecord> nodes = context.listParticipants();
    SsspSpec.Search spec = SsspSpec.Search.decode(context.getJob());
    return new TaskStrategy.Input(
        layout,
        context.getReader().openArtifact(indexArtifactId).orientArcs(spec.inbound()),
        nodes.stream().mapToInt(NodeRecord::threadCount).sum(),
        nodes.stream()
            .mapToLong(node -> node.memoryBytes() / node.threadCount())
            .min()
            .orElseThrow(),
        nodes.stream().mapToLong(NodeRecord::memoryBytes).min().orElseThrow(),
        Objects.requireNonNullElse(spec.targetAddresses(), new long[0]),
        reference == null
            ? null
            : ReferenceSelector.openReference(
                context, indexArtifactId, layout.countCells(), reference));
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
        findPackedLevel(runner),
        parameters.reference());
  }
}
