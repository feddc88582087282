package io.deltaspan.control.scheduler;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Priority;
import io.deltaspan.control.catalog.Command;
import io.deltaspan.control.catalog.JobEntry;
import io.deltaspan.control.catalog.NodeEntry;
import io.deltaspan.control.membership.Member;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobRequest;
import io.deltaspan.control.model.JobState;
import io.deltaspan.control.model.SnapshotRecord;
import io.deltaspan.control.model.StagePlan;
import io.deltaspan.control.term.LeaderContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts stages, those of a higher priority first. Users take turns at stage boundaries, and so do
 * the jobs of one user.
 */
public final class Scheduler {
  /** The scheduler's own state of an unfinished job. */
  private static final class ScheduledJob {
    /** When the job was first seen or last served, on the scheduler's logical clock. */
    long lastServedSequence;

    /** The job's request, with the priority that it has inherited from jobs that wait for it. */
    JobRequest request;

    /** The turn that the next or running stage takes. */
    @Nullable FairnessKey fairnessKey;

    RetryPolicy retryPolicy;
    @Nullable StageAttempt attempt;

    /** The slot and the memory of {@code attempt}. */
    StageSlots.@Nullable Grant grant;

    /** The share of the job's latest planned task stage, which the next is expected to need. */
    StageSlots.TaskDemand taskDemand = StageSlots.TaskDemand.NONE;

    /** Valid while the job's next stage waits for memory. */
    boolean fitsWithoutInteractiveStages;

    /** Whether nodes may still run a task stage of an earlier leader, which has no grant yet. */
    boolean hasInheritedStage;

    long servedAtNanos;

    /** Ahead of the catalog's until the next attempt has committed it. */
    JobEntry.Backoff backoff = JobEntry.Backoff.NONE;

    /** Whether the next stage is known to be collective, although the job may have task stages. */
    boolean needsCollective;

    JobRecord.@Nullable Failure failure;
    @Nullable String restartCause;

    /** Why the next stage did not start in the latest pass. */
    @Nullable String waitReason;

    ScheduledJob(long lastServedSequence, JobRequest request, RetryPolicy retryPolicy) {
      this.lastServedSequence = lastServedSequence;
      this.request = request;
      this.retryPolicy = retryPolicy;
    }
  }

  /** A stage costs its user the turn for the slots of its own class only. */
  private record FairnessKey(String user, StageSlots.SlotClass slotClass) {}

  private static final Logger LOG = LoggerFactory.getLogger(Scheduler.class);
  private static final Duration TICK = Duration.ofMillis(50);

  private static final int MAX_MESSAGE_LENGTH = 2000;

  /** A job that has waited this long for its next stage goes before those of any priority. */
  private static final Duration MAX_PRIORITY_DELAY = Duration.ofMinutes(5);

  /** A shorter wait between two stages is not worth a commit. */
  private static final Duration MIN_RECORDED_WAIT = Duration.ofSeconds(10);

  /** How often one stage may lose its memory to jobs of a higher priority. */
  private static final int MAX_PREEMPTIONS = 2;

  private final StageAttempt.Services services;
  private final LeaderContext context;
  private final Map<String, ScheduledJob> scheduledJobs = new HashMap<>();
  private final Map<FairnessKey, Long> userLastServedSequences = new HashMap<>();
  private long lastSequence;

  public Scheduler(StageAttempt.Services services) {
    this.services = services;
    this.context = services.context();
  }

  public void start() {
    context.tasks().startLoop("scheduler", context.changes(), TICK, this::scheduleJobs);
  }

  public JobRecord.Progress getProgress(String jobId) {
    return findAttempt(jobId)
        .flatMap(StageAttempt::findProgress)
        .or(() -> describeWait(jobId))
        .orElse(JobRecord.Progress.STARTING)
        .withRestartCause(findRestartCause(jobId));
  }

  private synchronized @Nullable String findRestartCause(String jobId) {
    ScheduledJob scheduled = scheduledJobs.get(jobId);
    return scheduled == null ? null : scheduled.restartCause;
  }

  /** Returns the phase of a job whose next stage cannot start. */
  public synchronized Optional<JobRecord.Progress> describeWait(String jobId) {
    return Optional.ofNullable(scheduledJobs.get(jobId))
        .map(scheduled -> scheduled.waitReason)
        .map(reason -> new JobRecord.Progress(JobRecord.Progress.WAITING_PREFIX + reason, 0));
  }

