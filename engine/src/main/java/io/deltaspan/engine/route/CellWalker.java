package io.deltaspan.engine.route;

import io.deltaspan.engine.path.HubWeights;
import io.deltaspan.engine.route.RouteCells.Cursor;
import io.deltaspan.engine.route.RouteCells.Hubs;
import io.deltaspan.engine.route.RouteCells.Query;
import io.deltaspan.engine.route.RouteCells.Walk;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.format.snapshot.VertexAddress;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One cell's share of a {@link RouteTracer}'s search. It returns the <em>candidates</em> of a
 * vertex: its descending arc of lowest edge id or else its level arcs, and the arcs from hubs and
 * ghosts that could precede those. An instance serves one walk.
 */
public final class CellWalker {
  /** The stored distances of a job's sources in one cell. */
  public interface Distances {
    long getSourceAddress(int source);

    /** Returns the smallest distance, rounded, without decoding the cell. */
    long getMinimum(int source);

    /** Returns the most sources whose {@link TightArcs} a call may hold at once. */
    int getBatchLimit();

    /** Returns the {@link TightArcs} of each of the ascending {@code sources}, by source. */
    Int2ObjectMap<TightArcs> loadTightArcs(int[] sources);
  }

  private static final int NO_ARC = -1;
  private static final int NOT_EXPANDED = -2;

  // The states of a vertex in a walk. Only a passed vertex may lie inside a merged run of arcs.
  private static final byte UNVISITED = 0;
  private static final byte PASSED = 1;
  private static final byte LISTED = 2;
  private static final byte REQUESTED = 3;

  private final DistanceLayout arithmetic;
  private final IncomingArcs arcs;
  private final int firstHub;
  private final Distances distances;
  private final RouteOptions.Detail detail;
  private final Walk walk;
  private final ArcWriter output;
  private final byte[] states;
  private final IntArrayList stack = new IntArrayList();

  /** Depth-first, so a passed vertex directly follows the head of its arc. */
  private final IntArrayList visitedVertices = new IntArrayList();

  /** That of each visited vertex. */
  private final IntArrayList descendingArcs = new IntArrayList();

  /** The arcs of the output, and those that the visited vertices will add to it. */
  private long plannedArcCount;

  private CellWalker(
      SnapshotLayout snapshot,
      PartSource cells,
      Distances distances,
      Walk walk,
      RouteOptions options) {
    this.distances = distances;
    this.walk = walk;
    arithmetic = snapshot.weightFormat().toDistanceLayout();
    arcs = IncomingArcs.load(snapshot, cells, walk.cellIndex());
    firstHub = arcs.layout().firstHub();
    detail = options.detail();
    output = new ArcWriter(snapshot, cells, arcs, options);
    states = new byte[walk.vertices().length == 0 ? 0 : firstHub];
  }

  /**
   * Returns the unrounded distances of exposed vertices. The query has a maximum key for each; if
   * the source's minimum in the cell exceeds it, the result is {@code UNREACHABLE}.
   */
  public static long[] readDistances(
      SnapshotLayout snapshot, PartSource cells, Distances distances, Query query) {
    DistanceLayout arithmetic = snapshot.weightFormat().toDistanceLayout();
    int[] sources = query.sources();
    long[] result = arithmetic.createDistances(sources.length);
    int[] inRange =
        IntStream.range(0, sources.length)
            .filter(
                index ->
                    arithmetic.toMinKey(distances.getMinimum(sources[index]))
                        <= query.values()[index])
            .toArray();
    BitSet remaining = new BitSet();
    Arrays.stream(inRange).forEach(index -> remaining.set(sources[index]));
    while (!remaining.isEmpty()) {
      int[] batch = remaining.stream().limit(distances.getBatchLimit()).toArray();
      IncomingArcs arcs = IncomingArcs.load(snapshot, cells, query.cellIndex());
      Int2ObjectMap<TightArcs> tightArcs = distances.loadTightArcs(batch);
      int lastSource = batch[batch.length - 1];
      for (int index : inRange) {
        if (sources[index] >= batch[0] && sources[index] <= lastSource) {
          arithmetic.copyDistance(
              tightArcs.get(sources[index]).exposedDistances(),
              TightArcs.findDistanceIndex(arcs, query.vertices()[index]),
              result,
              index);
        }
      }
      remaining.clear(0, lastSource + 1);
    }
    return result;
  }

