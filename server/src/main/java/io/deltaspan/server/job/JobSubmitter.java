package io.deltaspan.server.job;

import io.deltaspan.api.Change;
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
import io.deltaspan.control.model.JobFilter;
import io.deltaspan.control.model.JobKind;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobRequest;
import io.deltaspan.control.model.JobState;
import io.deltaspan.control.model.NodeRecord;
import io.deltaspan.control.model.SnapshotRecord;
import io.deltaspan.engine.strategy.SearchPlan;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.ingest.input.ImportDirectories;
import io.deltaspan.ingest.input.InputSchema;
import io.deltaspan.ingest.input.LoadFingerprint;
import io.deltaspan.ingest.input.LoadRequestValidator;
import io.deltaspan.jobs.JobTotals;
import io.deltaspan.jobs.ResourceEstimate;
import io.deltaspan.jobs.load.LoadSpec;
import io.deltaspan.jobs.mst.MstSpec;
import io.deltaspan.jobs.sssp.SearchPlans;
import io.deltaspan.jobs.verify.VerifySpec;
import io.deltaspan.query.UserValues;
import io.deltaspan.query.legacy.WideCellSurvey;
import io.deltaspan.query.result.DistanceResult;
import io.deltaspan.query.result.IndexState;
import io.deltaspan.query.result.LoadDetail;
import io.deltaspan.query.result.ResultCatalog;
import io.deltaspan.query.result.SsspSpec;
import io.deltaspan.query.result.VertexResolver;
import io.deltaspan.tables.edges.InputRules;
import io.deltaspan.tables.generate.GraphGenerator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Validates submissions and turns them into catalog requests. */
public record JobSubmitter(
    ControlPlane control,
    VertexResolver resolver,
    ResultCatalog results,
    WideCellSurvey wideCells,
    ImportDirectories imports) {
  private static final Pattern SNAPSHOT_NAME =
      Pattern.compile("[\\p{L}\\p{N}_][\\p{L}\\p{N}._-]{0,127}");
  private static final int MAX_REINDEX_ATTEMPTS = 32;

  /** With the index, this many sources share one sweep and cost little more than one. */
  private static final int MAX_INTERACTIVE_SOURCES = 16;

  private static final int MAX_SOURCE_COUNT = 20_000;
  private static final int MAX_MEASURED_RESULT_COUNT = 200;

  /**
   * The row of two 63-bit ids. A load with shorter rows checks its memory when it has counted them.
   */
  private static final int ESTIMATED_ROW_BYTES = 48;

  /** A submission before its validation. */
  private record Submission(Caller caller, JobKind kind, long requestDigest, Priority priority) {
    JobRequest createRequest(
        String snapshotName,
        long snapshotId,
        @Nullable String inputJobId,
        @Nullable JobRequest followUp,
        boolean usesIndex,
        ResourceEstimate estimate,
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
          estimate.memoryBytes(),
          estimate.workerBytes(),
          estimate.diskBytes(),
          PackedJson.pack(spec),
          priority,
          caller.requestId());
    }

    JobRequest createRequest(
        SnapshotRecord snapshot,
        @Nullable String inputJobId,
        boolean usesIndex,
        ResourceEstimate estimate,
        Object spec) {
      return createRequest(
          snapshot.name(),
          snapshot.load().artifactId(),
          inputJobId,
          null,
          usesIndex,
          estimate,
          spec);
    }
  }

  public JobSubmitter withControl(ControlPlane boundControl) {
    return new JobSubmitter(boundControl, resolver, results, wideCells, imports);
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
          if (request.baseId() != null) {
            throw new DeltaspanException(ErrorCode.INVALID_INPUT, "'base_id' needs a 'base'");
          }
          return prepareLoad(
              submission,
              request.name(),
              inputBytes / ESTIMATED_ROW_BYTES,
              createSpec(request, null));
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
              new LoadSpec(null, request, null, null, null));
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
        caller,
        JobKind.VERIFY,
        request,
        submission -> {
          String jobId = requireField("job_id", request.jobId());
          try (var _ = results.getCache().pinJobInTurn(jobId, ResultCatalog.Result.class)) {
            return prepareVerify(submission, request, results.openResult(jobId));
          }
        });
  }

  /**
   * Builds the snapshot's index again, or returns the build that is already under way.
   *
   * @param ownerCheck throws unless the caller may reindex the snapshot
   */
  public JobRecord submitReindex(
      Caller caller, ReindexRequest request, Consumer<SnapshotRecord> ownerCheck) {
    Submission submission = createSubmission(caller, JobKind.INDEX, request);
    return findEarlierBuild(submission, request)
        .orElseGet(() -> startOrJoinBuild(submission, request, ownerCheck));
  }

  /** The digests of version 2 omit a reindex's priority, so that of their job is compared. */
  private Optional<JobRecord> findEarlierBuild(Submission submission, ReindexRequest request) {
    try {
      return findEarlierJob(submission, request);
    } catch (DeltaspanException failure) {
      if (failure.getCode() != ErrorCode.CONFLICT || request.priority() == null) {
        throw failure;
      }
      ReindexRequest withoutPriority =
          new ReindexRequest(request.snapshot(), request.snapshotId(), null);
      return Optional.of(
          findEarlierJob(
                  createSubmission(submission.caller(), JobKind.INDEX, withoutPriority),
                  withoutPriority)
              .filter(job -> job.status().priority() == request.priority())
              .orElseThrow(() -> failure));
    }
  }

  /** Starts over if a build was submitted or deleted after the snapshot was read. */
  private JobRecord startOrJoinBuild(
      Submission submission, ReindexRequest request, Consumer<SnapshotRecord> ownerCheck) {
    Caller caller = submission.caller();
    for (int attempt = 1; ; attempt++) {
      SnapshotRecord snapshot =
          control.getSnapshot(request.snapshot()).requireId(request.snapshotId());
      ownerCheck.accept(snapshot);
      String buildId = snapshot.indexJobId();
      try {
        return buildId == null || control.getJobStatus(buildId).state().isTerminal()
            ? control.submitJob(prepareReindex(submission, snapshot))
            : control.joinBuild(
                caller.user(), caller.idempotencyKey(), submission.requestDigest(), buildId);
      } catch (DeltaspanException failure) {
        boolean isRace =
            failure.getCode() == ErrorCode.CONFLICT || failure.getCode() == ErrorCode.NOT_FOUND;
        if (!isRace || attempt == MAX_REINDEX_ATTEMPTS) {
          throw failure;
        }
      }
    }
  }

  private JobRecord submitOnce(
      Caller caller,
      JobKind kind,
      JobSubmission request,
      Function<Submission, JobRequest> prepare) {
    Submission submission = createSubmission(caller, kind, request);
    return findEarlierJob(submission, request)
        .orElseGet(() -> control.submitJob(prepare.apply(submission)));
  }

  private static Submission createSubmission(Caller caller, JobKind kind, JobSubmission request) {
    return new Submission(
        caller,
        kind,
        RequestDigest.digestRequest(kind, request),
        caller.authorizePriority(request.priority()));
  }

  /** Precedes validation, so that a repetition succeeds although its input is gone by now. */
  private Optional<JobRecord> findEarlierJob(Submission submission, JobSubmission request) {
    Caller caller = submission.caller();
    Optional<JobRecord> earlier =
        control.findSubmission(caller.user(), caller.idempotencyKey(), submission.requestDigest());
    earlier.ifPresent(
        job ->
            new RepetitionChecker(control, resolver, imports, caller, job)
                .requireSameRequest(submission.kind(), request));
    return earlier;
  }

  private LoadSpec createSpec(LoadRequest request, @Nullable InputSchema baseSchema) {
    return new LoadSpec(
        request,
        null,
        LoadFingerprint.digestVersions(request, imports),
        InputRules.CURRENT,
        baseSchema);
  }

  private JobRequest prepareLoad(
      Submission submission, String name, long edgeCount, LoadSpec spec) {
    return prepareBuild(
        submission,
        name,
        0,
        ResourceEstimate.estimateLoad(edgeCount).addNodeOverhead(control.getClusterView().nodes()),
        ResourceEstimate.estimateIndex(edgeCount),
        spec);
  }

  private JobRequest prepareDerivation(
      Submission submission, LoadRequest request, long inputBytes) {
    SnapshotRecord base =
        control.getSnapshot(requireField("base", request.base())).requireId(request.baseId());
    SnapshotLayout layout = LoadDetail.decodeLayout(base);
    // A change takes at least two bytes, and rewrites at most two cells.
    double changedShare = Math.min(1, (double) inputBytes / layout.countCells());
    long addedBytes =
        LoadRequestValidator.measureInputBytes(request.selectChange(Change.ADD_EDGES), imports);
    return prepareBuild(
        submission,
        request.name(),
        base.load().artifactId(),
        ResourceEstimate.estimateLoad(layout.edgeCount() + inputBytes / ESTIMATED_ROW_BYTES)
            .scaleDisk(changedShare),
        estimateResources(base, layout, ResourceEstimate::estimateIndex)
            .scaleDisk(changedShare)
            .addEstimate(ResourceEstimate.estimateIndex(addedBytes / ESTIMATED_ROW_BYTES)),
        createSpec(
            request.withField("base_id", base.load().artifactId()),
            LoadDetail.recoverFromChain(base, this::findSnapshot).orElse(null)));
  }

  private Optional<SnapshotRecord> findSnapshot(String name) {
    return control.findSnapshotId(name).map(_ -> control.getSnapshot(name));
  }

  /**
   * Returns the load or, with a {@code baseId} other than 0, the derivation, with its index build.
   */
  private static JobRequest prepareBuild(
      Submission submission,
      String name,
      long baseId,
      ResourceEstimate estimate,
      ResourceEstimate indexEstimate,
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
            .createRequest(name, 0, null, null, false, indexEstimate, Map.of());
    return submission.createRequest(name, baseId, null, index, false, estimate, spec);
  }

  private ResourceEstimate estimateResources(
      SnapshotRecord snapshot,
      SnapshotLayout layout,
      Function<SnapshotLayout, ResourceEstimate> estimator) {
    return ResourceEstimate.estimateWithSurvey(
        layout,
        control.getClusterView().nodes(),
        () -> wideCells.countDecodedEdges(snapshot.load().artifactId(), layout),
        estimator);
  }

  private JobRequest prepareReindex(Submission submission, SnapshotRecord snapshot) {
    ResourceEstimate estimate =
        estimateResources(
            snapshot, LoadDetail.decodeLayout(snapshot), ResourceEstimate::estimateIndex);
    return submission.createRequest(snapshot, null, false, estimate, Map.of());
  }

  static List<String> listSources(SsspRequest request) {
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
    SnapshotRecord snapshot =
        control
            .getSnapshot(requireField("snapshot", request.snapshot()))
            .requireId(request.snapshotId());
    SnapshotLayout layout = LoadDetail.decodeLayout(snapshot);
    long delta =
        request.delta() == null
            ? 0
            : Math.max(
                1, UserValues.parseDistance("delta", request.delta(), layout.weightFormat()));
    VertexResolver.Vertices sources = resolver.resolveVertices(snapshot, "source", sourceNames);
    List<NodeRecord> nodes = control.getClusterView().nodes();
    SearchPlan plan =
        SearchPlans.predictPlan(
            snapshot,
            request.noIndex(),
            IndexState.readState(snapshot, control) == IndexState.BUILDING,
            sources.keys().length,
            SearchPlans.countWorkers(nodes));
    boolean usesIndex = plan.method().usesIndex();
    SsspSpec spec =
        new SsspSpec(
            layout.weightFormat(),
            sources.names(),
            sources.keys(),
            sources.addresses(),
            delta,
            request.noIndex(),
            plan.lacksIndex(),
            plan);
    List<JobTotals> earlierResults =
        plan.sourceCount() < ResourceEstimate.MIN_MEASURED_SOURCE_COUNT
            ? List.of()
            : listSearchResults(snapshot);
    ResourceEstimate estimate =
        usesIndex
            ? ResourceEstimate.estimateSssp(layout, plan, earlierResults)
            : estimateResources(
                snapshot,
                ResourceEstimate.completeLayout(
                    LoadDetail.decode(snapshot),
                    nodes,
                    () -> wideCells.measureSnapshot(snapshot.load().artifactId(), layout)),
                measured ->
                    ResourceEstimate.estimateSssp(measured, plan, earlierResults)
                        .addNodeOverhead(nodes));
    return submission.createRequest(snapshot, null, usesIndex, estimate, spec);
  }

  /** A result pins its snapshot, so all of that name are of this one. */
  private List<JobTotals> listSearchResults(SnapshotRecord snapshot) {
    JobFilter latest =
        new JobFilter(
            JobState.COMPLETE,
            JobKind.SSSP,
            snapshot.name(),
            null,
            List.of(),
            null,
            null,
            MAX_MEASURED_RESULT_COUNT);
    return control
        .streamJobs(latest)
        .map(job -> JobTotals.decode(Objects.requireNonNull(job.summary())))
        .toList();
  }

  private JobRequest prepareMst(Submission submission, MstRequest request) {
    SnapshotRecord snapshot =
        control
            .getSnapshot(requireField("snapshot", request.snapshot()))
            .requireId(request.snapshotId());
    SnapshotLayout layout = LoadDetail.decodeLayout(snapshot);
    ResourceEstimate estimate = ResourceEstimate.estimateForest(layout);
    return submission.createRequest(
        snapshot, null, false, estimate, new MstSpec(layout.weightFormat()));
  }

  private JobRequest prepareVerify(
      Submission submission, VerifyRequest request, ResultCatalog.Result result) {
    DistanceResult distances = result.distances();
    VerifySpec spec =
        new VerifySpec(
            distances == null ? new int[0] : distances.findSourceIndexes(request.sources()),
            result.job().request().spec().getSizeBytes()
                + result.job().steps().stream()
                    .mapToLong(step -> step.output().getSizeBytes())
                    .sum());
    ResourceEstimate estimate =
        estimateResources(
            result.snapshot(),
            result.layout(),
            layout -> ResourceEstimate.estimateVerify(layout, distances == null));
    return submission.createRequest(result.snapshot(), request.jobId(), false, estimate, spec);
  }

  static <T> T requireField(String name, @Nullable T value) {
    if (value == null) {
      throw new DeltaspanException(ErrorCode.INVALID_INPUT, "the request has no '" + name + "'");
    }
    return value;
  }
}
