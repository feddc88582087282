package io.deltaspan.engine.hierarchy.build;

import static io.deltaspan.engine.hierarchy.build.ContractionKernels.INT_INFINITY;

import io.deltaspan.engine.VectorSupport;
import io.deltaspan.format.WeightFormat;
import java.util.Arrays;

/**
 * Upper bounds on the distances between the rows of a {@link Region}, from a fixed number of
 * Bellman-Ford sweeps. Contraction preserves distances, so the bounds stay valid while the graph
 * changes. Entries count <em>units</em>, a power of two chosen per region. In a <em>rounded</em>
 * matrix weights are rounded up; in any other, each finite entry is the length of a walk.
 *
 * <p>Entries have 30 bits, or are <em>short</em> with 15 where that leaves few comparisons open.
 * The arcs of a terminal may be much longer than the region is wide. No path passes through one, so
 * its row and its column each count from a <em>base</em>: the lightest of those arcs.
 */
final class DistanceMatrix {
  /** From this mean degree, a region is few arcs wide and needs one sweep less. */
  private static final int MIN_DENSE_DEGREE = 16;

  /** Scaling leaves the geometric mean of the weights this many bits in short entries. */
  private static final int SHORT_MEAN_BITS = 9;

  /** Short entries are not used if more than one arc in this many would nearly saturate them. */
  private static final int ARCS_PER_HEAVY_ARC = 24;

  /** In 30 bits, scaling leaves the geometric mean at least this many bits. */
  private static final int MEAN_WEIGHT_BITS = 16;

  /** Subject to that, it leaves the largest weight this many bits. */
  private static final int MAX_WEIGHT_BITS = 26;

  /** Keeps the unit of handles a normal double. */
  private static final int MAX_SHIFT = 1000;

  /** The rounding error of a path: a unit per arc, and the relative error of handles. */
  private static final int MARGIN_UNITS = 16;

  private static final int SHORT_MARGIN_UNITS = 6;
  private static final int RELATIVE_MARGIN_BITS = 22;

  private static final int CACHE_LINE_BYTES = 64;

  /** Starts a cache line, if the array starts a G1 region and has a compact header. */
  private static final int FIRST_ENTRY_BYTES = 52;

  /** A smaller graph is contracted sooner than an aligned array is zeroed. */
  private static final int ALIGNED_BYTES_PER_VERTEX = 256;

  /** Per arc of the region, an upper and a lower bound on its weight, less its bases. */
  int[] arcUnits = new int[0];

  int[] minArcUnits = arcUnits;

  /** The number of calls of {@link #computeBounds}. */
  int generation;

  boolean isRounded;
  boolean isShort;
  int infinity;

  /** The words of a set of the region's rows. */
  int wordCount;

  // One of the two arrays is in use.
  private int[] intEntries = new int[0];
  private short[] shortEntries = new short[0];
  private int start;
  private int stride;

  private final RemainingGraph graph;
  private final Region region;
  private final boolean pooled;
  private int shift;
  private final long[] rowBases = new long[Region.MAX_SIZE];
  private final long[] columnBases = new long[Region.MAX_SIZE];
  private int[] roundedDownUnits = new int[0];
  private final int[] terminalEnds = new int[Region.QUAD_LENGTH];
  private final int[] terminalUnits = new int[Region.QUAD_LENGTH];
  private final int[] bitCounts = new int[Region.MAX_SIZE + 1];

  DistanceMatrix(RemainingGraph graph, Region region) {
    this.graph = graph;
    this.region = region;
    pooled = graph.weights.pooled;
  }

  int getEntry(int row, int column) {
    int index = start + row * stride + column;
    return isShort ? shortEntries[index] : intEntries[index];
  }

  void setEntry(int row, int column, int value) {
    int index = start + row * stride + column;
    if (isShort) {
      shortEntries[index] = (short) value;
    } else {
      intEntries[index] = value;
    }
  }

