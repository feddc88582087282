package io.deltaspan.jobs.sssp;

import io.deltaspan.api.BodyLimit;
import io.deltaspan.api.Job;
import io.deltaspan.api.SsspRequest;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.ControlPlane;
import io.deltaspan.control.TaskProgram;
import io.deltaspan.control.model.JobKind;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobRequest;
import io.deltaspan.control.model.JobState;
import io.deltaspan.control.model.JobStatus;
import io.deltaspan.control.model.NodeRecord;
import io.deltaspan.control.model.SnapshotRecord;
import io.deltaspan.control.model.StagePlan;
import io.deltaspan.engine.batch.SourceTotals;
import io.deltaspan.engine.strategy.SearchPlan;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.format.snapshot.VertexAddress;
import io.deltaspan.jobs.JobTotals;
import io.deltaspan.jobs.JobType;
import io.deltaspan.jobs.Repetition;
import io.deltaspan.jobs.Submission;
import io.deltaspan.jobs.SubmissionServices;
import io.deltaspan.jobs.stage.StageContext;
import io.deltaspan.jobs.stage.StageProgram;
import io.deltaspan.query.UserValues;
import io.deltaspan.query.result.IndexState;
import io.deltaspan.query.result.LoadDetail;
import io.deltaspan.query.result.SsspDetail;
import io.deltaspan.query.result.SsspSpec;
import io.deltaspan.query.result.VertexResolver;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Computes the distances from a list of sources, in one stage per batch of sources. */
public final class SsspJob implements JobType<SsspRequest> {
  /** With the index, this many sources share one sweep and cost little more than one. */
  private static final int MAX_INTERACTIVE_SOURCES = 16;

  private static final int MAX_SOURCE_COUNT = 20_000;

  private static final int MAX_NAMED_SOURCE_COUNT = 10;

  /** The targets are part of the job's log entry. */
  private static final int MAX_TARGET_COUNT = 100_000;

  @Override
  public JobKind getKind() {
    return JobKind.SSSP;
  }

  @Override
  public Endpoint<SsspRequest> getEndpoint() {
    return new Endpoint<>(
        "sssp",
        "Computes all distances from 1 to " + MAX_SOURCE_COUNT + " sources.",
        SsspRequest.class,
        BodyLimit.SOURCES);
  }

