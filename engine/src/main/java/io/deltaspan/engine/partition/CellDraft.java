package io.deltaspan.engine.partition;

import io.deltaspan.common.ByteReader;
import io.deltaspan.graph.Cell;
import io.deltaspan.graph.CellLayout;
import io.deltaspan.graph.EdgeBatch;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** Collects the vertices and edges that {@link CellRouter} sends to a cell, and builds the cell. */
final class CellDraft {
  private final int cellIndex;
  private final int cellCount;
  private final LongArrayList vertexIds = new LongArrayList();
  private final List<byte[]> uncutBlocks = new ArrayList<>();
  private final List<byte[]> cutBlocks = new ArrayList<>();

  /** Maps a ghost's provisional handle to its position among the ghosts. */
  private final Long2IntOpenHashMap ghostPositions = new Long2IntOpenHashMap();

  /** Maps a provisional index to the local index. Interior vertices get theirs last. */
  private int[] localIndexes = new int[0];

  private long[] ghostAddresses = new long[0];
  private long[] ghostIds = new long[0];
  private int boundaryCount;
  private int cutEdgeCount;

  CellDraft(int cellIndex, int cellCount) {
    this.cellIndex = cellIndex;
    this.cellCount = cellCount;
  }

  /** Returns the provisional index of the added vertex. */
  int addVertex(long vertexId) {
    vertexIds.add(vertexId);
    return vertexIds.size() - 1;
  }

  void addEdges(byte[] block, boolean cut) {
    (cut ? cutBlocks : uncutBlocks).add(block);
  }

  long getVertexId(int provisionalIndex) {
    return vertexIds.getLong(provisionalIndex);
  }

  int getLocalIndex(int provisionalIndex) {
    return localIndexes[provisionalIndex];
  }

  int getGhostCount() {
    return ghostPositions.size();
  }

  int getCutEdgeCount() {
    return cutEdgeCount;
  }

  /**
   * Gives the boundary vertices their local indexes, in provisional order, and returns the ghosts'
   * provisional handles by cell and index, which is therefore the order of their final addresses.
   */
  long[] numberBoundary() {
    vertexIds.trim();
    BitSet boundary = new BitSet();
    EdgeBatch edges = decodeBlocks(cutBlocks);
    cutEdgeCount = edges.getEdgeCount();
    for (long[] references : List.of(edges.sources(), edges.targets())) {
      for (long reference : references) {
        if ((reference & CellRouter.KIND_MASK) == CellRouter.GHOST) {
          ghostPositions.put(reference >>> CellRouter.KIND_BITS, 0);
        } else {
          boundary.set((int) (reference >>> CellRouter.KIND_BITS));
        }
      }
    }
    localIndexes = new int[vertexIds.size()];
    Arrays.fill(localIndexes, InteriorOrder.UNNUMBERED);
    boundary.stream().forEach(vertex -> localIndexes[vertex] = boundaryCount++);
    HandleCodec codec = HandleCodec.forOwnerCount(cellCount);
    long[] ghosts = ghostPositions.keySet().toLongArray();
    long[] cells = Arrays.stream(ghosts).map(codec::getOwner).toArray();
    ghosts = RadixSort.permute(ghosts, RadixSort.sortRows(cells, ghosts));
    for (int position = 0; position < ghosts.length; position++) {
      ghostPositions.put(ghosts[position], position);
    }
    return ghosts;
  }

  /** Sets the properties of the ghosts that {@link #numberBoundary} returned, in that order. */
  void setGhosts(long[] addresses, long[] ids) {
    ghostAddresses = addresses;
    ghostIds = ids;
  }

