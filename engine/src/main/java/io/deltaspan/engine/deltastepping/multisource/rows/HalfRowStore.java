package io.deltaspan.engine.deltastepping.multisource.rows;

import static io.deltaspan.engine.deltastepping.multisource.rows.GroupArcs.GROUP_BITS;
import static io.deltaspan.engine.deltastepping.multisource.rows.GroupArcs.GROUP_LENGTH;
import static jdk.incubator.vector.IntVector.SPECIES_256;
import static jdk.incubator.vector.IntVector.broadcast;
import static jdk.incubator.vector.IntVector.fromArray;
import static jdk.incubator.vector.VectorOperators.LT;
import static jdk.incubator.vector.VectorOperators.MIN;

import jdk.incubator.vector.IntVector;

/**
 * Rows of eight 32-bit lanes on a processor whose vectors have sixteen. The kernels that would
 * reach into the next row use half a vector, or none.
 */
final class HalfRowStore extends IntRowStore {
  HalfRowStore(RowFormat format, int rowCount) {
    super(format, rowCount);
  }

  @Override
  public int relaxColumn(RelaxationList list, int lane) {
    int count = 0;
    for (int arc = 0, end = list.size; arc < end; arc++) {
      int head = (int) list.arcs[arc];
      int weight = (int) (list.arcs[arc] >>> Integer.SIZE);
      long improved = relaxArc(values, findIndex(list.tails[arc]), findIndex(head), weight);
      count = list.addImprovement(count, head, improved);
    }
    return count;
  }

  @Override
  public long relaxGroup(GroupArcs arcs, int firstRow, long rows, long lanes, RelaxationList list) {
    long pendingRows = rows;
    for (long rest = rows; rest != 0; rest &= rest - 1) {
      int row = firstRow + Long.numberOfTrailingZeros(rest);
      pendingRows &= ~(1L << row);
      innerArcCount += arcs.countArcs(row, row + 1);
      for (int position = arcs.starts[row], end = arcs.starts[row + 1];
          position < end;
          position++) {
        int arc = arcs.arcs[position];
        int headIndex = findIndex(firstRow + (arc & (GROUP_LENGTH - 1)));
        pendingRows |=
            -relaxArc(values, findIndex(row), headIndex, arc >>> GROUP_BITS) >>> 63 << arc;
      }
    }
    return pendingRows;
  }

  /** Returns the improved lanes. */
  private static long relaxArc(int[] rows, int tailIndex, int headIndex, int weight) {
    IntVector tail = fromArray(SPECIES_256, rows, tailIndex);
    IntVector head = fromArray(SPECIES_256, rows, headIndex);
    IntVector headroom = broadcast(SPECIES_256, SATURATION).sub(tail).max(0);
    IntVector sum = broadcast(SPECIES_256, weight).lanewise(MIN, headroom).add(tail);
    sum.lanewise(MIN, head).intoArray(rows, headIndex);
    return sum.compare(LT, head).toLong();
  }

  @Override
  public void findPriorities(RelaxationList list, int count, int lane) {
    for (int index = 0; index < count; index++) {
      long minimum = Integer.MAX_VALUE;
      for (long rest = list.lanes[index]; rest != 0; rest &= rest - 1) {
        minimum = Math.min(minimum, getKey(list.heads[index], Long.numberOfTrailingZeros(rest)));
      }
      list.priorities[index] = minimum;
    }
  }

  @Override
  public long findImprovingArcs(int row, long lanes, long[] arcs, long[] words, int from, int to) {
    return -1L >>> (from - to);
  }

  @Override
  public boolean hasSaturatedLane(int count) {
    for (int row = 0; row < count; row++) {
      if (fromArray(SPECIES_256, values, findIndex(row)).eq(SATURATION).anyTrue()) {
        return true;
      }
    }
    return false;
  }

  @Override
  void gatherRows(int[] rows, int from, int count, int[] tile) {
    for (int index = 0; index < count; index++) {
      fromArray(SPECIES_256, values, findIndex(rows[from + index]))
          .intoArray(tile, index * rowStride);
    }
  }

  @Override
  public long findLanesBelow(int row, long key) {
    return fromArray(SPECIES_256, values, findIndex(row)).compare(LT, (int) key).toLong();
  }

  @Override
  boolean compressesLanes() {
    return false;
  }
}
