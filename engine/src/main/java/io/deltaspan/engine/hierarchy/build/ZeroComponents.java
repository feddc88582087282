package io.deltaspan.engine.hierarchy.build;

import io.deltaspan.engine.hierarchy.CoreCell;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * The strongly connected components of a cell's arcs of weight zero, without its cut edges.
 *
 * <p>All members of a component have the same distances, but no path among them is shorter than
 * another, so a contraction finds no witness there. It therefore runs on an equivalent graph, in
 * which one member, the <em>center</em>, has the edges of all, and the others are its leaves
 * (journal/zero-components.md).
 */
final class ZeroComponents {
  private static final int UNASSIGNED = -1;

  private final CoreCell cell;
  private final boolean directed;

  /** The zero arcs in compressed sparse rows. The search advances each start to its row's end. */
  private final int[] nextArcs;

  private final int[] ends;
  private final int[] heads;

  /** The center of each owned vertex and mirror. */
  private final int[] centers;

  /** The state of Gabow's path-based search: 1 plus the index on {@link #open}, or 0 if unseen. */
  private final int[] positions;

  private final IntArrayList open = new IntArrayList();
  private final IntArrayList componentStarts = new IntArrayList();
  private final IntArrayList path = new IntArrayList();

  private ZeroComponents(CoreCell cell, boolean directed, int[] zeroEdges) {
    this.cell = cell;
    this.directed = directed;
    int vertexCount = cell.layout().getFirstGhost();
    ends = new int[vertexCount];
    for (int edge : zeroEdges) {
      ends[cell.sources()[edge]]++;
      ends[cell.targets()[edge]] += directed ? 0 : 1;
    }
    for (int vertex = 1; vertex < vertexCount; vertex++) {
      ends[vertex] += ends[vertex - 1];
    }
    nextArcs = ends.clone();
    heads = new int[ends[vertexCount - 1]];
    for (int edge : zeroEdges) {
      heads[--nextArcs[cell.sources()[edge]]] = cell.targets()[edge];
      if (!directed) {
        heads[--nextArcs[cell.targets()[edge]]] = cell.sources()[edge];
      }
    }
    positions = new int[vertexCount];
    centers = new int[vertexCount];
    Arrays.fill(centers, UNASSIGNED);
  }

  /**
   * Returns a graph with the vertices and distances of {@code cell} in which every cycle of zero
   * arcs is a leaf's. Clears the members of components in {@code blockedVertices}.
   */
  static CoreCell mergeComponents(CoreCell cell, boolean directed, BitSet blockedVertices) {
    IntArrayList zeroEdges = new IntArrayList();
    int firstGhost = cell.layout().getFirstGhost();
    for (int edge = 0; edge < cell.sources().length; edge++) {
      if (isZero(cell, edge) && Math.max(cell.sources()[edge], cell.targets()[edge]) < firstGhost) {
        zeroEdges.add(edge);
      }
    }
    if (zeroEdges.isEmpty()) {
      return cell;
    }
    ZeroComponents components = new ZeroComponents(cell, directed, zeroEdges.toIntArray());
    for (int root = 0; root < firstGhost; root++) {
      components.searchFrom(root);
    }
    return components.moveEdges(blockedVertices);
  }

  private static boolean isZero(CoreCell cell, int edge) {
    long bits = 0;
    for (int word = edge * cell.wordCount(); word < (edge + 1) * cell.wordCount(); word++) {
      bits |= cell.weights()[word];
    }
    return bits == 0;
  }

  private void searchFrom(int root) {
    visitVertex(root);
    while (!path.isEmpty()) {
      int vertex = path.topInt();
      if (nextArcs[vertex] < ends[vertex]) {
        visitVertex(heads[nextArcs[vertex]++]);
      } else if (positions[path.popInt()] == componentStarts.topInt()) {
        closeComponent(componentStarts.popInt() - 1);
      }
    }
  }

  private void visitVertex(int vertex) {
    if (positions[vertex] == 0) {
      open.push(vertex);
      positions[vertex] = open.size();
      componentStarts.push(open.size());
      path.push(vertex);
    } else if (centers[vertex] == UNASSIGNED) {
      while (componentStarts.topInt() > positions[vertex]) {
        componentStarts.popInt();
      }
    }
  }

  /** The center is a hub or else a boundary vertex if there is one, since those remain anyway. */
  private void closeComponent(int start) {
    int lowest = Integer.MAX_VALUE;
    int highest = 0;
    for (int index = start; index < open.size(); index++) {
      lowest = Math.min(lowest, open.getInt(index));
      highest = Math.max(highest, open.getInt(index));
    }
    while (open.size() > start) {
      centers[open.popInt()] = highest >= cell.layout().firstHub() ? highest : lowest;
    }
  }

  private CoreCell moveEdges(BitSet blockedVertices) {
    int[] leaves =
        IntStream.range(0, centers.length).filter(vertex -> centers[vertex] != vertex).toArray();
    int edgeCount = cell.sources().length;
    int[] sources = Arrays.copyOf(cell.sources(), edgeCount + (directed ? 2 : 1) * leaves.length);
    int[] targets = Arrays.copyOf(cell.targets(), sources.length);
    for (int edge = 0; edge < edgeCount; edge++) {
      if (Math.max(sources[edge], targets[edge]) < centers.length) {
        sources[edge] = centers[sources[edge]];
        targets[edge] = centers[targets[edge]];
      }
    }
    for (int leaf : leaves) {
      blockedVertices.clear(leaf);
      blockedVertices.clear(centers[leaf]);
      sources[edgeCount] = leaf;
      targets[edgeCount++] = centers[leaf];
      if (directed) {
        sources[edgeCount] = centers[leaf];
        targets[edgeCount++] = leaf;
      }
    }
    long[] weights = Arrays.copyOf(cell.weights(), Math.multiplyExact(edgeCount, cell.wordCount()));
    return new CoreCell(cell.layout(), sources, targets, weights, cell.wordCount());
  }
}
