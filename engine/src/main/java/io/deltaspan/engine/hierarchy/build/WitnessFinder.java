package io.deltaspan.engine.hierarchy.build;

import static io.deltaspan.engine.hierarchy.build.DistanceMatrix.BOUNDS;
import static io.deltaspan.engine.hierarchy.build.DistanceMatrix.INFINITY;
import static io.deltaspan.engine.hierarchy.build.DistanceMatrix.UNITS;
import static io.deltaspan.engine.hierarchy.build.RegionArcs.locateEntry;

import org.jspecify.annotations.Nullable;

/**
 * Decides from a region's {@link DistanceMatrix} which arcs and shortcuts of its inner vertices are
 * needed.
 *
 * <p>A strictly shorter path is always a witness, wherever it leads. A path of equal length is one
 * only if it starts with another arc of positive weight: its remainder is then strictly shorter, so
 * by induction on the distance it survives, and two equal paths cannot delete each other.
 *
 * <p>The same rule prunes arcs, in directed graphs too. If an arc of weight w has a witness that
 * starts with another arc of positive weight, the distance from that arc's end to the target is
 * below w. No shortest path between those two uses the pruned arc, so its removal changes no
 * distance. Arcs are removed one at a time, and the first arc is one that still exists, so the
 * matrix is valid for the next test. An arc of weight zero never has a witness.
 */
final class WitnessFinder {
  /** The out-neighbors of a vertex under test are the bits of one long. */
  static final int MAX_DEGREE = Long.SIZE;

  /** Ties are common if they are the only witness of one in this many pairs that need a test. */
  private static final int PAIRS_PER_TIE = 5;

  private static final int PAIRS_PER_RARE_TIE = 10;

  /** A {@link FineMatrix} pays if it would decide one comparison per this many arcs. */
  private static final int ARCS_PER_NEAR_TIE = 4;

  private static final int MAX_SPARSE_DEGREE = 16;

  boolean skipsRareTies;

  /** The in-neighbors and out-neighbors of the vertex under test; one array if undirected. */
  final int[] inRows = new int[Region.MAX_SIZE + RowSets.LIST_PADDING];

  final int[] outRows;
  int inCount;
  int outCount;

  /** After {@link #listShortcuts}: the row of each source, shifted by 8 bits, and of its target. */
  final int[] pairs = new int[MAX_DEGREE * MAX_DEGREE + RowSets.LIST_PADDING];

  /** The length of {@link #pairs}, or -1 if they are not listed for the vertex under test. */
  private int pairCount;

  private boolean tiesTested;

  /**
   * Whether pruning and priorities test for ties, which pays only where they are common. One vertex
   * per region is always tested, for the statistics.
   */
  private boolean tiesCommon;

  /** Whether shortcuts are added without a test for ties, which would save few of them. */
  private boolean tiesRare;

  // Moving sums over the last regions.
  private long testedPairCount;
  private long tiedPairCount;
  private long nearTieCount;
  private long listedArcCount;

  private final RemainingGraph graph;
  private final Region region;
  private final RegionArcs arcs;
  private final DistanceMatrix matrix;
  private final ExactLengths exactLengths;

  /** Created on first use. */
  private @Nullable FineMatrix spareFineMatrix;

  /** Null unless the region has one. */
  private @Nullable FineMatrix fineMatrix;

  /** Per in-neighbor, its row, shifted by 16 bits, and the units of its arc. */
  private final int[] sources = new int[MAX_DEGREE];

  /**
   * Per half of the columns, and per in-neighbor: two words of the rows to which no path is
   * strictly shorter than one through the vertex under test.
   */
  private final long[][] unbeatenSets = new long[2][2 * MAX_DEGREE];

  /** The same per in-neighbor, as indexes of {@link #outRows}. */
  private final long[] unbeatenIndexes = new long[MAX_DEGREE];

  WitnessFinder(RemainingGraph graph, Region region, DistanceMatrix matrix) {
    this.graph = graph;
    this.region = region;
    this.matrix = matrix;
    arcs = region.arcs;
    outRows = graph.directed ? new int[inRows.length] : inRows;
    exactLengths = new ExactLengths(region, matrix, graph.weights);
  }