  /**
   * Returns candidates, up to the walk's limit.
   *
   * <p>A walk of vertices returns those of the first vertex, then those of any of the others and of
   * the cell's vertices to which they lead. A vertex has all of its candidates or none, except for
   * the first: if it has too many, the response has a cursor, and no other vertex.
   *
   * <p>A walk of {@code hubs} returns those of each hub in turn, and a cursor if it ends early.
   */
  public static ArcList walkBack(
      SnapshotLayout snapshot,
      PartSource cells,
      Distances distances,
      Walk walk,
      Hubs hubs,
      RouteOptions options) {
    if (walk.vertices().length > 0) {
      CellWalker walker = new CellWalker(snapshot, cells, distances, walk, options);
      return walker.output.finishList(walker.walkVertices());
    }
    List<EnteredHub> entered = listEnteredHubs(snapshot, cells, distances, walk, hubs);
    if (entered.isEmpty()) {
      return new ArcList(options.listSumLayouts().size());
    }
    CellWalker walker = new CellWalker(snapshot, cells, distances, walk, options);
    return walker.output.finishList(walker.walkHubs(hubs, entered));
  }

  /** A hub with possible candidates; {@code hasOwnedTails} if they need the cell's distances. */
  private record EnteredHub(int rank, int localIndex, boolean hasOwnedTails) {}

  /** Most cells are excluded here, without their arcs and distances. */
  private static List<EnteredHub> listEnteredHubs(
      SnapshotLayout snapshot, PartSource cells, Distances distances, Walk walk, Hubs hubs) {
    DistanceLayout arithmetic = snapshot.weightFormat().toDistanceLayout();
    HubWeights weights = HubWeights.load(cells, walk.cellIndex(), snapshot.directed());
    return IntStream.range(walk.cursor().rank(), hubs.sources().length)
        .boxed()
        .<EnteredHub>mapMulti(
            (rank, consumer) -> {
              int hubIndex = hubs.hubIndexes()[rank];
              int position =
                  weights.findPosition(
                      hubIndex, hubIndex % snapshot.countCells() == walk.cellIndex());
              if (position < 0) {
                return;
              }
              long hubKey = hubs.distances()[rank * arithmetic.getWordCount()];
              long minKey = arithmetic.toMinKey(distances.getMinimum(hubs.sources()[rank]));
              boolean hasOwnedTails =
                  ArcKind.canBeTight(
                      arithmetic, minKey, weights.ownedTailWeights()[position], hubKey);
              if (hasOwnedTails
                  || ArcKind.canBeTight(
                      arithmetic, 0, weights.mirrorTailWeights()[position], hubKey)) {
                consumer.accept(new EnteredHub(rank, weights.firstHub() + position, hasOwnedTails));
              }
            })
        .toList();
  }

  private @Nullable Cursor walkHubs(Hubs hubs, List<EnteredHub> entered) {
    for (int start = 0, end; start < entered.size(); start = end) {
      end = Math.min(entered.size(), start + distances.getBatchLimit());
      List<EnteredHub> batch = entered.subList(start, end);
      Int2ObjectMap<TightArcs> tightArcs =
          distances.loadTightArcs(
              batch.stream()
                  .filter(EnteredHub::hasOwnedTails)
                  .mapToInt(hub -> hubs.sources()[hub.rank()])
                  .distinct()
                  .toArray());
      for (EnteredHub hub : batch) {
        int source = hubs.sources()[hub.rank()];
        int nextArc =
            addHubCandidates(
                source,
                hub.hasOwnedTails() ? tightArcs.get(source) : null,
                hub,
                arithmetic.getDistance(hubs.distances(), hub.rank()));
        if (nextArc != NO_ARC) {
          return new Cursor(hub.rank(), nextArc);
        }
      }
    }
    return null;
  }

