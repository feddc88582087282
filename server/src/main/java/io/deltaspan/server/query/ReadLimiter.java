package io.deltaspan.server.query;

import io.deltaspan.common.MemoryPool;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/**
 * Bounds the threads and memory that reads take on one node. Point queries and exports have their
 * own threads, so that a query never queues behind an export.
 */
public final class ReadLimiter {
  private static final Duration MEMORY_TIMEOUT = Duration.ofSeconds(10);

  /** Encoders never wait for a client, so this only ends the wait for a hung one. */
  private static final Duration ENCODER_TIMEOUT = Duration.ofMinutes(10);

  private final Semaphore queryThreads;
  private final Semaphore exportThreads;
  private final MemoryPool buffers;
  private final MemoryPool encoders;
  private final long bufferBytes;
  private final Duration memoryTimeout;

  /** Responses on their way to clients may take {@code bufferBytes}. */
  public ReadLimiter(int threadCount, long bufferBytes) {
    this(threadCount, bufferBytes, MEMORY_TIMEOUT);
  }

  ReadLimiter(int threadCount, long bufferBytes, Duration memoryTimeout) {
    queryThreads = new Semaphore(threadCount, true);
    exportThreads = new Semaphore(threadCount, true);
    buffers = new MemoryPool(bufferBytes, "exports");
    encoders = new MemoryPool(bufferBytes * 4 / 3, "encoding exports");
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

  /** An encoder holds its piece of {@code pieceBytes} in a growing buffer, and then copies it. */
  <T> T runExport(long pieceBytes, Supplier<T> computation) {
    return runWithPermit(
        exportThreads,
        () -> {
          try (MemoryPool.Reservation _ =
              encoders.reserveBytes(pieceBytes * 5 / 2, ENCODER_TIMEOUT)) {
            return computation.get();
          }
        });
  }

  /** Waits for {@code sizeBytes}, at most one request's share; fails with {@code BUSY}. */
  MemoryPool.Reservation reserveMemory(long sizeBytes) {
    return buffers.reserveBytes(Math.min(sizeBytes, getRequestBytes()), memoryTimeout);
  }

  static <T> T runWithPermit(Semaphore threads, Supplier<T> computation) {
    threads.acquireUninterruptibly();
    try {
      return computation.get();
    } finally {
      threads.release();
    }
  }
}
