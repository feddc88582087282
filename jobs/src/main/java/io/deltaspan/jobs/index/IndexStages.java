package io.deltaspan.jobs.index;

import io.deltaspan.common.PackedJson;
import io.deltaspan.control.model.CommittedStage;
import io.deltaspan.control.model.LayerPlan;
import io.deltaspan.control.model.NodeRecord;
import io.deltaspan.control.model.StagePlan;
import io.deltaspan.engine.hierarchy.IndexSummary;
import io.deltaspan.engine.hierarchy.customize.CustomizationPlan;
import io.deltaspan.engine.hierarchy.prune.Pruning;
import io.deltaspan.engine.hierarchy.stage.BuildPlanner;
import io.deltaspan.engine.hierarchy.stage.BuildStage;
import io.deltaspan.engine.hierarchy.stage.BuildTasks;
import io.deltaspan.engine.hierarchy.stage.CellPreparer;
import io.deltaspan.engine.mst.WarmUpForest;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.jobs.stage.StageContext;
import io.deltaspan.query.result.LoadDetail;
import io.deltaspan.query.result.StageOutput;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.LongStream;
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
   */
  record Parameters(
      BuildStage stage, BuildPlanner planner, long previousId, long preparedId, Totals totals) {}

  /** Of the earlier task stages. */
  record Totals(long writtenBytes, int unplannedCellCount) {
    static final Totals NONE = new Totals(0, 0);
  }

  /** What follows a checkpoint. */
  enum Step {
    /** The cells hardly contract. */
    NO_INDEX,
    FULL_BUILD,
    /** The few nodes of the changed cells have found that others must be pruned again. */
    SEARCH,
    UPDATE,
    NEXT_LEVEL
  }

  /**
   * The detail of a checkpoint.
   *
   * @param baseIndexId of an update
   * @param updatedCells the {@link BitSet} of the cells that an update contracts
   * @param next the stage of the next level
   */
  record Checkpoint(
      Step step, long baseIndexId, byte[] updatedCells, @Nullable BuildStage next, Totals totals) {
    Checkpoint(Step step, long baseIndexId, BitSet updatedCells) {
      this(step, baseIndexId, updatedCells.toByteArray(), null, Totals.NONE);
    }
  }

  private final StageContext draft;
  private final SnapshotLayout layout;
  private final BuildPlanner planner;
  private final Optional<BaseIndex> base;
  private final long baseIndexId;

  private IndexStages(StageContext draft) {
    this.draft = draft;
    layout = LoadDetail.decodeLayout(draft.getSnapshot());
    List<NodeRecord> nodes = draft.listParticipants();
    planner =
        new BuildPlanner(
            nodes.stream().mapToInt(NodeRecord::threadCount).sum(),
            nodes.stream().mapToInt(NodeRecord::threadCount).min().orElseThrow(),
            nodes.stream()
                .mapToLong(node -> node.memoryBytes() / node.threadCount())
                .min()
                .orElseThrow());
    base = BaseIndex.find(draft);
    baseIndexId = base.map(found -> found.index().artifactId()).orElse(0L);
  }

  static StagePlan planStage(StageContext draft) {
    IndexStages stages = new IndexStages(draft);
    List<CommittedStage> checkpoints = draft.listCheckpoints();
    // The checkpoints of releases before 0.3.0 have a boolean, and their builds start again.
    return checkpoints.isEmpty() || !StageOutput.decode(checkpoints.getLast()).detail().isObject()
        ? stages.planFirstStage()
        : stages.planLaterStage(checkpoints.getLast());
  }

  /** The build of a derived snapshot follows that of its base, and must be short. */
  static boolean needsWarmUp(StageContext context, SnapshotLayout layout) {
    return context.listCheckpoints().isEmpty()
        && LoadDetail.decode(context.getSnapshot()).derivation() == null
        && WarmUpForest.isWorthwhile(layout, context.getNodeIdOfRank().length);
  }

  private StagePlan planFirstStage() {
    if (!CellPreparer.isWorthBuilding(layout)) {
      return planCollective();
    }
    IndexJob.requireCellCapacity(
        layout,
        draft.getJob().request().workerBytes(),
        draft.listParticipants().stream().mapToLong(NodeRecord::memoryBytes).max().orElseThrow());
    // After the heap was exhausted, the base's groups may be too large for the new weights.
    if (base.isPresent() && draft.getPlan().decodeHalvingCount() == 0) {
      BitSet cells = base.get().findChangedCells(layout.countCells());
      IndexSummary summary = base.get().loadSummary(layout.countCells());
      if (BuildPlanner.canUpdate(summary, layout, cells)) {
        return summary.getUpdate().pruning() == Pruning.NONE || cells.isEmpty()
            ? planCells(planner.planUpdate(summary, cells), 0)
            : planPruningUpdate()
                .withScope(
                    new StagePlan.Scope(
                        cells.stream().toArray(),
                        cells.cardinality(),
                        BuildTasks.estimateCellBytes(layout, layout.findMaxDecodedEdges())));
      }
    }
    return Pruning.selectPruning(layout) != Pruning.NONE || needsWarmUp(draft, layout)
        ? planCollective().withCheckpoint(StagePlan.Execution.COLLECTIVE)
        : planCells(planner.planFullBuild(layout), 0);
  }

  private StagePlan planLaterStage(CommittedStage last) {
    Checkpoint checkpoint = StageOutput.decodeDetail(last, Checkpoint.class);
    if (checkpoint.baseIndexId() != 0 && checkpoint.baseIndexId() != baseIndexId) {
      // The base was deleted or reindexed meanwhile.
      return planFirstStage();
    }
    return switch (checkpoint.step()) {
      case NO_INDEX -> planCollective();
      case FULL_BUILD -> planCells(planner.planFullBuild(layout), last.artifactId());
      case SEARCH -> planPruningUpdate();
      case UPDATE ->
          planCells(
              planner.planUpdate(
                  base.orElseThrow().loadSummary(layout.countCells()),
                  BitSet.valueOf(checkpoint.updatedCells())),
              last.artifactId());
      case NEXT_LEVEL ->
          planTasks(
              adoptLevels(Objects.requireNonNull(checkpoint.next())),
              last.artifactId(),
              0,
              checkpoint.totals());
    };
  }

  private BuildStage adoptLevels(BuildStage next) {
    return base.filter(_ -> next.firstLevel() == 1 && draft.getPlan().decodeHalvingCount() == 0)
        .map(found -> planner.adoptLevels(next, found.loadSummary(layout.countCells())))
        .orElse(next);
  }

  private StagePlan planPruningUpdate() {
    return planCollective(baseIndexId, base.orElseThrow().snapshot().artifactId())
        .withCheckpoint(StagePlan.Execution.COLLECTIVE);
  }

  private StagePlan planCollective(long... inputIds) {
    return StagePlan.createStep(listInputIds(inputIds))
        .withHalvingCount(draft.getPlan().decodeHalvingCount());
  }

  private StagePlan planCells(BuildStage stage, long preparedId) {
    return planTasks(
        stage, baseIndexId, stage.pruning() == Pruning.NONE ? 0 : preparedId, Totals.NONE);
  }

  private StagePlan planTasks(BuildStage stage, long previousId, long preparedId, Totals totals) {
    LayerPlan plans =
        draft.listInputs().stream()
            .filter(input -> input.artifactId() == previousId)
            .findAny()
            .map(previous -> LayerPlan.inheritLayer(previous, CustomizationPlan.LAYER))
            .orElse(LayerPlan.NEW);
    return new StagePlan(
            StagePlan.Execution.TASKS,
            stage.isLast() ? StagePlan.Output.RESULT : StagePlan.Output.CHECKPOINT,
            listInputIds(previousId, preparedId),
            PackedJson.pack(new Parameters(stage, planner, previousId, preparedId, totals)))
        .withLayers(List.of(new LayerPlan(previousId, stage.countParts()), plans))
        .withScope(StagePlan.Scope.forTasks(stage.listTouchedParts()));
  }

  /** Returns the snapshot, and those of {@code artifactIds} that are not 0. */
  private List<Long> listInputIds(long... artifactIds) {
    return LongStream.concat(
            LongStream.of(draft.listInputs().getFirst().artifactId()), LongStream.of(artifactIds))
        .filter(artifactId -> artifactId != 0)
        .boxed()
        .toList();
  }
}
