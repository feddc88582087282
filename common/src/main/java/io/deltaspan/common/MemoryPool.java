package io.deltaspan.common;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** A number of bytes that threads reserve, in order of arrival, before they allocate them. */
public final class MemoryPool {
  private final int capacityKibibytes;
  private final Semaphore freeKibibytes;
  private final String purpose;

  /** {@code purpose} completes "memory for" in a refusal. */
  public MemoryPool(long capacityBytes, String purpose) {
    capacityKibibytes = Math.toIntExact(Math.ceilDiv(capacityBytes, 1024));
    freeKibibytes = new Semaphore(capacityKibibytes, true);
    this.purpose = purpose;
  }

  /** See {@link Reservation#resize}. */
  public Reservation reserveBytes(long sizeBytes, Duration timeout) {
    Reservation reservation = new Reservation();
    reservation.resize(sizeBytes, timeout);
    return reservation;
  }

  /** Memory that one thread holds until it closes the reservation. */
  public final class Reservation implements AutoCloseable {
    private int heldKibibytes;

    private Reservation() {}

    /**
     * Holds {@code sizeBytes}, or the whole pool if that is smaller. Fails with {@code BUSY} if the
     * growth is not available within {@code timeout}.
     */
    public void resize(long sizeBytes, Duration timeout) {
      int kibibytes = Math.clamp(Math.ceilDiv(sizeBytes, 1024), 0, capacityKibibytes);
      if (kibibytes <= heldKibibytes) {
        freeKibibytes.release(heldKibibytes - kibibytes);
      } else {
        acquirePermits(
            freeKibibytes,
            kibibytes - heldKibibytes,
            timeout,
            "other requests use all of this node's memory for " + purpose);
      }
      heldKibibytes = kibibytes;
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
        throw new DeltaspanException(ErrorCode.BUSY, reason + "; retry later");
      }
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      throw DeltaspanException.from(interruption);
    }
  }
}
