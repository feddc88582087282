package io.deltaspan.engine.path;

import io.deltaspan.engine.path.PathCells.CellVertices;
import io.deltaspan.engine.path.PathCells.PageStart;
import io.deltaspan.engine.path.PathCells.Trace;
import io.deltaspan.engine.route.ArcKind;
import io.deltaspan.engine.strategy.SourceDistances;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.format.snapshot.CellTopology;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.format.snapshot.VertexAddress;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One node's share of a {@link PathTracer}'s search. It returns the <em>candidates</em> of a
 * vertex: its incoming arcs in a cell that the search may use. Those are the descending tight arc
 * of lowest edge id or, without one, all level tight arcs; and the arcs from vertices whose
 * distances the node does not know, unless their edge id loses to that descending arc. An instance
 * serves one request.
 */
public final class CellTracer {
  private static final Trace NO_ARCS = new Trace(new long[0], List.of(), Trace.END);

  private final SnapshotLayout snapshot;
  private final PartSource cells;
  private final DistanceLayout arithmetic;
  private final SourceDistances distances;
  private final IntPredicate isLocalCell;
  private final long minHubKey;
  private final Int2ObjectMap<IncomingEdges> edgesOfCell = new Int2ObjectOpenHashMap<>();
  private final Int2ObjectMap<HubWeights> weightsOfCell = new Int2ObjectOpenHashMap<>();

  /**
   * A route is traced into the cells that satisfy {@code isLocalCell}. {@code minHubKey}, a lower
   * bound on the keys of all hubs, excludes the arcs from mirrors that are too heavy to be tight.
   */
  public CellTracer(
      SnapshotLayout snapshot,
      PartSource cells,
      SourceDistances distances,
      IntPredicate isLocalCell,
      long minHubKey) {
    this.snapshot = snapshot;
    this.cells = cells;
    this.distances = distances;
    this.isLocalCell = isLocalCell;
    this.minHubKey = minHubKey;
    arithmetic = snapshot.weightFormat().toDistanceLayout();
  }

  /**
   * Returns the distances of {@code vertices}, the candidates of those that are to be traced, and
   * those of the vertices to which they lead. One call thus covers a route through the local cells.
   *
   * @param prefetchArcCount the candidates of such further vertices after which no other is added
   * @param maxArcCount a vertex whose candidates exceed it gets none, nor do the later ones
   */
  public Trace traceVertices(CellVertices vertices, int prefetchArcCount, int maxArcCount) {
    int[] localIndexes = vertices.localIndexes();
    long[] words = new long[localIndexes.length * arithmetic.getWordCount()];
    LongArrayList queue = new LongArrayList();
    for (int index = 0; index < localIndexes.length; index++) {
      long[] distance =
          localIndexes.length == 1 && vertices.maxTracedKeys()[0] != WeightFormat.OVERFLOW
              ? distances.getSingleDistance(vertices.cellIndex(), localIndexes[index])
              : distances.getDistance(vertices.cellIndex(), localIndexes[index]);
      arithmetic.copyDistance(distance, 0, words, index);
      long address = VertexAddress.pack(vertices.cellIndex(), localIndexes[index]);
      if (distance[0] <= vertices.maxTracedKeys()[index] && !isHub(address)) {
        queue.add(address);
      }
    }
    return new Trace(words, traceQueue(queue, prefetchArcCount, maxArcCount), Trace.END);
  }

  private List<PathArc> traceQueue(LongArrayList queue, int prefetchArcCount, int maxArcCount) {
    List<PathArc> arcs = new ArrayList<>();
    LongOpenHashSet queued = new LongOpenHashSet(queue);
    int requestedCount = queue.size();
    long arcLimit = Long.MAX_VALUE;
    for (int index = 0; index < queue.size() && arcs.size() < arcLimit; index++) {
      int cellIndex = VertexAddress.getCellIndex(queue.getLong(index));
      int head = VertexAddress.getLocalIndex(queue.getLong(index));
      long[] distance = distances.getDistance(cellIndex, head);
      Trace candidates =
          listCandidates(new PageStart(cellIndex, 0), head, distance, 0, maxArcCount - arcs.size());
      if (!candidates.isComplete()) {
        break;
      }
      for (PathArc arc : candidates.arcs()) {
        arcs.add(arc);
        // The caller divides a region of equal distance by cells.
        if (arc.tailDistance() != null
            && (VertexAddress.getCellIndex(arc.tail()) == cellIndex
                || Arrays.compare(arc.tailDistance(), distance) < 0)
            && !isHub(arc.tail())
            && queued.add(arc.tail())) {
          queue.add(arc.tail());
        }
      }
      if (index == requestedCount - 1) {
        arcLimit = (long) arcs.size() + prefetchArcCount;
      }
    }
    return arcs;
  }

  private boolean isHub(long address) {
    return snapshot.findHubIndex(address) >= 0;
  }

  /**
   * Returns the candidates of {@code hubIndexes}, which are all at {@code distance}, in the cells
   * from {@code firstCell} to {@code endCell}. Above {@code maxArcCount}, the result is incomplete.
   *
   * @param minimumOfCell returns the smallest distance, rounded, without decoding the cell
   */
  public Trace traceHubs(
      int firstCell,
      int endCell,
      int[] hubIndexes,
      long[] distance,
      IntToLongFunction minimumOfCell,
      int maxArcCount) {
    List<Trace> traces = new ArrayList<>();
    int freeCount = maxArcCount;
    for (int cell = firstCell; cell < endCell; cell++) {
      for (int hubIndex : hubIndexes) {
        traces.add(traceHub(new PageStart(cell, 0), hubIndex, distance, minimumOfCell, freeCount));
        if (!traces.getLast().isComplete()) {
          return Trace.joinTraces(traces);
        }
        freeCount -= traces.getLast().arcs().size();
      }
    }
    return Trace.joinTraces(traces);
  }

