package io.deltaspan.engine.hierarchy.build;

import java.util.Arrays;

/**
 * A small neighborhood of the remaining graph: some <em>inner</em> vertices and all their
 * neighbors. Contracting an inner vertex keeps the neighbors of the others inside the region. A
 * vertex's index in the region is its <em>row</em>.
 *
 * <p>The arcs between rows are taken out of the graph's lists; {@link RegionGraph} puts back what
 * remains of them.
 */
final class Region {
  static final int MAX_SIZE = 256;

  /** The arcs of a row are padded to a multiple of this with loops of weight zero. */
  static final int QUAD_LENGTH = 4;

  /** A region stops growing after this many vertices whose neighbors do not fit. */
  private static final int MAX_MISFIT_COUNT = 6;

  private static final int ABSENT = -1;

  final int[] vertices = new int[MAX_SIZE + 1];
  int size;
  final int[] innerRows = new int[MAX_SIZE];
  int innerCount;
  final boolean[] isTerminal = new boolean[MAX_SIZE];

  /** The set of the rows whose lists must not grow any further. */
  final long[] fullRows = new long[ContractionKernels.SET_LENGTH];

  boolean hasFullRows;

  /** Per arc: the source's row, shifted by 8 bits, and the target's. */
  int[] arcEnds = new int[0];

  long[] arcWeights = new long[0];

  /** The padded arcs come first, row by row. Those that leave a terminal follow. */
  int paddedArcCount;

  int arcCount;

  /** The indexes of the padded arcs that enter a terminal. */
  int[] terminalArcs = new int[0];

  int terminalArcCount;

  /** Per row, the range of its padded arcs. */
  final int[] firstArcs = new int[MAX_SIZE];

  final int[] endArcs = new int[MAX_SIZE];

  /** Keeps the compiler from removing the loads that prefetch. */
  long prefetchedSum;

  private final RemainingGraph graph;

  /** The row of each vertex of the graph; negative outside the region. */
  private final int[] rows;

  private final int[] rimRows = new int[MAX_SIZE];

  Region(RemainingGraph graph) {
    this.graph = graph;
    rows = new int[graph.vertexCount];
    Arrays.fill(rows, ABSENT);
  }

  /**
   * Grows a new region breadth-first from {@code seed}. Its inner vertices are taken from {@code
   * pending}, and cleared there. The seed must have fewer than {@code maxSize} edges.
   */
  void growFrom(int seed, boolean[] pending, int maxSize) {
    for (int row = 0; row < size; row++) {
      rows[vertices[row]] = ABSENT;
    }
    rows[seed] = 0;
    vertices[0] = seed;
    size = 1;
    Arrays.fill(fullRows, 0);
    hasFullRows = false;
    innerCount = 0;
    arcCount = 0;
    int rimCount = 0;
    int misfitCount = 0;
    for (int row = 0, prefetchedCount = 0; row < size; row++) {
      if (row == prefetchedCount) {
        prefetchLists(row);
        prefetchedCount = size;
      }
      int vertex = vertices[row];
      boolean isInner = pending[vertex] && misfitCount < MAX_MISFIT_COUNT;
      if (isInner && !hasRoomForNeighbors(vertex, maxSize - size)) {
        isInner = false;
        misfitCount++;
      }
      if (isInner) {
        pending[vertex] = false;
        innerRows[innerCount++] = row;
        if (graph.directed) {
          // The out-arcs overwrite what this lists.
          var _ = addNeighbors(graph.inArcs, row);
        }
        finishRow(row, addNeighbors(graph.outArcs, row));
        graph.outArcs.sizes[vertex] = 0;
      } else {
        rimRows[rimCount++] = row;
      }
    }
    for (int index = 0; index < rimCount; index++) {
      finishRow(rimRows[index], takeInsideArcs(graph.outArcs, rimRows[index]));
    }
    paddedArcCount = arcCount;
    listTerminalArcs();
    prefetchedSum = graph.weights.prefetchWords(arcWeights, paddedArcCount);
  }

  /** Reads the lists of a whole ring at once, so that their cache misses overlap. */
  private void prefetchLists(int firstRow) {
    long sum = 0;
    for (ArcLists lists : graph.directions) {
      for (int row = firstRow; row != size; row++) {
        int first = lists.starts[vertices[row]];
        int last = Math.max(0, first + lists.sizes[vertices[row]] - 1);
        sum += lists.neighbors[first] + lists.weights[first] + lists.weights[last];
      }
    }
    prefetchedSum = sum;
  }

