package io.deltaspan.engine.mst;

import io.deltaspan.common.RadixSort;
import io.deltaspan.engine.graph.EdgesByWeight;
import io.deltaspan.format.ExactSum;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.format.snapshot.CellRows;
import io.deltaspan.format.snapshot.CellTopology;
import io.deltaspan.format.snapshot.SnapshotReader;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Borůvka's rounds within one cell at a time, which leave few edges to sort by weight.
 *
 * <p>A component without a hub is <em>free</em>: the cell has all its edges, so its lightest one is
 * a forest edge. That edge is contracted unless it leads to a ghost. Each round numbers the free
 * components from 0, and then the hubs and ghosts in their order.
 */
final class CellReducer {
  private static final PartSource.DerivedKey<ReducedCell> KEY = new PartSource.DerivedKey<>() {};

  /** The rounds end once one contracts less than this share of the edges. */
  private static final double MIN_CONTRACTED_SHARE = 1.0 / 256;

  /** With so many edges per free component, most of them are parallel. */
  private static final int MIN_COMBINED_EDGES_PER_COMPONENT = 40;

  /** So many hubs and ghosts never make the rounds slow. */
  private static final int NEGLIGIBLE_FIXED_COUNT = 1024;

  private static final int PAIR_SLOT_BITS = 14;

  private final SnapshotReader reader;
  private final WeightFormat weightFormat;
  private final UnsortedEdges edges = new UnsortedEdges();

  private final LabelCache lightestOfPair = new LabelCache(PAIR_SLOT_BITS);

  /** By row of {@link #edges}. */
  private int[] positions = new int[0];

  /** By component: its parent, its number in the next round, and one of its vertices. */
  private int[] parents = new int[0];

  private int[] numbers = new int[0];
  private int[] vertices = new int[0];

  private int freeCount;

  CellReducer(SnapshotReader reader, WeightFormat weightFormat) {
    this.reader = reader;
    this.weightFormat = weightFormat;
  }

  /** Returns a reduced cell, from the node's cache when it is there. */
  ReducedCell loadCell(int cellIndex) {
    return reader.loadView(
        cellIndex,
        KEY,
        () ->
            hasMostlyFreeVertices(reader.readLayout(cellIndex))
                ? reduceCell(StoredCell.read(reader, cellIndex))
                : sortCell(reader.readRows(cellIndex)),
        ReducedCell::getMemoryBytes);
  }

  /** Otherwise the rounds would leave most edges, between hubs and ghosts. */
  static boolean hasMostlyFreeVertices(CellLayout layout) {
    int fixedCount = layout.getLocalCount() - layout.firstHub();
    return fixedCount <= Math.max(NEGLIGIBLE_FIXED_COUNT, layout.firstHub() / 2);
  }

  private static ReducedCell sortCell(CellRows rows) {
    CellTopology topology = rows.topology();
    int[] order = rows.weights().sortOpenRows();
    return new ReducedCell(
        EdgesByWeight.packEdges(
            topology.layout(),
            topology.sources(),
            topology.targets(),
            rows.weights().weights(),
            topology.edgeIds(),
            order),
        order,
        new BitSet(),
        BigInteger.ZERO);
  }

  private ReducedCell reduceCell(StoredCell cell) {
    CellLayout layout = cell.getLayout();
    edges.unpackCell(cell);
    if (positions.length < edges.count) {
      positions = new int[edges.sources.length];
    }
    if (parents.length < layout.getLocalCount()) {
      parents = new int[layout.getLocalCount() + layout.getLocalCount() / 8];
      numbers = new int[parents.length];
      vertices = new int[parents.length];
    }
    fillAscending(positions, 0, edges.count);
    fillAscending(vertices, 0, layout.getLocalCount());
    long[] forest = new long[edges.count / Long.SIZE + 1];
    ExactSum forestWeight = new ExactSum(weightFormat);
    int fixedCount = layout.getLocalCount() - layout.firstHub();
    freeCount = layout.firstHub();
    for (int oldCount = Integer.MAX_VALUE;
        oldCount - freeCount > MIN_CONTRACTED_SHARE * edges.count; ) {
      oldCount = freeCount;
      edges.findLightestEdges(freeCount);
      linkComponents(freeCount + layout.hubIndexes().length);
      markLinks(forest, forestWeight);
      fillAscending(parents, freeCount, freeCount + fixedCount);
      while (jumpPointers()) {}
      renumberComponents(fixedCount);
      relabelEdges();
      if (edges.count > MIN_COMBINED_EDGES_PER_COMPONENT * (long) freeCount) {
        dropParallelEdges(freeCount + layout.hubIndexes().length);
      }
    }
    return sortEdges(cell, BitSet.valueOf(forest), forestWeight);
  }

  private static void fillAscending(int[] values, int start, int end) {
    for (int index = start; index < end; index++) {
      values[index] = index;
    }
  }

