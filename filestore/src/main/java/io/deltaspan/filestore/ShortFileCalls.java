package io.deltaspan.filestore;

import io.deltaspan.common.ErrorCode;
import io.deltaspan.filestore.FileThreads.Timeout;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Makes calls that a healthy file system answers promptly on {@link FileThreads}. While a call is
 * overdue, further ones for its location fail at once, so a caller's retries occupy nothing.
 */
public final class ShortFileCalls {
  private record RunningCall(String location, long startNanos, Thread thread) {}

  private final FileThreads threads = new FileThreads(PooledFileStore.MAX_LOCATION_THREAD_COUNT);
  private final Set<RunningCall> runningCalls = ConcurrentHashMap.newKeySet();
  private final Timeout timeout;

  public ShortFileCalls(Duration timeout) {
    this.timeout = new Timeout(timeout, ErrorCode.UNAVAILABLE);
  }

  /**
   * Runs {@code call}, or fails with {@code UNAVAILABLE}. It may then continue, so it must not
   * write to the caller's buffers.
   */
  public <T> T runCall(String location, Callable<T> call) throws IOException {
    long overdueNanos = System.nanoTime() - timeout.duration().toNanos();
    for (RunningCall other : runningCalls) {
      if (other.startNanos() - overdueNanos <= 0 && other.location().equals(location)) {
        throw timeout.createError(location);
      }
    }
    long startNanos = System.nanoTime();
    return threads.runCall(
        location,
        timeout,
        () -> {
          RunningCall running = new RunningCall(location, startNanos, Thread.currentThread());
          runningCalls.add(running);
          try {
            return call.call();
          } finally {
            runningCalls.remove(running);
          }
        });
  }
}
