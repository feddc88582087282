package io.deltaspan.query.result;

import com.github.benmanes.caffeine.cache.Caffeine;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.SingleFlight;
import io.deltaspan.control.model.JobKind;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobState;
import io.deltaspan.control.protocol.Signal;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory of a node's decoded jobs, whose source lists take up to megabytes each. Readers
 * share a value, and pin it for as long as they use it. A large value is decoded only if it fits
 * beside the pinned ones, or if no other job has a large pinned one. Thread-safe.
 *
 * <p>A reader pins only the type of value that it reads, so it holds no memory while it waits for
 * memory. Otherwise the readers of different jobs could deadlock.
 */
public final class DecodedJobCache {
  /** Reads and decodes a value. It is called again after a wait for memory. */
  public interface Loader<T> {
    /** Must pass the value's size to {@code reserveBytes} before it decodes the value. */
    T loadValue(LongConsumer reserveBytes);
  }

  /** Keeps a job's value of one type counted until it is closed. */
  public interface Pin extends AutoCloseable {
    @Override
    void close();
  }

  /** A value replaces that of the same job and type with another {@code variant}. */
  public record Key<T>(String jobId, Class<T> type, List<?> variant) {
    private Slot toSlot() {
      return new Slot(jobId, type);
    }
  }

  /** The unit of pins and reservations. */
  private record Slot(String jobId, Class<?> type) {}

  /** How long a client's request waits for the readers of other jobs. */
  public static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

  /** A smaller value never waits; the limit on concurrent requests bounds such values. */
  static final long MIN_LARGE_BYTES = 512 << 10;

  private static final Duration YIELD_TIMEOUT = Duration.ofSeconds(1);
  private static final long MIN_CAPACITY_BYTES = 16 << 20;
  private static final int BUDGET_DIVISOR = 16;
  private static final int MAX_VALUE_COUNT = 128;

  /** The objects of one source's name and totals, without the name's characters. */
  private static final long BYTES_PER_SOURCE = 200;

  /** Ends a loader, so that it holds neither details nor permits while it waits for memory. */
  private static final class LoadDeferredException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final long capacityBytes;
  private final Map<Key<?>, Object> values =
      Caffeine.newBuilder().softValues().executor(Runnable::run).<Key<?>, Object>build().asMap();
  private final SingleFlight<Key<?>, Object> loads = new SingleFlight<>();
  private final Signal changes = new Signal();

  // Guarded by this.
  private final Map<Slot, Long> reservedBytes = new LinkedHashMap<>(16, 0.75f, true);
  private final Map<Slot, Long> deferredBytes = new HashMap<>();
  private final Map<Slot, Integer> pinCounts = new HashMap<>();
  private final Deque<String> waitingJobIds = new ArrayDeque<>();

  /** {@code memoryBytes} is the node's budget. */
  public DecodedJobCache(long memoryBytes) {
    capacityBytes = Math.max(MIN_CAPACITY_BYTES, memoryBytes / BUDGET_DIVISOR);
  }

  /** Returns the memory of {@code job} and of its decoded sources. */
  public static long estimateBytes(JobRecord job) {
    boolean hasSources = job.status().kind() == JobKind.SSSP && job.state() == JobState.COMPLETE;
    return job.details().countBytes()
        + (hasSources
            ? job.request().spec().countJsonBytes()
                + BYTES_PER_SOURCE * SsspSpec.Search.decode(job).sourceAddresses().length
            : 0);
  }

  /**
   * Pins the job's value of {@code type} for a new request. It first yields to a reader that waits
   * for that value's memory, which overlapping requests would otherwise never release.
   */
  public Pin pinJobInTurn(String jobId, Class<?> type) {
    Slot slot = new Slot(jobId, type);
    var _ = changes.waitUntil(() -> !blocksOtherJob(slot), YIELD_TIMEOUT);
    return pinJob(jobId, type);
  }

  private synchronized boolean blocksOtherJob(Slot slot) {
    return !isNext(slot.jobId()) && reservedBytes.getOrDefault(slot, 0L) >= MIN_LARGE_BYTES;
  }

  private boolean isNext(String jobId) {
    return waitingJobIds.isEmpty() || waitingJobIds.getFirst().equals(jobId);
  }

  /** Does not block. */
  public synchronized Pin pinJob(String jobId, Class<?> type) {
    Slot slot = new Slot(jobId, type);
    Pin pin = () -> unpinJob(slot);
    pinCounts.merge(slot, 1, Integer::sum);
    return pin;
  }

