package io.deltaspan.control.leader;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Priority;
import io.deltaspan.control.catalog.Command;
import io.deltaspan.control.catalog.JobEntry;
import io.deltaspan.control.catalog.NodeEntry;
import io.deltaspan.control.model.JobKind;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobRequest;
import io.deltaspan.control.model.JobState;
import io.deltaspan.control.model.StagePlan;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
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
final class Scheduler {
  /** The scheduler's own state of an unfinished job. */
  private static final class Task {
    /** When the job was first seen or last served, on the scheduler's logical clock. */
    long turn;

    /** The job's request, with the priority that it has inherited from jobs that wait for it. */
    JobRequest request;

    /** The turn that the next or running stage takes. */
    @Nullable TurnKey turnKey;

    RetryPolicy retryPolicy;
    @Nullable StepAttempt attempt;

    /** The slot and the memory of {@code attempt}. */
    StageSlots.@Nullable Grant grant;

    /** The share of the job's latest planned task stage, which the next is expected to need. */
    StageSlots.TaskDemand taskDemand = StageSlots.TaskDemand.NONE;

    /** Valid while the job's next stage waits for memory. */
    boolean fitsWithoutInteractiveStages;

    /** Whether nodes may still run a task stage of an earlier leader, which has no grant yet. */
    boolean hasInheritedStage;

    /** What one copy of the job's further output takes, as last measured. */
    long remainingDiskBytes;

    long servedAtNanos;

    /** Ahead of the catalog's until the next attempt has committed it. */
    JobEntry.Backoff backoff = JobEntry.Backoff.NONE;

    /** Whether the next stage is known to be collective, although the job may have task stages. */
    boolean needsCollective;

    JobRecord.@Nullable Failure failure;
    @Nullable String restartCause;

    /** Why the next stage did not start in the latest pass. */
    @Nullable String waitReason;

    Task(long turn, JobRequest request, RetryPolicy retryPolicy) {
      this.turn = turn;
      this.request = request;
      this.retryPolicy = retryPolicy;
    }
  }

  /** A stage costs its user the turn for the slots of its own class only. */
  private record TurnKey(String user, StageSlots.SlotClass slotClass) {}

  private static final Logger LOG = LoggerFactory.getLogger(Scheduler.class);
  private static final Duration TICK = Duration.ofMillis(50);

  private static final int MAX_MESSAGE_LENGTH = 2000;

  /** A job that has waited this long for its next stage goes before those of any priority. */
  private static final Duration MAX_PRIORITY_DELAY = Duration.ofMinutes(5);

  /** A shorter wait between two stages is not worth a commit. */
  private static final Duration MIN_RECORDED_WAIT = Duration.ofSeconds(10);

  /** How often one stage may lose its memory to jobs of a higher priority. */
  private static final int MAX_PREEMPTIONS = 2;

  private final StepAttempt.Services services;
  private final LeaderContext context;
  private final Map<String, Task> tasks = new HashMap<>();
  private final Map<TurnKey, Long> userTurns = new HashMap<>();
  private long lastTurn;

  Scheduler(StepAttempt.Services services) {
    this.services = services;
    this.context = services.context();
  }

  void start() {
    context.tasks().startLoop("scheduler", context.changes(), TICK, this::scheduleJobs);
  }

  JobRecord.Progress getProgress(String jobId) {
    return findAttempt(jobId)
        .flatMap(StepAttempt::findProgress)
        .or(() -> describeWait(jobId))
        .orElse(JobRecord.Progress.STARTING)
        .withRestartCause(findRestartCause(jobId));
  }

  private synchronized @Nullable String findRestartCause(String jobId) {
    Task task = tasks.get(jobId);
    return task == null ? null : task.restartCause;
  }

  /** Returns the phase of a job whose next stage cannot start. */
  synchronized Optional<JobRecord.Progress> describeWait(String jobId) {
    return Optional.ofNullable(tasks.get(jobId))
        .map(task -> task.waitReason)
        .map(reason -> new JobRecord.Progress(JobRecord.Progress.WAITING_PREFIX + reason, 0));
  }

  /** Returns what one copy of the further output of all unfinished jobs is expected to take. */
  synchronized long sumPendingDiskBytes() {
    List<JobEntry> entries = context.catalog().listUnfinishedJobs();
    updateTasks(entries);
    return entries.stream()
        .mapToLong(
            entry ->
                getTask(entry).remainingDiskBytes + entry.job().request().getFollowUpDiskBytes())
        .sum();
  }

