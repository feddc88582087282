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
import java.util.function.LongToIntFunction;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Builds one cell of a derived snapshot from its remaining rows and its additions.
 *
 * <p>Other cells name a boundary vertex by its address, so the boundary only grows, and keeps its
 * local indexes. A vertex that joins it swaps its index with the first interior one. Mirrors and
 * ghosts without an edge are dropped.
 */
final class CellEditor {
  private final BaseSnapshot base;
  private final int cellIndex;
  private final List<Endpoint> newVertices = new ArrayList<>();
  private final List<AddedEdge> addedEdges = new ArrayList<>();

  /**
   * The new local index of each vertex that is no hub, and that is new, has moved or has an added
   * edge.
   */
  private final Long2IntOpenHashMap indexOfVertex = new Long2IntOpenHashMap();

  /** The address of the other endpoint of each added cut edge, by vertex id. */
  private final Long2LongOpenHashMap addressOfGhost = new Long2LongOpenHashMap();

  private int addedBoundaryCount;
  private int firstHub;

  CellEditor(BaseSnapshot base, int cellIndex) {
    this.base = base;
    this.cellIndex = cellIndex;
    firstHub = base.layout().findFirstHub(cellIndex);
    indexOfVertex.defaultReturnValue(Endpoint.NONE);
  }

  boolean hasAdditions() {
    return !newVertices.isEmpty() || !addedEdges.isEmpty();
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

  /** Tells the other cell of each added cut edge the address of this cell's endpoint. */
  void sendBoundary(IntFunction<ByteWriter> recordOfCell) {
    for (AddedEdge edge : addedEdges) {
      if (edge.isCut()) {
        long vertexId = getOwnEnd(edge).vertexId();
        recordOfCell
            .apply(edge.source().cell() + edge.target().cell() - cellIndex)
            .putLong(vertexId)
            .putLong(VertexAddress.pack(cellIndex, indexOfVertex.get(vertexId)));
      }
    }
  }

  void receiveGhost(ByteReader record) {
    addressOfGhost.put(record.getLong(), record.getLong());
  }

  /**
   * Returns the new cell; {@code rows} are those that remain of {@code old}, with its local
   * indexes.
   */
  Cell buildCell(Cell old, EdgeBatch rows) {
    if (!hasAdditions() && rows.getEdgeCount() == old.getEdgeCount()) {
      return sortRows(old.layout(), old.vertexIds(), rows);
    }
    CellLayout oldLayout = old.layout();
    BitSet linked = new BitSet();
    for (int row = 0; row < rows.getEdgeCount(); row++) {
      linked.set((int) rows.sources()[row]);
      linked.set((int) rows.targets()[row]);
    }
    linked.set(0, oldLayout.ownedCount());
    CellLayout layout = createLayout(oldLayout, linked);
    Int2IntOpenHashMap indexOfHub = new Int2IntOpenHashMap();
    for (int position = 0; position < layout.hubIndexes().length; position++) {
      indexOfHub.put(layout.hubIndexes()[position], firstHub + position);
    }
    LongToIntFunction indexOfGhost =
        address -> layout.getFirstGhost() + Arrays.binarySearch(layout.ghostAddresses(), address);
    long[] ids = new long[layout.getLocalCount()];
    int[] newIndexes = new int[oldLayout.getLocalCount()];
    for (int index = linked.nextSetBit(0); index >= 0; index = linked.nextSetBit(index + 1)) {
      newIndexes[index] =
          index < oldLayout.firstHub()
              ? indexOfVertex.getOrDefault(old.vertexIds()[index], index)
              : index < oldLayout.getFirstGhost()
                  ? indexOfHub.get(oldLayout.hubIndexes()[index - oldLayout.firstHub()])
                  : indexOfGhost.applyAsInt(
                      oldLayout.ghostAddresses()[index - oldLayout.getFirstGhost()]);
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
    streamEndpoints()
        .forEach(vertex -> TextIds.putName(nameOfKey, vertex.vertexId(), vertex.name()));
    return VertexNames.fromNames(Arrays.stream(cell.vertexIds()).mapToObj(nameOfKey::get).toList());
  }

  private CellLayout createLayout(CellLayout old, BitSet linked) {
    int cellCount = base.layout().countCells();
    int[] hubIndexes =
        IntStream.concat(
                IntStream.range(old.firstHub(), old.getFirstGhost())
                    .filter(linked::get)
                    .map(index -> old.hubIndexes()[index - old.firstHub()]),
                streamEndpoints().filter(Endpoint::isHub).mapToInt(Endpoint::hubIndex))
            .distinct()
            .sorted()
            .toArray();
    int[] ownedHubs =
        Arrays.stream(hubIndexes).filter(hub -> hub % cellCount == cellIndex).toArray();
    IntStream mirrors = Arrays.stream(hubIndexes).filter(hub -> hub % cellCount != cellIndex);
    long[] ghostAddresses =
        LongStream.concat(
                IntStream.range(old.getFirstGhost(), old.getLocalCount())
                    .filter(linked::get)
                    .mapToLong(index -> old.ghostAddresses()[index - old.getFirstGhost()]),
                addressOfGhost.values().longStream())
            .sorted()
            .distinct()
            .toArray();
    return new CellLayout(
        cellIndex,
        old.boundaryCount() + addedBoundaryCount,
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
