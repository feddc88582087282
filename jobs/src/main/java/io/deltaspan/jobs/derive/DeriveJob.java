package io.deltaspan.jobs.derive;

import io.deltaspan.api.BodyLimit;
import io.deltaspan.api.Change;
import io.deltaspan.api.LoadRequest;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.ControlPlane;
import io.deltaspan.control.model.ArtifactRecord;
import io.deltaspan.control.model.CommittedStage;
import io.deltaspan.control.model.JobKind;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobRequest;
import io.deltaspan.control.model.LayerPlan;
import io.deltaspan.control.model.SnapshotRecord;
import io.deltaspan.control.model.StagePlan;
import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.snapshot.SnapshotLayers;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.ingest.derive.ChangeSurvey;
import io.deltaspan.ingest.derive.SnapshotDeriver;
import io.deltaspan.ingest.input.BaseSnapshot;
import io.deltaspan.ingest.input.InputDigester;
import io.deltaspan.ingest.input.InputReader;
import io.deltaspan.ingest.input.LoadRequestValidator;
import io.deltaspan.ingest.legacy.SnapshotConverter;
import io.deltaspan.ingest.partition.LoadMemory;
import io.deltaspan.jobs.Repetition;
import io.deltaspan.jobs.Submission;
import io.deltaspan.jobs.SubmissionServices;
import io.deltaspan.jobs.index.IndexJob;
import io.deltaspan.jobs.load.LoadInputs;
import io.deltaspan.jobs.load.LoadJob;
import io.deltaspan.jobs.load.LoadSpec;
import io.deltaspan.jobs.stage.CellAssigner;
import io.deltaspan.jobs.stage.StageContext;
import io.deltaspan.query.result.LoadDetail;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Worker;
import io.deltaspan.tables.schema.ColumnRole;
import java.util.Arrays;
import java.util.Collections;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Derives a snapshot from a base and files of changes, in one stage: on few nodes if the change is
 * small. A base from before 0.3.0 is converted in a stage before it. The catalog and the API show a
 * derivation as a job of the kind {@code load} that reads a snapshot.
 */
public final class DeriveJob extends LoadJob {
  private static final Logger LOG = LoggerFactory.getLogger(DeriveJob.class);

  private final ChangeSurveyor surveyor;

  public DeriveJob(LoadInputs inputs) {
    super(inputs);
    surveyor = new ChangeSurveyor(inputs);
  }

  @Override
  public Endpoint<LoadRequest> getEndpoint() {
    return new Endpoint<>(
        "derive",
        "Derives a snapshot from a base and files of changes. The job has the kind load.",
        LoadRequest.class,
        BodyLimit.FILES);
  }

  @Override
  public boolean runsJob(JobKind kind, long snapshotId) {
    return kind == JobKind.LOAD && snapshotId != 0;
  }

  @Override
  public boolean acceptsRequest(LoadRequest request) {
    return true;
  }

