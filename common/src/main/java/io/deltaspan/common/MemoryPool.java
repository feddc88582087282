package io.deltaspan.common;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;

/**
 * A number of bytes that threads reserve, in order of arrival, before they allocate them. A
 * collective stage withdraws its share from the pool for as long as it runs.
 *
 * <p>Holders never wait for each other: of two that need more than is free, the older waits, ahead
 * of all that hold nothing, and the younger is refused at once.
 */
public final class MemoryPool {
  /** What a reservation does if the stages leave less than its size. */
  public enum Kind {
    /** It takes what they leave, so that a job's tasks go on beside any stage. */
    CLAMPED,
    /** It fails at once; {@link MemoryPool#awaitRoom} waits for the stages. */
    EXACT,
    /**
     * It waits, and lets others pass. Data on its way to clients takes a quarter of what the stages
     * leave, and the rest is for the tasks that it waits for.
     */
    RESPONSE
  }

  /**
   * A stage's share, until it is closed.
   *
   * @param usableBytes less than the share if earlier responses hold some of it
   */
  public record StageReservation(long usableBytes, Runnable release) implements AutoCloseable {
    @Override
    public void close() {
      release.run();
    }
  }

  private static final int RESPONSE_DIVISOR = 4;

  /** How long a stage waits for the exact reservations that hold its share. */
  private static final Duration EXACT_RELEASE_TIMEOUT = Duration.ofSeconds(30);

  /** This part of the capacity remains for reservations, whatever the stages have withdrawn. */
  public static final int GUARANTEED_DIVISOR = 10;

  private final long capacityBytes;
  private final String purpose;
  private final ReentrantLock lock = new ReentrantLock();
  private final Condition changed = lock.newCondition();
  private final Deque<Reservation> waiting = new ArrayDeque<>();
  private long reservedBytes;
  private long exactBytes;
  private long reservationCount;
  private volatile long responseBytes;
  private volatile long stageBytes;
  private volatile int reclaimingCount;

  /** {@code purpose} completes "memory for" in a refusal. */
  public MemoryPool(long capacityBytes, String purpose) {
    this.capacityBytes = capacityBytes;
    this.purpose = purpose;
  }

  /** Returns what all reservations but responses may hold together now. */
  public long getLimitBytes() {
    return Math.max(capacityBytes / GUARANTEED_DIVISOR, getUnclaimedBytes() - responseBytes);
  }

  private long getUnclaimedBytes() {
    return Math.max(capacityBytes / GUARANTEED_DIVISOR, capacityBytes - stageBytes);
  }

  public boolean hasStageReservations() {
    return stageBytes > 0;
  }

  /** See {@link Reservation#resize}. */
  public Reservation reserveBytes(long sizeBytes, Duration timeout) {
    return reserveBytes(Kind.CLAMPED, sizeBytes, timeout);
  }

  public Reservation reserveBytes(Kind kind, long sizeBytes, Duration timeout) {
    Reservation reservation = new Reservation(kind);
    reservation.resize(sizeBytes, timeout);
    return reservation;
  }

  /** Waits until the stages leave room for an exact reservation; fails with {@code BUSY}. */
  public void awaitRoom(long sizeBytes, Duration timeout) throws InterruptedException {
    lock.lock();
    try {
      for (long remainingNanos = timeout.toNanos(); !hasRoom(sizeBytes); ) {
        if (remainingNanos <= 0) {
          throw createStageRefusal();
        }
        remainingNanos = changed.awaitNanos(remainingNanos);
      }
    } finally {
      lock.unlock();
    }
  }

  private boolean hasRoom(long sizeBytes) {
    return !hasStageReservations() || sizeBytes <= getUnclaimedBytes() - responseBytes;
  }

  private DeltaspanException createStageRefusal() {
    return createBusy("a running job holds this node's memory for " + purpose);
  }

  /**
   * Lowers the limit by {@code sizeBytes}, and waits for the reservations to fall below it: up to
   * {@code timeout}, or longer while some are exact.
   */
  public StageReservation reserveForStage(long sizeBytes, Duration timeout) {
    return reserveForStage(sizeBytes, timeout, Duration.ZERO);
  }

  /**
   * First reclaims the responses that hold a part of the share, for up to {@code reclaimTimeout}.
   */
  public StageReservation reserveForStage(
      long sizeBytes, Duration timeout, Duration reclaimTimeout) {
    lock.lock();
    try {
      addStageBytes(sizeBytes);
      try {
        reclaimResponses(reclaimTimeout);
        long startNanos = System.nanoTime();
        while (reservedBytes > getLimitBytes()) {
          Duration limit = exactBytes > 0 ? EXACT_RELEASE_TIMEOUT : timeout;
          if (changed.awaitNanos(limit.toNanos() - (System.nanoTime() - startNanos)) <= 0) {
            break;
          }
        }
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
      }
      long heldBytes =
          Math.clamp(responseBytes - getUnclaimedBytes(), 0, sizeBytes / RESPONSE_DIVISOR);
      return new StageReservation(sizeBytes - heldBytes, () -> addStageBytes(-sizeBytes));
    } finally {
      lock.unlock();
    }
  }

  @SuppressWarnings("NonAtomicVolatileUpdate")
  private void reclaimResponses(Duration timeout) throws InterruptedException {
    for (long nanos = timeout.toNanos(); nanos > 0 && responseBytes > getUnclaimedBytes(); ) {
      reclaimingCount++;
      try {
        nanos = changed.awaitNanos(nanos);
      } finally {
        reclaimingCount--;
      }
    }
  }