  public synchronized boolean isParticipant(int nodeId) {
    return listAttempts().stream()
        .flatMap(attempt -> attempt.getPlan().workers().participants().stream())
        .anyMatch(member -> member.getId() == nodeId);
  }

  private synchronized Optional<StageAttempt> findAttempt(String jobId) {
    return Optional.ofNullable(scheduledJobs.get(jobId)).map(scheduled -> scheduled.attempt);
  }

  private void scheduleJobs() {
    startAttempts()
        .forEach(
            (jobId, failure) -> {
              LOG.warn("{} failed with {}: {}", jobId, failure.code(), failure.message());
              context.commitCommand(new Command.FailJob(jobId, abbreviateFailure(failure)));
            });
    listNewWaits().forEach(context::commitCommand);
    listAbandonedStages().forEach(context::commitCommand);
  }

  /** The parts of a failed attempt may occupy the disk for which its job is blocked. */
  private synchronized List<Command.AbortStage> listAbandonedStages() {
    List<Command.AbortStage> commands = new ArrayList<>();
    for (JobEntry entry : context.catalog().listUnfinishedJobs()) {
      ScheduledJob scheduled = scheduledJobs.get(entry.job().jobId());
      if (entry.stage() != null
          && scheduled != null
          && scheduled.attempt == null
          && !scheduled.hasInheritedStage
          && scheduled.retryPolicy.isBlocked()) {
        commands.add(new Command.AbortStage(entry.job().jobId(), entry.intentId()));
      }
    }
    return commands;
  }

  private synchronized List<Command.RecordWaits> listNewWaits() {
    List<Command.RecordWaits> commands = new ArrayList<>();
    for (JobEntry entry : context.catalog().listUnfinishedJobs()) {
      String jobId = entry.job().jobId();
      ScheduledJob scheduled = scheduledJobs.get(jobId);
      if (scheduled != null) {
        JobEntry.Waits recorded = getWaits(entry);
        JobEntry.Waits waits =
            scheduled
                .retryPolicy
                .findNewWaits(recorded)
                .orElse(recorded)
                .withServedAtMillis(computeServedAtMillis(entry, scheduled));
        if (!waits.equals(recorded)) {
          commands.add(new Command.RecordWaits(jobId, waits));
        }
      }
    }
    return commands;
  }

  /** Returns the value for {@link JobEntry.Waits#servedAtMillis}, which a wait sets only once. */
  private long computeServedAtMillis(JobEntry entry, ScheduledJob scheduled) {
    Duration wait = Duration.ofNanos(context.getNanos() - scheduled.servedAtNanos);
    if (entry.status().state() == JobState.QUEUED
        || scheduled.attempt != null
        || wait.compareTo(MIN_RECORDED_WAIT) < 0) {
      return 0;
    }
    long recordedMillis = getWaits(entry).servedAtMillis();
    return recordedMillis != 0 ? recordedMillis : context.getWallMillis() - wait.toMillis();
  }

  private static JobEntry.Waits getWaits(JobEntry entry) {
    return Objects.requireNonNullElse(entry.waits(), JobEntry.Waits.NONE);
  }

  /** The message stays in the job's entry, so it keeps only its start and its end. */
  private static JobRecord.Failure abbreviateFailure(JobRecord.Failure failure) {
    String message = failure.message();
    return message.length() <= MAX_MESSAGE_LENGTH
        ? failure
        : new JobRecord.Failure(
            failure.code(),
            message.substring(0, MAX_MESSAGE_LENGTH / 2)
                + " ... "
                + message.substring(message.length() - MAX_MESSAGE_LENGTH / 2));
  }

  /** Starts what can run, and returns the jobs whose failure is decided but not yet committed. */
  private synchronized Map<String, JobRecord.Failure> startAttempts() {
    List<JobEntry> entries = context.catalog().listUnfinishedJobs();
    updateScheduledJobs(entries);
    services.fences().dropClosedStages(entries);
    // Read once, or a node that returns during the pass would serve the later jobs first.
    Map<Integer, Member> members = services.membership().getMembers();
    // No stage may overtake one that waits for memory, or smaller ones could starve it. Interactive
    // ones may as long as it would not fit without them either.
    boolean awaitsMemory = false;
    boolean awaitsInteractiveStages = false;
    for (JobEntry entry : sortJobs(entries)) {
      ScheduledJob scheduled = getScheduledJob(entry);
      if (scheduled.attempt == null && scheduled.failure == null) {
        try {
          if (!scheduleStage(
              entry,
              scheduled,
              members,
              scheduled.request.interactive() ? awaitsInteractiveStages : awaitsMemory)) {
            awaitsMemory = true;
            awaitsInteractiveStages |= scheduled.fitsWithoutInteractiveStages;
          }
        } catch (RuntimeException failure) {
          if (!scheduled.retryPolicy.isBlocked()) {
            LOG.warn("cannot schedule {}", entry.job().jobId(), failure);
          }
          blockJob(scheduled, DeltaspanException.from(failure), true);
        }
      }
    }
    Map<String, JobRecord.Failure> failures = new LinkedHashMap<>();
    entries.forEach(
        entry ->
            Optional.ofNullable(getScheduledJob(entry).failure)
                .ifPresent(failure -> failures.put(entry.job().jobId(), failure)));
    return failures;
  }

