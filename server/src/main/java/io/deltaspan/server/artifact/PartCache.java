package io.deltaspan.server.artifact;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.deltaspan.engine.PartSource;
import io.deltaspan.storage.BlobId;
import java.util.function.Supplier;

/** The node's decoded parts. Values are softly held, so a step's allocations take precedence. */
public final class PartCache {
  private record Key(long artifactId, int partIndex, PartSource.Decoder<?> decoder) {}

  private record Entry(Object value, int sizeKibibytes) {}

  private final Cache<Key, Entry> entries;

  public PartCache(long capacityBytes) {
    entries =
        Caffeine.newBuilder()
            .maximumWeight(capacityBytes >> 10)
            .weigher((Key _, Entry entry) -> entry.sizeKibibytes())
            .softValues()
            .executor(Runnable::run)
            .build();
  }

  /** Decodes outside any lock: a part that two threads miss at once is decoded twice. */
  @SuppressWarnings("unchecked")
  <T> T getDecoded(BlobId id, PartSource.Decoder<T> decoder, Supplier<byte[]> content) {
    Key key = new Key(id.artifactId(), id.partIndex(), decoder);
    Entry entry = entries.getIfPresent(key);
    if (entry != null) {
      return (T) entry.value();
    }
    T value = decoder.function().apply(content.get());
    entries.put(key, new Entry(value, 1 + (int) (decoder.sizeInBytes().applyAsLong(value) >> 10)));
    return value;
  }
}
