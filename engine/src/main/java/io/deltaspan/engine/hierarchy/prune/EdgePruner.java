package io.deltaspan.engine.hierarchy.prune;

import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.graph.CellArcs;
import io.deltaspan.engine.graph.Direction;
import io.deltaspan.engine.graph.GhostValues;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Reductions;
import io.deltaspan.runtime.Worker;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Removes edges for which a strictly shorter walk exists. Such an edge is on no shortest path, so
 * any set of them can be removed at once, also with ties and zero weights. Without its detours, a
 * graph with express links has borders as small as a road network's (journal/exact-pruning.md).
 */
public final class EdgePruner {
  /**
   * The outcome on one worker.
   *
   * @param cells by index, this worker's cells; empty if the snapshot was not pruned
   * @param boundaryVertexCount the remaining boundary vertices of all cells
   */
  public record Result(Map<Integer, PrunedCell> cells, long boundaryVertexCount) {}

  /** A road network's cell of n vertices has 3 to 7 times the root of n on its boundary. */
  private static final int MAX_PLANAR_BOUNDARY_FACTOR = 12;

  /** The rounds end unless they have removed this share of the cut edges. */
  private static final double MIN_PRUNED_SHARE = 0.02;

  /** The labels of a vertex, and its share of the halos, ghosts and hub edges. */
  private static final int BYTES_PER_VERTEX = 40;

  /** The graphs and candidates of the one cell that a worker searches at a time. */
  private static final int SEARCH_BYTES_PER_EDGE = 80;

  private final Exchange exchange;
  private final AssignedSnapshot snapshot;
  private final SortedMap<Integer, CellEdges> cells = new TreeMap<>();

  /** Whether the edges of all cells fit the memory. If not, each step reads them again. */
  private final boolean retainsEdges;

  private EdgePruner(Worker worker, AssignedSnapshot snapshot) {
    exchange = worker.getExchange();
    this.snapshot = snapshot;
    SnapshotLayout layout = snapshot.layout();
    long bytes = SEARCH_BYTES_PER_EDGE * layout.findMaxDecodedEdges();
    for (int cell : snapshot.getCellsOfRank(exchange.getRank())) {
      bytes +=
          CellEdges.BYTES_PER_EDGE * layout.countDecodedEdges(cell)
              + (long) BYTES_PER_VERTEX * layout.cellVertexCounts()[cell];
    }
    retainsEdges = bytes <= worker.getMemoryBudgetBytes();
  }

  /** Returns whether so many boundary vertices are far more than those of a road network. */
  public static boolean hasWideBorders(SnapshotLayout layout, long boundaryVertexCount) {
    double rootSum = Arrays.stream(layout.cellVertexCounts()).mapToDouble(Math::sqrt).sum();
    return boundaryVertexCount > MAX_PLANAR_BOUNDARY_FACTOR * rootSum;
  }

  /**
   * Collective: prunes a snapshot with wide borders or many hubs, and leaves any other as it is.
   */
  public static Result pruneEdges(Worker worker, AssignedSnapshot snapshot) {
    SnapshotLayout layout = snapshot.layout();
    return pruneEdges(
        worker,
        snapshot,
        Pruning.selectPruning(layout) == Pruning.CLUSTERS,
        Pruning.hasManyHubs(layout));
  }

  /** Collective: ignores the cells of a negative rank, and the edges to them. */
  static Result pruneEdges(
      Worker worker, AssignedSnapshot snapshot, boolean byClusters, boolean byHubs) {
    if (!byClusters && !byHubs) {
      return new Result(Map.of(), snapshot.layout().boundaryVertexCount());
    }
    worker.reportProgress("prune", 0);
    EdgePruner pruner = new EdgePruner(worker, snapshot);
    pruner.readCells(byHubs);
    if (byClusters) {
      long cutEdgeCount = pruner.countCutEdges();
      for (PruningRound round : PruningRound.SCHEDULE) {
        pruner.runRound(round);
        if (pruner.countCutEdges() > (1 - MIN_PRUNED_SHARE) * cutEdgeCount) {
          break;
        }
      }
    }
    return pruner.collectResult();
  }

