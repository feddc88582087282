package io.deltaspan.engine.index.contraction;

import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorSpecies;

/** Bellman-Ford relaxation of one block of a distance matrix, with the columns as SIMD lanes. */
public final class MinPlusKernel {
  private static final VectorSpecies<Integer> SPECIES = IntVector.SPECIES_PREFERRED;
  private static final int LANE_COUNT = SPECIES.length();

  /** The columns of a block. A row of a block stays in four registers. */
  public static final int BLOCK_WIDTH = 4 * LANE_COUNT;

  private MinPlusKernel() {}

  /**
   * Sets the row at offset {@code outputRow} to the minimum of the one at {@code inputRow} and, for
   * each arc in {@code [firstArc, endArc)}, the row at the arc's offset plus its weight. All values
   * must be below 2^30. Returns whether an arc lowered any column.
   */
  public static boolean lowerRow(int[] block, int inputRow, int outputRow, int[] arcOffsets, int[] arcWeights, int firstArc, int endArc) {
    IntVector first = load(block, inputRow, 0);
    IntVector second = load(block, inputRow, 1);
    IntVector third = load(block, inputRow, 2);
    IntVector fourth = load(block, inputRow, 3);
    for (int arc = firstArc; arc < endArc; arc++) {
      int offset = arcOffsets[arc];
      IntVector weight = IntVector.broadcast(SPECIES, arcWeights[arc]);
      first = first.min(load(block, offset, 0).add(weight));
      second = second.min(load(block, offset, 1).add(weight));
      third = third.min(load(block, offset, 2).add(weight));
      fourth = fourth.min(load(block, offset, 3).add(weight));
    }
    IntVector differences = first.sub(load(block, inputRow, 0)).or(second.sub(load(block, inputRow, 1))).or(third.sub(load(block, inputRow, 2))).or(fourth.sub(load(block, inputRow, 3)));
    first.intoArray(block, outputRow);
    second.intoArray(block, outputRow + LANE_COUNT);
    third.intoArray(block, outputRow + 2 * LANE_COUNT);
    fourth.intoArray(block, outputRow + 3 * LANE_COUNT);
    return differences.lt(0).anyTrue();
  }

  /**
   * Tests for a column in which {@code arcRow} plus {@code weight} attains the value of {@code
   * finalRow}, and {@code currentRow} does not.
   */
  public static boolean closesGap(int[] block, int arcRow, int weight, int currentRow, int finalRow) {
    IntVector signs = IntVector.zero(SPECIES);
    for (int index = 0; index < BLOCK_WIDTH / LANE_COUNT; index++) {
      IntVector distance = load(block, finalRow, index);
      IntVector attained = load(block, arcRow, index).add(weight - 1).sub(distance);
      signs = signs.or(attained.and(distance.sub(load(block, currentRow, index))));
    }
    return signs.lt(0).anyTrue();
  }

  private static IntVector load(int[] block, int rowOffset, int vectorIndex) {
    return IntVector.fromArray(SPECIES, block, rowOffset + vectorIndex * LANE_COUNT);
  }
}
