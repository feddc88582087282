package io.deltaspan.engine.hierarchy.build;

import static io.deltaspan.engine.hierarchy.build.ContractionKernels.SET_LENGTH;

import java.util.Arrays;

/**
 * The arcs between the rows of a {@link Region} while it is contracted, as a set of bits per row.
 * An arc's weight is its entry in the {@link DistanceMatrix}, so adding the shortcuts of a vertex
 * to a neighbor is one union of sets. Only rounded and infinite entries need a table of weights.
 *
 * <p>The two ends of an undirected edge decide on it separately, from different bounds, so their
 * bits and entries may differ. They agree on every edge that a shortest path needs, since no bound
 * is below it. An edge is stored only if both ends have its bit.
 */
final class RegionGraph {
  /** Bits are listed this many at a time, so that the loop's exit is mostly predicted. */
  private static final int LIST_STEP = 8;

  /** The length of an array for {@link #listRows}. */
  static final int LIST_LENGTH = Region.MAX_SIZE + LIST_STEP;

  private static final int TABLE_STRIDE = Region.MAX_SIZE + 8;

  final long[] outSets = new long[Region.MAX_SIZE * SET_LENGTH];

  /** The same array as {@link #outSets} if the graph is undirected. */
  final long[] inSets;

  /** The rows that have lost a neighbor. Its user clears the bits. */
  final long[] changedRows = new long[SET_LENGTH];

  final long[] remainingRows = new long[SET_LENGTH];

  private final RemainingGraph graph;
  private final Region region;
  private final DistanceMatrix matrix;
  private final boolean directed;
  private long[] weightTable = new long[0];
  private final int[] storedRows = new int[LIST_LENGTH];
  private final int[] listedRows = new int[LIST_LENGTH];

  RegionGraph(RemainingGraph graph, Region region, DistanceMatrix matrix) {
    this.graph = graph;
    this.region = region;
    this.matrix = matrix;
    directed = graph.directed;
    inSets = directed ? new long[outSets.length] : outSets;
  }

  static int getBit(long[] sets, int row, int member) {
    return (int) (sets[row * SET_LENGTH + (member >> 6)] >>> member) & 1;
  }

  static void clearBit(long[] sets, int row, int member) {
    sets[row * SET_LENGTH + (member >> 6)] &= ~(1L << member);
  }

  private static int countMembers(long[] sets, int row) {
    int first = row * SET_LENGTH;
    return Long.bitCount(sets[first + 3])
        + Long.bitCount(sets[first])
        + Long.bitCount(sets[first + 1])
        + Long.bitCount(sets[first + 2]);
  }

  /** Appends {@code offset} plus the index of each bit, and returns the new count. */
  static int listBits(long bits, int offset, int[] output, int count) {
    int end = count + Long.bitCount(bits);
    do {
      for (int step = 0; step < LIST_STEP; step++, bits &= bits - 1) {
        output[count + step] = offset + Long.numberOfTrailingZeros(bits);
      }
      count += LIST_STEP;
    } while (bits != 0);
    return end;
  }

  /** Writes the members of a row's set to {@code output}, and returns their number. */
  int listRows(long[] sets, int row, int[] output) {
    int count = 0;
    for (int word = 0; word != matrix.wordCount; word++) {
      count = listBits(sets[row * SET_LENGTH + word], word * Long.SIZE, output, count);
    }
    return count;
  }

  /** Enters the region's arcs, except those for which the matrix shows a strictly shorter path. */
  void loadArcs() {
    Arrays.fill(outSets, 0, region.size * SET_LENGTH, 0);
    Arrays.fill(inSets, 0, region.size * SET_LENGTH, 0);
    Arrays.fill(remainingRows, -1L);
    int[] ends = region.arcEnds;
    int[] minUnits = matrix.minArcUnits;
    int usedBits = 0;
    for (int arc = 0; arc < region.arcCount; arc++) {
      int source = ends[arc] >> 8;
      int target = ends[arc] & 0xff;
      int entry = getMinEntry(source, target);
      usedBits |= entry + 1;
      outSets[ends[arc] >> 6] |= (long) ((minUnits[arc] - 1 - entry) >>> 31) << target;
    }
    if (directed) {
      for (int arc = 0; arc < region.arcCount; arc++) {
        int source = ends[arc] >> 8;
        int target = ends[arc] & 0xff;
        inSets[target * SET_LENGTH + (source >> 6)] |=
            (outSets[ends[arc] >> 6] >>> target & 1) << source;
      }
    }
    if (matrix.isRounded || usedBits > matrix.infinity) {
      loadWeights();
    }
  }

  private void loadWeights() {
    int[] ends = region.arcEnds;
    long[] weights = region.arcWeights;
    long[] table = getWeightTable();
    for (int arc = 0; arc < region.arcCount; arc++) {
      table[locateWeight(ends[arc] >> 8, ends[arc] & 0xff)] = weights[arc];
    }
    for (int arc = 0; arc < region.arcCount; arc++) {
      int index = locateWeight(ends[arc] >> 8, ends[arc] & 0xff);
      if (table[index] != weights[arc]) {
        table[index] = graph.weights.selectMinimum(table[index], weights[arc]);
      }
    }
  }