  /**
   * Copies the entries from {@code pivot} to {@code rows} if it {@code leaves}, or else those to
   * it. Returns the union of their bits.
   */
  int gatherEntries(int pivot, boolean leaves, int[] rows, int count, int[] output) {
    int first = start + pivot * (leaves ? stride : 1);
    int step = leaves ? 1 : stride;
    int usedBits = 0;
    for (int index = 0; index != count; index++) {
      int entryIndex = first + rows[index] * step;
      output[index] = isShort ? shortEntries[entryIndex] : intEntries[entryIndex];
      usedBits |= output[index];
    }
    return usedBits;
  }

  long getColumnBase(int column) {
    return columnBases[column];
  }

  /** Returns the units that an entry does not count. */
  long getBase(int row, int column) {
    return rowBases[row] + columnBases[column];
  }

  /** Returns an upper bound on the distance in units, or {@code UNREACHABLE}. */
  long getBound(int row, int column) {
    int entry = getEntry(row, column);
    return entry == infinity ? WeightFormat.UNREACHABLE : entry + getBase(row, column);
  }

  /** Returns a lower bound on the entry of a walk with this {@code weight}. */
  int getMinEntry(int row, int column, long weight) {
    return (int) Math.max(0, Math.min(infinity, scaleDown(weight) - getBase(row, column)));
  }

  /** Returns a lower bound on {@code weight} in units. */
  long scaleDown(long weight) {
    return pooled ? ArcWeights.scaleDown(weight, shift) : weight >> shift;
  }

  /** Returns an upper bound on {@code weight} in units. */
  long scaleUp(long weight) {
    return pooled ? ArcWeights.scaleUp(weight, shift) : -(-weight >> shift);
  }

  /** Returns by how many units the bounds on two equal lengths of about {@code units} differ. */
  long getMargin(long units) {
    return isRounded
        ? (isShort ? SHORT_MARGIN_UNITS : MARGIN_UNITS) + (units >> RELATIVE_MARGIN_BITS)
        : 0;
  }

  /** See {@link ContractionKernels#countUnbeaten}. */
  int countUnbeaten(int pivot, int word, long targets, int[] rows, int[] units, int from, int to) {
    int first = start + word * Long.SIZE;
    int pivotRow = first + pivot * stride;
    return isShort
        ? ContractionKernels.countUnbeaten(
            shortEntries, first, stride, pivotRow, targets, rows, units, from, to)
        : ContractionKernels.countUnbeaten(
            intEntries, first, stride, pivotRow, targets, rows, units, from, to);
  }

  /** See {@link ContractionKernels#relaxNeighbors}. */
  int relaxNeighbors(
      int pivot,
      int word,
      long[] sets,
      int[] rows,
      int[] units,
      int count,
      int margin,
      long[] output) {
    int first = start + word * Long.SIZE;
    return isShort
        ? ContractionKernels.relaxNeighbors(
            shortEntries, first, stride, pivot, word, sets, rows, units, count, margin, output)
        : ContractionKernels.relaxNeighbors(
            intEntries, first, stride, pivot, word, sets, rows, units, count, margin, output);
  }

  /**
   * Recomputes the matrix for the current vertices of the region.
   *
   * @param nearTiesCommon whether a rounded short matrix would leave many comparisons open
   */
  void computeBounds(int maxSweepCount, boolean nearTiesCommon) {
    generation++;
    selectScale(nearTiesCommon);
    clearEntries();
    computeBases();
    scaleArcs();
    enterArcs();
    int arcCount = region.paddedArcCount;
    int sweepCount = maxSweepCount - (arcCount >= MIN_DENSE_DEGREE * region.size ? 1 : 0);
    for (int column = 0; column < region.size; column += getBlockWidth()) {
      for (int sweep = sweepCount; sweep > 0; sweep--) {
        int step = sweep % 2 == 1 ? Region.QUAD_LENGTH : -Region.QUAD_LENGTH;
        int first = step > 0 ? 0 : arcCount + step;
        relaxQuads(column, region.arcEnds, arcUnits, first, step > 0 ? arcCount : step, step);
      }
    }
    computeTerminalRows();
  }

