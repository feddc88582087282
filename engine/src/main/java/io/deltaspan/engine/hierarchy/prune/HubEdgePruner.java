package io.deltaspan.engine.hierarchy.prune;

import static io.deltaspan.engine.hierarchy.prune.BoundGraph.addUp;
import static io.deltaspan.engine.hierarchy.prune.SeedLabels.getDistance;
import static io.deltaspan.engine.hierarchy.prune.SeedLabels.getSeed;

import io.deltaspan.engine.graph.CellArcs;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Reductions;
import it.unimi.dsi.fastutil.floats.FloatArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Prunes the edges of hubs. Each cell finds the nearest hub of its vertices, which gives its share
 * of a graph of the hubs. An arc (u, v) is beaten by the walk from u to its hub, on to a landmark,
 * from there to the hub of v, and to v. The landmarks are the largest hubs. A hub's edge is stored
 * in one cell, so no other cell has to agree.
 */
final class HubEdgePruner {
  private static final int MAX_LANDMARK_COUNT = 128;

  /** The landmarks times the hubs are at most this many, and one per so many edges. */
  private static final int MAX_DISTANCE_COUNT = 1 << 21;

  private static final int MIN_EDGES_PER_DISTANCE = 100;

  /** The distances of one reduction. */
  private static final int REDUCTION_LENGTH = 1 << 17;

  private static final int MAX_ROUND_COUNT = 8;

  /** A cell is skipped unless one of this many edges belongs to a hub. */
  private static final int MAX_EDGES_PER_HUB_EDGE = 50;

  /** The edges of one cell, each with the length that a walk between two hubs must beat. */
  private record Candidates(
      BitSet prunedEdges,
      IntArrayList edges,
      IntArrayList firstHubs,
      IntArrayList lastHubs,
      FloatArrayList slacks) {}

  private final SnapshotLayout layout;
  private final int landmarkCount;
  private final BoundGraph.Builder hubArcs = new BoundGraph.Builder(0);
  private final List<Candidates> candidatesOfCells = new ArrayList<>();

  HubEdgePruner(SnapshotLayout layout) {
    this.layout = layout;
    int affordableCount =
        Math.clamp(
                layout.edgeCount() / MIN_EDGES_PER_DISTANCE, REDUCTION_LENGTH, MAX_DISTANCE_COUNT)
            / Math.max(1, layout.hubCount());
    landmarkCount = Math.min(layout.hubCount(), Math.clamp(affordableCount, 1, MAX_LANDMARK_COUNT));
  }

  /** Adds a cell whose beaten edges go to {@code edges}. */
  void addCell(CellArcs cell, CellEdges edges) {
    int vertexCount = cell.layout().getFirstGhost();
    int[] sources = cell.sources();
    int[] targets = cell.targets();
    if ((long) MAX_EDGES_PER_HUB_EDGE * (sources.length - edges.edgeCount) < sources.length) {
      return;
    }
    BoundGraph.Builder arcs = new BoundGraph.Builder((edges.directed ? 1 : 2) * sources.length);
    for (int edge = 0; edge < sources.length; edge++) {
      if (Math.max(sources[edge], targets[edge]) < vertexCount) {
        float weight = Math.nextUp(edges.convertWeight(cell.weights()[edge]));
        arcs.addEdge(sources[edge], targets[edge], weight, edges.directed);
      }
    }
    SeedLabels labels = SeedLabels.labelVertices(edges, arcs, vertexCount, edges::isHub);
    addHubArcs(cell, edges, labels);
    addCandidates(cell, edges, labels);
  }

  private void addHubArcs(CellArcs cell, CellEdges edges, SeedLabels labels) {
    CellLayout cellLayout = cell.layout();
    int[] hubIndexes = cellLayout.hubIndexes();
    BoundGraph.Builder arcs = new BoundGraph.Builder(0);
    for (int edge = 0; edge < cell.getArcCount(); edge++) {
      long from = labels.fromSeed()[cell.sources()[edge]];
      long to = labels.toSeed()[cell.targets()[edge]];
      if (getSeed(from) != getSeed(to) && edges.isHub(getSeed(from)) && edges.isHub(getSeed(to))) {
        float weight = Math.nextUp(edges.convertWeight(cell.weights()[edge]));
        arcs.addEdge(
            getSeed(from) - cellLayout.firstHub(),
            getSeed(to) - cellLayout.firstHub(),
            addUp(addUp(getDistance(from), weight), getDistance(to)),
            edges.directed);
      }
    }
    BoundGraph graph = arcs.buildGraph(hubIndexes.length).mergeParallelArcs();
    for (int hub = 0; hub < hubIndexes.length; hub++) {
      for (int arc = graph.starts()[hub]; arc < graph.starts()[hub + 1]; arc++) {
        hubArcs.addArc(hubIndexes[hub], hubIndexes[graph.targets()[arc]], graph.weights()[arc]);
      }
    }
  }

