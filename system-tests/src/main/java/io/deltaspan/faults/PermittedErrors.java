package io.deltaspan.faults;

import io.deltaspan.api.Job;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.faults.Event.Operation;
import io.deltaspan.faults.Event.Query;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Decides whether a promise permits an error at its position in a history. */
record PermittedErrors(List<Event> events, long excessLossNanos) {
  private static final Set<Operation> SUBMISSIONS = Set.of(Operation.SUBMIT, Operation.REINDEX);

  /**
   * Within the fault tolerance no data is lost, and a client reaches a leader before its retries
   * end. A submission is also {@code UNAVAILABLE} if {@code BUSY} follows an unanswered attempt.
   */
  boolean permitsOutage(Event call) {
    if (call.endNanos() > excessLossNanos) {
      return call.hasError(ErrorCode.UNAVAILABLE) || call.hasError(ErrorCode.DATA_LOST);
    }
    boolean isBusySubmission =
        SUBMISSIONS.contains(call.operation())
            && call.error() != null
            && call.error().message().startsWith("an earlier attempt got no answer");
    return call.hasError(ErrorCode.UNAVAILABLE)
        && (isBusySubmission || overlapsClusterRestart(call));
  }

  /** Only an unfinished job, or a snapshot that a job may pin, can refuse its deletion. */
  boolean permitsConflict(Event call) {
    return switch (call.operation()) {
      case DELETE_JOB -> !hasEventBefore(call, view -> showsFinishedJob(view, call.subject()));
      case DELETE_SNAPSHOT -> events.stream().anyMatch(event -> mayPinSnapshot(event, call));
      default -> false;
    };
  }

  /** A restart lasts until the next recovery. */
  private boolean overlapsClusterRestart(Event call) {
    return events.stream()
        .filter(event -> event.operation() == Operation.FAULT)
        .filter(fault -> fault.startNanos() < call.endNanos())
        .filter(fault -> FaultKind.valueOf(fault.subject()).affectsWholeCluster())
        .anyMatch(
            fault ->
                !hasEventBefore(
                    call,
                    event ->
                        event.operation() == Operation.RECOVERY
                            && event.endNanos() > fault.endNanos()));
  }

  private static boolean showsFinishedJob(Event view, String jobId) {
    return view.operation() == Operation.GET_JOB
        && view.subject().equals(jobId)
        && view.decodeReply(Job.class).hasFinished();
  }

  private boolean mayPinSnapshot(Event submission, Event deletion) {
    if (submission.operation() != Operation.SUBMIT
        || submission.startNanos() > deletion.endNanos()
        || !submission.decodeRequest(Query.class).snapshot().equals(deletion.subject())) {
      return false;
    }
    if (!submission.hasSucceeded()) {
      return submission.hasError(ErrorCode.UNAVAILABLE);
    }
    String jobId = submission.decodeReply(Job.class).jobId();
    return !hasEventBefore(
        deletion,
        event -> event.operation() == Operation.DELETE_JOB && event.subject().equals(jobId));
  }

  /** Returns whether an event that matches {@code filter} succeeded before {@code call} began. */
  private boolean hasEventBefore(Event call, Predicate<Event> filter) {
    return events.stream()
        .anyMatch(
            event ->
                event.endNanos() < call.startNanos() && event.hasSucceeded() && filter.test(event));
  }
}