  private boolean hasRoomForNeighbors(int vertex, int freeCount) {
    if (graph.countEdges(vertex) <= freeCount) {
      return true;
    }
    int absentCount = 0;
    for (ArcLists lists : graph.directions) {
      for (int arc = lists.starts[vertex], end = arc + lists.sizes[vertex]; arc != end; arc++) {
        absentCount += rows[lists.neighbors[arc]] >>> 31;
      }
    }
    return absentCount <= freeCount;
  }

  private void reserveArcs(int count) {
    if (arcCount + count + QUAD_LENGTH > arcEnds.length) {
      arcEnds = Arrays.copyOf(arcEnds, 2 * (arcCount + count + QUAD_LENGTH));
      arcWeights = Arrays.copyOf(arcWeights, arcEnds.length);
      terminalArcs = Arrays.copyOf(terminalArcs, arcEnds.length);
    }
  }

  /** Also lists the arcs after {@link #arcCount}, and returns their end. */
  private int addNeighbors(ArcLists lists, int row) {
    int arc = lists.starts[vertices[row]];
    int end = arc + lists.sizes[vertices[row]];
    reserveArcs(end - arc);
    int[] neighbors = lists.neighbors;
    long[] weights = lists.weights;
    int[] ends = arcEnds;
    long[] copies = arcWeights;
    int[] rowOfVertex = rows;
    int[] vertexOfRow = vertices;
    int rowCount = size;
    int count = arcCount;
    for (; arc != end; arc++) {
      // Without a branch, since a third of the neighbors are absent.
      int neighbor = neighbors[arc];
      int oldRow = rowOfVertex[neighbor];
      int neighborRow = oldRow + ((rowCount + 1) & (oldRow >> 31));
      vertexOfRow[rowCount] = neighbor;
      rowOfVertex[neighbor] = neighborRow;
      rowCount += oldRow >>> 31;
      ends[count] = row << 8 | neighborRow;
      copies[count++] = weights[arc];
    }
    size = rowCount;
    return count;
  }

  /** Moves a list's arcs to other rows after {@link #arcCount}, and returns their end. */
  private int takeInsideArcs(ArcLists lists, int row) {
    int start = lists.starts[vertices[row]];
    int end = start + lists.sizes[vertices[row]];
    reserveArcs(end - start);
    int[] neighbors = lists.neighbors;
    long[] weights = lists.weights;
    int[] ends = arcEnds;
    long[] copies = arcWeights;
    int[] rowOfVertex = rows;
    int count = arcCount;
    int keptEnd = start;
    for (int arc = start; arc != end; arc++) {
      int neighbor = neighbors[arc];
      long weight = weights[arc];
      int neighborRow = rowOfVertex[neighbor];
      ends[count] = row << 8 | neighborRow;
      copies[count] = weight;
      neighbors[keptEnd] = neighbor;
      weights[keptEnd] = weight;
      count += ~neighborRow >>> 31;
      keptEnd += neighborRow >>> 31;
    }
    lists.sizes[vertices[row]] = keptEnd - start;
    if (end - start > RemainingGraph.MAX_LIST_SIZE) {
      fullRows[row >> 6] |= 1L << row;
      hasFullRows = true;
    }
    return count;
  }

  private void finishRow(int row, int end) {
    int loop = row << 8 | row;
    arcEnds[end + 2] = loop;
    arcEnds[end + 1] = loop;
    arcEnds[end] = loop;
    arcWeights[end + 2] = 0;
    arcWeights[end + 1] = 0;
    arcWeights[end] = 0;
    firstArcs[row] = arcCount;
    endArcs[row] = end;
    arcCount = (end + QUAD_LENGTH - 1) & -QUAD_LENGTH;
  }

  /** Terminals have no lists, so their arcs are found at the other ends. */
  private void listTerminalArcs() {
    boolean found = false;
    for (int row = 0; row < size; row++) {
      isTerminal[row] = graph.terminal[vertices[row]];
      found |= isTerminal[row];
    }
    int count = 0;
    for (int arc = 0, end = found ? paddedArcCount : 0; arc < end; arc++) {
      terminalArcs[count] = arc;
      count += isTerminal[arcEnds[arc] & 0xff] ? 1 : 0;
    }
    terminalArcCount = count;
    if (!graph.directed) {
      reserveArcs(count);
      for (int index = 0; index < count; index++) {
        appendReverse(terminalArcs[index]);
      }
      return;
    }
    for (int row = 0; row < size; row++) {
      for (int arc = arcCount, end = takeInsideArcs(graph.inArcs, row); found && arc < end; arc++) {
        if (isTerminal[arcEnds[arc] & 0xff]) {
          appendReverse(arc);
        }
      }
    }
  }

  private void appendReverse(int arc) {
    int ends = arcEnds[arc];
    arcWeights[arcCount] = arcWeights[arc];
    arcEnds[arcCount++] = (ends & 0xff) << 8 | ends >> 8;
  }
}
