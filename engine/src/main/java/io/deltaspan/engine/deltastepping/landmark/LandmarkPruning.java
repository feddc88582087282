package io.deltaspan.engine.deltastepping.landmark;

import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.deltastepping.single.PlainStrategy;
import io.deltaspan.engine.graph.Direction;
import io.deltaspan.engine.graph.SearchGraph;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Reductions;
import io.deltaspan.runtime.WorkCounters;
import io.deltaspan.runtime.Worker;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Builds and caches each worker's {@link LandmarkGraph}, after one search from a landmark, the
 * largest hub. In a small-world graph most edges are longer than the detour over it and lie on no
 * shortest path, so that search makes all further ones cheaper (journal/landmark-pruning.md).
 *
 * <p>The snapshot must be fixed-point and have a hub. A directed one needs a second search, on the
 * reversed arcs.
 */
final class LandmarkPruning {
  /**
   * @param graph null on all workers if the batch must search the snapshot's own graph
   * @param work the cluster-wide work spent on the landmark's search
   */
  record Result(@Nullable LandmarkGraph graph, WorkCounters work) {}

  private record CacheKey(int rank, int workerCount, IntList rankOfCell)
      implements PartSource.DerivedKey<Result> {}

  private static final Result NOT_PRUNED = new Result(null, WorkCounters.ZERO);

  /**
   * Lanes pay if at least this share of the edges that pruning keeps touch a hub or leave their
   * cell. Otherwise paths have many hops, and the sources reach a vertex at different times.
   */
  private static final double MIN_NONLOCAL_SHARE = 0.5;

  private LandmarkPruning() {}

  /**
   * Collective: returns the graph from the cache, or builds it if {@code sourceCount} repays it.
   */
  static Result loadGraph(Worker worker, AssignedSnapshot snapshot, int sourceCount) {
    Exchange exchange = worker.getExchange();
    CacheKey key =
        new CacheKey(
            exchange.getRank(), exchange.getWorkerCount(), IntList.of(snapshot.rankOfCell()));
    Result cached = snapshot.parts().findDerived(key);
    // The caches may differ: one worker may have evicted its entry, and another have NOT_PRUNED.
    record Votes(long missCount, long notPrunedCount) {}
    Votes votes =
        Reductions.reduceRecord(
            exchange,
            new Votes(cached == null ? 1 : 0, cached != null && cached.graph() == null ? 1 : 0),
            Exchange.Reducer.SUM);
    if (votes.notPrunedCount() > 0) {
      return NOT_PRUNED;
    }
    if (votes.missCount() == 0) {
      return Objects.requireNonNull(cached);
    }
    if (sourceCount < PlainStrategy.MIN_LANE_SOURCE_COUNT) {
      return NOT_PRUNED;
    }
    Result result = buildGraph(worker, snapshot);
    LandmarkGraph graph = result.graph();
    snapshot
        .parts()
        .putDerived(
            key, new Result(graph, WorkCounters.ZERO), graph == null ? 0 : graph.getMemoryBytes());
    return result;
  }

  private static Result buildGraph(Worker worker, AssignedSnapshot snapshot) {
    Exchange exchange = worker.getExchange();
    worker.reportProgress("read", 0);
    // The reversed graphs are dropped before the others are read.
    LandmarkDistances reversed =
        snapshot.layout().directed()
            ? LandmarkDistances.compute(
                exchange, snapshot, SearchGraph.readOwned(exchange, snapshot, Direction.REVERSE))
            : null;
    List<SearchGraph> graphs = SearchGraph.readOwned(exchange, snapshot, Direction.FORWARD);
    worker.reportProgress("landmark", 0);
    LandmarkDistances potentials = LandmarkDistances.compute(exchange, snapshot, graphs);
    LandmarkDistances offsets = reversed == null ? potentials : reversed;
    WorkCounters work =
        potentials.work().add(reversed == null ? WorkCounters.ZERO : reversed.work());
    worker.reportProgress("prune", 0);
    List<LandmarkGraph.CellInput> inputs = new ArrayList<>();
    for (SearchGraph graph : graphs) {
      inputs.add(
          new LandmarkGraph.CellInput(
              graph, potentials.getDistances(graph), offsets.getDistances(graph)));
    }
    if (!potentials.isUsable()
        || !offsets.isUsable()
        || !decideOnLanes(worker, snapshot.layout(), inputs)) {
      return new Result(null, work);
    }
    return new Result(
        LandmarkGraph.build(
            exchange, snapshot, inputs, potentials.detachedDistance(), offsets.detachedDistance()),
        work);
  }

  /** Collective: returns whether lanes pay, and fit every worker's memory. */
  private static boolean decideOnLanes(
      Worker worker, SnapshotLayout layout, List<LandmarkGraph.CellInput> inputs) {
    long keptCount = 0;
    long nonlocalCount = 0;
    long rowCount = layout.hubCount();
    long inputBytes = 0;
    for (LandmarkGraph.CellInput input : inputs) {
      worker.getExchange().checkAborted();
      SearchGraph graph = input.graph();
      rowCount += graph.layout.firstHub();
      inputBytes +=
          graph.getMemoryBytes() + (layout.directed() ? 2 : 1) * graph.getBytesPerSource();
      for (int source = 0; source < graph.layout.getFirstGhost(); source++) {
        for (int arc = graph.rowStarts[source]; arc < graph.rowStarts[source + 1]; arc++) {
          if (input.isArcKept(source, arc)) {
            keptCount++;
            nonlocalCount +=
                Math.max(source, graph.getTarget(arc)) >= graph.layout.firstHub() ? 1 : 0;
          }
        }
      }
    }
    boolean fits =
        inputBytes
                + rowCount * LandmarkGraph.BYTES_PER_ROW
                + keptCount * LandmarkGraph.BYTES_PER_ARC
            <= worker.getMemoryBudgetBytes();
    record Counts(long overBudgetWorkers, long kept, long nonlocal) {}
    Counts total =
        Reductions.reduceRecord(
            worker.getExchange(),
            new Counts(fits ? 0 : 1, keptCount, nonlocalCount),
            Exchange.Reducer.SUM);
    return total.overBudgetWorkers() == 0
        && total.nonlocal() >= MIN_NONLOCAL_SHARE * (double) total.kept();
  }
}