  /**
   * Starts the job's next stage or records why it waits; returns false if it waits for memory.
   *
   * @param memoryIsClaimed whether a stage with an earlier turn waits for memory
   */
  private boolean scheduleStage(
      JobEntry entry,
      ScheduledJob scheduled,
      Map<Integer, Member> members,
      boolean memoryIsClaimed) {
    JobRecord job = entry.job().withRequest(scheduled.request);
    boolean expectsTasks = expectsTasks(job, scheduled);
    scheduled.failure =
        scheduled.retryPolicy.checkAttemptCount(entry.stepAttemptCount()).orElse(null);
    scheduled.waitReason = findWaitReason(job, scheduled, expectsTasks, memoryIsClaimed);
    // A blocked job is checked out of turn too, so that its bound does not count other waits.
    if (scheduled.failure != null
        || (scheduled.waitReason != null && !scheduled.retryPolicy.isBlocked())) {
      return true;
    }
    StagePlanner.Plan plan = planStage(job, scheduled, members);
    if (plan == null || scheduled.waitReason != null) {
      return true;
    }
    if (!grantMemory(job.request(), scheduled, plan, expectsTasks)) {
      scheduled.waitReason = "other jobs hold the memory that it needs";
      return false;
    }
    startAttempt(job, scheduled, plan, memoryIsClaimed);
    return true;
  }

  private void updateScheduledJobs(List<JobEntry> entries) {
    Set<String> jobIds = new HashSet<>();
    Set<String> users = new HashSet<>();
    Map<String, Priority> awaitedPriorities = new HashMap<>();
    for (JobEntry entry : entries) {
      JobRequest request = entry.job().request();
      for (String name = findAwaitedIndex(entry.job());
          name != null;
          name = findUnindexedBase(name)) {
        awaitedPriorities.merge(
            name, request.priority(), BinaryOperator.maxBy(Comparator.<Priority>naturalOrder()));
      }
    }
    for (JobEntry entry : entries) {
      jobIds.add(entry.job().jobId());
      users.add(entry.job().request().user());
      ScheduledJob scheduled =
          scheduledJobs.computeIfAbsent(entry.job().jobId(), _ -> createScheduledJob(entry));
      if (scheduled.attempt == null) {
        updateFairnessKey(entry.job(), scheduled, awaitedPriorities);
      }
    }
    scheduledJobs
        .entrySet()
        .removeIf(entry -> entry.getValue().attempt == null && !jobIds.contains(entry.getKey()));
    userLastServedSequences.keySet().removeIf(key -> !users.contains(key.user()));
  }

  /**
   * @param awaitedPriorities by snapshot name, the highest priority of the jobs that wait for its
   *     index; its build inherits that
   */
  private void updateFairnessKey(
      JobRecord job, ScheduledJob scheduled, Map<String, Priority> awaitedPriorities) {
    JobRequest request = job.request();
    Priority awaited = awaitedPriorities.getOrDefault(request.snapshotName(), Priority.LOW);
    scheduled.request =
        request.kind().buildsIndex() && awaited.exceeds(request.priority())
            ? request.withPriority(awaited)
            : request;
    boolean expectsTasks;
    try {
      expectsTasks = expectsTasks(job, scheduled);
    } catch (RuntimeException _) {
      // Scheduling the stage reports the failure.
      expectsTasks = false;
    }
    scheduled.fairnessKey =
        new FairnessKey(
            request.user(), StageSlots.SlotClass.classifyStage(scheduled.request, expectsTasks));
    userLastServedSequences.computeIfAbsent(scheduled.fairnessKey, _ -> ++lastSequence);
  }