  private synchronized void unpinJob(Slot slot) {
    if (pinCounts.computeIfPresent(slot, (_, count) -> count == 1 ? null : count - 1) == null) {
      deferredBytes.remove(slot);
      changes.notifyChange();
    }
  }

  /** Returns the cached or loaded value; fails with {@code BUSY} without memory for it in time. */
  public <T> T getOrLoad(Key<T> key, Duration timeout, Loader<T> loader) {
    try (Pin _ = pinJob(key.jobId(), key.type())) {
      while (true) {
        awaitDeferredBytes(key, timeout);
        try {
          return key.type().cast(loads.getOrLoad(values, key, () -> runLoader(key, loader)));
        } catch (LoadDeferredException _) {
          // The next iteration waits for the memory, or finds another thread's value.
        }
      }
    }
  }

  private <T> T runLoader(Key<T> key, Loader<T> loader) {
    if (!reserveDeferredBytes(key)) {
      throw new LoadDeferredException();
    }
    values.keySet().removeIf(other -> !other.equals(key) && other.toSlot().equals(key.toSlot()));
    return loader.loadValue(sizeBytes -> reserveOrDefer(key, sizeBytes));
  }

  private synchronized void reserveOrDefer(Key<?> key, long sizeBytes) {
    deferredBytes.put(key.toSlot(), sizeBytes);
    if (!reserveDeferredBytes(key) || values.containsKey(key)) {
      throw new LoadDeferredException();
    }
  }

  private void awaitDeferredBytes(Key<?> key, Duration timeout) {
    synchronized (this) {
      if (reserveDeferredBytes(key)) {
        return;
      }
      waitingJobIds.add(key.jobId());
    }
    try {
      if (!changes.waitUntil(() -> reserveDeferredBytes(key), timeout)) {
        throw new DeltaspanException(
            ErrorCode.BUSY,
            "reads of other jobs use all of this node's memory for lists of sources; retry later");
      }
    } finally {
      synchronized (this) {
        waitingJobIds.remove(key.jobId());
      }
      changes.notifyChange();
    }
  }

  /** Returns false if the value's size is known and there is no memory for it. */
  private synchronized boolean reserveDeferredBytes(Key<?> key) {
    // The lookup also marks the value as recently used.
    boolean isReserved = reservedBytes.get(key.toSlot()) != null;
    Long sizeBytes = deferredBytes.get(key.toSlot());
    if (sizeBytes != null && !isReserved) {
      if (sizeBytes >= MIN_LARGE_BYTES && !hasRoom(key.jobId(), sizeBytes)) {
        return false;
      }
      reservedBytes.put(key.toSlot(), sizeBytes);
      evictValues();
    }
    deferredBytes.remove(key.toSlot());
    return true;
  }

  private boolean hasRoom(String jobId, long sizeBytes) {
    long pinnedBytes = 0;
    boolean hasOtherJob = false;
    for (Map.Entry<Slot, Long> entry : reservedBytes.entrySet()) {
      if (entry.getValue() >= MIN_LARGE_BYTES && pinCounts.containsKey(entry.getKey())) {
        pinnedBytes += entry.getValue();
        hasOtherJob |= !entry.getKey().jobId().equals(jobId);
      }
    }
    return isNext(jobId) && (!hasOtherJob || pinnedBytes + sizeBytes <= capacityBytes);
  }

  /** Evicts the least recently used unpinned values, until the others fit. */
  private void evictValues() {
    long totalBytes = reservedBytes.values().stream().mapToLong(Long::longValue).sum();
    for (var entries = reservedBytes.entrySet().iterator();
        entries.hasNext()
            && (totalBytes > capacityBytes || reservedBytes.size() > MAX_VALUE_COUNT); ) {
      Map.Entry<Slot, Long> entry = entries.next();
      if (!pinCounts.containsKey(entry.getKey())) {
        totalBytes -= entry.getValue();
        values.keySet().removeIf(key -> key.toSlot().equals(entry.getKey()));
        entries.remove();
      }
    }
  }

  <T> @Nullable T findValue(Key<T> key) {
    return key.type().cast(values.get(key));
  }

  <T> List<T> listValues(Class<T> type) {
    return values.values().stream().filter(type::isInstance).map(type::cast).toList();
  }

  /** The value's memory stays reserved for its successor. */
  void invalidateValue(Key<?> key) {
    values.remove(key);
  }
}
