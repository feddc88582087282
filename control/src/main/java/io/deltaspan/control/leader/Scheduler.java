package io.deltaspan.control.leader;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.catalog.Command;
import io.deltaspan.control.catalog.JobEntry;
import io.deltaspan.control.catalog.NodeEntry;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobRequest;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts steps. One build step, one query step and a few interactive steps run at a time, together
 * if their memory estimates fit. Users take turns at step boundaries, and so do the jobs of one
 * user.
 */
final class Scheduler {
  /** The scheduler's own state of an unfinished job. */
  private static final class Task {
    /** When the job was first seen or last served, on the scheduler's logical clock. */
    long turn;

    RetryPolicy retryPolicy;
    @Nullable StepAttempt attempt;
    boolean overlapped;

    /** Whether the next stage is known to be collective, although the job may have task stages. */
    boolean needsCollective;

    JobRecord.@Nullable Failure failure;

    Task(long turn, RetryPolicy retryPolicy) {
      this.turn = turn;
      this.retryPolicy = retryPolicy;
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(Scheduler.class);
  private static final Duration TICK = Duration.ofMillis(50);

  private static final int MAX_MESSAGE_LENGTH = 2000;

  /** Each open task stage holds intermediate values on every node, and costs the leader polls. */
  private static final int MAX_TASK_STAGES_PER_PRIORITY = 4;

  private static final int MAX_INTERACTIVE_STEPS = 8;
  private static final int MAX_INTERACTIVE_STEPS_PER_USER = 4;

  private final StepAttempt.Services services;
  private final LeaderContext context;
  private final Map<String, Task> tasks = new HashMap<>();
  private final Map<String, Long> userTurns = new HashMap<>();
  private long lastTurn;

  Scheduler(StepAttempt.Services services) {
    this.services = services;
    this.context = services.context();
  }

  void start() {
    context.tasks().startLoop("scheduler", context.changes(), TICK, this::scheduleJobs);
  }

  Optional<JobRecord.Progress> findProgress(String jobId) {
    return findAttempt(jobId).flatMap(StepAttempt::findProgress);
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
    for (JobEntry entry : sortByTurn(entries)) {
      Task task = getTask(entry);
      if (isRunnable(entry.job(), task)) {
        task.failure = task.retryPolicy.checkAttemptCount(entry.stepAttemptCount()).orElse(null);
        StepPlanner.Plan plan = task.failure == null ? planStep(entry.job(), task) : null;
        if (plan != null) {
          if (!expectsTasks(entry.job(), task)
              && !fitsBesideRunningStep(entry.job().request(), task, plan)) {
            // Nothing may overtake it, or a stream of smaller steps could starve it.
            break;
          }
          startAttempt(entry.job(), task, plan);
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

  private void updateTasks(List<JobEntry> entries) {
    Set<String> jobIds = new HashSet<>();
    Set<String> users = new HashSet<>();
    for (JobEntry entry : entries) {
      jobIds.add(entry.job().jobId());
      users.add(entry.job().request().user());
      tasks.computeIfAbsent(
          entry.job().jobId(), _ -> new Task(++lastTurn, new RetryPolicy(context.timings())));
      userTurns.computeIfAbsent(entry.job().request().user(), _ -> ++lastTurn);
    }
    tasks
        .entrySet()
        .removeIf(entry -> entry.getValue().attempt == null && !jobIds.contains(entry.getKey()));
    userTurns.keySet().retainAll(users);
  }

  private List<JobEntry> sortByTurn(List<JobEntry> entries) {
    return entries.stream()
        .sorted(
            Comparator.comparingLong(
                    (JobEntry entry) -> userTurns.getOrDefault(entry.job().request().user(), 0L))
                .thenComparingLong(entry -> getTask(entry).turn))
        .toList();
  }

  private boolean isRunnable(JobRecord job, Task task) {
    JobRequest request = job.request();
    boolean waitsForIndex =
        request.usesIndex()
            && !request.kind().isBuild()
            && job.steps().isEmpty()
            && context.catalog().hasPendingIndex(request.snapshotName());
    return task.attempt == null
        && task.failure == null
        && task.retryPolicy.isDue()
        && !waitsForIndex
        && hasFreeSlot(request, expectsTasks(job, task));
  }

  /** A step that ran out of memory beside others waits for its turn like a collective one. */
  private boolean expectsTasks(JobRecord job, Task task) {
    return !task.needsCollective
        && !task.retryPolicy.isExclusive()
        && services.driver().mayPlanTasks(job);
  }

  private boolean hasFreeSlot(JobRequest request, boolean expectsTasks) {
    List<JobRequest> sameClassRequests =
        listAttempts().stream()
            .filter(attempt -> request.interactive() || attempt.expectsTasks() == expectsTasks)
            .map(StepAttempt::getRequest)
            .filter(
                other ->
                    other.interactive() == request.interactive()
                        && other.kind().isBuild() == request.kind().isBuild())
            .toList();
    if (!request.interactive()) {
      return expectsTasks
          ? sameClassRequests.stream()
                  .filter(other -> other.priority() == request.priority())
                  .count()
              < MAX_TASK_STAGES_PER_PRIORITY
          : sameClassRequests.isEmpty();
    }
    return sameClassRequests.size() < MAX_INTERACTIVE_STEPS
        && sameClassRequests.stream().filter(other -> other.user().equals(request.user())).count()
            < MAX_INTERACTIVE_STEPS_PER_USER;
  }

  private StepPlanner.@Nullable Plan planStep(JobRecord job, Task task) {
    try {
      StepPlanner.Plan plan = services.planner().planStep(job.request());
      task.retryPolicy.recordUnblocked();
      return plan;
    } catch (DeltaspanException reason) {
      boolean hasDownNodes =
          services.membership().getMembers().values().stream()
              .anyMatch(
                  member ->
                      !member.live() && member.entry().lifecycle() != NodeEntry.Lifecycle.DRAINED);
      task.failure = task.retryPolicy.recordBlocked(reason, hasDownNodes).orElse(null);
      return null;
    }
  }

  private boolean fitsBesideRunningStep(JobRequest request, Task task, StepPlanner.Plan plan) {
    long freeBytes = Member.sumMemoryBytes(plan.participants()) - request.memoryBytes();
    return tasks.values().stream()
        .allMatch(
            other ->
                other.attempt == null
                    || ((other.attempt.expectsTasks()
                            || other.attempt.getRequest().memoryBytes() <= freeBytes)
                        && !other.retryPolicy.isExclusive()
                        && !task.retryPolicy.isExclusive()));
  }

  private void startAttempt(JobRecord job, Task task, StepPlanner.Plan plan) {
    task.overlapped = !listAttempts().isEmpty();
    tasks.values().stream()
        .filter(other -> other.attempt != null)
        .forEach(other -> other.overlapped = true);
    StepAttempt attempt = new StepAttempt(services, job, plan, expectsTasks(job, task));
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
  }

  private synchronized void finishAttempt(
      JobRecord job, Task task, StepAttempt attempt, JobRecord.@Nullable Failure failure) {
    // Jobs that arrived during the step go before this one's next step.
    updateTasks(context.catalog().listUnfinishedJobs());
    task.attempt = null;
    task.needsCollective = attempt.needsCollective();
    context.changes().notifyChange();
    if (task.needsCollective) {
      return;
    }
    task.turn = ++lastTurn;
    userTurns.put(job.request().user(), ++lastTurn);
    if (failure == null) {
      task.retryPolicy = new RetryPolicy(context.timings());
    } else {
      LOG.info(
          "an attempt of {} ended with {}: {}", job.jobId(), failure.code(), failure.message());
      task.failure = task.retryPolicy.recordFailure(failure, attempt, task.overlapped).orElse(null);
    }
  }

  private List<StepAttempt> listAttempts() {
    return tasks.values().stream().map(task -> task.attempt).filter(Objects::nonNull).toList();
  }

  private Task getTask(JobEntry entry) {
    return Objects.requireNonNull(tasks.get(entry.job().jobId()));
  }
}
