package io.deltaspan.ingest.partition;

import io.deltaspan.common.Hashing;
import io.deltaspan.common.RadixSort;

/**
 * The endpoints of a chunk of edges, with frequent ones combined by a direct-mapped cache. So a
 * hub's owner gets a few requests per chunk, not one per edge.
 */
final class EndpointKeys {
  private static final int CACHE_BITS = 12;

  private final long[] keys;
  private final int[] multiplicities;
  private final int[] keyOfSource;
  private final int[] keyOfTarget;
  private int keyCount;

  EndpointKeys(long[] sources, long[] targets) {
    keys = new long[2 * sources.length];
    multiplicities = new int[keys.length];
    int[] cache = new int[1 << CACHE_BITS];
    keyOfSource = addKeys(sources, cache);
    keyOfTarget = addKeys(targets, cache);
  }

  /** Returns an array of which the first {@link #getKeyCount} elements are the keys. */
  long[] getKeys() {
    return keys;
  }

  int getKeyCount() {
    return keyCount;
  }

  int getMultiplicity(int keyIndex) {
    return multiplicities[keyIndex];
  }

  /** Returns the element of {@code valueOfKey} for each edge's source. */
  long[] mapSources(long[] valueOfKey) {
    return RadixSort.permute(valueOfKey, keyOfSource);
  }

  long[] mapTargets(long[] valueOfKey) {
    return RadixSort.permute(valueOfKey, keyOfTarget);
  }

  private int[] addKeys(long[] endpoints, int[] cache) {
    int[] keyIndexes = new int[endpoints.length];
    for (int edge = 0; edge < endpoints.length; edge++) {
      long key = endpoints[edge];
      int slot = (int) (Hashing.mixBits(key) >>> -CACHE_BITS);
      int keyIndex = cache[slot];
      if (keyIndex >= keyCount || keys[keyIndex] != key) {
        keyIndex = keyCount++;
        keys[keyIndex] = key;
        cache[slot] = keyIndex;
      }
      multiplicities[keyIndex]++;
      keyIndexes[edge] = keyIndex;
    }
    return keyIndexes;
  }
}