  private void addCandidates(CellArcs cell, CellEdges edges, SeedLabels labels) {
    CellLayout cellLayout = cell.layout();
    Candidates candidates =
        new Candidates(
            edges.prunedEdges,
            new IntArrayList(),
            new IntArrayList(),
            new IntArrayList(),
            new FloatArrayList());
    for (int edge = 0; edge < cell.getArcCount(); edge++) {
      int source = cell.sources()[edge];
      int target = cell.targets()[edge];
      long to = labels.toSeed()[source];
      long from = labels.fromSeed()[target];
      if ((edges.isHub(source) || edges.isHub(target))
          && edges.isHub(getSeed(to))
          && edges.isHub(getSeed(from))) {
        candidates.edges.add(edge);
        candidates.firstHubs.add(cellLayout.hubIndexes()[getSeed(to) - cellLayout.firstHub()]);
        candidates.lastHubs.add(cellLayout.hubIndexes()[getSeed(from) - cellLayout.firstHub()]);
        candidates.slacks.add(
            SeedLabels.computeSlack(edges.convertWeight(cell.weights()[edge]), to, from));
      }
    }
    candidatesOfCells.add(candidates);
  }

  /** Collective: marks the beaten edges of all added cells. */
  void pruneEdges(Exchange exchange) {
    float[] fromLandmarks = computeDistances(exchange, hubArcs.buildGraph(layout.hubCount()));
    float[] toLandmarks =
        layout.directed()
            ? computeDistances(exchange, hubArcs.buildReverseGraph(layout.hubCount()))
            : fromLandmarks;
    for (Candidates candidates : candidatesOfCells) {
      for (int index = 0; index < candidates.edges.size(); index++) {
        int first = candidates.firstHubs.getInt(index) * landmarkCount;
        int last = candidates.lastHubs.getInt(index) * landmarkCount;
        float bound = first == last ? 0 : Float.POSITIVE_INFINITY;
        float slack = candidates.slacks.getFloat(index);
        for (int landmark = 0; landmark < landmarkCount && bound >= slack; landmark++) {
          bound =
              Math.min(bound, addUp(toLandmarks[first + landmark], fromLandmarks[last + landmark]));
        }
        if (bound < slack) {
          candidates.prunedEdges.set(candidates.edges.getInt(index));
        }
      }
    }
  }

  /** Collective: Bellman-Ford on all workers' arcs. Returns a row of bounds per hub. */
  private float[] computeDistances(Exchange exchange, BoundGraph graph) {
    graph.mergeParallelArcs();
    float[] distances = new float[layout.hubCount() * landmarkCount];
    Arrays.fill(distances, Float.POSITIVE_INFINITY);
    for (int landmark = 0; landmark < landmarkCount; landmark++) {
      distances[landmark * landmarkCount + landmark] = 0;
    }
    for (int round = 0; round < MAX_ROUND_COUNT; round++) {
      boolean hasImproved = false;
      for (int hub = 0; hub < layout.hubCount(); hub++) {
        for (int arc = graph.starts()[hub]; arc < graph.starts()[hub + 1]; arc++) {
          int targetRow = graph.targets()[arc] * landmarkCount;
          for (int landmark = 0; landmark < landmarkCount; landmark++) {
            float sum = addUp(distances[hub * landmarkCount + landmark], graph.weights()[arc]);
            if (sum < distances[targetRow + landmark]) {
              distances[targetRow + landmark] = sum;
              hasImproved = true;
            }
          }
        }
      }
      if (Reductions.maxValue(exchange, hasImproved ? 1 : 0) == 0) {
        break;
      }
      reduceMinima(exchange, distances);
    }
    return distances;
  }

  private static void reduceMinima(Exchange exchange, float[] distances) {
    for (int start = 0; start < distances.length; start += REDUCTION_LENGTH) {
      long[] bits = new long[Math.min(REDUCTION_LENGTH, distances.length - start)];
      for (int index = 0; index < bits.length; index++) {
        bits[index] = Float.floatToRawIntBits(distances[start + index]);
      }
      bits = exchange.allReduce(bits, Exchange.Reducer.MIN);
      for (int index = 0; index < bits.length; index++) {
        distances[start + index] = Float.intBitsToFloat((int) bits[index]);
      }
    }
  }
}
