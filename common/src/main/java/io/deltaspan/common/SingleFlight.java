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

  /** If a loader fails, only its own thread gets the failure, and the waiting ones load at once. */
  public V getOrLoad(Map<K, V> cache, K key, Supplier<? extends V> loader) {
    V value = cache.get(key);
    if (value != null) {
      return value;
    }
    CompletableFuture<Optional<V>> load = new CompletableFuture<>();
    CompletableFuture<Optional<V>> running = loads.putIfAbsent(key, load);
    try {
      value = running == null ? cache.get(key) : Futures.awaitResult(running).orElse(null);
      if (value == null) {
        value = loader.get();
        cache.put(key, value);
      }
      return value;
    } finally {
      loads.remove(key, load);
      load.complete(Optional.ofNullable(value));
    }
  }
}
