package io.deltaspan.engine.deltastepping.single;

import io.deltaspan.engine.graph.SearchGraph;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.format.snapshot.VertexAddress;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * All cells of a small graph, such as an index's core, as one {@link SearchGraph}. Each cell's
 * owned vertices and mirrors stay consecutive; arcs to ghosts and mirrors point to the owners, and
 * a hub reaches its mirrors by arcs of weight zero. Immutable, so a node's workers can share an
 * instance.
 */
public final class MergedGraph {
  final SearchGraph graph;

  /** The merged index of each cell's first vertex, then the vertex count. */
  final int[] cellStarts;

  /** Per merged index: itself, or the owned hub if it is a mirror. */
  private final int[] owners;

  /** Merges {@code cells}, which are the graphs of all cells in the order of their indexes. */
  public MergedGraph(List<SearchGraph> cells) {
    cellStarts = new int[cells.size() + 1];
    for (int cell = 0; cell < cells.size(); cell++) {
      cellStarts[cell + 1] =
          Math.addExact(cellStarts[cell], cells.get(cell).layout.getFirstGhost());
    }
    int vertexCount = cellStarts[cells.size()];
    HubSlots hubSlots = HubSlots.build(cells.toArray(SearchGraph[]::new));
    owners = IntStream.range(0, vertexCount).toArray();
    for (SearchGraph cell : cells) {
      for (int slot = cell.layout.firstHub(); slot < cell.layout.ownedCount(); slot++) {
        for (int copy : listHubCopies(hubSlots, cell.layout, slot)) {
          owners[copy] = cellStarts[cell.layout.cellIndex()] + slot;
        }
      }
    }
    int[] rowStarts = new int[vertexCount + 1];
    for (SearchGraph cell : cells) {
      int start = cellStarts[cell.layout.cellIndex()];
      for (int source = 0; source < cell.layout.getFirstGhost(); source++) {
        int arcCount =
            cell.rowStarts[source + 1]
                - cell.rowStarts[source]
                + listHubCopies(hubSlots, cell.layout, source).length;
        rowStarts[start + source + 1] = Math.addExact(rowStarts[start + source], arcCount);
      }
    }
    graph =
        new SearchGraph(
            new CellLayout(0, 0, vertexCount, vertexCount, new int[0], new long[0]),
            rowStarts,
            cells.getFirst().wordCount,
            cells.stream().mapToLong(cell -> cell.maxKey).max().orElse(0));
    cells.forEach(cell -> copyRows(cell, hubSlots));
  }

  /** The unrounded distances of one source by merged index, and the work of their search. */
  public record Search(long[] distances, long scannedArcCount) {}

  /** Returns the merged index of a cell's first vertex; for the cell count, the vertex count. */
  public int getCellStart(int cellIndex) {
    return cellStarts[cellIndex];
  }

  /** Searches from {@code initialDistances} to the owned vertices and mirrors of one cell. */
  public Search searchFromCell(WeightFormat format, int cellIndex, long[] initialDistances) {
    CellDistances state = new CellDistances(format.toDistanceLayout(), graph.getSlotCount());
    for (int index = 0; index * state.wordCount < initialDistances.length; index++) {
      state.offerDistance(findOwner(cellIndex, index), initialDistances, index);
    }
    CellSearch search = new CellSearch(format, graph.getSlotCount());
    search.visitCell(graph, state, WeightFormat.UNREACHABLE, Long.MAX_VALUE);
    return new Search(state.distances, search.scannedArcCount);
  }

  /** Returns the merged index of an owned vertex of a cell, or of the hub that a mirror copies. */
  int findOwner(int cellIndex, int localIndex) {
    int start = cellStarts[cellIndex];
    return owners[start + Objects.checkIndex(localIndex, cellStarts[cellIndex + 1] - start)];
  }

  /** Rows stay sorted, because the arcs to mirrors come first. */
  private void copyRows(SearchGraph cell, HubSlots hubSlots) {
    CellLayout layout = cell.layout;
    int start = cellStarts[layout.cellIndex()];
    int firstGhost = layout.getFirstGhost();
    int[] targets = Arrays.copyOfRange(owners, start, start + layout.getLocalCount());
    for (int ghost = firstGhost; ghost < targets.length; ghost++) {
      long address = layout.ghostAddresses()[ghost - firstGhost];
      targets[ghost] =
          cellStarts[VertexAddress.getCellIndex(address)] + VertexAddress.getLocalIndex(address);
    }
    long[] weight = new long[cell.wordCount];
    for (int source = 0; source < firstGhost; source++) {
      int mergedArc = graph.rowStarts[start + source];
      for (int copy : listHubCopies(hubSlots, layout, source)) {
        graph.setArc(mergedArc++, copy, new long[cell.wordCount], 0);
      }
      for (int arc = cell.rowStarts[source]; arc < cell.rowStarts[source + 1]; arc++) {
        cell.copyWeight(arc, weight);
        graph.setArc(mergedArc++, targets[cell.getTarget(arc)], weight, 0);
      }
    }
  }

  /** Returns the merged indexes of a hub owned in {@code slot} and of its mirrors, or none. */
  private int[] listHubCopies(HubSlots hubSlots, CellLayout layout, int slot) {
    if (slot < layout.firstHub() || slot >= layout.ownedCount()) {
      return new int[0];
    }
    int hubIndex = layout.hubIndexes()[slot - layout.firstHub()];
    return IntStream.range(hubSlots.getFirstEntry(hubIndex), hubSlots.getFirstEntry(hubIndex + 1))
        .map(entry -> cellStarts[hubSlots.graphIndexes()[entry]] + hubSlots.slots()[entry])
        .toArray();
  }
}
