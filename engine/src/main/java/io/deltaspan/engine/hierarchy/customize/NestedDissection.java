package io.deltaspan.engine.hierarchy.customize;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * Orders vertices for elimination: the two sides of a separator recursively, then the separator.
 *
 * <p>A pure dissection would eliminate a highway's vertices early, and leave many shortcuts that no
 * witness removes. So a vertex that is in the top share q of a contraction's order is delayed until
 * its subgraph has {@code delay} / q² vertices, and each separator follows that order
 * (journal/customization.md).
 */
public final class NestedDissection {
  private static final int MAX_LEAF_SIZE = 32;

  private final NeighborLists graph;
  private final int[] contractionOrder;
  private final double delay;
  private final Runnable checkAborted;
  private final int[] ranks;
  private final int[] newIndexes;
  private final IntArrayList order = new IntArrayList();

  private NestedDissection(
      NeighborLists graph, int[] contractionOrder, double delay, Runnable checkAborted) {
    this.graph = graph;
    this.contractionOrder = contractionOrder;
    this.delay = delay;
    this.checkAborted = checkAborted;
    ranks = new int[graph.getVertexCount()];
    newIndexes = new int[ranks.length];
    for (int rank = 0; rank < contractionOrder.length; rank++) {
      ranks[contractionOrder[rank]] = rank;
    }
  }

  /**
   * Returns the vertices of {@code contractionOrder} in their new order.
   *
   * @param delay 0 for a pure dissection
   */
  public static int[] orderVertices(
      NeighborLists graph, int[] contractionOrder, double delay, Runnable checkAborted) {
    NestedDissection dissection =
        new NestedDissection(graph, contractionOrder, delay, checkAborted);
    int[] vertices = contractionOrder.clone();
    Arrays.sort(vertices);
    dissection.appendSubgraph(vertices);
    return dissection.order.toIntArray();
  }

  private void appendSubgraph(int[] vertices) {
    IntArrayList last = new IntArrayList();
    IntArrayList rest = new IntArrayList();
    // The delay is compared with the size of one side.
    double firstDelayedRank =
        vertices.length <= MAX_LEAF_SIZE
            ? 0
            : contractionOrder.length * (1 - Math.sqrt(2 * delay / vertices.length));
    for (int vertex : vertices) {
      (ranks[vertex] >= firstDelayedRank ? last : rest).add(vertex);
    }
    if (!rest.isEmpty()) {
      checkAborted.run();
      appendComponents(rest.toIntArray(), last);
    }
    last.replaceAll((int vertex) -> ranks[vertex]);
    last.unstableSort(null);
    last.forEach((int rank) -> order.add(contractionOrder[rank]));
  }

  /** Bisects the component with over half of the vertices, and adds its separator to a list. */
  private void appendComponents(int[] vertices, IntArrayList separator) {
    NeighborLists subgraph = graph.extractSubgraph(vertices, newIndexes);
    int[] hopCounts = new int[vertices.length];
    int[] queue = new int[vertices.length];
    for (int source = 0; source < vertices.length; source++) {
      if (hopCounts[source] == 0) {
        int size = subgraph.searchFrom(source, hopCounts, queue, 0);
        if (size == vertices.length) {
          appendSides(vertices, subgraph, separator);
          return;
        }
        int[] component = new int[size];
        Arrays.setAll(component, index -> vertices[queue[index]]);
        if (size > vertices.length / 2) {
          appendSides(component, graph.extractSubgraph(component, newIndexes), separator);
        } else {
          appendSubgraph(component);
        }
      }
    }
  }

  private void appendSides(int[] vertices, NeighborLists subgraph, IntArrayList separator) {
    IntArrayList[] lists = {new IntArrayList(), new IntArrayList(), separator};
    byte[] sides = VertexSeparator.bisectGraph(subgraph, checkAborted);
    for (int index = 0; index < vertices.length; index++) {
      lists[sides[index]].add(vertices[index]);
    }
    appendSubgraph(lists[VertexSeparator.FIRST_SIDE].toIntArray());
    appendSubgraph(lists[VertexSeparator.SECOND_SIDE].toIntArray());
  }
}
