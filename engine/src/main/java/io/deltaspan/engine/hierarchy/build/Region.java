package io.deltaspan.engine.hierarchy.build;

import static io.deltaspan.engine.hierarchy.build.RegionArcs.STRIDE;

import java.util.Arrays;

/**
 * A small neighborhood of the remaining graph: some <em>inner</em> vertices, and their other
 * neighbors as the <em>rim</em>. Each vertex has a <em>row</em>. Contracting an inner vertex
 * changes only arcs between rows, so these are in {@link #arcs} instead of the graph's lists until
 * {@link #storeArcs}.
 */
final class Region {
  static final int MAX_SIZE = 256;

  /** Up to this size, a row set has two words and the matrices fit the first-level cache. */
  static final int NARROW_SIZE = MAX_SIZE / 2;

  private static final int ABSENT = -1;

  /** Below this many free rows, counting a vertex's absent neighbors rarely finds room. */
  private static final int MIN_FREE_ROWS = 4;

  final RegionArcs arcs;

  /** The arcs of the out-lists, and of the in-lists; the same object if undirected. */
  final ListedArcs listedOut = new ListedArcs();

  final ListedArcs listedIn;
  final int[] vertices = new int[MAX_SIZE + 1];
  int size;
  boolean isWide;
  final int[] innerRows = new int[MAX_SIZE];
  int innerCount;
  final int[] terminalRows = new int[MAX_SIZE];
  int terminalCount;
  final long[] terminalSet = new long[RowSets.WORD_COUNT];

  /** The rows whose lists are too long to take more shortcuts. */
  private final long[] fullSet = new long[RowSets.WORD_COUNT];

  private boolean hasFullRows;

  /** The rows that are neither contracted nor terminals. */
  private final long[] storedSet = new long[RowSets.WORD_COUNT];

  private final RemainingGraph graph;
  private final int[] rowOfVertex;
  private final int[] selectedRows = new int[MAX_SIZE + RowSets.LIST_PADDING];
  private final int[] neighborRows = selectedRows.clone();

  Region(RemainingGraph graph) {
    this.graph = graph;
    rowOfVertex = new int[graph.vertexCount];
    Arrays.fill(rowOfVertex, ABSENT);
    arcs = new RegionArcs(graph.directed);
    listedIn = graph.directed ? new ListedArcs() : listedOut;
  }

  /**
   * Grows a new region breadth-first from {@code seed}, and lists its arcs. Its inner vertices are
   * taken from {@code pending}, and cleared there. The seed must have fewer than {@code maxSize}
   * edges.
   */
  void growFrom(int seed, boolean[] pending, int maxSize) {
    listedOut.count = 0;
    listedIn.count = 0;
    rowOfVertex[seed] = 0;
    vertices[0] = seed;
    size = 1;
    innerCount = 0;
    int rimCount = 0;
    for (int row = 0; row < size; row++) {
      int vertex = vertices[row];
      if (pending[vertex] && hasRoomForNeighbors(vertex, maxSize - size)) {
        pending[vertex] = false;
        innerRows[innerCount++] = row;
        size = listedOut.loadInnerRow(graph.outArcs, row, vertices, rowOfVertex, size);
        if (graph.directed) {
          size = listedIn.loadInnerRow(graph.inArcs, row, vertices, rowOfVertex, size);
        }
      } else {
        selectedRows[rimCount++] = row;
      }
    }
    isWide = size > NARROW_SIZE;
    loadRim(rimCount);
  }

  private boolean hasRoomForNeighbors(int vertex, int freeCount) {
    return graph.countEdges(vertex) <= freeCount
        || (freeCount >= MIN_FREE_ROWS
            && countAbsentNeighbors(graph.outArcs, vertex)
                    + (graph.directed ? countAbsentNeighbors(graph.inArcs, vertex) : 0)
                <= freeCount);
  }

  private int countAbsentNeighbors(ArcLists lists, int vertex) {
    int count = 0;
    for (int arc = lists.starts[vertex], end = arc + lists.sizes[vertex]; arc != end; arc++) {
      count += rowOfVertex[lists.neighbors[arc]] >>> 31;
    }
    return count;
  }

  private void loadRim(int rimCount) {
    terminalCount = 0;
    hasFullRows = false;
    for (int word = 0; word < RowSets.WORD_COUNT; word++) {
      int rowCount = Math.clamp(size - Long.SIZE * word, 0, Long.SIZE);
      storedSet[word] = rowCount == 0 ? 0 : -1L >>> -rowCount;
      terminalSet[word] = 0;
      fullSet[word] = 0;
    }
    for (int index = 0; index < rimCount; index++) {
      int row = selectedRows[index];
      int vertex = vertices[row];
      if (graph.terminal[vertex]) {
        terminalRows[terminalCount++] = row;
        terminalSet[row >> 6] |= 1L << row;
        excludeRow(row);
        continue;
      }
      if (graph.hasFullList(vertex)) {
        hasFullRows = true;
        fullSet[row >> 6] |= 1L << row;
      }
      listedOut.loadRimRow(graph.outArcs, row, vertex, rowOfVertex);
      if (graph.directed) {
        listedIn.loadRimRow(graph.inArcs, row, vertex, rowOfVertex);
      }
    }
  }

  boolean isTerminal(int row) {
    return (terminalSet[row >> 6] & 1L << row) != 0;
  }

  boolean joinsTerminals(int source, int target) {
    return terminalCount > 1 && isTerminal(source) && isTerminal(target);
  }

  int countTerminalNeighbors(int row) {
    return countNeighbors(row, terminalSet);
  }

  /** Tests whether a shortcut around {@code row} could extend a list that is too long. */
  boolean hasFullNeighbor(int row) {
    return hasFullRows && countNeighbors(row, fullSet) > 0;
  }

  private int countNeighbors(int row, long[] set) {
    int count = 0;
    for (int word = 0; word < RowSets.WORD_COUNT; word++) {
      int offset = row * RowSets.WORD_COUNT + word;
      count += Long.bitCount(set[word] & (arcs.outSets[offset] | arcs.inSets[offset]));
    }
    return count;
  }

  /** Keeps {@link #storeArcs} from storing the arcs of {@code row}. */
  void excludeRow(int row) {
    RowSets.removeRow(storedSet, 0, row);
  }

  /** Returns the remaining arcs to the graph's lists, which ends the region. */
  void storeArcs() {
    int count = RowSets.listRows(storedSet, 0, isWide, selectedRows);
    for (int index = 0; index < count; index++) {
      int row = selectedRows[index];
      storeRow(graph.outArcs, arcs.outSets, row, row * STRIDE, 1);
      if (graph.directed) {
        storeRow(graph.inArcs, arcs.inSets, row, row, STRIDE);
      }
    }
    for (int row = 0; row < size; row++) {
      rowOfVertex[vertices[row]] = ABSENT;
    }
  }

  /** The weight of the arc with row r is at {@code firstEntry} plus r times {@code entryStep}. */
  private void storeRow(ArcLists lists, long[] sets, int row, int firstEntry, int entryStep) {
    int count = RowSets.listRows(sets, row, isWide, neighborRows);
    int start = lists.extendList(vertices[row], count);
    for (int index = 0; index != count; index++) {
      lists.neighbors[start + index] = vertices[neighborRows[index]];
      lists.weights[start + index] = arcs.weights[firstEntry + neighborRows[index] * entryStep];
    }
  }
}
