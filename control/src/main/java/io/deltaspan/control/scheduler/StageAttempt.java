package io.deltaspan.control.scheduler;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.ControlPlane;
import io.deltaspan.control.StageDriver;
import io.deltaspan.control.TaskProgram;
import io.deltaspan.control.catalog.ArtifactEntry;
import io.deltaspan.control.catalog.Catalog;
import io.deltaspan.control.catalog.Command;
import io.deltaspan.control.catalog.JobEntry;
import io.deltaspan.control.health.HealthMonitor;
import io.deltaspan.control.membership.Member;
import io.deltaspan.control.membership.Membership;
import io.deltaspan.control.model.ArtifactRecord;
import io.deltaspan.control.model.CommittedStage;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobRequest;
import io.deltaspan.control.model.SnapshotRecord;
import io.deltaspan.control.model.StageAssignment;
import io.deltaspan.control.model.StagePlan;
import io.deltaspan.control.model.StageResult;
import io.deltaspan.control.protocol.NodeProtocol;
import io.deltaspan.control.repair.ArtifactPublisher;
import io.deltaspan.control.repair.Reconciler;
import io.deltaspan.control.term.AttemptFences;
import io.deltaspan.control.term.LeaderContext;
import io.deltaspan.storage.PartPlacement;
import io.deltaspan.storage.PlacementTable;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One attempt at a job's next stage: it plans and opens or adopts it, runs it, and commits it. */
public final class StageAttempt {
  /** The leader's components that an attempt uses. */
  public record Services(
      LeaderContext context,
      Membership membership,
      Reconciler reconciler,
      ArtifactPublisher publisher,
      AttemptFences fences,
      HealthMonitor health,
      StagePlanner planner,
      DiskBudget disk,
      ControlPlane control,
      StageDriver driver) {
    /** Takes a stage out of the fence, and tells {@code nodes} without waiting for their probes. */
    void endStage(long artifactId, List<Member> nodes) {
      fences.removeAttempt(artifactId);
      NodeProtocol.Fence fence = fences.getFence();
      for (Member member : nodes) {
        // Every probe repeats the fence, so a failure here needs no retry.
        var _ =
            context
                .endpoint()
                .call(
                    member.entry().getAddress(),
                    NodeProtocol.UPDATE_FENCE,
                    fence,
                    context.timings().probeTimeout());
      }
    }
  }

