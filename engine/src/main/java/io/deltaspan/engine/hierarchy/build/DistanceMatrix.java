package io.deltaspan.engine.hierarchy.build;

import io.deltaspan.format.WeightFormat;
import java.util.Arrays;

/**
 * Upper bounds on the distances between the rows of a {@link Region}, from a fixed number of
 * Bellman-Ford sweeps. Contraction preserves distances, so the bounds stay valid while the graph
 * changes. Entries count <em>units</em>, a power of two chosen per region. Where the unit is not 1,
 * weights are rounded up, and {@link ExactLengths} decides the comparisons that fall within {@link
 * #getMargin}.
 *
 * <p>Entries have 30 bits, or are <em>short</em> with 15 where that leaves few comparisons open.
 * The arcs to a terminal may be much longer than the region is wide. No undirected path passes
 * through one, so its column then counts from a <em>base</em>: the lightest of those arcs.
 */
final class DistanceMatrix {
  /** From this mean degree, a region is few arcs wide and needs one sweep less. */
  private static final int MIN_DENSE_DEGREE = 16;

  /** Two entries can be added without overflow. */
  private static final int INT_INFINITY = (1 << 30) - 1;

  /** Scaling leaves the geometric mean of the weights this many bits in short entries. */
  private static final int SHORT_MEAN_BITS = 10;

  /** Short entries are not used if more than one arc in this many would nearly saturate them. */
  private static final int ARCS_PER_HEAVY_ARC = 24;

  /** In 30 bits, scaling leaves the geometric mean at least this many bits. */
  private static final int MEAN_WEIGHT_BITS = 16;

  /** Subject to that, it leaves the largest weight this many bits. */
  private static final int MAX_WEIGHT_BITS = 26;

  /** Keeps the unit of handles and its reciprocal normal doubles. */
  private static final int MAX_SHIFT = 1000;

  /** A lower bound saturates here, so that the sum of two is less than a saturated upper bound. */
  private static final long MAX_LOWER_BOUND = 1L << 60;

  /** The rounding error of a path: a unit per arc, and the relative error of handles. */
  private static final int MARGIN_UNITS = 16;

  private static final int SHORT_MARGIN_UNITS = 6;
  private static final int RELATIVE_MARGIN_BITS = 22;

  /** Per arc of the region, an upper bound on its weight, less the base of its target. */
  final int[] arcUnits = new int[Region.MAX_SIZE * Region.MAX_SIZE];

  /** The number of calls of {@link #computeBounds}. */
  int generation;

  private final RemainingGraph graph;
  private final Region region;
  private final boolean pooled;

  /** Blocks of {@link #width} columns, each with all rows. One of the two arrays is in use. */
  private final int[] intEntries = new int[arcUnits.length];

  private final short[] shortEntries = new short[arcUnits.length];
  private boolean isShort;
  private int width;
  private int infinity;
  private int shift;
  private double inverseUnit;
  private final long[] bases = new long[Region.MAX_SIZE];

  /** Per arc of the region, the index of the entry of its ends. */
  private final int[] entryIndexes = new int[arcUnits.length];

  private final int[] selectedArcs = new int[arcUnits.length];

  DistanceMatrix(RemainingGraph graph, Region region) {
    this.graph = graph;
    this.region = region;
    pooled = graph.weights.pooled;
  }

  private int getEntry(int index) {
    return isShort ? shortEntries[index] : intEntries[index];
  }

  private void setEntry(int index, int value) {
    if (isShort) {
      shortEntries[index] = (short) value;
    } else {
      intEntries[index] = value;
    }
  }

  /** Returns the offset of a column's entry in the first row. */
  private int locateColumn(int column) {
    return (column & -width) * Region.MAX_SIZE + (column & (width - 1));
  }

  private int locateEntry(int ends) {
    return (ends >> 8) * width + locateColumn(ends & 0xff);
  }

  /** Returns an upper bound on the distance in units, or {@code UNREACHABLE}. */
  long getBound(int row, int column) {
    int entry = getEntry(row * width + locateColumn(column));
    return entry == infinity ? WeightFormat.UNREACHABLE : entry + bases[column];
  }

