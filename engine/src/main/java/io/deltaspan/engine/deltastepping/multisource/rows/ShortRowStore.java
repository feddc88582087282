package io.deltaspan.engine.deltastepping.multisource.rows;

import static io.deltaspan.engine.VectorSupport.SHAPE;
import static jdk.incubator.vector.ShortVector.broadcast;
import static jdk.incubator.vector.ShortVector.fromArray;
import static jdk.incubator.vector.VectorOperators.MIN;
import static jdk.incubator.vector.VectorOperators.SUSUB;
import static jdk.incubator.vector.VectorOperators.ULT;
import static jdk.incubator.vector.VectorOperators.UMIN;
import static jdk.incubator.vector.VectorOperators.XOR;
import static jdk.incubator.vector.VectorOperators.ZERO_EXTEND_S2I;

import io.deltaspan.engine.VectorSupport;
import java.util.Arrays;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;

/** Rows of unsigned 16-bit lanes. */
final class ShortRowStore extends NarrowRowStore<short[]> {
  static final int SATURATION = 0xfffe;

  private static final VectorSpecies<Short> SPECIES = VectorSpecies.of(short.class, SHAPE);
  private static final VectorSpecies<Byte> BYTE_SPECIES = VectorSpecies.of(byte.class, SHAPE);
  private static final VectorSpecies<Integer> INT_SPECIES = VectorSpecies.of(int.class, SHAPE);
  private static final VectorSpecies<Short> HALF_SPECIES =
      VectorSpecies.of(short.class, VectorShape.forBitSize(SHAPE.vectorBitSize() / 2));
  private static final int LENGTH = SPECIES.length();

  /** The lanes of two vectors, from each in turn. */
  private static final short[] INTERLEAVING = new short[2 * LENGTH];

  static {
    for (int index = 0; index < INTERLEAVING.length; index++) {
      INTERLEAVING[index] = (short) (index / 2 + index % 2 * LENGTH);
    }
  }

  private final short[] values;

  ShortRowStore(RowFormat format, int rowCount) {
    super(format, rowCount, LENGTH);
    values = new short[countElements()];
  }

  @Override
  long getElement(int index) {
    return Short.toUnsignedLong(values[index]);
  }

  @Override
  void setElement(int index, long value) {
    values[index] = (short) value;
  }

  @Override
  public void fillLanes(int fromRow, int toRow, long key) {
    Arrays.fill(values, findIndex(fromRow), findIndex(toRow), (short) key);
  }

  @Override
  public long prefetchHeads(RelaxationList list, int lane) {
    long sum = 0;
    for (int arc = 0, end = list.size; arc < end; arc++) {
      int index = findIndex((int) list.arcs[arc]) + lane;
      sum += values[index] + values[index + secondOffset];
    }
    return sum;
  }

  @Override
  public int relaxColumn(RelaxationList list, int lane) {
    short[] rows = values;
    int[] tails = list.tails;
    long[] arcs = list.arcs;
    int first = firstIndex + lane;
    int stride = rowStride;
    int second = secondOffset;
    int count = 0;
    for (int arc = 0, end = list.size; arc < end; arc++) {
      int head = (int) arcs[arc];
      int excess = (int) (arcs[arc] >>> Integer.SIZE) - SATURATION;
      short weight = (short) (SATURATION + (excess & excess >> 31));
      int tailIndex = first + tails[arc] * stride;
      int headIndex = first + head * stride;
      long improved = relaxVector(rows, tailIndex, headIndex, weight);
      if (second != 0) {
        improved |= relaxVector(rows, tailIndex + second, headIndex + second, weight) << LENGTH;
      }
      count = list.addImprovement(count, head, improved << lane);
    }
    return count;
  }

  /** Returns the improved lanes. */
  private static long relaxVector(short[] rows, int tailIndex, int headIndex, short weight) {
    ShortVector tail = fromArray(SPECIES, rows, tailIndex);
    ShortVector head = fromArray(SPECIES, rows, headIndex);
    ShortVector sum =
        broadcast(SPECIES, (short) SATURATION)
            .lanewise(SUSUB, tail)
            .lanewise(UMIN, broadcast(SPECIES, weight))
            .add(tail);
    sum.lanewise(UMIN, head).intoArray(rows, headIndex);
    return sum.compare(ULT, head).toLong();
  }

