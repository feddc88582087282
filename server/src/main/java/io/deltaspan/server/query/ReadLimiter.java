package io.deltaspan.server.query;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Bounds the threads and memory that reads take on one node. Point queries and exports have their
 * own threads, so that a query never queues behind an export.
 */
public final class ReadLimiter {
  private static final Duration MEMORY_TIMEOUT = Duration.ofSeconds(10);

  /** Memory that is held until it is closed. */
  interface Reservation extends AutoCloseable {
    @Override
    void close();
  }

  private final Semaphore queryThreads;
  private final Semaphore exportThreads;
  private final Semaphore freeKibibytes;
  private final long bufferBytes;
  private final Duration memoryTimeout;

  /** Responses on their way to clients may take {@code bufferBytes}. */
  public ReadLimiter(int threadCount, long bufferBytes) {
    this(threadCount, bufferBytes, MEMORY_TIMEOUT);
  }

  ReadLimiter(int threadCount, long bufferBytes, Duration memoryTimeout) {
    queryThreads = new Semaphore(threadCount, true);
    exportThreads = new Semaphore(threadCount, true);
    freeKibibytes = new Semaphore(toKibibytes(bufferBytes), true);
    this.bufferBytes = bufferBytes;
    this.memoryTimeout = memoryTimeout;
  }

  /** Returns the memory that one request should take at most, so that it leaves room for others. */
  long getRequestBytes() {
    return bufferBytes / 4;
  }

  <T> T runQuery(Supplier<T> computation) {
    return runWithPermit(queryThreads, computation);
  }

  <T> T runExport(Supplier<T> computation) {
    return runWithPermit(exportThreads, computation);
  }

  /** Waits for {@code sizeBytes}, at most one request's share; fails with {@code BUSY}. */
  Reservation reserveMemory(long sizeBytes) {
    int kibibytes = toKibibytes(Math.min(sizeBytes, getRequestBytes()));
    try {
      if (!freeKibibytes.tryAcquire(kibibytes, memoryTimeout.toMillis(), TimeUnit.MILLISECONDS)) {
        throw new DeltaspanException(
            ErrorCode.BUSY, "other exports use all of this node's buffers; retry later");
      }
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      throw DeltaspanException.from(interruption);
    }
    return () -> freeKibibytes.release(kibibytes);
  }

  private static <T> T runWithPermit(Semaphore threads, Supplier<T> computation) {
    threads.acquireUninterruptibly();
    try {
      return computation.get();
    } finally {
      threads.release();
    }
  }

  private static int toKibibytes(long sizeBytes) {
    return Math.toIntExact(Math.ceilDiv(sizeBytes, 1024));
  }
}
