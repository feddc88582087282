package io.deltaspan.common;

import java.io.File;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Measures the file system of a directory without hanging when that does: after a timeout or an
 * error, the previous sample stands. Thread-safe.
 */
public final class DiskSpace {
  /**
   * The space that this process may use.
   *
   * @param freeInodeCount {@link Long#MAX_VALUE} if the file system states no limit
   */
  public record Sample(long freeBytes, long totalBytes, long freeInodeCount) {}

  /** Java has no call for inodes. The offsets are those of {@code struct statvfs} on Linux. */
  private static final @Nullable MethodHandle STATVFS =
      "Linux".equals(System.getProperty("os.name"))
          ? DurableFiles.linkFunction(
              "statvfs",
              FunctionDescriptor.of(ValueLayout.JAVA_INT, ValueLayout.ADDRESS, ValueLayout.ADDRESS))
          : null;

  private static final int STATVFS_LONG_COUNT = 32;
  private static final int F_FILES_OFFSET = 40;
  private static final int F_FAVAIL_OFFSET = 56;

  private final File directory;
  private final Duration timeout;
  private volatile Sample latest = new Sample(0, 0, 0);
  private volatile boolean measuring;
  private volatile long deadlineNanos;
  private CompletableFuture<Boolean> attempt = CompletableFuture.completedFuture(true);

  /** Takes the first sample, without a timeout. */
  public DiskSpace(Path directory, Duration timeout) {
    this.directory = directory.toFile();
    this.timeout = timeout;
    updateSample();
  }

  public Sample measureSpace() {
    try {
      // Unlike completeOnTimeout, this starts no thread for the timer.
      startAttempt().get(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } catch (ExecutionException | TimeoutException _) {
      // The previous sample stands.
    }
    return latest;
  }

  /** An attempt that hangs is not repeated, and delays callers only until its timeout. */
  private synchronized CompletableFuture<Boolean> startAttempt() {
    if (!measuring) {
      measuring = true;
      try {
        deadlineNanos = System.nanoTime() + timeout.toNanos();
        attempt = CompletableFuture.supplyAsync(this::updateSample, SharedThreads.POOL);
      } catch (OutOfMemoryError _) {
        measuring = false;
      }
    }
    return attempt;
  }

  private boolean updateSample() {
    try {
      // Both sizes are 0 after an error, which does not mean that the disk is full.
      long totalBytes = directory.getTotalSpace();
      long freeBytes = directory.getUsableSpace();
      boolean isValid = totalBytes > 0 && (freeBytes > 0 || directory.getTotalSpace() > 0);
      if (isValid) {
        latest = new Sample(freeBytes, totalBytes, countFreeInodes());
      }
      return isValid;
    } finally {
      measuring = false;
    }
  }

  private long countFreeInodes() {
    if (STATVFS == null) {
      return Long.MAX_VALUE;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment fields = arena.allocate(ValueLayout.JAVA_LONG, STATVFS_LONG_COUNT);
      int status = (int) STATVFS.invokeExact(arena.allocateFrom(directory.getPath()), fields);
      long freeCount = fields.get(ValueLayout.JAVA_LONG, F_FAVAIL_OFFSET);
      return status != 0 || fields.get(ValueLayout.JAVA_LONG, F_FILES_OFFSET) == 0 || freeCount < 0
          ? Long.MAX_VALUE
          : freeCount;
    } catch (Throwable failure) {
      throw DeltaspanException.from(failure);
    }
  }
}
