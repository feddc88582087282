package io.deltaspan.testing;

import io.deltaspan.format.PartSource;
import io.deltaspan.format.index.IndexCache;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The parts of one artifact, in memory. */
public final class MemoryArtifact implements PartSource, IndexCache {
  private record CacheKey(int partIndex, Decoder<?> decoder) {}

  private final Map<Integer, byte[]> parts = new ConcurrentHashMap<>();
  private final Map<CacheKey, Object> decodedParts = new ConcurrentHashMap<>();

  private final Map<DerivedKey<?>, Object> derivedValues = new ConcurrentHashMap<>();

  private final Map<Integer, Long> decodedReadCounts = new ConcurrentHashMap<>();

  /** Stores a part, which must be new. */
  public void writePart(int partIndex, byte[] content) {
    if (parts.put(partIndex, content) != null) {
      throw new AssertionError("part " + partIndex + " was written twice");
    }
  }

  /** Keeps only the even parts, so that tests use both built and decoded ones. */
  @Override
  public <T> void putDecoded(int partIndex, Decoder<T> decoder, T value) {
    if (partIndex % 2 == 0) {
      decodedParts.put(new CacheKey(partIndex, decoder), value);
    }
  }

  /** Returns the calls of {@link #getDecoded}, each of which a node may have to decode. */
  public long countDecodedReads(int partIndex) {
    return decodedReadCounts.getOrDefault(partIndex, 0L);
  }

  public int getPartCount() {
    return parts.size();
  }

  @Override
  public byte[] readPart(int partIndex) {
    return Objects.requireNonNull(parts.get(partIndex), "part " + partIndex);
  }

  @Override
  public byte[] readRange(int partIndex, int offset, int length) {
    byte[] content = readPart(partIndex);
    int start = Math.min(offset, content.length);
    return Arrays.copyOfRange(content, start, start + Math.min(length, content.length - start));
  }

  @Override
  @SuppressWarnings("unchecked")
  public <T> T getDecoded(int partIndex, Decoder<T> decoder) {
    decodedReadCounts.merge(partIndex, 1L, Long::sum);
    CacheKey key = new CacheKey(partIndex, decoder);
    if (!decodedParts.containsKey(key)) {
      decodedParts.putIfAbsent(key, decoder.function().apply(readPart(partIndex)));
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