  /**
   * Computes the bounds of a new region and prunes its arcs. It chooses the tests from the last
   * regions and from the seed of this one.
   */
  void beginRegion(int sweepCount) {
    boolean needsFineMatrix = ARCS_PER_NEAR_TIE * nearTieCount > listedArcCount;
    sweepCount -= region.listedOut.count > MAX_SPARSE_DEGREE * region.size ? 1 : 0;
    matrix.computeBounds(needsFineMatrix ? 1 : sweepCount);
    fineMatrix = null;
    if (needsFineMatrix) {
      if (spareFineMatrix == null) {
        spareFineMatrix = new FineMatrix(region, graph.weights);
      }
      fineMatrix = spareFineMatrix;
      fineMatrix.computeBounds(matrix.meanBitCount, sweepCount);
    }
    testedPairCount -= testedPairCount / 4;
    tiedPairCount -= tiedPairCount / 4;
    nearTieCount -= nearTieCount / 4;
    listedArcCount += region.listedOut.count - listedArcCount / 4;
    if (listNeighbors(0) <= MAX_DEGREE) {
      tiesCommon = true;
      countShortcuts(0, inCount + outCount);
    }
    tiesCommon = PAIRS_PER_TIE * tiedPairCount > testedPairCount;
    tiesRare = skipsRareTies && PAIRS_PER_RARE_TIE * tiedPairCount < testedPairCount;
    for (int index = 0; (tiesCommon || fineMatrix != null) && index < region.innerCount; index++) {
      pruneArcs(region.innerRows[index]);
    }
  }

  /** Removes the arcs of {@code row} whose witness the {@link DistanceMatrix} alone cannot see. */
  private void pruneArcs(int row) {
    listNeighbors(row);
    for (int index = 0; index < outCount; index++) {
      pruneArc(row, outRows[index]);
    }
    for (int index = 0; graph.directed && index < inCount; index++) {
      pruneArc(inRows[index], row);
    }
  }

  private void pruneArc(int source, int target) {
    long weight = arcs.getWeight(source, target);
    if ((fineMatrix != null
            && fineMatrix.hasShorterPath(source, target, fineMatrix.scalePath(weight, 0)))
        || (tiesCommon
            && hasDetour(source, target, target, matrix.getUnits(source, target), weight, 0))) {
      arcs.removeArc(source, target);
    }
  }

  /** Makes {@code row} the vertex under test, and returns the larger of its degrees. */
  int listNeighbors(int row) {
    pairCount = -1;
    tiesTested = false;
    inCount = RowSets.listRows(arcs.inSets, row, region.isWide, inRows);
    outCount =
        graph.directed ? RowSets.listRows(arcs.outSets, row, region.isWide, outRows) : inCount;
    return Math.max(inCount, outCount);
  }

  /**
   * Returns about the number of edges that the shortcuts around {@code row} add, or any number
   * above {@code maxCount}. It must be the vertex under test, of at most {@link #MAX_DEGREE}.
   */
  int countShortcuts(int row, int maxCount) {
    // The units of an undirected vertex are in one row.
    int firstEntry = UNITS + (graph.directed ? row : locateEntry(row, 0));
    int entryStep = graph.directed ? RegionArcs.STRIDE : 1;
    for (int index = 0; index != inCount; index++) {
      sources[index] = inRows[index] << 16 | matrix.entries[firstEntry + inRows[index] * entryStep];
    }
    int count = findUnbeatenTargets(row, 0) + (region.isWide ? findUnbeatenTargets(row, 1) : 0);
    // A shortcut between terminals may exist already, which the matrix does not show.
    if (tiesCommon
        || fineMatrix != null
        || (region.terminalCount > 1 && region.countTerminalNeighbors(row) > 1)) {
      listPairs(row);
      return filterPairs(row, tiesCommon, maxCount);
    }
    return graph.directed ? count : count >> 1;
  }

  /** Fills {@link #pairs} after {@link #countShortcuts} returned at most its limit. */
  int listShortcuts(int row) {
    if (pairCount < 0) {
      listPairs(row);
    }
    if (!tiesTested) {
      filterPairs(row, !tiesRare, Integer.MAX_VALUE);
    }
    return pairCount;
  }

  private int findUnbeatenTargets(int row, int half) {
    int start = half * Region.NARROW_SIZE;
    long[] unbeaten = unbeatenSets[half];
    RegionKernels.findAtLeast(
        matrix.entries,
        BOUNDS + start,
        sources,
        inCount,
        UNITS + locateEntry(row, start),
        unbeaten);
    long lowTargets = arcs.outSets[RowSets.locateWord(row, start)];
    long highTargets = arcs.outSets[RowSets.locateWord(row, start) + 1];
    int count = 0;
    for (int word = 0; word != 2 * inCount; word += 2) {
      count +=
          Long.bitCount(unbeaten[word] & lowTargets)
              + Long.bitCount(unbeaten[word + 1] & highTargets);
    }
    return count;
  }

