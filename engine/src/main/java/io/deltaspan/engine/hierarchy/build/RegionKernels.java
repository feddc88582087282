package io.deltaspan.engine.hierarchy.build;

import static io.deltaspan.engine.hierarchy.build.ListedArcs.QUAD_SIZE;
import static io.deltaspan.engine.hierarchy.build.Region.NARROW_SIZE;
import static io.deltaspan.engine.hierarchy.build.RegionArcs.STRIDE;
import static jdk.incubator.vector.VectorOperators.GE;
import static jdk.incubator.vector.VectorOperators.LE;
import static jdk.incubator.vector.VectorOperators.SADD;
import static jdk.incubator.vector.VectorOperators.UMIN;

import io.deltaspan.engine.VectorSupport;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * The vector loops over a region's matrices, with their columns as lanes. Their results do not
 * depend on the vector width. No loop carries a vector, so none depends on a type profile
 * (journal/vector-boxing.md).
 */
final class RegionKernels {
  /** The columns that {@link #relaxIntQuads} covers. */
  static final int INT_BLOCK_WIDTH = NARROW_SIZE / 2;

  private static final VectorSpecies<Short> SHORTS = VectorSupport.SHAPE.withLanes(short.class);
  private static final VectorSpecies<Integer> INTS = VectorSupport.SHAPE.withLanes(int.class);

  private RegionKernels() {}

  /**
   * One Bellman-Ford sweep over {@link Region#NARROW_SIZE} columns from {@code start}, and over the
   * listed arcs {@code [firstArc, endArc)}. Each of {@code arcs} is the neighbor's row, shifted by
   * 16 bits, and its units. No sum may exceed 16 bits.
   */
  static void relaxQuads(
      short[] bounds,
      int start,
      int[] ends,
      int[] arcs,
      int firstArc,
      int endArc,
      boolean isBackward) {
    int step = isBackward ? -QUAD_SIZE : QUAD_SIZE;
    int end = isBackward ? firstArc + step : endArc;
    for (int arc = isBackward ? endArc + step : firstArc; arc != end; arc += step) {
      int target = start + (ends[arc] >> 8) * STRIDE;
      int first = start + (arcs[arc] >> 16) * STRIDE;
      int second = start + (arcs[arc + 1] >> 16) * STRIDE;
      int third = start + (arcs[arc + 2] >> 16) * STRIDE;
      int fourth = start + (arcs[arc + 3] >> 16) * STRIDE;
      ShortVector firstUnits = ShortVector.broadcast(SHORTS, (short) arcs[arc]);
      ShortVector secondUnits = ShortVector.broadcast(SHORTS, (short) arcs[arc + 1]);
      ShortVector thirdUnits = ShortVector.broadcast(SHORTS, (short) arcs[arc + 2]);
      ShortVector fourthUnits = ShortVector.broadcast(SHORTS, (short) arcs[arc + 3]);
      for (int column = 0; column < NARROW_SIZE; column += SHORTS.length()) {
        ShortVector left =
            loadShorts(bounds, first + column)
                .add(firstUnits)
                .lanewise(UMIN, loadShorts(bounds, second + column).add(secondUnits));
        ShortVector right =
            loadShorts(bounds, third + column)
                .add(thirdUnits)
                .lanewise(UMIN, loadShorts(bounds, fourth + column).add(fourthUnits));
        loadShorts(bounds, target + column)
            .lanewise(UMIN, left.lanewise(UMIN, right))
            .intoArray(bounds, target + column);
      }
    }
  }

  /** Like {@link #relaxQuads}, over {@link #INT_BLOCK_WIDTH} columns and all listed arcs. */
  static void relaxIntQuads(
      int[] bounds, int start, int[] ends, int[] units, int arcCount, boolean isBackward) {
    int step = isBackward ? -QUAD_SIZE : QUAD_SIZE;
    int end = isBackward ? step : arcCount;
    for (int arc = isBackward ? arcCount + step : 0; arc != end; arc += step) {
      int target = start + (ends[arc] >> 8) * STRIDE;
      int first = start + (ends[arc] & 0xff) * STRIDE;
      int second = start + (ends[arc + 1] & 0xff) * STRIDE;
      int third = start + (ends[arc + 2] & 0xff) * STRIDE;
      int fourth = start + (ends[arc + 3] & 0xff) * STRIDE;
      IntVector firstUnits = IntVector.broadcast(INTS, units[arc]);
      IntVector secondUnits = IntVector.broadcast(INTS, units[arc + 1]);
      IntVector thirdUnits = IntVector.broadcast(INTS, units[arc + 2]);
      IntVector fourthUnits = IntVector.broadcast(INTS, units[arc + 3]);
      for (int column = 0; column < INT_BLOCK_WIDTH; column += INTS.length()) {
        IntVector left =
            loadInts(bounds, first + column)
                .add(firstUnits)
                .min(loadInts(bounds, second + column).add(secondUnits));
        IntVector right =
            loadInts(bounds, third + column)
                .add(thirdUnits)
                .min(loadInts(bounds, fourth + column).add(fourthUnits));
        loadInts(bounds, target + column).min(left.min(right)).intoArray(bounds, target + column);
      }
    }
  }

  /**
   * Compares {@link Region#NARROW_SIZE} columns of {@code count} rows of bounds with the units at
   * {@code unitOffset}. Each of {@code rows} is a row, shifted by 16 bits, and an addend to the
   * units. Writes two words per row, with the columns in which the bound is at least that sum.
   */
  static void findAtLeast(
      short[] entries, int start, int[] rows, int count, int unitOffset, long[] output) {
    for (int index = 0; index != count; index++) {
      int offset = start + (rows[index] >> 16) * STRIDE;
      ShortVector addend = ShortVector.broadcast(SHORTS, (short) rows[index]);
      long low = 0;
      long high = 0;
      for (int column = 0; column < NARROW_SIZE; column += SHORTS.length()) {
        ShortVector lengths = loadShorts(entries, unitOffset + column).lanewise(SADD, addend);
        long bits = loadShorts(entries, offset + column).compare(GE, lengths).toLong() << column;
        long isLow = (column - Long.SIZE) >> 31;
        low |= bits & isLow;
        high |= bits & ~isLow;
      }
      output[2 * index] = low;
      output[2 * index + 1] = high;
    }
  }

  /** Returns the bits i below 64 for which entry i at both offsets is at most {@code limit}. */
  static long findSumsAtMost(short[] entries, int firstOffset, int secondOffset, short limit) {
    long bits = 0;
    for (int column = 0; column < Long.SIZE; column += SHORTS.length()) {
      ShortVector sums =
          loadShorts(entries, firstOffset + column)
              .lanewise(SADD, loadShorts(entries, secondOffset + column));
      bits |= sums.compare(LE, limit).toLong() << column;
    }
    return bits;
  }

  /** Fills {@link Region#NARROW_SIZE} columns of {@code rowCount} rows from {@code start}. */
  static void fillRows(short[] entries, int start, int rowCount, short value) {
    for (int offset = start; offset != start + rowCount * STRIDE; offset += STRIDE) {
      for (int column = 0; column < NARROW_SIZE; column += SHORTS.length()) {
        ShortVector.broadcast(SHORTS, value).intoArray(entries, offset + column);
      }
    }
  }

  private static ShortVector loadShorts(short[] array, int offset) {
    return ShortVector.fromArray(SHORTS, array, offset);
  }

  private static IntVector loadInts(int[] array, int offset) {
    return IntVector.fromArray(INTS, array, offset);
  }
}
