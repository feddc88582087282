package io.deltaspan.engine.graph;

import io.deltaspan.common.RadixSort;
import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.format.snapshot.SnapshotReader;
import io.deltaspan.runtime.Exchange;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import jdk.incubator.vector.LongVector;

/**
 * The outgoing arcs of one cell in compressed sparse rows, each row by ascending weight key.
 * Immutable, so shared by all sources and batches.
 *
 * <p>A search keeps one distance per <em>slot</em>. The first slots are the local indexes of the
 * {@link CellLayout}. A row of more than {@link #CHUNK_LENGTH} arcs is cut into chunks, and each
 * chunk after the first has one more slot, which holds the smallest distance that the chunk can
 * produce. A chunk therefore waits in the buckets like a vertex: the heavy arcs of a hub are not
 * scanned until the search reaches their distance, by which time the hub's distance is final.
 */
public final class SearchGraph {
  public static final int CHUNK_LENGTH = 64;

  /** The arcs that a vector load may read past the last one. */
  private static final int PADDING_ARC_COUNT = LongVector.SPECIES_PREFERRED.length();

  /** If sorting each row takes more, a radix sort of all edges is faster with AVX2. */
  private static final int MAX_COMPARISONS_PER_ARC = 6;

  private record CacheKey(boolean directed, Direction direction, DistanceLayout arithmetic)
      implements PartSource.DerivedKey<SearchGraph> {}

  public final CellLayout layout;

  /** The index of each local vertex's first arc, then the arc count. Ghost rows are omitted. */
  public final int[] rowStarts;

  /** The words of a weight in its {@link DistanceLayout}. */
  public final int wordCount;

  /** The largest key of a weight. */
  public final long maxKey;

  /**
   * The words of each arc's weight, then padding for vector loads. If the graph {@link #isPacked},
   * one word has the weight in its high half and the target in its low half.
   */
  public final long[] weights;

  /** The target of each arc, then padding; empty if the graph {@link #isPacked}. */
  public final int[] targets;

  /** The vertex and the first arc of each chunk slot; both ascending. */
  public final int[] chunkVertices;

  public final int[] chunkStarts;