  /** An undirected pair is listed once, and only if the bounds of both directions leave it. */
  private void listPairs(int row) {
    int firstIndex = indexUnbeatenTargets(row, 0, 0);
    if (region.isWide) {
      indexUnbeatenTargets(row, 1, firstIndex);
    }
    long isDirected = graph.directed ? -1 : 0;
    int count = 0;
    for (int index = 0; index != inCount; index++) {
      long targets = unbeatenIndexes[index] & (isDirected | -2L << index);
      count = RowSets.listBits(targets, index << 8, pairs, count);
    }
    int keptCount = 0;
    for (int pair = 0; pair != count; pair++) {
      int inIndex = pairs[pair] >> 8;
      int outIndex = pairs[pair] & 0xff;
      pairs[keptCount] = inRows[inIndex] << 8 | outRows[outIndex];
      keptCount += (int) (isDirected | unbeatenIndexes[outIndex] >>> inIndex) & 1;
    }
    pairCount = keptCount;
  }

  /** The half's first out-neighbor has {@code firstIndex}. Returns the index after its last. */
  private int indexUnbeatenTargets(int row, int half, int firstIndex) {
    long[] unbeaten = unbeatenSets[half];
    long lowTargets = arcs.outSets[row * RowSets.WORD_COUNT + 2 * half];
    long highTargets = arcs.outSets[row * RowSets.WORD_COUNT + 2 * half + 1];
    int highIndex = firstIndex + Long.bitCount(lowTargets);
    for (int index = 0; index != inCount; index++) {
      unbeatenIndexes[index] =
          (unbeatenIndexes[index] & -half)
              | Long.compress(unbeaten[2 * index], lowTargets) << firstIndex
              | Long.compress(unbeaten[2 * index + 1], highTargets) << highIndex;
    }
    return highIndex + Long.bitCount(highTargets);
  }

  /** Removes the pairs that have a witness, and counts the new edges up to {@code maxNewCount}. */
  private int filterPairs(int row, boolean testsTies, int maxNewCount) {
    int keptCount = 0;
    int newCount = 0;
    for (int pair = 0; pair != pairCount && newCount <= maxNewCount; pair++) {
      int source = pairs[pair] >> 8;
      int target = pairs[pair] & 0xff;
      if (!hasWitness(source, row, target, testsTies)) {
        pairs[keptCount++] = pairs[pair];
        boolean exists =
            region.joinsTerminals(source, target)
                && graph.hasFixedEdge(region.vertices[source], region.vertices[target]);
        newCount += exists ? 0 : 1;
      }
    }
    pairCount = keptCount;
    tiesTested = testsTies;
    return newCount;
  }

  private boolean hasWitness(int source, int row, int target, boolean testsTies) {
    int units = matrix.getUnits(source, row) + matrix.getUnits(row, target);
    boolean isSaturated = units >= INFINITY - 1;
    if (!testsTies && !isSaturated && fineMatrix == null) {
      return false;
    }
    long first = arcs.getWeight(source, row);
    long second = arcs.getWeight(row, target);
    if (fineMatrix != null) {
      int fineUnits = fineMatrix.scalePath(first, second);
      if (fineMatrix.hasShorterPath(source, target, fineUnits)) {
        nearTieCount++;
        return true;
      }
      if (!testsTies && fineUnits < FineMatrix.INFINITY) {
        return false;
      }
    }
    testedPairCount++;
    boolean isTied = hasDetour(source, target, row, units, first, second);
    tiedPairCount += isTied ? 1 : 0;
    return isTied;
  }

  /**
   * Tests for a path of at most {@code first} plus {@code second}, which have {@code units}, whose
   * first arc does not lead to {@code avoided}.
   */
  private boolean hasDetour(
      int source, int target, int avoided, int units, long first, long second) {
    for (int word = 0; word * Long.SIZE < region.size; word++) {
      for (long steps =
              matrix.findFirstSteps(source, target, word, units + matrix.margin)
                  & ~RowSets.getBit(avoided, word);
          steps != 0;
          steps &= steps - 1) {
        int next = word * Long.SIZE + Long.numberOfTrailingZeros(steps);
        if (isDetour(source, next, target, units, first, second)) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean isDetour(int source, int next, int target, int units, long first, long second) {
    long weight = arcs.getWeight(source, next);
    if (weight == 0 && next != target) {
      return false;
    }
    // With a margin, the arc's units may be too small by 1, and those of the limit too large.
    int maxLength =
        matrix.getUnits(source, next)
            + Math.max(0, matrix.entries[matrix.locateColumn(target) + next])
            + 2 * Integer.signum(matrix.margin);
    if (maxLength <= Math.min(units, INFINITY - 2)) {
      return true;
    }
    int order =
        fineMatrix != null
                && fineMatrix.isLonger(weight, next, target, fineMatrix.scalePath(first, second))
            ? 1
            : exactLengths.compareLengths(weight, next, target, first, second);
    nearTieCount += order == 0 ? 0 : 1;
    return order <= 0;
  }
}
