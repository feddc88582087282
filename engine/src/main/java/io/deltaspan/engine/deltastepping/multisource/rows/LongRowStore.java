package io.deltaspan.engine.deltastepping.multisource.rows;

import static io.deltaspan.engine.VectorSupport.SHAPE;
import static io.deltaspan.format.WeightFormat.OVERFLOW;
import static io.deltaspan.format.WeightFormat.UNREACHABLE;
import static jdk.incubator.vector.LongVector.broadcast;
import static jdk.incubator.vector.LongVector.fromArray;
import static jdk.incubator.vector.VectorOperators.LT;
import static jdk.incubator.vector.VectorOperators.MIN;

import io.deltaspan.format.DistanceLayout;
import java.util.Arrays;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorSpecies;

/** Rows of 64-bit lanes. With several words, a row has the first word of all lanes, and so on. */
sealed class LongRowStore extends RowStore permits PairRowStore {
  static final VectorSpecies<Long> SPECIES = VectorSpecies.of(long.class, SHAPE);
  static final int LENGTH = SPECIES.length();

  final long[] values;

  LongRowStore(DistanceLayout layout, int rowCount, int laneCount) {
    super(layout, rowCount, laneCount, Long.SIZE, OVERFLOW);
    values = new long[countElements()];
    for (int row = 0; row < rowCount; row++) {
      Arrays.fill(values, findIndex(row), findIndex(row) + wordStride, UNREACHABLE);
    }
  }

  @Override
  final long getElement(int index) {
    return values[index];
  }

  @Override
  final void setElement(int index, long value) {
    values[index] = value;
  }

  @Override
  final long findVectorMinimum(int row, long lanes) {
    long minimum = UNREACHABLE;
    for (long rest = findVectorStarts(lanes, LENGTH); rest != 0; rest &= rest - 1) {
      int lane = Long.numberOfTrailingZeros(rest);
      LongVector keys = fromArray(SPECIES, values, findIndex(row) + lane);
      LongVector selected = keys.blend(UNREACHABLE, VectorMask.fromLong(SPECIES, ~lanes >>> lane));
      minimum = Math.min(minimum, selected.reduceLanes(MIN));
    }
    return minimum;
  }

  @Override
  void relaxVectors(int row, long lanes, RowArcs arcs, RowMarks marks) {
    for (long rest = findVectorStarts(lanes, 2 * LENGTH); rest != 0; rest &= rest - 1) {
      relaxPair(row, Long.numberOfTrailingZeros(rest), arcs, marks);
    }
  }

  /** Relaxes two vectors from {@code lane} on. Most arcs improve neither, and store nothing. */
  private void relaxPair(int row, int lane, RowArcs arcs, RowMarks marks) {
    long[] rows = values;
    int[] pairs = arcs.arcs;
    int first = firstIndex + lane;
    // If a row is one vector, second is 0 and both halves of the loop relax the same lanes.
    int second = Math.min(LENGTH, rowStride - LENGTH);
    int stride = rowStride;
    LongVector tail0 = fromArray(SPECIES, rows, first + row * stride);
    LongVector tail1 = fromArray(SPECIES, rows, first + row * stride + second);
    LongVector headroom0 = computeHeadroom(tail0);
    LongVector headroom1 = computeHeadroom(tail1);
    for (int arc = arcs.starts[row], end = arcs.starts[row + 1]; arc < end; arc++) {
      int index = first + pairs[2 * arc] * stride;
      LongVector weight = broadcast(SPECIES, arcs.getWeightWord(arc, 0));
      LongVector sum0 = weight.min(headroom0).add(tail0);
      LongVector sum1 = weight.min(headroom1).add(tail1);
      LongVector head0 = fromArray(SPECIES, rows, index);
      LongVector head1 = fromArray(SPECIES, rows, index + second);
      long improved = sum0.compare(LT, head0).toLong() | sum1.compare(LT, head1).toLong() << second;
      if (improved != 0) {
        head0.min(sum0).intoArray(rows, index);
        head1.min(sum1).intoArray(rows, index + second);
        marks.markLanes(pairs[2 * arc], improved << lane);
      }
    }
  }

  /** Returns what can be added to each lane before it saturates; 0 for an unreachable one. */
  static LongVector computeHeadroom(LongVector distances) {
    return broadcast(SPECIES, OVERFLOW).sub(distances).max(0L);
  }
}
