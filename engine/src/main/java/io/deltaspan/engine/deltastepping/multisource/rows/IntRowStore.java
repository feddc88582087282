package io.deltaspan.engine.deltastepping.multisource.rows;

import static io.deltaspan.engine.VectorSupport.SHAPE;
import static io.deltaspan.engine.deltastepping.multisource.rows.GroupArcs.GROUP_BITS;
import static io.deltaspan.engine.deltastepping.multisource.rows.GroupArcs.GROUP_LENGTH;
import static jdk.incubator.vector.IntVector.broadcast;
import static jdk.incubator.vector.IntVector.fromArray;
import static jdk.incubator.vector.VectorOperators.LT;
import static jdk.incubator.vector.VectorOperators.MIN;

import io.deltaspan.engine.VectorSupport;
import java.util.Arrays;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorSpecies;

/** Rows of non-negative 32-bit lanes. */
sealed class IntRowStore extends NarrowRowStore<int[]> permits HalfRowStore {
  static final int SATURATION = Integer.MAX_VALUE - 1;

  private static final VectorSpecies<Integer> SPECIES = VectorSpecies.of(int.class, SHAPE);
  private static final VectorSpecies<Byte> BYTE_SPECIES = VectorSpecies.of(byte.class, SHAPE);
  static final int LENGTH = SPECIES.length();

  /** The lanes of two vectors, from each in turn. */
  private static final int[] INTERLEAVING = new int[2 * LENGTH];

  static {
    for (int index = 0; index < INTERLEAVING.length; index++) {
      INTERLEAVING[index] = index / 2 + index % 2 * LENGTH;
    }
  }

  final int[] values;

