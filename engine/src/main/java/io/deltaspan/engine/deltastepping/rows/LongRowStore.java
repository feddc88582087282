package io.deltaspan.engine.deltastepping.rows;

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
    long[] rows = values;
    int tailIndex = findIndex(row);
    long vectorStarts = findVectorStarts(lanes, LENGTH);
    for (int arc = arcs.starts[row], end = arcs.starts[row + 1]; arc < end; arc++) {
      int target = arcs.getTarget(arc);
      int headIndex = findIndex(target);
      long weight = arcs.getWeightWord(arc, 0);
      long improved = 0;
      for (long rest = vectorStarts; rest != 0; rest &= rest - 1) {
        int lane = Long.numberOfTrailingZeros(rest);
        LongVector tail = fromArray(SPECIES, rows, tailIndex + lane);
        LongVector head = fromArray(SPECIES, rows, headIndex + lane);
        LongVector sum = broadcast(SPECIES, OVERFLOW).sub(tail).max(0L).min(weight).add(tail);
        head.min(sum).intoArray(rows, headIndex + lane);
        improved |= sum.compare(LT, head).toLong() << lane;
      }
      marks.markLanes(target, improved);
    }
  }
}
