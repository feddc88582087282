package io.deltaspan.control.health;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.protocol.HealthProtocol;
import io.deltaspan.transport.rpc.RpcEndpoint;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Has a reporter and several witnesses open new connections to one peer at the same time. A busy
 * peer delays them all, and a broken link only the reporter's.
 */
final class ConnectionComparison {
  /** How many times longer than the first witness the reporter may take. */
  private static final int SLOWNESS_FACTOR = 3;

  private final long startNanos = System.nanoTime();
  private final Duration timeout;
  private final CompletableFuture<Boolean> test;

  /** The time until a witness has connected, or the peer has confirmed that it is idle. */
  private final CompletableFuture<Long> controlNanos = new CompletableFuture<>();

  /** Starts the connections. {@code witnesses} may include the two ends, which are left out. */
  ConnectionComparison(RpcEndpoint endpoint, String reporter, String peer, List<String> witnesses) {
    timeout = HealthProtocol.CONNECTION_TEST_TIMEOUT.multipliedBy(endpoint.getTimeoutScale());
    test = endpoint.call(reporter, HealthProtocol.TEST_CONNECTION, peer, timeout);
    List<CompletableFuture<Boolean>> controls = new ArrayList<>();
    witnesses.stream()
        .distinct()
        .filter(witness -> !witness.equals(reporter) && !witness.equals(peer))
        .map(witness -> endpoint.call(witness, HealthProtocol.TEST_CONNECTION, peer, timeout))
        .forEach(controls::add);
    // An idle peer that accepts no connection from any node is faulty too.
    controls.add(endpoint.call(peer, HealthProtocol.CONFIRM_IDLE, true, timeout));
    var _ =
        CompletableFuture.allOf(
                controls.stream()
                    .map(each -> each.thenRun(() -> controlNanos.complete(getElapsedNanos())))
                    .toArray(CompletableFuture<?>[]::new))
            .whenComplete((_, _) -> controlNanos.cancel(false));
  }

  /** Blocks. Fails with {@code UNAVAILABLE} if the peer is too busy to tell. */
  boolean isLinkBroken() {
    boolean hasControl =
        awaitSuccess(controlNanos, timeout.toNanos() / SLOWNESS_FACTOR - getElapsedNanos());
    if (awaitSuccess(
        test, hasControl ? SLOWNESS_FACTOR * controlNanos.resultNow() - getElapsedNanos() : 0)) {
      return false;
    }
    if (!hasControl) {
      throw new DeltaspanException(
          ErrorCode.UNAVAILABLE, "the check is inconclusive: no witness has reached the peer");
    }
    return true;
  }

  /** Returns whether {@code future} succeeds within {@code timeoutNanos}. */
  static boolean awaitSuccess(Future<?> future, long timeoutNanos) {
    try {
      future.get(timeoutNanos, TimeUnit.NANOSECONDS);
      return true;
    } catch (TimeoutException | ExecutionException | CancellationException _) {
      return false;
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      throw DeltaspanException.from(interruption);
    }
  }

  private long getElapsedNanos() {
    return System.nanoTime() - startNanos;
  }
}
