package io.deltaspan.ingest.partition;

import io.deltaspan.common.RadixSort;
import io.deltaspan.common.SpillBuffer;
import io.deltaspan.common.SpillStore;
import io.deltaspan.format.snapshot.Cell;
import io.deltaspan.format.snapshot.CellLayout;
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

  /** Edges in columns, which are replaced one by one so that few exist twice. */
  private static final class Edges {
    int[] sources;
    int[] targets;
    long[] weights;
    long[] edgeIds;
    long @Nullable [] arcCodes;
    int count;

    Edges(int capacity, boolean hasArcCodes) {
      sources = new int[capacity];
      targets = new int[capacity];
      weights = new long[capacity];
      edgeIds = new long[capacity];
      arcCodes = hasArcCodes ? new long[capacity] : null;
    }

    void sortByWeight() {
      int[] order = RadixSort.sortRows(weights, edgeIds);
      sources = RadixSort.permute(sources, order);
      targets = RadixSort.permute(targets, order);
      weights = RadixSort.permute(weights, order);
      edgeIds = RadixSort.permute(edgeIds, order);
      arcCodes = arcCodes == null ? null : RadixSort.permute(arcCodes, order);
    }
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
  Cell buildCell(HubTable hubs, boolean hasArcCodes) {
    long[][] ghosts = Objects.requireNonNull(ghostRecords).takeColumns();
    int[] ghostOrder = RadixSort.sortRows(ghosts[ADDRESS]);
    long[] handles = ownedColumns.get(0).takeLongs();
    int firstHub = handles.length;
    int provisionalHub = firstHub + ghostOrder.length;
    HandleMap indexOfHandle =
        new HandleMap(provisionalHub, vertexRecords.getFormat().getField(HANDLE).max());
    indexOfHandle.putKeys(handles, 0);
    indexOfHandle.putKeys(RadixSort.permute(ghosts[HANDLE], ghostOrder), firstHub);
    Edges edges = new Edges(Math.toIntExact(edgeRecords.getRecordCount()), hasArcCodes);
    BitSet usedHubs = new BitSet();
    long[] keys = new long[RecordFormat.BATCH_LENGTH];
    edgeRecords.takeRecords(
        (columns, count) -> {
          resolveEnds(
              columns[EdgeRecords.HOME],
              0,
              count,
              keys,
              indexOfHandle,
              provisionalHub,
              usedHubs,
              edges.sources,
              edges.count);
          resolveEnds(
              columns[EdgeRecords.OTHER],
              1,
              count,
              keys,
              indexOfHandle,
              provisionalHub,
              usedHubs,
              edges.targets,
              edges.count);
          appendEdges(columns, count, edges);
        });
    edges.sortByWeight();

    long[] boundary = ownedColumns.get(2).takeLongs();
    int ownedHubCount = Math.max(0, Math.ceilDiv(hubs.getHubCount() - cellIndex, cellCount));
    int[] hubIndexes = listHubs(usedHubs, hubs.getHubCount());
    CellLayout layout =
        new CellLayout(
            cellIndex,
            boundary.length,
            firstHub,
            firstHub + ownedHubCount,
            hubIndexes,
            RadixSort.permute(ghosts[ADDRESS], ghostOrder));
    int[] localIndexes =
        Arrays.copyOf(
            InteriorOrder.numberVertices(edges.sources, edges.targets, firstHub, boundary),
            provisionalHub + hubs.getHubCount());
    long[] ids = new long[layout.getLocalCount()];
    long[] ownedIds = ownedColumns.get(1).takeLongs();
    for (int vertex = 0; vertex < firstHub; vertex++) {
      ids[localIndexes[vertex]] = ownedIds[vertex];
    }
    for (int ghost = 0; ghost < ghostOrder.length; ghost++) {
      localIndexes[firstHub + ghost] = layout.getFirstGhost() + ghost;
      ids[layout.getFirstGhost() + ghost] = ghosts[VERTEX_ID][ghostOrder[ghost]];
    }
    for (int position = 0; position < hubIndexes.length; position++) {
      localIndexes[provisionalHub + hubIndexes[position]] = firstHub + position;
      ids[firstHub + position] = hubs.getVertexId(hubIndexes[position]);
    }
    replaceIndexes(edges.sources, localIndexes);
    replaceIndexes(edges.targets, localIndexes);
    return new Cell(
        layout, ids, edges.sources, edges.targets, edges.weights, edges.edgeIds, edges.arcCodes);
  }

  /**
   * Stores the provisional index of each reference, which is {@code shift} bits up in {@code
   * column}.
   */
  private static void resolveEnds(
      long[] column,
      int shift,
      int count,
      long[] keys,
      HandleMap indexOfHandle,
      int provisionalHub,
      BitSet usedHubs,
      int[] indexes,
      int offset) {
    for (int row = 0; row < count; row++) {
      keys[row] = column[row] >>> (shift + 1);
    }
    indexOfHandle.findValues(keys, count, indexes, offset);
    for (int row = 0; row < count; row++) {
      if (EdgeRecords.isHub(column[row] >>> shift)) {
        usedHubs.set((int) keys[row]);
        indexes[offset + row] = provisionalHub + (int) keys[row];
      }
    }
  }

  /** Completes a batch whose homes are in the sources, and whose other ends are in the targets. */
  private static void appendEdges(long[][] columns, int count, Edges edges) {
    int offset = edges.count;
    long[] others = columns[EdgeRecords.OTHER];
    for (int row = 0; row < count; row++) {
      int difference =
          (edges.sources[offset + row] ^ edges.targets[offset + row]) & -((int) others[row] & 1);
      edges.sources[offset + row] ^= difference;
      edges.targets[offset + row] ^= difference;
    }
    System.arraycopy(columns[EdgeRecords.WEIGHT], 0, edges.weights, offset, count);
    System.arraycopy(columns[EdgeRecords.EDGE_ID], 0, edges.edgeIds, offset, count);
    if (edges.arcCodes != null) {
      System.arraycopy(columns[EdgeRecords.ARC_CODE], 0, edges.arcCodes, offset, count);
    }
    edges.count += count;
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
