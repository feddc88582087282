package io.deltaspan.control.scheduler;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.ControlTimings;
import io.deltaspan.control.catalog.JobEntry;
import io.deltaspan.control.model.JobRecord;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether and when one stage of a job is attempted again. A committed stage resets the
 * counts.
 */
final class RetryPolicy {
  /** Attempts at one stage, under all leaders together. */
  static final int MAX_ATTEMPTS = 100;

  private static final int MAX_STALLS = 3;
  private static final int MAX_DATA_LOSSES = 3;
  private static final int MAX_INPUT_LOSSES = 20;
  private static final int IMMEDIATE_RETRIES = 3;
  private static final Duration FIRST_DELAY = Duration.ofMillis(50);

  /** How often a blocked stage's time is committed within its bound. */
  private static final int RECORDS_PER_BOUND = 18;

  /** A stage that is blocked again within this part of the bound continues an inherited wait. */
  private static final int INHERITANCE_DIVISOR = 6;

  private final ControlTimings timings;
  private final long createdAtNanos;
  private final long inheritedNanos;
  private JobRecord.Failure lastFailure =
      new JobRecord.Failure(ErrorCode.UNAVAILABLE, "the leader changed");
  private int failureCount;
  private int stallCount;
  private int preemptionCount;
  private int dataLossCount;
  private int inputLossCount;
  private boolean exclusive;
  private boolean hasLostData;
  private long retryAtNanos;
  private boolean blocked;
  private long blockedSinceNanos;
  private long minWorkerBytes;
  private UnreliableNodes unreliable = UnreliableNodes.NONE;

  /** The code of the present reason, if no node that returns can remove it. */
  private @Nullable ErrorCode permanentCode;

  private long permanentSinceNanos;

  /** {@code inherited} is what earlier leaders have recorded for the stage. */
  RetryPolicy(ControlTimings timings, JobEntry.Waits inherited) {
    this.timings = timings;
    createdAtNanos = timings.getNanos();
    retryAtNanos = createdAtNanos;
    inheritedNanos = Duration.ofMillis(inherited.blockedMillis()).toNanos();
    stallCount = inherited.stallCount();
    preemptionCount = inherited.preemptionCount();
  }

  /** Starts with the memory that the job's earlier attempts have shown it to need. */
  void applyBackoff(JobEntry.Backoff backoff) {
    exclusive = backoff.halvingCount() > 0;
    minWorkerBytes = backoff.minWorkerBytes();
  }

  /** Returns the stage's waits if the catalog's {@code recorded} ones are out of date. */
  Optional<JobEntry.Waits> findNewWaits(JobEntry.Waits recorded) {
    long blockedNanos = !blocked ? getInheritedNanos() : timings.getNanos() - blockedSinceNanos;
    long blockedMillis = Duration.ofNanos(blockedNanos).toMillis();
    boolean isCurrent =
        stallCount == recorded.stallCount()
            && preemptionCount == recorded.preemptionCount()
            && blockedMillis >= recorded.blockedMillis()
            && blockedMillis - recorded.blockedMillis()
                < timings.blockedTimeout().toMillis() / RECORDS_PER_BOUND;
    return isCurrent
        ? Optional.empty()
        : Optional.of(new JobEntry.Waits(blockedMillis, stallCount, preemptionCount));
  }

  /** A new leader may start an attempt before it finds out that the stage is still blocked. */
  private long getInheritedNanos() {
    long windowNanos = timings.blockedTimeout().toNanos() / INHERITANCE_DIVISOR;
    return timings.getNanos() - createdAtNanos <= windowNanos ? inheritedNanos : 0;
  }

  /** Returns whether the stage was blocked at its last check, under any leader. */
  boolean isBlocked() {
    return blocked || getInheritedNanos() > 0;
  }

  boolean isDue() {
    return timings.getNanos() - retryAtNanos >= 0;
  }

  /** Returns whether an attempt of the stage has found a part without a readable copy. */
  boolean hasLostData() {
    return hasLostData;
  }

  /** Returns whether the stage needs all memory, having run out of it with a share. */
  boolean isExclusive() {
    return exclusive;
  }

  WorkerAllocation.Demand getDemand() {
    return new WorkerAllocation.Demand(exclusive, minWorkerBytes);
  }

  UnreliableNodes getUnreliableNodes() {
    return unreliable;
  }

