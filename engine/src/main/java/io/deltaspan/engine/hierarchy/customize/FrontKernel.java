package io.deltaspan.engine.hierarchy.customize;

import static jdk.incubator.vector.IntVector.broadcast;
import static jdk.incubator.vector.IntVector.fromArray;

import io.deltaspan.engine.VectorSupport;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * The vector loops of dense min-plus matrices. Parameters that name a row or a matrix are indexes
 * into {@code memory}, whose values all lie in {@code [0, INFINITY]}. A loop covers whole vectors,
 * so it also computes meaningless lanes beyond a row's length, which no valid lane depends on.
 *
 * <p>Most loops run a few times. They end on {@code !=}, so that the JIT compiler does not unroll
 * them. No helper takes or returns a vector, which would be boxed wherever it is not inlined.
 */
final class FrontKernel {
  /** The sum of two values does not overflow. */
  static final int INFINITY = (1 << 30) - 1;

  private static final VectorSpecies<Integer> SPECIES = VectorSupport.SHAPE.withLanes(int.class);

  /** Keeps a vector that a loop carries from being boxed (journal/vector-boxing.md). */
  private static final Class<? extends IntVector> TYPE = IntVector.zero(SPECIES).getClass();

  static final int LANE_COUNT = SPECIES.length();

  /** The rows that {@link #relaxTile} and {@link #relaxWideTile} keep in registers. */
  static final int TILE_HEIGHT = 4;

  private FrontKernel() {}

  static int roundToVectors(int columnCount) {
    return (columnCount + LANE_COUNT - 1) & -LANE_COUNT;
  }

  /** Sets the lower triangle of a matrix to {@link #INFINITY}. */
  static void clearTriangle(int[] memory, int matrix, int stride, int size) {
    for (int column = 0; column < size; column += LANE_COUNT) {
      int end = matrix + size * stride + column;
      for (int index = matrix + column * stride + column; index != end; index += stride) {
        broadcast(SPECIES, INFINITY).intoArray(memory, index);
      }
    }
  }

  static void fillInfinity(int[] memory, int row, int length) {
    for (int end = row + roundToVectors(length); row != end; row += LANE_COUNT) {
      broadcast(SPECIES, INFINITY).intoArray(memory, row);
    }
  }

  static void copyRow(int[] memory, int row, int[] output, int outputRow, int length) {
    for (int column = 0, end = roundToVectors(length); column != end; column += LANE_COUNT) {
      fromArray(SPECIES, memory, row + column).intoArray(output, outputRow + column);
    }
  }

  /**
   * Lowers one vector of four rows by {@code count} pivots. Each has a vector of {@code lanes} and
   * four consecutive {@code multipliers}; all rows lie {@code stride} apart.
   */
  static void relaxTile(int[] memory, int tile, int stride, int lanes, int multipliers, int count) {
    IntVector best0 = fromArray(SPECIES, memory, tile);
    IntVector best1 = fromArray(SPECIES, memory, tile + stride);
    IntVector best2 = fromArray(SPECIES, memory, tile + 2 * stride);
    IntVector best3 = fromArray(SPECIES, memory, tile + 3 * stride);
    for (int end = lanes + count * stride; lanes != end; lanes += stride, multipliers += stride) {
      IntVector pivot = fromArray(SPECIES, memory, lanes);
      best3 = pivot.add(broadcast(SPECIES, memory[multipliers + 3])).min(best3);
      best0 = pivot.add(broadcast(SPECIES, memory[multipliers])).min(best0);
      best1 = pivot.add(broadcast(SPECIES, memory[multipliers + 1])).min(best1);
      best2 = pivot.add(broadcast(SPECIES, memory[multipliers + 2])).min(best2);
    }
    TYPE.cast(best0).intoArray(memory, tile);
    TYPE.cast(best1).intoArray(memory, tile + stride);
    TYPE.cast(best2).intoArray(memory, tile + 2 * stride);
    TYPE.cast(best3).intoArray(memory, tile + 3 * stride);
  }