  /** Returns the arc at which the output became full, or {@link #NO_ARC}. */
  private int addHubCandidates(
      int source, @Nullable TightArcs tight, EnteredHub hub, long[] distance) {
    long minKey = arithmetic.toMinKey(distances.getMinimum(source));
    int firstArc = hub.rank() == walk.cursor().rank() ? walk.cursor().arc() : 0;
    int end = arcs.starts()[hub.localIndex() + 1];
    for (int arc = Math.max(firstArc, arcs.starts()[hub.localIndex()]); arc < end; arc++) {
      int tail = arcs.tails()[arc];
      long weightKey = arcs.weightWords()[arc * arithmetic.getWordCount()];
      ArcKind kind = ArcKind.SLACK;
      if (tail >= firstHub) {
        kind = weightKey <= distance[0] ? ArcKind.UNKNOWN : kind;
      } else if (tight != null && arithmetic.add(minKey, weightKey) <= distance[0]) {
        kind =
            ArcKind.classifyArc(
                arithmetic,
                tight.exposedDistances(),
                TightArcs.findDistanceIndex(arcs, tail),
                arcs.weights()[arc],
                distance,
                0);
      }
      if (kind != ArcKind.SLACK) {
        if (isFull()) {
          return arc;
        }
        output.addArc(source, kind, arc);
        if (kind == ArcKind.UNKNOWN) {
          output.addHeadDistance(distance, 0);
        } else if (kind == ArcKind.DESCENDING) {
          break;
        }
      }
    }
    return NO_ARC;
  }

  private boolean isFull() {
    return output.getArcCount() >= walk.maxArcCount();
  }

  private @Nullable Cursor walkVertices() {
    int[] sources = walk.sources();
    int[] starts =
        IntStream.rangeClosed(0, sources.length)
            .filter(index -> index % sources.length == 0 || sources[index] != sources[index - 1])
            .toArray();
    int runCount = starts.length - 1;
    for (int first = 0, end; first < runCount && !isFull(); first = end) {
      end = Math.min(runCount, first + distances.getBatchLimit());
      Int2ObjectMap<TightArcs> tightArcs =
          distances.loadTightArcs(
              IntStream.range(first, end).map(run -> sources[starts[run]]).toArray());
      for (int run = first; run < end; run++) {
        int source = sources[starts[run]];
        TightArcs tight = tightArcs.get(source);
        if (run == 0) {
          int vertex = walk.vertices()[0];
          int descendingArc = findDescendingArc(vertex, tight);
          if (walk.cursor().arc() > 0
              || !hasRoom(countCandidates(vertex, descendingArc, tight), walk.maxArcCount())) {
            int nextArc = addCandidates(source, vertex, descendingArc, walk.cursor().arc(), tight);
            return nextArc == NO_ARC ? null : new Cursor(0, nextArc);
          }
        }
        walkSource(source, starts[run], starts[run + 1], tight);
      }
      output.computeSums();
    }
    return null;
  }

  /** Each candidate may also turn its passed tail into a listed one, which adds an arc. */
  private boolean hasRoom(int candidateCount, long maxArcCount) {
    return plannedArcCount + 2L * candidateCount <= maxArcCount;
  }

  /** Walks from the vertices from {@code start} to {@code end}, which have one source. */
  private void walkSource(int source, int start, int end, TightArcs tight) {
    long sourceAddress = distances.getSourceAddress(source);
    // Vertices that were not requested may be in the tree already. So they leave the share of the
    // later sources, and what hasRoom requires for each pending requested vertex.
    LongArrayList reservedArcCounts = LongArrayList.of(0);
    for (int index = end - 1; index >= start; index--) {
      int vertex = walk.vertices()[index];
      visitVertex(vertex, REQUESTED);
      int candidateCount = countCandidates(vertex, findDescendingArc(vertex, tight), tight);
      reservedArcCounts.add(reservedArcCounts.topLong() + 2L * candidateCount);
    }
    int requestedCount = end - start;
    long shareEnd =
        plannedArcCount
            + (walk.maxArcCount() - plannedArcCount)
                * requestedCount
                / (walk.vertices().length - start);
    while (!stack.isEmpty()) {
      int vertex = stack.popInt();
      boolean isRequested = states[vertex] == REQUESTED;
      requestedCount -= isRequested ? 1 : 0;
      int descendingArc =
          VertexAddress.pack(walk.cellIndex(), vertex) == sourceAddress
              ? NOT_EXPANDED
              : expandVertex(
                  vertex,
                  isRequested
                      ? walk.maxArcCount()
                      : shareEnd - reservedArcCounts.getLong(requestedCount),
                  tight);
      visitedVertices.add(vertex);
      descendingArcs.add(descendingArc);
      if (descendingArc == NOT_EXPANDED) {
        states[vertex] = LISTED;
      }
    }
    for (int index = 0; index < visitedVertices.size(); index++) {
      int vertex = visitedVertices.getInt(index);
      int descendingArc = descendingArcs.getInt(index);
      if (descendingArc != NOT_EXPANDED && !isMerged(vertex)) {
        var _ = addCandidates(source, vertex, descendingArc, 0, tight);
        while (index + 1 < visitedVertices.size() && isMerged(visitedVertices.getInt(index + 1))) {
          output.extendLastArc(descendingArcs.getInt(++index));
        }
      }
    }
    visitedVertices.forEach(vertex -> states[vertex] = UNVISITED);
    visitedVertices.clear();
    descendingArcs.clear();
  }