  private long[] getWeightTable() {
    if (weightTable.length == 0) {
      weightTable = new long[Region.MAX_SIZE * TABLE_STRIDE];
    }
    return weightTable;
  }

  /** Removes from a row's sets the row itself and the contracted rows, and counts its edges. */
  int updateSets(int row) {
    return updateSet(outSets, row) + (directed ? updateSet(inSets, row) : 0);
  }

  private int updateSet(long[] sets, int row) {
    clearBit(sets, row, row);
    int count = 0;
    for (int word = 0; word < SET_LENGTH; word++) {
      count += Long.bitCount(sets[row * SET_LENGTH + word] &= remainingRows[word]);
    }
    return count;
  }

  int getDegree(int row) {
    int outCount = countMembers(outSets, row);
    return directed ? Math.max(outCount, countMembers(inSets, row)) : outCount;
  }

  /** Its bits stay in the sets of other rows until {@link #updateSets}. */
  void removeRow(int row) {
    remainingRows[row >> 6] &= ~(1L << row);
    for (int word = 0; word < SET_LENGTH; word++) {
      changedRows[word] |= outSets[row * SET_LENGTH + word] | inSets[row * SET_LENGTH + word];
      outSets[row * SET_LENGTH + word] = 0;
      inSets[row * SET_LENGTH + word] = 0;
    }
  }

  boolean hasNeighborIn(int row, long[] set) {
    long common = 0;
    for (int word = 0; word < SET_LENGTH; word++) {
      common |= set[word] & (outSets[row * SET_LENGTH + word] | inSets[row * SET_LENGTH + word]);
    }
    return common != 0;
  }

  boolean hasArc(int source, int target) {
    return (getBit(outSets, source, target) & getBit(inSets, target, source)) != 0;
  }

  void removeArc(int source, int target) {
    clearBit(outSets, source, target);
    clearBit(inSets, target, source);
  }

  private int getMinEntry(int source, int target) {
    int entry = matrix.getEntry(source, target);
    return directed ? entry : Math.min(entry, matrix.getEntry(/* row= */ target, source));
  }

  private int locateWeight(int source, int target) {
    return directed
        ? source * TABLE_STRIDE + target
        : Math.min(source, target) * TABLE_STRIDE + Math.max(source, target);
  }

  /** Returns the weight of an existing arc. */
  long getWeight(int source, int target) {
    if (!matrix.isRounded) {
      int entry = matrix.getEntry(source, target);
      if (entry != matrix.infinity) {
        return entry + matrix.getBase(source, target);
      }
    }
    return weightTable[locateWeight(source, target)];
  }

  /** Adds an arc or lowers its weight. Its entry must already be a bound on {@code weight}. */
  void putArc(int source, int target, long weight) {
    if (matrix.isRounded || weight - matrix.getBase(source, target) >= matrix.infinity) {
      if (!matrix.isRounded && getMinEntry(source, target) != matrix.infinity) {
        return;
      }
      long[] table = getWeightTable();
      int index = locateWeight(source, target);
      table[index] =
          hasArc(source, target) ? graph.weights.selectMinimum(table[index], weight) : weight;
    }
    outSets[source * SET_LENGTH + (target >> 6)] |= 1L << target;
    inSets[target * SET_LENGTH + (source >> 6)] |= 1L << source;
  }

  /** Returns the arcs to the graph's lists. */
  void storeArcs() {
    for (int index = 0, count = listRows(remainingRows, 0, storedRows); index < count; index++) {
      int row = storedRows[index];
      if (row >= region.size) {
        return;
      }
      var _ = updateSets(row);
      if (region.isTerminal[row]) {
        storeFixedEdges(row);
      } else {
        storeList(graph.outArcs, outSets, inSets, row, true);
        if (directed) {
          storeList(graph.inArcs, inSets, outSets, row, false);
        }
      }
    }
  }

  private void storeFixedEdges(int row) {
    for (int index = 0, count = listRows(outSets, row, listedRows); index < count; index++) {
      int target = listedRows[index];
      if (region.isTerminal[target] && (directed || row < target) && hasArc(row, target)) {
        graph.putFixedEdge(region.vertices[row], region.vertices[target], getWeight(row, target));
      }
    }
  }

  private void storeList(ArcLists lists, long[] sets, long[] reverseSets, int row, boolean leaves) {
    int count = listRows(sets, row, listedRows);
    int vertex = region.vertices[row];
    int arc = lists.reserveArcs(vertex, count);
    int[] neighbors = lists.neighbors;
    long[] weights = lists.weights;
    for (int index = 0; index != count; index++) {
      int other = listedRows[index];
      neighbors[arc] = region.vertices[other];
      weights[arc] = leaves ? getWeight(row, other) : getWeight(other, row);
      arc += getBit(reverseSets, other, row);
    }
    lists.sizes[vertex] = arc - lists.starts[vertex];
  }
}
