package io.deltaspan.engine.deltastepping.single;

import static io.deltaspan.format.WeightFormat.OVERFLOW;

import io.deltaspan.format.DistanceLayout;
import org.jspecify.annotations.Nullable;

/**
 * The distance from which one worker measures the priorities of one search, at first zero. Behind a
 * huge weight all exact sums round to the same double, but their differences from it do not.
 */
final class PriorityOrigin {
  private final DistanceLayout arithmetic;
  private final long[] difference;
  private long @Nullable [] origin;

  PriorityOrigin(DistanceLayout arithmetic) {
    this.arithmetic = arithmetic;
    difference = new long[arithmetic.getWordCount()];
  }

  /** Invalidates all earlier priorities. A null {@code distance} stands for zero. */
  void setDistance(long @Nullable [] distance) {
    origin = distance;
  }

  /** Like {@link DistanceLayout#getPriority}, for the excess of the distance over the origin. */
  long getPriority(long[] distances, int index) {
    return origin == null
        ? arithmetic.getPriority(distances, index)
        : computeRelativePriority(distances, index * difference.length, origin);
  }

  private long computeRelativePriority(long[] distances, int offset, long[] subtrahend) {
    if (distances[offset] >= OVERFLOW) {
      return distances[offset];
    }
    long borrow = 0;
    for (int word = difference.length - 1; word > 0; word--) {
      long value = distances[offset + word] - subtrahend[word] - borrow;
      difference[word] = value & DistanceLayout.WORD_MASK;
      borrow = value >>> (Long.SIZE - 1);
    }
    difference[0] = distances[offset] - subtrahend[0] - borrow;
    return difference[0] < 0 ? 0 : arithmetic.getPriority(difference, 0);
  }
}
