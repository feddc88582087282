package io.deltaspan.engine.deltastepping.landmark;

import io.deltaspan.engine.graph.SearchGraph;
import io.deltaspan.format.result.LaneFormat;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.format.snapshot.VertexAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * One worker's cells as one graph for {@link LandmarkSearch}: compressed sparse rows with a row for
 * every hub of the snapshot, then one for every other vertex that the worker owns. Immutable once
 * built.
 *
 * <p>Each vertex has a <em>potential</em> D, its distance from the landmark, and an <em>offset</em>
 * A, its distance to the landmark. Each arc (u, v) of weight w has a <em>reduced weight</em> w +
 * D(u) - D(v), which is never negative. An arc with w >= A(u) + D(v) is no shorter than the detour
 * over the landmark and is left out.
 */
final class LandmarkGraph {
  /**
   * The values of a cell that its rows are built from, by local index. In an undirected snapshot
   * {@code offsets} is {@code potentials}.
   */
  record CellInput(SearchGraph graph, long[] potentials, long[] offsets) {
    boolean isArcKept(int source, int arc) {
      return graph.getWeight(arc) < offsets[source] + potentials[graph.getTarget(arc)];
    }
  }

  /** An owned cell, whose vertices below {@code firstHub} have consecutive rows. */
  record OwnedCell(int cellIndex, int firstHub, int ownedCount) {}

  /** The fields of a row and of an arc are adjacent, so that one cache miss loads them. */
  private static final int POTENTIAL = 0;

  private static final int MIN_REDUCED_WEIGHT = 1;
  private static final int MIN_LIGHT_SAVING = 2;
  private static final int FIRST_ARC = 3;
  private static final int ROW_LENGTH = 4;

  private static final int TARGET = 0;
  private static final int WEIGHT = 1;
  private static final int REDUCED_WEIGHT = 2;
  private static final int ARC_LENGTH = 3;

  static final int BYTES_PER_ROW = (ROW_LENGTH + 1) * Long.BYTES;
  static final int BYTES_PER_ARC = ARC_LENGTH * Long.BYTES;

  /** The limits that keep the arrays of a graph and of its search below 2^31 elements. */
  static final int MAX_ROW_COUNT = Integer.MAX_VALUE / LaneFormat.MAX_LANE_COUNT - 8;

  static final int MAX_ARC_COUNT = Integer.MAX_VALUE / ARC_LENGTH - 8;

  final int hubCount;
  final List<OwnedCell> cells = new ArrayList<>();

  /** The potential of all vertices that the landmark does not reach, and of no others. */
  final long detachedPotential;

  /** The offset of all vertices that do not reach the landmark, and of no others. */
  final long detachedOffset;

  /** The first row of each owned cell, and -1 for the others; then 0, the first row of the hubs. */
  final int[] firstRowOfCell;

  /** Each has one more element than there are rows or arcs. */
  private final long[] rows;

  private final long[] arcs;

  /** Per row; empty in an undirected snapshot. */
  private final long[] offsets;

  LandmarkGraph(
      SnapshotLayout snapshot,
      List<CellInput> inputs,
      long detachedPotential,
      long detachedOffset) {
    this.detachedOffset = detachedOffset;
    this.detachedPotential = detachedPotential;
    hubCount = snapshot.hubCount();
    firstRowOfCell = new int[snapshot.countCells() + 1];
    Arrays.fill(firstRowOfCell, 0, snapshot.countCells(), -1);
    int rowCount = hubCount;
    for (CellInput input : inputs) {
      CellLayout layout = input.graph().layout;
      cells.add(new OwnedCell(layout.cellIndex(), layout.firstHub(), layout.ownedCount()));
      firstRowOfCell[layout.cellIndex()] = rowCount;
      rowCount = Math.addExact(rowCount, layout.firstHub());
    }
    rows = new long[(rowCount + 1) * ROW_LENGTH];
    offsets = new long[snapshot.directed() ? rowCount : 0];
    inputs.forEach(this::countArcs);
    for (int row = 0; row < rowCount; row++) {
      rows[row * ROW_LENGTH + MIN_REDUCED_WEIGHT] = Long.MAX_VALUE;
      rows[row * ROW_LENGTH + MIN_LIGHT_SAVING] = Long.MAX_VALUE;
      rows[(row + 1) * ROW_LENGTH + FIRST_ARC] += getFirstArc(row);
    }
    arcs = new long[(getArcCount() + 1) * ARC_LENGTH];
    inputs.forEach(this::insertArcs);
  }

  int getRowCount() {
    return rows.length / ROW_LENGTH - 1;
  }

  int getArcCount() {
    return getFirstArc(getRowCount());
  }

  int getCellCount() {
    return firstRowOfCell.length - 1;
  }

  long getMemoryBytes() {
    return Long.BYTES * ((long) rows.length + arcs.length + offsets.length);
  }

  /** Returns 0 for a hub that is in none of the worker's cells. */
  long getPotential(int row) {
    return rows[row * ROW_LENGTH + POTENTIAL];
  }

