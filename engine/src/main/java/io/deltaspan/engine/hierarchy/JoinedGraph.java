package io.deltaspan.engine.hierarchy;

import io.deltaspan.engine.graph.SearchGraph;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.format.snapshot.VertexAddress;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Several cells as one without ghosts and hubs, whose search needs no superstep between them. The
 * copies of a hub are ordinary vertices, with arcs of weight 0 to and from the first one.
 *
 * @param firstVertices of each cell's owned vertices and mirrors, and then their count
 */
public record JoinedGraph(SearchGraph graph, int[] firstVertices) {
  /** The ghosts of {@code cells} name cells by their indexes in that list. */
  static JoinedGraph joinCells(List<SearchGraph> cells) {
    int[] firstVertices = new int[cells.size() + 1];
    for (int cell = 0; cell < cells.size(); cell++) {
      firstVertices[cell + 1] = firstVertices[cell] + cells.get(cell).layout.getFirstGhost();
    }
    int vertexCount = firstVertices[cells.size()];
    if (cells.size() == 1) {
      return new JoinedGraph(cells.getFirst(), firstVertices);
    }
    Int2ObjectMap<IntList> hubLinks = linkHubs(cells, firstVertices);
    int[] rowStarts = new int[vertexCount + 1];
    hubLinks.forEach((vertex, targets) -> rowStarts[vertex + 1] = targets.size());
    for (int cell = 0, vertex = 0; cell < cells.size(); cell++) {
      int[] starts = cells.get(cell).rowStarts;
      for (int row = 0; row + 1 < starts.length; row++, vertex++) {
        rowStarts[vertex + 1] += Math.addExact(rowStarts[vertex], starts[row + 1] - starts[row]);
      }
    }
    SearchGraph graph =
        new SearchGraph(
            new CellLayout(0, 0, vertexCount, vertexCount, new int[0], new long[0]),
            rowStarts,
            cells.getFirst().wordCount,
            cells.stream().mapToLong(cell -> cell.maxKey).max().orElseThrow());
    long[] zero = new long[graph.wordCount];
    hubLinks.forEach(
        (vertex, targets) -> {
          for (int link = 0; link < targets.size(); link++) {
            graph.setArc(rowStarts[vertex] + link, targets.getInt(link), zero, 0);
          }
        });
    IntStream.range(0, cells.size())
        .parallel()
        .forEach(cell -> copyArcs(cells.get(cell), firstVertices[cell], firstVertices, graph));
    return new JoinedGraph(graph, firstVertices);
  }

  /** Returns the targets of each hub copy's arcs of weight 0. */
  private static Int2ObjectMap<IntList> linkHubs(List<SearchGraph> cells, int[] firstVertices) {
    Int2IntMap firstCopyOfHub = new Int2IntOpenHashMap();
    Int2ObjectMap<IntList> links = new Int2ObjectOpenHashMap<>();
    for (int cell = 0; cell < cells.size(); cell++) {
      CellLayout layout = cells.get(cell).layout;
      for (int hub = 0; hub < layout.hubIndexes().length; hub++) {
        int copy = firstVertices[cell] + layout.firstHub() + hub;
        int first = firstCopyOfHub.computeIfAbsent(layout.hubIndexes()[hub], _ -> copy);
        if (first != copy) {
          links.put(copy, IntList.of(first));
          links.computeIfAbsent(first, _ -> new IntArrayList()).add(copy);
        }
      }
    }
    return links;
  }

  /** A row's arcs follow its hub links, so its weights still ascend. */
  private static void copyArcs(
      SearchGraph cell, int firstVertex, int[] firstVertices, SearchGraph output) {
    int firstGhost = cell.layout.getFirstGhost();
    long[] ghosts = cell.layout.ghostAddresses();
    int[] vertices = new int[cell.layout.getLocalCount()];
    Arrays.setAll(
        vertices,
        vertex ->
            vertex < firstGhost
                ? firstVertex + vertex
                : firstVertices[VertexAddress.getCellIndex(ghosts[vertex - firstGhost])]
                    + VertexAddress.getLocalIndex(ghosts[vertex - firstGhost]));
    long[] weight = new long[cell.wordCount];
    for (int row = 0; row < firstGhost; row++) {
      int offset = output.rowStarts[firstVertex + row + 1] - cell.rowStarts[row + 1];
      if (output.isPacked()) {
        copyPackedArcs(
            cell, cell.rowStarts[row], cell.rowStarts[row + 1], vertices, output, offset);
        continue;
      }
      for (int arc = cell.rowStarts[row]; arc < cell.rowStarts[row + 1]; arc++) {
        cell.copyWeight(arc, weight);
        output.setArc(offset + arc, vertices[cell.getTarget(arc)], weight, 0);
      }
    }
  }

  /** A packed {@code output} has the largest key of all cells, so {@code cell} is packed too. */
  private static void copyPackedArcs(
      SearchGraph cell, int from, int to, int[] vertices, SearchGraph output, int offset) {
    for (int arc = from; arc < to; arc++) {
      long packed = cell.weights[arc];
      output.weights[offset + arc] = (packed & (-1L << Integer.SIZE)) | vertices[(int) packed];
    }
  }
}
