package io.deltaspan.engine.deltastepping.rows;

import static jdk.incubator.vector.IntVector.broadcast;
import static jdk.incubator.vector.IntVector.fromArray;
import static jdk.incubator.vector.VectorOperators.LT;
import static jdk.incubator.vector.VectorOperators.MIN;

import io.deltaspan.format.DistanceLayout;
import java.util.Arrays;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorSpecies;

/** Rows of non-negative 32-bit lanes. */
final class IntRowStore extends RowStore {
  private static final VectorSpecies<Integer> SPECIES = VectorSpecies.of(int.class, SHAPE);
  private static final int LENGTH = SPECIES.length();
  private static final int SATURATION = Integer.MAX_VALUE - 1;

  private final int[] values;

  IntRowStore(DistanceLayout layout, int rowCount, int laneCount) {
    super(layout, rowCount, laneCount, Integer.SIZE, SATURATION);
    values = new int[countElements()];
    Arrays.fill(values, 0, findIndex(rowCount), SATURATION + 1);
  }

  @Override
  long getElement(int index) {
    return values[index];
  }

  @Override
  void setElement(int index, long value) {
    values[index] = (int) value;
  }

  @Override
  long findVectorMinimum(int row, long lanes) {
    int minimum = Integer.MAX_VALUE;
    for (long rest = findVectorStarts(lanes, LENGTH); rest != 0; rest &= rest - 1) {
      int lane = Long.numberOfTrailingZeros(rest);
      IntVector keys = fromArray(SPECIES, values, findIndex(row) + lane);
      IntVector selected =
          keys.blend(Integer.MAX_VALUE, VectorMask.fromLong(SPECIES, ~lanes >>> lane));
      minimum = Math.min(minimum, selected.reduceLanes(MIN));
    }
    return minimum;
  }

  @Override
  long selectExactVectors(int row, long lanes) {
    long selected = 0;
    for (int lane = 0; lane < wordStride; lane += LENGTH) {
      selected |=
          fromArray(SPECIES, values, findIndex(row) + lane).compare(LT, SATURATION).toLong()
              << lane;
    }
    return selected & lanes;
  }

  @Override
  void relaxVectors(int row, long lanes, RowArcs arcs, RowMarks marks) {
    int[] rows = values;
    int tailIndex = findIndex(row);
    long vectorStarts = findVectorStarts(lanes, LENGTH);
    for (int arc = arcs.starts[row], end = arcs.starts[row + 1]; arc < end; arc++) {
      int target = arcs.getTarget(arc);
      int headIndex = findIndex(target);
      int weight = arcs.getNarrowWeight(arc);
      long improved = 0;
      for (long rest = vectorStarts; rest != 0; rest &= rest - 1) {
        int lane = Long.numberOfTrailingZeros(rest);
        IntVector tail = fromArray(SPECIES, rows, tailIndex + lane);
        IntVector head = fromArray(SPECIES, rows, headIndex + lane);
        IntVector sum = broadcast(SPECIES, SATURATION).sub(tail).max(0).min(weight).add(tail);
        head.min(sum).intoArray(rows, headIndex + lane);
        improved |= sum.compare(LT, head).toLong() << lane;
      }
      marks.markLanes(target, improved);
    }
  }
}