  private ScheduledJob createScheduledJob(JobEntry entry) {
    JobRecord job = entry.job();
    ScheduledJob scheduled =
        new ScheduledJob(
            ++lastSequence, job.request(), new RetryPolicy(context.timings(), getWaits(entry)));
    scheduled.backoff = Objects.requireNonNullElse(entry.backoff(), JobEntry.Backoff.NONE);
    scheduled.retryPolicy.applyBackoff(scheduled.backoff);
    if (entry.hasOpenTasks()) {
      scheduled.hasInheritedStage = true;
      StagePlan plan = Objects.requireNonNull(entry.stage()).plan();
      scheduled.taskDemand =
          new StageSlots.TaskDemand(plan.memoryShare(), plan.memoryShare(), plan.inputIds());
    }
    // The job may have waited under earlier leaders.
    long servedAtMillis =
        job.state() == JobState.QUEUED
            ? entry.status().submittedAtMillis()
            : getWaits(entry).servedAtMillis();
    long waitedMillis = servedAtMillis == 0 ? 0 : context.getWallMillis() - servedAtMillis;
    scheduled.servedAtNanos =
        context.getNanos() - Duration.ofMillis(Math.max(0, waitedMillis)).toNanos();

    return scheduled;
  }

  /** Inherited stages go first, then overdue jobs, then those of a higher priority. */
  private List<JobEntry> sortJobs(List<JobEntry> entries) {
    long overdueNanos = context.getNanos() - MAX_PRIORITY_DELAY.toNanos();
    Predicate<ScheduledJob> isOverdue = scheduled -> scheduled.servedAtNanos - overdueNanos < 0;
    Comparator<ScheduledJob> order =
        Comparator.<ScheduledJob, Boolean>comparing(scheduled -> scheduled.hasInheritedStage)
            .thenComparing(isOverdue::test)
            .thenComparing(
                scheduled ->
                    isOverdue.test(scheduled) ? Priority.HIGH : scheduled.request.priority())
            .reversed()
            .thenComparingLong(
                scheduled -> userLastServedSequences.getOrDefault(scheduled.fairnessKey, 0L))
            .thenComparingLong(scheduled -> scheduled.lastServedSequence);
    return entries.stream().sorted(Comparator.comparing(this::getScheduledJob, order)).toList();
  }

  /**
   * Returns the snapshot whose index the job waits for. A derived snapshot's build waits for that
   * of its base, most of which it shares.
   */
  private @Nullable String findAwaitedIndex(JobRecord job) {
    JobRequest request = job.request();
    if (request.kind().buildsIndex()) {
      return job.state() == JobState.QUEUED ? findUnindexedBase(request.snapshotName()) : null;
    }
    return request.usesIndex()
            && !request.kind().isBuild()
            && job.steps().isEmpty()
            && context.catalog().hasPendingIndex(request.snapshotName())
        ? request.snapshotName()
        : null;
  }

  private @Nullable String findUnindexedBase(String snapshotName) {
    return context.catalog().findUnindexedBase(snapshotName).map(SnapshotRecord::name).orElse(null);
  }

  private @Nullable String findWaitReason(
      JobRecord job, ScheduledJob scheduled, boolean expectsTasks, boolean memoryIsClaimed) {
    String indexedName = findAwaitedIndex(job);
    if (indexedName != null) {
      return "the index of snapshot %s is being built".formatted(indexedName);
    }
    if (!scheduled.retryPolicy.isDue()) {
      return "the last attempt failed because " + scheduled.restartCause;
    }
    if (!StageSlots.hasFreeSlot(
        job.request(), expectsTasks, scheduled.taskDemand, listOtherSlots(scheduled))) {
      return "other jobs of its priority have their turn";
    }
    return memoryIsClaimed
            && !(expectsTasks
                && StageSlots.fitsGuaranteedShare(
                    scheduled.taskDemand.share(), scheduled.taskDemand, listGrants()))
        ? "a job with an earlier turn waits for memory"
        : null;
  }

  /** A stage that ran out of memory beside others waits for its turn like a collective one. */
  private boolean expectsTasks(JobRecord job, ScheduledJob scheduled) {
    return !scheduled.needsCollective
        && !scheduled.retryPolicy.isExclusive()
        && services.driver().mayPlanTasks(job);
  }

