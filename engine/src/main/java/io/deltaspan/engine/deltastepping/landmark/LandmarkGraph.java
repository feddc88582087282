package io.deltaspan.engine.deltastepping.landmark;

import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.deltastepping.multisource.MultiSourceGraph;
import io.deltaspan.engine.graph.SearchGraph;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.runtime.Exchange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * One worker's cells with reduced weights. Each vertex has a <em>potential</em> D, its distance
 * from the landmark, and an <em>offset</em> A, its distance to the landmark. An arc (u, v) of
 * weight w has the weight w + D(u) - D(v), which is never negative. An arc with w >= A(u) + D(v) is
 * no shorter than the detour over the landmark and is left out.
 *
 * <p>A row's priority is its lane plus D + A, which makes the search an A* search toward the
 * landmark. That is as monotone as with D alone, but the lanes of a row are due closer together.
 *
 * @param cells by cell index
 * @param detachedPotential that of all vertices that the landmark does not reach, and of no others
 * @param detachedOffset that of all vertices that do not reach the landmark, and of no others
 */
record LandmarkGraph(
    MultiSourceGraph rows,
    SortedMap<Integer, OwnedCell> cells,
    long detachedPotential,
    long detachedOffset,
    boolean directed) {
  /** While the graph is built, and with the lane and the column of one source. */
  static final int BYTES_PER_ROW = 160;

  static final int BYTES_PER_ARC = 28;

  /**
   * The values of a cell by local index. In an undirected snapshot {@code offsets} is {@code
   * potentials}.
   */
  record CellInput(SearchGraph graph, long[] potentials, long[] offsets) {
    boolean isArcKept(int source, int arc) {
      return graph.getWeight(arc) < offsets[source] + potentials[graph.getTarget(arc)];
    }
  }

  /** The values of a cell's owned vertices. */
  record OwnedCell(long[] potentials, long[] offsets) {}

  /** Collective: builds the graph of this worker's cells. */
  static LandmarkGraph build(
      Exchange exchange,
      AssignedSnapshot snapshot,
      List<CellInput> inputs,
      long detachedPotential,
      long detachedOffset) {
    List<SearchGraph> graphs = new ArrayList<>();
    Map<Integer, long[]> potentialsOfCell = new HashMap<>();
    SortedMap<Integer, OwnedCell> cells = new TreeMap<>();
    for (CellInput input : inputs) {
      exchange.checkAborted();
      CellLayout layout = input.graph().layout;
      ArcColumns arcs = reduceArcs(input);
      CellLayout keptLayout = arcs.dropUnusedCopies(layout);
      graphs.add(arcs.buildGraph(keptLayout));
      long[] roundTrips = new long[keptLayout.getFirstGhost()];
      for (int vertex = 0, old = 0; vertex < roundTrips.length; old++) {
        if (vertex < layout.ownedCount()
            || layout.hubIndexes()[old - layout.firstHub()]
                == keptLayout.hubIndexes()[vertex - layout.firstHub()]) {
          roundTrips[vertex++] = input.potentials()[old] + input.offsets()[old];
        }
      }
      potentialsOfCell.put(layout.cellIndex(), roundTrips);
      long[] potentials = Arrays.copyOf(input.potentials(), layout.ownedCount());
      cells.put(
          layout.cellIndex(),
          new OwnedCell(
              potentials,
              snapshot.layout().directed()
                  ? Arrays.copyOf(input.offsets(), potentials.length)
                  : potentials));
    }
    return new LandmarkGraph(
        MultiSourceGraph.build(exchange, snapshot.rankOfCell(), graphs, 1, potentialsOfCell),
        cells,
        detachedPotential,
        detachedOffset,
        snapshot.layout().directed());
  }

  long getMemoryBytes() {
    return rows.getMemoryBytes()
        + cells.values().stream()
            .mapToLong(cell -> (directed ? 2L : 1L) * Long.BYTES * cell.potentials().length)
            .sum();
  }

  private static ArcColumns reduceArcs(CellInput input) {
    SearchGraph graph = input.graph();
    ArcColumns arcs = new ArcColumns();
    for (int source = 0; source < graph.layout.getFirstGhost(); source++) {
      for (int arc = graph.rowStarts[source]; arc < graph.rowStarts[source + 1]; arc++) {
        if (input.isArcKept(source, arc)) {
          int target = graph.getTarget(arc);
          arcs.appendArc(
              source,
              target,
              graph.getWeight(arc) + input.potentials()[source] - input.potentials()[target]);
        }
      }
    }
    return arcs;
  }
}
