package io.deltaspan.engine.route;

import io.deltaspan.engine.route.RouteCells.Query;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.format.snapshot.VertexAddress;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * One cell's share of a {@link RouteTracer}'s search. It returns the <em>candidates</em> of a
 * vertex: its descending arc of lowest edge id or else its level arcs, and the arcs from hubs and
 * ghosts that could precede those. An instance serves one query.
 */
public final class CellWalker {
  /** The stored distances of a job's sources in one cell. */
  public interface Distances {
    long getSourceAddress(int source);

    /** Returns the smallest distance, rounded, without decoding the cell. */
    long getMinimum(int source);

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

  private final SnapshotLayout snapshot;
  private final DistanceLayout arithmetic;
  private final IncomingArcs arcs;
  private final CellLayout layout;
  private final Distances distances;
  private final RouteOptions.Detail detail;
  private final DistanceLayout[] sumLayouts;
  private final long[][] attributeColumns;
  private final ArcList output;
  private final byte[] states;
  private final IntArrayList stack = new IntArrayList();

  /** Depth-first, so a passed vertex directly follows the head of its arc. */
  private final IntArrayList visitedVertices = new IntArrayList();

  /** That of each visited vertex. */
  private final IntArrayList descendingArcs = new IntArrayList();

  private CellWalker(
      SnapshotLayout snapshot,
      PartSource cells,
      Distances distances,
      int cellIndex,
      RouteOptions options) {
    this.snapshot = snapshot;
    this.distances = distances;
    arithmetic = snapshot.weightFormat().toDistanceLayout();
    arcs = IncomingArcs.load(snapshot, cells, cellIndex);
    layout = arcs.layout();
    detail = options.detail();
    sumLayouts = options.listSumLayouts().toArray(DistanceLayout[]::new);
    attributeColumns =
        options.attributes().stream()
            .map(attribute -> arcs.loadAttribute(cells, attribute))
            .toArray(long[][]::new);
    output = new ArcList(sumLayouts.length);
    states = new byte[layout.firstHub()];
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
    if (inRange.length > 0) {
      IncomingArcs arcs = IncomingArcs.load(snapshot, cells, query.cellIndex());
      Int2ObjectMap<TightArcs> tightArcs =
          distances.loadTightArcs(
              listDistinct(Arrays.stream(inRange).map(index -> sources[index])));
      for (int index : inRange) {
        arithmetic.copyDistance(
            tightArcs.get(sources[index]).exposedDistances(),
            TightArcs.findDistanceIndex(arcs, query.vertices()[index]),
            result,
            index);
      }
    }
    return result;
  }

  private static int[] listDistinct(IntStream sources) {
    BitSet distinct = new BitSet();
    sources.forEach(distinct::set);
    return distinct.stream().toArray();
  }

  /**
   * Returns the candidates of the query's distinct, reached vertices, and of the cell's vertices to
   * which they lead. The query is ordered by source. It names a hub by the complement of its index,
   * and has the distances of these hubs as values.
   *
   * @param prefetchCount per source, the further vertices after which no other is listed
   */
  public static ArcList walkBack(
      SnapshotLayout snapshot,
      PartSource cells,
      Distances distances,
      Query query,
      RouteOptions options,
      int prefetchCount) {
    return new CellWalker(snapshot, cells, distances, query.cellIndex(), options)
        .answerQuery(query, prefetchCount);
  }

  private ArcList answerQuery(Query query, int prefetchCount) {
    int[] sources = query.sources();
    int[] vertices = query.vertices();
    IntStream.Builder neededSources = IntStream.builder();
    for (int index = 0, hubRank = 0; index < sources.length; index++) {
      if (vertices[index] >= 0
          || needsDistances(
              sources[index],
              findHub(~vertices[index]),
              query.values()[hubRank++ * arithmetic.getWordCount()])) {
        neededSources.add(sources[index]);
      }
    }
    Int2ObjectMap<TightArcs> tightArcs =
        distances.loadTightArcs(listDistinct(neededSources.build()));
    for (int index = 0, hubRank = 0; index < sources.length; index++) {
      int source = sources[index];
      if (vertices[index] >= 0) {
        visitVertex(vertices[index], REQUESTED);
      } else {
        long[] distance = arithmetic.getDistance(query.values(), hubRank++);
        addHubCandidates(source, tightArcs, findHub(~vertices[index]), distance);
      }
      if (!stack.isEmpty() && (index + 1 == sources.length || sources[index + 1] != source)) {
        walkSource(source, tightArcs.get(source), prefetchCount);
      }
    }
    return output;
  }