  /** The root cause of an attempt's failure, as a node reported it. */
  static final class NodeFailure extends DeltaspanException {
    NodeFailure(JobRecord.Failure failure) {
      super(failure.code(), failure.message());
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(StageAttempt.class);

  /**
   * More nodes learn of a stage's commit from their next probe or stage. The calls would delay the
   * leader's answer to the waiting client.
   */
  private static final int MAX_NOTIFIED_NODE_COUNT = 64;

  private final Services services;
  private final LeaderContext context;
  private final String jobId;
  private final JobRequest request;
  private final StageSlots.Grant grant;
  private final Predicate<StageSlots.TaskDemand> taskMemory;
  private final JobEntry.Backoff backoff;
  private final boolean offersBaseJob;
  private final long startNanos;
  private final ProgressRate rate = new ProgressRate();
  private volatile StagePlanner.Plan plan;
  private volatile Supplier<Optional<JobRecord.Progress>> progressSource = Optional::empty;
  private BooleanSupplier hasStalled = () -> false;
  private Supplier<List<Member>> stuckNodes = List::of;
  private volatile JobRecord.@Nullable Progress latestProgress;
  private volatile @Nullable TaskCoordinator runningCoordinator;
  private long artifactId;

  /** The committed stage whose workers run the open one, or 0. */
  private long continuedId;

  /** The probe clock at the start. A build then asks all nodes, since it may share their parts. */
  private long probeNanos;

  private double collectiveShare;
  private boolean needsCollective;
  private boolean deferred;
  private volatile boolean preempted;
  private long nextDiskCheckNanos;

  /** Why the stage's output may not stay on the disks. */
  private @Nullable DeltaspanException diskShortage;

  /**
   * With the {@code grant} of a task stage, the attempt opens no collective stage.
   *
   * @param taskMemory requests the share of a planned task stage, and returns whether it is granted
   * @param offersBaseJob false after a loss of data, which may be that of the base job's result
   */
  StageAttempt(
      Services services,
      JobRecord job,
      StagePlanner.Plan plan,
      StageSlots.Grant grant,
      Predicate<StageSlots.TaskDemand> taskMemory,
      JobEntry.Backoff backoff,
      boolean offersBaseJob) {
    this.services = services;
    this.context = services.context();
    this.startNanos = context.getNanos();
    this.nextDiskCheckNanos = startNanos;
    this.jobId = job.jobId();
    this.request = job.request();
    this.plan = plan;
    this.grant = grant;
    this.taskMemory = taskMemory;
    this.backoff = backoff;
    this.offersBaseJob = offersBaseJob;
  }

  StagePlanner.Plan getPlan() {
    return plan;
  }

  JobRequest getRequest() {
    return request;
  }

  /** Aborts the stage, so that a job of a higher priority gets its memory. */
  void preempt() {
    preempted = true;
  }

  boolean wasPreempted() {
    return preempted;
  }

  /** Returns whether the attempt has ended because the next stage is a collective one. */
  boolean needsCollective() {
    return needsCollective;
  }

  /** Returns whether the attempt has ended because the next stage needs another grant. */
  boolean wasDeferred() {
    return deferred;
  }

  boolean hasStalled() {
    return hasStalled.getAsBoolean();
  }

  /** Returns whether the tasks of a job that accesses files have stopped making progress. */
  boolean mayWaitForHungFiles() {
    TaskCoordinator coordinator = runningCoordinator;
    long progressedAtNanos = coordinator == null ? startNanos : coordinator.getProgressedAtNanos();
    return request.kind().accessesFiles()
        && context.getNanos() - progressedAtNanos > context.timings().getIdleTimeout().toNanos();
  }

  /** Returns the nodes whose stuck workers or spill files have ended the attempt. */
  List<Member> getStuckNodes() {
    return stuckNodes.get();
  }

  Optional<JobRecord.Progress> findProgress() {
    progressSource.get().ifPresent(progress -> latestProgress = progress);
    return Optional.ofNullable(latestProgress)
        .map(
            progress ->
                progress.withStageMillis(
                    rate.estimateMillis(progress.fraction(), getElapsedMillis())));
  }

  /** Returns the root cause of the attempt's failure, if it fails. */
  Optional<JobRecord.Failure> run() {
    try {
      commitBackoff();
      Membership membership = services.membership();
      probeNanos =
          request.kind().isBuild() ? membership.requestProbes() : membership.readProbeClock();
      if (!resumeTasks()) {
        while (runNewStage()) {
          continuedId = artifactId;
        }
      }
      return Optional.empty();
    } catch (NodeFailure failure) {
      return findDiskFailure().or(() -> Optional.of(JobRecord.Failure.fromThrowable(failure)));
    } catch (RuntimeException | OutOfMemoryError failure) {
      // Most failures here mean that the job was cancelled, or the log or a replica node is
      // unavailable.
      DeltaspanException cause = DeltaspanException.from(failure);
      boolean permanent =
          cause.getCode() == ErrorCode.INTERNAL || cause.getCode() == ErrorCode.TOO_LARGE;
      ErrorCode code = permanent ? cause.getCode() : ErrorCode.UNAVAILABLE;
      return findDiskFailure()
          .or(() -> Optional.of(new JobRecord.Failure(code, cause.getMessage())));
    } finally {
      services.fences().removeAttempt(continuedId);
      services.fences().removeAttempt(artifactId);
    }
  }

  /** The scheduler decides before the next attempt whether the job waits for space or fails. */
  private Optional<JobRecord.Failure> findDiskFailure() {
    return Optional.ofNullable(diskShortage)
        .map(shortage -> new JobRecord.Failure(ErrorCode.UNAVAILABLE, shortage.getMessage()));
  }

  /** Commits a new backoff, from which a later leader continues. */
  private void commitBackoff() {
    if (backoff.halvingCount() > 0
        && !backoff.equals(context.catalog().getEntry(jobId).backoff())) {
      context.commitCommand(new Command.RecordBackoff(jobId, backoff));
    }
  }

  /** Finishes the task stage that an earlier leader opened; false if no node runs one. */
  private boolean resumeTasks() {
    JobEntry.Stage stage = context.catalog().getEntry(jobId).stage();
    if (stage == null || !services.fences().takeInherited(stage.artifactId())) {
      return false;
    }
    artifactId = stage.artifactId();
    TaskCoordinator coordinator = createCoordinator(stage.plan());
    if (!coordinator.adoptStage()) {
      services.fences().removeAttempt(artifactId);
      return false;
    }
    LOG.info("adopted stage {} of {}", artifactId, jobId);
    finishTasks(coordinator, createAssignment(artifactId, stage.plan()));
    return true;
  }

  /** Returns whether the workers have gone on with the next stage. */
  private boolean runNewStage() {
    // Read once: an index that a build commits meanwhile would be used without being pinned.
    StagePlanner.Inputs inputs = services.planner().getInputs(getJob());
    List<Long> inputIds = inputs.artifacts().stream().map(ArtifactRecord::artifactId).toList();
    StageAssignment draft =
        createAssignment(
            0,
            StagePlan.createStep(inputIds).withHalvingCount(backoff.halvingCount()),
            inputs.snapshot(),
            findInputJob());
    StageAssignment offer = offersBaseJob ? BaseJobs.addBaseJob(services, draft) : draft;
    StagePlan stage = grantMemory(offer, callDriver(() -> services.driver().planStage(offer)));
    if (stage == null) {
      deferred = true;
      return false;
    }
    artifactId = context.commitCommand(new Command.OpenStage(jobId, stage)).asLong();
    // From here on, the replica nodes that the assignment names keep their copies.
    services.fences().addAttempt(artifactId, stage.listLayers().size());
    StageAssignment assignment =
        createAssignment(artifactId, stage, draft.snapshot(), draft.inputJob());
    if (stage.execution() == StagePlan.Execution.TASKS) {
      TaskCoordinator coordinator = createCoordinator(stage);
      coordinator.startGeneration(assignment, new int[0]);
      LOG.info(
          "opened a task stage of {} as {} after {} ms", jobId, artifactId, getElapsedMillis());
      finishTasks(coordinator, assignment);
      return false;
    }
    services.fences().recordCollectiveStart(artifactId, continuedId, context.getNanos());
    CollectiveRun run = new CollectiveRun(services, assignment, plan, this::isOpen);
    progressSource = run::findProgress;
    hasStalled = run::hasStalled;
    stuckNodes = run::getStuckNodes;
    StageResult result = run.runStep(continuedId);
    if (result.continues() && stage.output() == StagePlan.Output.RESULT) {
      throw new IllegalStateException("the workers wrote a checkpoint; expected the job's result");
    }
    services.fences().removeAttempt(continuedId);
    commitStage(assignment, plan.workers().participants(), result);
    return result.continues();
  }

  /**
   * Selects the nodes of {@code planned}, and returns it with its share of their memory, or null if
   * it has to wait for another grant.
   */
  private @Nullable StagePlan grantMemory(StageAssignment draft, StagePlan planned) {
    boolean isCollective = planned.execution() == StagePlan.Execution.COLLECTIVE;
    if (continuedId != 0) {
      // The workers keep the nodes and the memory with which they started.
      return planned.withMemoryShare(collectiveShare);
    }
    StagePlan.Scope scope = plan.demand().needsAllMemory() ? null : planned.scope();
    StagePlan stage = planned.withScope(scope);
    restrictNodes(stage);
    if (isCollective && (scope == null || !grant.isTaskStage())) {
      needsCollective = grant.isTaskStage();
      collectiveShare = grant.memoryShare();
      return needsCollective ? null : stage.withMemoryShare(collectiveShare);
    }
    double share = planned.memoryShare();
    if (isCollective && scope != null) {
      share = collectiveShare = ScopeSelector.computeShare(scope, plan.records());
    }
    StageSlots.TaskDemand demand =
        new StageSlots.TaskDemand(
            share,
            isCollective
                ? share
                : callDriver(() -> services.driver().estimateOwnShare(draft, planned)),
            planned.inputIds(),
            scope == null
                ? Set.of()
                : plan.participants().stream().map(Member::getId).collect(Collectors.toSet()));
    return taskMemory.test(demand) ? stage.withMemoryShare(share) : null;
  }

  private void restrictNodes(StagePlan stage) {
    Catalog catalog = context.catalog();
    long tableId =
        stage.inputIds().stream()
            .findFirst()
            .flatMap(catalog::findArtifact)
            .map(ArtifactEntry::tableId)
            .orElse(PlacementTable.NO_ID);
    plan =
        plan.restrictNodes(stage, catalog.getTable(tableId), catalog.getSettings().countReplicas());
  }

  private TaskCoordinator createCoordinator(StagePlan stage) {
    return new TaskCoordinator(
        services,
        artifactId,
        this::isOpen,
        () -> {
          plan =
              services
                  .planner()
                  .planStage(
                      getJob(),
                      services.membership().getMembers(),
                      plan.demand(),
                      plan.unreliable());
          restrictNodes(stage);
          return createAssignment(artifactId, stage);
        });
  }

  private void finishTasks(TaskCoordinator coordinator, StageAssignment assignment) {
    runningCoordinator = coordinator;
    boolean isCommitted = false;
    try {
      TaskProgram program = callDriver(() -> services.driver().openTasks(assignment));
      progressSource = () -> Optional.of(program.describeProgress(coordinator.getFraction()));
      hasStalled = coordinator::hasStalled;
      ConfirmedParts confirmed = coordinator.awaitParts();
      long confirmedMillis = getElapsedMillis();
      TaskProgram.Outcome outcome = callDriver(() -> program.finishStage(confirmed.summary()));
      commitStage(
          assignment,
          Stream.concat(confirmed.nodes().stream(), streamOtherNodes(coordinator)).toList(),
          new StageResult(confirmed.parts(), outcome.output(), outcome.lastStep()));
      isCommitted = true;
      LOG.info(
          "task stage {} was durable after {} ms, confirmed after {} and committed after {}",
          artifactId,
          coordinator.getDurableSince(startNanos).toMillis(),
          confirmedMillis,
          getElapsedMillis());
      if (outcome.followUp() != null) {
        submitFollowUp(outcome.followUp());
      }
    } finally {
      // The nodes continue for the next leader.
      if (!context.tasks().isClosed()) {
        List<Member> nodes = plan.participants();
        services.endStage(
            artifactId, isCommitted && nodes.size() > MAX_NOTIFIED_NODE_COUNT ? List.of() : nodes);
      }
    }
  }

  /** Returns the nodes outside the stage's scope, which may receive its manifests. */
  private Stream<Member> streamOtherNodes(TaskCoordinator coordinator) {
    Set<Integer> polledIds = coordinator.listNodeIds();
    Map<Integer, Member> members = services.membership().getMembers();
    return plan.workers().participants().stream()
        .filter(member -> !polledIds.contains(member.getId()))
        .filter(member -> members.getOrDefault(member.getId(), member).live());
  }

  private void submitFollowUp(JobRequest followUp) {
    try {
      var _ = services.control().submitJob(followUp);
    } catch (DeltaspanException refusal) {
      LOG.info("no {} job follows {}: {}", followUp.kind(), jobId, refusal.getMessage());
    }
  }

  /**
   * The failures of the driver, and of reading the job's inputs, are those of the job, like a
   * node's.
   */
  private static <T> T callDriver(Supplier<T> call) {
    try {
      return call.get();
    } catch (DeltaspanException failure) {
      throw new NodeFailure(JobRecord.Failure.fromThrowable(failure));
    }
  }

  private StageAssignment createAssignment(long outputId, StagePlan stage) {
    return createAssignment(
        outputId, stage, services.planner().getInputs(getJob()).snapshot(), findInputJob());
  }

  private @Nullable JobRecord findInputJob() {
    String inputJobId = request.inputJobId();
    return inputJobId == null ? null : callDriver(() -> services.control().getJob(inputJobId));
  }

  private StageAssignment createAssignment(
      long outputId,
      StagePlan stage,
      @Nullable SnapshotRecord snapshot,
      @Nullable JobRecord inputJob) {
    List<ArtifactRecord> inputs = context.catalog().getArtifacts(stage.inputIds());
    return new StageAssignment(
        outputId,
        getJob(),
        stage,
        snapshot,
        inputJob,
        inputs,
        inputs.isEmpty()
            ? Map.of()
            : services.reconciler().getMovingGroups(inputs.getFirst().table().id()),
        plan.records(),
        (stage.execution() == StagePlan.Execution.TASKS
                ? plan.participants()
                : plan.workers().participants())
            .stream().map(member -> member.entry().toStorageNode()).toList(),
        plan.readableNodes().stream().map(member -> member.entry().toStorageNode()).toList(),
        context.catalog().getSettings().countReplicas());
  }

  private void commitStage(
      StageAssignment assignment, List<Member> replicaNodes, StageResult result) {
    long stageBytes = result.writtenParts().stream().mapToLong(PartPlacement::sizeBytes).sum();
    diskShortage = services.disk().findShortage(getJob(), stageBytes).orElse(null);
    if (diskShortage != null) {
      throw diskShortage;
    }
    services
        .publisher()
        .publishStep(
            assignment,
            replicaNodes,
            result.writtenParts(),
            probeNanos,
            layers ->
                new Command.CommitLayeredStage(
                    jobId,
                    new CommittedStage(artifactId, getElapsedMillis(), result.output()),
                    result.lastStep(),
                    layers));
    if (assignment.plan().output() != StagePlan.Output.RESULT) {
      LOG.info("committed a checkpoint of {} after {} ms", jobId, getElapsedMillis());
    }
  }

  long getElapsedMillis() {
    return Duration.ofNanos(context.getNanos() - startNanos).toMillis();
  }

  /** The attempt's request may have inherited a priority. */
  private JobRecord getJob() {
    return context.catalog().getEntry(jobId).job().withRequest(request);
  }

  private boolean isOpen() {
    return !preempted
        && !context.tasks().isClosed()
        && context
            .catalog()
            .findJob(jobId)
            .filter(entry -> entry.intentId() == artifactId)
            .isPresent()
        && !hasOverrun();
  }

  /** The nodes report their written bytes once per probe. */
  private boolean hasOverrun() {
    if (diskShortage == null && context.getNanos() - nextDiskCheckNanos >= 0) {
      nextDiskCheckNanos = context.getNanos() + context.timings().probeInterval().toNanos();
      long[] layerIds =
          Stream.ofNullable(context.catalog().getEntry(jobId).stage())
              .flatMapToLong(JobEntry.Stage::streamLayerIds)
              .toArray();
      diskShortage = services.disk().findOverrun(getJob(), layerIds).orElse(null);
    }
    return diskShortage != null;
  }
}
