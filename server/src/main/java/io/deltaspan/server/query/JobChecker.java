package io.deltaspan.server.query;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Asks the leader whether a result that this node knows still exists, while that result is read.
 * Results never change, so reads go on without a leader that does not answer.
 */
final class JobChecker {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private final Consumer<String> check;
  private final IntSupplier timeoutScale;

  /** While the leader does not answer, the one check that tests it; no read waits for that. */
  private volatile @Nullable CompletableFuture<Void> probe;

  /** {@code check} throws unless the job has a result, and {@code UNAVAILABLE} without a leader. */
  JobChecker(Consumer<String> check, IntSupplier timeoutScale) {
    this.check = check;
    this.timeoutScale = timeoutScale;
  }

  /** A failed check takes precedence over whatever {@code reader} returns or throws. */
  <T> T runChecked(String jobId, Supplier<T> reader) {
    CompletableFuture<Void> previous = probe;
    if (previous != null && !previous.isDone()) {
      return reader.get();
    }
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos() * timeoutScale.getAsInt();
    CompletableFuture<Void> running =
        CompletableFuture.runAsync(() -> check.accept(jobId), Thread::startVirtualThread);
    if (previous != null
        && previous.isCompletedExceptionally()
        && isUnavailable(previous.exceptionNow())) {
      probe = running;
      return reader.get();
    }
    probe = null;
    try {
      return reader.get();
    } finally {
      awaitCheck(running, deadlineNanos);
    }
  }

  private void awaitCheck(CompletableFuture<Void> running, long deadlineNanos) {
    try {
      running.get(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    } catch (TimeoutException _) {
      probe = running;
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      throw DeltaspanException.from(interruption);
    } catch (ExecutionException failure) {
      if (!isUnavailable(failure)) {
        throw DeltaspanException.from(failure);
      }
      probe = running;
    }
  }

  private static boolean isUnavailable(Throwable failure) {
    return DeltaspanException.from(failure).getCode() == ErrorCode.UNAVAILABLE;
  }
}