  /** The caller sets every arc with {@link #setArc} before it shares the graph. */
  public SearchGraph(CellLayout layout, int[] rowStarts, int wordCount, long maxKey) {
    this.layout = layout;
    this.rowStarts = rowStarts;
    this.wordCount = wordCount;
    this.maxKey = maxKey;
    int paddedCount = getArcCount() + PADDING_ARC_COUNT;
    weights = new long[Math.multiplyExact(paddedCount, wordCount)];
    targets = new int[wordCount == 1 && maxKey <= Integer.MAX_VALUE ? 0 : paddedCount];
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

  private SearchGraph(SearchGraph graph, CellLayout layout) {
    this.layout = layout;
    rowStarts = graph.rowStarts;
    wordCount = graph.wordCount;
    maxKey = graph.maxKey;
    weights = graph.weights;
    targets = graph.targets;
    chunkVertices = graph.chunkVertices;
    chunkStarts = graph.chunkStarts;
  }

  /** Returns the same arcs as cell {@code cellIndex}, with other addresses for the ghosts. */
  public SearchGraph replaceGhosts(int cellIndex, long[] ghostAddresses) {
    return new SearchGraph(
        this,
        new CellLayout(
            cellIndex,
            layout.boundaryCount(),
            layout.firstHub(),
            layout.ownedCount(),
            layout.hubIndexes(),
            ghostAddresses));
  }

  /** Returns the search graph of a snapshot's cell, from the node's cache when it is there. */
  public static SearchGraph load(AssignedSnapshot snapshot, int cellIndex) {
    return load(snapshot.parts(), snapshot.layout(), cellIndex, Direction.FORWARD);
  }

  public static SearchGraph load(
      PartSource snapshotParts, SnapshotLayout layout, int cellIndex, Direction direction) {
    SnapshotReader snapshot = SnapshotReader.open(snapshotParts);
    DistanceLayout arithmetic = layout.weightFormat().toDistanceLayout();
    return snapshot.loadView(
        cellIndex,
        new CacheKey(layout.directed(), direction, arithmetic),
        () -> read(snapshot, layout, cellIndex, direction),
        SearchGraph::getMemoryBytes);
  }

  private static SearchGraph read(
      SnapshotReader snapshot, SnapshotLayout layout, int cellIndex, Direction direction) {
    DistanceLayout arithmetic = layout.weightFormat().toDistanceLayout();
    CellArcs cell = CellArcs.read(snapshot, cellIndex, direction);
    return build(
        cell.layout(),
        layout.directed(),
        cell.sources(),
        cell.targets(),
        arithmetic.convertWeights(cell.weights()),
        arithmetic.getWordCount());
  }

  /** Like {@link #load}, past the cache. */
  public static SearchGraph read(AssignedSnapshot snapshot, int cellIndex, Direction direction) {
    return read(snapshot.openReader(), snapshot.layout(), cellIndex, direction);
  }

  /** Like {@link #loadOwned}, past the cache, for a caller that converts the graphs. */
  public static List<SearchGraph> readOwned(
      Exchange exchange, AssignedSnapshot snapshot, Direction direction) {
    List<SearchGraph> graphs = new ArrayList<>();
    for (int cellIndex : snapshot.getCellsOfRank(exchange.getRank())) {
      exchange.checkAborted();
      graphs.add(read(snapshot, cellIndex, direction));
    }
    return graphs;
  }

  /** Returns the search graphs of this worker's cells, in ascending cell order. */
  public static List<SearchGraph> loadOwned(Exchange exchange, AssignedSnapshot snapshot) {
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
    return build(layout, directed, sources, targets, weights, 1);
  }

  /** Builds a graph whose {@code weights} are distances of {@code wordCount} words. */
  public static SearchGraph build(
      CellLayout layout,
      boolean directed,
      int[] sources,
      int[] targets,
      long[] weights,
      int wordCount) {
    long[] keys = weights;
    if (wordCount > 1) {
      keys = new long[sources.length];
      Arrays.setAll(keys, edge -> weights[edge * wordCount]);
    }
    int firstGhost = layout.getFirstGhost();
    int[] cursors = new int[layout.getLocalCount() + 1];
    long maxKey = 0;
    for (int edge = 0; edge < sources.length; edge++) {
      if (sources[edge] != targets[edge]) {
        cursors[sources[edge] + 1]++;
        cursors[targets[edge] + 1] += directed ? 0 : 1;
        maxKey = Math.max(maxKey, keys[edge]);
      }
    }
    for (int vertex = 0; vertex < firstGhost; vertex++) {
      cursors[vertex + 1] += cursors[vertex];
    }
    SearchGraph graph =
        new SearchGraph(layout, Arrays.copyOf(cursors, firstGhost + 1), wordCount, maxKey);
    boolean isSorted = hasSortedRows(directed, sources, keys);
    // Sorting each packed row avoids the cache misses of visiting the edges by weight.
    boolean sortsRows = !isSorted && graph.isPacked() && graph.hasShortRows();
    int[] order = isSorted || sortsRows ? null : RadixSort.sortRows(keys);
    for (int position = 0; position < sources.length; position++) {
      int edge = order == null ? position : order[position];
      int source = sources[edge];
      int target = targets[edge];
      if (source != target && source < firstGhost) {
        graph.setArc(cursors[source]++, target, weights, edge);
      }
      if (source != target && !directed && target < firstGhost) {
        graph.setArc(cursors[target]++, source, weights, edge);
      }
    }
    for (int vertex = 0; sortsRows && vertex < firstGhost; vertex++) {
      Arrays.sort(graph.weights, graph.rowStarts[vertex], graph.rowStarts[vertex + 1]);
    }
    return graph;
  }

  private boolean hasShortRows() {
    long comparisonCount = 0;
    for (int vertex = 0; vertex + 1 < rowStarts.length; vertex++) {
      long length = (long) rowStarts[vertex + 1] - rowStarts[vertex];
      comparisonCount += length * (Long.SIZE - Long.numberOfLeadingZeros(length));
    }
    return comparisonCount <= (long) MAX_COMPARISONS_PER_ARC * getArcCount();
  }

  public CellLayout getLayout() {
    return layout;
  }

  public int getArcCount() {
    return rowStarts[rowStarts.length - 1];
  }

  public long getMemoryBytes() {
    return 4L * (rowStarts.length + layout.hubIndexes().length + 2L * chunkStarts.length)
        + 4L * targets.length
        + 8L * (weights.length + layout.ghostAddresses().length);
  }

  /**
   * Returns the bytes that a single-source search of this cell allocates. It counts the distances
   * as the next power of two, which bounds their share of G1's regions.
   */
  public long getBytesPerSource() {
    return 192
        + Long.highestOneBit(Math.max(1, 16L * getSlotCount() * wordCount - 1))
        + 40L * Math.ceilDiv(getSlotCount(), Long.SIZE);
  }

  public int getSlotCount() {
    return layout.getLocalCount() + chunkStarts.length;
  }

  public boolean isPacked() {
    return targets.length == 0;
  }

  public int getTarget(int arc) {
    return isPacked() ? (int) weights[arc] : targets[arc];
  }

  /** Returns the key of the arc's weight, which with one word is the weight. */
  public long getWeight(int arc) {
    return isPacked() ? weights[arc] >>> Integer.SIZE : weights[arc * wordCount];
  }

  public void copyWeight(int arc, long[] words) {
    words[0] = getWeight(arc);
    for (int word = 1; word < wordCount; word++) {
      words[word] = weights[arc * wordCount + word];
    }
  }

  public void setArc(int arc, int target, long[] edgeWeights, int edge) {
    if (isPacked()) {
      weights[arc] = edgeWeights[edge] << Integer.SIZE | target;
      return;
    }
    targets[arc] = target;
    for (int word = 0; word < wordCount; word++) {
      weights[arc * wordCount + word] = edgeWeights[edge * wordCount + word];
    }
  }

  /** Returns whether the arcs of each row have ascending weights in the order of the edges. */
  private static boolean hasSortedRows(boolean directed, int[] sources, long[] weights) {
    boolean sorted = true;
    boolean sortedByRow = directed;
    for (int edge = 1; edge < weights.length && (sorted || sortedByRow); edge++) {
      boolean ascending = weights[edge - 1] <= weights[edge];
      sorted &= ascending;
      sortedByRow &=
          sources[edge - 1] < sources[edge] || (sources[edge - 1] == sources[edge] && ascending);
    }
    return sorted || sortedByRow;
  }
}