  /** Returns whether a stage waits for the reads to give up their responses' memory. */
  public boolean isReclaimingResponses() {
    return reclaimingCount > 0;
  }

  @SuppressWarnings("NonAtomicVolatileUpdate")
  private void addStageBytes(long sizeBytes) {
    lock.lock();
    try {
      stageBytes += sizeBytes;
      changed.signalAll();
    } finally {
      lock.unlock();
    }
  }

  /** Memory that one thread holds until it closes the reservation. */
  public final class Reservation implements AutoCloseable {
    private final Kind kind;
    private long heldBytes;
    private long requestedBytes;

    /** The order in which the holders got their first bytes. */
    private long sequenceNumber;

    private Reservation(Kind kind) {
      this.kind = kind;
    }

    /**
     * Holds {@code sizeBytes}, or the most that its kind can get if that is smaller. Fails with
     * {@code BUSY} if the growth is not available within {@code timeout}.
     */
    public void resize(long sizeBytes, Duration timeout) {
      lock.lock();
      try {
        long newBytes = sizeBytes <= heldBytes ? sizeBytes : awaitGrowth(sizeBytes, timeout);
        setHeldBytes(newBytes);
      } finally {
        changed.signalAll();
        lock.unlock();
      }
    }

    @SuppressWarnings("NonAtomicVolatileUpdate")
    private void setHeldBytes(long newBytes) {
      long growthBytes = newBytes - heldBytes;
      responseBytes += isResponse() ? growthBytes : 0;
      reservedBytes += isResponse() ? 0 : growthBytes;
      exactBytes += kind == Kind.EXACT ? growthBytes : 0;
      sequenceNumber = heldBytes == 0 ? reservationCount++ : sequenceNumber;
      heldBytes = newBytes;
    }

    /**
     * Holds at least {@code sizeBytes} if they are free, and otherwise returns false. Any thread
     * may call it; it fails while the reservation is empty, or while it or an older holder waits.
     */
    public boolean tryGrowing(long sizeBytes) {
      lock.lock();
      try {
        if (sizeBytes > heldBytes && heldBytes > 0 && !waiting.contains(this) && !hasOlderRival()) {
          requestedBytes = sizeBytes;
          if (fitsBesideStages() && fitsBesideOthers()) {
            setHeldBytes(Math.max(heldBytes, getTargetBytes()));
          }
        }
        return sizeBytes <= heldBytes;
      } finally {
        lock.unlock();
      }
    }

    /**
     * Like {@link #resize} to {@code sizeBytes} more. Returns the growth, which is 0 at the limit.
     */
    public long addBytes(long sizeBytes, Duration timeout) {
      long previousBytes = heldBytes;
      resize(previousBytes + sizeBytes, timeout);
      return heldBytes - previousBytes;
    }

    private long awaitGrowth(long sizeBytes, Duration timeout) {
      requestedBytes = sizeBytes;
      waiting.add(this);
      if (heldBytes > 0) {
        // A younger holder that waits must give way.
        changed.signalAll();
      }
      try {
        for (long remainingNanos = timeout.toNanos(); ; ) {
          if (isNext() && fitsBesideOthers()) {
            return getTargetBytes();
          }
          if (!fitsBesideStages() && (kind == Kind.EXACT || remainingNanos <= 0)) {
            throw createStageRefusal();
          }
          if (remainingNanos <= 0 || (heldBytes > 0 && hasOlderRival())) {
            throw createBusy(
                "other requests use all of this node's memory for %s, of which this one needs %d MiB"
                    .formatted(purpose, Math.ceilDiv(getTargetBytes(), 1 << 20)));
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

    private boolean isResponse() {
      return kind == Kind.RESPONSE;
    }

    private long getTargetBytes() {
      return Math.min(
          requestedBytes, isResponse() ? capacityBytes / RESPONSE_DIVISOR : getLimitBytes());
    }

    /** Returns the waiting reservations that take from the same memory, in order of arrival. */
    private Stream<Reservation> streamRivals() {
      return waiting.stream().filter(other -> other.isResponse() == isResponse());
    }

    private boolean hasOlderRival() {
      return streamRivals()
          .anyMatch(
              other ->
                  other.heldBytes > 0
                      && other.sequenceNumber < sequenceNumber
                      && other.fitsBesideStages());
    }

    private boolean isNext() {
      if (heldBytes > 0) {
        return fitsBesideStages() && !hasOlderRival();
      }
      List<Reservation> rivals = streamRivals().filter(Reservation::fitsBesideStages).toList();
      return rivals.indexOf(this) == 0 && rivals.stream().allMatch(other -> other.heldBytes == 0);
    }

    private boolean fitsBesideStages() {
      return switch (kind) {
        case CLAMPED -> true;
        case EXACT -> hasRoom(requestedBytes);
        case RESPONSE -> getTargetBytes() <= getUnclaimedBytes();
      };
    }

    private boolean fitsBesideOthers() {
      long otherBytes = (isResponse() ? responseBytes : reservedBytes) - heldBytes;
      long limitBytes = isResponse() ? getUnclaimedBytes() / RESPONSE_DIVISOR : getLimitBytes();
      return otherBytes == 0 || otherBytes + getTargetBytes() <= limitBytes;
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
