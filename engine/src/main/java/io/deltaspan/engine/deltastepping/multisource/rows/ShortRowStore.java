package io.deltaspan.engine.deltastepping.multisource.rows;

import static io.deltaspan.engine.VectorSupport.SHAPE;
import static jdk.incubator.vector.ShortVector.broadcast;
import static jdk.incubator.vector.ShortVector.fromArray;
import static jdk.incubator.vector.VectorOperators.MIN;
import static jdk.incubator.vector.VectorOperators.SUSUB;
import static jdk.incubator.vector.VectorOperators.ULT;
import static jdk.incubator.vector.VectorOperators.UMIN;
import static jdk.incubator.vector.VectorOperators.XOR;

import io.deltaspan.format.DistanceLayout;
import java.util.Arrays;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorSpecies;

/** Rows of unsigned 16-bit lanes. */
final class ShortRowStore extends RowStore {
  private static final VectorSpecies<Short> SPECIES = VectorSpecies.of(short.class, SHAPE);
  private static final VectorSpecies<Byte> BYTE_SPECIES = VectorSpecies.of(byte.class, SHAPE);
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
    for (long rest = findVectorStarts(lanes, 2 * LENGTH); rest != 0; rest &= rest - 1) {
      relaxPair(row, Long.numberOfTrailingZeros(rest), arcs, marks);
    }
  }

  /** Relaxes two vectors from {@code lane} on. Most arcs improve neither, and store nothing. */
  private void relaxPair(int row, int lane, RowArcs arcs, RowMarks marks) {
    short[] rows = values;
    int[] pairs = arcs.arcs;
    int first = firstIndex + lane;
    // If a row is one vector, second is 0 and both halves of the loop relax the same lanes.
    int second = Math.min(LENGTH, rowStride - LENGTH);
    int stride = rowStride;
    ShortVector tail0 = fromArray(SPECIES, rows, first + row * stride);
    ShortVector tail1 = fromArray(SPECIES, rows, first + row * stride + second);
    ShortVector headroom0 = computeHeadroom(tail0);
    ShortVector headroom1 = computeHeadroom(tail1);
    for (int arc = arcs.starts[row], end = arcs.starts[row + 1]; arc < end; arc++) {
      int index = first + pairs[2 * arc] * stride;
      ShortVector weight = broadcast(SPECIES, (short) Math.min(pairs[2 * arc + 1], SATURATION));
      ShortVector sum0 = weight.lanewise(UMIN, headroom0).add(tail0);
      ShortVector sum1 = weight.lanewise(UMIN, headroom1).add(tail1);
      ShortVector head0 = fromArray(SPECIES, rows, index);
      ShortVector head1 = fromArray(SPECIES, rows, index + second);
      long improved =
          sum0.compare(ULT, head0).toLong() | sum1.compare(ULT, head1).toLong() << second;
      if (improved != 0) {
        head0.lanewise(UMIN, sum0).intoArray(rows, index);
        head1.lanewise(UMIN, sum1).intoArray(rows, index + second);
        marks.markLanes(pairs[2 * arc], improved << lane);
      }
    }
  }

  /** Returns what can be added to each lane before it saturates; 0 for an unreachable one. */
  private static ShortVector computeHeadroom(ShortVector distances) {
    return broadcast(SPECIES, (short) SATURATION).lanewise(SUSUB, distances);
  }

  @Override
  void packVectors(int row, long lanes, byte[] update) {
    for (int lane = 0; lane < wordStride; lane += LENGTH) {
      fromArray(SPECIES, values, findIndex(row) + lane)
          .compress(VectorMask.fromLong(SPECIES, lanes >>> lane))
          .reinterpretAsBytes()
          .intoArray(update, Long.bitCount(lanes & (1L << lane) - 1) * Short.BYTES);
    }
  }

  @Override
  long mergeVectors(int row, long lanes, byte[] updates, int offset, long weight) {
    long improved = 0;
    for (int lane = 0; lane < wordStride; lane += LENGTH) {
      int position = offset + Long.bitCount(lanes & (1L << lane) - 1) * Short.BYTES;
      VectorMask<Short> mask = VectorMask.fromLong(SPECIES, lanes >>> lane);
      ShortVector tail =
          ByteVector.fromArray(BYTE_SPECIES, updates, position).reinterpretAsShorts().expand(mask);
      ShortVector sum =
          broadcast(SPECIES, (short) weight).lanewise(UMIN, computeHeadroom(tail)).add(tail);
      ShortVector head = fromArray(SPECIES, values, findIndex(row) + lane);
      VectorMask<Short> smaller = sum.compare(ULT, head).and(mask);
      head.blend(sum, smaller).intoArray(values, findIndex(row) + lane);
      improved |= smaller.toLong() << lane;
    }
    return improved;
  }
}
