package io.deltaspan.jobs.index;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.ControlPlane;
import io.deltaspan.control.TaskProgram;
import io.deltaspan.control.model.JobKind;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobRequest;
import io.deltaspan.control.model.SnapshotRecord;
import io.deltaspan.control.model.StagePlan;
import io.deltaspan.engine.graph.GraphShape;
import io.deltaspan.engine.hierarchy.stage.BuildTasks;
import io.deltaspan.engine.hierarchy.stage.CellPreparer;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.jobs.Caller;
import io.deltaspan.jobs.JobType;
import io.deltaspan.jobs.Repetition;
import io.deltaspan.jobs.ResourceEstimate;
import io.deltaspan.jobs.Submission;
import io.deltaspan.jobs.SubmissionServices;
import io.deltaspan.jobs.stage.StageContext;
import io.deltaspan.jobs.stage.StageProgram;
import io.deltaspan.query.result.LoadDetail;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Builds a snapshot's index: as the follow-up of a load or a derivation, or on request. */
public final class IndexJob implements JobType<ReindexRequest> {
  private static final long INDEX_MEMORY_PER_EDGE = 15;
  private static final long INDEX_BYTES_PER_EDGE = 10;

  /** In a small heap, the node's own objects and the gaps between large arrays exceed a fifth. */
  private static final long MAX_CONTRACTION_MARGIN_BYTES = 16 << 20;

  private static final int MAX_SUBMISSION_ATTEMPTS = 32;

  private final WarmUpMarkers warmUps;

  public IndexJob(Path dataDirectory) {
    warmUps = new WarmUpMarkers(dataDirectory);
    warmUps.resumeWarmUps();
  }

  @Override
  public JobKind getKind() {
    return JobKind.INDEX;
  }

  @Override
  public @Nullable Endpoint<ReindexRequest> getEndpoint() {
    return null;
  }

  /** Returns the build that the catalog enqueues when {@code load} has created {@code name}. */
  public static JobRequest prepareFollowUp(
      Submission load, String name, ResourceEstimate estimate) {
    return new Submission(load.services(), load.caller(), JobKind.INDEX, 0, load.priority())
        .createRequest(name, 0, Submission.Options.NONE, estimate, Map.of());
  }

  @Override
  public JobRequest prepareJob(Submission submission, ReindexRequest request) {
    SubmissionServices services = submission.services();
    SnapshotRecord snapshot = getSnapshot(services.control(), request);
    ResourceEstimate estimate =
        services.estimateResources(
            snapshot, LoadDetail.decodeLayout(snapshot), IndexJob::estimateResources);
    return submission.createRequest(snapshot, estimate, Map.of());
  }

  private static SnapshotRecord getSnapshot(ControlPlane control, ReindexRequest request) {
    return control.getSnapshot(request.snapshot()).requireId(request.snapshotId());
  }

  /**
   * Builds the snapshot's index again, or returns the build that is already under way.
   *
   * @param ownerCheck throws unless {@code caller} may reindex the snapshot
   */
  public JobRecord submitReindex(
      SubmissionServices services,
      Caller caller,
      ReindexRequest request,
      Consumer<SnapshotRecord> ownerCheck) {
    // The stored digest of a request without a priority is that of the snapshot's name.
    Object fields = request.priority() == null ? request.snapshot() : request;
    Submission submission =
        Submission.create(services, caller, JobKind.INDEX, fields, request.priority());
    return findEarlierBuild(submission, request)
        .orElseGet(() -> startOrJoinBuild(submission, request, ownerCheck));
  }

  /** Log version 2 digested only the snapshot's name, so its job's priority is compared. */
  private Optional<JobRecord> findEarlierBuild(Submission submission, ReindexRequest request) {
    try {
      return submission.findEarlierJob(this, request);
    } catch (DeltaspanException failure) {
      if (failure.getCode() != ErrorCode.CONFLICT || request.priority() == null) {
        throw failure;
      }
      return Optional.of(
          Submission.create(
                  submission.services(),
                  submission.caller(),
                  JobKind.INDEX,
                  request.snapshot(),
                  null)
              .findEarlierJob(this, request)
              .filter(job -> job.status().priority() == request.priority())
              .orElseThrow(() -> failure));
    }
  }

