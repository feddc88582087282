package io.deltaspan.jobs.derive;

import io.deltaspan.api.BodyLimit;
import io.deltaspan.api.Change;
import io.deltaspan.api.LoadRequest;
import io.deltaspan.control.ControlPlane;
import io.deltaspan.control.model.ArtifactRecord;
import io.deltaspan.control.model.JobKind;
import io.deltaspan.control.model.JobRequest;
import io.deltaspan.control.model.SnapshotRecord;
import io.deltaspan.control.model.StagePlan;
import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.ingest.derive.SnapshotDeriver;
import io.deltaspan.ingest.input.BaseSnapshot;
import io.deltaspan.ingest.input.InputReader;
import io.deltaspan.ingest.input.InputScanner;
import io.deltaspan.ingest.input.LoadFingerprint;
import io.deltaspan.ingest.input.LoadRequestValidator;
import io.deltaspan.ingest.partition.LoadMemory;
import io.deltaspan.jobs.Repetition;
import io.deltaspan.jobs.Submission;
import io.deltaspan.jobs.SubmissionServices;
import io.deltaspan.jobs.index.IndexJob;
import io.deltaspan.jobs.load.LoadInputs;
import io.deltaspan.jobs.load.LoadJob;
import io.deltaspan.jobs.load.LoadSpec;
import io.deltaspan.jobs.stage.StageContext;
import io.deltaspan.query.result.LoadDetail;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Worker;
import io.deltaspan.tables.schema.ColumnRole;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Derives a snapshot from a base and files of changes, in one stage. The catalog and the API show
 * it as a job of the kind {@code load} that reads a snapshot.
 */
public final class DeriveJob extends LoadJob {
  /** An edge id and a weight in a compressed file. */
  private static final int CHANGE_ROW_BYTES = 4;

  public DeriveJob(LoadInputs inputs) {
    super(inputs);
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
    double changedShare = estimateChangedShare(inputBytes, layout.edgeCount(), layout.countCells());
    long addedBytes =
        LoadRequestValidator.measureInputBytes(
            request.selectChange(Change.ADD_EDGES), services.imports());
    return prepareBuild(
        submission,
        request.name(),
        base.load().artifactId(),
        estimateResources(layout.edgeCount() + inputBytes / ESTIMATED_ROW_BYTES)
            .scaleDisk(changedShare),
        services
            .estimateResources(base, layout, IndexJob::estimateResources)
            .scaleDisk(changedShare)
            .addEstimate(IndexJob.estimateResources(addedBytes / ESTIMATED_ROW_BYTES)),
        LoadSpec.forFiles(
            request.withField("base_id", base.load().artifactId()), services.imports()));
  }

  /**
   * Returns the share of the cells that changes of {@code inputBytes} are expected to rewrite:
   * those that as many adjacent edges fill, and two for each doubling of the rows. A change that is
   * scattered more widely is measured while it is written.
   */
  static double estimateChangedShare(long inputBytes, long edgeCount, int cellCount) {
    double rowCount = (double) inputBytes / CHANGE_ROW_BYTES;
    double scatteredCellCount = 2 * Math.log(2 + rowCount) / Math.log(2);
    return Math.min(
        1, rowCount / Math.max(1, edgeCount) + scatteredCellCount / Math.max(1, cellCount));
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

  @Override
  public StagePlan planStage(StageContext draft) {
    return draft.getPlan();
  }

  @Override
  protected LoadDetail writeSnapshot(
      StageContext context,
      LoadSpec spec,
      InputReader.NodeContext node,
      Worker worker,
      LoadMemory memory) {
    LoadRequest request = Objects.requireNonNull(spec.files());
    Exchange exchange = worker.getExchange();
    LoadFingerprint fingerprint = InputScanner.computeFingerprint(exchange, request, node);
    LoadDetail detail = LoadDetail.decode(context.getSnapshot());
    AssignedSnapshot assigned = context.assignSnapshot();
    ArtifactRecord artifact = context.listInputs().getFirst();
    BaseSnapshot base =
        new BaseSnapshot(
            detail.layout(),
            detail.textIds(),
            detail.recoverSchema(),
            assigned.parts(),
            artifact.partCount(),
            assigned.rankOfCell());
    boolean normalizesIds = detail.normalizesIds() || Boolean.TRUE.equals(request.normalizeIds());
    SnapshotDeriver.Result result =
        SnapshotDeriver.deriveSnapshot(
            worker, memory, base, request.withField("normalize_ids", normalizesIds), node);
    result.sharedParts().stream()
        .filter(part -> part % exchange.getWorkerCount() == exchange.getRank())
        .forEach(part -> context.sharePart(worker, artifact, part));
    Map<ColumnRole, String> columnNames = new TreeMap<>(result.columnNames());
    columnNames.putAll(Objects.requireNonNullElse(detail.columnNames(), Map.of()));
    return new LoadDetail(
        result.layout(),
        detail.textIds(),
        result.notes(),
        fingerprint,
        columnNames,
        new LoadDetail.Derivation(
            context.getSnapshot().name(), result.maxEdgeId(), detail.normalizesIds()),
        result.schema());
  }
}
