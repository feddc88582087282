package io.deltaspan.engine.deltastepping.rows;

import static jdk.incubator.vector.ShortVector.broadcast;
import static jdk.incubator.vector.ShortVector.fromArray;
import static jdk.incubator.vector.VectorOperators.MIN;
import static jdk.incubator.vector.VectorOperators.SUSUB;
import static jdk.incubator.vector.VectorOperators.ULT;
import static jdk.incubator.vector.VectorOperators.UMIN;
import static jdk.incubator.vector.VectorOperators.XOR;

import io.deltaspan.format.DistanceLayout;
import java.util.Arrays;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorSpecies;

/** Rows of unsigned 16-bit lanes. */
final class ShortRowStore extends RowStore {
  private static final VectorSpecies<Short> SPECIES = VectorSpecies.of(short.class, SHAPE);
  private static final int LENGTH = SPECIES.length();
  private static final int SATURATION = 0xfffe;

  private final short[] values;

  ShortRowStore(DistanceLayout layout, int rowCount, int laneCount) {
    super(layout, rowCount, laneCount, Short.SIZE, SATURATION);
    values = new short[countElements()];
    Arrays.fill(values, 0, findIndex(rowCount), (short) (SATURATION + 1));
  }

  @Override
  long getElement(int index) {
    return Short.toUnsignedLong(values[index]);
  }

  @Override
  void setElement(int index, long value) {
    values[index] = (short) value;
  }

  /** Flips the sign bits, because only the signed minimum of a vector is an instruction. */
  @Override
  long findVectorMinimum(int row, long lanes) {
    int minimum = Short.MAX_VALUE;
    for (long rest = findVectorStarts(lanes, LENGTH); rest != 0; rest &= rest - 1) {
      int lane = Long.numberOfTrailingZeros(rest);
      ShortVector keys =
          fromArray(SPECIES, values, findIndex(row) + lane).lanewise(XOR, Short.MIN_VALUE);
      ShortVector selected =
          keys.blend(Short.MAX_VALUE, VectorMask.fromLong(SPECIES, ~lanes >>> lane));
      minimum = Math.min(minimum, selected.reduceLanes(MIN));
    }
    return (long) minimum - Short.MIN_VALUE;
  }

  @Override
  long selectExactVectors(int row, long lanes) {
    long selected = 0;
    for (int lane = 0; lane < wordStride; lane += LENGTH) {
      selected |=
          fromArray(SPECIES, values, findIndex(row) + lane)
                  .compare(ULT, (short) SATURATION)
                  .toLong()
              << lane;
    }
    return selected & lanes;
  }

  @Override
  void relaxVectors(int row, long lanes, RowArcs arcs, RowMarks marks) {
    short[] rows = values;
    int tailIndex = findIndex(row);
    long vectorStarts = findVectorStarts(lanes, LENGTH);
    for (int arc = arcs.starts[row], end = arcs.starts[row + 1]; arc < end; arc++) {
      int target = arcs.getTarget(arc);
      int headIndex = findIndex(target);
      short weight = (short) Math.min(arcs.getNarrowWeight(arc), SATURATION);
      long improved = 0;
      for (long rest = vectorStarts; rest != 0; rest &= rest - 1) {
        int lane = Long.numberOfTrailingZeros(rest);
        ShortVector tail = fromArray(SPECIES, rows, tailIndex + lane);
        ShortVector head = fromArray(SPECIES, rows, headIndex + lane);
        ShortVector sum =
            broadcast(SPECIES, (short) SATURATION)
                .lanewise(SUSUB, tail)
                .lanewise(UMIN, broadcast(SPECIES, weight))
                .add(tail);
        head.lanewise(UMIN, sum).intoArray(rows, headIndex + lane);
        improved |= sum.compare(ULT, head).toLong() << lane;
      }
      marks.markLanes(target, improved);
    }
  }
}
