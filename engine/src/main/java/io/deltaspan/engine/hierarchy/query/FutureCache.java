package io.deltaspan.engine.hierarchy.query;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** Starts one computation per key. A computation may use the cache for other keys. */
final class FutureCache<K, V> {
  private final Map<K, CompletableFuture<V>> futures = new ConcurrentHashMap<>();
  private volatile boolean closed;

  CompletableFuture<V> getFuture(K key, Function<K, CompletableFuture<V>> computation) {
    if (closed) {
      return CompletableFuture.failedFuture(
          new DeltaspanException(ErrorCode.UNAVAILABLE, "the stage has ended"));
    }
    CompletableFuture<K> trigger = new CompletableFuture<>();
    CompletableFuture<V> future =
        futures.computeIfAbsent(key, _ -> trigger.thenCompose(computation));
    // The computation starts outside the map's lock.
    trigger.complete(key);
    return future;
  }

  void removeFuture(K key) {
    futures.remove(key);
  }

  /** Drops all values, and starts no further computation. */
  void close() {
    closed = true;
    futures.clear();
  }

  static <T> CompletableFuture<List<T>> collectResults(List<CompletableFuture<T>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> futures.stream().map(CompletableFuture::join).toList());
  }
}
