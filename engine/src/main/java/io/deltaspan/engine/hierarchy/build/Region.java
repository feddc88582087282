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

  final int[] vertices = new int[MAX_SIZE];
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
   * pending}, and cleared there.
   */
  void growFrom(int seed, boolean[] pending) {
    for (int index = 0; index < size; index++) {
      indexes[vertices[index]] = ABSENT;
    }
    innerCount = 0;
    size = 0;
    addVertex(seed);
    for (int index = 0; index < size; index++) {
      int vertex = vertices[index];
      if (pending[vertex] && hasRoomForNeighbors(vertex)) {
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

  private boolean hasRoomForNeighbors(int vertex) {
    if (size + graph.countEdges(vertex) <= MAX_SIZE) {
      return true;
    }
    int absentCount = 0;
    for (ArcLists lists : graph.directions) {
      for (int arc = lists.starts[vertex], end = arc + lists.sizes[vertex]; arc < end; arc++) {
        absentCount += indexes[lists.neighbors[arc]] >>> 31;
      }
    }
    return size + absentCount <= MAX_SIZE;
  }

  private void addNeighbors(ArcLists lists, int vertex) {
    for (int arc = lists.starts[vertex], end = arc + lists.sizes[vertex]; arc < end; arc++) {
      if (indexes[lists.neighbors[arc]] < 0) {
        addVertex(lists.neighbors[arc]);
      }
    }
  }
}
