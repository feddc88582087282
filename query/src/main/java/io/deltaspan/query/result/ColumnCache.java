package io.deltaspan.query.result;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.deltaspan.common.SingleFlight;
import java.time.Duration;
import java.util.function.Supplier;

/**
 * The columns of single sources that this node has read lately. It is apart from the cache of
 * parts, so that many reads cannot evict the index that the next job needs.
 */
public final class ColumnCache {
  /** {@code subject} identifies a value within the batch {@code artifactId}. */
  record Key(long artifactId, Object subject) {}

  record Entry<T>(T value, long sizeBytes) {}

  private static final Duration RETENTION = Duration.ofSeconds(30);

  private final Cache<Key, Entry<?>> entries;
  private final SingleFlight<Key, Entry<?>> loads = new SingleFlight<>();

  public ColumnCache(long capacityBytes) {
    entries =
        Caffeine.newBuilder()
            .maximumWeight(capacityBytes >> 10)
            .weigher((Key _, Entry<?> entry) -> 1 + (int) (entry.sizeBytes() >> 10))
            .expireAfterAccess(RETENTION)
            .softValues()
            .executor(Runnable::run)
            .build();
  }

  @SuppressWarnings("unchecked")
  <T> T getValue(Key key, Supplier<Entry<T>> loader) {
    return (T) loads.getOrLoad(entries.asMap(), key, loader).value();
  }

  boolean containsKey(Key key) {
    return entries.asMap().containsKey(key);
  }
}