  private StagePlanner.@Nullable Plan planStage(
      JobRecord job, ScheduledJob scheduled, Map<Integer, Member> members) {
    boolean hasOverrun = false;
    try {
      // After a checkpoint, only a failed attempt shows that the job still reads its uploads.
      if (scheduled.retryPolicy.hasMissedInput()
          || (job.steps().isEmpty() && job.attemptCount() > 0)) {
        services.planner().checkUploads(services.driver().listUploads(job.request()));
      }
      StagePlanner.Plan plan =
          services
              .planner()
              .planStage(
                  job,
                  members,
                  scheduled.retryPolicy.getDemand(),
                  scheduled.retryPolicy.getUnreliableNodes());
      // An inherited stage may be written already, and its commit checks its measured size.
      Optional<DeltaspanException> diskShortage =
          scheduled.hasInheritedStage ? Optional.empty() : services.disk().findShortage(job);
      if (diskShortage.isPresent()) {
        hasOverrun = services.disk().exceedsEstimate(job);
        throw diskShortage.get();
      }
      scheduled.retryPolicy.recordUnblocked();
      return plan;
    } catch (DeltaspanException reason) {
      // With every node up, only a surplus copy or a deletion under way can still help.
      boolean isPermanent =
          (reason.getCode() == ErrorCode.DATA_LOST
                  || reason.getCode() == ErrorCode.INPUT_LOST
                  || hasOverrun)
              && members.values().stream()
                  .allMatch(
                      member ->
                          member.live()
                              || member.entry().lifecycle() == NodeEntry.Lifecycle.DRAINED);
      blockJob(scheduled, reason, isPermanent);
      return null;
    }
  }

  private static void blockJob(
      ScheduledJob scheduled, DeltaspanException reason, boolean isPermanent) {
    scheduled.waitReason = reason.getMessage();
    scheduled.failure = scheduled.retryPolicy.recordBlocked(reason, isPermanent).orElse(null);
  }

  /**
   * Returns whether the stage has its memory. If not, stages of a lower priority may lose theirs.
   */
  private boolean grantMemory(
      JobRequest request, ScheduledJob scheduled, StagePlanner.Plan plan, boolean expectsTasks) {
    double minShare =
        scheduled.retryPolicy.isExclusive() ? 1 : plan.workers().computeMinShare(request);
    List<StageSlots.Grant> grants = listGrants();
    Function<List<StageSlots.Grant>, Optional<StageSlots.Grant>> findGrant =
        running ->
            expectsTasks
                ? StageSlots.grantTaskMemory(request, scheduled.taskDemand, running)
                : StageSlots.grantMemory(request, minShare, running);
    scheduled.grant = findGrant.apply(grants).orElse(null);
    if (scheduled.grant != null) {
      return true;
    }
    scheduled.fitsWithoutInteractiveStages =
        findGrant
            .apply(grants.stream().filter(grant -> !grant.request().interactive()).toList())
            .isPresent();
    // Interactive stages that share the memory of a preempted one end soon after it.
    grants.removeIf(StageSlots.Grant::sharesMemory);
    List<Runnable> preemptions = new ArrayList<>();
    for (ScheduledJob other : scheduledJobs.values()) {
      StageAttempt attempt = other.attempt;
      if (attempt != null
          && getGrant(other).memoryShare() > 0
          && request.priority().exceeds(attempt.getRequest().priority())
          && other.retryPolicy.getPreemptionCount() < MAX_PREEMPTIONS) {
        grants.remove(getGrant(other));
        preemptions.add(attempt::preempt);
        if (findGrant.apply(grants).isPresent()) {
          preemptions.forEach(Runnable::run);
          break;
        }
      }
    }
    return false;
  }

  /**
   * Replaces the grant of a running attempt by one of {@code demand}, which its task stage needs.
   * Returns false if the stage has to wait for it.
   */
  private synchronized boolean resizeGrant(
      ScheduledJob scheduled, StageSlots.TaskDemand demand, boolean memoryIsClaimed) {
    scheduled.taskDemand = demand;
    if (scheduled.retryPolicy.isExclusive()) {
      return true;
    }
    List<StageSlots.Grant> others = listGrants();
    others.remove(getGrant(scheduled));
    Optional<StageSlots.Grant> resized =
        StageSlots.grantTaskMemory(scheduled.request, demand, others)
            .filter(
                _ ->
                    StageSlots.hasFreeSlot(
                        scheduled.request, true, demand, listOtherSlots(scheduled)))
            .filter(
                grant -> !memoryIsClaimed || (grant.memoryShare() == 0 && !grant.sharesMemory()));
    resized.ifPresent(grant -> scheduled.grant = grant);
    return resized.isPresent();
  }

  private static StageSlots.Grant getGrant(ScheduledJob scheduled) {
    return Objects.requireNonNull(scheduled.grant);
  }