  /** Returns whether an attempt has found no copy of an uploaded chunk. */
  boolean hasMissedInput() {
    return inputLossCount > 0;
  }

  /** Returns the job's failure after too many attempts, of which some may have opened no stage. */
  Optional<JobRecord.Failure> checkAttemptCount(int openedCount) {
    int attemptCount = Math.max(openedCount, failureCount);
    return attemptCount < MAX_ATTEMPTS
        ? Optional.empty()
        : Optional.of(
            new JobRecord.Failure(
                lastFailure.code(),
                "%d attempts at one step failed; the last because %s"
                    .formatted(attemptCount, lastFailure.message())));
  }

  int getPreemptionCount() {
    return preemptionCount;
  }

  void recordPreemption() {
    preemptionCount++;
  }

  void recordUnblocked() {
    blocked = false;
    permanentCode = null;
  }

  /** Records that no attempt can start; returns the job's failure if it has waited long enough. */
  Optional<JobRecord.Failure> recordBlocked(DeltaspanException reason, boolean isPermanent) {
    long nowNanos = timings.getNanos();
    if (!blocked) {
      blockedSinceNanos = nowNanos - getInheritedNanos();
    }
    blocked = true;
    if (permanentCode != reason.getCode()) {
      permanentSinceNanos = nowNanos;
    }
    permanentCode = isPermanent ? reason.getCode() : null;
    boolean isConfirmed =
        isPermanent && nowNanos - permanentSinceNanos > timings.replacementDelay().toNanos();
    Duration timeout = isConfirmed ? timings.replacementDelay() : timings.blockedTimeout();
    return !isConfirmed && nowNanos - blockedSinceNanos <= timeout.toNanos()
        ? Optional.empty()
        : Optional.of(
            new JobRecord.Failure(
                reason.getCode(),
                "%s; waited %d s".formatted(reason.getMessage(), timeout.toSeconds())));
  }

  /** Records a failed attempt; returns the job's failure if there is to be no other attempt. */
  Optional<JobRecord.Failure> recordFailure(
      JobRecord.Failure failure, StageAttempt attempt, boolean sharedMemory) {
    lastFailure = failure;
    hasLostData |= failure.code() == ErrorCode.DATA_LOST;
    StagePlanner.Plan plan = attempt.getPlan();
    unreliable =
        unreliable.addFailedAttempt(plan.participants()).addStuckNodes(attempt.getStuckNodes());
    int delayedCount = ++failureCount - IMMEDIATE_RETRIES;
    if (delayedCount > 0 || failure.code() == ErrorCode.DATA_LOST) {
      long delayNanos = FIRST_DELAY.toNanos() << Math.clamp(delayedCount, 0, 16);
      retryAtNanos = timings.getNanos() + Math.min(delayNanos, timings.maxRetryDelay().toNanos());
    }
    boolean retries =
        switch (failure.code()) {
          case UNAVAILABLE -> !attempt.hasStalled() || ++stallCount < MAX_STALLS;
          case DATA_LOST -> plan.hasAbsentReplicaNodes() || ++dataLossCount < MAX_DATA_LOSSES;
          case INPUT_LOST -> ++inputLossCount < MAX_INPUT_LOSSES;
          case INSUFFICIENT_CAPACITY -> sharedMemory || plan.avoidsNodes() || enlargeWorkers(plan);
          case BUSY -> true;
          default -> false;
        };
    exclusive |=
        failure.code() == ErrorCode.INSUFFICIENT_CAPACITY || failure.code() == ErrorCode.BUSY;
    return retries ? Optional.empty() : Optional.of(failure);
  }

  /** Like {@link #recordFailure}, for a stage that writes files, which more memory cannot help. */
  Optional<JobRecord.Failure> recordFileFailure(JobRecord.Failure failure, StageAttempt attempt) {
    Optional<JobRecord.Failure> outcome = recordFailure(failure, attempt, false);
    exclusive = false;
    return failure.code() == ErrorCode.INSUFFICIENT_CAPACITY ? Optional.of(failure) : outcome;
  }

  /** Returns whether the next attempt can have more memory than one that had all of its plan's. */
  private boolean enlargeWorkers(StagePlanner.Plan plan) {
    minWorkerBytes = Math.max(minWorkerBytes, plan.largerWorkerBytes());
    return plan.largerWorkerBytes() > 0;
  }
}
