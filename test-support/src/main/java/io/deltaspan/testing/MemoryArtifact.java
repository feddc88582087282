package io.deltaspan.testing;

import io.deltaspan.common.PartId;
import io.deltaspan.format.PartSink;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.index.IndexCache;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The parts of one artifact, in memory. */
public final class MemoryArtifact implements PartSource, PartSink, IndexCache {
  private record CacheKey(int partId, Object kind) {}

  private final Map<Integer, byte[]> parts = new ConcurrentHashMap<>();
  private final Map<CacheKey, Object> decodedParts = new ConcurrentHashMap<>();

  private final Map<DerivedKey<?>, Object> derivedValues = new ConcurrentHashMap<>();

  private final Map<Integer, Long> decodedReadCounts = new ConcurrentHashMap<>();
  private final Map<Integer, Long> readBytes = new ConcurrentHashMap<>();

  /** Stores a part, which must be new. */
  @Override
  public void writePart(int partId, byte[] content) {
    if (parts.put(partId, content) != null) {
      throw new AssertionError("part " + partId + " was written twice");
    }
  }

  /** Keeps only the even parts, so that tests use both built and decoded ones. */
  @Override
  public <T> void putDecoded(int partId, Decoder<T> decoder, T value) {
    if (partId % 2 == 0) {
      decodedParts.put(new CacheKey(partId, decoder), value);
    }
  }

  /** Returns the calls of {@link #getDecoded}, each of which a node may have to decode. */
  public long countDecodedReads(int partId) {
    return decodedReadCounts.getOrDefault(partId, 0L);
  }

  public Set<Integer> listPartIds() {
    return Set.copyOf(parts.keySet());
  }

  /** Returns the bytes that were read of each part since the last call. */
  public Map<Integer, Long> takeReadBytes() {
    Map<Integer, Long> taken = Map.copyOf(readBytes);
    readBytes.clear();
    return taken;
  }

  public int getPartCount() {
    return parts.size();
  }

  /** Shares each part of {@code base} that this artifact has not written. */
  public MemoryArtifact inheritParts(MemoryArtifact base) {
    base.parts.forEach(parts::putIfAbsent);
    return this;
  }

  @Override
  public boolean hasLayer(int layer) {
    return parts.keySet().stream().anyMatch(partId -> PartId.getLayer(partId) == layer);
  }

  @Override
  public byte[] readPart(int partId) {
    return readRange(partId, 0, Integer.MAX_VALUE);
  }

  @Override
  public byte[] readRange(int partId, int offset, int length) {
    byte[] content = Objects.requireNonNull(parts.get(partId), "part " + partId);
    int start = Math.min(offset, content.length);
    int readLength = Math.min(length, content.length - start);
    readBytes.merge(partId, (long) readLength, Long::sum);
    return readLength == content.length
        ? content
        : Arrays.copyOfRange(content, start, start + readLength);
  }

  @Override
  public <T> T getDecoded(int partId, Decoder<T> decoder) {
    return getCached(
        new CacheKey(partId, decoder), () -> decoder.function().apply(readPart(partId)));
  }

  @Override
  public <T> T getComposed(
      int partId, DerivedKey<T> key, Supplier<T> function, ToLongFunction<T> sizeInBytes) {
    return getCached(new CacheKey(partId, key), function);
  }

  @Override
  @SuppressWarnings("unchecked")
  public <T> @Nullable T findComposed(int partId, DerivedKey<T> key) {
    return (T) decodedParts.get(new CacheKey(partId, key));
  }

  @Override
  public <T> void putComposed(int partId, DerivedKey<T> key, T value, long sizeInBytes) {
    decodedParts.put(new CacheKey(partId, key), value);
  }

  @SuppressWarnings("unchecked")
  private <T> T getCached(CacheKey key, Supplier<T> function) {
    decodedReadCounts.merge(key.partId(), 1L, Long::sum);
    if (!decodedParts.containsKey(key)) {
      decodedParts.putIfAbsent(key, function.get());
    }
    return (T) decodedParts.get(key);
  }

  @Override
  @SuppressWarnings("unchecked")
  public <T> @Nullable T findDerived(DerivedKey<T> key) {
    return (T) derivedValues.get(key);
  }

  @Override
  public <T> void putDerived(DerivedKey<T> key, T value, long sizeInBytes) {
    derivedValues.put(key, value);
  }
}