  private int getBlockWidth() {
    return isShort ? ContractionKernels.SHORT_BLOCK_WIDTH : ContractionKernels.INT_BLOCK_WIDTH;
  }

  private void relaxQuads(int column, int[] ends, int[] units, int first, int end, int step) {
    if (isShort) {
      ContractionKernels.relaxQuads(
          shortEntries, start + column, stride, ends, units, first, end, step);
    } else {
      ContractionKernels.relaxQuads(
          intEntries, start + column, stride, ends, units, first, end, step);
    }
  }

  /** These rows were infinite during the sweeps, so no path passes through a terminal. */
  private void computeTerminalRows() {
    for (int arc = region.paddedArcCount; arc < region.arcCount; arc++) {
      int terminal = region.arcEnds[arc] >> 8;
      int target = region.arcEnds[arc] & 0xff;
      if (graph.directed || getEntry(target, terminal) >= minArcUnits[arc]) {
        Arrays.fill(terminalEnds, region.arcEnds[arc]);
        Arrays.fill(terminalUnits, arcUnits[arc]);
        for (int column = 0; column < region.size; column += getBlockWidth()) {
          relaxQuads(
              column, terminalEnds, terminalUnits, 0, Region.QUAD_LENGTH, Region.QUAD_LENGTH);
        }
      }
      setEntry(terminal, terminal, 0);
    }
  }

  /** Samples about one arc per row, and none of a terminal. */
  private void selectScale(boolean nearTiesCommon) {
    int sampleCount = 0;
    int bitSum = 0;
    int step = (region.paddedArcCount / region.size + 1) | 1;
    for (int arc = 0; arc < region.paddedArcCount; arc += step) {
      long weight = region.arcWeights[arc];
      int isSample = region.isTerminal[region.arcEnds[arc] & 0xff] ? 0 : Long.signum(weight);
      bitCounts[sampleCount] = graph.weights.countBits(weight);
      bitSum += bitCounts[sampleCount] * isSample;
      sampleCount += isSample;
    }
    int meanBits = Math.floorDiv(bitSum, Math.max(1, sampleCount));
    setShift(0);
    isShort = !pooled && fitsShortEntries(sampleCount);
    if (!isShort) {
      long maxWeight = 0;
      for (int arc = 0; arc < region.paddedArcCount; arc++) {
        maxWeight = Math.max(maxWeight, region.arcWeights[arc]);
      }
      int wideShift =
          Math.min(
              meanBits - MEAN_WEIGHT_BITS, graph.weights.countBits(maxWeight) - MAX_WEIGHT_BITS);
      setShift(meanBits - SHORT_MEAN_BITS);
      isShort = (pooled || wideShift > 0) && !nearTiesCommon && fitsShortEntries(sampleCount);
      if (!isShort) {
        setShift(wideShift);
      }
    }
    infinity = isShort ? Short.MAX_VALUE : INT_INFINITY;
  }

  private boolean fitsShortEntries(int sampleCount) {
    int heavyCount = 0;
    for (int sample = 0; sample < sampleCount; sample++) {
      heavyCount += (shift + Short.SIZE - 3 - bitCounts[sample]) >>> 31;
    }
    return ARCS_PER_HEAVY_ARC * heavyCount <= sampleCount;
  }

  private void setShift(int exponent) {
    shift = Math.clamp(exponent, pooled ? -MAX_SHIFT : 0, MAX_SHIFT);
    isRounded = pooled || shift > 0;
  }

