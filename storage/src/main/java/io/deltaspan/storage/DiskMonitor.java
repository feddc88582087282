package io.deltaspan.storage;

import io.deltaspan.common.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;

/** Times the writes to one directory, so that a slow or hung disk is noticed. Thread-safe. */
public final class DiskMonitor {
  /** A write to the directory. */
  interface Write {
    void run() throws IOException;
  }

  /**
   * The counters of the disk.
   *
   * @param writeCount the durable writes that have completed
   * @param pendingBytes the size of the writes in progress
   */
  public record Counters(long writeCount, long writtenBytes, long pendingBytes) {}

  private record PendingWrite(long startNanos, long sizeBytes) {}

  /** The time per byte, at 20 MB/s, that is not counted as a delay. */
  public static final long NANOS_PER_BYTE = 50;

  /** Names a file that holds the milliseconds to add to each write; for fault tests. */
  public static final String DELAY_PROPERTY = "deltaspan.diskDelay";

  private static final int TEST_BYTES = 64 << 10;

  private final Path directory;
  private final Set<PendingWrite> pendingWrites =
      Collections.newSetFromMap(new IdentityHashMap<>());
  private long writeCount;
  private long writtenBytes;
  private long maxDelayNanos;
  private long failureCount;
  private volatile Runnable writeHook =
      InjectedDiskDelay.fromFile(System.getProperty(DELAY_PROPERTY));

  DiskMonitor(Path directory) {
    this.directory = directory;
  }

  /** Runs {@code hook} within each write; fault tests block in it. */
  public void setWriteHook(Runnable hook) {
    writeHook = hook;
  }

  /** Applies the injected faults to a write of another component. */
  public void runWriteHook() {
    writeHook.run();
  }

  /** Runs a write that makes {@code sizeBytes} durable, or none. */
  void timeWrite(long sizeBytes, Write write) throws IOException {
    PendingWrite pending = new PendingWrite(System.nanoTime(), sizeBytes);
    synchronized (this) {
      pendingWrites.add(pending);
    }
    boolean succeeded = false;
    try {
      writeHook.run();
      write.run();
      succeeded = true;
    } finally {
      recordEnd(pending, succeeded);
    }
  }

  private synchronized void recordEnd(PendingWrite write, boolean succeeded) {
    pendingWrites.remove(write);
    failureCount += succeeded ? 0 : 1;
    maxDelayNanos = Math.max(maxDelayNanos, succeeded ? measureDelay(write) : Long.MAX_VALUE);
    if (succeeded && write.sizeBytes() > 0) {
      writeCount++;
      writtenBytes += write.sizeBytes();
    }
  }

  /**
   * Creates and deletes a file. Without {@code durable} that costs microseconds and no I/O, and
   * shows only whether the file system accepts writes.
   */
  public void writeTestFile(boolean durable) throws IOException {
    timeWrite(
        durable ? TEST_BYTES : 0,
        () -> {
          if (Files.notExists(directory)) {
            // The next blob write or listing creates it again.
            return;
          }
          Path file = Files.createTempFile(directory, null, DurableFiles.TEMPORARY_SUFFIX);
          try {
            if (durable) {
              Files.write(file, new byte[TEST_BYTES]);
              DurableFiles.syncFile(file);
            }
          } finally {
            Files.deleteIfExists(file);
          }
        });
  }

  /**
   * Returns the longest delay of a write that is pending or has ended since the previous call. That
   * of a failed write is infinite.
   */
  public synchronized long drainMaxDelayNanos() {
    long delayNanos =
        pendingWrites.stream()
            .mapToLong(DiskMonitor::measureDelay)
            .reduce(maxDelayNanos, Math::max);
    maxDelayNanos = 0;
    return delayNanos;
  }

  synchronized long getFailureCount() {
    return failureCount;
  }

  public synchronized boolean hasPendingWrite() {
    return !pendingWrites.isEmpty();
  }

  public synchronized Counters getCounters() {
    return new Counters(
        writeCount, writtenBytes, pendingWrites.stream().mapToLong(PendingWrite::sizeBytes).sum());
  }

  private static long measureDelay(PendingWrite write) {
    return System.nanoTime() - write.startNanos() - NANOS_PER_BYTE * write.sizeBytes();
  }
}
