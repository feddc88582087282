package io.deltaspan.engine.hierarchy.build;

import static io.deltaspan.engine.hierarchy.build.RegionArcs.STRIDE;
import static io.deltaspan.engine.hierarchy.build.RegionArcs.locateEntry;

import java.util.Arrays;

/**
 * The bounds of a {@link DistanceMatrix} again in 30 bits, for the regions in which 15 leave many
 * comparisons open: where many paths are nearly as long as each other, as on a uniform cost
 * surface, or where the weights differ by orders of magnitude. It has no bounds from terminals.
 */
final class FineMatrix {
  /** Two entries can be added without overflow. */
  static final int INFINITY = (1 << 30) - 1;

  /** Scaling leaves the geometric mean of the weights at least this many bits. */
  private static final int MEAN_WEIGHT_BITS = 16;

  /** Subject to that, it leaves the largest weight this many bits. */
  private static final int MAX_WEIGHT_BITS = 26;

  /** The rounding error of a path: a unit per arc, and the relative error of handles. */
  private static final int MARGIN_UNITS = 16;

  private static final int RELATIVE_MARGIN_BITS = 22;

  private final Region region;
  private final ArcWeights weights;
  private final WeightUnit unit;
  private final int[] bounds = new int[RegionArcs.ENTRY_COUNT];
  private final int[] arcUnits = new int[ListedArcs.MAX_COUNT];

  FineMatrix(Region region, ArcWeights weights) {
    this.region = region;
    this.weights = weights;
    unit = new WeightUnit(weights.pooled);
  }

  /** Computes the bounds from the listed arcs, whose geometric mean has {@code meanBitCount}. */
  void computeBounds(int meanBitCount, int sweepCount) {
    ListedArcs listed = region.listedOut;
    long maxWeight = 0;
    for (int arc = 0; arc < listed.count; arc += ListedArcs.QUAD_SIZE) {
      maxWeight = Math.max(maxWeight, listed.weights[arc]);
    }
    unit.setShift(
        Math.min(meanBitCount - MEAN_WEIGHT_BITS, weights.countBits(maxWeight) - MAX_WEIGHT_BITS));
    int columnCount = (region.size - 1 | RegionKernels.INT_BLOCK_WIDTH - 1) + 1;
    for (int row = 0; row < region.size; row++) {
      Arrays.fill(bounds, row * STRIDE, row * STRIDE + columnCount, INFINITY);
    }
    for (int arc = 0; arc < listed.count; arc++) {
      arcUnits[arc] = scaleWeight(listed.weights[arc]) + unit.rounding;
      bounds[locateEntry(listed.ends[arc] >> 8, listed.ends[arc] & 0xff)] =
          Math.min(INFINITY, arcUnits[arc]);
    }
    for (int row = 0; row < region.size; row++) {
      bounds[locateEntry(row, row)] = 0;
    }
    for (int start = 0; start < columnCount; start += RegionKernels.INT_BLOCK_WIDTH) {
      for (int sweep = sweepCount; sweep > 0; sweep--) {
        RegionKernels.relaxIntQuads(
            bounds, start, listed.ends, arcUnits, listed.count, sweep % 2 == 0);
      }
    }
  }

  private int scaleWeight(long weight) {
    return (int) Math.min(INFINITY, unit.countUnits(weight));
  }

  /** Returns the units of a path of two arcs, which saturate. */
  int scalePath(long first, long second) {
    return Math.min(INFINITY, scaleWeight(first) + scaleWeight(second));
  }

  /** Tests whether a path between two rows is strictly shorter than one of {@code units}. */
  boolean hasShorterPath(int source, int target, int units) {
    return bounds[locateEntry(source, target)]
        < units - (weights.pooled ? units >> RELATIVE_MARGIN_BITS : 0);
  }

  /** Tests whether {@code weight} plus the known path between two rows exceeds {@code units}. */
  boolean isLonger(long weight, int source, int target, int units) {
    int margin = unit.rounding * (MARGIN_UNITS + (units >> RELATIVE_MARGIN_BITS));
    return units < INFINITY
        && scaleWeight(weight) + bounds[locateEntry(source, target)] > units + margin;
  }
}
