package io.deltaspan.engine.hierarchy.customize;

/** The neighbors of each vertex in either direction, in compressed sparse rows, without repeats. */
public record NeighborLists(int[] starts, int[] neighbors) {
  /** Ignores loops, and edges with an end of {@code vertexCount} or more. */
  public static NeighborLists create(int vertexCount, int[] sources, int[] targets) {
    int[] starts = new int[vertexCount + 1];
    for (int edge = 0; edge < sources.length; edge++) {
      if (Math.max(sources[edge], targets[edge]) < vertexCount) {
        starts[sources[edge]]++;
        starts[targets[edge]]++;
      }
    }
    for (int vertex = 0; vertex < vertexCount; vertex++) {
      starts[vertex + 1] += starts[vertex];
    }
    int[] neighbors = new int[starts[vertexCount]];
    for (int edge = 0; edge < sources.length; edge++) {
      if (Math.max(sources[edge], targets[edge]) < vertexCount) {
        neighbors[--starts[sources[edge]]] = targets[edge];
        neighbors[--starts[targets[edge]]] = sources[edge];
      }
    }
    int[] marks = new int[vertexCount];
    int count = 0;
    for (int vertex = 0; vertex < vertexCount; vertex++) {
      int arc = starts[vertex];
      starts[vertex] = count;
      marks[vertex] = vertex + 1;
      for (; arc < starts[vertex + 1]; arc++) {
        if (marks[neighbors[arc]] != vertex + 1) {
          marks[neighbors[arc]] = vertex + 1;
          neighbors[count++] = neighbors[arc];
        }
      }
    }
    starts[vertexCount] = count;
    return new NeighborLists(starts, neighbors);
  }

  public int getVertexCount() {
    return starts.length - 1;
  }

  /**
   * Returns the subgraph of {@code vertices}, which it numbers by their indexes in that array.
   *
   * @param newIndexes a zero for each vertex, before and after the call
   */
  NeighborLists extractSubgraph(int[] vertices, int[] newIndexes) {
    int arcCount = 0;
    for (int index = 0; index < vertices.length; index++) {
      newIndexes[vertices[index]] = index + 1;
      arcCount += starts[vertices[index] + 1] - starts[vertices[index]];
    }
    NeighborLists subgraph = new NeighborLists(new int[vertices.length + 1], new int[arcCount]);
    for (int index = 0, count = 0; index < vertices.length; index++) {
      for (int arc = starts[vertices[index]]; arc < starts[vertices[index] + 1]; arc++) {
        int newIndex = newIndexes[neighbors[arc]];
        subgraph.neighbors[count] = newIndex - 1;
        count += -newIndex >>> 31;
      }
      subgraph.starts[index + 1] = count;
    }
    for (int vertex : vertices) {
      newIndexes[vertex] = 0;
    }
    return subgraph;
  }

  /**
   * Searches breadth-first from {@code source} among the vertices whose entry in {@code hopCounts}
   * is 0, and sets it to 1 plus their distance. Appends them to {@code queue} from {@code start},
   * and returns the new end.
   */
  int searchFrom(int source, int[] hopCounts, int[] queue, int start) {
    hopCounts[source] = 1;
    queue[start] = source;
    int end = start + 1;
    for (int next = start; next < end; next++) {
      int vertex = queue[next];
      for (int arc = starts[vertex], endArc = starts[vertex + 1]; arc != endArc; arc++) {
        if (hopCounts[neighbors[arc]] == 0) {
          hopCounts[neighbors[arc]] = hopCounts[vertex] + 1;
          queue[end++] = neighbors[arc];
        }
      }
    }
    return end;
  }
}
