package io.deltaspan.ingest.partition;

import io.deltaspan.common.RadixSort;
import io.deltaspan.common.SpillBuffer;
import io.deltaspan.common.SpillStore;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.format.snapshot.CellRows;
import io.deltaspan.format.snapshot.VertexAddress;
import io.deltaspan.ingest.records.RecordFormat;
import io.deltaspan.ingest.records.RecordStore;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Builds a cell from the records that {@link CellRouter} has sent to it. They wait in the store, so
 * that a worker holds only one cell in decoded form.
 *
 * <p>An end first gets a provisional index: owned vertices by ascending handle, then the ghosts by
 * ascending address, then all hubs of the snapshot.
 */
final class CellBuilder {
  /** The fields of a vertex or ghost record, after the cell's position. */
  static final int HANDLE = 1;

  private static final int VERTEX_ID = 2;
  private static final int ADDRESS = 3;

  /** The field of a contact record that has the other cell. */
  private static final int NEIGHBOR_CELL = 2;

  /** Receives a boundary vertex once for each cell in which it is a ghost. */
  @FunctionalInterface
  interface GhostSink {
    void addGhost(int cell, long handle, long vertexId, long address);
  }

  private final int cellIndex;
  private final int cellCount;
  private final RecordStore vertexRecords;
  private final RecordStore edgeRecords;
  private final SpillStore store;
  private @Nullable RecordStore ghostRecords;

  /** The owned vertices by ascending handle, and the provisional indexes of the boundary. */
  private List<SpillBuffer> ownedColumns = List.of();

  CellBuilder(
      int cellIndex,
      int cellCount,
      RecordStore vertexRecords,
      RecordStore edgeRecords,
      SpillStore store) {
    this.cellIndex = cellIndex;
    this.cellCount = cellCount;
    this.vertexRecords = vertexRecords;
    this.edgeRecords = edgeRecords;
    this.store = store;
  }

  /** Consumes {@code contactRecords}, and numbers the boundary vertices in provisional order. */
  void numberBoundary(RecordStore contactRecords, GhostSink ghosts) {
    long[][] vertices = vertexRecords.takeColumns();
    int[] vertexOrder = RadixSort.sortRows(vertices[HANDLE]);
    long[] handles = RadixSort.permute(vertices[HANDLE], vertexOrder);
    long[] ids = RadixSort.permute(vertices[VERTEX_ID], vertexOrder);
    long[][] contacts = contactRecords.takeColumns();
    LongArrayList boundary = new LongArrayList();
    int vertex = 0;
    long previousCell = -1;
    for (int contact : RadixSort.sortRows(contacts[HANDLE], contacts[NEIGHBOR_CELL])) {
      while (handles[vertex] != contacts[HANDLE][contact]) {
        vertex++;
      }
      if (boundary.isEmpty() || boundary.topLong() != vertex) {
        boundary.add(vertex);
        previousCell = -1;
      }
      if (contacts[NEIGHBOR_CELL][contact] != previousCell) {
        previousCell = contacts[NEIGHBOR_CELL][contact];
        ghosts.addGhost(
            (int) previousCell,
            handles[vertex],
            ids[vertex],
            VertexAddress.pack(cellIndex, boundary.size() - 1));
      }
    }
    ownedColumns = Stream.of(handles, ids, boundary.toLongArray()).map(store::storeLongs).toList();
  }

  void setGhosts(RecordStore records) {
    ghostRecords = records;
  }

