package io.deltaspan.query;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.transport.rpc.HedgedCaller;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Calls of one read that have similar durations, and are hedged once half of them have ended. */
final class HedgedCalls {
  /** At most this many calls are hedged without waiting for half of them to end. */
  private static final int MAX_SMALL_CALL_COUNT = 4;

  /** Multiplies the hedge delay of more calls until half of them have ended. */
  private static final int EARLY_DELAY_FACTOR = 200;

  /** The pseudo-address of a hedge, which may go to several nodes. */
  private static final String HEDGE_ADDRESS = "";

  private final HedgedCaller caller;
  private final boolean hedgesEarly;
  private final AtomicInteger startedCount = new AtomicInteger();
  private final AtomicInteger endedCount = new AtomicInteger();

  /** With {@code hedgesEarly}, the delay is 5/8 of that of {@code caller}. */
  HedgedCalls(HedgedCaller caller, boolean hedgesEarly) {
    this.caller = caller;
    this.hedgesEarly = hedgesEarly;
  }

  /** Precedes the next {@code callCount} calls of {@link #callHedged}. */
  void recordStarts(int callCount) {
    startedCount.addAndGet(callCount);
  }

  /** Starts {@code call} to {@code address}, and {@code hedge} too if that is late or fails. */
  <R> CompletableFuture<R> callHedged(
      String address,
      Supplier<CompletableFuture<R>> call,
      @Nullable Supplier<CompletableFuture<R>> hedge) {
    CompletableFuture<Throwable> exhaustion = new CompletableFuture<>();
    CompletableFuture<R> response =
        caller.callInOrder(
            (hedge == null ? List.of(address) : List.of(address, HEDGE_ADDRESS)).iterator(),
            next ->
                divertExhaustion(
                    hedge == null || next.equals(address) ? call.get() : hedge.get(), exhaustion),
            this::adjustDelay);
    var _ = exhaustion.thenAccept(response::completeExceptionally);
    var _ = response.whenComplete((_, _) -> endedCount.incrementAndGet());
    return response;
  }

  /** Returns {@code call}, except that a lack of memory completes {@code exhaustion} instead. */
  private static <R> CompletableFuture<R> divertExhaustion(
      CompletableFuture<R> call, CompletableFuture<Throwable> exhaustion) {
    CompletableFuture<R> attempt = new CompletableFuture<>();
    var _ =
        call.handle(
            (response, failure) ->
                failure == null
                    ? attempt.complete(response)
                    : DeltaspanException.from(failure).getCode() == ErrorCode.INSUFFICIENT_CAPACITY
                        ? exhaustion.complete(failure)
                        : attempt.completeExceptionally(failure));
    var _ = attempt.whenComplete((_, _) -> call.cancel(false));
    return attempt;
  }

  private long adjustDelay(long usualNanos) {
    long delayNanos = hedgesEarly ? usualNanos * 5 / 8 : usualNanos;
    int callCount = startedCount.get();
    return callCount <= MAX_SMALL_CALL_COUNT || 2 * endedCount.get() >= callCount
        ? delayNanos
        : EARLY_DELAY_FACTOR * delayNanos;
  }
}
