package io.deltaspan.engine.hierarchy.build;

import static jdk.incubator.vector.VectorOperators.LE;
import static jdk.incubator.vector.VectorOperators.SADD;
import static jdk.incubator.vector.VectorOperators.UMIN;

import io.deltaspan.engine.VectorSupport;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * The vector loops of the contraction, for matrices of 15 and of 30 bits. Their results do not
 * depend on the vector width. No loop carries a vector, so none depends on a type profile
 * (journal/vector-boxing.md).
 */
final class ContractionKernels {
  /** Two entries can be added without overflow. */
  static final int INT_INFINITY = (1 << 30) - 1;

  /** The words of a set of rows. */
  static final int SET_LENGTH = Region.MAX_SIZE / Long.SIZE;

  private static final VectorSpecies<Integer> INTS = VectorSupport.SHAPE.withLanes(int.class);
  private static final VectorSpecies<Short> SHORTS = VectorSupport.SHAPE.withLanes(short.class);
  private static final int INT_LANES = INTS.length();
  private static final int SHORT_LANES = SHORTS.length();

  /** The columns that one call of {@code relaxQuads} covers. */
  static final int INT_BLOCK_WIDTH = 4 * INT_LANES;

  static final int SHORT_BLOCK_WIDTH = 4 * SHORT_LANES;

  private ContractionKernels() {}

  /**
   * One Bellman-Ford sweep over a block of columns, whose first row is at {@code start}. Each of
   * the arcs lowers its source's row to its target's plus its units. Four consecutive arcs have one
   * source, so no branch depends on a degree.
   *
   * @param step plus or minus {@link Region#QUAD_LENGTH}
   */
  static void relaxQuads(
      short[] matrix, int start, int stride, int[] ends, int[] units, int arc, int end, int step) {
    for (; arc != end; arc += step) {
      int row3 = start + (ends[arc + 3] & 0xff) * stride;
      int row0 = start + (ends[arc] & 0xff) * stride;
      int row1 = start + (ends[arc + 1] & 0xff) * stride;
      int row2 = start + (ends[arc + 2] & 0xff) * stride;
      int source = start + (ends[arc] >> 8) * stride;
      ShortVector units3 = ShortVector.broadcast(SHORTS, (short) units[arc + 3]);
      ShortVector units0 = ShortVector.broadcast(SHORTS, (short) units[arc]);
      ShortVector units1 = ShortVector.broadcast(SHORTS, (short) units[arc + 1]);
      ShortVector units2 = ShortVector.broadcast(SHORTS, (short) units[arc + 2]);
      for (int column = 0; column < SHORT_BLOCK_WIDTH; column += SHORT_LANES) {
        ShortVector.fromArray(SHORTS, matrix, row0 + column)
            .add(units0)
            .lanewise(UMIN, ShortVector.fromArray(SHORTS, matrix, row1 + column).add(units1))
            .lanewise(UMIN, ShortVector.fromArray(SHORTS, matrix, row2 + column).add(units2))
            .lanewise(UMIN, ShortVector.fromArray(SHORTS, matrix, row3 + column).add(units3))
            .lanewise(UMIN, ShortVector.fromArray(SHORTS, matrix, source + column))
            .intoArray(matrix, source + column);
      }
    }
  }

  static void relaxQuads(
      int[] matrix, int start, int stride, int[] ends, int[] units, int arc, int end, int step) {
    for (; arc != end; arc += step) {
      int row3 = start + (ends[arc + 3] & 0xff) * stride;
      int row0 = start + (ends[arc] & 0xff) * stride;
      int row1 = start + (ends[arc + 1] & 0xff) * stride;
      int row2 = start + (ends[arc + 2] & 0xff) * stride;
      int source = start + (ends[arc] >> 8) * stride;
      IntVector units3 = IntVector.broadcast(INTS, units[arc + 3]);
      IntVector units0 = IntVector.broadcast(INTS, units[arc]);
      IntVector units1 = IntVector.broadcast(INTS, units[arc + 1]);
      IntVector units2 = IntVector.broadcast(INTS, units[arc + 2]);
      for (int column = 0; column < INT_BLOCK_WIDTH; column += INT_LANES) {
        IntVector.fromArray(INTS, matrix, row0 + column)
            .add(units0)
            .min(IntVector.fromArray(INTS, matrix, row1 + column).add(units1))
            .min(IntVector.fromArray(INTS, matrix, row2 + column).add(units2))
            .min(IntVector.fromArray(INTS, matrix, row3 + column).add(units3))
            .min(IntVector.fromArray(INTS, matrix, source + column))
            .intoArray(matrix, source + column);
      }
    }
  }

