package io.deltaspan.engine.deltastepping.multisource.rows;

import static io.deltaspan.engine.VectorSupport.SHAPE;
import static io.deltaspan.format.WeightFormat.OVERFLOW;
import static io.deltaspan.format.WeightFormat.UNREACHABLE;
import static jdk.incubator.vector.LongVector.broadcast;
import static jdk.incubator.vector.LongVector.fromArray;
import static jdk.incubator.vector.VectorOperators.LT;

import io.deltaspan.format.DistanceLayout;
import java.util.Arrays;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorSpecies;

/** Rows of 64-bit lanes, whose sentinels are those of the {@link DistanceLayout}. */
sealed class LongRowStore extends RowStore permits PairRowStore, ScalarRowStore {
  static final VectorSpecies<Long> SPECIES = VectorSpecies.of(long.class, SHAPE);

  final long[] values;
  private final long[] distance = new long[wordCount];

  LongRowStore(RowFormat format, int rowCount) {
    super(format, rowCount, format.isVectorized() ? SPECIES.length() : 1);
    values = new long[countElements()];
  }

  @Override
  final long getElement(int index) {
    return values[index];
  }

  @Override
  final void setElement(int index, long value) {
    values[index] = value;
  }

  @Override
  public final void fillLanes(int fromRow, int toRow, long key) {
    Arrays.fill(values, findIndex(fromRow), findIndex(toRow), key);
    for (int row = fromRow; wordCount > 1 && row < toRow; row++) {
      Arrays.fill(values, findIndex(row) + wordStride, findIndex(row + 1), 0);
    }
  }

  @Override
  public final long prefetchHeads(RelaxationList list, int lane) {
    long sum = 0;
    for (int arc = 0, end = list.size; arc < end; arc++) {
      sum += values[findIndex((int) list.arcs[arc]) + lane];
    }
    return sum;
  }

  @Override
  public final long prefetchRows(int[] rows, int from, int to) {
    long sum = 0;
    for (int index = from; index < to; index++) {
      sum += values[findIndex(rows[index])] + values[findIndex(rows[index] + 1) - 1];
    }
    return sum;
  }

  @Override
  public final long findLanesBelow(int row, long key) {
    long lanes = 0;
    for (int lane = 0; lane < format.laneCount(); lane++) {
      lanes |= (values[findIndex(row) + lane] - key) >>> 63 << lane;
    }
    return lanes;
  }

  @Override
  public int relaxColumn(RelaxationList list, int lane) {
    int count = 0;
    long[] rows = values;
    for (int arc = 0, end = list.size; arc < end; arc++) {
      int index = findIndex((int) list.arcs[arc]) + lane;
      LongVector tail = fromArray(SPECIES, rows, findIndex(list.tails[arc]) + lane);
      LongVector head = fromArray(SPECIES, rows, index);
      LongVector headroom = broadcast(SPECIES, OVERFLOW).sub(tail).max(0L);
      LongVector sum = headroom.min(list.words[arc]).add(tail);
      count =
          list.addImprovement(count, (int) list.arcs[arc], sum.compare(LT, head).toLong() << lane);
      sum.min(head).intoArray(rows, index);
    }
    return count;
  }

  /** Visits the improved lanes one by one, since the priority of several words is a rounded sum. */
  @Override
  public final void findPriorities(RelaxationList list, int count, int lane) {
    for (int index = 0; index < count; index++) {
      long minimum = UNREACHABLE;
      for (long rest = list.lanes[index]; rest != 0; rest &= rest - 1) {
        loadDistance(findIndex(list.heads[index]) + Long.numberOfTrailingZeros(rest), distance, 0);
        long gain = format.layout().getPriority(distance, 0) - minimum;
        minimum += gain & gain >> 63;
      }
      list.priorities[index] = minimum;
    }
  }

  /** Compares only the keys, so with several words a tie may improve. */
  @Override
  public long findImprovingArcs(int row, long lanes, long[] arcs, long[] words, int from, int to) {
    long[] rows = values;
    int stride = rowStride;
    long improving = 0;
    for (long rest = lanes; rest != 0; ) {
      int lane = Long.numberOfTrailingZeros(rest) & -SPECIES.length();
      rest &= -2L << (lane + SPECIES.length() - 1);
      int first = firstIndex + lane;
      LongVector tail = fromArray(SPECIES, rows, first + row * stride);
      LongVector headroom = broadcast(SPECIES, OVERFLOW).sub(tail).max(0L);
      // An unreachable lane must not tie with another.
      LongVector reduced = tail.sub(headroom.min(wordCount > 1 ? 1L : 0L));
      long bits = 0;
      for (int arc = to - 1; arc >= from; arc--) {
        long weight = words.length == 0 ? arcs[arc] >>> Integer.SIZE : words[arc * wordCount];
        long improved =
            broadcast(SPECIES, weight)
                .min(headroom)
                .add(reduced)
                .compare(LT, fromArray(SPECIES, rows, first + (int) arcs[arc] * stride))
                .toLong();
        bits = 2 * bits + (-improved >>> 63);
      }
      improving |= bits;
    }
    return improving;
  }

  @Override
  public final boolean hasSaturatedLane(int count) {
    return false;
  }

  @Override
  public final void copyLane(
      int lane, int[] rows, int from, int to, long[] output, int step, int offset) {
    for (int index = from; index < to; index++) {
      loadDistance(findIndex(rows[index]) + lane, output, index * step + offset);
    }
  }

  @Override
  public final void transposeRows(int[] rows, RowStore columns) {
    for (int from = 0; from < rows.length; from += TRANSPOSED_ROW_COUNT) {
      int to = Math.min(rows.length, from + TRANSPOSED_ROW_COUNT);
      for (int lane = 0; lane < format.laneCount(); lane++) {
        copyLane(
            lane,
            rows,
            from,
            to,
            ((LongRowStore) columns).values,
            1,
            firstIndex + lane * rows.length);
      }
    }
  }

  @Override
  public final void copyColumn(int lane, int count, long[] output) {
    System.arraycopy(values, (firstIndex + lane * count) * wordCount, output, 0, count * wordCount);
  }

  final void loadDistance(int index, long[] output, int outputIndex) {
    output[outputIndex * wordCount] = values[index];
    for (int word = 1; word < wordCount; word++) {
      output[outputIndex * wordCount + word] = values[index + word * wordStride];
    }
  }
}
