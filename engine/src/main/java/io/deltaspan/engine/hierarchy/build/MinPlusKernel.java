package io.deltaspan.engine.hierarchy.build;

import jdk.incubator.vector.IntVector;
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
   * Lowers the row at {@code rowOffset} to the minimum, over the arcs {@code [firstArc, endArc)},
   * of the row at the arc's offset plus its weight.
   */
  static void relaxRow(
      int[] block, int rowOffset, int[] arcOffsets, int[] arcWeights, int firstArc, int endArc) {
    IntVector first = IntVector.fromArray(SPECIES, block, rowOffset);
    IntVector second = IntVector.fromArray(SPECIES, block, rowOffset + LANE_COUNT);
    IntVector third = IntVector.fromArray(SPECIES, block, rowOffset + 2 * LANE_COUNT);
    IntVector fourth = IntVector.fromArray(SPECIES, block, rowOffset + 3 * LANE_COUNT);
    for (int arc = firstArc; arc < endArc; arc++) {
      int offset = arcOffsets[arc];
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