  /** Builds the cell and releases the builder's records. */
  CellRows buildCell(HubTable hubs, boolean hasArcCodes, InteriorOrder interiorOrder) {
    long[][] ghosts = Objects.requireNonNull(ghostRecords).takeColumns();
    int[] ghostOrder = RadixSort.sortRows(ghosts[ADDRESS]);
    long[] handles = ownedColumns.get(0).takeLongs();
    int firstHub = handles.length;
    int provisionalHub = firstHub + ghostOrder.length;
    CellEdges edges = new CellEdges(Math.toIntExact(edgeRecords.getRecordCount()), hasArcCodes);
    int[] hubIndexes =
        listHubs(
            decodeEdges(handles, RadixSort.permute(ghosts[HANDLE], ghostOrder), edges),
            hubs.getHubCount());
    long[] boundary = ownedColumns.get(2).takeLongs();
    int ownedHubCount = Math.max(0, Math.ceilDiv(hubs.getHubCount() - cellIndex, cellCount));
    CellLayout layout =
        new CellLayout(
            cellIndex,
            boundary.length,
            firstHub,
            firstHub + ownedHubCount,
            hubIndexes,
            RadixSort.permute(ghosts[ADDRESS], ghostOrder));
    long[] ids = new long[layout.getLocalCount()];
    CellRows cell = edges.createRows(layout, ids);

    int[] localIndexes = new int[provisionalHub + hubs.getHubCount()];
    interiorOrder.numberVertices(cell, firstHub, boundary, localIndexes);
    Arrays.setAll(
        localIndexes,
        vertex -> vertex < firstHub ? localIndexes[vertex] : vertex + hubIndexes.length);
    scatterIds(ownedColumns.get(1).takeLongs(), localIndexes, ids);
    System.arraycopy(
        RadixSort.permute(ghosts[VERTEX_ID], ghostOrder),
        0,
        ids,
        layout.getFirstGhost(),
        ghostOrder.length);
    for (int position = 0; position < hubIndexes.length; position++) {
      localIndexes[provisionalHub + hubIndexes[position]] = firstHub + position;
      ids[firstHub + position] = hubs.getVertexId(hubIndexes[position]);
    }
    replaceIndexes(cell.topology().sources(), localIndexes);
    replaceIndexes(cell.topology().targets(), localIndexes);
    return cell;
  }

  /**
   * Moves the edges to {@code edges} with provisional indexes, and returns the hubs that they
   * touch.
   */
  private BitSet decodeEdges(long[] ownedHandles, long[] ghostHandles, CellEdges edges) {
    int provisionalHub = ownedHandles.length + ghostHandles.length;
    HandleMap indexOfHandle =
        new HandleMap(provisionalHub, vertexRecords.getFormat().getField(HANDLE).max());
    indexOfHandle.putKeys(ownedHandles, 0);
    indexOfHandle.putKeys(ghostHandles, ownedHandles.length);

    BitSet usedHubs = new BitSet();

    int[][] ends = new int[2][RecordFormat.BATCH_LENGTH];
    edgeRecords.takeRecords(
        (columns, count) -> {
          // The other end's reference lies above one flag.
          for (int shift = 0; shift < 2; shift++) {
            long[] column = columns[shift == 0 ? EdgeRecords.HOME : EdgeRecords.OTHER];
            indexOfHandle.findValues(column, shift + 1, count, ends[shift]);
            resolveHubs(column, shift, count, provisionalHub, usedHubs, ends[shift]);
          }
          edges.addEdges(columns, count, ends[0], ends[1]);
        });
    return usedHubs;
  }

  private static void resolveHubs(
      long[] column, int shift, int count, int provisionalHub, BitSet usedHubs, int[] indexes) {
    for (int row = 0; row < count; row++) {
      if (EdgeRecords.isHub(column[row] >>> shift)) {
        int hub = (int) (column[row] >>> (shift + 1));
        usedHubs.set(hub);
        indexes[row] = provisionalHub + hub;
      }
    }
  }

  private static void scatterIds(long[] ownedIds, int[] localIndexes, long[] ids) {
    for (int vertex = 0; vertex < ownedIds.length; vertex++) {
      ids[localIndexes[vertex]] = ownedIds[vertex];
    }
  }

  private static void replaceIndexes(int[] ends, int[] localIndexes) {
    for (int edge = 0; edge < ends.length; edge++) {
      ends[edge] = localIndexes[ends[edge]];
    }
  }

  /** Returns the owned hubs, then the other {@code usedHubs}. */
  private int[] listHubs(BitSet usedHubs, int hubCount) {
    IntArrayList hubIndexes = new IntArrayList();
    for (int hub = cellIndex; hub < hubCount; hub += cellCount) {
      hubIndexes.add(hub);
      usedHubs.clear(hub);
    }
    usedHubs.stream().forEach(hubIndexes::add);
    return hubIndexes.toIntArray();
  }
}
