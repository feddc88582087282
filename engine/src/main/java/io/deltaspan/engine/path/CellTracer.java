package io.deltaspan.engine.path;

import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.snapshot.Cell;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.format.snapshot.VertexAddress;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One cell's share of a {@link PathTracer}'s search. It returns the <em>candidates</em> of a
 * vertex: its incoming arcs in this cell that the search may use. Those are the descending tight
 * arc of lowest edge id or, without one, all level tight arcs; and the arcs from other cells'
 * vertices, whose distances the cell does not know, unless their edge id loses to that descending
 * arc. The caller's {@code minHubKey}, a lower bound on the keys of all hubs, excludes the arcs
 * from mirrors that are too heavy to be tight.
 */
public final class CellTracer {
  /** Bounds the vertices that one call returns without being asked for them. */
  private static final int MAX_PREFETCH_COUNT = 4096;

  private static final int MAX_NEIGHBOR_COUNT = 32;
  private static final PartSource.Decoder<int[]> NEIGHBOR_CELLS =
      new PartSource.Decoder<>(
          content ->
              Arrays.stream(Cell.decodeLayout(content).ghostAddresses())
                  .mapToInt(VertexAddress::getCellIndex)
                  .distinct()
                  .toArray(),
          neighbors -> 4L * neighbors.length);

  /** One source's stored distances in one cell. */
  public interface Distances {
    /** Returns the smallest distance, rounded, without decoding the cell. */
    long getMinimum();

    /** Returns the unrounded distances of the owned vertices; repeated calls are cheap. */
    long[] readDistances();
  }

  private final SnapshotLayout snapshot;
  private final DistanceLayout arithmetic;
  private final IncomingEdges edges;
  private final CellLayout layout;
  private final Distances distances;
  private final long minKey;
  private final long minHubKey;
  private final List<PathArc> arcs = new ArrayList<>();

  private CellTracer(
      SnapshotLayout snapshot, IncomingEdges edges, Distances distances, long minHubKey) {
    this.minHubKey = minHubKey;
    this.snapshot = snapshot;
    this.edges = edges;
    this.distances = distances;
    layout = edges.cell().layout();
    arithmetic = snapshot.weightFormat().toDistanceLayout();
    minKey = arithmetic.toMinKey(distances.getMinimum());
  }

  /**
   * Guesses the cell before this one on a route: the neighbor with the smallest minimum distance,
   * if that is below the cell's own. Returns {@code cellIndex} if there is none, or the graph has
   * no locality.
   */
  public static int predictPreviousCell(
      PartSource cells, int cellIndex, IntToLongFunction minimumOfCell) {
    int[] neighbors = cells.getDecoded(cellIndex, NEIGHBOR_CELLS);
    int best = cellIndex;
    for (int index = 0;
        neighbors.length <= MAX_NEIGHBOR_COUNT && index < neighbors.length;
        index++) {
      if (minimumOfCell.applyAsLong(neighbors[index]) < minimumOfCell.applyAsLong(best)) {
        best = neighbors[index];
      }
    }
    return best;
  }

  /** Caches the edges that {@link #traceVertices} needs. */
  public static void loadEdges(SnapshotLayout snapshot, PartSource cells, int cellIndex) {
    var _ = IncomingEdges.load(cells, cellIndex, snapshot.directed(), false);
  }

  /**
   * Returns the candidates of the distinct, reached non-hub vertices at {@code localIndexes}, and
   * those of the cell's vertices to which they lead. One call thus covers a route through the cell.
   */
  public static List<PathArc> traceVertices(
      SnapshotLayout snapshot,
      PartSource cells,
      int cellIndex,
      Distances distances,
      int[] localIndexes,
      long minHubKey) {
    IncomingEdges edges = IncomingEdges.load(cells, cellIndex, snapshot.directed(), false);
    CellTracer tracer = new CellTracer(snapshot, edges, distances, minHubKey);
    long[] values = distances.readDistances();
    IntArrayList queue = new IntArrayList(localIndexes);
    IntOpenHashSet queued = new IntOpenHashSet(localIndexes);
    for (int index = 0; index < queue.size(); index++) {
      int firstArc = tracer.arcs.size();
      tracer.addCandidates(
          queue.getInt(index), tracer.arithmetic.getDistance(values, queue.getInt(index)));
      for (PathArc arc : tracer.arcs.subList(firstArc, tracer.arcs.size())) {
        int tail = VertexAddress.getLocalIndex(arc.tail());
        if (arc.tailDistance() != null
            && tail < tracer.layout.firstHub()
            && queue.size() < localIndexes.length + MAX_PREFETCH_COUNT
            && queued.add(tail)) {
          queue.add(tail);
        }
      }
    }
    return tracer.arcs;
  }

