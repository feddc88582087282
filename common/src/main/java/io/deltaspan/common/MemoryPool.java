package io.deltaspan.common;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;

/**
 * A number of bytes that threads reserve, in order of arrival, before they allocate them. A
 * collective stage withdraws its share from the pool for as long as it runs.
 */
public final class MemoryPool {
  /** This part of the capacity remains for reservations, whatever the stages have withdrawn. */
  private static final int GUARANTEED_DIVISOR = 10;

  private final long capacityBytes;
  private final String purpose;
  private final ReentrantLock lock = new ReentrantLock();
  private final Condition changed = lock.newCondition();
  private final Deque<Reservation> waiting = new ArrayDeque<>();
  private long reservedBytes;
  private volatile long withdrawnBytes;

  /** {@code purpose} completes "memory for" in a refusal. */
  public MemoryPool(long capacityBytes, String purpose) {
    this.capacityBytes = capacityBytes;
    this.purpose = purpose;
  }

  /** Returns what all reservations together may hold now. */
  public long getLimitBytes() {
    return Math.max(capacityBytes / GUARANTEED_DIVISOR, capacityBytes - withdrawnBytes);
  }

  /** See {@link Reservation#resize}. */
  public Reservation reserveBytes(long sizeBytes, Duration timeout) {
    Reservation reservation = new Reservation();
    reservation.resize(sizeBytes, timeout);
    return reservation;
  }

  /**
   * Lowers the limit by {@code sizeBytes} until the result is run, and waits up to {@code timeout}
   * for the reservations to fall below it.
   */
  public Runnable withdrawBytes(long sizeBytes, Duration timeout) {
    lock.lock();
    try {
      addWithdrawnBytes(sizeBytes);
      long remainingNanos = timeout.toNanos();
      while (reservedBytes > getLimitBytes() && remainingNanos > 0) {
        remainingNanos = changed.awaitNanos(remainingNanos);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } finally {
      lock.unlock();
    }
    return () -> addWithdrawnBytes(-sizeBytes);
  }

  @SuppressWarnings("NonAtomicVolatileUpdate")
  private void addWithdrawnBytes(long sizeBytes) {
    lock.lock();
    try {
      withdrawnBytes += sizeBytes;
      changed.signalAll();
    } finally {
      lock.unlock();
    }
  }

  /** Memory that one thread holds until it closes the reservation. */
  public final class Reservation implements AutoCloseable {
    private long heldBytes;

    private Reservation() {}

    /**
     * Holds {@code sizeBytes}, or the whole limit if that is smaller. Fails with {@code BUSY} if
     * the growth is not available within {@code timeout}.
     */
    public void resize(long sizeBytes, Duration timeout) {
      lock.lock();
      try {
        long newBytes = sizeBytes <= heldBytes ? sizeBytes : awaitGrowth(sizeBytes, timeout);
        reservedBytes += newBytes - heldBytes;
        heldBytes = newBytes;
      } finally {
        changed.signalAll();
        lock.unlock();
      }
    }

    private long awaitGrowth(long sizeBytes, Duration timeout) {
      waiting.add(this);
      try {
        for (long remainingNanos = timeout.toNanos(); ; ) {
          long newBytes = Math.min(sizeBytes, getLimitBytes());
          if (waiting.peek() == this && reservedBytes - heldBytes + newBytes <= getLimitBytes()) {
            return newBytes;
          }
          if (remainingNanos <= 0) {
            throw createBusy("other requests use all of this node's memory for " + purpose);
          }
          remainingNanos = changed.awaitNanos(remainingNanos);
        }
      } catch (InterruptedException interruption) {
        Thread.currentThread().interrupt();
        throw DeltaspanException.from(interruption);
      } finally {
        waiting.remove(this);
      }
    }

    @Override
    public void close() {
      resize(0, Duration.ZERO);
    }
  }

  /** Fails with {@code BUSY} and {@code reason} unless the permits are free within the timeout. */
  public static void acquirePermits(Semaphore permits, int count, Duration timeout, String reason) {
    try {
      if (!permits.tryAcquire(count, timeout.toNanos(), TimeUnit.NANOSECONDS)) {
        throw createBusy(reason);
      }
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      throw DeltaspanException.from(interruption);
    }
  }

  private static DeltaspanException createBusy(String reason) {
    return new DeltaspanException(ErrorCode.BUSY, reason + "; retry later");
  }
}
