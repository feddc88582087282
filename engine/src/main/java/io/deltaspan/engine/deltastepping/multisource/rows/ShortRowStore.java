package io.deltaspan.engine.deltastepping.multisource.rows;

import static io.deltaspan.engine.VectorSupport.SHAPE;
import static jdk.incubator.vector.ShortVector.broadcast;
import static jdk.incubator.vector.ShortVector.fromArray;
import static jdk.incubator.vector.VectorOperators.MIN;
import static jdk.incubator.vector.VectorOperators.SUSUB;
import static jdk.incubator.vector.VectorOperators.ULT;
import static jdk.incubator.vector.VectorOperators.UMIN;
import static jdk.incubator.vector.VectorOperators.XOR;

import io.deltaspan.engine.VectorSupport;
import java.util.Arrays;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorSpecies;

/** Rows of unsigned 16-bit lanes. */
final class ShortRowStore extends RowStore {
  static final int SATURATION = 0xfffe;

  private static final VectorSpecies<Short> SPECIES = VectorSpecies.of(short.class, SHAPE);
  private static final VectorSpecies<Byte> BYTE_SPECIES = VectorSpecies.of(byte.class, SHAPE);
  private static final int LENGTH = SPECIES.length();

  private final short[] values;

  /** From a column's first vector to its second; 0 if a row is one vector. */
  private final int secondOffset;

  ShortRowStore(RowFormat format, int rowCount) {
    super(format, rowCount, 2 * LENGTH);
    secondOffset = Math.min(LENGTH, wordStride - LENGTH);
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
  public void transposeRows(int[] rows, RowStore columns) {
    short[] output = ((ShortRowStore) columns).values;
    short[] tile = new short[TRANSPOSED_ROW_COUNT * rowStride];
    for (int from = 0; from < rows.length; from += TRANSPOSED_ROW_COUNT) {
      int count = Math.min(TRANSPOSED_ROW_COUNT, rows.length - from);
      gatherRows(rows, from, count, tile);
      for (int lane = 0; lane < format.laneCount(); lane++) {
        copyStrided(tile, lane, rowStride, output, lane * rows.length + from, count);
      }
    }
  }

  private void gatherRows(int[] rows, int from, int count, short[] tile) {
    for (int lane = 0; lane < rowStride; lane += LENGTH) {
      for (int index = 0; index < count; index++) {
        fromArray(SPECIES, values, findIndex(rows[from + index]) + lane)
            .intoArray(tile, index * rowStride + lane);
      }
    }
  }

  private static void copyStrided(
      short[] input, int from, int stride, short[] output, int to, int count) {
    for (int index = 0, position = from; index < count; index++, position += stride) {
      output[to + index] = input[position];
    }
  }

  @Override
  public void copyColumn(int lane, int count, long[] output) {
    int first = lane * count;
    for (int index = 0; index < count; index++) {
      long value = getElement(first + index);
      output[index] = value | (SATURATION - value) >> 63 >>> 1;
    }
  }

  @Override
  public void copyLane(
      int lane, int[] rows, int from, int to, long[] output, int step, int offset) {
    for (int index = from; index < to; index++) {
      long value = getElement(findIndex(rows[index]) + lane);
      output[index * step + offset] = value | (SATURATION - value) >> 63 >>> 1;
    }
  }

  @Override
  public void packLanes(int row, long lanes, byte[] output) {
    if (!VectorSupport.HAS_COMPRESSION) {
      super.packLanes(row, lanes, output);
      return;
    }
    for (int lane = 0; lane < wordStride; lane += LENGTH) {
      fromArray(SPECIES, values, findIndex(row) + lane)
          .compress(VectorMask.fromLong(SPECIES, lanes >>> lane))
          .reinterpretAsBytes()
          .intoArray(output, Long.bitCount(lanes & (1L << lane) - 1) * Short.BYTES);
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
