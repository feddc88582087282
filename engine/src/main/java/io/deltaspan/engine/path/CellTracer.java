package io.deltaspan.engine.path;

import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.EdgeBatch;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.format.snapshot.VertexAddress;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.ArrayList;
import java.util.List;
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
  /** One source's stored distances in one cell. */
  public interface Distances {
    /** Returns the smallest distance, rounded, without decoding the cell. */
    long getMinimum();

    /** Returns the unrounded distance of an owned vertex. */
    long[] getDistance(int localIndex);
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
    layout = edges.cell().getLayout();
    arithmetic = snapshot.weightFormat().toDistanceLayout();
    minKey = arithmetic.toMinKey(distances.getMinimum());
  }

  /**
   * Returns the candidates of the distinct, reached non-hub vertices at {@code localIndexes}, and
   * those of the cell's vertices to which they lead. One call thus covers a route through the cell.
   *
   * @param prefetchArcCount the candidates of such further vertices after which no other is added
   */
  public static List<PathArc> traceVertices(
      SnapshotLayout snapshot,
      PartSource cells,
      int cellIndex,
      Distances distances,
      int[] localIndexes,
      long minHubKey,
      int prefetchArcCount) {
    IncomingEdges edges = IncomingEdges.load(cells, cellIndex, snapshot.directed());
    CellTracer tracer = new CellTracer(snapshot, edges, distances, minHubKey);
    IntArrayList queue = new IntArrayList(localIndexes);
    IntOpenHashSet queued = new IntOpenHashSet(localIndexes);
    long arcLimit = Long.MAX_VALUE;
    for (int index = 0; index < queue.size() && tracer.arcs.size() < arcLimit; index++) {
      int firstArc = tracer.arcs.size();
      tracer.addCandidates(queue.getInt(index), distances.getDistance(queue.getInt(index)));
      for (PathArc arc : tracer.arcs.subList(firstArc, tracer.arcs.size())) {
        int tail = VertexAddress.getLocalIndex(arc.tail());
        if (arc.tailDistance() != null && tail < tracer.layout.firstHub() && queued.add(tail)) {
          queue.add(tail);
        }
      }
      if (index == localIndexes.length - 1) {
        arcLimit = (long) tracer.arcs.size() + prefetchArcCount;
      }
    }
    return tracer.arcs;
  }

  /**
   * Returns the cell's candidates of each of {@code hubIndexes}, which are all at {@code distance}.
   * The cell's arcs and distances are read only if {@link HubWeights} allows a tight arc.
   */
  public static List<PathArc> traceHubs(
      SnapshotLayout snapshot,
      PartSource cells,
      int cellIndex,
      Distances distances,
      int[] hubIndexes,
      long[] distance,
      long minHubKey) {
    DistanceLayout arithmetic = snapshot.weightFormat().toDistanceLayout();
    HubWeights weights = HubWeights.load(cells, cellIndex, snapshot.directed());
    long minKey = arithmetic.toMinKey(distances.getMinimum());
    CellTracer tracer = null;
    for (int hubIndex : hubIndexes) {
      int position = weights.findPosition(hubIndex, hubIndex % snapshot.countCells() == cellIndex);
      if (position >= 0
          && (canBeTight(arithmetic, minKey, weights.ownedTailWeights()[position], distance)
              || canBeTight(
                  arithmetic, minHubKey, weights.mirrorTailWeights()[position], distance))) {
        if (tracer == null) {
          IncomingEdges edges = IncomingEdges.load(cells, cellIndex, snapshot.directed());
          tracer = new CellTracer(snapshot, edges, distances, minHubKey);
        }
        tracer.addCandidates(weights.firstHub() + position, distance);
      }
    }
    return tracer == null ? List.of() : tracer.arcs;
  }

  private static boolean canBeTight(
      DistanceLayout arithmetic, long minTailKey, long minWeight, long[] headDistance) {
    return minTailKey <= headDistance[0]
        && minWeight != WeightFormat.UNREACHABLE
        && arithmetic.add(minTailKey, arithmetic.toKey(minWeight)) <= headDistance[0];
  }

  private void addCandidates(int head, long[] headDistance) {
    List<PathArc> candidates = new ArrayList<>();
    for (int arc = edges.firstArcs()[head];
        arc != IncomingEdges.END && arithmetic.toKey(edges.getMinWeight(arc)) <= headDistance[0];
        arc = edges.nextArcs()[arc]) {
      int tail = edges.getTail(arc);
      long weight = edges.getWeight(arc);
      if (tail == head || weight == EdgeBatch.NO_ARC) {
        continue;
      }
      if (tail >= layout.ownedCount()) {
        long minTailKey = tail >= layout.getFirstGhost() ? 0 : minHubKey;
        if (canBeTight(arithmetic, minTailKey, weight, headDistance)) {
          candidates.add(createArc(arc, tail, head, null));
        }
      } else if (canBeTight(arithmetic, minKey, weight, headDistance)) {
        long[] tailDistance = distances.getDistance(tail);
        if (PathTracer.isTight(arithmetic, tailDistance, weight, headDistance)) {
          candidates.add(createArc(arc, tail, head, tailDistance));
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

  private PathArc createArc(int arc, int tail, int head, long @Nullable [] tailDistance) {
    return new PathArc(
        getAddress(tail),
        getAddress(head),
        edges.cell().getEdgeId(arc / 2),
        edges.getWeight(arc),
        edges.cell().getVertexId(tail),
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