  /**
   * Returns the cell's candidates of each of {@code hubIndexes}, which are all at {@code distance}.
   * The cell's distances are decoded only if one of its arcs can be tight.
   */
  public static List<PathArc> traceHubs(
      SnapshotLayout snapshot,
      PartSource cells,
      int cellIndex,
      Distances distances,
      int[] hubIndexes,
      long[] distance,
      long minHubKey) {
    IncomingEdges edges = IncomingEdges.load(cells, cellIndex, snapshot.directed(), true);
    CellTracer tracer = new CellTracer(snapshot, edges, distances, minHubKey);
    CellLayout layout = tracer.layout;
    int ownedHubCount = layout.ownedCount() - layout.firstHub();
    int[] localHubs = layout.hubIndexes();
    for (int hubIndex : hubIndexes) {
      int position =
          hubIndex % snapshot.countCells() == cellIndex
              ? Arrays.binarySearch(localHubs, 0, ownedHubCount, hubIndex)
              : Arrays.binarySearch(localHubs, ownedHubCount, localHubs.length, hubIndex);
      if (position >= 0) {
        tracer.addCandidates(layout.firstHub() + position, distance);
      }
    }
    return tracer.arcs;
  }

  private void addCandidates(int head, long[] headDistance) {
    long headKey = headDistance[0];
    List<PathArc> candidates = new ArrayList<>();
    for (int index = edges.starts()[head]; index < edges.starts()[head + 1]; index++) {
      int edge = edges.edgeIndexes()[index];
      int tail = edges.getTail(edge, head);
      long weight = edges.cell().weights()[edge];
      long weightKey = arithmetic.toKey(weight);
      if (weightKey > headKey) {
        break;
      }
      if (tail == head) {
        continue;
      }
      if (tail >= layout.ownedCount()) {
        if (tail >= layout.getFirstGhost() || arithmetic.add(minHubKey, weightKey) <= headKey) {
          candidates.add(createArc(edge, tail, head, null));
        }
      } else if (minKey <= headKey && arithmetic.add(minKey, weightKey) <= headKey) {
        long[] tailDistance = arithmetic.getDistance(distances.readDistances(), tail);
        if (PathTracer.isTight(arithmetic, tailDistance, weight, headDistance)) {
          candidates.add(createArc(edge, tail, head, tailDistance));
        }
      }
    }
    PathArc descending = PathTracer.findDescendingArc(candidates, headDistance);
    if (descending != null) {
      candidates.removeIf(arc -> arc.tailDistance() != null || arc.edgeId() > descending.edgeId());
      candidates.add(descending);
    }
    arcs.addAll(candidates);
  }

  private PathArc createArc(int edge, int tail, int head, long @Nullable [] tailDistance) {
    Cell cell = edges.cell();
    return new PathArc(
        getAddress(tail),
        getAddress(head),
        cell.edgeIds()[edge],
        cell.weights()[edge],
        cell.vertexIds()[tail],
        tailDistance);
  }

  private long getAddress(int localIndex) {
    if (localIndex < layout.ownedCount()) {
      return VertexAddress.pack(layout.cellIndex(), localIndex);
    }
    return localIndex < layout.getFirstGhost()
        ? HubAddresses.getAddress(snapshot, layout.hubIndexes()[localIndex - layout.firstHub()])
        : layout.ghostAddresses()[localIndex - layout.getFirstGhost()];
  }
}
