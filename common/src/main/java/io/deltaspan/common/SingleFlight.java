package io.deltaspan.common;

import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * Loads a missing value of a cache once, however many threads miss it. Unlike {@code
 * computeIfAbsent} it holds no lock meanwhile, so a loader may be slow and may load other keys.
 */
public final class SingleFlight<K, V> {
  private final Map<K, CompletableFuture<Optional<V>>> loads = new ConcurrentHashMap<>();

  /** If a loader fails, only its own thread gets the failure, and a waiting thread loads next. */
  public V getOrLoad(Map<K, V> cache, K key, Supplier<? extends V> loader) {
    V value = cache.get(key);
    while (value == null) {
      CompletableFuture<Optional<V>> load = new CompletableFuture<>();
      CompletableFuture<Optional<V>> running = loads.putIfAbsent(key, load);
      if (running != null) {
        value = Futures.awaitResult(running).orElse(null);
        continue;
      }
      try {
        value = cache.get(key);
        if (value == null) {
          value = loader.get();
          cache.put(key, value);
        }
      } finally {
        loads.remove(key);
        load.complete(Optional.ofNullable(value));
      }
    }
    return value;
  }
}