  /** Starts over if a build was submitted or deleted after the snapshot was read. */
  private JobRecord startOrJoinBuild(
      Submission submission, ReindexRequest request, Consumer<SnapshotRecord> ownerCheck) {
    ControlPlane control = submission.services().control();
    Caller caller = submission.caller();
    for (int attempt = 1; ; attempt++) {
      SnapshotRecord snapshot = getSnapshot(control, request);
      ownerCheck.accept(snapshot);

      String buildId = snapshot.indexJobId();
      try {
        return buildId == null || control.getJobStatus(buildId).state().isTerminal()
            ? control.submitJob(prepareJob(submission, request))
            : control.joinBuild(
                caller.user(), caller.idempotencyKey(), submission.requestDigest(), buildId);
      } catch (DeltaspanException failure) {
        boolean isRace =
            failure.getCode() == ErrorCode.CONFLICT || failure.getCode() == ErrorCode.NOT_FOUND;
        if (!isRace || attempt == MAX_SUBMISSION_ATTEMPTS) {
          throw failure;
        }
      }
    }
  }

  @Override
  public void checkRepetition(Repetition repetition, ReindexRequest request) {
    repetition.requireSameSnapshot(request.snapshot(), request.snapshotId());
  }

  /** A follow-up has no digest either; the catalog has that of each request that joined it. */
  @Override
  public boolean matchesWithoutDigest(Repetition repetition, ReindexRequest request) {
    return repetition.hasSnapshotName(request.snapshot());
  }

  @Override
  public StagePlan planStage(StageContext draft) {
    return IndexStages.planStage(draft);
  }

  @Override
  public boolean mayPlanTasks(JobRecord job) {
    return true;
  }

  @Override
  public StageProgram createProgram(StageContext context) {
    return new PreparationProgram(context, warmUps);
  }

  @Override
  public TaskProgram createTaskProgram(StageContext context) {
    return new BuildProgram(context, warmUps);
  }

  /**
   * Throws {@code INSUFFICIENT_CAPACITY} if the largest cell needs more than both {@code
   * admittedBytes}, which are 0 after a load, and the {@code nodeBytes} of the largest node. A
   * derivation's build is estimated from its base, whose exact sums may have fewer words.
   */
  static void requireCellCapacity(SnapshotLayout layout, long admittedBytes, long nodeBytes) {
    // One arc per row is a lower bound, which needs no survey.
    long cellBytes =
        estimateResources(layout.withDecodedEdgeCounts(layout.cellEdgeCounts())).workerBytes();
    if (admittedBytes > 0 && cellBytes > Math.max(admittedBytes, nodeBytes)) {
      throw new DeltaspanException(
          ErrorCode.INSUFFICIENT_CAPACITY,
          "the index needs about %d MiB of a node's memory for one cell, and the largest node has %d MiB; load the changed edge list, which makes smaller cells, or raise the memory per node"
              .formatted(Math.ceilDiv(cellBytes, 1 << 20), nodeBytes >> 20));
    }
  }

  /** For the build that follows a load, which sizes its cells by the workers' memory. */
  public static ResourceEstimate estimateResources(long edgeCount) {
    return new ResourceEstimate(
        INDEX_MEMORY_PER_EDGE * edgeCount, 0, INDEX_BYTES_PER_EDGE * edgeCount);
  }

  public static ResourceEstimate estimateResources(SnapshotLayout layout) {
    ResourceEstimate total = estimateResources(layout.edgeCount());
    long cellBytes =
        CellPreparer.isWorthBuilding(layout)
            ? BuildTasks.estimateCellBytes(layout, layout.findMaxDecodedEdges())
            : 0;
    // The estimate for further words includes the margin, since only the weights grow with them.
    long oneWordBytes = cellBytes / GraphShape.countWords(layout);
    long workerBytes =
        Math.max(
            cellBytes, oneWordBytes + Math.min(oneWordBytes / 4, MAX_CONTRACTION_MARGIN_BYTES));
    return new ResourceEstimate(total.memoryBytes(), workerBytes, total.diskBytes());
  }
}