  IntRowStore(RowFormat format, int rowCount) {
    super(format, rowCount, LENGTH);
    values = new int[countElements()];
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
  public void fillLanes(int fromRow, int toRow, long key) {
    Arrays.fill(values, findIndex(fromRow), findIndex(toRow), (int) key);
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
    int[] rows = values;
    int[] tails = list.tails;
    long[] arcs = list.arcs;
    int first = firstIndex + lane;
    int stride = rowStride;
    int second = secondOffset;
    int count = 0;
    for (int arc = 0, end = list.size; arc < end; arc++) {
      int head = (int) arcs[arc];
      int weight = (int) (arcs[arc] >>> Integer.SIZE);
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
  private static long relaxVector(int[] rows, int tailIndex, int headIndex, int weight) {
    IntVector tail = fromArray(SPECIES, rows, tailIndex);
    IntVector head = fromArray(SPECIES, rows, headIndex);
    IntVector sum =
        broadcast(SPECIES, SATURATION)
            .sub(tail)
            .max(0)
            .lanewise(MIN, broadcast(SPECIES, weight))
            .add(tail);
    sum.lanewise(MIN, head).intoArray(rows, headIndex);
    return sum.compare(LT, head).toLong();
  }

  /** An improved row that the loop has not passed yet needs no further scan. */
  @Override
  public long relaxGroup(GroupArcs arcs, int firstRow, long rows, long lanes, RelaxationList list) {
    int first = findIndex(firstRow);
    long pendingRows = 0;
    long startCount = innerArcCount;
    for (int lane = 0; lane < wordStride; lane += LENGTH + secondOffset) {
      // The columns of a row count as one scan.
      innerArcCount = startCount;
      pendingRows |=
          secondOffset == 0
              ? relaxSingleVectors(arcs, firstRow, first, rows)
              : relaxVectorPairs(arcs, firstRow, first + lane, rows);
    }
    return pendingRows;
  }

  private long relaxSingleVectors(GroupArcs arcs, int firstRow, int groupIndex, long rows) {
    int[] lanes = values;
    int[] starts = arcs.starts;
    int[] innerArcs = arcs.arcs;
    long pendingRows = rows;
    int arcCount = 0;
    for (long rest = rows; rest != 0; rest &= rest - 1) {
      int offset = Long.numberOfTrailingZeros(rest);
      int from = starts[firstRow + offset];
      int to = starts[firstRow + offset + 1];
      arcCount += to - from;
      pendingRows &= ~(1L << offset);
      IntVector tail = fromArray(SPECIES, lanes, groupIndex + offset * LENGTH);
      IntVector headroom = broadcast(SPECIES, SATURATION).sub(tail).max(0);
      for (int position = from; position < to; position++) {
        int arc = innerArcs[position];
        int index = groupIndex + (arc & (GROUP_LENGTH - 1)) * LENGTH;
        IntVector head = fromArray(SPECIES, lanes, index);
        IntVector sum = broadcast(SPECIES, arc >>> GROUP_BITS).lanewise(MIN, headroom).add(tail);
        sum.lanewise(MIN, head).intoArray(lanes, index);
        pendingRows |= -sum.compare(LT, head).toLong() >>> 63 << arc;
      }
    }
    innerArcCount += arcCount;
    return pendingRows;
  }

  /** Two vectors share each arc's decoding, its test for an improvement, and the loop's exit. */
  private long relaxVectorPairs(GroupArcs arcs, int firstRow, int groupIndex, long rows) {
    int[] lanes = values;
    int[] starts = arcs.starts;
    int[] innerArcs = arcs.arcs;
    int stride = rowStride;
    long pendingRows = rows;
    int arcCount = 0;
    for (long rest = rows; rest != 0; rest &= rest - 1) {
      int offset = Long.numberOfTrailingZeros(rest);
      int from = starts[firstRow + offset];
      int to = starts[firstRow + offset + 1];
      arcCount += to - from;
      pendingRows &= ~(1L << offset);
      IntVector leftTail = fromArray(SPECIES, lanes, groupIndex + offset * stride);
      IntVector rightTail = fromArray(SPECIES, lanes, groupIndex + offset * stride + LENGTH);
      IntVector leftHeadroom = broadcast(SPECIES, SATURATION).sub(leftTail).max(0);
      IntVector rightHeadroom = broadcast(SPECIES, SATURATION).sub(rightTail).max(0);
      for (int position = from; position < to; position++) {
        int arc = innerArcs[position];
        int index = groupIndex + (arc & (GROUP_LENGTH - 1)) * stride;
        IntVector weight = broadcast(SPECIES, arc >>> GROUP_BITS);
        IntVector leftHead = fromArray(SPECIES, lanes, index);
        IntVector rightHead = fromArray(SPECIES, lanes, index + LENGTH);
        IntVector leftSum = weight.lanewise(MIN, leftHeadroom).add(leftTail);
        IntVector rightSum = weight.lanewise(MIN, rightHeadroom).add(rightTail);
        leftSum.lanewise(MIN, leftHead).intoArray(lanes, index);
        rightSum.lanewise(MIN, rightHead).intoArray(lanes, index + LENGTH);
        VectorMask<Integer> improved =
            leftSum.compare(LT, leftHead).or(rightSum.compare(LT, rightHead));
        pendingRows |= -improved.toLong() >>> 63 << arc;
      }
    }
    innerArcCount += arcCount;
    return pendingRows;
  }

  @Override
  public void findPriorities(RelaxationList list, int count, int lane) {
    int second = secondOffset;
    for (int improvement = 0; improvement < count; improvement++) {
      int index = findIndex(list.heads[improvement]) + lane;
      long others = ~list.lanes[improvement] >>> lane;
      IntVector left =
          fromArray(SPECIES, values, index)
              .blend(Integer.MAX_VALUE, VectorMask.fromLong(SPECIES, others));
      IntVector right =
          fromArray(SPECIES, values, index + second)
              .blend(Integer.MAX_VALUE, VectorMask.fromLong(SPECIES, others >>> second));
      list.priorities[improvement] = left.min(right).reduceLanes(MIN);
    }
  }

  @Override
  public long findImprovingArcs(int row, long lanes, long[] arcs, long[] words, int from, int to) {
    int[] rows = values;
    int stride = rowStride;
    long improving = 0;
    for (long rest = lanes; rest != 0; ) {
      int lane = Long.numberOfTrailingZeros(rest) & -LENGTH;
      rest &= -2L << (lane + LENGTH - 1);
      int first = firstIndex + lane;
      IntVector tail = fromArray(SPECIES, rows, first + row * stride);
      IntVector headroom = broadcast(SPECIES, SATURATION).sub(tail).max(0);
      long bits = 0;
      for (int arc = to - 1; arc >= from; arc--) {
        int weight = (int) (arcs[arc] >>> Integer.SIZE);
        long improved =
            broadcast(SPECIES, weight)
                .lanewise(MIN, headroom)
                .add(tail)
                .compare(LT, fromArray(SPECIES, rows, first + (int) arcs[arc] * stride))
                .toLong();
        bits = 2 * bits + (-improved >>> 63);
      }
      improving |= bits;
    }
    return improving;
  }

  @Override
  public boolean hasSaturatedLane(int count) {
    for (int index = firstIndex, end = findIndex(count); index < end; index += LENGTH) {
      if (fromArray(SPECIES, values, index).eq(SATURATION).anyTrue()) {
        return true;
      }
    }
    return false;
  }

  @Override
  int[] getValues() {
    return values;
  }

  @Override
  int[] createArray(int length) {
    return new int[length];
  }

  @Override
  void scatterLanes(int[] tile, int[] output, int start, int stride) {
    int laneCount = format.laneCount();
    for (int index = 0; index < TILE_ROW_COUNT; index += LENGTH) {
      for (int lane = 0; lane < laneCount; lane++) {
        fromArray(SPECIES, tile, lane * TILE_ROW_COUNT + index)
            .intoArray(output, start + lane * stride + index);
      }
    }
  }

  @Override
  void gatherRows(int[] rows, int from, int count, int[] tile) {
    for (int lane = 0; lane < rowStride; lane += LENGTH) {
      for (int index = 0; index < count; index++) {
        fromArray(SPECIES, values, findIndex(rows[from + index]) + lane)
            .intoArray(tile, index * rowStride + lane);
      }
    }
  }

  @Override
  void interleaveHalves(int[] input, int[] output) {
    for (int index = 0, half = input.length / 2; index < half; index += LENGTH) {
      IntVector left = fromArray(SPECIES, input, index);
      IntVector right = fromArray(SPECIES, input, half + index);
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
          fromArray(SPECIES, values, findIndex(row) + lane).compare(LT, (int) key).toLong() << lane;
    }
    return lanes;
  }

  @Override
  public void copyNarrowColumn(int lane, int count, int[] output) {
    System.arraycopy(values, firstIndex + lane * count, output, 0, count);
  }

  boolean compressesLanes() {
    return VectorSupport.HAS_COMPRESSION;
  }

  @Override
  public void packLanes(int row, long lanes, byte[] output, int offset) {
    if (!compressesLanes()) {
      super.packLanes(row, lanes, output, offset);
      return;
    }
    for (int lane = 0; lane < wordStride; lane += LENGTH) {
      fromArray(SPECIES, values, findIndex(row) + lane)
          .compress(VectorMask.fromLong(SPECIES, lanes >>> lane))
          .reinterpretAsBytes()
          .intoArray(output, offset + Long.bitCount(lanes & (1L << lane) - 1) * Integer.BYTES);
    }
  }

  @Override
  public void unpackLanes(int row, long lanes, byte[] input, int offset) {
    if (!compressesLanes()) {
      super.unpackLanes(row, lanes, input, offset);
      return;
    }
    for (int lane = 0; lane < wordStride; lane += LENGTH) {
      int position = offset + Long.bitCount(lanes & (1L << lane) - 1) * Integer.BYTES;
      ByteVector.fromArray(BYTE_SPECIES, input, position)
          .reinterpretAsInts()
          .expand(VectorMask.fromLong(SPECIES, lanes >>> lane))
          .blend((SATURATION + 1), VectorMask.fromLong(SPECIES, ~lanes >>> lane))
          .intoArray(values, findIndex(row) + lane);
    }
  }
}