  /** Builds the cell and releases the draft's edges. */
  Cell buildCell(HubTable hubs) {
    uncutBlocks.addAll(cutBlocks);
    cutBlocks.clear();
    EdgeBatch edges = decodeBlocks(uncutBlocks);
    uncutBlocks.clear();
    int firstHub = vertexIds.size();
    int[] hubIndexes = listHubs(edges, hubs.getHubCount());
    int ownedHubCount = Math.max(0, Math.ceilDiv(hubs.getHubCount() - cellIndex, cellCount));
    CellLayout layout =
        new CellLayout(
            cellIndex,
            boundaryCount,
            firstHub,
            firstHub + ownedHubCount,
            hubIndexes,
            ghostAddresses);
    long[] ids = new long[layout.getLocalCount()];
    int[] localIndexOfHub = new int[hubs.getHubCount()];
    for (int position = 0; position < hubIndexes.length; position++) {
      localIndexOfHub[hubIndexes[position]] = firstHub + position;
      ids[firstHub + position] = hubs.getVertexId(hubIndexes[position]);
    }
    System.arraycopy(ghostIds, 0, ids, layout.getFirstGhost(), ghostIds.length);

    int[] order = RadixSort.sortRows(edges.weights(), edges.edgeIds());
    int[] sources =
        RadixSort.permute(resolveReferences(edges.sources(), localIndexOfHub, layout), order);
    int[] targets =
        RadixSort.permute(resolveReferences(edges.targets(), localIndexOfHub, layout), order);
    InteriorOrder.numberInterior(sources, targets, localIndexes, boundaryCount);
    for (int[] ends : List.of(sources, targets)) {
      for (int edge = 0; edge < ends.length; edge++) {
        ends[edge] = ends[edge] < firstHub ? localIndexes[ends[edge]] : ends[edge];
      }
    }
    for (int vertex = 0; vertex < firstHub; vertex++) {
      ids[localIndexes[vertex]] = vertexIds.getLong(vertex);
    }
    return new Cell(
        layout,
        ids,
        sources,
        targets,
        RadixSort.permute(edges.weights(), order),
        RadixSort.permute(edges.edgeIds(), order));
  }

  /** Returns the owned hubs, then the other hubs that {@code edges} touch. */
  private int[] listHubs(EdgeBatch edges, int hubCount) {
    BitSet mirrors = new BitSet(hubCount);
    for (long[] references : List.of(edges.sources(), edges.targets())) {
      for (long reference : references) {
        if ((reference & CellRouter.KIND_MASK) == CellRouter.HUB) {
          mirrors.set((int) (reference >>> CellRouter.KIND_BITS));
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

  /** Returns the local indexes of hubs and ghosts, and the provisional ones of owned vertices. */
  private int[] resolveReferences(long[] references, int[] localIndexOfHub, CellLayout layout) {
    int[] indexes = new int[references.length];
    for (int edge = 0; edge < references.length; edge++) {
      long value = references[edge] >>> CellRouter.KIND_BITS;
      indexes[edge] =
          switch ((int) references[edge] & CellRouter.KIND_MASK) {
            case CellRouter.OWNED -> (int) value;
            case CellRouter.HUB -> localIndexOfHub[(int) value];
            default -> layout.getFirstGhost() + ghostPositions.get(value);
          };
    }
    return indexes;
  }

  private static EdgeBatch decodeBlocks(List<byte[]> blocks) {
    int valueCount = 0;
    for (byte[] block : blocks) {
      for (byte group : block) {
        // The last byte of a variable-length integer is the only non-negative one.
        valueCount += ~group >>> 31;
      }
    }
    int count = valueCount / 4;
    EdgeBatch edges =
        new EdgeBatch(new long[count], new long[count], new long[count], new long[count]);
    int edge = 0;
    for (byte[] block : blocks) {
      for (ByteReader input = new ByteReader(block); input.hasRemaining(); edge++) {
        edges.sources()[edge] = input.getVarLong();
        edges.targets()[edge] = input.getVarLong();
        edges.weights()[edge] = input.getVarLong();
        edges.edgeIds()[edge] = input.getVarLong();
      }
    }
    return edges;
  }
}
