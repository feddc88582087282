package io.deltaspan.engine.deltastepping;

import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.snapshot.Cell;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.runtime.Exchange;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The outgoing arcs of one cell in compressed sparse rows, each row in ascending weight order.
 * Immutable, so shared by all sources and waves.
 *
 * <p>A search keeps one distance per <em>slot</em>. The first slots are the local indexes of the
 * {@link CellLayout}. A row of more than {@link #CHUNK_LENGTH} arcs is cut into chunks, and each
 * chunk after the first has one more slot, which holds the smallest distance that the chunk can
 * produce. A chunk therefore waits in the buckets like a vertex: the heavy arcs of a hub are not
 * scanned until the search reaches their distance, by which time the hub's distance is final.
 */
public final class SearchGraph {
  static final int CHUNK_LENGTH = 64;

  private static final PartSource.Decoder<SearchGraph> DIRECTED = createDecoder(true);
  private static final PartSource.Decoder<SearchGraph> UNDIRECTED = createDecoder(false);

  final CellLayout layout;

  /** The index of each local vertex's first arc, then the arc count. Ghost rows are omitted. */
  final int[] rowStarts;

  /** Whether a weight needs more than 31 bits. */
  final boolean wide;

  /** Per arc: target and weight or, if {@link #wide}, target, low and high half of the weight. */
  final int[] arcs;

  /** The vertex and the first arc of each chunk slot; both ascending. */
  final int[] chunkVertices;

  final int[] chunkStarts;

  private SearchGraph(CellLayout layout, int[] rowStarts, boolean wide) {
    this.layout = layout;
    this.rowStarts = rowStarts;
    this.wide = wide;
    arcs = new int[Math.multiplyExact(getArcCount(), wide ? 3 : 2)];
    IntArrayList vertices = new IntArrayList();
    IntArrayList starts = new IntArrayList();
    for (int vertex = 0; vertex < rowStarts.length - 1; vertex++) {
      int end = rowStarts[vertex + 1];
      for (int start = rowStarts[vertex] + CHUNK_LENGTH; start < end; start += CHUNK_LENGTH) {
        vertices.add(vertex);
        starts.add(start);
      }
    }
    chunkVertices = vertices.toIntArray();
    chunkStarts = starts.toIntArray();
  }

  /** Returns the search graph of a snapshot's cell, from the node's cache when it is there. */
  public static SearchGraph load(AssignedSnapshot snapshot, int cellIndex) {
    return load(snapshot.parts(), snapshot.layout(), cellIndex);
  }

  static SearchGraph load(PartSource snapshotParts, SnapshotLayout layout, int cellIndex) {
    return snapshotParts.getDecoded(cellIndex, layout.directed() ? DIRECTED : UNDIRECTED);
  }

  /** Returns the search graphs of this worker's cells, in ascending cell order. */
  static List<SearchGraph> loadOwned(Exchange exchange, AssignedSnapshot snapshot) {
    List<SearchGraph> graphs = new ArrayList<>();
    for (int cellIndex : snapshot.getCellsOfRank(exchange.getRank())) {
      exchange.checkAborted();
      graphs.add(load(snapshot, cellIndex));
    }
    return graphs;
  }

  /**
   * Builds the rows from edge columns over the local indexes of {@code layout}, in any order.
   * Self-loops and arcs that leave a ghost are dropped.
   *
   * @param directed if false, each edge also yields the arc from its target to its source
   */
  public static SearchGraph build(
      CellLayout layout, boolean directed, int[] sources, int[] targets, long[] weights) {
    int firstGhost = layout.getFirstGhost();
    int[] cursors = new int[layout.getLocalCount() + 1];
    long weightBits = 0;
    for (int edge = 0; edge < sources.length; edge++) {
      if (sources[edge] != targets[edge]) {
        cursors[sources[edge] + 1]++;
        cursors[targets[edge] + 1] += directed ? 0 : 1;
        weightBits |= weights[edge];
      }
    }
    for (int vertex = 0; vertex < firstGhost; vertex++) {
      cursors[vertex + 1] += cursors[vertex];
    }
    SearchGraph graph =
        new SearchGraph(
            layout, Arrays.copyOf(cursors, firstGhost + 1), weightBits > Integer.MAX_VALUE);
    for (int edge : orderByWeight(directed, sources, weights)) {
      int source = sources[edge];
      int target = targets[edge];
      if (source != target && source < firstGhost) {
        graph.setArc(cursors[source]++, target, weights[edge]);
      }
      if (source != target && !directed && target < firstGhost) {
        graph.setArc(cursors[target]++, source, weights[edge]);
      }
    }
    return graph;
  }

  public CellLayout getLayout() {
    return layout;
  }

  public int getArcCount() {
    return rowStarts[rowStarts.length - 1];
  }

  public long getMemoryBytes() {
    return 4L * (rowStarts.length + layout.hubIndexes().length + 2L * chunkStarts.length)
        + 4L * arcs.length
        + 8L * layout.ghostAddresses().length;
  }

  /** Returns the bytes that a search of this cell allocates for each source. */
  public long getBytesPerSource() {
    return CellDistances.estimateBytes(getSlotCount());
  }

  int getSlotCount() {
    return layout.getLocalCount() + chunkStarts.length;
  }

  int getTarget(int arc) {
    return arcs[arc * (wide ? 3 : 2)];
  }

  long getWeight(int arc) {
    return wide
        ? Integer.toUnsignedLong(arcs[3 * arc + 1]) | (long) arcs[3 * arc + 2] << 32
        : arcs[2 * arc + 1];
  }

  private void setArc(int arc, int target, long weight) {
    int offset = arc * (wide ? 3 : 2);
    arcs[offset] = target;
    arcs[offset + 1] = (int) weight;
    if (wide) {
      arcs[offset + 2] = (int) (weight >>> 32);
    }
  }

  /** Returns an order of the edges in which the arcs of each row have ascending weights. */
  private static int[] orderByWeight(boolean directed, int[] sources, long[] weights) {
    int[] order = new int[weights.length];
    boolean sorted = true;
    boolean sortedByRow = directed;
    for (int edge = 1; edge < order.length; edge++) {
      order[edge] = edge;
      boolean ascending = weights[edge - 1] <= weights[edge];
      sorted &= ascending;
      sortedByRow &=
          sources[edge - 1] < sources[edge] || (sources[edge - 1] == sources[edge] && ascending);
    }
    if (!sorted && !sortedByRow) {
      LongArrays.radixSortIndirect(order, weights, false);
    }
    return order;
  }

  private static PartSource.Decoder<SearchGraph> createDecoder(boolean directed) {
    return new PartSource.Decoder<>(
        content -> {
          Cell cell = Cell.decodeArcs(content);
          return build(
              cell.layout(), directed, cell.edgeSources(), cell.edgeTargets(), cell.weights());
        },
        SearchGraph::getMemoryBytes);
  }
}
