package io.deltaspan.server.job;

import io.deltaspan.api.GenerateRequest;
import io.deltaspan.api.JobSubmission;
import io.deltaspan.api.LoadRequest;
import io.deltaspan.api.MstRequest;
import io.deltaspan.api.SsspRequest;
import io.deltaspan.api.VerifyRequest;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.PackedJson;
import io.deltaspan.common.Priority;
import io.deltaspan.control.ControlPlane;
import io.deltaspan.control.model.JobKind;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobRequest;
import io.deltaspan.control.model.JobState;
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
import io.deltaspan.server.record.SearchPlan;
import io.deltaspan.server.record.SsspSpec;
import io.deltaspan.server.record.VerifySpec;
import io.deltaspan.tables.generate.GraphGenerator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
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

  /** A submission before its validation. */
  private record Submission(Caller caller, JobKind kind, long requestDigest, Priority priority) {
    JobRequest createRequest(
        String snapshotName,
        long snapshotId,
        @Nullable String inputJobId,
        @Nullable JobRequest followUp,
        boolean usesIndex,
        Footprint footprint,
        Object spec) {
      return new JobRequest(
          kind,
          caller.user(),
          caller.idempotencyKey(),
          requestDigest,
          snapshotName,
          snapshotId,
          inputJobId,
          followUp,
          usesIndex,
          spec instanceof SsspSpec search
              && search.sourceAddresses().length <= (usesIndex ? MAX_INTERACTIVE_SOURCES : 1),
          footprint.memoryBytes(),
          footprint.diskBytes(),
          PackedJson.pack(spec),
          priority);
    }

    JobRequest createRequest(
        SnapshotRecord snapshot,
        @Nullable String inputJobId,
        boolean usesIndex,
        Footprint footprint,
        Object spec) {
      return createRequest(
          snapshot.name(),
          snapshot.load().artifactId(),
          inputJobId,
          null,
          usesIndex,
          footprint,
          spec);
    }
  }

  public JobRecord submitLoad(Caller caller, LoadRequest request) {
    return submitOnce(
        caller,
        JobKind.LOAD,
        request,
        submission -> {
          long inputBytes = LoadRequestValidator.validateRequest(request, imports);
          if (request.base() != null) {
            return prepareDerivation(submission, request, inputBytes);
          }
          return prepareLoad(
              submission,
              request.name(),
              inputBytes / ESTIMATED_ROW_BYTES,
              new LoadSpec(request, null));
        });
  }

  public JobRecord submitDerive(Caller caller, LoadRequest request) {
    requireField("base", request.base());
    return submitLoad(caller, request);
  }

  public JobRecord submitGenerate(Caller caller, GenerateRequest request) {
    return submitOnce(
        caller,
        JobKind.LOAD,
        request,
        submission -> {
          GraphGenerator generator =
              GraphGenerator.create(
                  requireField("model", request.model()), request.scale(), request.seed());
          return prepareLoad(
              submission,
              request.name(),
              generator.estimateEdgeCount(),
              new LoadSpec(null, request));
        });
  }

  public JobRecord submitSssp(Caller caller, SsspRequest request) {
    return submitOnce(
        caller, JobKind.SSSP, request, submission -> prepareSssp(submission, request));
  }

  public JobRecord submitMst(Caller caller, MstRequest request) {
    return submitOnce(caller, JobKind.MST, request, submission -> prepareMst(submission, request));
  }

  public JobRecord submitVerify(Caller caller, VerifyRequest request) {
    return submitOnce(
        caller, JobKind.VERIFY, request, submission -> prepareVerify(submission, request));
  }

  /** Builds the snapshot's index again, or returns the build that is already under way. */
  public JobRecord submitReindex(Caller caller, String name, @Nullable Priority priority) {
    String buildId = control.getSnapshot(name).indexJobId();
    if (buildId != null && !control.getJobStatus(buildId).state().isTerminal()) {
      return control.getJob(buildId);
    }
    try {
      return submitOnce(
          caller, JobKind.INDEX, name, priority, submission -> prepareReindex(submission, name));
    } catch (DeltaspanException failure) {
      if (failure.getCode() == ErrorCode.CONFLICT) {
        // A concurrent request, or the leader's retry, may have submitted a build since the check.
        String latestId = control.getSnapshot(name).indexJobId();
        if (latestId != null && !latestId.equals(buildId)) {
          return control.getJob(latestId);
        }
      }
      throw failure;
    }
  }

  private JobRecord submitOnce(
      Caller caller,
      JobKind kind,
      JobSubmission request,
      Function<Submission, JobRequest> prepare) {
    return submitOnce(caller, kind, request, request.priority(), prepare);
  }

  /** Looks up the key first, so that a repetition succeeds although its input is gone by now. */
  private JobRecord submitOnce(
      Caller caller,
      JobKind kind,
      Object request,
      @Nullable Priority priority,
      Function<Submission, JobRequest> prepare) {
    Submission submission =
        new Submission(
            caller,
            kind,
            RequestDigest.digestRequest(kind, request),
            caller.authorizePriority(priority));
    JobRecord earlier =
        control
            .findSubmission(caller.user(), caller.idempotencyKey(), submission.requestDigest())
            .orElse(null);
    if (earlier == null) {
      return control.submitJob(prepare.apply(submission));
    }
    if (earlier.status().requestDigest() == 0
        && (earlier.status().kind() != kind || !matchesWithoutDigest(earlier, request))) {
      throw earlier.status().createKeyConflict(caller.idempotencyKey());
    }
    return earlier;
  }

  /** Version 1 stored no digest, so its jobs are compared by what they compute. */
  private boolean matchesWithoutDigest(JobRecord earlier, Object request) {
    String name = earlier.status().snapshotName();
    // A failed or cancelled job has no specification left, and no result to mistake.
    boolean isAbandoned = earlier.state().isTerminal() && earlier.state() != JobState.COMPLETE;
    Supplier<LoadSpec> loadSpec = () -> earlier.request().spec().unpackStrictly(LoadSpec.class);
    return switch (request) {
      case LoadRequest load ->
          name.equals(load.name()) && (isAbandoned || load.equals(loadSpec.get().files()));
      case GenerateRequest generate ->
          name.equals(generate.name())
              && (isAbandoned || generate.equals(loadSpec.get().generator()));
      case SsspRequest sssp ->
          name.equals(sssp.snapshot()) && (isAbandoned || hasSources(earlier, sssp));
      case MstRequest mst -> name.equals(mst.snapshot());
      case VerifyRequest verify ->
          isAbandoned || Objects.equals(verify.jobId(), earlier.request().inputJobId());
      default -> false;
    };
  }

  private boolean hasSources(JobRecord job, SsspRequest request) {
    SnapshotRecord snapshot = control.getSnapshot(job.status().snapshotName());
    return SsspSpec.decode(job)
        .sourceNames()
        .equals(resolver.resolveVertices(snapshot, "source", listSources(request)).names());
  }

  private static JobRequest prepareLoad(
      Submission submission, String name, long edgeCount, LoadSpec spec) {
    return prepareBuild(
        submission,
        name,
        0,
        Footprint.estimateLoad(edgeCount),
        Footprint.estimateIndex(edgeCount),
        spec);
  }

  private JobRequest prepareDerivation(
      Submission submission, LoadRequest request, long inputBytes) {
    SnapshotRecord base = control.getSnapshot(requireField("base", request.base()));
    SnapshotLayout layout = LoadDetail.decodeLayout(base);
    // A change takes at least two bytes, and rewrites at most two cells.
    double changedShare = Math.min(1, (double) inputBytes / layout.countCells());
    return prepareBuild(
        submission,
        request.name(),
        base.load().artifactId(),
        Footprint.estimateLoad(layout.edgeCount() + inputBytes / ESTIMATED_ROW_BYTES)
            .scaleDisk(changedShare),
        Footprint.estimateIndex(layout.edgeCount()).scaleDisk(changedShare),
        new LoadSpec(request, null));
  }

  /**
   * Returns the load or, with a {@code baseId} other than 0, the derivation, with its index build.
   */
  private static JobRequest prepareBuild(
      Submission submission,
      String name,
      long baseId,
      Footprint footprint,
      Footprint indexFootprint,
      LoadSpec spec) {
    if (!SNAPSHOT_NAME.matcher(requireField("name", name)).matches()) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT,
          "snapshot name '"
              + name
              + "' must be 1 to 128 letters, digits, '_', '.' or '-', not starting with '.' or '-'");
    }
    JobRequest index =
        new Submission(submission.caller(), JobKind.INDEX, 0, submission.priority())
            .createRequest(name, 0, null, null, false, indexFootprint, Map.of());
    return submission.createRequest(name, baseId, null, index, false, footprint, spec);
  }

  private JobRequest prepareReindex(Submission submission, String name) {
    SnapshotRecord snapshot = control.getSnapshot(name);
    Footprint footprint = Footprint.estimateIndex(LoadDetail.decodeLayout(snapshot).edgeCount());
    return submission.createRequest(snapshot, null, false, footprint, Map.of());
  }

  private static List<String> listSources(SsspRequest request) {
    List<String> sourceNames =
        requireField("sources", request.sources()).stream()
            .distinct()
            .limit(MAX_SOURCE_COUNT + 1)
            .toList();
    if (sourceNames.isEmpty() || sourceNames.size() > MAX_SOURCE_COUNT) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT,
          "a job takes 1 to " + MAX_SOURCE_COUNT + " sources, not " + request.sources().size());
    }
    return sourceNames;
  }

  private JobRequest prepareSssp(Submission submission, SsspRequest request) {
    List<String> sourceNames = listSources(request);
    SnapshotRecord snapshot = control.getSnapshot(requireField("snapshot", request.snapshot()));
    SnapshotLayout layout = LoadDetail.decodeLayout(snapshot);
    long delta =
        request.delta() == null
            ? 0
            : Math.max(
                1, UserValues.parseDistance("delta", request.delta(), layout.weightFormat()));
    VertexResolver.Vertices sources = resolver.resolveVertices(snapshot, "source", sourceNames);
    boolean indexable = !request.noIndex() && IndexBuilder.isWorthBuilding(layout);
    IndexState index = indexable ? IndexState.readState(snapshot, control) : IndexState.NONE;
    boolean usesIndex =
        index == IndexState.READY
            || (index == IndexState.BUILDING && sourceNames.size() >= MIN_SOURCES_TO_WAIT);
    SsspSpec spec =
        new SsspSpec(
            layout.weightFormat(),
            sources.names(),
            sources.keys(),
            sources.addresses(),
            delta,
            request.noIndex(),
            indexable && !usesIndex && index != IndexState.UNUSED,
            SearchPlan.create(
                snapshot,
                request.noIndex(),
                usesIndex,
                sources.keys().length,
                SearchPlan.countWorkers(control.getClusterView().nodes())));
    Footprint footprint = Footprint.estimateSssp(layout, sourceNames.size(), usesIndex);
    return submission.createRequest(snapshot, null, usesIndex, footprint, spec);
  }

  private JobRequest prepareMst(Submission submission, MstRequest request) {
    SnapshotRecord snapshot = control.getSnapshot(requireField("snapshot", request.snapshot()));
    SnapshotLayout layout = LoadDetail.decodeLayout(snapshot);
    Footprint footprint = Footprint.estimateForest(layout);
    return submission.createRequest(
        snapshot, null, false, footprint, new MstSpec(layout.weightFormat()));
  }

  private JobRequest prepareVerify(Submission submission, VerifyRequest request) {
    ResultCatalog.Result result = results.openResult(requireField("job_id", request.jobId()));
    DistanceResult distances = result.distances();
    VerifySpec spec =
        new VerifySpec(
            distances == null ? new int[0] : distances.findSourceIndexes(request.sources()));
    Footprint footprint = Footprint.estimateVerify(result.layout(), distances == null);
    return submission.createRequest(result.snapshot(), request.jobId(), false, footprint, spec);
  }

  static <T> T requireField(String name, @Nullable T value) {
    if (value == null) {
      throw new DeltaspanException(ErrorCode.INVALID_INPUT, "the request has no '" + name + "'");
    }
    return value;
  }
}
