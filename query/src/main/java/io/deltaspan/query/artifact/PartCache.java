package io.deltaspan.query.artifact;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Policy;
import io.deltaspan.common.SingleFlight;
import io.deltaspan.format.PartSource;
import io.deltaspan.storage.BlobId;
import java.util.Comparator;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The node's decoded parts. Values are softly held, so a stage's allocations take precedence. */
public final class PartCache {
  /** The {@code kind} is a decoder or, with {@link #NO_PART}, the key of a derived value. */
  private record Key(long artifactId, int partIndex, Object kind) {}

  private static final int NO_PART = -1;

  /** A value is large if it exceeds the capacity divided by this. */
  private static final int LARGE_VALUE_DIVISOR = 256;

  private record Entry(Object value, int sizeKibibytes, AtomicLong usedAtNanos) {
    static Entry create(Object value, long sizeInBytes) {
      return new Entry(value, 1 + (int) (sizeInBytes >> 10), new AtomicLong(System.nanoTime()));
    }

    Object useValue() {
      usedAtNanos.setOpaque(System.nanoTime());
      return value;
    }
  }

  private final Cache<Key, Entry> entries;
  private final SingleFlight<Key, Entry> loads = new SingleFlight<>();

  /** An evicted value that is still in use is not decoded a second time. */
  private final Cache<Key, Object> reachableValues =
      Caffeine.newBuilder().weakValues().executor(Runnable::run).build();

  public PartCache(long capacityBytes) {
    entries =
        Caffeine.newBuilder()
            .maximumWeight(capacityBytes >> 10)
            .weigher((Key _, Entry entry) -> entry.sizeKibibytes())
            .softValues()
            .executor(Runnable::run)
            .build();
  }

  /** Threads that miss a part at once share one decoding. */
  <T> T getDecoded(BlobId id, PartSource.Decoder<T> decoder, Supplier<byte[]> content) {
    return getValue(
        new Key(id.artifactId(), id.partIndex(), decoder),
        () -> decoder.function().apply(content.get()),
        decoder.sizeInBytes());
  }

  <T> T getComposed(
      BlobId id,
      PartSource.DerivedKey<T> key,
      Supplier<T> function,
      ToLongFunction<T> sizeInBytes) {
    return getValue(new Key(id.artifactId(), id.partIndex(), key), function, sizeInBytes);
  }

  <T> T getDerived(
      long artifactId,
      PartSource.DerivedKey<T> key,
      Supplier<T> function,
      ToLongFunction<T> sizeInBytes) {
    return getValue(new Key(artifactId, NO_PART, key), function, sizeInBytes);
  }

  @SuppressWarnings("unchecked")
  private <T> T getValue(Key key, Supplier<T> function, ToLongFunction<T> sizeInBytes) {
    Supplier<Entry> loader =
        () -> {
          T value = Objects.requireNonNullElseGet((T) reachableValues.getIfPresent(key), function);
          reachableValues.put(key, value);
          return Entry.create(value, sizeInBytes.applyAsLong(value));
        };
    return (T) loads.getOrLoad(entries.asMap(), key, loader).useValue();
  }

  /**
   * Adds a part that was just built, in place of the least recently used entries. The cache's own
   * policy would prefer those, since they have been read and the new part has not.
   */
  public <T> void putDecoded(BlobId id, PartSource.Decoder<T> decoder, T value) {
    replaceOldestEntries(
        new Key(id.artifactId(), id.partIndex(), decoder),
        Entry.create(value, decoder.sizeInBytes().applyAsLong(value)));
  }

  private synchronized void replaceOldestEntries(Key newKey, Entry entry) {
    Policy.Eviction<Key, Entry> eviction = entries.policy().eviction().orElseThrow();
    long excess = eviction.weightedSize().orElse(0) + entry.sizeKibibytes() - eviction.getMaximum();
    if (excess > 0 && entry.sizeKibibytes() <= eviction.getMaximum()) {
      record Use(Key key, long nanos, int sizeKibibytes) {}
      PriorityQueue<Use> uses = new PriorityQueue<>(Comparator.comparingLong(Use::nanos));
      entries
          .asMap()
          .forEach(
              (key, old) -> uses.add(new Use(key, old.usedAtNanos().get(), old.sizeKibibytes())));
      while (excess > 0 && !uses.isEmpty()) {
        Use oldest = uses.remove();
        entries.invalidate(oldest.key());
        excess -= oldest.sizeKibibytes();
      }
    }
    entries.put(newKey, entry);
  }

  <T> @Nullable T findDerived(long artifactId, PartSource.DerivedKey<T> key) {
    return findValue(new Key(artifactId, NO_PART, key));
  }

  /** A large value is added like a built part. The many small ones are left to the policy. */
  <T> void putDerived(long artifactId, PartSource.DerivedKey<T> key, T value, long sizeInBytes) {
    Key newKey = new Key(artifactId, NO_PART, key);
    Entry entry = Entry.create(value, sizeInBytes);
    if (entry.sizeKibibytes()
        > entries.policy().eviction().orElseThrow().getMaximum() / LARGE_VALUE_DIVISOR) {
      entries.invalidate(newKey);
      replaceOldestEntries(newKey, entry);
    } else {
      entries.put(newKey, entry);
    }
  }

  <T> @Nullable T findComposed(BlobId id, PartSource.DerivedKey<T> key) {
    return findValue(new Key(id.artifactId(), id.partIndex(), key));
  }

  <T> void putComposed(BlobId id, PartSource.DerivedKey<T> key, T value, long sizeInBytes) {
    entries.put(new Key(id.artifactId(), id.partIndex(), key), Entry.create(value, sizeInBytes));
  }

  @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
  private <T> @Nullable T findValue(Key key) {
    Entry entry = entries.getIfPresent(key);
    return entry == null ? null : (T) entry.useValue();
  }

  /** Drops the values of deleted artifacts; one whose blobs others share is not deleted yet. */
  public void removeArtifacts(LongPredicate isDeleted) {
    entries.asMap().keySet().removeIf(key -> isDeleted.test(key.artifactId()));
    reachableValues.asMap().keySet().removeIf(key -> isDeleted.test(key.artifactId()));
  }
}
