package io.deltaspan.server.http;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;
import java.lang.ref.SoftReference;
import java.util.List;

/**
 * Detects an exhausted heap, whichever thread has filled it. The JVM clears all soft references
 * before it throws an {@link OutOfMemoryError}. That may only evict the node's caches, so the heap
 * counts as exhausted if it is still nearly full after that collection. Thread-safe.
 */
final class HeapMonitor {
  private static final double MAX_LIVE_FRACTION = 0.9;

  private final List<MemoryPoolMXBean> pools =
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(pool -> pool.getType() == MemoryType.HEAP)
          .toList();
  private SoftReference<Object> sentinel = new SoftReference<>(new Object());
  private long exhaustionCount;

  /** Returns a number that has grown if the heap was exhausted since the previous call. */
  synchronized long countExhaustions() {
    if (sentinel.get() == null) {
      if (measureLiveBytes() > MAX_LIVE_FRACTION * Runtime.getRuntime().maxMemory()) {
        exhaustionCount++;
      }
      sentinel = new SoftReference<>(new Object());
    }
    return exhaustionCount;
  }

  private long measureLiveBytes() {
    long liveBytes = 0;
    for (MemoryPoolMXBean pool : pools) {
      MemoryUsage usage = pool.getCollectionUsage();
      liveBytes += usage == null ? 0 : usage.getUsed();
    }
    return liveBytes;
  }
}
