package io.deltaspan.engine.hierarchy.build;

import io.deltaspan.format.WeightFormat;
import java.util.Arrays;

/**
 * Upper bounds on the distances between the vertices of a {@link Region}, from a fixed number of
 * Bellman-Ford sweeps. Contraction preserves distances, so the bounds stay valid while the graph
 * changes. Entries have 32 bits and count <em>units</em>, a power of two chosen per region. Where
 * the unit is not 1, weights are rounded up, and {@link ExactLengths} decides the comparisons that
 * fall within {@link #getMargin}.
 */
final class DistanceMatrix {
  private static final int WIDTH = ContractionKernels.BLOCK_WIDTH;

  /** From this mean degree, a region is few arcs wide and needs one sweep less. */
  private static final int MIN_DENSE_DEGREE = 16;

  /** Two entries can be added without overflow. */
  private static final int INFINITY = (1 << 30) - 1;

  /** The value at which {@link #scaleDownToInt} clamps. */
  static final int MAX_INT_UNITS = INFINITY / 2;

  /** Scaling leaves the geometric mean of the weights at least this many bits. */
  private static final int MEAN_WEIGHT_BITS = 16;

  /** Subject to that, it leaves the largest weight this many bits. */
  private static final int MAX_WEIGHT_BITS = 26;

  /** Keeps the unit of handles and its reciprocal normal doubles. */
  private static final int MAX_SHIFT = 1000;

  /** A lower bound saturates here, so that the sum of two is less than a saturated upper bound. */
  private static final long MAX_LOWER_BOUND = 1L << 60;

  /** The rounding error of a path: a unit per arc, and the relative error of handles. */
  private static final int MARGIN_UNITS = 16;

  private static final int RELATIVE_MARGIN_BITS = 22;

  /** The arcs of each row, as they were when the bounds were computed. */
  final int[] arcStarts = new int[Region.MAX_SIZE + 1];

  final long[] arcWeights = new long[Region.MAX_SIZE * Region.MAX_SIZE];
  final int[] arcUnits = new int[arcWeights.length];

  /** The number of calls of {@link #computeBounds}. */
  int generation;

  private final RemainingGraph graph;
  private final Region region;

  /** Blocks of {@link #WIDTH} columns, each with all rows. */
  private final int[] entries = new int[Region.MAX_SIZE * Region.MAX_SIZE];

  /** Per arc, the row of its source, shifted by 8 bits, and that of its target. */
  private final int[] arcEnds = new int[arcWeights.length];

  private final int[] selectedArcs = new int[arcWeights.length];
  private final boolean pooled;
  private int shift;
  private double inverseUnit;

  DistanceMatrix(RemainingGraph graph, Region region) {
    this.graph = graph;
    this.region = region;
    pooled = graph.weights.pooled;
  }

  /** Returns an upper bound on the distance in units, or {@code UNREACHABLE}. */
  long getBound(int row, int column) {
    int entry = entries[row * WIDTH + locateColumn(column)];
    return entry == INFINITY ? WeightFormat.UNREACHABLE : entry;
  }

  /** Returns the offset of a column's entry in the first row. */
  static int locateColumn(int column) {
    return (column & -WIDTH) * Region.MAX_SIZE + (column & (WIDTH - 1));
  }

  /**
   * Returns a bit for each index in {@code [first, end)} whose column has, in {@code row}, a bound
   * of at least its units plus {@code addend}. Each of {@code columns} has its offset, shifted by
   * 32 bits, and its units.
   */
  long findAtLeast(int row, long[] columns, int first, int end, int addend) {
    int rowOffset = row * WIDTH;
    long bits = 0;
    for (int index = end - 1; index >= first; index--) {
      long column = columns[index];
      bits +=
          bits + (((int) column + addend - 1 - entries[rowOffset + (int) (column >> 32)]) >>> 31);
    }
    return bits << first;
  }

  /**
   * Returns a lower bound on {@code weight} in units, of which two add up to at most an absent
   * entry.
   */
  int scaleDownToInt(long weight) {
    return (int) Math.min(MAX_INT_UNITS, scaleDown(weight));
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
    return pooled || shift > 0 ? MARGIN_UNITS + (units >> RELATIVE_MARGIN_BITS) : 0;
  }

  int getTargetRow(int arc) {
    return arcEnds[arc] & 0xff;
  }