  private int findHub(int hubIndex) {
    return arcs.findHub(hubIndex, hubIndex % snapshot.countCells() == layout.cellIndex());
  }

  private boolean needsDistances(int source, int hub, long hubKey) {
    long minKey = arithmetic.toMinKey(distances.getMinimum(source));
    return hub >= 0
        && IntStream.range(arcs.starts()[hub], arcs.starts()[hub + 1])
            .anyMatch(
                arc -> arcs.tails()[arc] < layout.firstHub() && canBeTight(minKey, arc, hubKey));
  }

  private boolean canBeTight(long minTailKey, int arc, long headKey) {
    return minTailKey <= headKey && arithmetic.add(minTailKey, getWeightKey(arc)) <= headKey;
  }

  private long getWeightKey(int arc) {
    return arcs.weightWords()[arc * arithmetic.getWordCount()];
  }

  private void addHubCandidates(
      int source, Int2ObjectMap<TightArcs> tightArcs, int hub, long[] distance) {
    if (hub < 0) {
      return;
    }
    long minKey = arithmetic.toMinKey(distances.getMinimum(source));
    ArcKind kind = ArcKind.SLACK;
    int end = arcs.starts()[hub + 1];
    for (int arc = arcs.starts()[hub]; arc < end && kind != ArcKind.DESCENDING; arc++) {
      int tail = arcs.tails()[arc];
      if (tail >= layout.firstHub()) {
        addUnknownArc(source, arc, distance, 0);
      } else if (canBeTight(minKey, arc, distance[0])) {
        kind =
            ArcKind.classifyArc(
                arithmetic,
                tightArcs.get(source).exposedDistances(),
                TightArcs.findDistanceIndex(arcs, tail),
                arcs.weights()[arc],
                distance,
                0);
        if (kind != ArcKind.SLACK) {
          addArc(source, kind, arc);
        }
      }
    }
  }

  private void visitVertex(int vertex, byte state) {
    if (states[vertex] == UNVISITED) {
      states[vertex] = state;
      stack.push(vertex);
    } else if (states[vertex] == PASSED) {
      states[vertex] = LISTED;
    }
  }

  private void walkSource(int source, TightArcs tight, int prefetchCount) {
    long sourceAddress = distances.getSourceAddress(source);
    int listedCount = 0;
    while (!stack.isEmpty()) {
      int vertex = stack.popInt();
      visitedVertices.add(vertex);
      boolean isRequested = states[vertex] == REQUESTED;
      if (getAddress(vertex) == sourceAddress || (listedCount >= prefetchCount && !isRequested)) {
        descendingArcs.add(NOT_EXPANDED);
        states[vertex] = LISTED;
      } else {
        descendingArcs.add(expandVertex(vertex, tight));
        boolean isListed = detail != RouteOptions.Detail.SUMS || states[vertex] == LISTED;
        listedCount += isListed && !isRequested ? 1 : 0;
      }
    }
    for (int index = 0; index < visitedVertices.size(); index++) {
      int vertex = visitedVertices.getInt(index);
      if (descendingArcs.getInt(index) != NOT_EXPANDED
          && (detail != RouteOptions.Detail.SUMS || states[vertex] != PASSED)) {
        addCandidates(source, index, tight);
      }
    }
    visitedVertices.forEach(vertex -> states[vertex] = UNVISITED);
    visitedVertices.clear();
    descendingArcs.clear();
  }

