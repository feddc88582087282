package io.deltaspan.control.term;

import com.fasterxml.jackson.databind.JsonNode;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.ExpiredDeadline;
import io.deltaspan.common.Futures;
import io.deltaspan.consensus.ReplicatedLog;
import io.deltaspan.control.ControlPlane;
import io.deltaspan.control.ControlTimings;
import io.deltaspan.control.catalog.Catalog;
import io.deltaspan.control.catalog.Command;
import io.deltaspan.control.catalog.IdRanges;
import io.deltaspan.control.protocol.AssignmentCodec;
import io.deltaspan.control.protocol.Signal;
import io.deltaspan.control.protocol.TaskGroup;
import io.deltaspan.transport.rpc.RpcEndpoint;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * What the components of one leadership term share.
 *
 * @param changes fires when the catalog, a node's liveness or an attempt changes
 * @param tasks closed when the term ends
 */
public record LeaderContext(
    long term,
    IdRanges idRanges,
    Catalog catalog,
    ReplicatedLog log,
    RpcEndpoint endpoint,
    AssignmentCodec assignments,
    ControlTimings baseTimings,
    TermClock clock,
    Signal changes,
    TaskGroup tasks) {

  private static final long LATE_COMMIT_MILLIS = 150;

  /** Returns the timings at the current timeout scale. */
  public ControlTimings timings() {
    return baseTimings.scaleBy(endpoint.getTimeoutScale());
  }

  public long getNanos() {
    return baseTimings.getNanos();
  }

  public long getWallMillis() {
    return baseTimings.getMillis();
  }

  /** Commits {@code command} and returns its response. After {@code UNAVAILABLE} it is in doubt. */
  public JsonNode commitCommand(Command command) {
    checkLeading();
    byte[] entry =
        Catalog.encodeCommand(term, getWallMillis(), idRanges, clock.getRetentionMillis(), command);
    CompletableFuture<Boolean> commitTimedOut = new CompletableFuture<>();
    // The log's writes are not timed, so a late commit has the leader's own disk checked.
    var _ =
        commitTimedOut
            .completeOnTimeout(
                true, LATE_COMMIT_MILLIS * endpoint.getTimeoutScale(), TimeUnit.MILLISECONDS)
            .thenAccept(
                isLate -> {
                  if (isLate) {
                    endpoint.getPeerHealth().recordSuspect(endpoint.getAddress());
                  }
                });
    try {
      return Catalog.decodeResponse(awaitLog(log.submitCommand(entry)));
    } finally {
      commitTimedOut.complete(false);
    }
  }

  /** Commits a client's {@code command}, unless its call may have ended. */
  public JsonNode commitCommand(Command command, long deadlineMillis) {
    checkLeading();
    if (deadlineMillis != ControlPlane.NO_DEADLINE) {
      ExpiredDeadline.checkDeadline(deadlineMillis, clock.readTimes().deadlineClockMillis());
    }
    return commitCommand(command);
  }

  /** Makes the reads that follow linearizable. */
  public void confirmLeadership() {
    awaitLog(log.confirmLeadership());
    checkLeading();
  }

  public void checkLeading() {
    if (tasks.isClosed()) {
      throw new DeltaspanException(
          ErrorCode.UNAVAILABLE,
          endpoint.getAddress() + " is no longer the leader of term " + term);
    }
  }

  public <T> T awaitLog(CompletableFuture<T> operation) {
    try {
      return Futures.awaitResult(
          operation.copy().orTimeout(timings().callTimeout().toMillis(), TimeUnit.MILLISECONDS));
    } catch (DeltaspanException failure) {
      // A leader that is stepping down reports its closed queue as full; that must be retried.
      throw failure.getCode() == ErrorCode.BUSY
          ? new DeltaspanException(ErrorCode.UNAVAILABLE, failure.getMessage(), failure)
          : failure;
    }
  }
}