  private void clearEntries() {
    int entryBytes = isShort ? Short.BYTES : Integer.BYTES;
    int columnCount = region.size <= Region.MAX_SIZE / 2 ? Region.MAX_SIZE / 2 : Region.MAX_SIZE;
    wordCount = Math.ceilDiv(region.size, Long.SIZE);
    start = FIRST_ENTRY_BYTES / entryBytes;
    // An odd number of cache lines spreads a block of columns over all sets of the cache.
    stride = columnCount + (columnCount * entryBytes > 256 ? CACHE_LINE_BYTES / entryBytes : 0);
    int end = start + region.size * stride;
    if (isShort) {
      shortEntries = shortEntries.length > 0 ? shortEntries : new short[countBytes() / entryBytes];
      Arrays.fill(shortEntries, start, end, Short.MAX_VALUE);
    } else {
      intEntries = intEntries.length > 0 ? intEntries : new int[countBytes() / entryBytes];
      Arrays.fill(intEntries, start, end, INT_INFINITY);
    }
  }

  private int countBytes() {
    int entryBytes = isShort ? Short.BYTES : Integer.BYTES;
    int bytes = (Region.MAX_SIZE + 1) * (Region.MAX_SIZE * entryBytes + CACHE_LINE_BYTES);
    return graph.vertexCount < VectorSupport.ALIGNED_ARRAY_BYTES / ALIGNED_BYTES_PER_VERTEX
        ? bytes
        : Math.max(bytes, VectorSupport.ALIGNED_ARRAY_BYTES);
  }

  private void computeBases() {
    for (int row = 0; row < region.size; row++) {
      rowBases[row] = region.isTerminal[row] ? ArcWeights.MAX_LOWER_BOUND : 0;
      columnBases[row] = rowBases[row];
    }
    for (int index = 0; index < region.terminalArcCount; index++) {
      int arc = region.terminalArcs[index];
      int target = region.arcEnds[arc] & 0xff;
      columnBases[target] = Math.min(columnBases[target], scaleDown(region.arcWeights[arc]));
    }
    for (int arc = region.paddedArcCount; arc < region.arcCount; arc++) {
      int source = region.arcEnds[arc] >> 8;
      rowBases[source] = Math.min(rowBases[source], scaleDown(region.arcWeights[arc]));
    }
  }

  private void scaleArcs() {
    if (arcUnits.length < region.arcCount) {
      arcUnits = new int[region.arcEnds.length];
      roundedDownUnits = new int[arcUnits.length];
    }
    minArcUnits = isRounded ? roundedDownUnits : arcUnits;
    long[] weights = region.arcWeights;
    if (isRounded) {
      for (int arc = 0; arc < region.paddedArcCount; arc++) {
        arcUnits[arc] = (int) Math.min(infinity, scaleUp(weights[arc]));
        minArcUnits[arc] = (int) Math.min(infinity, scaleDown(weights[arc]));
      }
    } else {
      for (int arc = 0; arc < region.paddedArcCount; arc++) {
        arcUnits[arc] = (int) Math.min(infinity, weights[arc]);
      }
    }
    for (int index = 0; index < region.terminalArcCount; index++) {
      scaleTerminalArc(region.terminalArcs[index]);
    }
    for (int arc = region.paddedArcCount; arc < region.arcCount; arc++) {
      scaleTerminalArc(arc);
    }
  }

  private void scaleTerminalArc(int arc) {
    int source = region.arcEnds[arc] >> 8;
    int target = region.arcEnds[arc] & 0xff;
    long weight = region.arcWeights[arc];
    minArcUnits[arc] = getMinEntry(source, target, weight);
    arcUnits[arc] = (int) Math.min(infinity, scaleUp(weight) - getBase(source, target));
  }

  /** The direct arcs bound the distances nearly as well as one sweep does. */
  private void enterArcs() {
    int[] ends = region.arcEnds;
    for (int arc = 0; arc < region.paddedArcCount; arc++) {
      int source = ends[arc] >> 8;
      int target = ends[arc] & 0xff;
      setEntry(source, target, Math.min(arcUnits[arc], getEntry(source, target)));
    }
    for (int row = 0; row < region.size; row++) {
      setEntry(row, row, region.isTerminal[row] ? infinity : 0);
    }
  }
}
