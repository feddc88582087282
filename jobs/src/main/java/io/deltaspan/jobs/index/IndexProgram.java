package io.deltaspan.jobs.index;

import io.deltaspan.control.model.ArtifactRecord;
import io.deltaspan.control.model.CommittedStage;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.StageAssignment;
import io.deltaspan.control.model.StagePlan;
import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.hierarchy.build.BaseIndex;
import io.deltaspan.engine.hierarchy.build.IndexBuilder;
import io.deltaspan.engine.hierarchy.build.IndexOutput;
import io.deltaspan.engine.mst.WarmUpForest;
import io.deltaspan.engine.plan.CollectiveBatchRunner;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.index.IndexCache;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.jobs.stage.CellAssigner;
import io.deltaspan.jobs.stage.StageContext;
import io.deltaspan.jobs.stage.StageProgram;
import io.deltaspan.query.result.LoadDetail;
import io.deltaspan.query.result.StageOutput;
import io.deltaspan.runtime.WorkCounters;
import io.deltaspan.runtime.Worker;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Builds a snapshot's index or, where none is worth building, prepares its plain searches. A large
 * build has three stages, so that a fault repeats one at most: the pruning, the {@link
 * CellContractionProgram} and the upper levels. The first two are checkpoints.
 */
public final class IndexProgram implements StageProgram {
  /** A smaller snapshot's index takes about a second, and is one stage. */
  private static final long MIN_STAGED_EDGE_COUNT = 1 << 19;

  /** A derived snapshot with more unchanged cells is one stage, which shares their index parts. */
  private static final double MAX_STAGED_SHARED_FRACTION = 0.1;

  private final AssignedSnapshot snapshot;
  private final AssignedSnapshot interleavedSnapshot;
  private final StageContext context;

  public IndexProgram(StageContext context, WarmUpMarkers warmUps) {
    snapshot = context.assignSnapshot();
    warmUps.startWarmUp(snapshot.layout(), context.getReadableNodes().size());
    interleavedSnapshot = context.assignSnapshot(CellAssigner.Order.INTERLEAVED);
    this.context = context;
  }

  /** The second input is the index of the base, which has no parts if none was worth building. */
  private BaseIndex openBaseIndex(Worker worker) {
    return context.listInputs().stream()
        .skip(1)
        .limit(1)
        .filter(index -> index.partCount() > 0)
        .findFirst()
        .map(
            index ->
                new BaseIndex(
                    context.getReader().openArtifact(index.artifactId()),
                    part -> context.sharePart(worker, index, part)))
        .orElse(BaseIndex.NONE);
  }

  /** Returns whether the job's next stage contracts its cells. */
  public static boolean hasCellsToContract(JobRecord job) {
    List<CommittedStage> checkpoints = job.details().checkpoints();
    return checkpoints.size() == 1
        && StageOutput.decodeDetail(checkpoints.getFirst(), Boolean.class);
  }

  public static StagePlan planStage(StageAssignment draft) {
    List<CommittedStage> checkpoints = draft.job().details().checkpoints();
    if (checkpoints.isEmpty() && !isStaged(draft)) {
      return draft.plan();
    }
    StagePlan step =
        StagePlan.createStep(
                Stream.concat(
                        Stream.of(draft.artifacts().getFirst().artifactId()),
                        checkpoints.stream().map(CommittedStage::artifactId))
                    .toList())
            .withHalvingCount(draft.plan().decodeHalvingCount());
    if (checkpoints.isEmpty()) {
      return step.withCheckpoint(StagePlan.Execution.COLLECTIVE);
    }
    return hasCellsToContract(draft.job()) ? step.withCheckpoint(StagePlan.Execution.TASKS) : step;
  }

  private static boolean isStaged(StageAssignment draft) {
    SnapshotLayout layout = LoadDetail.decodeLayout(Objects.requireNonNull(draft.snapshot()));
    ArtifactRecord cells = draft.artifacts().getFirst();
    long sharedCount =
        IntStream.range(0, layout.countCells())
            .filter(cell -> cells.resolveBlob(cell).artifactId() != cells.artifactId())
            .count();
    return IndexBuilder.isWorthBuilding(layout)
        && layout.edgeCount() >= MIN_STAGED_EDGE_COUNT
        && (draft.artifacts().size() == 1
            || sharedCount <= MAX_STAGED_SHARED_FRACTION * layout.countCells());
  }

  @Override
  public long countInheritedBytes() {
    return context.listCheckpoints().size() < 2
        ? 0
        : StageOutput.decode(context.listCheckpoints().getLast()).sizeBytes();
  }

  @Override
  public Outcome runWorker(Worker worker) {
    // First, so that its compilations end during the build and not during the next job.
    // The build of a derived snapshot follows that of its base, and must be short.
    if (LoadDetail.decode(context.getSnapshot()).derivation() == null
        && context.listCheckpoints().isEmpty()) {
      WarmUpForest.runIfWorthwhile(worker, snapshot);
    }
    if (context.getPlan().output() == StagePlan.Output.CHECKPOINT) {
      return new Outcome(
          IndexBuilder.prepareCells(worker, snapshot, context.getOutputCache()),
          WorkCounters.ZERO,
          false);
    }
    IndexOutput index =
        buildIndex(worker)
            .orElseGet(
                () ->
                    new IndexOutput(
                        0,
                        0,
                        0,
                        CollectiveBatchRunner.prepareSnapshot(worker, interleavedSnapshot),
                        false));
    return new Outcome(index, index.counters(), true);
  }

  private Optional<IndexOutput> buildIndex(Worker worker) {
    IndexCache cache = context.getOutputCache();
    if (context.listCheckpoints().isEmpty()) {
      return IndexBuilder.buildIndexIfWorthwhile(worker, snapshot, openBaseIndex(worker), cache);
    }
    if (context.listCheckpoints().size() == 1) {
      return Optional.empty();
    }
    ArtifactRecord cells = context.listInputs().getLast();
    PartSource cellParts = context.getReader().openArtifact(cells.artifactId());
    return Optional.of(
        IndexBuilder.finishIndex(
            worker, snapshot, cellParts, cell -> context.sharePart(worker, cells, cell), cache));
  }
}