  synchronized boolean isParticipant(int nodeId) {
    return listAttempts().stream()
        .flatMap(attempt -> attempt.getPlan().participants().stream())
        .anyMatch(member -> member.getId() == nodeId);
  }

  private synchronized Optional<StepAttempt> findAttempt(String jobId) {
    return Optional.ofNullable(tasks.get(jobId)).map(task -> task.attempt);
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
      Task task = tasks.get(entry.job().jobId());
      if (entry.stage() != null
          && task != null
          && task.attempt == null
          && !task.hasInheritedStage
          && task.retryPolicy.isBlocked()) {
        commands.add(new Command.AbortStage(entry.job().jobId(), entry.intentId()));
      }
    }
    return commands;
  }

  private synchronized List<Command.RecordWaits> listNewWaits() {
    List<Command.RecordWaits> commands = new ArrayList<>();
    for (JobEntry entry : context.catalog().listUnfinishedJobs()) {
      String jobId = entry.job().jobId();
      Task task = tasks.get(jobId);
      if (task != null) {
        JobEntry.Waits recorded = getWaits(entry);
        JobEntry.Waits waits =
            task.retryPolicy
                .findNewWaits(recorded)
                .orElse(recorded)
                .withServedAtMillis(computeServedAtMillis(entry, task));
        if (!waits.equals(recorded)) {
          commands.add(new Command.RecordWaits(jobId, waits));
        }
      }
    }
    return commands;
  }

  /** Returns the value for {@link JobEntry.Waits#servedAtMillis}, which a wait sets only once. */
  private long computeServedAtMillis(JobEntry entry, Task task) {
    Duration wait = Duration.ofNanos(context.getNanos() - task.servedAtNanos);
    if (entry.status().state() == JobState.QUEUED
        || task.attempt != null
        || wait.compareTo(MIN_RECORDED_WAIT) < 0) {
      return 0;
    }
    long recordedMillis = getWaits(entry).servedAtMillis();
    return recordedMillis != 0 ? recordedMillis : context.getClusterMillis() - wait.toMillis();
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
    updateTasks(entries);
    services.fences().dropClosedStages(entries);
    // No stage may overtake one that waits for memory, or smaller ones could starve it. Interactive
    // ones may as long as it would not fit without them either.
    boolean awaitsMemory = false;
    boolean awaitsInteractiveStages = false;
    for (JobEntry entry : sortByTurn(entries)) {
      Task task = getTask(entry);
      if (task.attempt == null && task.failure == null) {
        try {
          if (!scheduleStage(
              entry, task, task.request.interactive() ? awaitsInteractiveStages : awaitsMemory)) {
            awaitsMemory = true;
            awaitsInteractiveStages |= task.fitsWithoutInteractiveStages;
          }
        } catch (RuntimeException failure) {
          if (!task.retryPolicy.isBlocked()) {
            LOG.warn("cannot schedule {}", entry.job().jobId(), failure);
          }
          blockTask(task, DeltaspanException.from(failure), true);
        }
      }
    }
    Map<String, JobRecord.Failure> failures = new LinkedHashMap<>();
    entries.forEach(
        entry ->
            Optional.ofNullable(getTask(entry).failure)
                .ifPresent(failure -> failures.put(entry.job().jobId(), failure)));
    return failures;
  }

  /**
   * Starts the job's next stage or records why it waits; returns false if it waits for memory.
   *
   * @param memoryIsClaimed whether a stage with an earlier turn waits for memory
   */
  private boolean scheduleStage(JobEntry entry, Task task, boolean memoryIsClaimed) {
    JobRecord job = entry.job().withRequest(task.request);
    boolean expectsTasks = expectsTasks(job, task);
    task.failure = task.retryPolicy.checkAttemptCount(entry.stepAttemptCount()).orElse(null);
    task.waitReason = findWaitReason(job, task, expectsTasks, memoryIsClaimed);
    // A blocked job is checked out of turn too, so that its bound does not count other waits.
    if (task.failure != null || (task.waitReason != null && !task.retryPolicy.isBlocked())) {
      return true;
    }
    StepPlanner.Plan plan = planStep(job, task);
    if (plan == null || task.waitReason != null) {
      return true;
    }
    if (!grantMemory(job.request(), task, plan, expectsTasks)) {
      task.waitReason = "other jobs hold the memory that it needs";
      return false;
    }
    startAttempt(job, task, plan, memoryIsClaimed);
    return true;
  }

  private void updateTasks(List<JobEntry> entries) {
    Set<String> jobIds = new HashSet<>();
    Set<String> users = new HashSet<>();
    Map<String, Priority> awaitedPriorities = new HashMap<>();
    for (JobEntry entry : entries) {
      JobRequest request = entry.job().request();
      if (waitsForIndex(entry.job())) {
        awaitedPriorities.merge(
            request.snapshotName(),
            request.priority(),
            BinaryOperator.maxBy(Comparator.<Priority>naturalOrder()));
      }
    }
    for (JobEntry entry : entries) {
      jobIds.add(entry.job().jobId());
      users.add(entry.job().request().user());
      Task task = tasks.computeIfAbsent(entry.job().jobId(), _ -> createTask(entry));
      if (task.attempt == null) {
        updateTurnKey(entry.job(), task, awaitedPriorities);
      }
    }
    tasks
        .entrySet()
        .removeIf(entry -> entry.getValue().attempt == null && !jobIds.contains(entry.getKey()));
    userTurns.keySet().removeIf(key -> !users.contains(key.user()));
  }

  /**
   * @param awaitedPriorities by snapshot name, the highest priority of the jobs that wait for its
   *     index; its build inherits that
   */
  private void updateTurnKey(JobRecord job, Task task, Map<String, Priority> awaitedPriorities) {
    JobRequest request = job.request();
    Priority awaited = awaitedPriorities.getOrDefault(request.snapshotName(), Priority.LOW);
    task.request =
        request.kind() == JobKind.INDEX && awaited.exceeds(request.priority())
            ? request.withPriority(awaited)
            : request;
    boolean expectsTasks;
    try {
      expectsTasks = expectsTasks(job, task);
    } catch (RuntimeException _) {
      // Scheduling the stage reports the failure.
      expectsTasks = false;
    }
    task.turnKey =
        new TurnKey(request.user(), StageSlots.SlotClass.classifyStage(task.request, expectsTasks));
    userTurns.computeIfAbsent(task.turnKey, _ -> ++lastTurn);
  }

  private Task createTask(JobEntry entry) {
    JobRecord job = entry.job();
    Task task =
        new Task(++lastTurn, job.request(), new RetryPolicy(context.timings(), getWaits(entry)));
    task.backoff = Objects.requireNonNullElse(entry.backoff(), JobEntry.Backoff.NONE);
    task.retryPolicy.applyBackoff(task.backoff);
    if (entry.hasOpenTasks()) {
      task.hasInheritedStage = true;
      StagePlan plan = Objects.requireNonNull(entry.stage()).plan();
      task.taskDemand =
          new StageSlots.TaskDemand(plan.memoryShare(), plan.memoryShare(), plan.inputIds());
    }
    // The job may have waited under earlier leaders.
    long servedAtMillis =
        job.state() == JobState.QUEUED
            ? entry.status().submittedAtMillis()
            : getWaits(entry).servedAtMillis();
    long waitedMillis = servedAtMillis == 0 ? 0 : context.getClusterMillis() - servedAtMillis;
    task.servedAtNanos =
        context.getNanos() - Duration.ofMillis(Math.max(0, waitedMillis)).toNanos();
    task.remainingDiskBytes = estimateRemainingBytes(job);
    return task;
  }

  /** One job's unreadable outputs must not stop the scheduling and admission of the others. */
  private long estimateRemainingBytes(JobRecord job) {
    try {
      return services.driver().estimateRemainingBytes(job);
    } catch (RuntimeException failure) {
      LOG.warn("cannot estimate the remaining output of {}", job.jobId(), failure);
      return job.request().diskBytes();
    }
  }

  /** Inherited stages go first, then overdue jobs, then those of a higher priority. */
  private List<JobEntry> sortByTurn(List<JobEntry> entries) {
    long overdueNanos = context.getNanos() - MAX_PRIORITY_DELAY.toNanos();
    Predicate<Task> isOverdue = task -> task.servedAtNanos - overdueNanos < 0;
    Comparator<Task> order =
        Comparator.<Task, Boolean>comparing(task -> task.hasInheritedStage)
            .thenComparing(isOverdue::test)
            .thenComparing(task -> isOverdue.test(task) ? Priority.HIGH : task.request.priority())
            .reversed()
            .thenComparingLong(task -> userTurns.getOrDefault(task.turnKey, 0L))
            .thenComparingLong(task -> task.turn);
    return entries.stream().sorted(Comparator.comparing(this::getTask, order)).toList();
  }

  private boolean waitsForIndex(JobRecord job) {
    JobRequest request = job.request();
    return request.usesIndex()
        && !request.kind().isBuild()
        && job.steps().isEmpty()
        && context.catalog().hasPendingIndex(request.snapshotName());
  }

  private @Nullable String findWaitReason(
      JobRecord job, Task task, boolean expectsTasks, boolean memoryIsClaimed) {
    if (waitsForIndex(job)) {
      return "the index of snapshot %s is being built".formatted(job.request().snapshotName());
    }
    if (!task.retryPolicy.isDue()) {
      return "the last attempt failed because " + task.restartCause;
    }
    if (!StageSlots.hasFreeSlot(job.request(), expectsTasks, listGrants())) {
      return "other jobs of its priority have their turn";
    }
    return memoryIsClaimed
            && !(expectsTasks
                && StageSlots.fitsGuaranteedShare(task.taskDemand.share(), listGrants()))
        ? "a job with an earlier turn waits for memory"
        : null;
  }

  /** A step that ran out of memory beside others waits for its turn like a collective one. */
  private boolean expectsTasks(JobRecord job, Task task) {
    return !task.needsCollective
        && !task.retryPolicy.isExclusive()
        && services.driver().mayPlanTasks(job);
  }

  private StepPlanner.@Nullable Plan planStep(JobRecord job, Task task) {
    Collection<Member> members = services.membership().getMembers().values();
    // The remaining bytes include those that an inherited stage has already written.
    Optional<DeltaspanException> diskShortage =
        job.steps().isEmpty() || task.hasInheritedStage
            ? Optional.empty()
            : Admission.findDiskShortage(
                task.remainingDiskBytes, context.catalog().getSettings(), members);
    try {
      if (diskShortage.isPresent()) {
        throw diskShortage.get();
      }
      // Only a failed attempt shows that no checkpoint has replaced the uploads.
      Optional<DeltaspanException> inputLoss =
          task.retryPolicy.hasMissedInput()
              ? services.uploads().findLoss(job.jobId())
              : Optional.empty();
      if (inputLoss.isPresent()) {
        throw inputLoss.get();
      }
      StepPlanner.Plan plan =
          services
              .planner()
              .planStep(job, task.retryPolicy.getDemand(), task.retryPolicy.getUnreliableNodes());
      task.retryPolicy.recordUnblocked();
      return plan;
    } catch (DeltaspanException reason) {
      // With every node up, only a surplus copy or a deletion under way can still help.
      boolean isPermanent =
          (reason.getCode() == ErrorCode.DATA_LOST
                  || reason.getCode() == ErrorCode.INPUT_LOST
                  || diskShortage.isPresent())
              && members.stream()
                  .allMatch(
                      member ->
                          member.live()
                              || member.entry().lifecycle() == NodeEntry.Lifecycle.DRAINED);
      blockTask(task, reason, isPermanent);
      return null;
    }
  }

  private static void blockTask(Task task, DeltaspanException reason, boolean isPermanent) {
    task.waitReason = reason.getMessage();
    task.failure = task.retryPolicy.recordBlocked(reason, isPermanent).orElse(null);
  }

  /**
   * Returns whether the stage has its memory. If not, stages of a lower priority may lose theirs.
   */
  private boolean grantMemory(
      JobRequest request, Task task, StepPlanner.Plan plan, boolean expectsTasks) {
    double minShare = task.retryPolicy.isExclusive() ? 1 : plan.workers().computeMinShare(request);
    List<StageSlots.Grant> grants = listGrants();
    Function<List<StageSlots.Grant>, Optional<StageSlots.Grant>> findGrant =
        running ->
            expectsTasks
                ? StageSlots.grantTaskMemory(request, task.taskDemand, running)
                : StageSlots.grantMemory(request, minShare, running);
    task.grant = findGrant.apply(grants).orElse(null);
    if (task.grant != null) {
      return true;
    }
    task.fitsWithoutInteractiveStages =
        findGrant
            .apply(grants.stream().filter(grant -> !grant.request().interactive()).toList())
            .isPresent();
    // Interactive stages that share the memory of a preempted one end soon after it.
    grants.removeIf(StageSlots.Grant::sharesMemory);
    List<Runnable> preemptions = new ArrayList<>();
    for (Task other : tasks.values()) {
      StepAttempt attempt = other.attempt;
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
      Task task, StageSlots.TaskDemand demand, boolean memoryIsClaimed) {
    task.taskDemand = demand;
    if (task.retryPolicy.isExclusive()) {
      return true;
    }
    List<StageSlots.Grant> others = listGrants();
    others.remove(getGrant(task));
    Optional<StageSlots.Grant> resized =
        StageSlots.grantTaskMemory(task.request, demand, others)
            .filter(
                grant -> !memoryIsClaimed || (grant.memoryShare() == 0 && !grant.sharesMemory()));
    resized.ifPresent(grant -> task.grant = grant);
    return resized.isPresent();
  }

  private static StageSlots.Grant getGrant(Task task) {
    return Objects.requireNonNull(task.grant);
  }

  private List<StageSlots.Grant> listGrants() {
    List<StageSlots.Grant> grants = new ArrayList<>();
    for (Task task : tasks.values()) {
      if (task.attempt != null) {
        grants.add(getGrant(task));
      }
    }
    return grants;
  }

  private void startAttempt(
      JobRecord job, Task task, StepPlanner.Plan plan, boolean memoryIsClaimed) {
    StepAttempt attempt =
        new StepAttempt(
            services,
            job,
            plan,
            getGrant(task),
            demand -> resizeGrant(task, demand, memoryIsClaimed),
            task.backoff);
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
                finishAttempt(job, task, attempt, failure.orElse(null));
              }
            });
    // Only an attempt whose thread has started takes a slot. It cannot finish before this line.
    task.attempt = attempt;
    task.hasInheritedStage = false;
  }

  private synchronized void finishAttempt(
      JobRecord job, Task task, StepAttempt attempt, JobRecord.@Nullable Failure failure) {
    // Jobs that arrived during the step go before this one's next step.
    updateTasks(context.catalog().listUnfinishedJobs());
    task.attempt = null;
    task.needsCollective = attempt.needsCollective();
    context.changes().notifyChange();
    if (attempt.wasDeferred()) {
      return;
    }
    task.turn = ++lastTurn;
    task.servedAtNanos = context.getNanos();
    userTurns.put(Objects.requireNonNull(task.turnKey), ++lastTurn);
    if (failure == null) {
      task.retryPolicy = new RetryPolicy(context.timings(), JobEntry.Waits.NONE);
      task.retryPolicy.applyBackoff(task.backoff);
      context
          .catalog()
          .findJob(job.jobId())
          .filter(entry -> !entry.status().state().isTerminal())
          .ifPresent(entry -> task.remainingDiskBytes = estimateRemainingBytes(entry.job()));
    } else if (attempt.wasPreempted()) {
      LOG.info("an attempt of {} gave its memory to a job of a higher priority", job.jobId());
      task.retryPolicy.recordPreemption();
      task.restartCause = "a job of a higher priority needed its memory";
    } else {
      LOG.info(
          "an attempt of {} ended with {}: {}", job.jobId(), failure.code(), failure.message());
      task.restartCause = abbreviateFailure(failure).message();
      boolean hadAllMemory =
          (!getGrant(task).isTaskStage() && getGrant(task).memoryShare() == 1)
              || task.retryPolicy.isExclusive();
      task.failure = task.retryPolicy.recordFailure(failure, attempt, !hadAllMemory).orElse(null);
      if (hadAllMemory
          && failure.message().contains(DeltaspanException.OUT_OF_MEMORY_MESSAGE)
          && services.driver().canHalveStage(job, task.backoff.halvingCount())) {
        task.backoff =
            new JobEntry.Backoff(
                task.backoff.halvingCount() + 1, task.retryPolicy.getDemand().minWorkerBytes());
        task.failure = null;
      }
    }
  }

  private List<StepAttempt> listAttempts() {
    return tasks.values().stream().map(task -> task.attempt).filter(Objects::nonNull).toList();
  }

  private Task getTask(JobEntry entry) {
    return Objects.requireNonNull(tasks.get(entry.job().jobId()));
  }
}
