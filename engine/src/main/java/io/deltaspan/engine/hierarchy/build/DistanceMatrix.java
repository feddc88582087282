package io.deltaspan.engine.hierarchy.build;

import static io.deltaspan.engine.hierarchy.build.Region.NARROW_SIZE;
import static io.deltaspan.engine.hierarchy.build.RegionArcs.ENTRY_COUNT;
import static io.deltaspan.engine.hierarchy.build.RegionArcs.locateEntry;

import java.util.Arrays;

/**
 * Upper bounds on the distances between the rows of a {@link Region}, from a fixed number of
 * Bellman-Ford sweeps. Contraction preserves distances, so the bounds stay valid while the graph
 * changes.
 *
 * <p>Entries have 15 bits and count <em>units</em>, a power of two chosen per region. An arc's
 * units are rounded down and the bounds are rounded up, so a bound below the units of a path proves
 * a strictly shorter one. Comparisons within {@link #margin} need a {@link FineMatrix} or {@link
 * ExactLengths}.
 *
 * <p>No path passes through a terminal. Its arcs may be much longer than the region is wide, so
 * they and its bounds count from a <em>base</em>: its lightest arc of that direction.
 */
final class DistanceMatrix {
  /** The bound of a pair without a known path, and the value at which units saturate. */
  static final int INFINITY = Short.MAX_VALUE;

  /** The offset of the bounds. Their diagonal is -1, so that every cycle has a shorter path. */
  static final int BOUNDS = 0;

  /** The offset of the units of {@link RegionArcs#weights}. */
  static final int UNITS = BOUNDS + ENTRY_COUNT;

  /** Scaling leaves the geometric mean of the weights this many bits. */
  private static final int MEAN_WEIGHT_BITS = 10;

  /** Keeps the error of a handle's leading bits below half a unit. */
  private static final long MAX_HANDLE_BASE = 1 << 21;

  /** The rounding error of a path, which is up to a unit per arc. */
  private static final int MARGIN_UNITS = 6;

  /** The matrices, each by {@link RegionArcs#locateEntry} from its offset. */
  final short[] entries;

  /** By how many units the bounds on two equal lengths may differ; 0 if nothing is rounded. */
  int margin;

  /** The number of calls of {@link #computeBounds}. */
  int generation;

  /** About the binary logarithm of the geometric mean of the region's weights. */
  int meanBitCount;

  private final Region region;
  private final RegionArcs arcs;
  private final ArcWeights weights;
  private final boolean directed;
  private final WeightUnit unit;

  /** The offset of the transposed bounds, which are filled on demand if the graph is directed. */
  private final int columnsOffset;

  private final int[] columnGenerations = new int[Region.MAX_SIZE];

  /** Per row, the base of the arcs that leave it and of those that enter it, in units. */
  private final long[] outBases = new long[Region.MAX_SIZE];

  private final long[] inBases;

  /** Per listed arc, its neighbor's row, shifted by 16 bits, and its units rounded up. */
  private final int[] quadArcs = new int[ListedArcs.MAX_COUNT];

  private final int[] neighborRows = new int[Region.MAX_SIZE + RowSets.LIST_PADDING];

  DistanceMatrix(RemainingGraph graph, Region region) {
    this.region = region;
    arcs = region.arcs;
    weights = graph.weights;
    directed = graph.directed;
    unit = new WeightUnit(weights.pooled);
    columnsOffset = directed ? UNITS + ENTRY_COUNT : BOUNDS;
    entries = new short[UNITS + (directed ? 2 : 1) * ENTRY_COUNT];
    inBases = directed ? new long[Region.MAX_SIZE] : outBases;
  }

  int getUnits(int source, int target) {
    return entries[UNITS + locateEntry(source, target)];
  }

  /** Returns the offset of the bounds from all rows to {@code target}. */
  int locateColumn(int target) {
    int offset = columnsOffset + locateEntry(target, 0);
    if (directed && columnGenerations[target] != generation) {
      columnGenerations[target] = generation;
      for (int row = 0; row < region.size; row++) {
        entries[offset + row] = entries[BOUNDS + locateEntry(row, target)];
      }
    }
    return offset;
  }

