package io.deltaspan.engine.index.contraction;

import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorSpecies;

/** Bellman-Ford relaxation of one block of a distance matrix, with the columns as SIMD lanes. */
final class MinPlusKernel {
  private static final VectorSpecies<Integer> SPECIES = IntVector.SPECIES_PREFERRED;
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
    IntVector first = load(block, rowOffset, 0);
    IntVector second = load(block, rowOffset, 1);
    IntVector third = load(block, rowOffset, 2);
    IntVector fourth = load(block, rowOffset, 3);
    for (int arc = firstArc; arc < endArc; arc++) {
      int offset = arcOffsets[arc];
      IntVector weight = IntVector.broadcast(SPECIES, arcWeights[arc]);
      first = first.min(load(block, offset, 0).add(weight));
      second = second.min(load(block, offset, 1).add(weight));
      third = third.min(load(block, offset, 2).add(weight));
      fourth = fourth.min(load(block, offset, 3).add(weight));
    }
    first.intoArray(block, rowOffset);
    second.intoArray(block, rowOffset + LANE_COUNT);
    third.intoArray(block, rowOffset + 2 * LANE_COUNT);
    fourth.intoArray(block, rowOffset + 3 * LANE_COUNT);
  }

  private static IntVector load(int[] block, int rowOffset, int vectorIndex) {
    return IntVector.fromArray(SPECIES, block, rowOffset + vectorIndex * LANE_COUNT);
  }
}
