package io.deltaspan.ingest.derive;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.format.snapshot.CellRows;
import io.deltaspan.format.snapshot.CellTopology;
import io.deltaspan.format.snapshot.SnapshotReader;
import io.deltaspan.format.snapshot.TextIds;
import io.deltaspan.format.snapshot.VertexAddress;
import io.deltaspan.format.snapshot.VertexNames;
import io.deltaspan.ingest.derive.AddedEdge.Endpoint;
import io.deltaspan.ingest.input.BaseSnapshot;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.LongToIntFunction;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Builds one cell of a derived snapshot from the rows that it keeps, closed ones included, and its
 * additions.
 *
 * <p>Other cells name a boundary vertex by its address, so the boundary keeps its local indexes. A
 * vertex that joins it swaps its index with the first interior one. Mirrors and ghosts without a
 * row are dropped.
 *
 * <p>Only a vertex that becomes a hub leaves the boundary. The last boundary vertex takes its
 * index, and the cells that have either as a ghost are written again.
 */
final class CellEditor {
  private final BaseSnapshot base;
  private final int cellIndex;
  private final HubPromotions promotions;

  /** The vertices that this cell owned, and that become hubs. */
  private final List<Endpoint> promotedVertices = new ArrayList<>();

  private final List<Endpoint> newVertices = new ArrayList<>();
  private final List<AddedEdge> addedEdges = new ArrayList<>();

  /**
   * The new local index of each vertex that is no hub, and that is new, has moved or has an added
   * edge.
   */
  private final Long2IntOpenHashMap indexOfVertex = new Long2IntOpenHashMap();

  /**
   * By vertex id: the address of each ghost that has an added edge or has moved, and {@code ABSENT}
   * for each that becomes a hub.
   */
  private final Long2LongOpenHashMap addressOfGhost = new Long2LongOpenHashMap();

  private int addedBoundaryCount;
  private int firstHub;

  CellEditor(BaseSnapshot base, int cellIndex, HubPromotions promotions) {
    this.base = base;
    this.cellIndex = cellIndex;
    this.promotions = promotions;
    firstHub = base.layout().findFirstHub(cellIndex);
    indexOfVertex.defaultReturnValue(Endpoint.NONE);
  }

  /** Returns whether the added edges change this cell's edges, vertices or ghosts. */
  boolean hasAdditions() {
    return !newVertices.isEmpty()
        || !addedEdges.isEmpty()
        || !promotedVertices.isEmpty()
        || !addressOfGhost.isEmpty();
  }

  void promoteVertex(Endpoint vertex) {
    promotedVertices.add(vertex);
  }

  void addVertex(Endpoint vertex) {
    newVertices.add(vertex);
  }

  void addEdge(AddedEdge edge) {
    addedEdges.add(edge);
  }

  /** Gives the owned vertices their new local indexes, once all additions have arrived. */
  void numberVertices() {
    newVertices.sort(Comparator.comparingLong(Endpoint::vertexId));
    addedEdges.sort(Comparator.comparingLong(AddedEdge::edgeId));
    SnapshotReader reader = SnapshotReader.open(base.parts());
    int oldBoundaryCount = reader.readLayout(cellIndex).boundaryCount();
    LongArrayList ids = new LongArrayList(reader.readVertexIds(cellIndex), 0, firstHub);
    if (!promotedVertices.isEmpty()) {
      removePromotedVertices(ids, oldBoundaryCount);
    }
    newVertices.stream()
        .filter(vertex -> !vertex.isHub())
        .forEach(vertex -> ids.add(vertex.vertexId()));
    firstHub = ids.size();
    streamEndpoints()
        .filter(this::isOwnOrdinary)
        .forEach(vertex -> indexOfVertex.put(vertex.vertexId(), 0));
    for (int index = 0; index < firstHub; index++) {
      indexOfVertex.replace(ids.getLong(index), index);
    }
    for (AddedEdge edge : addedEdges) {
      if (edge.isCut()) {
        int index = indexOfVertex.get(getOwnEnd(edge).vertexId());
        int newIndex = oldBoundaryCount + addedBoundaryCount;
        if (index >= newIndex) {
          ids.set(index, ids.set(newIndex, ids.getLong(index)));
          indexOfVertex.put(ids.getLong(index), index);
          indexOfVertex.put(ids.getLong(newIndex), newIndex);
          addedBoundaryCount++;
        }
      }
    }
  }

  /**
   * Closes each gap with the last vertex of its range, which {@link #indexOfVertex} then tracks.
   */
  private void removePromotedVertices(LongArrayList ids, int oldBoundaryCount) {
    for (int index = ids.size() - 1; index >= 0; index--) {
      if (promotions.hasVertex(ids.getLong(index))) {
        int gapIndex = index;
        if (index < oldBoundaryCount) {
          addedBoundaryCount--;
          gapIndex = oldBoundaryCount + addedBoundaryCount;
          moveVertex(ids, gapIndex, index);
        }
        moveVertex(ids, ids.size() - 1, gapIndex);
        ids.popLong();
      }
    }
  }