  /**
   * Returns the out-neighbors of {@code source} in one word of a row set through which {@code
   * target} may be within {@code maxUnits}. No terminal but {@code target} is among them.
   */
  long findFirstSteps(int source, int target, int word, int maxUnits) {
    return arcs.outSets[source * RowSets.WORD_COUNT + word]
        & (~region.terminalSet[word] | RowSets.getBit(target, word))
        & RegionKernels.findSumsAtMost(
            entries,
            locateColumn(target) + word * Long.SIZE,
            UNITS + locateEntry(source, word * Long.SIZE),
            (short) Math.min(INFINITY, maxUnits));
  }

  /** Adds or replaces an arc of the region, with its units. */
  void putArc(int source, int target, long weight) {
    arcs.putArc(source, target, weight);
    long units = unit.countUnits(weight);
    if (region.terminalCount > 0) {
      units = Math.max(0, units - outBases[source] - inBases[target]);
    }
    short saturated = (short) Math.min(INFINITY, units);
    entries[UNITS + locateEntry(source, target)] = saturated;
    if (!directed) {
      entries[UNITS + locateEntry(/* source= */ target, /* target= */ source)] = saturated;
    }
  }

  /** Computes the bounds of a new region, and inserts its arcs that have no shorter path. */
  void computeBounds(int sweepCount) {
    generation++;
    ListedArcs listed = region.listedOut;
    meanBitCount = sampleBitCount(listed);
    unit.setShift(meanBitCount - MEAN_WEIGHT_BITS);
    margin = MARGIN_UNITS * unit.rounding;
    int endColumn = BOUNDS + region.size;
    for (int start = BOUNDS; start < endColumn; start += NARROW_SIZE) {
      RegionKernels.fillRows(entries, start, region.size, (short) INFINITY);
    }
    insertListedArcs(listed);
    int arcCount = listed.count;
    int terminalArcEnd = region.terminalCount == 0 ? arcCount : insertTerminalArcs();
    resetDiagonal(0);
    for (int start = BOUNDS; start < endColumn; start += NARROW_SIZE) {
      for (int sweep = sweepCount; sweep > 0; sweep--) {
        RegionKernels.relaxQuads(
            entries, start, listed.ends, quadArcs, 0, arcCount, sweep % 2 == 0);
      }
      // The terminals' rows come last, so no other row uses them.
      RegionKernels.relaxQuads(
          entries, start, listed.ends, quadArcs, arcCount, terminalArcEnd, false);
    }
    for (int row = 0; row < region.size; row++) {
      entries[UNITS + locateEntry(row, row)] = 0;
    }
    pruneArcs(listed.ends, terminalArcEnd);
    resetDiagonal(-1);
  }

  /** Samples the first arc of every other quad, which is never padding. */
  private int sampleBitCount(ListedArcs listed) {
    int bitSum = 0;
    int sampleCount = 0;
    for (int arc = 0; arc < listed.count; arc += 2 * ListedArcs.QUAD_SIZE) {
      if (listed.weights[arc] != 0) {
        bitSum += weights.countBits(listed.weights[arc]);
        sampleCount++;
      }
    }
    return Math.floorDiv(bitSum, Math.max(1, sampleCount));
  }

  /** The bounds start from the arcs, which bound the distances nearly as well as one sweep does. */
  private void insertListedArcs(ListedArcs listed) {
    Arrays.fill(arcs.outSets, 0, region.size * RowSets.WORD_COUNT, 0);
    int rounding = unit.rounding;
    for (int arc = 0; arc < listed.count; arc++) {
      int ends = listed.ends[arc];
      long weight = listed.weights[arc];
      int entry = locateEntry(ends >> 8, ends & 0xff);
      int units = (int) Math.min(INFINITY - 1, unit.countUnits(weight));
      arcs.outSets[ends >> 6] |= 1L << ends;
      arcs.weights[entry] = weight;
      entries[UNITS + entry] = (short) units;
      // A saturated arc has no finite bound.
      int bound = units + (rounding | (INFINITY - 2 - units) >>> 31);
      entries[BOUNDS + entry] = (short) bound;
      quadArcs[arc] = (ends & 0xff) << 16 | bound;
    }
    if (directed) {
      Arrays.fill(arcs.inSets, 0, region.size * RowSets.WORD_COUNT, 0);
      ListedArcs listedIn = region.listedIn;
      for (int arc = 0; arc < listedIn.count; arc++) {
        arcs.inSets[listedIn.ends[arc] >> 6] |= 1L << listedIn.ends[arc];
      }
    }
  }

