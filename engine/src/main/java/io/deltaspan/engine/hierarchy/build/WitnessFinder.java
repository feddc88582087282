package io.deltaspan.engine.hierarchy.build;

import static io.deltaspan.engine.hierarchy.build.ContractionKernels.SET_LENGTH;

import io.deltaspan.format.DistanceLayout;

/**
 * Decides from a region's {@link DistanceMatrix} which shortcuts an inner vertex, the
 * <em>pivot</em>, needs. It compares the paths from one neighbor to all others at once, and lowers
 * that neighbor's bounds to them.
 *
 * <p>A strictly shorter path is always a witness, wherever it leads. A path of equal length is one
 * only if it starts with another arc of positive weight: its remainder is then strictly shorter, so
 * by induction on the distance it survives, and two equal paths cannot delete each other.
 *
 * <p>The same rule prunes arcs, in directed graphs too. If an arc of weight w has a witness that
 * starts with another arc of positive weight, the distance from that arc's end to the target is
 * below w. No shortest path between those two uses the pruned arc, so its removal changes no
 * distance. Arcs are removed one at a time, and the first arc is one that still exists, so the
 * matrix is valid for the next test.
 *
 * <p>A first arc of weight zero counts too if it is on no cycle of such arcs: the induction then
 * follows the topological order of the {@link ZeroComponents}.
 */
final class WitnessFinder {
  /** The out-arcs of a pivot are the bits of one long. */
  static final int MAX_DEGREE = Long.SIZE;

  /** Ties are common if they are the only witness of one in this many pairs that need a test. */
  private static final int PAIRS_PER_TIE = 5;

  private static final int PAIRS_PER_RARE_TIE = 10;

  /** While ties are rare, only one region in this many tests a vertex for the statistics. */
  private static final int REGIONS_PER_RARE_SAMPLE = 4;

  /** Fewer tested pairs do not show that ties are rare. */
  private static final int MIN_RARE_PAIR_COUNT = 16;

  /** A detour is a near tie if it is longer by at most 2 to the minus this. */
  private static final int NEAR_TIE_BITS = 8;

  /** The arcs of one direction of the pivot, ascending by row. */
  static final class PivotArcs {
    final int[] rows = new int[RegionGraph.LIST_LENGTH];
    final int[] units = new int[MAX_DEGREE];
    final long[] weights = new long[MAX_DEGREE];
    int count;
  }

  final PivotArcs outArcs = new PivotArcs();

  /** The same object as {@link #outArcs} if the graph is undirected. */
  final PivotArcs inArcs;

  /**
   * Whether pruning and priorities should test for ties. That scans a row's arcs per pair, and pays
   * only where ties are common. One vertex per region is always tested, for the statistics.
   */
  boolean tiesCommon;

  /** Whether shortcuts are added without a test for ties, which would save few of them. */
  private boolean tiesRare;

  private long testedPairCount;
  private long tiedPairCount;
  private long nearTieCount;
  private final RemainingGraph graph;
  private final Region region;
  private final DistanceMatrix matrix;
  private final RegionGraph arcs;
  private final ExactLengths exactLengths;

  /** Per in-arc, the targets to which it starts a path that no known one is shorter than. */
  private final long[] unbeatenSets = new long[MAX_DEGREE * SET_LENGTH];

  /** Those pairs: an in-arc's index, shifted by 8 bits, and an out-arc's. */
  private final int[] pairs = new int[MAX_DEGREE * MAX_DEGREE + RegionGraph.LIST_LENGTH];

  /** The length of {@link #pairs}, or -1 if they are not listed for the pivot. */
  private int pairCount;

  private int pivot;

  /** Whether a sum of two of the pivot's entries may be infinite. */
  private boolean hasHeavyArc;

  private boolean hasWeights;
  private boolean tiesTested;

  /** The targets of the arcs of {@link #listedSource}, which consecutive tests share. */
  private final int[] firstRows = new int[RegionGraph.LIST_LENGTH];

