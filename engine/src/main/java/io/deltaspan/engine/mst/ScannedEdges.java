package io.deltaspan.engine.mst;

import io.deltaspan.format.snapshot.CellLayout;
import java.util.Arrays;

/**
 * The edges that one scan of {@link FilterBoruvka} finds between two limits, each on one worker.
 *
 * <p>A cell knows the roots of its own vertices, and asks for those of its ghosts. It ignores a cut
 * edge whose own end is in the giant component, without a query: if the other end is not, the other
 * cell keeps its copy.
 */
final class ScannedEdges {
  /** After {@link #findRoots}, the roots of the ends of edge e at 2e and 2e + 1. */
  long[] ends = new long[0];

  long[] weights = new long[0];
  long[] edgeIds = new long[0];

  /** From {@link SelectedEdges#packOrigin}. */
  long[] origins = new long[0];

  int count;

  private final StoredCell[] cells;
  private final DistributedSets sets;
  private final int[] rows = new int[EdgeBlock.MAX_LENGTH];
  private final int[] higherEnds = new int[EdgeBlock.MAX_LENGTH];

  /** By cell slot, the first index in {@link #hubRoots}, and the first edge. */
  private final int[] firstHubRoots;

  private final int[] firstEdges;

  /** The roots of all cells' hubs and mirrors at the last {@link #updateHubRoots}. */
  private final long[] hubRoots;

  /** The roots of one cell's owned vertices and mirrors. */
  private long[] localRoots = new long[0];

  /** For each of them 1 if it is not in the giant component, and a last 0. */
  private byte[] outsideFlags = new byte[0];

  ScannedEdges(StoredCell[] cells, DistributedSets sets) {
    this.cells = cells;
    this.sets = sets;
    firstHubRoots = new int[cells.length + 1];
    firstEdges = new int[cells.length + 1];
    for (int slot = 0; slot < cells.length; slot++) {
      firstHubRoots[slot + 1] = firstHubRoots[slot] + cells[slot].getLayout().hubIndexes().length;
    }
    hubRoots =
        Arrays.stream(cells)
            .flatMapToInt(cell -> Arrays.stream(cell.getLayout().hubIndexes()))
            .mapToLong(sets::getHubLabel)
            .toArray();
  }

  /** Collective. The paths of the sets must be compressed. */
  void updateHubRoots() {
    var _ = sets.findParents(hubRoots, 0, hubRoots.length, 1);
  }

  /**
   * Adds a cell's {@code edges} above {@code lower} and up to {@code upper}. Slot 0 starts a scan.
   * With a giant component, the paths must be compressed and the hubs' roots updated.
   */
  void addCell(int slot, UnsortedEdges edges, EdgeLimit lower, EdgeLimit upper) {
    StoredCell cell = cells[slot];
    int firstGhost = cell.getLayout().getFirstGhost();
    // With positions for edge ids, the limits apply to rows whose ids are not unpacked.
    EdgeLimit lowerRow = new EdgeLimit(lower.weight(), cell.countRowsUpTo(lower.edgeId(), 0) - 1);
    EdgeLimit upperRow = new EdgeLimit(upper.weight(), cell.countRowsUpTo(upper.edgeId(), 0) - 1);
    if (sets.hasGiant()) {
      loadRoots(slot);
      for (int vertex = 0; vertex < firstGhost; vertex++) {
        outsideFlags[vertex] = (byte) sets.testOutsideGiant(localRoots[vertex]);
      }
      outsideFlags[firstGhost] = 0;
    }
    count = firstEdges[slot];
    for (int start = 0; start < edges.count; start += rows.length) {
      int end = Math.min(edges.count, start + rows.length);
      int rowCount =
          sets.hasGiant()
              ? selectOutsideRows(edges, start, end, firstGhost)
              : selectPrimaryRows(edges, start, end, firstGhost);
      appendRows(slot, edges, keepRowsBetween(edges, rowCount, lowerRow, upperRow));
    }
    firstEdges[slot + 1] = count;
  }

