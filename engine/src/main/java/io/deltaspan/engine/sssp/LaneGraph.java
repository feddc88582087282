package io.deltaspan.engine.sssp;

import io.deltaspan.graph.CellLayout;
import io.deltaspan.graph.SnapshotLayout;
import io.deltaspan.graph.VertexAddress;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * One worker's cells as one graph for {@link LaneSearch}: compressed sparse rows with a row for
 * every hub of the snapshot, then one for every other vertex that the worker owns. Immutable once
 * built.
 *
 * <p>Each vertex has a <em>potential</em> D, its distance from the landmark, and each arc (u, v) of
 * weight w a <em>reduced weight</em> w + D(u) - D(v), which is never negative. An arc with w >=
 * D(u) + D(v) is no shorter than the detour over the landmark and is left out.
 */
final class LaneGraph {
  /** The values of a cell that its rows are built from; {@code potentials} is by local index. */
  record CellInput(SearchGraph graph, long[] potentials) {
    boolean isArcKept(int source, int arc) {
      return graph.getWeight(arc) < potentials[source] + potentials[graph.getTarget(arc)];
    }
  }

  /** An owned cell, whose vertices below {@code firstHub} have consecutive rows. */
  record OwnedCell(int cellIndex, int firstHub, int ownedCount) {}

  static final int BYTES_PER_ROW = Integer.BYTES + 3 * Long.BYTES;

  /** The bytes of an arc, with a remote address. */
  static final int MAX_BYTES_PER_ARC = Integer.BYTES + 3 * Long.BYTES;

  final int hubCount;
  final List<OwnedCell> cells = new ArrayList<>();

  /** The potential of all vertices that the landmark does not reach, and of no others. */
  final long detachedPotential;

  /** The first row of each owned cell, and -1 for the others; then 0, the first row of the hubs. */
  final int[] firstRowOfCell;

  /** Per row; 0 for a hub that is in none of the worker's cells. */
  final long[] potentials;

  /** Per row: the saving that a lane must exceed to improve any target. */
  final long[] minReducedWeights;

  /** Per row: the saving that a lane must exceed to improve any target over a light arc. */
  final long[] minLightSavings;

  final int[] rowStarts;

  /** Per arc: a row or, for another worker's vertex, the complement of its remote index. */
  final int[] targets;

  final long[] weights;
  final long[] reducedWeights;

  /** The {@link VertexAddress} of each remote index. */
  final LongArrayList remoteAddresses = new LongArrayList();

  LaneGraph(SnapshotLayout snapshot, List<CellInput> inputs, long detachedPotential) {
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
    potentials = new long[rowCount];
    minReducedWeights = new long[rowCount];
    minLightSavings = new long[rowCount];
    Arrays.fill(minReducedWeights, Long.MAX_VALUE);
    Arrays.fill(minLightSavings, Long.MAX_VALUE);
    rowStarts = new int[rowCount + 1];
    inputs.forEach(this::countArcs);
    for (int row = 0; row < rowCount; row++) {
      rowStarts[row + 1] = Math.addExact(rowStarts[row + 1], rowStarts[row]);
    }
    targets = new int[getArcCount()];
    weights = new long[targets.length];
    reducedWeights = new long[targets.length];
    inputs.forEach(this::insertArcs);
    remoteAddresses.trim();
  }

  int getRowCount() {
    return potentials.length;
  }

  int getArcCount() {
    return rowStarts[getRowCount()];
  }

  int getCellCount() {
    return firstRowOfCell.length - 1;
  }

  long getMemoryBytes() {
    return (long) BYTES_PER_ROW * getRowCount()
        + (long) (MAX_BYTES_PER_ARC - Long.BYTES) * getArcCount()
        + (long) Long.BYTES * remoteAddresses.size();
  }

  /** Returns the row of a vertex that {@code cell} owns. */
  int getRow(OwnedCell cell, int localIndex) {
    return localIndex < cell.firstHub()
        ? firstRowOfCell[cell.cellIndex()] + localIndex
        : cell.cellIndex() + (localIndex - cell.firstHub()) * getCellCount();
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

  /** Counts each row's arcs in its own element of {@link #rowStarts}. */
  private void countArcs(CellInput input) {
    SearchGraph graph = input.graph();
    for (int source = 0; source < graph.layout.getFirstGhost(); source++) {
      int arcCount = 0;
      for (int arc = graph.rowStarts[source]; arc < graph.rowStarts[source + 1]; arc++) {
        arcCount += input.isArcKept(source, arc) ? 1 : 0;
      }
      int row = getLocalRow(graph.layout, source);
      rowStarts[row] += arcCount;
      potentials[row] = input.potentials()[source];
    }
  }

  /** Fills each row from its end, which leaves {@link #rowStarts} at the starts. */
  private void insertArcs(CellInput input) {
    SearchGraph graph = input.graph();
    for (int source = 0; source < graph.layout.getFirstGhost(); source++) {
      int row = getLocalRow(graph.layout, source);
      for (int arc = graph.rowStarts[source]; arc < graph.rowStarts[source + 1]; arc++) {
        if (input.isArcKept(source, arc)) {
          int target = graph.getTarget(arc);
          long weight = graph.getWeight(arc);
          long reducedWeight = weight + input.potentials()[source] - input.potentials()[target];
          int position = --rowStarts[row];
          targets[position] = encodeTarget(graph.layout, target);
          weights[position] = weight;
          reducedWeights[position] = reducedWeight;
          minReducedWeights[row] = Math.min(minReducedWeights[row], reducedWeight);
          minLightSavings[row] = Math.min(minLightSavings[row], Math.max(weight, reducedWeight));
        }
      }
    }
  }

  private int getLocalRow(CellLayout layout, int localIndex) {
    return localIndex < layout.firstHub()
        ? firstRowOfCell[layout.cellIndex()] + localIndex
        : layout.hubIndexes()[localIndex - layout.firstHub()];
  }

  private int encodeTarget(CellLayout layout, int localIndex) {
    if (localIndex < layout.getFirstGhost()) {
      return getLocalRow(layout, localIndex);
    }
    long address = layout.ghostAddresses()[localIndex - layout.getFirstGhost()];
    int firstRow = firstRowOfCell[VertexAddress.getCellIndex(address)];
    if (firstRow >= 0) {
      return firstRow + VertexAddress.getLocalIndex(address);
    }
    remoteAddresses.add(address);
    return ~(remoteAddresses.size() - 1);
  }
}