  long getOffset(int row) {
    return offsets.length == 0 ? getPotential(row) : offsets[row];
  }

  /** Returns the saving that a lane must exceed to improve any target. */
  long getMinReducedWeight(int row) {
    return rows[row * ROW_LENGTH + MIN_REDUCED_WEIGHT];
  }

  /** Returns the saving that a lane must exceed to improve any target over a light arc. */
  long getMinLightSaving(int row) {
    return rows[row * ROW_LENGTH + MIN_LIGHT_SAVING];
  }

  int getFirstArc(int row) {
    return (int) rows[row * ROW_LENGTH + FIRST_ARC];
  }

  /** Returns a row or, for another worker's vertex, the complement of its {@link VertexAddress}. */
  long getTarget(int arc) {
    return arcs[arc * ARC_LENGTH + TARGET];
  }

  long getWeight(int arc) {
    return arcs[arc * ARC_LENGTH + WEIGHT];
  }

  long getReducedWeight(int arc) {
    return arcs[arc * ARC_LENGTH + REDUCED_WEIGHT];
  }

  /** Loads the ends of a row's arcs into the cache, and returns a value that uses them. */
  long prefetchArcs(int row) {
    return getTarget(getFirstArc(row)) + getTarget(getFirstArc(row + 1));
  }

  /** Returns the row of a vertex that {@code cell} owns. */
  int getRow(OwnedCell cell, int localIndex) {
    return localIndex < cell.firstHub()
        ? firstRowOfCell[cell.cellIndex()] + localIndex
        : cell.cellIndex() + (localIndex - cell.firstHub()) * getCellCount();
  }

  /** Returns the index of the cell that owns a hub; the inverse of {@link #getRow}. */
  int getCellOfHub(int hub) {
    return hub % getCellCount();
  }

  /** Returns the row of the vertex at {@code address}, or -1 if another worker owns it. */
  int findRow(long address) {
    for (OwnedCell cell : cells) {
      if (cell.cellIndex() == VertexAddress.getCellIndex(address)) {
        return getRow(cell, VertexAddress.getLocalIndex(address));
      }
    }
    return -1;
  }

  /** Counts each row's arcs in its first-arc field. */
  private void countArcs(CellInput input) {
    SearchGraph graph = input.graph();
    for (int source = 0; source < graph.layout.getFirstGhost(); source++) {
      int arcCount = 0;
      for (int arc = graph.rowStarts[source]; arc < graph.rowStarts[source + 1]; arc++) {
        arcCount += input.isArcKept(source, arc) ? 1 : 0;
      }
      int row = getLocalRow(graph.layout, source);
      rows[row * ROW_LENGTH + FIRST_ARC] += arcCount;
      rows[row * ROW_LENGTH + POTENTIAL] = input.potentials()[source];
      if (offsets.length > 0) {
        offsets[row] = input.offsets()[source];
      }
    }
  }

  /** Fills each row from its end, which moves that field from the end to the start. */
  private void insertArcs(CellInput input) {
    SearchGraph graph = input.graph();
    for (int source = 0; source < graph.layout.getFirstGhost(); source++) {
      int row = getLocalRow(graph.layout, source);
      for (int arc = graph.rowStarts[source]; arc < graph.rowStarts[source + 1]; arc++) {
        if (input.isArcKept(source, arc)) {
          int target = graph.getTarget(arc);
          long weight = graph.getWeight(arc);
          long reducedWeight = weight + input.potentials()[source] - input.potentials()[target];
          insertArc(row, encodeTarget(graph.layout, target), weight, reducedWeight);
        }
      }
    }
  }

  private void insertArc(int row, long target, long weight, long reducedWeight) {
    int arc = (int) --rows[row * ROW_LENGTH + FIRST_ARC];
    arcs[arc * ARC_LENGTH + TARGET] = target;
    arcs[arc * ARC_LENGTH + WEIGHT] = weight;
    arcs[arc * ARC_LENGTH + REDUCED_WEIGHT] = reducedWeight;
    rows[row * ROW_LENGTH + MIN_REDUCED_WEIGHT] = Math.min(getMinReducedWeight(row), reducedWeight);
    rows[row * ROW_LENGTH + MIN_LIGHT_SAVING] =
        Math.min(getMinLightSaving(row), Math.max(weight, reducedWeight));
  }

  private int getLocalRow(CellLayout layout, int localIndex) {
    return localIndex < layout.firstHub()
        ? firstRowOfCell[layout.cellIndex()] + localIndex
        : layout.hubIndexes()[localIndex - layout.firstHub()];
  }

  private long encodeTarget(CellLayout layout, int localIndex) {
    if (localIndex < layout.getFirstGhost()) {
      return getLocalRow(layout, localIndex);
    }
    long address = layout.ghostAddresses()[localIndex - layout.getFirstGhost()];
    int firstRow = firstRowOfCell[VertexAddress.getCellIndex(address)];
    return firstRow >= 0 ? (long) firstRow + VertexAddress.getLocalIndex(address) : ~address;
  }
}
