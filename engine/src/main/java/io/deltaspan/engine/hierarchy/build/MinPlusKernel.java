package io.deltaspan.engine.hierarchy.build;

import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** Bellman-Ford relaxation of one block of a distance matrix, with the columns as SIMD lanes. */
final class MinPlusKernel {
  private static final VectorSpecies<Integer> SPECIES = IntVector.SPECIES_PREFERRED;

  /**
   * A vector that a loop carries is cast to this class before a method is called on it. Otherwise
   * the JIT compiler depends on a type profile, and boxes every vector if it finds none
   * (journal/vector-boxing.md).
   */
  private static final Class<? extends IntVector> TYPE = IntVector.zero(SPECIES).getClass();

  private static final int LANE_COUNT = SPECIES.length();

  /** The columns of a block. A row of a block stays in four registers. */
  static final int BLOCK_WIDTH = 4 * LANE_COUNT;

  private MinPlusKernel() {}

  /**
   * Returns the first index of the smallest of {@code count} values. It overwrites the rest of
   * their last vector.
   */
  static int findMinimum(int[] values, int count) {
    for (int index = count; index % LANE_COUNT != 0; index++) {
      values[index] = Integer.MAX_VALUE;
    }
    IntVector minima = IntVector.fromArray(SPECIES, values, 0);
    for (int index = LANE_COUNT; index < count; index += LANE_COUNT) {
      minima = IntVector.fromArray(SPECIES, values, index).min(minima);
    }
    int minimum = TYPE.cast(minima).reduceLanes(VectorOperators.MIN);
    for (int index = 0; ; index += LANE_COUNT) {
      int lane = IntVector.fromArray(SPECIES, values, index).eq(minimum).firstTrue();
      if (lane < LANE_COUNT) {
        return index + lane;
      }
    }
  }

  /**
   * In the block at {@code start}, lowers the row at {@code offsetInBlock} to the minimum, over the
   * arcs {@code [firstArc, endArc)}, of the row at the arc's offset plus its weight.
   */
  static void relaxRow(
      int[] block,
      int start,
      int offsetInBlock,
      int[] arcOffsets,
      int[] arcWeights,
      int firstArc,
      int endArc) {
    int rowOffset = start + offsetInBlock;
    IntVector first = IntVector.fromArray(SPECIES, block, rowOffset);
    IntVector second = IntVector.fromArray(SPECIES, block, rowOffset + LANE_COUNT);
    IntVector third = IntVector.fromArray(SPECIES, block, rowOffset + 2 * LANE_COUNT);
    IntVector fourth = IntVector.fromArray(SPECIES, block, rowOffset + 3 * LANE_COUNT);
    for (int arc = firstArc; arc < endArc; arc++) {
      int offset = start + arcOffsets[arc];
      IntVector weight = IntVector.broadcast(SPECIES, arcWeights[arc]);
      first = IntVector.fromArray(SPECIES, block, offset).add(weight).min(first);
      second = IntVector.fromArray(SPECIES, block, offset + LANE_COUNT).add(weight).min(second);
      third = IntVector.fromArray(SPECIES, block, offset + 2 * LANE_COUNT).add(weight).min(third);
      fourth = IntVector.fromArray(SPECIES, block, offset + 3 * LANE_COUNT).add(weight).min(fourth);
    }
    TYPE.cast(first).intoArray(block, rowOffset);
    TYPE.cast(second).intoArray(block, rowOffset + LANE_COUNT);
    TYPE.cast(third).intoArray(block, rowOffset + 2 * LANE_COUNT);
    TYPE.cast(fourth).intoArray(block, rowOffset + 3 * LANE_COUNT);
  }
}