  private int firstRowCount;
  private int listedSource;
  private final int[] prunedRows = new int[RegionGraph.LIST_LENGTH];

  WitnessFinder(RemainingGraph graph, Region region, DistanceMatrix matrix, RegionGraph arcs) {
    this.graph = graph;
    this.region = region;
    this.matrix = matrix;
    this.arcs = arcs;
    inArcs = graph.directed ? new PivotArcs() : outArcs;
    exactLengths = new ExactLengths(region, matrix, graph.weights);
  }

  /** Returns whether the last regions had many comparisons that need more than 15 bits. */
  boolean areNearTiesCommon() {
    return PAIRS_PER_TIE * nearTieCount > testedPairCount;
  }

  /** Updates {@link #tiesCommon} from the last regions and from one vertex of the new one. */
  void beginRegion(int sampleRow) {
    if (tiesRare
        && testedPairCount >= MIN_RARE_PAIR_COUNT
        && matrix.generation % REGIONS_PER_RARE_SAMPLE != 0) {
      return;
    }
    testedPairCount -= testedPairCount / 4;
    tiedPairCount -= tiedPairCount / 4;
    nearTieCount -= nearTieCount / 4;
    int edgeCount = arcs.updateSets(sampleRow);
    if (arcs.getDegree(sampleRow) <= MAX_DEGREE) {
      tiesCommon = true;
      var _ = countShortcuts(sampleRow, edgeCount);
    }
    tiesCommon = PAIRS_PER_TIE * tiedPairCount > testedPairCount;
    tiesRare = PAIRS_PER_RARE_TIE * tiedPairCount <= testedPairCount;
  }

  /** Removes the arcs of {@code row} that have a witness of the same length. */
  void pruneTiedArcs(int row) {
    listedSource = -1;
    var _ = arcs.updateSets(row);
    for (int index = arcs.listRows(arcs.outSets, row, prunedRows) - 1; index >= 0; index--) {
      pruneTiedArc(row, prunedRows[index]);
    }
    int inCount = graph.directed ? arcs.listRows(arcs.inSets, row, prunedRows) : 0;
    for (int index = inCount - 1; index >= 0; index--) {
      pruneTiedArc(prunedRows[index], row);
    }
  }

  private void pruneTiedArc(int source, int target) {
    if (arcs.hasArc(source, target)
        && hasDetour(source, target, target, arcs.getWeight(source, target), 0)) {
      arcs.removeArc(source, target);
    }
  }

  /** Counts all pairs without a strictly shorter witness, before any row is contracted. */
  int estimateShortcuts(int row) {
    int[] rows = region.arcEnds;
    int[] units = matrix.arcUnits;
    int first = region.firstArcs[row];
    int end = region.endArcs[row];
    if (graph.directed) {
      pivot = row;
      var _ = listArcs(inArcs, false);
      rows = inArcs.rows;
      units = inArcs.units;
      first = 0;
      end = inArcs.count;
    }
    int count = 0;
    for (int word = 0; word != matrix.wordCount; word++) {
      long targets = arcs.outSets[row * SET_LENGTH + word];
      if (targets != 0) {
        count += matrix.countUnbeaten(row, word, targets, rows, units, first, end);
      }
    }
    return graph.directed ? count : count / 2;
  }