  @Override
  public JobRequest prepareJob(Submission submission, SsspRequest request) {
    SubmissionServices services = submission.services();
    ControlPlane control = services.control();
    List<String> sourceNames = listSources(request);
    SnapshotRecord snapshot = services.getSnapshot(request);
    SnapshotLayout layout = LoadDetail.decodeLayout(snapshot);
    long delta =
        request.delta() == null
            ? 0
            : Math.max(
                1, UserValues.parseDistance("delta", request.delta(), layout.weightFormat()));
    List<String> notes = new ArrayList<>();
    Consumer<String> skipListener =
        Boolean.TRUE.equals(request.skipUnknownIds()) ? notes::add : null;
    VertexResolver.Vertices sources =
        services.resolver().resolveVertices(snapshot, "source", sourceNames, skipListener);
    long[] targetAddresses = resolveTargets(services, snapshot, request.targets(), skipListener);
    List<NodeRecord> nodes = control.listNodes();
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
            plan,
            targetAddresses,
            request.direction() == SsspRequest.Direction.INBOUND,
            layout.vertexCount(),
            notes.isEmpty() ? null : notes);
    boolean interactive = sources.addresses().length <= (usesIndex ? MAX_INTERACTIVE_SOURCES : 1);
    return submission.createRequest(
        snapshot.name(),
        snapshot.load().artifactId(),
        new Submission.Options(null, null, usesIndex, interactive),
        SsspEstimator.estimateResources(
            services, snapshot, plan, nodes, targetAddresses == null ? 0 : targetAddresses.length),
        spec);
  }

  private static long @Nullable [] resolveTargets(
      SubmissionServices services,
      SnapshotRecord snapshot,
      @Nullable List<String> targets,
      @Nullable Consumer<String> skipListener) {
    if (targets == null || targets.isEmpty()) {
      return null;
    }
    List<String> names = targets.stream().distinct().limit(MAX_TARGET_COUNT + 1).toList();
    if (names.size() > MAX_TARGET_COUNT) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT,
          "a job stores the table of at most %d targets, not %d; pass them to the export only"
              .formatted(MAX_TARGET_COUNT, targets.size()));
    }
    long[] addresses =
        services.resolver().resolveKnownAddresses(snapshot, "target", names, skipListener);
    long[] known =
        Arrays.stream(addresses)
            .filter(address -> address != VertexAddress.ABSENT)
            .sorted()
            .distinct()
            .toArray();
    return known.length == 0 ? null : known;
  }

  private static List<String> listSources(SsspRequest request) {
    List<String> sourceNames =
        Submission.requireField("sources", request.sources()).stream()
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

  @Override
  public boolean matchesWithoutDigest(Repetition repetition, SsspRequest request) {
    return repetition.hasSnapshotName(request.snapshot())
        && (repetition.isAbandoned()
            || SsspSpec.decode(repetition.earlier())
                .sourceNames()
                .equals(resolveSourceNames(repetition.services(), request)));
  }

  private static List<String> resolveSourceNames(SubmissionServices services, SsspRequest request) {
    SnapshotRecord snapshot = services.control().getSnapshot(request.snapshot());
    return services.resolver().resolveVertices(snapshot, "source", listSources(request)).names();
  }

  @Override
  public Predicate<JobStatus> createBaseFilter(JobRecord job) {
    return ReferenceSelector.createBaseFilter(job);
  }

  @Override
  public boolean acceptsBase(JobRecord job, JobRecord base) {
    return ReferenceSelector.acceptsBase(job, base);
  }

  @Override
  public StagePlan planStage(StageContext draft) {
    return IndexedBatchProgram.planStage(draft);
  }

  @Override
  public boolean mayPlanTasks(JobRecord job) {
    return job.request().usesIndex();
  }

  @Override
  public double estimateOwnShare(StageContext draft, StagePlan plan) {
    return new IndexedBatchProgram(draft, plan).estimateOwnShare();
  }

  /** Extrapolates from the sources that are stored. */
  @Override
  public long estimateRemainingBytes(JobRecord job) {
    JobTotals totals = job.steps().isEmpty() ? null : sumTotals(job);
    return totals == null || totals.storedSourceCount() == 0
        ? job.request().diskBytes()
        : totals.resultBytes()
            * (totals.sourceCount() - totals.storedSourceCount())
            / totals.storedSourceCount();
  }

  @Override
  public boolean canHalveStage(JobRecord job, int halvingCount) {
    return SsspProgram.canShrinkBatch(job, halvingCount);
  }

  /** A search halves its batches instead, since it refuses a budget below its fixed needs. */
  @Override
  public int countBudgetHalvings(StagePlan plan) {
    return 0;
  }

  @Override
  public StageProgram createProgram(StageContext context) {
    return new SsspProgram(context);
  }

  @Override
  public TaskProgram createTaskProgram(StageContext context) {
    return new IndexedBatchProgram(context, context.getPlan());
  }

  /** A failed or cancelled job has no spec left. */
  @Override
  public JobTotals sumTotals(JobRecord job) {
    boolean hasSpec = job.state() == JobState.COMPLETE || !job.state().isTerminal();
    return JobTotals.sumStages(job, hasSpec ? SsspSpec.Search.decode(job) : null);
  }

  @Override
  public List<String> listNotes(JobRecord job, Job.@Nullable Summary summary) {
    if (summary == null && job.state().isTerminal()) {
      return List.of();
    }
    SsspSpec.Search spec = SsspSpec.Search.decode(job);
    List<String> notes = new ArrayList<>(Objects.requireNonNullElse(spec.notes(), List.of()));
    List<Job.SourceSummary> sources =
        summary == null || summary.sources() == null ? List.of() : summary.sources();
    List<String> isolated =
        sources.stream()
            .filter(source -> 100 * source.reachedCount() < spec.vertexCount())
            .map(Job.SourceSummary::source)
            .toList();
    if (!isolated.isEmpty()) {
      notes.add(
          "%d of %d sources %s under 1%% of the vertices: %s%s"
              .formatted(
                  isolated.size(),
                  sources.size(),
                  spec.inbound() ? "are reached from" : "reach",
                  String.join(
                      ", ", isolated.subList(0, Math.min(isolated.size(), MAX_NAMED_SOURCE_COUNT))),
                  isolated.size() > MAX_NAMED_SOURCE_COUNT ? ", ..." : ""));
    }
    return notes;
  }

  @Override
  public Job.Summary describeResult(JobRecord job) {
    SsspSpec spec = SsspSpec.decode(job);
    List<Job.SourceSummary> sources = new ArrayList<>();
    for (SourceTotals totals : SsspDetail.listSourceTotals(job, spec.sourceAddresses())) {
      sources.add(
          new Job.SourceSummary(
              spec.sourceNames().get(sources.size()),
              totals.reachedCount(),
              spec.weightFormat().format(totals.maxDistance()),
              spec.weightFormat().formatSum(totals.distanceSum())));
    }
    return new Job.Summary(
        sources,
        null,
        null,
        null,
        null,
        null,
        spec.inbound() ? SsspRequest.Direction.INBOUND : null,
        null,
        null,
        null);
  }
}