  private boolean isMerged(int vertex) {
    return detail == RouteOptions.Detail.SUMS && states[vertex] == PASSED;
  }

  private void visitVertex(int vertex, byte state) {
    if (states[vertex] == UNVISITED) {
      states[vertex] = state;
      stack.push(vertex);
    } else if (states[vertex] == PASSED) {
      plannedArcCount += isMerged(vertex) ? 1 : 0;
      states[vertex] = LISTED;
    }
  }

  /**
   * Returns the descending arc of {@code vertex}, and visits the tails of its candidates. Returns
   * {@link #NOT_EXPANDED} instead if they would take the output beyond {@code maxArcCount}.
   */
  private int expandVertex(int vertex, long maxArcCount, TightArcs tight) {
    int descendingArc = findDescendingArc(vertex, tight);
    int candidateCount = countCandidates(vertex, descendingArc, tight);
    if (!hasRoom(candidateCount, maxArcCount)) {
      return NOT_EXPANDED;
    }
    if (descendingArc == NO_ARC || candidateCount > 1) {
      states[vertex] = LISTED;
    }
    plannedArcCount += isMerged(vertex) ? 0 : candidateCount;
    if (descendingArc == NO_ARC) {
      for (int arc = arcs.starts()[vertex]; arc < arcs.starts()[vertex + 1]; arc++) {
        if (tight.isTight(arc) && arcs.tails()[arc] < firstHub) {
          visitVertex(arcs.tails()[arc], LISTED);
        }
      }
    } else if (detail != RouteOptions.Detail.LAST_ARC) {
      visitVertex(arcs.tails()[descendingArc], PASSED);
    }
    return descendingArc;
  }

  private int findDescendingArc(int vertex, TightArcs tight) {
    for (int arc = arcs.starts()[vertex]; arc < arcs.starts()[vertex + 1]; arc++) {
      if (tight.isTight(arc) && tight.getKind(arcs, arc) == ArcKind.DESCENDING) {
        return arc;
      }
    }
    return NO_ARC;
  }

  private int getCandidateEnd(int vertex, int descendingArc) {
    return descendingArc == NO_ARC ? arcs.starts()[vertex + 1] : descendingArc + 1;
  }

  private boolean isCandidate(int arc, int descendingArc, TightArcs tight) {
    return tight.isTight(arc)
        && (arc == descendingArc || descendingArc == NO_ARC || arcs.tails()[arc] >= firstHub);
  }

  private int countCandidates(int vertex, int descendingArc, TightArcs tight) {
    int count = 0;
    for (int arc = arcs.starts()[vertex]; arc < getCandidateEnd(vertex, descendingArc); arc++) {
      count += isCandidate(arc, descendingArc, tight) ? 1 : 0;
    }
    return count;
  }

  /** Returns the arc at which the output became full, or {@link #NO_ARC}. */
  private int addCandidates(
      int source, int vertex, int descendingArc, int firstArc, TightArcs tight) {
    int end = getCandidateEnd(vertex, descendingArc);
    for (int arc = Math.max(firstArc, arcs.starts()[vertex]); arc < end; arc++) {
      if (isCandidate(arc, descendingArc, tight)) {
        if (isFull()) {
          return arc;
        }
        ArcKind kind = tight.getKind(arcs, arc);
        output.addArc(source, kind, arc);
        if (kind == ArcKind.UNKNOWN) {
          output.addHeadDistance(
              tight.exposedDistances(), TightArcs.findDistanceIndex(arcs, vertex));
        }
      }
    }
    return NO_ARC;
  }
}