  private void moveVertex(LongArrayList ids, int oldIndex, int newIndex) {
    if (oldIndex != newIndex) {
      ids.set(newIndex, ids.getLong(oldIndex));
      indexOfVertex.put(ids.getLong(newIndex), newIndex);
    }
  }

  /**
   * Tells the other cell of a cut edge the address of this cell's endpoint, if the edge is added or
   * a promotion has changed that address.
   */
  void sendBoundary(IntFunction<ByteWriter> recordOfCell) {
    for (AddedEdge edge : addedEdges) {
      if (edge.isCut()) {
        writeAddress(
            recordOfCell.apply(edge.source().cell() + edge.target().cell() - cellIndex),
            getOwnEnd(edge).vertexId());
      }
    }
    if (promotedVertices.isEmpty()) {
      return;
    }
    CellTopology old = SnapshotReader.open(base.parts()).readTopology(cellIndex);
    for (int row = 0; row < old.getRowCount(); row++) {
      int index = Math.min(old.sources()[row], old.targets()[row]);
      int ghost = Math.max(old.sources()[row], old.targets()[row]) - old.layout().getFirstGhost();
      long vertexId = old.vertexIds()[index];
      if (ghost >= 0
          && (promotions.hasVertex(vertexId)
              || indexOfVertex.getOrDefault(vertexId, index) != index)) {
        int otherCell = VertexAddress.getCellIndex(old.layout().ghostAddresses()[ghost]);
        writeAddress(recordOfCell.apply(otherCell), vertexId);
      }
    }
  }

  private void writeAddress(ByteWriter record, long vertexId) {
    record
        .putLong(vertexId)
        .putLong(
            promotions.hasVertex(vertexId)
                ? VertexAddress.ABSENT
                : VertexAddress.pack(cellIndex, indexOfVertex.get(vertexId)));
  }

  void receiveGhost(ByteReader record) {
    addressOfGhost.put(record.getLong(), record.getLong());
  }

  /** Returns the new cell, which has the rows of {@code edited} except {@code droppedRows}. */
  CellRows buildCell(CellRows edited, BitSet droppedRows) {
    CellTopology old = edited.topology();
    CellLayout oldLayout = old.layout();
    BitSet dropped = (BitSet) droppedRows.clone();
    for (int row = 0; !promotedVertices.isEmpty() && row < old.getRowCount(); row++) {
      if (isSecondCopy(old, row)) {
        dropped.set(row);
      }
    }
    BitSet linked = findLinkedVertices(old, dropped);
    CellLayout layout = createLayout(old, linked);
    Int2IntOpenHashMap indexOfHub = new Int2IntOpenHashMap();
    for (int position = 0; position < layout.hubIndexes().length; position++) {
      indexOfHub.put(layout.hubIndexes()[position], firstHub + position);
    }
    LongToIntFunction indexOfGhost =
        address -> layout.getFirstGhost() + Arrays.binarySearch(layout.ghostAddresses(), address);
    long[] ids = new long[layout.getLocalCount()];
    int[] newIndexes = new int[oldLayout.getLocalCount()];
    for (int index = linked.nextSetBit(0); index >= 0; index = linked.nextSetBit(index + 1)) {
      int hubIndex = findHubIndex(old, index);
      newIndexes[index] =
          hubIndex != Endpoint.NONE
              ? indexOfHub.get(hubIndex)
              : index < oldLayout.firstHub()
                  ? indexOfVertex.getOrDefault(old.vertexIds()[index], index)
                  : indexOfGhost.applyAsInt(findGhostAddress(old, index));
      ids[newIndexes[index]] = old.vertexIds()[index];
    }
    ToIntFunction<Endpoint> indexOfEndpoint =
        vertex ->
            vertex.isHub()
                ? indexOfHub.get(vertex.hubIndex())
                : isOwnOrdinary(vertex)
                    ? indexOfVertex.get(vertex.vertexId())
                    : indexOfGhost.applyAsInt(addressOfGhost.get(vertex.vertexId()));
    streamEndpoints()
        .forEach(vertex -> ids[indexOfEndpoint.applyAsInt(vertex)] = vertex.vertexId());
    return new RowMerger(edited, dropped, addedEdges, newIndexes, indexOfEndpoint)
        .mergeRows(layout, ids);
  }

  /** Returns the local indexes that keep a row, and those of the vertices that stay owned. */
  private BitSet findLinkedVertices(CellTopology old, BitSet dropped) {
    BitSet linked = new BitSet();
    if (dropped.isEmpty() && promotedVertices.isEmpty()) {
      linked.set(0, old.layout().getLocalCount());
      return linked;
    }
    for (int row = dropped.nextClearBit(0);
        row < old.getRowCount();
        row = dropped.nextClearBit(row + 1)) {
      linked.set(old.sources()[row]);
      linked.set(old.targets()[row]);
    }
    IntStream.range(0, old.layout().ownedCount())
        .filter(index -> !isPromoted(old, index))
        .forEach(linked::set);
    return linked;
  }

