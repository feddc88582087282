package io.deltaspan.engine.path;

import io.deltaspan.format.EdgeBatch;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.format.snapshot.CellTopology;
import io.deltaspan.format.snapshot.CellWeights;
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
public record HubWeights(
    int firstHub,
    int ownedCount,
    int[] hubIndexes,
    long[] ownedTailWeights,
    long[] mirrorTailWeights) {
  private record CacheKey(boolean directed) implements PartSource.DerivedKey<HubWeights> {}

  public static HubWeights load(PartSource cells, int cellIndex, boolean directed) {
    SnapshotReader snapshot = SnapshotReader.open(cells);
    return snapshot.loadView(
        cellIndex,
        new CacheKey(directed),
        () -> scanRows(snapshot, cellIndex, directed),
        weights -> 20L * weights.hubIndexes.length);
  }

  private static HubWeights scanRows(SnapshotReader snapshot, int cellIndex, boolean directed) {
    CellTopology.View topology = snapshot.openTopology(cellIndex);
    CellLayout layout = topology.layout();
    long[] bounds = new long[layout.hubIndexes().length];
    Arrays.fill(bounds, WeightFormat.UNREACHABLE);
    HubWeights result =
        new HubWeights(
            layout.firstHub(), layout.ownedCount(), layout.hubIndexes(), bounds, bounds.clone());
    if (bounds.length > 0) {
      CellWeights.View weights = snapshot.openWeights(cellIndex, topology.digest(), directed);
      topology.scanEndsBackward(
          (firstRow, length, sources, targets) -> {
            result.addArcs(weights, 2 * firstRow, length, sources, targets);
            result.addArcs(weights, 2 * firstRow + 1, length, targets, sources);
          });
    }
    return result;
  }

  /** Adds every second arc from {@code firstArc}. */
  private void addArcs(
      CellWeights.View weights, int firstArc, int length, long[] tails, long[] heads) {
    for (int index = 0; index < length; index++) {
      int position = (int) heads[index] - firstHub;
      if (position >= 0 && position < hubIndexes.length) {
        long weight = weights.getArcWeight(firstArc + 2 * index);
        long[] bounds = tails[index] < ownedCount ? ownedTailWeights : mirrorTailWeights;
        if (weight != EdgeBatch.NO_ARC) {
          bounds[position] = Math.min(bounds[position], weight);
        }
      }
    }
  }

  /** Returns the position of a hub in {@link #hubIndexes}, or a negative number. */
  public int findPosition(int hubIndex, boolean isOwned) {
    int ownedHubCount = ownedCount - firstHub;
    return isOwned
        ? Arrays.binarySearch(hubIndexes, 0, ownedHubCount, hubIndex)
        : Arrays.binarySearch(hubIndexes, ownedHubCount, hubIndexes.length, hubIndex);
  }
}