  /** Returns the descending arc of {@code vertex}, and visits the tails of its candidates. */
  private int expandVertex(int vertex, TightArcs tight) {
    int start = arcs.starts()[vertex];
    int end = arcs.starts()[vertex + 1];
    for (int arc = start; arc < end; arc++) {
      if (arcs.tails()[arc] >= layout.firstHub()) {
        visitVertex(vertex, LISTED);
      } else if (tight.getKind(arcs, arc) == ArcKind.DESCENDING) {
        if (detail != RouteOptions.Detail.LAST_ARC) {
          visitVertex(arcs.tails()[arc], PASSED);
        }
        return arc;
      }
    }
    visitVertex(vertex, LISTED);
    for (int arc = start; arc < end; arc++) {
      if (arcs.tails()[arc] < layout.firstHub() && tight.getKind(arcs, arc) == ArcKind.LEVEL) {
        visitVertex(arcs.tails()[arc], LISTED);
      }
    }
    return NO_ARC;
  }

  private void addCandidates(int source, int visitIndex, TightArcs tight) {
    int vertex = visitedVertices.getInt(visitIndex);
    int descendingArc = descendingArcs.getInt(visitIndex);
    int end = descendingArc == NO_ARC ? arcs.starts()[vertex + 1] : descendingArc;
    for (int arc = arcs.starts()[vertex]; arc < end && states[vertex] != PASSED; arc++) {
      if (arcs.tails()[arc] >= layout.firstHub()) {
        addUnknownArc(
            source, arc, tight.exposedDistances(), TightArcs.findDistanceIndex(arcs, vertex));
      } else if (descendingArc == NO_ARC && tight.getKind(arcs, arc) == ArcKind.LEVEL) {
        addArc(source, ArcKind.LEVEL, arc);
      }
    }
    if (descendingArc != NO_ARC) {
      addArc(source, ArcKind.DESCENDING, descendingArc);
      if (detail == RouteOptions.Detail.SUMS) {
        extendLastArc(visitIndex + 1);
      }
    }
  }

  /** Extends the output's last arc back over the passed vertices from {@code visitIndex} on. */
  private void extendLastArc(int visitIndex) {
    int outputIndex = output.getArcCount() - 1;
    int end = visitIndex;
    for (; end < visitedVertices.size() && states[visitedVertices.getInt(end)] == PASSED; end++) {
      addSummands(descendingArcs.getInt(end), outputIndex);
    }
    output.tails.set(outputIndex, getAddress(arcs.tails()[descendingArcs.getInt(end - 1)]));
  }

  private void addUnknownArc(int source, int arc, long[] headDistances, int headIndex) {
    int wordCount = arithmetic.getWordCount();
    if (getWeightKey(arc) <= headDistances[headIndex * wordCount]) {
      addArc(source, ArcKind.UNKNOWN, arc);
      output.headDistances.addElements(
          output.headDistances.size(), headDistances, headIndex * wordCount, wordCount);
    }
  }

  private void addArc(int source, ArcKind kind, int arc) {
    int outputIndex = output.getArcCount();
    output.sources.add(source);
    output.addKind(kind);
    output.heads.add(getAddress(arcs.heads()[arc]));
    output.edgeIds.add(arcs.edgeIds()[arc]);
    output.weights.add(arcs.weights()[arc]);
    for (int sum = 0; sum < sumLayouts.length; sum++) {
      for (int word = 0; word < sumLayouts[sum].getWordCount(); word++) {
        output.sums[sum].add(0);
      }
    }
    addSummands(arc, outputIndex);
    output.tails.add(getAddress(arcs.tails()[arc]));
  }

  private void addSummands(int arc, int outputIndex) {
    for (int sum = 0; sum < sumLayouts.length; sum++) {
      long[] totals = output.sums[sum].elements();
      if (sum < attributeColumns.length) {
        sumLayouts[sum].addDistances(
            totals, outputIndex, attributeColumns[sum], arc, totals, outputIndex);
      } else {
        totals[outputIndex]++;
      }
    }
  }

  private long getAddress(int localIndex) {
    if (localIndex < layout.ownedCount()) {
      return VertexAddress.pack(layout.cellIndex(), localIndex);
    }
    return localIndex < layout.getFirstGhost()
        ? snapshot.getHubAddress(layout.hubIndexes()[localIndex - layout.firstHub()])
        : layout.ghostAddresses()[localIndex - layout.getFirstGhost()];
  }
}
