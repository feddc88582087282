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

import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;

/** Rows of exact sums of two words. */
final class PairRowStore extends LongRowStore {
  PairRowStore(RowFormat format, int rowCount) {
    super(format, rowCount);
  }

  @Override
  public int relaxColumn(RelaxationList list, int lane) {
    int count = 0;
    long[] rows = values;
    int lowOffset = wordStride;
    for (int arc = 0, end = list.size; arc < end; arc++) {
      int tail = findIndex(list.tails[arc]) + lane;
      int head = findIndex((int) list.arcs[arc]) + lane;
      LongVector tailKeys = fromArray(SPECIES, rows, tail);
      LongVector lowSums = fromArray(SPECIES, rows, tail + lowOffset).add(list.words[2 * arc + 1]);
      LongVector headroom = broadcast(SPECIES, OVERFLOW).sub(tailKeys).max(0L);
      LongVector keys =
          lowSums.lanewise(LSHR, WORD_BITS).add(list.words[2 * arc]).min(headroom).add(tailKeys);
      LongVector lows = lowSums.and(WORD_MASK).blend(0L, keys.compare(GE, OVERFLOW));
      LongVector headKeys = fromArray(SPECIES, rows, head);
      LongVector headLows = fromArray(SPECIES, rows, head + lowOffset);
      // A subtraction with borrow compares both words.
      VectorMask<Long> smaller =
          lows.sub(headLows).lanewise(ASHR, 63).add(keys).compare(LT, headKeys);
      headKeys.blend(keys, smaller).intoArray(rows, head);
      headLows.blend(lows, smaller).intoArray(rows, head + lowOffset);
      count = list.addImprovement(count, (int) list.arcs[arc], smaller.toLong() << lane);
    }
    return count;
  }
}
