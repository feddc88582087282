package io.deltaspan.testing;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * A priority queue of vertices whose keys are never below the last removed one (Ahuja, Mehlhorn,
 * Orlin and Tarjan, 1990). Bucket b holds the keys whose highest bit that differs from that key is
 * bit b - 1, so all accesses are sequential.
 */
final class RadixHeap {
  /** Each bucket alternates keys and vertices. */
  private final LongArrayList[] buckets = new LongArrayList[Long.SIZE];

  private long lastKey;
  private long entryCount;

  RadixHeap() {
    Arrays.setAll(buckets, _ -> new LongArrayList());
  }

  boolean isEmpty() {
    return entryCount == 0;
  }

  void addVertex(int vertex, long key) {
    if (key < lastKey) {
      throw new IllegalArgumentException("key " + key + " is below the last key " + lastKey);
    }
    appendEntry(key, vertex);
    entryCount++;
  }

  /** Replaces {@code vertices} with all those of the smallest key, which it returns. */
  long removeMinima(IntArrayList vertices) {
    if (buckets[0].isEmpty()) {
      redistributeFirstBucket();
    }
    vertices.clear();
    for (int index = 1; index < buckets[0].size(); index += 2) {
      vertices.add((int) buckets[0].getLong(index));
    }
    buckets[0].clear();
    entryCount -= vertices.size();
    return lastKey;
  }

  private void redistributeFirstBucket() {
    int bucketIndex = 1;
    while (buckets[bucketIndex].isEmpty()) {
      bucketIndex++;
    }
    LongArrayList bucket = buckets[bucketIndex];
    lastKey = Long.MAX_VALUE;
    for (int index = 0; index < bucket.size(); index += 2) {
      lastKey = Math.min(lastKey, bucket.getLong(index));
    }
    for (int index = 0; index < bucket.size(); index += 2) {
      appendEntry(bucket.getLong(index), bucket.getLong(index + 1));
    }
    bucket.clear();
  }

  private void appendEntry(long key, long vertex) {
    LongArrayList bucket = buckets[Long.SIZE - Long.numberOfLeadingZeros(key ^ lastKey)];
    bucket.add(key);
    bucket.add(vertex);
  }
}
