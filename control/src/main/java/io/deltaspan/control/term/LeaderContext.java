package io.deltaspan.control.term;

import com.fasterxml.jackson.databind.JsonNode;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.ExpiredDeadline;
import io.deltaspan.common.Futures;
import io.deltaspan.consensus.ReplicatedLog;
import io.deltaspan.control.ControlTimings;
import io.deltaspan.control.catalog.Catalog;
import io.deltaspan.control.catalog.Command;
import io.deltaspan.control.model.AgeBounds;
import io.deltaspan.control.protocol.AssignmentCodec;
import io.deltaspan.control.protocol.NodeProtocol;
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
    long artifactIdBase,
    Catalog catalog,
    ReplicatedLog log,
    RpcEndpoint endpoint,
    AssignmentCodec assignments,
    ControlTimings baseTimings,
    ClockSynchronizer clocks,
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

  /** Blocks at the start of a term, until the other nodes' clocks are known. */
  public NodeProtocol.LeaderTimes readTimes() {
    return clocks.awaitTimes(timings().callTimeout());
  }

  public long getClusterMillis() {
    return readTimes().clusterMillis();
  }

  public AgeBounds readAgeBounds() {
    ClusterClock.TimeBounds time = readTimeBounds();
    return new AgeBounds(time.earliestMillis(), time.isConfirmed(), catalog.listUncertainPeriods());
  }

  private ClusterClock.TimeBounds readTimeBounds() {
    return clocks.awaitBounds(timings().callTimeout());
  }

  /** Commits {@code command} and returns its response. After {@code UNAVAILABLE} it is in doubt. */
  public JsonNode commitCommand(Command command) {
    checkLeading();
    ClusterClock.TimeBounds time = readTimeBounds();
    byte[] entry =
        Catalog.encodeCommand(
            term, time.clusterMillis(), artifactIdBase, time.findErrorMillis(), command);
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
    ExpiredDeadline.checkDeadline(deadlineMillis, readTimes().deadlineClockMillis());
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
