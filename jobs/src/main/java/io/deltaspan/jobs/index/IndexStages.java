package io.deltaspan.jobs.index;

import io.deltaspan.common.PackedJson;
import io.deltaspan.control.model.ArtifactRecord;
import io.deltaspan.control.model.CommittedStage;
import io.deltaspan.control.model.LayerPlan;
import io.deltaspan.control.model.NodeRecord;
import io.deltaspan.control.model.StagePlan;
import io.deltaspan.engine.hierarchy.IndexSummary;
import io.deltaspan.engine.hierarchy.prune.EdgePruner;
import io.deltaspan.engine.hierarchy.stage.BuildPlanner;
import io.deltaspan.engine.hierarchy.stage.BuildStage;
import io.deltaspan.engine.hierarchy.stage.CellPreparer;
import io.deltaspan.engine.mst.WarmUpForest;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.jobs.stage.StageContext;
import io.deltaspan.query.result.LoadDetail;
import io.deltaspan.query.result.StageOutput;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Plans the stages of an index build, on the leader. The {@link PreparationProgram} is collective,
 * and runs only where it is needed; the stages of the {@link BuildProgram} are tasks.
 */
final class IndexStages {
  /**
   * The parameters of a task stage.
   *
   * @param planner for all nodes, of which the stage may have few
   * @param previousId the artifact whose parts the stage shares, or 0
   * @param preparedId the checkpoint with the pruned cells, or 0
   * @param writtenBytes of the earlier task stages
   */
  record Parameters(
      BuildStage stage,
      BuildPlanner planner,
      long previousId,
      long preparedId,
      long writtenBytes) {}

  /** The detail of a checkpoint; {@code next} is null if the cells hardly contract. */
  record Checkpoint(@Nullable BuildStage next, long writtenBytes) {}

  static final int PLAN_LAYER = 1;

  private final StageContext draft;
  private final SnapshotLayout layout;
  private final BuildPlanner planner;

  /** The index of the nearest ancestor that has one, and that ancestor; or nothing. */
  private final List<ArtifactRecord> baseInputs;

  private IndexStages(StageContext draft) {
    this.draft = draft;
    layout = LoadDetail.decodeLayout(draft.getSnapshot());
    planner = createPlanner(draft.listParticipants());
    List<Long> checkpointIds =
        draft.listCheckpoints().stream().map(CommittedStage::artifactId).toList();
    baseInputs =
        draft.listInputs().stream()
            .skip(1)
            .filter(input -> !checkpointIds.contains(input.artifactId()))
            .toList();
  }

  static StagePlan planStage(StageContext draft) {
    IndexStages stages = new IndexStages(draft);
    List<CommittedStage> checkpoints = draft.listCheckpoints();
    // The checkpoints of releases before 0.3.0 have a boolean, and their builds start again.
    return checkpoints.isEmpty() || !StageOutput.decode(checkpoints.getLast()).detail().isObject()
        ? stages.planFirstStage()
        : stages.planLaterStage(checkpoints.getLast());
  }

  static BuildPlanner createPlanner(List<NodeRecord> nodes) {
    return new BuildPlanner(
        nodes.stream().mapToInt(NodeRecord::threadCount).sum(),
        nodes.stream().mapToInt(NodeRecord::threadCount).min().orElseThrow(),
        nodes.stream().mapToLong(node -> node.memoryBytes() / node.threadCount()).min().orElse(0));
  }

  private StagePlan planFirstStage() {
    if (!CellPreparer.isWorthBuilding(layout)) {
      return planCollective();
    }
    Optional<BuildStage> update = findBaseIndex().flatMap(this::planUpdate);
    if (update.isEmpty() && (EdgePruner.needsPruning(layout) || needsWarmUp(draft, layout))) {
      return planCollective().withCheckpoint(StagePlan.Execution.COLLECTIVE);
    }
    return planTasks(
        new Parameters(
            update.orElseGet(
                () ->
                    createPlanner(draft.listParticipants())
                        .planFullBuild(layout.countCells(), false)),
            planner,
            findBaseIndexId(),
            0,
            0));
  }

  /** The build of a derived snapshot follows that of its base, and must be short. */
  static boolean needsWarmUp(StageContext context, SnapshotLayout layout) {
    return context.listCheckpoints().isEmpty()
        && LoadDetail.decode(context.getSnapshot()).derivation() == null
        && WarmUpForest.isWorthwhile(layout, context.getNodeIdOfRank().length);
  }

  private StagePlan planLaterStage(CommittedStage last) {
    Checkpoint checkpoint = StageOutput.decodeDetail(last, Checkpoint.class);
    BuildStage stage = checkpoint.next();
    if (stage == null) {
      return planCollective();
    }
    return planTasks(
        stage.firstLevel() == 0
            ? new Parameters(
                stage, planner, findBaseIndexId(), stage.isPruned() ? last.artifactId() : 0, 0)
            : new Parameters(stage, planner, last.artifactId(), 0, checkpoint.writtenBytes()));
  }

  /** A base has no parts if no index was worth building. */
  private Optional<ArtifactRecord> findBaseIndex() {
    return baseInputs.stream().findFirst().filter(index -> index.partCount() > 0);
  }

  private long findBaseIndexId() {
    return findBaseIndex().map(ArtifactRecord::artifactId).orElse(0L);
  }

  private Optional<BuildStage> planUpdate(ArtifactRecord baseIndex) {
    // After the heap was exhausted, the base's groups may be too large for the new weights.
    if (draft.getPlan().decodeHalvingCount() > 0) {
      return Optional.empty();
    }
    BitSet changedCells = new BitSet();
    Arrays.stream(draft.listInputs().getFirst().listChangedParts(0, baseInputs.getLast()))
        .filter(part -> part < layout.countCells())
        .forEach(changedCells::set);
    IndexSummary base =
        IndexSummary.load(
            draft.getReader().openArtifact(baseIndex.artifactId()), layout.countCells());
    return BuildPlanner.canUpdate(base, layout, changedCells) && !base.getUpdate().isPruned()
        ? Optional.of(planner.planUpdate(base, changedCells))
        : Optional.empty();
  }

  private LayerPlan inheritPlans(long previousId) {
    return draft.listInputs().stream()
        .filter(input -> input.artifactId() == previousId)
        .findAny()
        .map(previous -> LayerPlan.inheritLayer(previous, PLAN_LAYER))
        .orElse(LayerPlan.NEW);
  }

  private StagePlan planCollective() {
    return StagePlan.createStep(List.of(draft.listInputs().getFirst().artifactId()))
        .withHalvingCount(draft.getPlan().decodeHalvingCount());
  }

  private StagePlan planTasks(Parameters parameters) {
    BuildStage stage = parameters.stage();
    return new StagePlan(
            StagePlan.Execution.TASKS,
            stage.isLast() ? StagePlan.Output.RESULT : StagePlan.Output.CHECKPOINT,
            Stream.of(
                    draft.listInputs().getFirst().artifactId(),
                    parameters.previousId(),
                    parameters.preparedId())
                .filter(artifactId -> artifactId != 0)
                .toList(),
            PackedJson.pack(parameters))
        .withLayers(
            List.of(
                new LayerPlan(parameters.previousId(), stage.countParts()),
                inheritPlans(parameters.previousId())))
        .withScope(StagePlan.Scope.forTasks(stage.listTouchedParts()));
  }
}
