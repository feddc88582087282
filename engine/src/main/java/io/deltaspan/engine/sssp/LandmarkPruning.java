package io.deltaspan.engine.sssp;

import static io.deltaspan.graph.WeightFormat.UNREACHABLE;

import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.PartSource;
import io.deltaspan.engine.WorkCounters;
import io.deltaspan.graph.CellLayout;
import io.deltaspan.graph.SnapshotLayout;
import io.deltaspan.graph.WeightFormat;
import io.deltaspan.transport.Exchange;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Removes arcs that lie on no shortest path from any source. With D the distance from a landmark,
 * an undirected edge (u, v) that weighs more than D(u) + D(v) is longer than the detour over the
 * landmark. In a small-world graph with the largest hub as the landmark that holds for most edges,
 * so one extra search makes all further ones several times cheaper (journal/landmark-pruning.md).
 *
 * <p>The argument regroups additions and walks edges backwards, so it is used only for undirected
 * fixed-point snapshots. It holds for each arc separately, so pruned and full cells can be mixed.
 */
final class LandmarkPruning {
  /** The search graphs of one worker's cells, and the cluster-wide work spent on pruning them. */
  record Result(List<SearchGraph> graphs, WorkCounters work) {}

  /** A cache entry that reserves memory for one cell's pruned graph; the first wave fills it. */
  private static final class CachedGraph {
    final long reservedBytes;
    volatile @Nullable SearchGraph graph;
    volatile boolean evaluated;

    CachedGraph(byte[] cellContent) {
      reservedBytes = cellContent.length + 4096L;
    }
  }

  private static final PartSource.Decoder<CachedGraph> CACHED_GRAPH =
      new PartSource.Decoder<>(CachedGraph::new, cached -> cached.reservedBytes);

  /** The fewest sources that repay the landmark's search. */
  private static final int MIN_SOURCE_COUNT = 4;

  /** A snapshot with more than one boundary vertex in this many counts as a small-world graph. */
  private static final int BOUNDARY_SHARE_DIVISOR = 8;

  private LandmarkPruning() {}

  /** Collective: returns graphs that have the snapshot's distances, pruned where that pays. */
  static Result loadGraphs(Exchange exchange, AssignedSnapshot snapshot, int sourceCount) {
    int[] cellIndexes = snapshot.getCellsOfRank(exchange.getRank());
    List<CachedGraph> entries = new ArrayList<>();
    WorkCounters work = WorkCounters.ZERO;
    if (sourceCount >= MIN_SOURCE_COUNT && isApplicable(snapshot.layout())) {
      for (int cellIndex : cellIndexes) {
        entries.add(snapshot.parts().getDecoded(cellIndex, CACHED_GRAPH));
      }
      long missingCount = entries.stream().filter(entry -> !entry.evaluated).count();
      if (exchange.allReduce(new long[] {missingCount}, Exchange.Reducer.SUM)[0] > 0) {
        work = pruneGraphs(exchange, snapshot, cellIndexes, entries);
      }
    }
    List<SearchGraph> graphs = new ArrayList<>();
    for (int index = 0; index < cellIndexes.length; index++) {
      exchange.checkAborted();
      SearchGraph pruned = entries.isEmpty() ? null : entries.get(index).graph;
      graphs.add(pruned != null ? pruned : SearchGraph.load(snapshot, cellIndexes[index]));
    }
    return new Result(graphs, work);
  }

  private static boolean isApplicable(SnapshotLayout layout) {
    return !layout.directed()
        && !layout.weightFormat().float64()
        && layout.hubCount() > 0
        && layout.boundaryVertexCount() > layout.vertexCount() / BOUNDARY_SHARE_DIVISOR;
  }

