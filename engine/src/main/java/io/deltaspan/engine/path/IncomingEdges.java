package io.deltaspan.engine.path;

import io.deltaspan.format.PartSource;
import io.deltaspan.format.snapshot.Cell;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The edges of a cell by the vertex that they enter. An undirected edge enters both of its ends.
 *
 * @param starts per local index, its first element of {@code edgeIndexes}
 * @param edgeIndexes indexes of the edges of {@code cell}; each vertex's ascend by weight
 */
record IncomingEdges(Cell cell, int[] starts, int[] edgeIndexes) {
  private static final PartSource.Decoder<IncomingEdges> ALL_DIRECTED = createDecoder(true, false);
  private static final PartSource.Decoder<IncomingEdges> ALL_UNDIRECTED =
      createDecoder(false, false);
  private static final PartSource.Decoder<IncomingEdges> HUBS_DIRECTED = createDecoder(true, true);
  private static final PartSource.Decoder<IncomingEdges> HUBS_UNDIRECTED =
      createDecoder(false, true);

  /**
   * Returns a cell's edges, from the node's cache when they are there. A search at a hub reads many
   * cells, and with {@code hubsOnly} caches only their edges at hubs.
   */
  static IncomingEdges load(PartSource cells, int cellIndex, boolean directed, boolean hubsOnly) {
    PartSource.Decoder<IncomingEdges> all = directed ? ALL_DIRECTED : ALL_UNDIRECTED;
    PartSource.Decoder<IncomingEdges> hubs = directed ? HUBS_DIRECTED : HUBS_UNDIRECTED;
    return cells.getDecoded(cellIndex, hubsOnly ? hubs : all);
  }

  private static PartSource.Decoder<IncomingEdges> createDecoder(
      boolean directed, boolean hubsOnly) {
    return new PartSource.Decoder<>(
        content -> {
          Cell cell = Cell.decodeArcs(content);
          return indexEdges(hubsOnly ? selectHubEdges(cell) : cell, directed);
        },
        edges ->
            edges.cell.getMemoryBytes() + 4L * edges.starts.length + 4L * edges.edgeIndexes.length);
  }

  private static Cell selectHubEdges(Cell cell) {
    int firstHub = cell.layout().firstHub();
    int[] sources = cell.edgeSources();
    int[] targets = cell.edgeTargets();
    int firstGhost = cell.layout().getFirstGhost();
    IntArrayList selected = new IntArrayList();
    for (int edge = 0; edge < sources.length; edge++) {
      // A hub has no edge to a ghost, so it is the larger end of its edges.
      int largerEnd = Math.max(sources[edge], targets[edge]);
      if (largerEnd >= firstHub && largerEnd < firstGhost) {
        selected.add(edge);
      }
    }
    int[] edges = selected.toIntArray();
    return new Cell(
        cell.layout(),
        cell.vertexIds(),
        Arrays.stream(edges).map(edge -> sources[edge]).toArray(),
        Arrays.stream(edges).map(edge -> targets[edge]).toArray(),
        Arrays.stream(edges).mapToLong(edge -> cell.weights()[edge]).toArray(),
        Arrays.stream(edges).mapToLong(edge -> cell.edgeIds()[edge]).toArray());
  }

  /** A stable counting sort. */
  private static IncomingEdges indexEdges(Cell cell, boolean directed) {
    List<int[]> headColumns =
        directed ? List.of(cell.edgeTargets()) : List.of(cell.edgeTargets(), cell.edgeSources());
    int[] starts = new int[cell.layout().getLocalCount() + 1];
    for (int[] heads : headColumns) {
      for (int head : heads) {
        starts[head]++;
      }
    }
    for (int vertex = 1; vertex < starts.length; vertex++) {
      starts[vertex] += starts[vertex - 1];
    }
    int[] edgeIndexes = new int[starts[starts.length - 1]];
    for (int edge = cell.getEdgeCount() - 1; edge >= 0; edge--) {
      edgeIndexes[--starts[cell.edgeTargets()[edge]]] = edge;
      if (!directed) {
        edgeIndexes[--starts[cell.edgeSources()[edge]]] = edge;
      }
    }
    return new IncomingEdges(cell, starts, edgeIndexes);
  }

  /** Returns the end of {@code edge} that is not {@code head}; {@code head} for a self-loop. */
  int getTail(int edge, int head) {
    return cell.edgeSources()[edge] ^ cell.edgeTargets()[edge] ^ head;
  }
}
