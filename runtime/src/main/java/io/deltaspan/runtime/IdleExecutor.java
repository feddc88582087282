package io.deltaspan.runtime;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.MemoryPool;
import io.deltaspan.common.SharedThreads;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs optional work, for which no job waits, on the processors that a node's tasks leave unused.
 * The work is divided into short steps. It has threads of its own, so a task starts at once, and
 * shares its processor for at most one step (journal/entry-arcs.md).
 */
public final class IdleExecutor implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(IdleExecutor.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  private record Work(long memoryBytes, BooleanSupplier step) {}

  private final int maxThreadCount;
  private final MemoryPool memory;
  private final IntSupplier spareProcessorCounter;
  private final Queue<Work> queue = new ArrayDeque<>();
  private final Set<Object> pauses = new HashSet<>();
  private int threadCount;
  private int runningStepCount;
  private volatile boolean closed;

  /** {@code spareProcessorCounter} returns how many steps may run now. */
  IdleExecutor(int maxThreadCount, MemoryPool memory, IntSupplier spareProcessorCounter) {
    this.maxThreadCount = maxThreadCount;
    this.memory = memory;
    this.spareProcessorCounter = spareProcessorCounter;
  }

  /**
   * Calls {@code step} until it returns false or throws, with {@code memoryBytes} reserved. Drops
   * the work if they exceed one thread's share of the memory.
   */
  public synchronized void submitWork(long memoryBytes, BooleanSupplier step) {
    queue.add(new Work(memoryBytes, step));
    if (threadCount < maxThreadCount) {
      SharedThreads.POOL.execute(this::runQueue);
      threadCount++;
    }
  }

  /** Starts no step until the result is run. */
  public synchronized Runnable pauseWork() {
    Object pause = new Object();
    pauses.add(pause);
    return () -> endPause(pause);
  }

  private synchronized void endPause(Object pause) {
    pauses.remove(pause);
  }

  private void runQueue() {
    for (Work work = takeWork(); work != null; work = takeWork()) {
      try {
        runSteps(work);
      } catch (DeltaspanException failure) {
        // For example, its snapshot has been deleted.
        LOG.info("idle work has ended early: {}", failure.getMessage());
      } catch (RuntimeException | OutOfMemoryError failure) {
        LOG.warn("idle work has failed, so later jobs may be slower", failure);
      }
    }
  }

  /** Releases the calling thread unless it returns work. */
  private synchronized @Nullable Work takeWork() {
    threadCount -= queue.isEmpty() ? 1 : 0;
    return queue.poll();
  }

  private void runSteps(Work work) {
    for (boolean hasNextStep = true; hasNextStep && !closed; ) {
      MemoryPool.Reservation reservation = tryReserve(work.memoryBytes());
      if (reservation == null) {
        LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        continue;
      }
      try (reservation) {
        // The pool clamps a reservation that it cannot grant.
        hasNextStep =
            work.memoryBytes() <= memory.getLimitBytes() / maxThreadCount
                && work.step().getAsBoolean();
      } finally {
        releaseProcessor();
      }
    }
  }

  /** Reserves a processor and {@code memoryBytes}, or returns null. */
  private synchronized MemoryPool.@Nullable Reservation tryReserve(long memoryBytes) {
    if (runningStepCount >= spareProcessorCounter.getAsInt() || !pauses.isEmpty()) {
      return null;
    }
    try {
      MemoryPool.Reservation reservation = memory.reserveBytes(memoryBytes, Duration.ZERO);
      runningStepCount++;
      return reservation;
    } catch (DeltaspanException _) {
      return null;
    }
  }

  private synchronized void releaseProcessor() {
    runningStepCount--;
  }

  /** Drops the waiting work. Running steps finish. */
  @Override
  public void close() {
    closed = true;
  }
}