  /**
   * In the 64 columns from {@code start}, counts the pairs of one of {@code rows} and one of {@code
   * targets} whose entry is at least the row's {@code units} plus the entry at {@code pivot}.
   */
  static int countUnbeaten(
      short[] matrix,
      int start,
      int stride,
      int pivot,
      long targets,
      int[] rows,
      int[] units,
      int first,
      int end) {
    int pairCount = 0;
    for (int index = first; index != end; index++) {
      int source = start + (rows[index] & 0xff) * stride;
      ShortVector addend = ShortVector.broadcast(SHORTS, (short) units[index]);
      long bits = 0;
      for (int column = 0; column < Long.SIZE; column += SHORT_LANES) {
        bits |=
            ShortVector.fromArray(SHORTS, matrix, pivot + column)
                    .lanewise(SADD, addend)
                    .compare(LE, ShortVector.fromArray(SHORTS, matrix, source + column))
                    .toLong()
                << column;
      }
      pairCount += Long.bitCount(bits & targets);
    }
    return pairCount;
  }

  static int countUnbeaten(
      int[] matrix,
      int start,
      int stride,
      int pivot,
      long targets,
      int[] rows,
      int[] units,
      int first,
      int end) {
    int pairCount = 0;
    for (int index = first; index != end; index++) {
      int source = start + (rows[index] & 0xff) * stride;
      IntVector addend = IntVector.broadcast(INTS, units[index]);
      long bits = 0;
      for (int column = 0; column < Long.SIZE; column += INT_LANES) {
        bits |=
            IntVector.fromArray(INTS, matrix, pivot + column)
                    .add(addend)
                    .min(IntVector.broadcast(INTS, INT_INFINITY))
                    .compare(LE, IntVector.fromArray(INTS, matrix, source + column))
                    .toLong()
                << column;
      }
      pairCount += Long.bitCount(bits & targets);
    }
    return pairCount;
  }

  /**
   * In the 64 columns of {@code word}, which begin at {@code start}, lowers each of {@code rows} to
   * the row {@code pivot} plus its {@code units}. Writes to {@code output} the members of the
   * pivot's set whose entry was at least that sum less {@code margin}, and counts those that the
   * row's set lacks.
   */
  static int relaxNeighbors(
      short[] matrix,
      int start,
      int stride,
      int pivot,
      int word,
      long[] sets,
      int[] rows,
      int[] units,
      int count,
      int margin,
      long[] output) {
    int pivotRow = start + pivot * stride;
    long targets = sets[pivot * SET_LENGTH + word];
    int pairCount = 0;
    for (int index = 0; index != count; index++) {
      int row = rows[index];
      int source = start + row * stride;
      ShortVector addend = ShortVector.broadcast(SHORTS, (short) units[index]);
      long bits = 0;
      for (int column = 0; column < Long.SIZE; column += SHORT_LANES) {
        ShortVector sums =
            ShortVector.fromArray(SHORTS, matrix, pivotRow + column).lanewise(SADD, addend);
        ShortVector bounds = ShortVector.fromArray(SHORTS, matrix, source + column);
        bits |=
            sums.sub(ShortVector.broadcast(SHORTS, (short) margin)).compare(LE, bounds).toLong()
                << column;
        sums.min(bounds).intoArray(matrix, source + column);
      }
      bits &= targets;
      output[index * SET_LENGTH + word] = bits;
      pairCount += Long.bitCount(bits & ~sets[row * SET_LENGTH + word]);
    }
    return pairCount;
  }

  static int relaxNeighbors(
      int[] matrix,
      int start,
      int stride,
      int pivot,
      int word,
      long[] sets,
      int[] rows,
      int[] units,
      int count,
      int margin,
      long[] output) {
    int pivotRow = start + pivot * stride;
    long targets = sets[pivot * SET_LENGTH + word];
    int pairCount = 0;
    for (int index = 0; index != count; index++) {
      int row = rows[index];
      int source = start + row * stride;
      IntVector addend = IntVector.broadcast(INTS, units[index]);
      long bits = 0;
      for (int column = 0; column < Long.SIZE; column += INT_LANES) {
        IntVector sums =
            IntVector.fromArray(INTS, matrix, pivotRow + column)
                .add(addend)
                .min(IntVector.broadcast(INTS, INT_INFINITY));
        IntVector bounds = IntVector.fromArray(INTS, matrix, source + column);
        bits |= sums.sub(IntVector.broadcast(INTS, margin)).compare(LE, bounds).toLong() << column;
        sums.min(bounds).intoArray(matrix, source + column);
      }
      bits &= targets;
      output[index * SET_LENGTH + word] = bits;
      pairCount += Long.bitCount(bits & ~sets[row * SET_LENGTH + word]);
    }
    return pairCount;
  }
}
