package io.deltaspan.transport.rpc;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.transport.PeerUnreachableException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Sends a request to one of several equivalent nodes, and to the next one as well if the response
 * is late or a failure. The first response wins and cancels the other calls, so requests must be
 * idempotent. A node that is overtaken is recorded in {@link PeerHealth}.
 *
 * <p>A response is late after four times the median of recent ones, so an overloaded cluster gets
 * few duplicates. Use one instance for each kind of call with similar durations. Thread-safe.
 */
public final class HedgedCaller {
  /** Errors of the request itself, which every node would repeat. */
  private static final Set<ErrorCode> FINAL_ERRORS =
      Set.of(ErrorCode.INVALID_INPUT, ErrorCode.NOT_FOUND, ErrorCode.CONFLICT, ErrorCode.TOO_LARGE);

  private static final int MEDIAN_FACTOR = 4;
  private static final int SAMPLE_COUNT = 15;

  private final RpcEndpoint endpoint;
  private final long minDelayNanos;
  private final long[] samples = new long[SAMPLE_COUNT];
  private long sampleCount;
  private volatile long medianNanos;

  /** {@code minDelay}, times the timeout scale, is the earliest that a response counts as late. */
  public HedgedCaller(RpcEndpoint endpoint, Duration minDelay) {
    this.endpoint = endpoint;
    this.minDelayNanos = minDelay.toNanos();
  }

  /** Calls {@code method} at {@code addresses}, in their order except that avoided ones go last. */
  public <Q, R> CompletableFuture<R> callAny(
      List<String> addresses, RpcMethod<Q, R> method, Q request, Duration timeout) {
    return callInOrder(
        endpoint.getPeerHealth().sortAddresses(addresses).iterator(),
        address -> endpoint.call(address, method, request, timeout),
        LongUnaryOperator.identity());
  }

  /**
   * The general form of {@link #callAny}. If every call fails, the result is {@code DATA_LOST} only
   * if each failure was. Cancelling the result cancels the calls.
   *
   * @param addresses is advanced only when another call is due
   * @param starter starts a call without blocking
   * @param delayAdjuster maps the usual delay in nanoseconds to this request's; asked repeatedly
   */
  public <R> CompletableFuture<R> callInOrder(
      Iterator<String> addresses,
      Function<String, CompletableFuture<R>> starter,
      LongUnaryOperator delayAdjuster) {
    HedgedCall<R> call = new HedgedCall<>(addresses, starter, delayAdjuster);
    var _ = call.result.whenComplete((_, _) -> call.cancelAttempts());
    call.startAttempt();
    return call.result;
  }

  private long getMinDelayNanos() {
    return minDelayNanos * endpoint.getTimeoutScale();
  }

  private synchronized void addSample(long nanos) {
    samples[(int) (sampleCount++ % SAMPLE_COUNT)] = nanos;
    long[] sorted = Arrays.copyOf(samples, (int) Math.min(sampleCount, SAMPLE_COUNT));
    Arrays.sort(sorted);
    medianNanos = sorted[sorted.length / 2];
  }

  private final class HedgedCall<R> {
    final CompletableFuture<R> result = new CompletableFuture<>();
    private final Iterator<String> addresses;
    private final Function<String, CompletableFuture<R>> starter;
    private final LongUnaryOperator delayAdjuster;

    /** The calls that have not failed, by address and in the order of their starts. */
    private final SequencedMap<String, CompletableFuture<R>> attempts = new LinkedHashMap<>();

    private DeltaspanException failure =
        new DeltaspanException(ErrorCode.DATA_LOST, "no live node has a copy");
    private @Nullable Future<?> timer;
    private final Set<String> repeatedAddresses = new HashSet<>();
    private final Queue<String> dueAddresses = new ArrayDeque<>();

    HedgedCall(
        Iterator<String> addresses,
        Function<String, CompletableFuture<R>> starter,
        LongUnaryOperator delayAdjuster) {
      this.addresses = addresses;
      this.starter = starter;
      this.delayAdjuster = delayAdjuster;
    }

    /** Futures are completed outside the lock, because their dependents may block. */
    void startAttempt() {
      try {
        Runnable continuation = prepareAttempt();
        continuation.run();
      } catch (RuntimeException | Error error) {
        result.completeExceptionally(DeltaspanException.from(error));
      }
    }

    private synchronized Runnable prepareAttempt() {
      cancelTimer();
      if (result.isDone() || (dueAddresses.isEmpty() && !addresses.hasNext())) {
        DeltaspanException cause = failure;
        return attempts.isEmpty() ? () -> result.completeExceptionally(cause) : () -> {};
      }
      String address = dueAddresses.isEmpty() ? addresses.next() : dueAddresses.remove();
      long startNanos = System.nanoTime();
      CompletableFuture<R> attempt = starter.apply(address);
      attempts.put(address, attempt);
      scheduleTimer(0);
      return () -> {
        var _ =
            attempt.whenComplete(
                (response, error) -> {
                  if (error == null) {
                    recordWinner(address, System.nanoTime() - startNanos);
                    result.complete(response);
                  } else {
                    handleFailure(address, DeltaspanException.from(error));
                  }
                });
      };
    }

    /** Waits in steps and adds up the steps, so that a pause of this process counts as one. */
    private synchronized void scheduleTimer(long waitedNanos) {
      long delayNanos =
          delayAdjuster.applyAsLong(Math.max(getMinDelayNanos(), MEDIAN_FACTOR * medianNanos));
      long stepNanos = Math.min(delayNanos - waitedNanos, getMinDelayNanos() / 2);
      Runnable task =
          stepNanos <= 0 ? this::startAttempt : () -> scheduleTimer(waitedNanos + stepNanos);
      cancelTimer();
      if (!result.isDone()) {
        CompletableFuture<Boolean> step = new CompletableFuture<>();
        var _ = step.thenRunAsync(task, Thread::startVirtualThread);
        timer = step.completeOnTimeout(true, stepNanos, TimeUnit.NANOSECONDS);
      }
    }

    private synchronized void recordWinner(String winner, long durationNanos) {
      if (!result.isDone()) {
        attempts.keySet().stream()
            .takeWhile(address -> !address.equals(winner))
            .forEach(endpoint.getPeerHealth()::recordLate);
        if (!winner.equals(endpoint.getAddress())) {
          addSample(durationNanos);
        }
      }
    }

    private void handleFailure(String address, DeltaspanException cause) {
      if (FINAL_ERRORS.contains(cause.getCode())) {
        result.completeExceptionally(cause);
        return;
      }
      synchronized (this) {
        attempts.remove(address);
        if (PeerUnreachableException.isDropped(cause) && repeatedAddresses.add(address)) {
          dueAddresses.add(address);
        }
        failure = failure.getCode() == ErrorCode.DATA_LOST ? cause : failure;
      }
      startAttempt();
    }

    private void cancelTimer() {
      if (timer != null) {
        timer.cancel(false);
      }
    }

    void cancelAttempts() {
      List<CompletableFuture<R>> pending;
      synchronized (this) {
        cancelTimer();
        pending = List.copyOf(attempts.values());
      }
      pending.forEach(attempt -> attempt.cancel(false));
    }
  }
}
