package io.deltaspan.query.routes;

import java.lang.ref.SoftReference;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A cache of soft references that evicts the least recently used. Caffeine would keep the often
 * used values of finished routes, and refuse those of the next ones. Thread-safe.
 */
final class RecentValues<K, V> {
  /** The key, the entry and the headers of a value's arrays. */
  static final int ENTRY_BYTES = 512;

  private record Entry<V>(SoftReference<V> value, long sizeBytes) {}

  private final long capacityBytes;
  private final LinkedHashMap<K, Entry<V>> entries = new LinkedHashMap<>(16, 0.75f, true);
  private long totalBytes;

  RecentValues(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  synchronized @Nullable V findValue(K key) {
    Entry<V> entry = entries.get(key);
    return entry == null ? null : entry.value().get();
  }

  synchronized void putValue(K key, V value, long sizeBytes) {
    Entry<V> entry = new Entry<>(new SoftReference<>(value), ENTRY_BYTES + sizeBytes);
    Entry<V> replaced = entries.put(key, entry);
    totalBytes += entry.sizeBytes() - (replaced == null ? 0 : replaced.sizeBytes());
    while (totalBytes > capacityBytes) {
      totalBytes -= entries.pollFirstEntry().getValue().sizeBytes();
    }
  }
}