  /**
   * Makes {@code row} the pivot. Returns about the number of edges that its shortcuts add, or any
   * number above {@code maxCount}. Its sets must be updated, and have at most {@link #MAX_DEGREE}
   * members.
   */
  int countShortcuts(int row, int maxCount) {
    pivot = row;
    pairCount = -1;
    tiesTested = false;
    int usedBits = listArcs(outArcs, true) | (graph.directed ? listArcs(inArcs, false) : 0);
    hasHeavyArc = usedBits > matrix.infinity / 2;
    int margin = 0;
    hasWeights = matrix.isRounded || hasHeavyArc || tiesCommon;
    if (hasWeights) {
      margin = lookUpWeights();
    }
    int count = 0;
    for (int word = 0; word != matrix.wordCount; word++) {
      if (arcs.outSets[row * SET_LENGTH + word] != 0) {
        count +=
            matrix.relaxNeighbors(
                row,
                word,
                arcs.outSets,
                inArcs.rows,
                inArcs.units,
                inArcs.count,
                margin,
                unbeatenSets);
      }
    }
    if (tiesCommon) {
      listPairs();
      return filterPairs(maxCount);
    }
    return graph.directed ? count : count / 2;
  }

  /** Returns the union of the entries' bits. */
  private int listArcs(PivotArcs output, boolean leaves) {
    int count = arcs.listRows(leaves ? arcs.outSets : arcs.inSets, pivot, output.rows);
    output.count = count;
    return matrix.gatherEntries(pivot, leaves, output.rows, count, output.units);
  }

  /** Returns by how much the sum of two entries may exceed the weights of their arcs. */
  private int lookUpWeights() {
    int error = lookUpWeights(outArcs, true);
    return Math.min(
        matrix.infinity, error + (graph.directed ? lookUpWeights(inArcs, false) : error));
  }

  private int lookUpWeights(PivotArcs output, boolean leaves) {
    int maxError = 0;
    for (int index = 0; index != output.count; index++) {
      int source = leaves ? pivot : output.rows[index];
      int target = leaves ? output.rows[index] : pivot;
      long weight = arcs.getWeight(source, target);
      output.weights[index] = weight;
      maxError =
          Math.max(maxError, output.units[index] - matrix.getMinEntry(source, target, weight));
    }
    return maxError;
  }

  /**
   * Replaces the pivot by its shortcuts, and completes {@link #inArcs} and {@link #outArcs}. It
   * must directly follow a call of {@link #countShortcuts} that stayed within its limit.
   */
  void removePivot() {
    if (graph.directed || hasWeights || !tiesRare) {
      if (!hasWeights) {
        var _ = lookUpWeights();
      }
      addPairs();
    } else {
      uniteSets();
    }
    arcs.removeRow(pivot);
  }

  private void uniteSets() {
    long[] sets = arcs.outSets;
    long first = sets[pivot * SET_LENGTH];
    long second = sets[pivot * SET_LENGTH + 1];
    long third = sets[pivot * SET_LENGTH + 2];
    long fourth = sets[pivot * SET_LENGTH + 3];
    boolean isWide = matrix.wordCount > 2;
    for (int index = 0; index != inArcs.count; index++) {
      int row = inArcs.rows[index];
      inArcs.weights[index] = inArcs.units[index] + matrix.getColumnBase(row);
      sets[row * SET_LENGTH + 1] |= unbeatenSets[index * SET_LENGTH + 1] & second;
      sets[row * SET_LENGTH] |= unbeatenSets[index * SET_LENGTH] & first;
      if (isWide) {
        sets[row * SET_LENGTH + 3] |= unbeatenSets[index * SET_LENGTH + 3] & fourth;
        sets[row * SET_LENGTH + 2] |= unbeatenSets[index * SET_LENGTH + 2] & third;
      }
    }
  }

  private void addPairs() {
    if (pairCount < 0) {
      listPairs();
    }
    if (!tiesTested && (!tiesRare || hasHeavyArc)) {
      var _ = filterPairs(Integer.MAX_VALUE);
    }
    for (int pair = 0; pair != pairCount; pair++) {
      int inIndex = pairs[pair] >> 8;
      int outIndex = pairs[pair] & 0xff;
      int source = inArcs.rows[inIndex];
      int target = outArcs.rows[outIndex];
      if (source != target) {
        arcs.putArc(
            source,
            target,
            graph.weights.addWeights(inArcs.weights[inIndex], outArcs.weights[outIndex]));
      }
    }
  }