  private static WorkCounters pruneGraphs(
      Exchange exchange, AssignedSnapshot snapshot, int[] cellIndexes, List<CachedGraph> entries) {
    WeightFormat format = snapshot.layout().weightFormat();
    List<SearchGraph> graphs = new ArrayList<>();
    for (int cellIndex : cellIndexes) {
      exchange.checkAborted();
      graphs.add(SearchGraph.load(snapshot, cellIndex));
    }
    DeltaStepping search =
        new DeltaStepping(
            exchange, snapshot.rankOfCell(), graphs, format, 1, SearchOptions.withInitialDelta(0));
    if (snapshot.rankOfCell()[0] == exchange.getRank()) {
      // Hub 0 is among the largest, and is the first hub that cell 0 owns.
      search.addSeed(0, 0, graphs.getFirst().layout.firstHub(), 0);
    }
    WorkCounters work = search.runSearch(_ -> {});
    Map<Integer, long[]> distancesByCell = new HashMap<>();
    for (int cellIndex : cellIndexes) {
      distancesByCell.put(cellIndex, search.takeDistances(cellIndex, 0));
    }
    List<CellLayout> layouts = graphs.stream().map(SearchGraph::getLayout).toList();
    GhostValues.fetchGhostValues(exchange, snapshot.rankOfCell(), layouts, distancesByCell);
    for (int index = 0; index < cellIndexes.length; index++) {
      exchange.checkAborted();
      long[] distances = Objects.requireNonNull(distancesByCell.remove(cellIndexes[index]));
      SearchGraph pruned = pruneGraph(graphs.get(index), distances, format);
      CachedGraph entry = entries.get(index);
      entry.graph = pruned.getMemoryBytes() <= entry.reservedBytes ? pruned : null;
      entry.evaluated = true;
    }
    return work;
  }

  private static SearchGraph pruneGraph(SearchGraph graph, long[] distances, WeightFormat format) {
    ArcColumns arcs = new ArcColumns(graph.layout.ownedCount());
    for (int source = 0; source < graph.layout.getFirstGhost(); source++) {
      for (int arc = graph.rowStarts[source]; arc < graph.rowStarts[source + 1]; arc++) {
        int target = graph.getTarget(arc);
        long weight = graph.getWeight(arc);
        // The ends of an undirected edge are both reachable or both unreachable.
        if (distances[source] == UNREACHABLE
            || weight <= format.add(distances[source], distances[target])) {
          arcs.appendArc(source, target, weight);
        }
      }
    }
    return arcs.buildGraph(dropUnusedCopies(graph.layout, arcs.sources(), arcs.targets()));
  }

  /** Returns the layout without the mirrors and ghosts of no arc, and renumbers the arcs to it. */
  private static CellLayout dropUnusedCopies(
      CellLayout layout, IntArrayList sources, IntArrayList targets) {
    boolean[] used = new boolean[layout.getLocalCount()];
    Arrays.fill(used, 0, layout.ownedCount(), true);
    for (int arc = 0; arc < sources.size(); arc++) {
      used[sources.getInt(arc)] = true;
      used[targets.getInt(arc)] = true;
    }
    int[] newIndexes = new int[used.length];
    IntArrayList hubIndexes = new IntArrayList();
    LongArrayList ghostAddresses = new LongArrayList();
    int usedCount = 0;
    for (int index = 0; index < used.length; index++) {
      if (used[index]) {
        newIndexes[index] = usedCount++;
        if (index >= layout.getFirstGhost()) {
          ghostAddresses.add(layout.ghostAddresses()[index - layout.getFirstGhost()]);
        } else if (index >= layout.firstHub()) {
          hubIndexes.add(layout.hubIndexes()[index - layout.firstHub()]);
        }
      }
    }
    sources.replaceAll((int index) -> newIndexes[index]);
    targets.replaceAll((int index) -> newIndexes[index]);
    return new CellLayout(
        layout.cellIndex(),
        layout.boundaryCount(),
        layout.firstHub(),
        layout.ownedCount(),
        hubIndexes.toIntArray(),
        ghostAddresses.toLongArray());
  }
}