  /** Sets each free component's parent. Of two that select one edge, the first stays a root. */
  private void linkComponents(int firstGhost) {
    for (int component = 0; component < freeCount; component++) {
      int row = edges.getLightestRow(component);
      int other = row < 0 ? component : edges.sources[row] ^ edges.targets[row] ^ component;
      numbers[component] = other < firstGhost ? other : component;
    }
    for (int component = 0; component < freeCount; component++) {
      int other = numbers[component];
      int difference = numbers[DisjointSets.clampElement(other, freeCount - 1)] ^ component;
      int rootMask = ((difference - 1) & (component - other) & (other - freeCount)) >> 31;
      parents[component] = other ^ ((other ^ component) & rootMask);
    }
  }

  private void markLinks(long[] forest, ExactSum forestWeight) {
    int linkCount = 0;
    for (int component = 0; component < freeCount; component++) {
      numbers[linkCount] = component;
      linkCount += -(parents[component] ^ component) >>> 31;
    }
    for (int link = 0; link < linkCount; link++) {
      int position = positions[edges.getLightestRow(numbers[link])];
      forest[position >> 6] |= 1L << position;
      forestWeight.add(edges.getLightestWeight(numbers[link]));
    }
  }

  /** Moves each parent two steps towards its root, and returns whether one may be no root yet. */
  private boolean jumpPointers() {
    int changedBits = 0;
    for (int component = 0; component < freeCount; component++) {
      int grandparent = parents[parents[component]];
      int ancestor = parents[grandparent];
      changedBits |= ancestor ^ grandparent;
      parents[component] = ancestor;
    }
    return changedBits != 0;
  }

  /** Replaces each parent, which must be a root, by its new number. */
  private void renumberComponents(int fixedCount) {
    int componentCount = freeCount + fixedCount;
    int rootCount = 0;
    for (int component = 0; component < componentCount; component++) {
      numbers[component] = rootCount;
      vertices[rootCount] = vertices[component];
      rootCount += ((parents[component] ^ component) - 1) >>> 31;
    }
    for (int component = 0; component < componentCount; component++) {
      parents[component] = numbers[parents[component]];
    }
    freeCount = rootCount - fixedCount;
  }

  /** Replaces the ends by their {@link #parents}, and drops the loops. */
  private void relabelEdges() {
    int keptCount = 0;
    for (int start = 0; start < edges.count; start += EdgeBlock.MAX_LENGTH) {
      keptCount =
          relabelRows(start, Math.min(edges.count, start + EdgeBlock.MAX_LENGTH), keptCount);
    }
    edges.count = keptCount;
  }

  /** Moves the rows that are no loops to {@code destination}, and returns their new end. */
  private int relabelRows(int start, int end, int destination) {
    int[] sources = edges.sources;
    int[] targets = edges.targets;
    long[] weights = edges.weights;
    int keptCount = destination;
    for (int row = start; row < end; row++) {
      int source = parents[sources[row]];
      int target = parents[targets[row]];
      sources[keptCount] = source;
      targets[keptCount] = target;
      weights[keptCount] = weights[row];
      positions[keptCount] = positions[row];
      keptCount += -(source ^ target) >>> 31;
    }
    return keptCount;
  }

  /**
   * Drops most edges that follow a parallel one which is no heavier. Cut edges stay, since the
   * {@link CutEdgeJoin} needs both copies.
   */
  private void dropParallelEdges(int firstGhost) {
    int[] sources = edges.sources;
    int[] targets = edges.targets;
    long[] weights = edges.weights;
    lightestOfPair.clear();
    int keptCount = 0;
    for (int row = 0; row < edges.count; row++) {
      int source = sources[row];
      int target = targets[row];
      int lower = DisjointSets.clampElement(source, target);
      int higher = source + target - lower;
      long weight = weights[row];
      sources[keptCount] = source;
      targets[keptCount] = target;
      weights[keptCount] = weight;
      positions[keptCount] = positions[row];
      long pair = (long) lower << 32 | higher;
      int rival = lightestOfPair.putIfAbsent(pair, keptCount);
      int keptMask =
          (int) ((weight - weights[rival]) >> 63)
              | ((keptCount - 1 - rival) | (firstGhost - 1 - higher)) >> 31;
      lightestOfPair.replaceValue(pair, rival ^ ((rival ^ keptCount) & keptMask));
      keptCount -= keptMask;
    }
    edges.count = keptCount;
  }

  private ReducedCell sortEdges(StoredCell cell, BitSet forest, ExactSum forestWeight) {
    long[] edgeIds = new long[edges.count];
    for (int row = 0; row < edges.count; row++) {
      edges.sources[row] = vertices[edges.sources[row]];
      edges.targets[row] = vertices[edges.targets[row]];
      edgeIds[row] = cell.getEdgeId(positions[row]);
    }
    int[] order = RadixSort.sortRows(Arrays.copyOf(edges.weights, edges.count));
    return new ReducedCell(
        EdgesByWeight.packEdges(
            cell.getLayout(), edges.sources, edges.targets, edges.weights, edgeIds, order),
        RadixSort.permute(positions, order),
        forest,
        forestWeight.toInteger());
  }
}
