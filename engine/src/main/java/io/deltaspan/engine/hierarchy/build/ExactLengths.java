package io.deltaspan.engine.hierarchy.build;

import static io.deltaspan.format.WeightFormat.OVERFLOW;
import static io.deltaspan.format.WeightFormat.UNREACHABLE;

import java.util.Arrays;

/**
 * Decides the comparisons for which a rounded {@link DistanceMatrix} is too coarse, above all ties.
 * It adds the exact weights along the paths that the matrix shows to be nearly shortest, and
 * memoizes each length. A graph without ties therefore pays nothing for its precision.
 *
 * <p>Each length is that of a real walk. It may exceed the distance where a cycle of tiny weights
 * interrupts the recursion, which can hide a witness but never invent one.
 */
final class ExactLengths {
  private static final int ENTRY_COUNT = Region.MAX_SIZE * Region.MAX_SIZE;

  private final Region region;
  private final DistanceMatrix matrix;
  private final ArcWeights weights;
  private final long[] zero;
  private final long[] candidate;
  private final long[] limit;
  private long[] lengths = new long[0];

  /** Per entry: the {@link DistanceMatrix#generation} for which its length was computed. */
  private int[] generations = new int[0];

  ExactLengths(Region region, DistanceMatrix matrix, ArcWeights weights) {
    this.region = region;
    this.matrix = matrix;
    this.weights = weights;
    zero = new long[weights.arithmetic.getWordCount()];
    candidate = zero.clone();
    limit = zero.clone();
  }

  /** Tests whether {@code weight} plus a path is at most {@code first} plus {@code second}. */
  boolean isAtMost(long weight, int row, int column, long first, long second) {
    if (lengths.length == 0) {
      lengths = new long[ENTRY_COUNT * zero.length];
      generations = new int[ENTRY_COUNT];
    }
    if (!computeLength(row, column)) {
      return false;
    }
    weights.extendDistance(lengths, getEntry(row, column), weight, candidate);
    weights.extendDistance(zero, 0, first, limit);
    weights.extendDistance(limit, 0, second, limit);
    // A saturated sum may be longer than the limit, and may pass through the tested arc.
    return candidate[0] < OVERFLOW
        && weights.arithmetic.compareDistances(candidate, 0, limit, 0) <= 0;
  }

  /** Returns whether a path is known. */
  private boolean computeLength(int row, int column) {
    int entry = getEntry(row, column);
    int offset = entry * zero.length;
    if (generations[entry] != matrix.generation) {
      generations[entry] = matrix.generation;
      Arrays.fill(lengths, offset, offset + zero.length, 0);
      if (row != column) {
        lengths[offset] = UNREACHABLE;
        followArcs(row, column);
      }
    }
    return lengths[offset] != UNREACHABLE;
  }

  private void followArcs(int row, int column) {
    long bound = matrix.getBound(row, column);
    if (bound == UNREACHABLE) {
      return;
    }
    long maxLength = bound + matrix.getMargin(bound);
    for (int arc = region.firstArcs[row]; arc < region.endArcs[row]; arc++) {
      int next = region.arcEnds[arc] & 0xff;
      long rest = next == column ? matrix.getBase(row, column) : matrix.getBound(next, column);
      if (rest <= maxLength - matrix.arcUnits[arc]
          && (next == column || !region.isTerminal[next])
          && computeLength(next, column)) {
        weights.extendDistance(lengths, getEntry(next, column), region.arcWeights[arc], candidate);
        weights.arithmetic.lowerDistance(lengths, getEntry(row, column), candidate, 0);
      }
    }
  }

  private static int getEntry(int row, int column) {
    return column * Region.MAX_SIZE + row;
  }
}