  /**
   * Gives the terminals their bases and their arcs, which no list of theirs has. Appends those that
   * leave them to the listed arcs without counting them, and returns their end.
   */
  private int insertTerminalArcs() {
    Arrays.fill(outBases, 0, region.size, 0);
    Arrays.fill(inBases, 0, region.size, 0);
    ListedArcs listedIn = region.listedIn;
    for (int arc = 0; directed && arc < listedIn.count; arc++) {
      if (region.isTerminal(listedIn.ends[arc] & 0xff)) {
        arcs.putArc(listedIn.ends[arc] & 0xff, listedIn.ends[arc] >> 8, listedIn.weights[arc]);
      }
    }
    ListedArcs listed = region.listedOut;
    int arcCount = listed.count;
    for (int index = 0; index < region.terminalCount; index++) {
      int terminal = region.terminalRows[index];
      int count = 0;
      for (int row = 0; row < region.size; row++) {
        neighborRows[count] = row;
        count += (int) (arcs.outSets[RowSets.locateWord(row, terminal)] >>> terminal) & 1;
      }
      rebaseArcs(terminal, count, true);
      count = RowSets.listRows(arcs.outSets, terminal, region.isWide, neighborRows);
      if (directed) {
        rebaseArcs(terminal, count, false);
      }
      int end = listed.count;
      for (int position = 0; position < count; position++, end++) {
        int row = neighborRows[position];
        listed.ends[end] = terminal << 8 | row;
        quadArcs[end] = row << 16 | getArcBound(terminal, row);
      }
      listed.finishRow(terminal, end);
      Arrays.fill(quadArcs, end, listed.count, terminal << 16);
    }
    int end = listed.count;
    listed.count = arcCount;
    return end;
  }

  /** Sets a base of {@code terminal} from its arcs with the first of {@link #neighborRows}. */
  private void rebaseArcs(int terminal, int count, boolean isIncoming) {
    long base = weights.pooled ? MAX_HANDLE_BASE : Long.MAX_VALUE;
    for (int index = 0; index < count; index++) {
      int row = neighborRows[index];
      long weight = isIncoming ? arcs.getWeight(row, terminal) : arcs.getWeight(terminal, row);
      base = Math.min(base, unit.countUnits(weight));
    }
    (isIncoming ? inBases : outBases)[terminal] = base;
    for (int index = 0; index < count; index++) {
      int row = neighborRows[index];
      if (isIncoming) {
        putArc(row, terminal, arcs.getWeight(row, terminal));
        entries[BOUNDS + locateEntry(row, terminal)] = (short) getArcBound(row, terminal);
      } else {
        putArc(terminal, row, arcs.getWeight(terminal, row));
      }
    }
  }

  private int getArcBound(int source, int target) {
    return Math.min(INFINITY, getUnits(source, target) + unit.rounding);
  }

  /** Also removes the loops that pad the listed arcs. */
  private void resetDiagonal(int value) {
    for (int row = 0; row < region.size; row++) {
      entries[BOUNDS + locateEntry(row, row)] = (short) value;
      arcs.removeArc(row, row);
    }
  }

  /** Collects the arcs first, since a branch on each would often be mispredicted. */
  private void pruneArcs(int[] ends, int arcCount) {
    int count = 0;
    for (int arc = 0; arc < arcCount; arc++) {
      int entry = locateEntry(ends[arc] >> 8, ends[arc] & 0xff);
      quadArcs[count] = ends[arc];
      count += (entries[BOUNDS + entry] - entries[UNITS + entry]) >>> 31;
    }
    for (int index = 0; index < count; index++) {
      arcs.removeArc(quadArcs[index] >> 8, quadArcs[index] & 0xff);
    }
  }
}
