package io.deltaspan.filestore;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * The platform threads that access one store. Each location gets at most {@code
 * maxLocationThreadCount} of them, so one that hangs leaves threads for the others.
 */
final class FileThreads {
  /** How long a caller waits, and the code of its failure after that. */
  record Timeout(Duration duration, ErrorCode code) {
    DeltaspanException createError(String location) {
      return new DeltaspanException(
          code, "%s did not respond within %d s".formatted(location, duration.toSeconds()));
    }
  }

  /** The threads of one location, and the number of calls that run or wait for one. */
  private record Share(Semaphore permits, int callCount) {}

  /** That many locations must hang before the pool is exhausted. */
  private static final int SHARE_COUNT = 16;

  private final int maxLocationThreadCount;
  private final Executor threads;
  private final Map<String, Share> sharesByLocation = new ConcurrentHashMap<>();

  FileThreads(int maxLocationThreadCount) {
    this.maxLocationThreadCount = maxLocationThreadCount;
    threads =
        new ThreadPoolExecutor(
            0,
            SHARE_COUNT * maxLocationThreadCount,
            1,
            TimeUnit.SECONDS,
            new SynchronousQueue<>(),
            Thread.ofPlatform().name("files").daemon().factory());
  }

  /** Runs {@code call}. One that has started continues after a timeout or an interrupt. */
  <T> T runCall(String location, Timeout timeout, Callable<T> call) throws IOException {
    long deadlineNanos = System.nanoTime() + timeout.duration().toNanos();
    FutureTask<T> task = new FutureTask<>(call);
    try {
      startTask(location, timeout.duration(), task);
      return task.get(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    } catch (ExecutionException failure) {
      throw ParallelCalls.unwrapFailure(failure);
    } catch (InterruptedException _) {
      throw ParallelCalls.describeInterrupt();
    } catch (RejectedExecutionException _) {
      throw new DeltaspanException(
          ErrorCode.UNAVAILABLE, "cannot access " + location + ": all file threads are in use");
    } catch (TimeoutException _) {
      throw timeout.createError(location);
    }
  }

  private void startTask(String location, Duration timeout, Runnable task)
      throws InterruptedException, TimeoutException {
    Semaphore permits = enterShare(location);
    boolean hasPermit = false;
    boolean hasStarted = false;
    try {
      hasPermit = permits.tryAcquire(timeout.toNanos(), TimeUnit.NANOSECONDS);
      if (!hasPermit) {
        throw new TimeoutException();
      }
      threads.execute(
          () -> {
            task.run();
            permits.release();
            leaveShare(location);
          });
      hasStarted = true;
    } finally {
      if (!hasStarted) {
        permits.release(hasPermit ? 1 : 0);
        leaveShare(location);
      }
    }
  }

  private Semaphore enterShare(String location) {
    return sharesByLocation
        .merge(
            location,
            new Share(new Semaphore(maxLocationThreadCount, true), 1),
            (share, _) -> new Share(share.permits(), share.callCount() + 1))
        .permits();
  }

  private void leaveShare(String location) {
    sharesByLocation.computeIfPresent(
        location,
        (_, share) ->
            share.callCount() == 1 ? null : new Share(share.permits(), share.callCount() - 1));
  }
}