  private void loadRoots(int slot) {
    CellLayout layout = cells[slot].getLayout();
    if (localRoots.length <= layout.getFirstGhost()) {
      localRoots = new long[layout.getFirstGhost() + 1];
      outsideFlags = new byte[localRoots.length];
    }
    sets.copyParents(layout, localRoots);
    System.arraycopy(
        hubRoots, firstHubRoots[slot], localRoots, layout.firstHub(), layout.hubIndexes().length);
  }

  private int selectPrimaryRows(UnsortedEdges edges, int start, int end, int firstGhost) {
    int rowCount = 0;
    for (int row = start; row < end; row++) {
      rows[rowCount] = row;
      rowCount += (edges.sources[row] - firstGhost) >>> 31;
    }
    return rowCount;
  }

  private int selectOutsideRows(UnsortedEdges edges, int start, int end, int firstGhost) {
    int rowCount = 0;
    for (int row = start; row < end; row++) {
      rows[rowCount] = row;
      rowCount +=
          outsideFlags[DisjointSets.clampElement(edges.sources[row], firstGhost)]
              | outsideFlags[DisjointSets.clampElement(edges.targets[row], firstGhost)];
    }
    return rowCount;
  }

  /** Also drops the loops. */
  private int keepRowsBetween(UnsortedEdges edges, int rowCount, EdgeLimit lower, EdgeLimit upper) {
    int keptCount = 0;
    for (int index = 0; index < rowCount; index++) {
      int row = rows[index];
      long weight = edges.weights[row];
      rows[keptCount] = row;
      keptCount +=
          (upper.testEdge(weight, row) - lower.testEdge(weight, row))
              & -(edges.sources[row] ^ edges.targets[row]) >>> 31;
    }
    return keptCount;
  }

  /** Appends the local index of each row's lower end, and the label of its higher one. */
  private void appendRows(int slot, UnsortedEdges edges, int rowCount) {
    if (count + rowCount > origins.length) {
      origins = Arrays.copyOf(origins, Math.max(count + rowCount, count / 2 * 3));
      weights = Arrays.copyOf(weights, origins.length);
      edgeIds = Arrays.copyOf(edgeIds, origins.length);
      ends = Arrays.copyOf(ends, Math.multiplyExact(2, origins.length));
    }
    StoredCell cell = cells[slot];
    int firstGhost = cell.getLayout().getFirstGhost();
    for (int index = 0, edge = count; index < rowCount; index++, edge++) {
      int row = rows[index];
      int source = edges.sources[row];
      int lower = DisjointSets.clampElement(source, edges.targets[row]);
      higherEnds[index] = source + edges.targets[row] - lower;
      ends[2 * edge] = lower;
      weights[edge] = edges.weights[row];
      edgeIds[edge] = cell.getEdgeId(row);
      origins[edge] = SelectedEdges.packOrigin(slot, row, source, firstGhost);
    }
    sets.findLabels(cell.getLayout(), higherEnds, rowCount, ends, 2 * count + 1, 2);
    count += rowCount;
  }

  /** Collective: ends a scan. The paths must be compressed and the hubs' roots updated. */
  void findRoots() {
    for (int slot = 0; slot < cells.length; slot++) {
      loadRoots(slot);
      for (int edge = firstEdges[slot]; edge < firstEdges[slot + 1]; edge++) {
        ends[2 * edge] = localRoots[(int) ends[2 * edge]];
      }
    }
    var _ = sets.findParents(ends, 1, count, 2);
    for (int edge = 0; sets.hasGiant() && edge < count; edge++) {
      // The primary copy stands for an edge between two other components.
      if (origins[edge] < 0 && !sets.isGiant(ends[2 * edge + 1])) {
        ends[2 * edge + 1] = ends[2 * edge];
      }
    }
  }
}
