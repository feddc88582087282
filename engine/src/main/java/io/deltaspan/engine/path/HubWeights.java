package io.deltaspan.engine.path;

import static io.deltaspan.engine.path.IncomingEdges.BLOCK_LENGTH;

import io.deltaspan.engine.graph.EdgesByWeight;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.format.snapshot.SnapshotReader;
import java.util.Arrays;

/**
 * Lower bounds on the weights of a cell's arcs into each of its hubs. They take 20 bytes per hub,
 * and exclude most cells from the search at a hub, whose arcs are spread over all of them.
 *
 * @param hubIndexes as in {@link CellLayout}; the bounds have the same order
 * @param ownedTailWeights of the arcs from owned vertices, or {@code UNREACHABLE} without one
 * @param mirrorTailWeights of the arcs from other cells' hubs
 */
record HubWeights(
    int firstHub,
    int ownedCount,
    int[] hubIndexes,
    long[] ownedTailWeights,
    long[] mirrorTailWeights) {
  private record CacheKey(boolean directed) implements PartSource.DerivedKey<HubWeights> {}

  static HubWeights load(PartSource cells, int cellIndex, boolean directed) {
    SnapshotReader snapshot = SnapshotReader.open(cells);
    return snapshot.loadView(
        cellIndex,
        new CacheKey(directed),
        () -> scanRows(EdgesByWeight.read(snapshot, cellIndex), directed),
        weights -> 20L * weights.hubIndexes.length);
  }

  private static HubWeights scanRows(EdgesByWeight cell, boolean directed) {
    CellLayout layout = cell.getLayout();
    long[] bounds = new long[layout.hubIndexes().length];
    Arrays.fill(bounds, WeightFormat.UNREACHABLE);
    HubWeights weights =
        new HubWeights(
            layout.firstHub(), layout.ownedCount(), layout.hubIndexes(), bounds, bounds.clone());
    int[] sources = new int[BLOCK_LENGTH];
    int[] targets = new int[BLOCK_LENGTH];
    for (int start = 0; start < cell.getEdgeCount() && bounds.length > 0; start += BLOCK_LENGTH) {
      int length = Math.min(BLOCK_LENGTH, cell.getEdgeCount() - start);
      cell.unpackEnds(start, length, sources, targets);
      weights.addArcs(cell, start, length, sources, targets);
      if (IncomingEdges.hasReverseArcs(cell, directed)) {
        weights.addArcs(cell, start, length, targets, sources);
      }
    }
    return weights;
  }

  /** A row's smaller weight bounds both of its arcs. */
  private void addArcs(EdgesByWeight cell, int start, int length, int[] tails, int[] heads) {
    for (int index = 0; index < length; index++) {
      int position = heads[index] - firstHub;
      if (position >= 0 && position < hubIndexes.length) {
        long[] bounds = tails[index] < ownedCount ? ownedTailWeights : mirrorTailWeights;
        bounds[position] = Math.min(bounds[position], cell.getWeight(start + index));
      }
    }
  }

  /** Returns the position of a hub in {@link #hubIndexes}, or a negative number. */
  int findPosition(int hubIndex, boolean isOwned) {
    int ownedHubCount = ownedCount - firstHub;
    return isOwned
        ? Arrays.binarySearch(hubIndexes, 0, ownedHubCount, hubIndex)
        : Arrays.binarySearch(hubIndexes, ownedHubCount, hubIndexes.length, hubIndex);
  }
}