  /** Recomputes the matrix for the current vertices of the region. */
  void computeBounds(int maxSweepCount) {
    generation++;
    collectArcs();
    int rowCount = region.size;
    boolean isDense = arcStarts[rowCount] >= MIN_DENSE_DEGREE * rowCount;
    int sweepCount = maxSweepCount - (isDense ? 1 : 0);
    shift = selectShift(arcStarts[rowCount]);
    inverseUnit = Math.scalb(1.0, -shift);
    for (int firstColumn = 0; firstColumn < rowCount; firstColumn += WIDTH) {
      Arrays.fill(
          entries,
          locateColumn(firstColumn),
          locateColumn(firstColumn) + rowCount * WIDTH,
          INFINITY);
    }
    // The direct arcs bound the distances nearly as well as one sweep does.
    for (int arc = 0; arc < arcStarts[rowCount]; arc++) {
      arcUnits[arc] = (int) Math.min(INFINITY, scaleUp(arcWeights[arc]));
      entries[locateEntry(arc)] = arcUnits[arc];
    }
    for (int row = 0; row < rowCount; row++) {
      entries[row * WIDTH + locateColumn(row)] = 0;
    }
    for (int firstColumn = 0; firstColumn < rowCount; firstColumn += WIDTH) {
      for (int sweep = 0; sweep < sweepCount; sweep++) {
        for (int step = 0; step < rowCount; step++) {
          int row = (sweepCount - sweep) % 2 == 1 ? step : rowCount - 1 - step;
          ContractionKernels.relaxRow(
              entries,
              locateColumn(firstColumn),
              row * WIDTH,
              arcEnds,
              arcUnits,
              arcStarts[row],
              arcStarts[row + 1]);
        }
      }
    }
  }

  private int locateEntry(int arc) {
    return (arcEnds[arc] >> 8) * WIDTH + locateColumn(arcEnds[arc] & 0xff);
  }

  /** Removes the arcs between rows for which the bounds show a strictly shorter path. */
  void pruneArcs() {
    int count = 0;
    for (int arc = 0; arc < arcStarts[region.size]; arc++) {
      selectedArcs[count] = arc;
      count += (entries[locateEntry(arc)] - arcUnits[arc]) >>> 31;
    }
    for (int index = 0; index < count; index++) {
      int arc = selectedArcs[index];
      if (entries[locateEntry(arc)] < scaleDown(arcWeights[arc])) {
        graph.removeEdge(region.vertices[arcEnds[arc] >> 8], region.vertices[getTargetRow(arc)]);
      }
    }
  }

  private int selectShift(int arcCount) {
    long maxWeight = 0;
    for (int arc = 0; arc < arcCount; arc++) {
      maxWeight = Math.max(maxWeight, arcWeights[arc]);
    }
    int bitSum = 0;
    int sampleCount = 0;
    for (int row = 0; row < region.size; row++) {
      if (arcStarts[row] < arcStarts[row + 1] && arcWeights[arcStarts[row]] > 0) {
        bitSum += graph.weights.countBits(arcWeights[arcStarts[row]]);
        sampleCount++;
      }
    }
    return Math.clamp(
        Math.min(
            bitSum / Math.max(1, sampleCount) - MEAN_WEIGHT_BITS,
            graph.weights.countBits(maxWeight) - MAX_WEIGHT_BITS),
        pooled ? -MAX_SHIFT : 0,
        MAX_SHIFT);
  }

  private void collectArcs() {
    ArcLists out = graph.outArcs;
    int[] rows = region.indexes;
    int arcCount = 0;
    for (int row = 0; row < region.size; row++) {
      int vertex = region.vertices[row];
      for (int arc = out.starts[vertex], end = arc + out.sizes[vertex]; arc < end; arc++) {
        int targetRow = rows[out.neighbors[arc]];
        arcEnds[arcCount] = row << 8 | targetRow;
        arcWeights[arcCount] = out.weights[arc];
        arcCount += ~targetRow >>> 31;
      }
      if (graph.directed && graph.terminal[vertex]) {
        arcCount = collectTerminalArcs(vertex, arcCount);
      }
      arcStarts[row + 1] = arcCount;
    }
  }

  private int collectTerminalArcs(int terminal, int firstArc) {
    int arcCount = firstArc;
    for (int row = 0; row < region.size; row++) {
      int arc = graph.inArcs.findArc(region.vertices[row], terminal);
      if (arc >= 0) {
        arcEnds[arcCount] = region.indexes[terminal] << 8 | row;
        arcWeights[arcCount++] = graph.inArcs.weights[arc];
      }
    }
    return arcCount;
  }
}