  /** Collective: reads the cells and prunes the hubs' edges. */
  private void readCells(boolean byHubs) {
    SnapshotLayout layout = snapshot.layout();
    HubEdgePruner hubPruner = new HubEdgePruner(layout);
    for (int cellIndex : snapshot.getCellsOfRank(exchange.getRank())) {
      exchange.checkAborted();
      CellArcs cell = readCell(cellIndex);
      CellEdges edges =
          new CellEdges(
              cell,
              layout.directed(),
              layout.weightFormat().float64(),
              other -> snapshot.rankOfCell()[other] >= 0);
      cells.put(cellIndex, edges);
      if (!retainsEdges) {
        edges.releaseEdges();
      }
      if (byHubs) {
        hubPruner.addCell(cell, edges);
      }
    }
    if (byHubs) {
      hubPruner.pruneEdges(exchange);
    }
  }

  private CellArcs readCell(int cellIndex) {
    return CellArcs.read(snapshot.openReader(), cellIndex, Direction.FORWARD);
  }

  private long countCutEdges() {
    Map<Integer, Long> counts =
        mapEdges(edges -> IntStream.range(0, edges.edgeCount).filter(edges::isCut).count());
    return Reductions.sumValue(exchange, counts.values().stream().mapToLong(count -> count).sum());
  }

  private void runRound(PruningRound round) {
    Map<Integer, SeedLabels> labels =
        mapEdges(edges -> SeedLabels.growClusters(edges, round.clusterSize()));
    fetchGhostValues(mapCells(edges -> getOfCell(labels, edges).fromSeed()));
    if (snapshot.layout().directed()) {
      fetchGhostValues(mapCells(edges -> getOfCell(labels, edges).toSeed()));
    }
    Function<CellEdges, ClusterGraph> buildGraph =
        edges -> new ClusterGraph(edges, getOfCell(labels, edges));
    Map<Integer, SortedMap<Integer, byte[]>> halos = exchangeHalos(buildGraph);
    pruneEdges(
        mapEdges(
            edges -> {
              List<byte[]> ownHalos = new ArrayList<>(getOfCell(halos, edges).values());
              return buildGraph
                  .apply(edges)
                  .findBeatenEdges(ownHalos, round, exchange::checkAborted);
            }));
  }

  /** Collective: returns the parts of each cell's halo, by the cell that sent them. */
  private Map<Integer, SortedMap<Integer, byte[]>> exchangeHalos(
      Function<CellEdges, ClusterGraph> buildGraph) {
    Map<Integer, SortedMap<Integer, byte[]>> halos = mapCells(_ -> new TreeMap<>());
    exchange.exchangeRecords(
        outbox ->
            visitEdges(
                edges ->
                    buildGraph
                        .apply(edges)
                        .encodeHalos()
                        .forEach(
                            (receiver, halo) ->
                                outbox
                                    .beginRecord(snapshot.rankOfCell()[receiver])
                                    .putVarLong(receiver)
                                    .putVarLong(edges.layout.cellIndex())
                                    .putByteArray(halo))),
        (_, records) -> {
          while (records.hasRemaining()) {
            Objects.requireNonNull(halos.get(records.getVarInt()))
                .put(records.getVarInt(), records.getByteArray());
          }
        });
    return halos;
  }