  /** Lists an undirected pair once, by the test of its first end. */
  private void listPairs() {
    int count = 0;
    for (int index = 0; index != inArcs.count; index++) {
      long outIndexes = 0;
      for (int word = matrix.wordCount - 1; word != -1; word--) {
        long targets = arcs.outSets[pivot * SET_LENGTH + word];
        outIndexes =
            outIndexes << Long.bitCount(targets)
                | Long.compress(unbeatenSets[index * SET_LENGTH + word], targets);
      }
      outIndexes &= graph.directed ? -1L : -2L << index;
      count = RegionGraph.listBits(outIndexes, index << 8, pairs, count);
    }
    pairCount = count;
  }

  /** Removes the pairs that have a tied witness, and counts new edges up to {@code maxNewCount}. */
  private int filterPairs(int maxNewCount) {
    listedSource = -1;
    int keptCount = 0;
    int newCount = 0;
    for (int pair = 0; pair != pairCount && newCount <= maxNewCount; pair++) {
      int inIndex = pairs[pair] >> 8;
      int outIndex = pairs[pair] & 0xff;
      int source = inArcs.rows[inIndex];
      int target = outArcs.rows[outIndex];
      if (source == target) {
        continue;
      }
      // An existing arc may have taken the path's length as its entry, and needs its weight.
      if (!arcs.hasArc(source, target)) {
        testedPairCount++;
        if (hasDetour(source, target, pivot, inArcs.weights[inIndex], outArcs.weights[outIndex])) {
          tiedPairCount++;
          continue;
        }
        newCount++;
      }
      pairs[keptCount++] = pairs[pair];
    }
    pairCount = keptCount;
    tiesTested = true;
    return newCount;
  }

  /**
   * Tests for a path of at most {@code first} plus {@code second} whose first arc does not lead to
   * {@code avoided}.
   */
  private boolean hasDetour(int source, int target, int avoided, long first, long second) {
    long maxUnits =
        DistanceLayout.FIXED_POINT.add(matrix.scaleDown(first), matrix.scaleDown(second));
    long margin = matrix.getMargin(maxUnits);
    long nearMargin =
        Math.max(margin, (maxUnits - matrix.getBase(source, target)) >> NEAR_TIE_BITS);
    long maxEntry = maxUnits - matrix.getBase(source, target);
    if (source != listedSource) {
      listedSource = source;
      firstRowCount = arcs.listRows(arcs.outSets, source, firstRows);
    }
    for (int index = 0; index != firstRowCount; index++) {
      int row = firstRows[index];
      if (matrix.getEntry(source, row) + matrix.getEntry(row, target) - nearMargin > maxEntry
          || row == avoided
          || row == source
          || row == target
          || region.isTerminal[row]
          || !arcs.hasArc(source, row)) {
        continue;
      }
      nearTieCount++;
      long weight = arcs.getWeight(source, row);
      if (!graph.directed && !matrix.isRounded) {
        // Each end uses its own entry.
        weight = Math.max(weight, arcs.getWeight(/* source= */ row, /* target= */ source));
      }
      long bound = matrix.getBound(row, target);
      long maxBound = maxUnits - matrix.scaleUp(weight);
      if (bound - margin <= maxBound
          && (weight > 0 || isOneWayZeroArc(source, row))
          && (bound <= maxBound || exactLengths.isAtMost(weight, row, target, first, second))) {
        return true;
      }
    }
    return false;
  }

  /** Tests whether an arc of weight zero is on no cycle of them. */
  private boolean isOneWayZeroArc(int source, int target) {
    // ZeroComponents leaves only stars, and their shortcuts also come in opposite pairs.
    return graph.directed
        && !(arcs.hasArc(/* source= */ target, /* target= */ source)
            && arcs.getWeight(/* source= */ target, /* target= */ source) == 0);
  }
}
