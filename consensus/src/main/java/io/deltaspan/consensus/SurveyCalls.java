package io.deltaspan.consensus;

import io.deltaspan.transport.rpc.RpcEndpoint;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The calls of the periodic survey, at most one to each node. A call outlasts its round, and the
 * node's previous report counts meanwhile, so a node that responds late is neither absent nor sent
 * more calls. One thread uses this class.
 */
final class SurveyCalls {
  /**
   * @param previous the response to the preceding call
   * @param failedAtNanos when the preceding calls began to fail
   */
  private record Call(
      CompletableFuture<VoterReport> response,
      long startNanos,
      @Nullable VoterReport previous,
      @Nullable Long failedAtNanos) {}

  /** A call times out after this many leader timeouts. */
  private static final int TIMEOUT_FACTOR = 4;

  private final RpcEndpoint endpoint;
  private final LogSettings settings;
  private final VoterContacts contacts;
  private final Map<String, Call> calls = new HashMap<>();

  SurveyCalls(RpcEndpoint endpoint, LogSettings settings, VoterContacts contacts) {
    this.endpoint = endpoint;
    this.settings = settings;
    this.contacts = contacts;
  }

  /** Returns the latest reports of {@code addresses}, after at most one leader timeout. */
  Map<String, VoterReport> fetchReports(List<String> addresses) {
    long expiryNanos = System.nanoTime() - 2 * getTimeout().toNanos();
    calls.values().removeIf(call -> call.startNanos() - expiryNanos < 0);
    addresses.forEach(address -> calls.put(address, renewCall(address, calls.get(address))));
    Map<String, VoterReport> reports = new TreeMap<>();
    for (String address : addresses) {
      Call call = Objects.requireNonNull(calls.get(address));
      long waitNanos =
          call.startNanos() + settings.getLeaderTimeout().toNanos() - System.nanoTime();
      VoterReport report =
          call.response()
              .exceptionally(_ -> null)
              .completeOnTimeout(call.previous(), waitNanos, TimeUnit.NANOSECONDS)
              .join();
      if (report != null) {
        reports.put(address, report);
      }
    }
    return reports;
  }

  /** Forgets the reports from before a leader, which must not count in the next outage. */
  void clearCalls() {
    calls.clear();
  }

  /** Returns whether the node at {@code address} calls this one, whose calls to it keep failing. */
  boolean isUnreachableCaller(String address) {
    Call call = calls.get(address);
    return call != null
        && call.failedAtNanos() != null
        && call.response().state() != Future.State.SUCCESS
        && contacts.hasVoterCalledSince(
            address, call.failedAtNanos() + settings.getLeaderTimeout().toNanos())
        && contacts.hasVoterCalledSince(address, System.nanoTime() - getTimeout().toNanos());
  }

  private Call renewCall(String address, @Nullable Call last) {
    if (last != null && !last.response().isDone()) {
      return last;
    }
    long nowNanos = System.nanoTime();
    CompletableFuture<VoterReport> response =
        endpoint.call(
            address, VoterMethods.SURVEY.allowAliases(), endpoint.getAddress(), getTimeout());
    if (last == null) {
      return new Call(response, nowNanos, null, null);
    }
    return last.response().state() == Future.State.SUCCESS
        ? new Call(response, nowNanos, last.response().resultNow(), null)
        : new Call(
            response, nowNanos, null, Objects.requireNonNullElse(last.failedAtNanos(), nowNanos));
  }

  private Duration getTimeout() {
    return settings.getLeaderTimeout().multipliedBy(TIMEOUT_FACTOR);
  }
}
