package io.deltaspan.common;

import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.Function;

/** Awaits and combines futures. */
public final class Futures {
  private Futures() {}

  /** Waits for {@code future}; any failure is thrown as a {@link DeltaspanException}. */
  public static <T> T awaitResult(Future<T> future) {
    try {
      return future.get();
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      throw DeltaspanException.from(interruption);
    } catch (ExecutionException | CancellationException failure) {
      throw DeltaspanException.from(failure);
    }
  }

  /** Like {@link #awaitResult}, for a future with no other consumer: an interrupt cancels it. */
  public static <T> T awaitOrCancel(Future<T> future) {
    try {
      return awaitResult(future);
    } finally {
      future.cancel(true);
    }
  }

  /** Returns all results in order. The first failure, or a cancellation, cancels the rest. */
  public static <T> CompletableFuture<List<T>> collectResults(List<CompletableFuture<T>> futures) {
    CompletableFuture<List<T>> results =
        CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
            .thenApply(_ -> futures.stream().map(CompletableFuture::join).toList());
    for (CompletableFuture<T> future : futures) {
      var _ =
          future.handle((_, failure) -> failure != null && results.completeExceptionally(failure));
    }
    var _ = results.whenComplete((_, _) -> futures.forEach(future -> future.cancel(false)));
    return results;
  }

  /** Like {@code thenApply}, except that cancelling the result cancels {@code future}. */
  public static <T, R> CompletableFuture<R> mapResult(
      CompletableFuture<T> future, Function<T, R> function) {
    CompletableFuture<R> result = future.thenApply(function);
    var _ = result.whenComplete((_, _) -> future.cancel(false));
    return result;
  }
}
