package io.deltaspan.ingest.partition;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.RadixSort;
import io.deltaspan.common.SpillBuffer;
import io.deltaspan.common.SpillStore;
import io.deltaspan.format.EdgeBatch;
import io.deltaspan.format.snapshot.Cell;
import io.deltaspan.format.snapshot.CellLayout;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Collects the vertices and edges that {@link CellRouter} sends to a cell, and builds the cell.
 * Edges and ghosts wait in the store, so that a worker holds only one cell's in decoded form.
 */
final class CellBuilder {
  /** The ghosts' provisional handles, addresses and ids, in the order of their addresses. */
  private record Ghosts(SpillBuffer handles, SpillBuffer addresses, SpillBuffer ids) {}

  /** Edges in columns, which are replaced one by one so that few exist twice. */
  private static final class Edges {
    int[] sources;
    int[] targets;
    long[] weights;
    long[] edgeIds;
    long @Nullable [] arcCodes;

    Edges(int count, int columnCount) {
      sources = new int[count];
      targets = new int[count];
      weights = new long[count];
      edgeIds = new long[count];
      arcCodes = columnCount > EdgeBatch.REQUIRED_COLUMN_COUNT ? new long[count] : null;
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
  private final int columnCount;
  private final SpillStore store;
  private final LongArrayList vertexIds = new LongArrayList();
  private final SpillBuffer uncutEdges;
  private final SpillBuffer cutEdges;
  private @Nullable Ghosts ghosts;

  /** Maps a provisional index to the local index. Interior vertices get theirs last. */
  private int[] localIndexes = new int[0];

  private int boundaryCount;
  private int edgeCount;
  private int cutEdgeCount;

  CellBuilder(int cellIndex, int cellCount, int columnCount, SpillStore store) {
    this.cellIndex = cellIndex;
    this.cellCount = cellCount;
    this.columnCount = columnCount;
    this.store = store;
    uncutEdges = store.createBuffer();
    cutEdges = store.createBuffer();
  }

  /** Returns the provisional index of the added vertex. */
  int addVertex(long vertexId) {
    vertexIds.add(vertexId);
    return vertexIds.size() - 1;
  }

  void trimVertices() {
    vertexIds.trim();
  }

  void addEdges(byte[] block, boolean cut) {
    int valueCount = 0;
    for (byte group : block) {
      // The last byte of a variable-length integer is the only non-negative one.
      valueCount += ~group >>> 31;
    }
    edgeCount = Math.addExact(edgeCount, valueCount / columnCount);
    cutEdgeCount += cut ? valueCount / columnCount : 0;
    (cut ? cutEdges : uncutEdges).appendBytes(block, 0, block.length);
  }

  long getVertexId(int provisionalIndex) {
    return vertexIds.getLong(provisionalIndex);
  }

  int getLocalIndex(int provisionalIndex) {
    return localIndexes[provisionalIndex];
  }

  int getCutEdgeCount() {
    return cutEdgeCount;
  }

  /** Gives the boundary vertices their local indexes, in provisional order. */
  void numberBoundary() {
    BitSet boundary = new BitSet();
    visitCutEnds(CellRouter.OWNED, vertex -> boundary.set((int) vertex));
    localIndexes = new int[vertexIds.size()];
    Arrays.fill(localIndexes, InteriorOrder.UNNUMBERED);
    boundary.stream().forEach(vertex -> localIndexes[vertex] = boundaryCount++);
  }

  /**
   * Returns the ghosts' provisional handles by cell and index, which is therefore the order of
   * their final addresses.
   */
  long[] listGhosts() {
    HandleCodec codec = HandleCodec.forOwnerCount(cellCount);
    LongArrayList keys = new LongArrayList(cutEdgeCount);
    visitCutEnds(
        CellRouter.GHOST,
        handle -> keys.add((long) codec.getOwner(handle) << 32 | codec.getIndex(handle)));
    long[] sorted = keys.elements();
    Arrays.sort(sorted, 0, keys.size());
    return IntStream.range(0, keys.size())
        .filter(position -> position == 0 || sorted[position] != sorted[position - 1])
        .mapToLong(position -> codec.pack((int) (sorted[position] >>> 32), (int) sorted[position]))
        .toArray();
  }

  /** Sets the properties of the {@code handles} that {@link #listGhosts} returned. */
  void setGhosts(long[] handles, long[] addresses, long[] ids) {
    ghosts =
        new Ghosts(store.storeLongs(handles), store.storeLongs(addresses), store.storeLongs(ids));
  }

  /** Builds the cell and releases the builder's edges and ghosts. */
  Cell buildCell(HubTable hubs) {
    Ghosts stored = Objects.requireNonNull(ghosts);
    int firstHub = vertexIds.size();
    Edges edges = decodeEdges(stored.handles().takeLongs());
    int[] hubIndexes = listHubs(edges, hubs.getHubCount());
    int ownedHubCount = Math.max(0, Math.ceilDiv(hubs.getHubCount() - cellIndex, cellCount));
    CellLayout layout =
        new CellLayout(
            cellIndex,
            boundaryCount,
            firstHub,
            firstHub + ownedHubCount,
            hubIndexes,
            stored.addresses().takeLongs());
    int[] localIndexOfHub = new int[hubs.getHubCount()];
    for (int position = 0; position < hubIndexes.length; position++) {
      localIndexOfHub[hubIndexes[position]] = firstHub + position;
    }
    resolveReferences(edges.sources, localIndexOfHub, layout);
    resolveReferences(edges.targets, localIndexOfHub, layout);

    edges.sortByWeight();
    InteriorOrder.numberInterior(edges.sources, edges.targets, localIndexes, boundaryCount);
    for (int[] ends : List.of(edges.sources, edges.targets)) {
      for (int edge = 0; edge < ends.length; edge++) {
        ends[edge] = ends[edge] < firstHub ? localIndexes[ends[edge]] : ends[edge];
      }
    }
    long[] ids = new long[layout.getLocalCount()];
    for (int vertex = 0; vertex < firstHub; vertex++) {
      ids[localIndexes[vertex]] = vertexIds.getLong(vertex);
    }
    for (int position = 0; position < hubIndexes.length; position++) {
      ids[firstHub + position] = hubs.getVertexId(hubIndexes[position]);
    }
    long[] ghostIds = stored.ids().takeLongs();
    System.arraycopy(ghostIds, 0, ids, layout.getFirstGhost(), ghostIds.length);
    return new Cell(
        layout, ids, edges.sources, edges.targets, edges.weights, edges.edgeIds, edges.arcCodes);
  }

  /** Passes the value of each cut edge's end that has {@code kind} to {@code action}. */
  private void visitCutEnds(int kind, LongConsumer action) {
    for (ByteReader input = new ByteReader(cutEdges.readBytes()); input.hasRemaining(); ) {
      long source = input.getVarLong();
      long target = input.getVarLong();
      long reference = (source & CellRouter.KIND_MASK) == kind ? source : target;
      action.accept(reference >>> CellRouter.KIND_BITS);
      for (int column = 2; column < columnCount; column++) {
        var _ = input.getVarLong();
      }
    }
  }

  /** Returns edges whose ends are references, with a ghost's position in place of its handle. */
  private Edges decodeEdges(long[] ghostHandles) {
    Long2IntOpenHashMap ghostPositions = new Long2IntOpenHashMap(ghostHandles.length);
    for (int position = 0; position < ghostHandles.length; position++) {
      ghostPositions.put(ghostHandles[position], position);
    }
    Edges edges = new Edges(edgeCount, columnCount);
    int edge = 0;
    for (SpillBuffer buffer : List.of(uncutEdges, cutEdges)) {
      for (ByteReader input = new ByteReader(buffer.takeBytes()); input.hasRemaining(); edge++) {
        edges.sources[edge] = narrowReference(input.getVarLong(), ghostPositions);
        edges.targets[edge] = narrowReference(input.getVarLong(), ghostPositions);
        edges.weights[edge] = input.getVarLong();
        edges.edgeIds[edge] = input.getVarLong();
        if (edges.arcCodes != null) {
          edges.arcCodes[edge] = input.getVarLong();
        }
      }
    }
    return edges;
  }

  private static int narrowReference(long reference, Long2IntOpenHashMap ghostPositions) {
    if ((reference & CellRouter.KIND_MASK) != CellRouter.GHOST) {
      return Math.toIntExact(reference);
    }
    long position = ghostPositions.get(reference >>> CellRouter.KIND_BITS);
    return Math.toIntExact(position << CellRouter.KIND_BITS | CellRouter.GHOST);
  }

  /** Returns the owned hubs, then the other hubs that {@code edges} touch. */
  private int[] listHubs(Edges edges, int hubCount) {
    BitSet mirrors = new BitSet(hubCount);
    for (int[] references : List.of(edges.sources, edges.targets)) {
      for (int reference : references) {
        if ((reference & CellRouter.KIND_MASK) == CellRouter.HUB) {
          mirrors.set(reference >>> CellRouter.KIND_BITS);
        }
      }
    }
    IntArrayList hubIndexes = new IntArrayList();
    for (int hub = cellIndex; hub < hubCount; hub += cellCount) {
      hubIndexes.add(hub);
      mirrors.clear(hub);
    }
    mirrors.stream().forEach(hubIndexes::add);
    return hubIndexes.toIntArray();
  }

  /** Replaces references by local indexes, but those of owned vertices by provisional ones. */
  private static void resolveReferences(
      int[] references, int[] localIndexOfHub, CellLayout layout) {
    for (int edge = 0; edge < references.length; edge++) {
      int value = references[edge] >>> CellRouter.KIND_BITS;
      references[edge] =
          switch (references[edge] & CellRouter.KIND_MASK) {
            case CellRouter.OWNED -> value;
            case CellRouter.HUB -> localIndexOfHub[value];
            default -> layout.getFirstGhost() + value;
          };
    }
  }
}