  @Override
  public JobRequest prepareJob(Submission submission, LoadRequest request) {
    SubmissionServices services = submission.services();
    ControlPlane control = services.control();
    String baseName = Submission.requireField("base", request.base());
    long inputBytes = LoadRequestValidator.validateRequest(request, services.imports());
    SnapshotRecord base = control.getSnapshot(baseName).requireId(request.baseId());
    SnapshotLayout layout = LoadDetail.decodeLayout(base);
    if (request.hasChange(Change.UPDATE_ATTRIBUTES)
        && LoadDetail.decode(base).columns().attributes().isEmpty()) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT,
          "snapshot '" + baseName + "' has no attributes to update; load it with --attributes");
    }
    CommittedStage layered = findLayeredBase(base);
    ChangeSurvey survey =
        layered == null || inputBytes > ChangeSurveyor.MAX_INPUT_BYTES
            ? null
            : surveyChange(services, layered, request);
    long addedBytes =
        LoadRequestValidator.measureInputBytes(
            request.selectChange(Change.ADD_EDGES), services.imports());
    DerivationSize size =
        survey != null
            ? DerivationSize.fromSurvey(layout, survey)
            : DerivationSize.fromInput(
                layout, layered == null, inputBytes, addedBytes / ESTIMATED_ROW_BYTES);
    return prepareBuild(
        submission,
        request.name(),
        base.load().artifactId(),
        size.estimateSnapshot(DeriveJob::estimateResources),
        size.estimateIndex(services.estimateResources(base, layout, IndexJob::estimateResources)),
        LoadSpec.forFiles(
                request.withField("base_id", base.load().artifactId()), services.imports())
            .withSurvey(survey));
  }

  private @Nullable ChangeSurvey surveyChange(
      SubmissionServices services, CommittedStage base, LoadRequest request) {
    LoadDetail detail = LoadDetail.decode(base);
    return surveyor
        .surveyChange(
            openBase(
                detail,
                services.artifacts().openArtifact(base.artifactId()),
                new int[0],
                new int[0]),
            inheritNormalization(detail, request),
            services.control().listNodes())
        .orElse(null);
  }

  @Override
  public void checkRepetition(Repetition repetition, LoadRequest request) {
    String base = Submission.requireField("base", request.base());
    repetition.requireSameSnapshot(
        base,
        request.baseId() != null
            ? request.baseId()
            : repetition.services().control().findSnapshotId(base).orElse(null));
    super.checkRepetition(repetition, request);
  }

  /** Returns the stage that has stored {@code base} in layers, or null if none has. */
  private static @Nullable CommittedStage findLayeredBase(SnapshotRecord base) {
    return LoadDetail.decodeLayout(base).layers() != null ? base.load() : base.conversion();
  }

  @Override
  public boolean mayPlanTasks(JobRecord job) {
    return LoadSpec.decode(job.request()).survey() != null;
  }

  @Override
  public StagePlan planStage(StageContext draft) {
    CommittedStage base = findLayeredBase(draft.getSnapshot());
    if (base == null) {
      return draft
          .getPlan()
          .withOutput(StagePlan.Output.CONVERSION)
          .withLayers(Collections.nCopies(SnapshotLayers.LAYER_COUNT, LayerPlan.NEW));
    }
    ArtifactRecord artifact =
        draft.listInputs().stream()
            .filter(input -> input.artifactId() == base.artifactId())
            .findFirst()
            .orElseThrow();
    ChangeSurvey survey = LoadSpec.decode(draft.getJob().request()).survey();
    return draft
        .getPlan()
        .withLayers(LayerPlan.inheritLayers(artifact, SnapshotLayers.LAYER_COUNT))
        .withScope(
            survey == null
                ? null
                : new DerivationScope(LoadDetail.decodeLayout(draft.getSnapshot()), survey)
                    .createScope());
  }

  private static BaseSnapshot openBase(
      LoadDetail detail, PartSource parts, int[] rankOfCell, int[] rankOfEdgeShard) {
    return new BaseSnapshot(
        detail.layout(),
        detail.textIds(),
        detail.recoverSchema(),
        detail.columns(),
        parts,
        rankOfCell,
        rankOfEdgeShard);
  }

  private static LoadRequest inheritNormalization(LoadDetail base, LoadRequest request) {
    return request.withField(
        "normalize_ids", base.normalizesIds() || Boolean.TRUE.equals(request.normalizeIds()));
  }

  private static LoadDetail convertBase(StageContext context, Worker worker, LoadMemory memory) {
    LoadDetail detail = LoadDetail.decode(context.getSnapshot());
    AssignedSnapshot base = context.assignSnapshot();
    return detail.convertToLayers(
        SnapshotConverter.convertSnapshot(
            worker,
            memory.store(),
            detail.layout(),
            detail.textIds() != null,
            base.parts(),
            base.getCellsOfRank(worker.getExchange().getRank())));
  }

  @Override
  protected LoadDetail writeSnapshot(
      StageContext context,
      LoadSpec spec,
      InputReader.NodeContext node,
      Worker worker,
      LoadMemory memory) {
    if (context.getPlan().output() == StagePlan.Output.CONVERSION) {
      return convertBase(context, worker, memory);
    }
    LoadRequest request = Objects.requireNonNull(spec.files());
    InputDigester digester = new InputDigester(worker.getExchange(), request, node);
    CommittedStage stage = Objects.requireNonNull(findLayeredBase(context.getSnapshot()));
    LoadDetail detail = LoadDetail.decode(stage);
    long[] cellCosts =
        spec.survey() == null
            ? Arrays.stream(detail.layout().cellEdgeCounts())
                .mapToLong(rowCount -> rowCount + 1L)
                .toArray()
            : new DerivationScope(detail.layout(), spec.survey()).estimateCellCosts();
    SnapshotLayers layers = Objects.requireNonNull(detail.layout().layers());
    long[] shardCosts = new long[layers.edgeShardCount()];
    Arrays.fill(shardCosts, 1);
    Function<Map<Integer, Double>, int[]> cellAssigner =
        shares ->
            context.assignParts(
                stage.artifactId(), 0, cellCosts, shares, CellAssigner.Order.CONTIGUOUS);
    // The workers parse consecutive chunks at once, so a sorted file needs its shards spread.
    Function<Map<Integer, Double>, int[]> shardAssigner =
        shares ->
            context.assignParts(
                stage.artifactId(),
                layers.findEdgeShardPart(0),
                shardCosts,
                shares,
                CellAssigner.Order.INTERLEAVED);
    BaseSnapshot base =
        openBase(
            detail,
            context.getReader().openArtifact(stage.artifactId()),
            cellAssigner.apply(Map.of()),
            shardAssigner.apply(Map.of()));
    SnapshotDeriver.Result result =
        SnapshotDeriver.deriveSnapshot(
            worker,
            memory,
            base,
            inheritNormalization(detail, request),
            node.withDigester(digester),
            table -> {
              Exchange exchange = worker.getExchange();
              Map<Integer, Double> shares =
                  ParseRates.measureShares(exchange, node.nodeIdOfRank(), table);
              if (shares.isEmpty()) {
                return new SnapshotDeriver.Assignment(
                    base.rankOfCell(), base.rankOfEdgeShard(), false);
              }
              if (exchange.getRank() == 0) {
                LOG.info(
                    "these node ids have parsed slowly, and write this share of their cells: {}",
                    shares);
              }
              IntStream.range(0, exchange.getWorkerCount())
                  .filter(rank -> shares.containsKey(node.nodeIdOfRank()[rank]))
                  .forEach(exchange::avoidRelay);
              context.avoidReadsFrom(shares.keySet());
              return new SnapshotDeriver.Assignment(
                  cellAssigner.apply(shares),
                  shardAssigner.apply(shares),
                  ParseRates.delegatesLookups(shares, node.nodeIdOfRank()[exchange.getRank()]));
            });
    Map<ColumnRole, String> columnNames = new TreeMap<>(result.columnNames());
    columnNames.putAll(Objects.requireNonNullElse(detail.columnNames(), Map.of()));
    return new LoadDetail(
        result.layout(),
        result.textIds(),
        result.notes(),
        digester.computeFingerprint(),
        columnNames,
        new LoadDetail.Derivation(
            context.getSnapshot().name(),
            result.maxEdgeId(),
            detail.normalizesIds(),
            context.getSnapshot().createdAtMillis()),
        result.schema(),
        result.columns());
  }
}
