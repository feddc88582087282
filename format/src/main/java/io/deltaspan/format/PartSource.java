package io.deltaspan.format;

import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Read access to the parts of one immutable artifact, by {@link io.deltaspan.common.PartId}.
 * Thread-safe.
 */
public interface PartSource {
  /**
   * Derives an immutable value from a part's bytes; also the cache key, so keep it constant. {@link
   * #getComposed} with that key fills the same entry from other bytes.
   */
  record Decoder<T>(Function<byte[], T> function, ToLongFunction<T> sizeInBytes)
      implements DerivedKey<T> {}

  /** Identifies, by {@code equals}, a cached value of type T that no single part determines. */
  @SuppressWarnings("UnusedTypeParameter")
  interface DerivedKey<T> {}

  boolean hasLayer(int layer);

  /** Returns whether the readers of this snapshot or index must turn every arc around. */
  default boolean isReversed() {
    return false;
  }

  /** Returns this snapshot or index, with the opposite {@link #isReversed} if {@code reverses}. */
  default PartSource orientArcs(boolean reverses) {
    return reverses ? new ReversedParts(this) : this;
  }

  byte[] readPart(int partId);

  /** Reads {@code length} bytes at {@code offset}, or fewer where the part ends. */
  byte[] readRange(int partId, int offset, int length);

  /** Returns the decoded part, from the node's cache when it is there. */
  <T> T getDecoded(int partId, Decoder<T> decoder);

  /**
   * Returns a value that {@code function} composes from any parts. It is cached by {@code key} and
   * the blob of {@code partId}, so all artifacts that share that blob must compose equal values.
   */
  <T> T getComposed(
      int partId, DerivedKey<T> key, Supplier<T> function, ToLongFunction<T> sizeInBytes);

  /** Returns what {@link #putComposed} has cached for the blob of {@code partId}, or null. */
  <T> @Nullable T findComposed(int partId, DerivedKey<T> key);

  /** Replaces the value of {@code key} for all artifacts that share the blob of {@code partId}. */
  <T> void putComposed(int partId, DerivedKey<T> key, T value, long sizeInBytes);

  /**
   * Returns the value that {@link #putDerived} gave the node's cache, or null if it is not there.
   */
  <T> @Nullable T findDerived(DerivedKey<T> key);

  <T> void putDerived(DerivedKey<T> key, T value, long sizeInBytes);

  /** Returns the cached value, or computes and caches it. */
  default <T> T getDerived(DerivedKey<T> key, Supplier<T> function, ToLongFunction<T> sizeInBytes) {
    T value = findDerived(key);
    if (value == null) {
      value = function.get();
      putDerived(key, value, sizeInBytes.applyAsLong(value));
    }
    return value;
  }
}
