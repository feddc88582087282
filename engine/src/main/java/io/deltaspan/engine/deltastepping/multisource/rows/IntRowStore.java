package io.deltaspan.engine.deltastepping.multisource.rows;

import static io.deltaspan.engine.VectorSupport.SHAPE;
import static jdk.incubator.vector.IntVector.broadcast;
import static jdk.incubator.vector.IntVector.fromArray;
import static jdk.incubator.vector.VectorOperators.LT;
import static jdk.incubator.vector.VectorOperators.MIN;

import io.deltaspan.format.DistanceLayout;
import java.util.Arrays;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorSpecies;

/** Rows of non-negative 32-bit lanes. */
final class IntRowStore extends RowStore {
  private static final VectorSpecies<Integer> SPECIES = VectorSpecies.of(int.class, SHAPE);
  private static final VectorSpecies<Byte> BYTE_SPECIES = VectorSpecies.of(byte.class, SHAPE);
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
    for (long rest = findVectorStarts(lanes, 2 * LENGTH); rest != 0; rest &= rest - 1) {
      relaxPair(row, Long.numberOfTrailingZeros(rest), arcs, marks);
    }
  }

  /** Relaxes two vectors from {@code lane} on. Most arcs improve neither, and store nothing. */
  private void relaxPair(int row, int lane, RowArcs arcs, RowMarks marks) {
    int[] rows = values;
    int[] pairs = arcs.arcs;
    int first = firstIndex + lane;
    // If a row is one vector, second is 0 and both halves of the loop relax the same lanes.
    int second = Math.min(LENGTH, rowStride - LENGTH);
    int stride = rowStride;
    IntVector tail0 = fromArray(SPECIES, rows, first + row * stride);
    IntVector tail1 = fromArray(SPECIES, rows, first + row * stride + second);
    IntVector headroom0 = computeHeadroom(tail0);
    IntVector headroom1 = computeHeadroom(tail1);
    for (int arc = arcs.starts[row], end = arcs.starts[row + 1]; arc < end; arc++) {
      int index = first + pairs[2 * arc] * stride;
      IntVector weight = broadcast(SPECIES, pairs[2 * arc + 1]);
      IntVector sum0 = weight.min(headroom0).add(tail0);
      IntVector sum1 = weight.min(headroom1).add(tail1);
      IntVector head0 = fromArray(SPECIES, rows, index);
      IntVector head1 = fromArray(SPECIES, rows, index + second);
      long improved = sum0.compare(LT, head0).toLong() | sum1.compare(LT, head1).toLong() << second;
      if (improved != 0) {
        head0.min(sum0).intoArray(rows, index);
        head1.min(sum1).intoArray(rows, index + second);
        marks.markLanes(pairs[2 * arc], improved << lane);
      }
    }
  }

  /** Returns what can be added to each lane before it saturates; 0 for an unreachable one. */
  private static IntVector computeHeadroom(IntVector distances) {
    return broadcast(SPECIES, SATURATION).sub(distances).max(0);
  }

  @Override
  void packVectors(int row, long lanes, byte[] update) {
    for (int lane = 0; lane < wordStride; lane += LENGTH) {
      fromArray(SPECIES, values, findIndex(row) + lane)
          .compress(VectorMask.fromLong(SPECIES, lanes >>> lane))
          .reinterpretAsBytes()
          .intoArray(update, Long.bitCount(lanes & (1L << lane) - 1) * Integer.BYTES);
    }
  }

  @Override
  long mergeVectors(int row, long lanes, byte[] updates, int offset, long weight) {
    long improved = 0;
    for (int lane = 0; lane < wordStride; lane += LENGTH) {
      int position = offset + Long.bitCount(lanes & (1L << lane) - 1) * Integer.BYTES;
      VectorMask<Integer> mask = VectorMask.fromLong(SPECIES, lanes >>> lane);
      IntVector tail =
          ByteVector.fromArray(BYTE_SPECIES, updates, position).reinterpretAsInts().expand(mask);
      IntVector sum = broadcast(SPECIES, (int) weight).min(computeHeadroom(tail)).add(tail);
      IntVector head = fromArray(SPECIES, values, findIndex(row) + lane);
      VectorMask<Integer> smaller = sum.compare(LT, head).and(mask);
      head.blend(sum, smaller).intoArray(values, findIndex(row) + lane);
      improved |= smaller.toLong() << lane;
    }
    return improved;
  }
}
