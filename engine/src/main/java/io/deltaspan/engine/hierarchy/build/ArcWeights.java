package io.deltaspan.engine.hierarchy.build;

import static io.deltaspan.format.DistanceLayout.WORD_BITS;

import io.deltaspan.format.DistanceLayout;
import it.unimi.dsi.fastutil.longs.LongArrays;

/**
 * Represents each weight of a contraction as one long, whatever its {@link DistanceLayout}. A
 * weight of one word is itself. One of several words is a <em>handle</em>: the leading bits of the
 * nearest double, then the index of its words in a pool. Most tests need only the leading bits. In
 * both cases exactly the weight zero is 0.
 */
final class ArcWeights {
  /** A lower bound saturates here, so that the sum of two is less than a saturated upper bound. */
  static final long MAX_LOWER_BOUND = 1L << 60;

  /** The last bit of a double in {@link #getSignificand}. */
  private static final long ULP = MAX_LOWER_BOUND >> WORD_BITS;

  private static final int INDEX_BITS = 28;
  private static final long INDEX_MASK = (1L << INDEX_BITS) - 1;
  private static final int MAX_INITIAL_COUNT = 1 << 22;
  private static final long MAX_DOUBLE_BITS = Double.doubleToRawLongBits(Double.MAX_VALUE);

  final DistanceLayout arithmetic;
  final boolean pooled;
  private final int wordCount;

  /** The first distance is zero. */
  private long[] pool;

  private int pooledCount;

  /** The pool starts with {@code inputs}, and has room for {@code expectedCount} weights in all. */
  ArcWeights(DistanceLayout arithmetic, long[] inputs, long expectedCount) {
    this.arithmetic = arithmetic;
    pooled = arithmetic.getWordCount() > 1;
    wordCount = arithmetic.getWordCount();
    pooledCount = 1 + inputs.length / wordCount;
    int capacity = (int) Math.max(pooledCount, Math.min(1 + expectedCount, MAX_INITIAL_COUNT));
    pool = new long[pooled ? Math.multiplyExact(wordCount, capacity) : 0];
    if (pooled) {
      System.arraycopy(inputs, 0, pool, wordCount, inputs.length);
      reservePoolEntry();
    }
  }

  /** Returns the weight at {@code index} of the constructor's {@code inputs}. */
  long encodeInput(long[] inputs, int index) {
    return pooled ? createHandle(index + 1) : inputs[index];
  }

  private void reservePoolEntry() {
    if (pooledCount > INDEX_MASK) {
      throw new IllegalStateException("a cell has more than " + INDEX_MASK + " exact weights");
    }
    if (pool.length < (pooledCount + 1L) * wordCount) {
      pool = LongArrays.grow(pool, Math.multiplyExact(pooledCount + 1, wordCount));
    }
  }

  private long createHandle(int index) {
    long bits = Math.min(arithmetic.roundDistance(pool, index), MAX_DOUBLE_BITS);
    return bits == 0 ? 0 : (bits & ~INDEX_MASK) | index;
  }

  /** Stores the first {@code count} weights as the distances from {@code firstIndex}. */
  void decodeWeights(long[] weights, int count, long[] distances, int firstIndex) {
    if (!pooled) {
      System.arraycopy(weights, 0, distances, firstIndex, count);
      return;
    }
    for (int index = 0; index < count; index++) {
      arithmetic.copyDistance(pool, getIndex(weights[index]), distances, firstIndex + index);
    }
  }

  long addWeights(long left, long right) {
    if (!pooled) {
      return arithmetic.add(left, right);
    }
    reservePoolEntry();
    arithmetic.addDistances(pool, getIndex(left), pool, getIndex(right), pool, pooledCount);
    return createHandle(pooledCount++);
  }

  /** Stores in {@code output}, which may be {@code distances}, a distance plus {@code weight}. */
  void extendDistance(long[] distances, int index, long weight, long[] output) {
    if (pooled) {
      arithmetic.addDistances(distances, index, pool, getIndex(weight), output, 0);
    } else {
      output[0] = arithmetic.add(distances[index], weight);
    }
  }

  long selectMinimum(long left, long right) {
    if (!pooled || (left ^ right) > INDEX_MASK) {
      return Math.min(left, right);
    }
    return arithmetic.compareDistances(pool, getIndex(left), pool, getIndex(right)) <= 0
        ? left
        : right;
  }

  /** Returns about the binary logarithm of a positive weight. */
  int countBits(long weight) {
    return pooled
        ? Math.getExponent(Double.longBitsToDouble(weight)) + 1
        : Long.SIZE - Long.numberOfLeadingZeros(weight);
  }

  /** Returns a lower bound, at most {@link #MAX_LOWER_BOUND}, on a handle in units of 2^shift. */
  static long scaleDown(long handle, int shift) {
    int excess = countExcessBits(handle, shift);
    return excess < 0
        ? MAX_LOWER_BOUND
        : Math.min(
            MAX_LOWER_BOUND, Math.max(0, getSignificand(handle) - ULP) >>> Math.min(excess, 63));
  }

  /**
   * Returns an upper bound on a handle in units of 2^shift, or four times the largest lower one.
   */
  static long scaleUp(long handle, int shift) {
    int excess = countExcessBits(handle, shift);
    // The leading bits of a sum saturate at the largest double.
    return excess < 0 || (handle | INDEX_MASK) == MAX_DOUBLE_BITS
        ? 4 * MAX_LOWER_BOUND
        : ((getSignificand(handle) + (ULP << INDEX_BITS)) >>> Math.min(excess, 63)) + 1
            & -handle >> 63;
  }

  /** The leading bits of a handle, with the implicit one at bit 60. */
  private static long getSignificand(long handle) {
    long exponentBits = (long) Math.max(0, (int) (handle >>> WORD_BITS) - 1) << WORD_BITS;
    return ((handle & ~INDEX_MASK) - exponentBits) * ULP;
  }

  private static int countExcessBits(long handle, int shift) {
    return 60 + Double.MAX_EXPONENT + shift - Math.max(1, (int) (handle >>> WORD_BITS));
  }

  /** Reads the words of some handles, so that their cache misses overlap. */
  long prefetchWords(long[] handles, int count) {
    long sum = 0;
    for (int index = 0; pooled && index < count; index++) {
      sum += pool[getIndex(handles[index]) * wordCount];
    }
    return sum;
  }

  private static int getIndex(long handle) {
    return (int) (handle & INDEX_MASK);
  }
}
