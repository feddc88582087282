package io.deltaspan.engine.hierarchy.build;

import java.util.Arrays;

/**
 * A small neighborhood of the remaining graph: some <em>inner</em> vertices and all their
 * neighbors. Contracting an inner vertex keeps the neighbors of the others inside the region.
 */
final class Region {
  static final int MAX_SIZE = 256;
  private static final int ABSENT = -1;

  /** The index in {@link #vertices} of each vertex of the graph; negative outside the region. */
  final int[] indexes;

  final int[] vertices = new int[MAX_SIZE + 1];
  int size;
  final int[] innerVertices = new int[MAX_SIZE];
  int innerCount;

  private final RemainingGraph graph;

  Region(RemainingGraph graph) {
    this.graph = graph;
    indexes = new int[graph.vertexCount];
    Arrays.fill(indexes, ABSENT);
  }

  /**
   * Grows a new region breadth-first from {@code seed}. Its inner vertices are taken from {@code
   * pending}, and cleared there. The seed must have fewer than {@code maxSize} edges.
   */
  void growFrom(int seed, boolean[] pending, int maxSize) {
    for (int index = 0; index < size; index++) {
      indexes[vertices[index]] = ABSENT;
    }
    innerCount = 0;
    size = 0;
    addVertex(seed);
    for (int index = 0; index < size; index++) {
      int vertex = vertices[index];
      if (pending[vertex] && (index == 0 || hasRoomForNeighbors(vertex, maxSize))) {
        pending[vertex] = false;
        innerVertices[innerCount++] = vertex;
        for (ArcLists lists : graph.directions) {
          addNeighbors(lists, vertex);
        }
      }
    }
  }

  private void addVertex(int vertex) {
    indexes[vertex] = size;
    vertices[size++] = vertex;
  }

  private boolean hasRoomForNeighbors(int vertex, int maxSize) {
    if (size + graph.countEdges(vertex) <= maxSize) {
      return true;
    }
    int absentCount = 0;
    for (ArcLists lists : graph.directions) {
      for (int arc = lists.starts[vertex], end = arc + lists.sizes[vertex]; arc < end; arc++) {
        absentCount += indexes[lists.neighbors[arc]] >>> 31;
      }
    }
    return size + absentCount <= maxSize;
  }

  private void addNeighbors(ArcLists lists, int vertex) {
    int count = size;
    for (int arc = lists.starts[vertex], end = arc + lists.sizes[vertex]; arc < end; arc++) {
      // Without a branch, since a third of the neighbors are absent.
      int neighbor = lists.neighbors[arc];
      int index = indexes[neighbor];
      vertices[count] = neighbor;
      indexes[neighbor] = index + ((count + 1) & (index >> 31));
      count += index >>> 31;
    }
    size = count;
  }
}