  /**
   * Collective: removes the beaten edges. Both cells of a cut edge must agree on it, so both learn
   * the lightest beaten weight between its ends, and remove each such edge of at least that weight.
   */
  private void pruneEdges(Map<Integer, BitSet> beatenByCell) {
    Map<Integer, Long2IntOpenHashMap> limitsByCell = mapCells(_ -> new Long2IntOpenHashMap());
    exchange.exchangeRecords(
        outbox -> visitEdges(edges -> sendCutEdges(outbox, edges, getOfCell(beatenByCell, edges))),
        (_, records) -> {
          while (records.hasRemaining()) {
            CellEdges edges = Objects.requireNonNull(cells.get(records.getVarInt()));
            int source = edges.findVertex(records.getVarLong());
            long ends = packEnds(edges, source, edges.findVertex(records.getVarLong()));
            getOfCell(limitsByCell, edges).mergeInt(ends, records.getInt(), Math::min);
          }
        });
    visitEdges(
        edges -> {
          BitSet beaten = getOfCell(beatenByCell, edges);
          Long2IntOpenHashMap limits = getOfCell(limitsByCell, edges);
          for (int edge = 0; edge < edges.edgeCount; edge++) {
            if (edges.isCut(edge)) {
              long ends = packEnds(edges, edges.sources[edge], edges.targets[edge]);
              int weightBits = Float.floatToRawIntBits(edges.weights[edge]);
              beaten.set(edge, weightBits >= limits.getOrDefault(ends, Integer.MAX_VALUE));
            }
          }
          edges.pruneEdges(beaten);
        });
  }

  private void sendCutEdges(Exchange.Outbox outbox, CellEdges edges, BitSet beaten) {
    for (int edge : beaten.stream().filter(edges::isCut).toArray()) {
      for (int end : new int[] {edges.sources[edge], edges.targets[edge]}) {
        outbox
            .beginRecord(snapshot.rankOfCell()[edges.getCellIndex(end)])
            .putVarLong(edges.getCellIndex(end))
            .putVarLong(edges.getAddress(edges.sources[edge]))
            .putVarLong(edges.getAddress(edges.targets[edge]))
            .putInt(Float.floatToRawIntBits(edges.weights[edge]));
      }
    }
  }

  private static long packEnds(CellEdges edges, int source, int target) {
    return edges.directed || source < target
        ? (long) source << 32 | target
        : (long) target << 32 | source;
  }

  private Result collectResult() {
    long count =
        mapEdges(CellEdges::countBoundaryVertices).values().stream().mapToLong(each -> each).sum();
    return new Result(
        mapCells(edges -> new PrunedCell(edges.listPrunedArcs())),
        Reductions.sumValue(exchange, count));
  }

  private void fetchGhostValues(Map<Integer, long[]> valuesByCell) {
    List<CellLayout> layouts = cells.values().stream().map(edges -> edges.layout).toList();
    GhostValues.fetchGhostValues(exchange, snapshot.rankOfCell(), layouts, valuesByCell);
  }

  /** Visits each cell while its edges are in memory. */
  private void visitEdges(Consumer<CellEdges> consumer) {
    for (CellEdges edges : cells.values()) {
      exchange.checkAborted();
      if (!retainsEdges) {
        edges.restoreEdges(readCell(edges.layout.cellIndex()));
      }
      consumer.accept(edges);
      if (!retainsEdges) {
        edges.releaseEdges();
      }
    }
  }

  private <T> Map<Integer, T> mapEdges(Function<CellEdges, T> function) {
    Map<Integer, T> results = new HashMap<>();
    visitEdges(edges -> results.put(edges.layout.cellIndex(), function.apply(edges)));
    return results;
  }

  /** Like {@link #mapEdges}, for a function that does not read the edges. */
  private <T> Map<Integer, T> mapCells(Function<CellEdges, T> function) {
    Map<Integer, T> results = new HashMap<>();
    for (CellEdges edges : cells.values()) {
      exchange.checkAborted();
      results.put(edges.layout.cellIndex(), function.apply(edges));
    }
    return results;
  }

  private static <T> T getOfCell(Map<Integer, T> valuesByCell, CellEdges edges) {
    return Objects.requireNonNull(valuesByCell.get(edges.layout.cellIndex()));
  }
}
