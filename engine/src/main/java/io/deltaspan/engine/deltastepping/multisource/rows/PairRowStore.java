package io.deltaspan.engine.deltastepping.multisource.rows;

import static io.deltaspan.format.DistanceLayout.WORD_BITS;
import static io.deltaspan.format.DistanceLayout.WORD_MASK;
import static io.deltaspan.format.WeightFormat.OVERFLOW;
import static jdk.incubator.vector.LongVector.broadcast;
import static jdk.incubator.vector.LongVector.fromArray;
import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.GE;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.LT;

import io.deltaspan.format.DistanceLayout;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;

/** Rows of exact sums of two words. */
final class PairRowStore extends LongRowStore {
  PairRowStore(DistanceLayout layout, int rowCount, int laneCount) {
    super(layout, rowCount, laneCount);
  }

  @Override
  void relaxVectors(int row, long lanes, RowArcs arcs, RowMarks marks) {
    for (long rest = findVectorStarts(lanes, LENGTH); rest != 0; rest &= rest - 1) {
      relaxVector(row, Long.numberOfTrailingZeros(rest), arcs, marks);
    }
  }

  private void relaxVector(int row, int lane, RowArcs arcs, RowMarks marks) {
    long[] rows = values;
    int lowOffset = wordStride;
    LongVector tailKeys = fromArray(SPECIES, rows, findIndex(row) + lane);
    LongVector tailLows = fromArray(SPECIES, rows, findIndex(row) + lane + lowOffset);
    LongVector headroom = computeHeadroom(tailKeys);
    for (int arc = arcs.starts[row], end = arcs.starts[row + 1]; arc < end; arc++) {
      int target = arcs.getTarget(arc);
      int index = findIndex(target) + lane;
      LongVector lowSums = broadcast(SPECIES, arcs.getWeightWord(arc, 1)).add(tailLows);
      LongVector keys =
          lowSums
              .lanewise(LSHR, WORD_BITS)
              .add(arcs.getWeightWord(arc, 0))
              .min(headroom)
              .add(tailKeys);
      LongVector lows = lowSums.and(WORD_MASK).blend(0L, keys.compare(GE, OVERFLOW));
      LongVector headKeys = fromArray(SPECIES, rows, index);
      LongVector headLows = fromArray(SPECIES, rows, index + lowOffset);
      // A subtraction with borrow compares both words.
      VectorMask<Long> smaller =
          lows.sub(headLows).lanewise(ASHR, 63).add(keys).compare(LT, headKeys);
      if (smaller.anyTrue()) {
        headKeys.blend(keys, smaller).intoArray(rows, index);
        headLows.blend(lows, smaller).intoArray(rows, index + lowOffset);
        marks.markLanes(target, smaller.toLong() << lane);
      }
    }
  }
}