  /** Returns at most {@code maxArcCount} of one cell's candidates of the vertex at {@code head}. */
  public Trace tracePage(
      PageStart start,
      long head,
      long[] distance,
      IntToLongFunction minimumOfCell,
      int maxArcCount) {
    return isHub(head)
        ? traceHub(start, snapshot.findHubIndex(head), distance, minimumOfCell, maxArcCount)
        : listCandidates(start, VertexAddress.getLocalIndex(head), distance, 0, maxArcCount);
  }

  /** Reads the cell's arcs and distances only if {@link HubWeights} allows a tight arc. */
  private Trace traceHub(
      PageStart start,
      int hubIndex,
      long[] distance,
      IntToLongFunction minimumOfCell,
      int maxArcCount) {
    int cellIndex = start.cellIndex();
    if (!distances.mayEnterHub(cellIndex, hubIndex, distance)) {
      return NO_ARCS;
    }
    HubWeights weights =
        weightsOfCell.computeIfAbsent(
            cellIndex, _ -> HubWeights.load(cells, cellIndex, snapshot.directed()));
    int position = weights.findPosition(hubIndex, hubIndex % snapshot.countCells() == cellIndex);
    if (position < 0) {
      return NO_ARCS;
    }
    long ownedTailWeight = weights.ownedTailWeights()[position];
    long minKey =
        canBeTight(0, ownedTailWeight, distance)
            ? arithmetic.toMinKey(minimumOfCell.applyAsLong(cellIndex))
            : WeightFormat.UNREACHABLE;
    return canBeTight(minKey, ownedTailWeight, distance)
            || canBeTight(minHubKey, weights.mirrorTailWeights()[position], distance)
        ? listCandidates(start, weights.firstHub() + position, distance, minKey, maxArcCount)
        : NO_ARCS;
  }

  private boolean canBeTight(long minTailKey, long minWeight, long[] headDistance) {
    return ArcKind.canBeTight(arithmetic, minTailKey, minWeight, headDistance[0]);
  }

  /** {@code minKey} is a lower bound on the keys of the cell's owned tails of tight arcs. */
  private Trace listCandidates(
      PageStart start, int head, long[] headDistance, long minKey, int maxArcCount) {
    int cellIndex = start.cellIndex();
    IncomingEdges edges =
        edgesOfCell.computeIfAbsent(
            cellIndex, _ -> new IncomingEdges(cells, cellIndex, snapshot.directed()));
    CellTopology.View topology = edges.getTopology();
    CellLayout layout = topology.layout();
    List<PathArc> candidates = new ArrayList<>();
    for (int arc : edges.listArcs(head, weight -> canBeTight(0, weight, headDistance))) {
      if (arc < start.firstArc()) {
        continue;
      }
      int tail = edges.getTail(arc);
      long weight = edges.getWeight(arc);
      long minTailKey =
          tail < layout.ownedCount() ? minKey : tail < layout.getFirstGhost() ? minHubKey : 0;
      if (tail == head || !canBeTight(minTailKey, weight, headDistance)) {
        continue;
      }
      long[] tailDistance = findDistance(layout, tail);
      ArcKind kind =
          tailDistance == null
              ? ArcKind.UNKNOWN
              : ArcKind.classifyArc(arithmetic, tailDistance, 0, weight, headDistance, 0);
      if (kind == ArcKind.SLACK) {
        continue;
      }
      if (candidates.size() >= maxArcCount) {
        return new Trace(new long[0], candidates, arc);
      }
      PathArc candidate =
          new PathArc(
              getAddress(layout, tail),
              getAddress(layout, head),
              topology.edgeIds().getValue(arc / 2),
              weight,
              topology.vertexIds().getValue(tail),
              VertexAddress.pack(cellIndex, arc / 2),
              tailDistance);
      if (kind == ArcKind.DESCENDING) {
        candidates.removeIf(earlier -> earlier.tailDistance() != null);
        candidates.add(candidate);
        break;
      }
      candidates.add(candidate);
    }
    return new Trace(new long[0], candidates, Trace.END);
  }

  private long @Nullable [] findDistance(CellLayout layout, int localIndex) {
    if (localIndex < layout.ownedCount()) {
      return distances.getDistance(layout.cellIndex(), localIndex);
    }
    if (localIndex < layout.getFirstGhost()) {
      return distances.isIndexed() ? distances.getDistance(layout.cellIndex(), localIndex) : null;
    }
    long address = getAddress(layout, localIndex);
    int owner = VertexAddress.getCellIndex(address);
    return isLocalCell.test(owner)
        ? distances.getDistance(owner, VertexAddress.getLocalIndex(address))
        : null;
  }

  private long getAddress(CellLayout layout, int localIndex) {
    if (localIndex < layout.ownedCount()) {
      return VertexAddress.pack(layout.cellIndex(), localIndex);
    }
    return localIndex < layout.getFirstGhost()
        ? snapshot.getHubAddress(layout.hubIndexes()[localIndex - layout.firstHub()])
        : layout.ghostAddresses()[localIndex - layout.getFirstGhost()];
  }
}
