package io.deltaspan.ingest.derive;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.RadixSort;
import io.deltaspan.format.EdgeBatch;
import io.deltaspan.format.snapshot.Cell;
import io.deltaspan.format.snapshot.CellLayout;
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
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.LongPredicate;
import java.util.function.LongToIntFunction;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Builds one cell of a derived snapshot from its remaining rows and its additions.
 *
 * <p>Other cells name a boundary vertex by its address, so the boundary keeps its local indexes. A
 * vertex that joins it swaps its index with the first interior one. Mirrors and ghosts without an
 * edge are dropped.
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
    byte[] content = base.parts().readPart(cellIndex);
    int oldBoundaryCount = Cell.decodeLayout(content).boundaryCount();
    LongArrayList ids = new LongArrayList(Cell.decodeOwnedIds(content), 0, firstHub);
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
    Cell old = Cell.decodeRows(base.parts().readPart(cellIndex));
    for (int row = 0; row < old.getEdgeCount(); row++) {
      int index = Math.min(old.edgeSources()[row], old.edgeTargets()[row]);
      int ghost =
          Math.max(old.edgeSources()[row], old.edgeTargets()[row]) - old.layout().getFirstGhost();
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

  /**
   * Returns the new cell; {@code editedRows} are those that remain of {@code old}, with its local
   * indexes.
   */
  Cell buildCell(Cell old, EdgeBatch editedRows) {
    EdgeBatch rows = promotedVertices.isEmpty() ? editedRows : dropSecondCopies(old, editedRows);
    if (!hasAdditions() && rows.getEdgeCount() == old.getEdgeCount()) {
      return sortRows(old.layout(), old.vertexIds(), rows);
    }
    CellLayout oldLayout = old.layout();
    BitSet linked = new BitSet();
    for (int row = 0; row < rows.getEdgeCount(); row++) {
      linked.set((int) rows.sources()[row]);
      linked.set((int) rows.targets()[row]);
    }
    IntStream.range(0, oldLayout.ownedCount())
        .filter(index -> !promotions.hasVertex(old.vertexIds()[index]))
        .forEach(linked::set);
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
    return sortRows(layout, ids, appendEdges(rows, newIndexes, indexOfEndpoint));
  }

  /** Returns the text ids of {@code cell}, which {@link #buildCell} made from {@code old}. */
  VertexNames buildNames(Cell old, VertexNames oldNames, Cell cell) {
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
  private EdgeBatch dropSecondCopies(Cell old, EdgeBatch rows) {
    int firstGhost = old.layout().getFirstGhost();
    LongPredicate isPromoted = index -> promotions.hasVertex(old.vertexIds()[(int) index]);
    int[] keptRows =
        IntStream.range(0, rows.getEdgeCount())
            .filter(
                row -> {
                  long source = rows.sources()[row];
                  long target = rows.targets()[row];
                  return source >= firstGhost
                      ? !isPromoted.test(target)
                      : target < firstGhost || !isPromoted.test(source) || isPromoted.test(target);
                })
            .toArray();
    return rows.mapColumns(column -> RadixSort.permute(column, keptRows));
  }

  /** Returns the new hub index of a local index of {@code old}, or {@link Endpoint#NONE}. */
  private int findHubIndex(Cell old, int index) {
    CellLayout layout = old.layout();
    return index >= layout.firstHub() && index < layout.getFirstGhost()
        ? layout.hubIndexes()[index - layout.firstHub()]
        : promotions.findHubIndex(old.vertexIds()[index]);
  }

  /** Returns the new address of a ghost of {@code old}, or {@code ABSENT} if it becomes a hub. */
  private long findGhostAddress(Cell old, int index) {
    CellLayout layout = old.layout();
    return addressOfGhost.getOrDefault(
        old.vertexIds()[index], layout.ghostAddresses()[index - layout.getFirstGhost()]);
  }

  private CellLayout createLayout(Cell old, BitSet linked) {
    int cellCount = base.layout().countCells();
    int[] hubIndexes =
        IntStream.concat(
                linked.stream().map(index -> findHubIndex(old, index)),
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

  private EdgeBatch appendEdges(
      EdgeBatch rows, int[] newIndexes, ToIntFunction<Endpoint> indexOfEndpoint) {
    long[] oldCodes =
        Objects.requireNonNullElseGet(rows.arcCodes(), () -> new long[rows.getEdgeCount()]);
    boolean hasCodes =
        rows.arcCodes() != null || addedEdges.stream().anyMatch(edge -> edge.arcCode() != 0);
    return new EdgeBatch(
        appendValues(
            Arrays.stream(rows.sources()).map(index -> newIndexes[(int) index]),
            edge -> indexOfEndpoint.applyAsInt(edge.source())),
        appendValues(
            Arrays.stream(rows.targets()).map(index -> newIndexes[(int) index]),
            edge -> indexOfEndpoint.applyAsInt(edge.target())),
        appendValues(Arrays.stream(rows.weights()), AddedEdge::weight),
        appendValues(Arrays.stream(rows.edgeIds()), AddedEdge::edgeId),
        hasCodes ? appendValues(Arrays.stream(oldCodes), AddedEdge::arcCode) : null);
  }

  private long[] appendValues(LongStream column, ToLongFunction<AddedEdge> value) {
    return LongStream.concat(column, addedEdges.stream().mapToLong(value)).toArray();
  }

  private static Cell sortRows(CellLayout layout, long[] vertexIds, EdgeBatch rows) {
    int[] order = RadixSort.sortRows(rows.weights(), rows.edgeIds());
    int[] sources = new int[order.length];
    int[] targets = new int[order.length];
    Arrays.setAll(sources, position -> (int) rows.sources()[order[position]]);
    Arrays.setAll(targets, position -> (int) rows.targets()[order[position]]);
    return new Cell(
        layout,
        vertexIds,
        sources,
        targets,
        RadixSort.permute(rows.weights(), order),
        RadixSort.permute(rows.edgeIds(), order),
        rows.arcCodes() == null ? null : RadixSort.permute(rows.arcCodes(), order));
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