  /** {@link #relaxTile} for two vectors of each row. */
  static void relaxWideTile(
      int[] memory, int tile, int stride, int lanes, int multipliers, int count) {
    IntVector left0 = fromArray(SPECIES, memory, tile);
    IntVector left1 = fromArray(SPECIES, memory, tile + stride);
    IntVector left2 = fromArray(SPECIES, memory, tile + 2 * stride);
    IntVector left3 = fromArray(SPECIES, memory, tile + 3 * stride);
    IntVector right0 = fromArray(SPECIES, memory, tile + LANE_COUNT);
    IntVector right1 = fromArray(SPECIES, memory, tile + LANE_COUNT + stride);
    IntVector right2 = fromArray(SPECIES, memory, tile + LANE_COUNT + 2 * stride);
    IntVector right3 = fromArray(SPECIES, memory, tile + LANE_COUNT + 3 * stride);
    for (int end = lanes + count * stride; lanes != end; lanes += stride, multipliers += stride) {
      IntVector left = fromArray(SPECIES, memory, lanes);
      IntVector right = fromArray(SPECIES, memory, lanes + LANE_COUNT);
      IntVector weight = broadcast(SPECIES, memory[multipliers + 3]);
      left3 = left.add(weight).min(left3);
      right3 = right.add(weight).min(right3);
      weight = broadcast(SPECIES, memory[multipliers]);
      left0 = left.add(weight).min(left0);
      right0 = right.add(weight).min(right0);
      weight = broadcast(SPECIES, memory[multipliers + 1]);
      left1 = left.add(weight).min(left1);
      right1 = right.add(weight).min(right1);
      weight = broadcast(SPECIES, memory[multipliers + 2]);
      left2 = left.add(weight).min(left2);
      right2 = right.add(weight).min(right2);
    }
    TYPE.cast(left0).intoArray(memory, tile);
    TYPE.cast(left1).intoArray(memory, tile + stride);
    TYPE.cast(left2).intoArray(memory, tile + 2 * stride);
    TYPE.cast(left3).intoArray(memory, tile + 3 * stride);
    TYPE.cast(right0).intoArray(memory, tile + LANE_COUNT);
    TYPE.cast(right1).intoArray(memory, tile + LANE_COUNT + stride);
    TYPE.cast(right2).intoArray(memory, tile + LANE_COUNT + 2 * stride);
    TYPE.cast(right3).intoArray(memory, tile + LANE_COUNT + 3 * stride);
  }

  /**
   * Eliminates four rows among themselves, in their first {@code length} columns. {@code weight21}
   * multiplies row 2 for row 1, and so on.
   */
  static void relaxDiagonal(
      int[] memory,
      int tile,
      int stride,
      int length,
      int weight32,
      int weight31,
      int weight30,
      int weight21,
      int weight20,
      int weight10) {
    int end = tile + roundToVectors(length);
    do {
      IntVector row3 = fromArray(SPECIES, memory, tile + 3 * stride);
      IntVector row2 =
          row3.add(broadcast(SPECIES, weight32)).min(fromArray(SPECIES, memory, tile + 2 * stride));
      IntVector row1 =
          row3.add(broadcast(SPECIES, weight31))
              .min(fromArray(SPECIES, memory, tile + stride))
              .min(row2.add(broadcast(SPECIES, weight21)));
      row3.add(broadcast(SPECIES, weight30))
          .min(fromArray(SPECIES, memory, tile))
          .min(row2.add(broadcast(SPECIES, weight20)))
          .min(row1.add(broadcast(SPECIES, weight10)))
          .intoArray(memory, tile);
      row1.intoArray(memory, tile + stride);
      row2.intoArray(memory, tile + 2 * stride);
      tile += LANE_COUNT;
    } while (tile != end);
  }

  /**
   * Lowers one vector in several rows of a parent by a child's rows, from {@code childRow} on.
   *
   * @param laneMap a vector with the child's column for each lane, or {@link #INFINITY}
   * @param firstColumn the child's column at {@code childRow}
   * @param parentRows the row of the parent for each of {@code [firstEntry, endEntry)}
   */
  static void addToParent(
      int[] memory,
      int parent,
      int parentStride,
      int childRow,
      int childStride,
      int laneMap,
      int firstColumn,
      int[] parentRows,
      int firstEntry,
      int endEntry) {
    IntVector columns = fromArray(SPECIES, memory, laneMap);
    IntVector floor =
        broadcast(SPECIES, 0).blend(columns, columns.eq(broadcast(SPECIES, INFINITY)));
    IntVector lanes = columns.sub(broadcast(SPECIES, firstColumn));
    for (int entry = firstEntry; entry != endEntry; entry++, childRow += childStride) {
      int index = parent + parentRows[entry] * parentStride;
      fromArray(SPECIES, memory, index)
          .min(TYPE.cast(lanes.selectFrom(fromArray(SPECIES, memory, childRow))).max(floor))
          .intoArray(memory, index);
    }
  }

  /**
   * Copies to one vector of a child's rows the lanes that one vector of its parent's rows has. It
   * keeps the lanes with earlier columns, and overwrites those with later ones.
   *
   * @param laneMap a vector with the parent's column for each lane
   * @param firstColumn the parent's column at {@code parent}
   */
  static void copyToChild(
      int[] memory,
      int parent,
      int parentStride,
      int childRow,
      int childStride,
      int laneMap,
      int firstColumn,
      int[] parentRows,
      int firstEntry,
      int endEntry) {
    IntVector lanes = fromArray(SPECIES, memory, laneMap).sub(broadcast(SPECIES, firstColumn));
    for (int entry = firstEntry; entry != endEntry; entry++, childRow += childStride) {
      IntVector row = fromArray(SPECIES, memory, parent + parentRows[entry] * parentStride);
      fromArray(SPECIES, memory, childRow)
          .blend(lanes.selectFrom(row), lanes.compare(VectorOperators.GE, broadcast(SPECIES, 0)))
          .intoArray(memory, childRow);
    }
  }

