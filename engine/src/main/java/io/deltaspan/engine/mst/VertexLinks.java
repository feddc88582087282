package io.deltaspan.engine.mst;

import io.deltaspan.engine.graph.EdgesByWeight;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.runtime.Exchange;
import java.util.Arrays;

/**
 * A first Borůvka round without candidates. A cell has all edges of its vertices except the hubs,
 * so it finds the lightest edge of each alone. Those are three quarters of a random graph's forest.
 */
final class VertexLinks {
  private static final long NO_EDGE = -1;

  private VertexLinks() {}

  /** Collective: links every vertex but the hubs along its lightest edge, and selects that edge. */
  static void linkVertices(
      Exchange exchange, EdgesByWeight[] cells, DistributedSets sets, SelectedEdges selected) {
    int[] indexes = new int[sets.countIndexes()];
    long[] neighbors = new long[indexes.length];
    int count = 0;
    EdgeBlock block = new EdgeBlock();
    for (int slot = 0; slot < cells.length; slot++) {
      exchange.checkAborted();
      CellLayout layout = cells[slot].getLayout();
      long[] lightest = findLightestEdges(cells[slot], block);
      int[] others = new int[layout.firstHub()];
      int cellCount = 0;
      for (int vertex = 0; vertex < others.length; vertex++) {
        if (lightest[vertex] != NO_EDGE) {
          selected.selectEdge(slot, (int) (lightest[vertex] >> 32));
          indexes[count + cellCount] = sets.getFirstIndex(layout) + vertex;
          others[cellCount++] = (int) lightest[vertex];
        }
      }
      sets.findLabels(layout, others, cellCount, neighbors, count, 1);
      count += cellCount;
    }
    sets.linkRoots(indexes, neighbors, count);
  }

  /** Returns by vertex its lightest edge that is no loop, shifted by 32 bits, and its other end. */
  private static long[] findLightestEdges(EdgesByWeight cell, EdgeBlock block) {
    // The last element takes the stores for hubs and ghosts.
    int firstHub = cell.getLayout().firstHub();
    long[] lightest = new long[firstHub + 1];
    Arrays.fill(lightest, NO_EDGE);
    // From the heaviest edge to the lightest, no store needs a test.
    for (int end = cell.getEdgeCount(); end > 0; end -= EdgeBlock.MAX_LENGTH) {
      var _ = block.unpackEdges(cell, Math.max(0, end - EdgeBlock.MAX_LENGTH), end);
      for (int index = block.length - 1; index >= 0; index--) {
        int source = block.sources[index];
        int target = block.targets[index];
        if (source != target) {
          long edge = (long) block.edges[index] << 32;
          lightest[DisjointSets.clampElement(source, firstHub)] = edge | target;
          lightest[DisjointSets.clampElement(target, firstHub)] = edge | source;
        }
      }
    }
    return lightest;
  }
}
