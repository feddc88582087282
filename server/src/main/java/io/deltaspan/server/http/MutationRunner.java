package io.deltaspan.server.http;

import io.deltaspan.api.Job;
import io.deltaspan.common.DeletedJobConflict;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.ControlPlane;
import io.deltaspan.server.job.JobViews;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Runs the requests that change the catalog. An attempt that a client has given up on may still
 * wait in a paused node, so the outcome of a request id is committed before it is sent, even if it
 * is a refusal. The delayed attempt then changes nothing.
 */
record MutationRunner(ControlPlane control) {
  /** Runs a change without a response. */
  void runAction(ApiRequest request, Consumer<ControlPlane> action) {
    Function<ControlPlane, Object> change =
        boundControl -> {
          action.accept(boundControl);
          return Route.NO_CONTENT;
        };
    var _ = runChange(request, change, () -> Route.NO_CONTENT);
  }

  /** Runs a change whose repetition after a success returns the same response. */
  <T> T runIdempotent(ApiRequest request, Function<ControlPlane, T> change) {
    return runChange(request, change, () -> change.apply(bindControl(request)));
  }

  /**
   * Runs a submission. The request that created a job gets it as queued in every attempt, so a
   * failed, cancelled or deleted job in a response is always that of an earlier request.
   */
  Job runSubmission(ApiRequest request, Function<ControlPlane, Job> submission) {
    return runIdempotent(
        request,
        bound -> {
          try {
            Job job = submission.apply(bound);
            return job.hasFinished() && !job.state().equals("complete") && hasOutcome(request)
                ? JobViews.describeAsQueued(job)
                : job;
          } catch (DeltaspanException refusal) {
            String jobId = DeletedJobConflict.findJobId(refusal).orElse(null);
            throw jobId != null && hasOutcome(request)
                ? new DeltaspanException(
                    ErrorCode.CONFLICT, jobId + " was accepted, and has since been deleted")
                : refusal;
          }
        });
  }

  private boolean hasOutcome(ApiRequest request) {
    String requestId = request.findRequestId();
    return requestId != null && control.hasOutcome(requestId);
  }

  /** {@code afterSuccess} responds if this attempt is refused, but another one has succeeded. */
  private <T> T runChange(
      ApiRequest request, Function<ControlPlane, T> change, Supplier<T> afterSuccess) {
    String requestId = request.findRequestId();
    try {
      return change.apply(bindControl(request));
    } catch (DeltaspanException refusal) {
      // Clients retry after these two, under the same request id.
      if (requestId == null
          || refusal.getCode() == ErrorCode.UNAVAILABLE
          || refusal.getCode() == ErrorCode.BUSY) {
        throw refusal;
      }
      control.refuseRequest(requestId, refusal);
      return afterSuccess.get();
    }
  }

  private ControlPlane bindControl(ApiRequest request) {
    String requestId = request.findRequestId();
    Long deadlineMillis = request.findDeadlineMillis();
    Long clientTimeMillis = request.findClientTimeMillis();
    ControlPlane bound = requestId == null ? control : control.bindRequest(requestId);
    bound = clientTimeMillis == null ? bound : bound.bindClientTime(clientTimeMillis);
    return deadlineMillis == null ? bound : bound.bindDeadline(deadlineMillis);
  }
}