  /**
   * Sets one vector of {@code bounds} to the min-plus product of {@code count} weights and rows.
   */
  static void multiplyDense(
      int[] memory, int bounds, int[] weights, int weight, int lanes, int stride, int count) {
    IntVector best = broadcast(SPECIES, INFINITY);
    for (int end = lanes + count * stride; lanes != end; lanes += stride) {
      best = fromArray(SPECIES, memory, lanes).add(broadcast(SPECIES, weights[weight++])).min(best);
    }
    TYPE.cast(best).intoArray(memory, bounds);
  }

  /** {@link #multiplyDense} for two vectors. */
  static void multiplyWideDense(
      int[] memory, int bounds, int[] weights, int weight, int lanes, int stride, int count) {
    IntVector left = broadcast(SPECIES, INFINITY);
    IntVector right = broadcast(SPECIES, INFINITY);
    for (int end = lanes + count * stride; lanes != end; lanes += stride) {
      IntVector factor = broadcast(SPECIES, weights[weight++]);
      left = fromArray(SPECIES, memory, lanes).add(factor).min(left);
      right = fromArray(SPECIES, memory, lanes + LANE_COUNT).add(factor).min(right);
    }
    TYPE.cast(left).intoArray(memory, bounds);
    TYPE.cast(right).intoArray(memory, bounds + LANE_COUNT);
  }

  /** Lowers four vectors of {@code bounds} by the rows that {@code arcs} lists, with weights. */
  static void multiplySparse(
      int[] memory, int bounds, int lanes, int stride, int[] arcs, int arcCount) {
    IntVector best0 = fromArray(SPECIES, memory, bounds);
    IntVector best1 = fromArray(SPECIES, memory, bounds + LANE_COUNT);
    IntVector best2 = fromArray(SPECIES, memory, bounds + 2 * LANE_COUNT);
    IntVector best3 = fromArray(SPECIES, memory, bounds + 3 * LANE_COUNT);
    for (int index = 0; index != 2 * arcCount; index += 2) {
      int row = lanes + arcs[index] * stride;
      IntVector weight = broadcast(SPECIES, arcs[index + 1]);
      best3 = fromArray(SPECIES, memory, row + 3 * LANE_COUNT).add(weight).min(best3);
      best0 = fromArray(SPECIES, memory, row).add(weight).min(best0);
      best1 = fromArray(SPECIES, memory, row + LANE_COUNT).add(weight).min(best1);
      best2 = fromArray(SPECIES, memory, row + 2 * LANE_COUNT).add(weight).min(best2);
    }
    TYPE.cast(best0).intoArray(memory, bounds);
    TYPE.cast(best1).intoArray(memory, bounds + LANE_COUNT);
    TYPE.cast(best2).intoArray(memory, bounds + 2 * LANE_COUNT);
    TYPE.cast(best3).intoArray(memory, bounds + 3 * LANE_COUNT);
  }

  /** Returns the smallest weight that is below its bound, or {@link #INFINITY}. */
  static int findLightestArc(int[] memory, int bounds, int weights, int length) {
    IntVector best = broadcast(SPECIES, INFINITY);
    for (int column = 0, end = roundToVectors(length); column != end; column += LANE_COUNT) {
      IntVector lanes = fromArray(SPECIES, memory, weights + column);
      best =
          broadcast(SPECIES, INFINITY)
              .blend(lanes, lanes.lt(fromArray(SPECIES, memory, bounds + column)))
              .min(best);
    }
    return TYPE.cast(best).reduceLanes(VectorOperators.MIN);
  }

  /**
   * Returns a bit for each of {@code length} weights, 1 to 64, that is below both {@code limit} and
   * its bound plus {@code margin}.
   */
  static long findLighterArcs(
      int[] memory, int bounds, int[] weights, int row, int length, int margin, int limit) {
    long bits = 0;
    int column = 0;
    int end = roundToVectors(length);
    do {
      IntVector limits =
          fromArray(SPECIES, memory, bounds + column)
              .add(broadcast(SPECIES, margin))
              .min(broadcast(SPECIES, limit));
      bits |= fromArray(SPECIES, weights, row + column).lt(limits).toLong() << column;
      column += LANE_COUNT;
    } while (column != end);
    return bits & -1L >>> -length;
  }

  /**
   * Sets a row of {@code distances} to the smaller of weight and bound, but at least 1, and to
   * {@link #INFINITY} at the column {@code length}. Also merges the bits of each weight plus 1 into
   * the vector {@code usedBits}.
   */
  static void storeDistances(
      int[] memory,
      int distances,
      int bounds,
      int[] weights,
      int row,
      int floor,
      int length,
      int usedBits) {
    for (int column = 0, end = roundToVectors(length + 1); column != end; column += LANE_COUNT) {
      IntVector floors = fromArray(SPECIES, memory, floor + column);
      IntVector lanes = fromArray(SPECIES, weights, row + column).max(floors);
      lanes
          .min(fromArray(SPECIES, memory, bounds + column))
          .max(floors.max(broadcast(SPECIES, 1)))
          .intoArray(memory, distances + column);
      lanes
          .add(broadcast(SPECIES, 1))
          .or(fromArray(SPECIES, memory, usedBits))
          .intoArray(memory, usedBits);
    }
  }
}