  /**
   * Describes an arc of {@code weight} to {@code column} for {@link #findAtLeast}: the column's
   * offset, shifted by 32 bits, and a lower bound in units that {@link #isClamped} tests.
   */
  long describeArc(int column, long weight) {
    return (long) locateColumn(column) << 32 | clampUnits(scaleDown(weight) - bases[column]);
  }

  /** Clamps a lower bound, so that two add up to at most an absent entry. */
  private int clampUnits(long units) {
    return (int) Math.min(infinity / 2, Math.max(0, units));
  }

  boolean isClamped(int units) {
    return units == infinity / 2;
  }

  /**
   * Returns a bit for each of {@code arcs[first, end)} whose column has, in {@code row}, a bound of
   * at least the arc's units plus {@code addend}.
   */
  long findAtLeast(int row, long[] arcs, int first, int end, int addend) {
    int rowOffset = row * width;
    long bits = 0;
    for (int index = end - 1; index >= first; index--) {
      long arc = arcs[index];
      bits += bits + (((int) arc + addend - 1 - getEntry(rowOffset + (int) (arc >> 32))) >>> 31);
    }
    return bits << first;
  }

  /** Returns a lower bound on {@code weight} in units. */
  long scaleDown(long weight) {
    return pooled
        ? Math.min(MAX_LOWER_BOUND, (long) (ArcWeights.getLowerBound(weight) * inverseUnit))
        : weight >> shift;
  }

  /** Returns an upper bound on {@code weight} in units. */
  long scaleUp(long weight) {
    return pooled
        ? Math.min(4 * MAX_LOWER_BOUND, (long) (ArcWeights.getUpperBound(weight) * inverseUnit))
            + Long.signum(weight)
        : -(-weight >> shift);
  }

  /** Returns by how many units the bounds on two equal lengths of about {@code units} differ. */
  long getMargin(long units) {
    return pooled || shift > 0
        ? (isShort ? SHORT_MARGIN_UNITS : MARGIN_UNITS) + (units >> RELATIVE_MARGIN_BITS)
        : 0;
  }

  /**
   * Recomputes the matrix for the current vertices of the region.
   *
   * @param nearTiesCommon whether a rounded short matrix would leave many comparisons open
   */
  void computeBounds(int maxSweepCount, boolean nearTiesCommon) {
    generation++;
    selectScale(nearTiesCommon);
    initializeEntries();
    int rowCount = region.size;
    int sweepCount = maxSweepCount - (region.arcCount >= MIN_DENSE_DEGREE * rowCount ? 1 : 0);
    for (int firstColumn = 0; firstColumn < rowCount; firstColumn += width) {
      for (int sweep = sweepCount; sweep > 0; sweep--) {
        for (int step = 0; step < rowCount; step++) {
          relaxRow(locateColumn(firstColumn), sweep % 2 == 1 ? step : rowCount - 1 - step);
        }
      }
    }
  }

  private void relaxRow(int start, int row) {
    int firstArc = region.firstArcs[row];
    int endArc = region.endArcs[row];
    if (isShort) {
      ContractionKernels.relaxRow(
          shortEntries, start, row * width, region.arcEnds, arcUnits, firstArc, endArc);
    } else {
      ContractionKernels.relaxRow(
          intEntries, start, row * width, region.arcEnds, arcUnits, firstArc, endArc);
    }
  }

