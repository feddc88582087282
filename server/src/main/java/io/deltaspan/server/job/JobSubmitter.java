package io.deltaspan.server.job;

import io.deltaspan.api.GenerateRequest;
import io.deltaspan.api.LoadRequest;
import io.deltaspan.api.MstRequest;
import io.deltaspan.api.SsspRequest;
import io.deltaspan.api.VerifyRequest;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Json;
import io.deltaspan.control.ControlPlane;
import io.deltaspan.control.model.JobKind;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobRequest;
import io.deltaspan.control.model.SnapshotRecord;
import io.deltaspan.engine.hierarchy.build.IndexBuilder;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.ingest.input.ImportDirectories;
import io.deltaspan.ingest.input.LoadRequestValidator;
import io.deltaspan.server.query.DistanceResult;
import io.deltaspan.server.query.ResultCatalog;
import io.deltaspan.server.query.UserValues;
import io.deltaspan.server.query.VertexResolver;
import io.deltaspan.server.record.IndexState;
import io.deltaspan.server.record.LoadDetail;
import io.deltaspan.server.record.LoadSpec;
import io.deltaspan.server.record.MstSpec;
import io.deltaspan.server.record.SsspSpec;
import io.deltaspan.server.record.VerifySpec;
import io.deltaspan.tables.generate.GraphGenerator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Validates submissions and turns them into catalog requests. */
public record JobSubmitter(
    ControlPlane control,
    VertexResolver resolver,
    ResultCatalog results,
    ImportDirectories imports) {
  private static final Pattern SNAPSHOT_NAME =
      Pattern.compile("[\\p{L}\\p{N}_][\\p{L}\\p{N}._-]{0,127}");

  /** With the index, this many sources share one sweep and cost little more than one. */
  private static final int MAX_INTERACTIVE_SOURCES = 16;

  private static final int MAX_SOURCE_COUNT = 20_000;

  /**
   * The row of two 63-bit ids. A load with shorter rows checks its memory when it has counted them.
   */
  private static final int ESTIMATED_ROW_BYTES = 48;

  /**
   * An index build costs about as much as this many plain searches; a smaller job starts at once.
   */
  private static final int MIN_SOURCES_TO_WAIT = 64;

  public JobRecord submitLoad(Caller caller, LoadRequest request) {
    long inputBytes = LoadRequestValidator.validateRequest(request, imports);
    return submitLoad(
        caller, request.name(), inputBytes / ESTIMATED_ROW_BYTES, new LoadSpec(request, null));
  }

  private JobRecord submitLoad(Caller caller, String name, long edgeCount, LoadSpec spec) {
    if (!SNAPSHOT_NAME.matcher(requireField("name", name)).matches()) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT,
          "snapshot name '"
              + name
              + "' must be 1 to 128 letters, digits, '_', '.' or '-', not starting with '.' or '-'");
    }
    JobRequest index =
        createBuild(
            caller, JobKind.INDEX, name, null, Footprint.estimateIndex(edgeCount), Map.of());
    return control.submitJob(
        createBuild(caller, JobKind.LOAD, name, index, Footprint.estimateLoad(edgeCount), spec));
  }

  private static JobRequest createBuild(
      Caller caller,
      JobKind kind,
      String name,
      @Nullable JobRequest followUp,
      Footprint footprint,
      Object spec) {
    String key = kind == JobKind.LOAD ? caller.idempotencyKey() : UUID.randomUUID().toString();
    return new JobRequest(
        kind,
        caller.user(),
        key,
        name,
        0,
        null,
        followUp,
        false,
        false,
        footprint.memoryBytes(),
        footprint.diskBytes(),
        Json.toTree(spec));
  }

  public JobRecord submitGenerate(Caller caller, GenerateRequest request) {
    GraphGenerator generator =
        GraphGenerator.create(
            requireField("model", request.model()), request.scale(), request.seed());
    return submitLoad(
        caller, request.name(), generator.estimateEdgeCount(), new LoadSpec(null, request));
  }

  public JobRecord submitSssp(Caller caller, SsspRequest request) {
    List<String> sourceNames =
        requireField("sources", request.sources()).stream().distinct().toList();
    if (sourceNames.isEmpty() || sourceNames.size() > MAX_SOURCE_COUNT) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT,
          "a job takes 1 to " + MAX_SOURCE_COUNT + " sources, not " + sourceNames.size());
    }
    SnapshotRecord snapshot = control.getSnapshot(requireField("snapshot", request.snapshot()));
    SnapshotLayout layout = LoadDetail.decodeLayout(snapshot);
    long delta =
        request.delta() == null
            ? 0
            : Math.max(
                1, UserValues.parseDistance("delta", request.delta(), layout.weightFormat()));
    VertexResolver.Vertices sources = resolver.resolveVertices(snapshot, "source", sourceNames);
    SsspSpec spec =
        new SsspSpec(
            layout.weightFormat(),
            sources.names(),
            sources.keys(),
            sources.addresses(),
            delta,
            request.noIndex());
    boolean indexable = !request.noIndex() && IndexBuilder.isWorthBuilding(layout);
    IndexState index = indexable ? IndexState.readState(snapshot, control) : IndexState.NONE;
    boolean usesIndex =
        index == IndexState.READY
            || (index == IndexState.BUILDING && sourceNames.size() >= MIN_SOURCES_TO_WAIT);
    Footprint footprint = Footprint.estimateSssp(layout, sourceNames.size(), usesIndex);
    return submitOnSnapshot(caller, JobKind.SSSP, snapshot, null, usesIndex, footprint, spec);
  }

  public JobRecord submitMst(Caller caller, MstRequest request) {
    SnapshotRecord snapshot = control.getSnapshot(requireField("snapshot", request.snapshot()));
    SnapshotLayout layout = LoadDetail.decodeLayout(snapshot);
    Footprint footprint = Footprint.estimateJob(layout, layout.edgeCount() / Byte.SIZE);
    return submitOnSnapshot(
        caller, JobKind.MST, snapshot, null, false, footprint, new MstSpec(layout.weightFormat()));
  }

  public JobRecord submitVerify(Caller caller, VerifyRequest request) {
    ResultCatalog.Result result = results.openResult(requireField("job_id", request.jobId()));
    DistanceResult distances = result.distances();
    VerifySpec spec =
        new VerifySpec(
            distances == null ? new int[0] : distances.findSourceIndexes(request.sources()));
    Footprint footprint = Footprint.estimateJob(result.layout(), 0);
    return submitOnSnapshot(
        caller, JobKind.VERIFY, result.snapshot(), request.jobId(), false, footprint, spec);
  }

  private JobRecord submitOnSnapshot(
      Caller caller,
      JobKind kind,
      SnapshotRecord snapshot,
      @Nullable String inputJobId,
      boolean usesIndex,
      Footprint footprint,
      Object spec) {
    return control.submitJob(
        new JobRequest(
            kind,
            caller.user(),
            caller.idempotencyKey(),
            snapshot.name(),
            snapshot.load().artifactId(),
            inputJobId,
            null,
            usesIndex,
            spec instanceof SsspSpec search
                && search.sourceAddresses().length <= (usesIndex ? MAX_INTERACTIVE_SOURCES : 1),
            footprint.memoryBytes(),
            footprint.diskBytes(),
            Json.toTree(spec)));
  }

  private static <T> T requireField(String name, @Nullable T value) {
    if (value == null) {
      throw new DeltaspanException(ErrorCode.INVALID_INPUT, "the request has no '" + name + "'");
    }
    return value;
  }
}
