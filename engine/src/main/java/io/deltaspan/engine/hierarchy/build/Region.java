package io.deltaspan.engine.hierarchy.build;

import java.util.Arrays;

/**
 * A small neighborhood of the remaining graph: some <em>inner</em> vertices and all their
 * neighbors. Contracting an inner vertex keeps the neighbors of the others inside the region. A
 * vertex's index in the region is its <em>row</em>.
 */
final class Region {
  static final int MAX_SIZE = 256;
  private static final int ABSENT = -1;

  /** The row of each vertex of the graph; negative outside the region. */
  final int[] rows;

  final int[] vertices = new int[MAX_SIZE + 1];
  int size;
  final int[] innerVertices = new int[MAX_SIZE];
  int innerCount;
  boolean hasTerminals;

  /**
   * The arcs between rows, as they were when the region was grown: the source's row, shifted by 8
   * bits, and the target's. An undirected terminal is no source.
   */
  final int[] arcEnds = new int[MAX_SIZE * MAX_SIZE];

  final long[] arcWeights = new long[arcEnds.length];
  int arcCount;

  /** Per row, the range of the arcs that leave it. */
  final int[] firstArcs = new int[MAX_SIZE];

  final int[] endArcs = new int[MAX_SIZE];

  private final RemainingGraph graph;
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
    innerCount = 0;
    arcCount = 0;
    int rimCount = 0;
    for (int row = 0; row < size; row++) {
      int vertex = vertices[row];
      if (pending[vertex] && hasRoomForNeighbors(vertex, maxSize - size)) {
        pending[vertex] = false;
        innerVertices[innerCount++] = vertex;
        firstArcs[row] = arcCount;
        if (graph.directed) {
          // The out-arcs overwrite what this lists.
          addNeighbors(graph.inArcs, row);
        }
        arcCount += addNeighbors(graph.outArcs, row);
        endArcs[row] = arcCount;
      } else {
        rimRows[rimCount++] = row;
      }
    }
    hasTerminals = false;
    for (int index = 0; index < rimCount; index++) {
      listRimArcs(rimRows[index]);
    }
  }

  private boolean hasRoomForNeighbors(int vertex, int freeCount) {
    if (graph.countEdges(vertex) <= freeCount) {
      return true;
    }
    int absentCount = 0;
    for (ArcLists lists : graph.directions) {
      for (int arc = lists.starts[vertex], end = arc + lists.sizes[vertex]; arc < end; arc++) {
        absentCount += rows[lists.neighbors[arc]] >>> 31;
      }
    }
    return absentCount <= freeCount;
  }

  /** Also lists the arcs after {@link #arcCount}, and returns their number. */
  private int addNeighbors(ArcLists lists, int row) {
    int start = lists.starts[vertices[row]];
    int degree = lists.sizes[vertices[row]];
    int rowCount = size;
    for (int index = 0; index != degree; index++) {
      // Without a branch, since a third of the neighbors are absent.
      int neighbor = lists.neighbors[start + index];
      int oldRow = rows[neighbor];
      int neighborRow = oldRow + ((rowCount + 1) & (oldRow >> 31));
      vertices[rowCount] = neighbor;
      rows[neighbor] = neighborRow;
      rowCount += oldRow >>> 31;
      arcEnds[arcCount + index] = row << 8 | neighborRow;
      arcWeights[arcCount + index] = lists.weights[start + index];
    }
    size = rowCount;
    return degree;
  }

  private void listRimArcs(int row) {
    ArcLists out = graph.outArcs;
    int vertex = vertices[row];
    int count = arcCount;
    for (int arc = out.starts[vertex], end = arc + out.sizes[vertex]; arc != end; arc++) {
      int targetRow = rows[out.neighbors[arc]];
      arcEnds[count] = row << 8 | targetRow;
      arcWeights[count] = out.weights[arc];
      count += ~targetRow >>> 31;
    }
    hasTerminals |= graph.terminal[vertex];
    for (int target = 0; graph.directed && graph.terminal[vertex] && target < size; target++) {
      int arc = graph.inArcs.findArc(vertices[target], vertex);
      if (arc >= 0) {
        arcEnds[count] = row << 8 | target;
        arcWeights[count++] = graph.inArcs.weights[arc];
      }
    }
    firstArcs[row] = arcCount;
    endArcs[row] = count;
    arcCount = count;
  }
}