  /** Flips the sign bits, because only the signed minimum of a vector is an instruction. */
  @Override
  public void findPriorities(RelaxationList list, int count, int lane) {
    int second = secondOffset;
    for (int improvement = 0; improvement < count; improvement++) {
      int index = findIndex(list.heads[improvement]) + lane;
      long others = ~list.lanes[improvement] >>> lane;
      ShortVector left =
          fromArray(SPECIES, values, index)
              .lanewise(XOR, Short.MIN_VALUE)
              .blend(Short.MAX_VALUE, VectorMask.fromLong(SPECIES, others));
      ShortVector right =
          fromArray(SPECIES, values, index + second)
              .lanewise(XOR, Short.MIN_VALUE)
              .blend(Short.MAX_VALUE, VectorMask.fromLong(SPECIES, others >>> second));
      list.priorities[improvement] = left.min(right).reduceLanes(MIN) - (long) Short.MIN_VALUE;
    }
  }

  @Override
  public boolean hasSaturatedLane(int count) {
    for (int index = firstIndex, end = findIndex(count); index < end; index += LENGTH) {
      if (fromArray(SPECIES, values, index).eq((short) SATURATION).anyTrue()) {
        return true;
      }
    }
    return false;
  }

  @Override
  short[] getValues() {
    return values;
  }

  @Override
  short[] createArray(int length) {
    return new short[length];
  }

  @Override
  void scatterLanes(short[] tile, short[] output, int start, int stride) {
    int laneCount = format.laneCount();
    for (int index = 0; index < TILE_ROW_COUNT; index += LENGTH) {
      for (int lane = 0; lane < laneCount; lane++) {
        fromArray(SPECIES, tile, lane * TILE_ROW_COUNT + index)
            .intoArray(output, start + lane * stride + index);
      }
    }
  }

  @Override
  void gatherRows(int[] rows, int from, int count, short[] tile) {
    for (int lane = 0; lane < rowStride; lane += LENGTH) {
      for (int index = 0; index < count; index++) {
        fromArray(SPECIES, values, findIndex(rows[from + index]) + lane)
            .intoArray(tile, index * rowStride + lane);
      }
    }
  }

  @Override
  void interleaveHalves(short[] input, short[] output) {
    for (int index = 0, half = input.length / 2; index < half; index += LENGTH) {
      ShortVector left = fromArray(SPECIES, input, index);
      ShortVector right = fromArray(SPECIES, input, half + index);
      fromArray(SPECIES, INTERLEAVING, 0).selectFrom(left, right).intoArray(output, 2 * index);
      fromArray(SPECIES, INTERLEAVING, LENGTH)
          .selectFrom(left, right)
          .intoArray(output, 2 * index + LENGTH);
    }
  }

  @Override
  public long prefetchRows(int[] rows, int from, int to) {
    long sum = 0;
    for (int index = from; index < to; index++) {
      sum += values[findIndex(rows[index])] + values[findIndex(rows[index] + 1) - 1];
    }
    return sum;
  }

  @Override
  public long findLanesBelow(int row, long key) {
    long lanes = 0;
    for (int lane = 0; lane < wordStride; lane += LENGTH) {
      lanes |=
          fromArray(SPECIES, values, findIndex(row) + lane).compare(ULT, (short) key).toLong()
              << lane;
    }
    return lanes;
  }

  @Override
  public void copyNarrowColumn(int lane, int count, int[] output) {
    for (int index = 0, first = firstIndex + lane * count; index < count; index += LENGTH / 2) {
      fromArray(HALF_SPECIES, values, first + index)
          .convertShape(ZERO_EXTEND_S2I, INT_SPECIES, 0)
          .reinterpretAsInts()
          .intoArray(output, index);
    }
  }

  @Override
  public void packLanes(int row, long lanes, byte[] output, int offset) {
    if (!VectorSupport.HAS_COMPRESSION) {
      super.packLanes(row, lanes, output, offset);
      return;
    }
    for (int lane = 0; lane < wordStride; lane += LENGTH) {
      fromArray(SPECIES, values, findIndex(row) + lane)
          .compress(VectorMask.fromLong(SPECIES, lanes >>> lane))
          .reinterpretAsBytes()
          .intoArray(output, offset + Long.bitCount(lanes & (1L << lane) - 1) * Short.BYTES);
    }
  }

  @Override
  public void unpackLanes(int row, long lanes, byte[] input, int offset) {
    if (!VectorSupport.HAS_COMPRESSION) {
      super.unpackLanes(row, lanes, input, offset);
      return;
    }
    for (int lane = 0; lane < wordStride; lane += LENGTH) {
      int position = offset + Long.bitCount(lanes & (1L << lane) - 1) * Short.BYTES;
      ByteVector.fromArray(BYTE_SPECIES, input, position)
          .reinterpretAsShorts()
          .expand(VectorMask.fromLong(SPECIES, lanes >>> lane))
          .blend((short) (SATURATION + 1), VectorMask.fromLong(SPECIES, ~lanes >>> lane))
          .intoArray(values, findIndex(row) + lane);
    }
  }
}
