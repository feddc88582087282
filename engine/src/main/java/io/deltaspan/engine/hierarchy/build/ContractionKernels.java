package io.deltaspan.engine.hierarchy.build;

import static jdk.incubator.vector.VectorOperators.UMIN;

import io.deltaspan.engine.VectorSupport;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorSpecies;

/** The vector loops of the contraction. Their results do not depend on the vector width. */
final class ContractionKernels {
  private static final VectorSpecies<Integer> SPECIES = VectorSupport.SHAPE.withLanes(int.class);

  /**
   * A vector that a loop carries is cast to this class before a method is called on it. Otherwise
   * the JIT compiler depends on a type profile, and boxes every vector if it finds none
   * (journal/vector-boxing.md).
   */
  private static final Class<? extends IntVector> TYPE = IntVector.zero(SPECIES).getClass();

  private static final VectorSpecies<Short> SHORTS = VectorSupport.SHAPE.withLanes(short.class);
  private static final Class<? extends ShortVector> SHORT_TYPE =
      ShortVector.zero(SHORTS).getClass();

  private static final int LANE_COUNT = SPECIES.length();

  /** The columns of a block. A row of a block stays in four registers. */
  static final int BLOCK_WIDTH = 4 * LANE_COUNT;

  /** The elements that {@link #findValue} compares without a branch. */
  static final int SEARCH_WIDTH = 16;

  private ContractionKernels() {}

  /**
   * Returns the first index of {@code value} among the {@code count} values from {@code start}, or
   * -1. It reads up to {@link #SEARCH_WIDTH} further elements.
   */
  static int findValue(int[] values, int start, int count, int value) {
    int end = start + count;
    for (int offset = start; ; offset += SEARCH_WIDTH) {
      long matches = 1L << SEARCH_WIDTH;
      if (VectorSupport.HAS_INTRINSICS) {
        for (int lane = 0; lane < SEARCH_WIDTH; lane += LANE_COUNT) {
          matches |= IntVector.fromArray(SPECIES, values, offset + lane).eq(value).toLong() << lane;
        }
      } else {
        for (int lane = 0; lane < SEARCH_WIDTH; lane++) {
          matches |= (values[offset + lane] == value ? 1L : 0) << lane;
        }
      }
      int index = offset + Long.numberOfTrailingZeros(matches);
      if (index >= end) {
        return -1;
      }
      if (index < offset + SEARCH_WIDTH) {
        return index;
      }
    }
  }

  /**
   * In the block at {@code start}, lowers the row at {@code offsetInBlock} to the minimum, over the
   * arcs {@code [firstArc, endArc)}, of the row in the low byte of the arc's ends plus its weight.
   */
  static void relaxRow(
      int[] block,
      int start,
      int offsetInBlock,
      int[] arcEnds,
      int[] arcWeights,
      int firstArc,
      int endArc) {
    int rowOffset = start + offsetInBlock;
    IntVector first = IntVector.fromArray(SPECIES, block, rowOffset);
    IntVector second = IntVector.fromArray(SPECIES, block, rowOffset + LANE_COUNT);
    IntVector third = IntVector.fromArray(SPECIES, block, rowOffset + 2 * LANE_COUNT);
    IntVector fourth = IntVector.fromArray(SPECIES, block, rowOffset + 3 * LANE_COUNT);
    for (int arc = firstArc; arc < endArc; arc++) {
      int offset = start + (arcEnds[arc] & 0xff) * BLOCK_WIDTH;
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

  /** Like the other overload, for twice as many columns of 15 bits. */
  static void relaxRow(
      short[] block,
      int start,
      int offsetInBlock,
      int[] arcEnds,
      int[] arcWeights,
      int firstArc,
      int endArc) {
    int rowOffset = start + offsetInBlock;
    int step = SHORTS.length();
    ShortVector first = ShortVector.fromArray(SHORTS, block, rowOffset);
    ShortVector second = ShortVector.fromArray(SHORTS, block, rowOffset + step);
    ShortVector third = ShortVector.fromArray(SHORTS, block, rowOffset + 2 * step);
    ShortVector fourth = ShortVector.fromArray(SHORTS, block, rowOffset + 3 * step);
    for (int arc = firstArc; arc < endArc; arc++) {
      int offset = start + (arcEnds[arc] & 0xff) * 2 * BLOCK_WIDTH;
      ShortVector weight = ShortVector.broadcast(SHORTS, (short) arcWeights[arc]);
      first = ShortVector.fromArray(SHORTS, block, offset).add(weight).lanewise(UMIN, first);
      second =
          ShortVector.fromArray(SHORTS, block, offset + step).add(weight).lanewise(UMIN, second);
      third =
          ShortVector.fromArray(SHORTS, block, offset + 2 * step).add(weight).lanewise(UMIN, third);
      fourth =
          ShortVector.fromArray(SHORTS, block, offset + 3 * step)
              .add(weight)
              .lanewise(UMIN, fourth);
    }
    SHORT_TYPE.cast(first).intoArray(block, rowOffset);
    SHORT_TYPE.cast(second).intoArray(block, rowOffset + step);
    SHORT_TYPE.cast(third).intoArray(block, rowOffset + 2 * step);
    SHORT_TYPE.cast(fourth).intoArray(block, rowOffset + 3 * step);
  }
}