  private List<StageSlots.Grant> listGrants() {
    List<StageSlots.Grant> grants = new ArrayList<>();
    for (ScheduledJob scheduled : scheduledJobs.values()) {
      if (scheduled.attempt != null) {
        grants.add(getGrant(scheduled));
      }
    }
    return grants;
  }

  /** A stage at a hung location keeps its memory, but leaves its wide slot to another. */
  private List<StageSlots.Grant> listOtherSlots(ScheduledJob excluded) {
    List<StageSlots.Grant> grants = new ArrayList<>();
    for (ScheduledJob other : scheduledJobs.values()) {
      if (other.attempt != null && !other.equals(excluded)) {
        grants.add(
            other.attempt.mayWaitForHungFiles()
                ? getGrant(other).withoutWideSlot()
                : getGrant(other));
      }
    }
    return grants;
  }

  private void startAttempt(
      JobRecord job, ScheduledJob scheduled, StagePlanner.Plan plan, boolean memoryIsClaimed) {
    StageAttempt attempt =
        new StageAttempt(
            services,
            job,
            plan,
            getGrant(scheduled),
            demand -> resizeGrant(scheduled, demand, memoryIsClaimed),
            scheduled.backoff,
            !scheduled.retryPolicy.hasLostData());
    context
        .tasks()
        .startTask(
            job.jobId(),
            () -> {
              Optional<JobRecord.Failure> failure =
                  Optional.of(
                      new JobRecord.Failure(ErrorCode.UNAVAILABLE, "the leader's thread failed"));
              try {
                failure = attempt.run();
              } finally {
                finishAttempt(job, scheduled, attempt, failure.orElse(null));
              }
            });
    // Only an attempt whose thread has started takes a slot. It cannot finish before this line.
    scheduled.attempt = attempt;
    scheduled.hasInheritedStage = false;
  }

  private synchronized void finishAttempt(
      JobRecord job,
      ScheduledJob scheduled,
      StageAttempt attempt,
      JobRecord.@Nullable Failure failure) {
    // Jobs that arrived during the stage go before this one's next stage.
    updateScheduledJobs(context.catalog().listUnfinishedJobs());
    scheduled.attempt = null;
    scheduled.needsCollective = attempt.needsCollective();
    context.changes().notifyChange();
    if (attempt.wasDeferred()) {
      return;
    }
    scheduled.lastServedSequence = ++lastSequence;
    scheduled.servedAtNanos = context.getNanos();
    userLastServedSequences.put(Objects.requireNonNull(scheduled.fairnessKey), ++lastSequence);
    if (failure == null) {
      scheduled.retryPolicy = new RetryPolicy(context.timings(), JobEntry.Waits.NONE);
      scheduled.retryPolicy.applyBackoff(scheduled.backoff);

    } else if (attempt.wasPreempted()) {
      LOG.info("an attempt of {} gave its memory to a job of a higher priority", job.jobId());
      scheduled.retryPolicy.recordPreemption();
      scheduled.restartCause = "a job of a higher priority needed its memory";
    } else {
      LOG.info(
          "an attempt of {} ended with {}: {}", job.jobId(), failure.code(), failure.message());
      scheduled.restartCause = abbreviateFailure(failure).message();
      boolean hadAllMemory =
          (!getGrant(scheduled).isTaskStage() && getGrant(scheduled).memoryShare() == 1)
              || scheduled.retryPolicy.isExclusive();
      scheduled.failure =
          job.status().kind().accessesFiles()
              ? scheduled.retryPolicy.recordFileFailure(failure, attempt).orElse(null)
              : scheduled.retryPolicy.recordFailure(failure, attempt, !hadAllMemory).orElse(null);
      if (hadAllMemory
          && failure.message().contains(DeltaspanException.OUT_OF_MEMORY_MESSAGE)
          && services.driver().canHalveStage(job, scheduled.backoff.halvingCount())) {
        scheduled.backoff =
            new JobEntry.Backoff(
                scheduled.backoff.halvingCount() + 1,
                scheduled.retryPolicy.getDemand().minWorkerBytes());
        scheduled.failure = null;
      }
    }
  }

  private List<StageAttempt> listAttempts() {
    return scheduledJobs.values().stream()
        .map(scheduled -> scheduled.attempt)
        .filter(Objects::nonNull)
        .toList();
  }

  private ScheduledJob getScheduledJob(JobEntry entry) {
    return Objects.requireNonNull(scheduledJobs.get(entry.job().jobId()));
  }
}