  /** Returns the positions in the new {@code cell} of the rows whose cells may have changed. */
  BitSet selectMovedRows(CellTopology cell) {
    BitSet rows = new BitSet();
    addedEdges.forEach(edge -> rows.set(cell.findPosition(edge.edgeId())));
    for (int row = 0; promotions.vertexIds().length > 0 && row < cell.getRowCount(); row++) {
      if (isPromoted(cell, cell.sources()[row]) || isPromoted(cell, cell.targets()[row])) {
        rows.set(row);
      }
    }
    return rows;
  }

  /** Returns the text ids of {@code cell}, which {@link #buildCell} made from {@code old}. */
  VertexNames buildNames(CellTopology old, VertexNames oldNames, CellTopology cell) {
    Long2ObjectMap<String> nameOfKey = new Long2ObjectOpenHashMap<>(old.vertexIds().length);
    for (int index = 0; index < old.vertexIds().length; index++) {
      nameOfKey.put(old.vertexIds()[index], oldNames.getName(index));
    }
    Stream.concat(streamEndpoints(), promotedVertices.stream())
        .forEach(vertex -> TextIds.putName(nameOfKey, vertex.vertexId(), vertex.name()));
    return VertexNames.fromNames(Arrays.stream(cell.vertexIds()).mapToObj(nameOfKey::get).toList());
  }

  /**
   * A cut edge of a promoted vertex stays only in the cell of its other endpoint or, if that is
   * promoted too, in the cell of its source.
   */
  private boolean isSecondCopy(CellTopology old, int row) {
    int firstGhost = old.layout().getFirstGhost();
    int source = old.sources()[row];
    int target = old.targets()[row];
    return source >= firstGhost
        ? isPromoted(old, target)
        : target >= firstGhost && isPromoted(old, source) && !isPromoted(old, target);
  }

  private boolean isPromoted(CellTopology cell, int localIndex) {
    return promotions.hasVertex(cell.vertexIds()[localIndex]);
  }

  /** Returns the new hub index of a local index of {@code old}, or {@link Endpoint#NONE}. */
  private int findHubIndex(CellTopology old, int index) {
    CellLayout layout = old.layout();
    return index >= layout.firstHub() && index < layout.getFirstGhost()
        ? layout.hubIndexes()[index - layout.firstHub()]
        : promotions.findHubIndex(old.vertexIds()[index]);
  }

  /** Returns the new address of a ghost of {@code old}, or {@code ABSENT} if it becomes a hub. */
  private long findGhostAddress(CellTopology old, int index) {
    CellLayout layout = old.layout();
    return addressOfGhost.getOrDefault(
        old.vertexIds()[index], layout.ghostAddresses()[index - layout.getFirstGhost()]);
  }

  private CellLayout createLayout(CellTopology old, BitSet linked) {
    int cellCount = base.layout().countCells();
    int[] hubIndexes =
        IntStream.concat(
                IntStream.range(
                        promotedVertices.isEmpty() ? old.layout().firstHub() : 0,
                        old.layout().getLocalCount())
                    .filter(linked::get)
                    .map(index -> findHubIndex(old, index)),
                streamEndpoints().mapToInt(Endpoint::hubIndex))
            .filter(hubIndex -> hubIndex != Endpoint.NONE)
            .distinct()
            .sorted()
            .toArray();
    int[] ownedHubs =
        Arrays.stream(hubIndexes).filter(hub -> hub % cellCount == cellIndex).toArray();
    IntStream mirrors = Arrays.stream(hubIndexes).filter(hub -> hub % cellCount != cellIndex);
    long[] ghostAddresses =
        LongStream.concat(
                IntStream.range(old.layout().getFirstGhost(), old.layout().getLocalCount())
                    .filter(linked::get)
                    .mapToLong(index -> findGhostAddress(old, index)),
                streamEndpoints()
                    .filter(vertex -> !vertex.isHub() && vertex.cell() != cellIndex)
                    .mapToLong(vertex -> addressOfGhost.get(vertex.vertexId())))
            .filter(address -> address != VertexAddress.ABSENT)
            .sorted()
            .distinct()
            .toArray();
    return new CellLayout(
        cellIndex,
        old.layout().boundaryCount() + addedBoundaryCount,
        firstHub,
        firstHub + ownedHubs.length,
        IntStream.concat(Arrays.stream(ownedHubs), mirrors).toArray(),
        ghostAddresses);
  }

  private Stream<Endpoint> streamEndpoints() {
    return Stream.concat(
        newVertices.stream(), addedEdges.stream().flatMap(edge -> edge.listEndpoints().stream()));
  }

  private boolean isOwnOrdinary(Endpoint vertex) {
    return vertex.cell() == cellIndex && !vertex.isHub();
  }

  private Endpoint getOwnEnd(AddedEdge cutEdge) {
    return cutEdge.source().cell() == cellIndex ? cutEdge.source() : cutEdge.target();
  }
}
