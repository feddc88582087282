package io.deltaspan.engine.mst;

import io.deltaspan.format.snapshot.CellLayout;

/**
 * A first Borůvka round without candidates. A cell has all edges of its vertices except the hubs,
 * so it finds the lightest edge of each alone. Those are three quarters of a random graph's forest.
 */
final class VertexLinks {
  private final DistributedSets sets;
  private final int[] indexes;
  private final long[] neighbors;
  private final long[] weights;

  /** From {@link SelectedEdges#packOrigin}. */
  private final long[] origins;

  private int count;

  VertexLinks(DistributedSets sets) {
    this.sets = sets;
    indexes = new int[sets.countIndexes()];
    neighbors = new long[indexes.length];
    weights = new long[indexes.length];
    origins = new long[indexes.length];
  }

  /** Adds the lightest edges of a cell's vertices, and makes them loops in {@code edges}. */
  void addCell(int slot, CellLayout layout, UnsortedEdges edges) {
    edges.findLightestEdges(layout.firstHub());
    int firstIndex = sets.getFirstIndex(layout);
    int firstGhost = layout.getFirstGhost();
    int[] others = new int[layout.firstHub()];
    int start = count;
    int end = start;
    for (int vertex = 0; vertex < others.length; vertex++) {
      int row = edges.getLightestRow(vertex);
      if (row >= 0) {
        int source = edges.sources[row];
        others[end - start] = source ^ edges.targets[row] ^ vertex;
        indexes[end] = firstIndex + vertex;
        weights[end] = edges.getLightestWeight(vertex);
        origins[end++] = SelectedEdges.packOrigin(slot, row, source, firstGhost);
      }
    }
    for (int link = start; link < end; link++) {
      int row = (int) origins[link];
      edges.targets[row] = edges.sources[row];
    }
    sets.findLabels(layout, others, end - start, neighbors, start, 1);
    count = end;
  }

  /** Collective: links every added vertex along its lightest edge, and selects that edge. */
  void linkVertices(SelectedEdges selected, ForestMarks marks) {
    byte[] states = sets.linkVertices(indexes, neighbors, count);
    int linkedCount = 0;
    int selectedCount = 0;
    for (int link = 0; link < count; link++) {
      weights[linkedCount] = weights[link];
      linkedCount += states[link] & DistributedSets.LINKED;
      // If both ends have the edge as their lightest, the other cell selects the primary copy.
      long origin = origins[link];
      origins[selectedCount] = origin;
      selectedCount += 1 - ((int) (origin >>> 63) & states[link] / DistributedSets.MUTUAL);
    }
    for (int link = 0; link < linkedCount; link++) {
      marks.countEdge(weights[link]);
    }
    for (int link = 0; link < selectedCount; link++) {
      selected.selectEdge(origins[link]);
    }
  }
}