  /** Samples about one arc per row, and none of a terminal. */
  private void selectScale(boolean nearTiesCommon) {
    int[] bitCounts = selectedArcs;
    int sampleCount = 0;
    int bitSum = 0;
    for (int arc = 0; arc < region.arcCount; arc += 1 + region.arcCount / region.size) {
      if (region.arcWeights[arc] > 0 && !(region.hasTerminals && entersTerminal(arc))) {
        bitCounts[sampleCount] = graph.weights.countBits(region.arcWeights[arc]);
        bitSum += bitCounts[sampleCount++];
      }
    }
    int meanBits = Math.floorDiv(bitSum, Math.max(1, sampleCount));
    setShift(meanBits - SHORT_MEAN_BITS);
    int heavyCount = 0;
    for (int sample = 0; sample < sampleCount; sample++) {
      heavyCount += (shift + Short.SIZE - 3 - bitCounts[sample]) >>> 31;
    }
    isShort =
        ARCS_PER_HEAVY_ARC * heavyCount <= sampleCount
            && !(nearTiesCommon && (pooled || shift > 0))
            && !(graph.directed && region.hasTerminals);
    width = (isShort ? 2 : 1) * ContractionKernels.BLOCK_WIDTH;
    infinity = isShort ? Short.MAX_VALUE : INT_INFINITY;
    if (!isShort) {
      long maxWeight = 0;
      for (int arc = 0; arc < region.arcCount; arc++) {
        maxWeight = Math.max(maxWeight, region.arcWeights[arc]);
      }
      setShift(
          Math.min(
              meanBits - MEAN_WEIGHT_BITS, graph.weights.countBits(maxWeight) - MAX_WEIGHT_BITS));
    }
  }

  private boolean entersTerminal(int arc) {
    return graph.terminal[region.vertices[region.arcEnds[arc] & 0xff]];
  }

  private void setShift(int exponent) {
    shift = Math.clamp(exponent, pooled ? -MAX_SHIFT : 0, MAX_SHIFT);
    inverseUnit = Math.scalb(1.0, -shift);
  }

  /** Starts from the direct arcs, which bound the distances nearly as well as one sweep does. */
  private void initializeEntries() {
    int rowCount = region.size;
    for (int firstColumn = 0; firstColumn < rowCount; firstColumn += width) {
      int start = locateColumn(firstColumn);
      if (isShort) {
        Arrays.fill(shortEntries, start, start + rowCount * width, Short.MAX_VALUE);
      } else {
        Arrays.fill(intEntries, start, start + rowCount * width, INT_INFINITY);
      }
    }
    computeBases();
    for (int arc = 0; arc < region.arcCount; arc++) {
      int ends = region.arcEnds[arc];
      int units = (int) Math.min(infinity, scaleUp(region.arcWeights[arc]) - bases[ends & 0xff]);
      arcUnits[arc] = units;
      entryIndexes[arc] = locateEntry(ends);
      setEntry(entryIndexes[arc], units);
    }
    for (int row = 0; row < rowCount; row++) {
      setEntry(locateEntry(row << 8 | row), 0);
    }
  }

  private void computeBases() {
    if (graph.directed || !region.hasTerminals) {
      Arrays.fill(bases, 0, region.size, 0);
      return;
    }
    Arrays.fill(bases, 0, region.size, Long.MAX_VALUE);
    for (int arc = 0; arc < region.arcCount; arc++) {
      int target = region.arcEnds[arc] & 0xff;
      // Without a branch; neither operand is negative.
      long excess = region.arcWeights[arc] - bases[target];
      bases[target] += excess & excess >> 63;
    }
    for (int row = 0; row < region.size; row++) {
      bases[row] =
          graph.terminal[region.vertices[row]]
              ? Math.min(MAX_LOWER_BOUND, scaleDown(bases[row]))
              : 0;
    }
  }

  /** Removes the arcs between rows for which the bounds show a strictly shorter path. */
  void pruneArcs() {
    int count = 0;
    for (int arc = 0; arc < region.arcCount; arc++) {
      selectedArcs[count] = arc;
      count += (getEntry(entryIndexes[arc]) - arcUnits[arc]) >>> 31;
    }
    for (int index = 0; index < count; index++) {
      int arc = selectedArcs[index];
      int source = region.arcEnds[arc] >> 8;
      int target = region.arcEnds[arc] & 0xff;
      if (getBound(source, target) < scaleDown(region.arcWeights[arc])) {
        graph.removeEdge(region.vertices[source], region.vertices[target]);
      }
    }
  }
}
