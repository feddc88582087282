package io.deltaspan.engine.deltastepping.landmark;

import static io.deltaspan.format.WeightFormat.UNREACHABLE;

import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.deltastepping.SearchOptions;
import io.deltaspan.engine.deltastepping.single.CellTable;
import io.deltaspan.engine.graph.GhostValues;
import io.deltaspan.engine.graph.SearchGraph;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Reductions;
import io.deltaspan.runtime.WorkCounters;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The distances from the landmark in one worker's cells, ghosts included; on reversed arcs, the
 * distances to it.
 *
 * @param detachedDistance the value of the <em>detached</em> vertices, which the search did not
 *     reach. It exceeds all other values, and any distance between detached vertices or, in an
 *     undirected snapshot, half of it
 * @param isUsable whether the values fit a lane, and few arcs join detached vertices
 * @param work the cluster-wide work of the search
 */
record LandmarkDistances(
    Map<Integer, long[]> distancesByCell,
    long detachedDistance,
    boolean isUsable,
    WorkCounters work) {
  /** Sums of four distances, and a lane's guard bit, fit 63 bits. */
  private static final long MAX_DISTANCE = 1L << 60;

  /** Lanes are not aligned among detached vertices, so at most this share of arcs may join them. */
  private static final double MAX_DETACHED_SHARE = 0.25;

  /**
   * The largest finite distance, and the arcs between detached vertices.
   *
   * @param detachedWeight of the arcs that do not leave a leaf
   * @param maxLeafWeight of the others. Only an undirected snapshot has leaves
   */
  private record Totals(
      long largestDistance, long detachedWeight, long detachedArcCount, long maxLeafWeight) {}

  /** Collective: searches {@code graphs}, which are this worker's cells in ascending order. */
  static LandmarkDistances compute(
      Exchange exchange, AssignedSnapshot snapshot, List<SearchGraph> graphs) {
    CellTable search =
        new CellTable(
            exchange,
            snapshot.rankOfCell(),
            graphs,
            snapshot.layout().weightFormat(),
            1,
            SearchOptions.withInitialDelta(0));
    if (snapshot.rankOfCell()[0] == exchange.getRank()) {
      // Hub 0 is among the largest, and is the first hub that cell 0 owns.
      search.addSeed(0, 0, graphs.getFirst().layout.firstHub(), new long[1]);
    }
    WorkCounters work = search.runSearch(_ -> {});
    Map<Integer, long[]> distancesByCell = new HashMap<>();
    List<CellLayout> layouts = graphs.stream().map(SearchGraph::getLayout).toList();
    for (CellLayout layout : layouts) {
      distancesByCell.put(layout.cellIndex(), search.takeDistances(layout.cellIndex(), 0));
    }
    GhostValues.fetchGhostValues(exchange, snapshot.rankOfCell(), layouts, distancesByCell);

    Totals totals =
        Reductions.reduceRecord(
            exchange,
            sumCells(graphs, distancesByCell, snapshot.layout().directed()),
            (left, right) ->
                new long[] {
                  Math.max(left[0], right[0]),
                  DistanceLayout.FIXED_POINT.add(left[1], right[1]),
                  left[2] + right[2],
                  Math.max(left[3], right[3])
                });
    // An undirected edge is two arcs. A saturated sum gives a distance above MAX_DISTANCE.
    long arcsPerEdge = snapshot.layout().directed() ? 1 : 2;
    // A path has at most two leaves. Without that, the isolated edges of a power-law graph would
    // add up to a bound that needs wider lanes.
    long leafWeight =
        DistanceLayout.FIXED_POINT.add(totals.maxLeafWeight(), totals.maxLeafWeight());
    long pathBound =
        DistanceLayout.FIXED_POINT.add(totals.detachedWeight(), leafWeight)
            / (arcsPerEdge * arcsPerEdge);
    long detachedDistance = 1 + Math.max(totals.largestDistance(), pathBound);
    for (long[] distances : distancesByCell.values()) {
      for (int index = 0; index < distances.length; index++) {
        distances[index] = Math.min(distances[index], detachedDistance);
      }
    }
    boolean isUsable =
        detachedDistance <= MAX_DISTANCE
            && totals.detachedArcCount()
                <= MAX_DETACHED_SHARE * (double) (arcsPerEdge * snapshot.layout().edgeCount());
    return new LandmarkDistances(distancesByCell, detachedDistance, isUsable, work);
  }

  /** Returns the distances in the cell of {@code graph}, by local index. */
  long[] getDistances(SearchGraph graph) {
    return Objects.requireNonNull(distancesByCell.get(graph.layout.cellIndex()));
  }

  private static Totals sumCells(
      List<SearchGraph> graphs, Map<Integer, long[]> distancesByCell, boolean isDirected) {
    long largestDistance = 0;
    long maxLeafWeight = 0;
    long weight = 0;
    long arcCount = 0;
    for (SearchGraph graph : graphs) {
      long[] distances = Objects.requireNonNull(distancesByCell.get(graph.layout.cellIndex()));
      for (int source = 0; source < graph.layout.getFirstGhost(); source++) {
        if (distances[source] != UNREACHABLE) {
          largestDistance = Math.max(largestDistance, distances[source]);
          continue;
        }
        boolean isLeaf =
            !isDirected
                && source < graph.layout.firstHub()
                && graph.rowStarts[source + 1] - graph.rowStarts[source] == 1;
        for (int arc = graph.rowStarts[source]; arc < graph.rowStarts[source + 1]; arc++) {
          if (distances[graph.getTarget(arc)] == UNREACHABLE) {
            if (isLeaf) {
              maxLeafWeight = Math.max(maxLeafWeight, graph.getWeight(arc));
            } else {
              weight = DistanceLayout.FIXED_POINT.add(weight, graph.getWeight(arc));
            }
            arcCount++;
          }
        }
      }
    }
    return new Totals(largestDistance, weight, arcCount, maxLeafWeight);
  }
}
