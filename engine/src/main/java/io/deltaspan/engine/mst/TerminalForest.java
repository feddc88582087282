package io.deltaspan.engine.mst;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.PartSink;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.format.snapshot.VertexAddress;
import io.deltaspan.runtime.DecimalSums;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Reductions;
import io.deltaspan.runtime.WorkCounters;
import io.deltaspan.runtime.Worker;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A forest that connects chosen vertices and weighs at most twice the optimum (Mehlhorn, "A faster
 * approximation algorithm for the Steiner problem in graphs", 1988; journal/terminal-forests.md).
 *
 * <ol>
 *   <li>Each vertex joins the {@link TerminalRegions region} of its nearest terminal. Its parent is
 *       the edge of the lowest id that continues a path from there.
 *   <li>The {@link TerminalLinks} between the regions yield a spanning forest of the terminals.
 *   <li>Each link of that forest is followed from both ends along the parents, with one superstep
 *       per cell that a path enters.
 * </ol>
 *
 * <p>The paths are subtrees of disjoint regions, so their union has no cycle and needs no pruning.
 */
public final class TerminalForest {
  public static final int MAX_TERMINAL_COUNT = 100_000;

  private static final int NO_PARENT = -1;

  /** A path enters {@code vertex} of {@code cell} over the cut edge with this id. */
  private record Crossing(int cell, int vertex, long edgeId) {}

  private final Exchange exchange;
  private final AssignedSnapshot snapshot;
  private final int[] cellIndexes;
  private final StoredCell[] cells;
  private final UnsortedEdges rows = new UnsortedEdges();
  private final ForestMarks marks;

  /** By slot and local index; of a hub or mirror, the best among the cell's own edges. */
  private final int[][] parents;

  private final BitSet[] visited;
  private final List<Crossing> outgoing = new ArrayList<>();
  private final BitSet reachedHubs = new BitSet();

  private TerminalForest(Exchange exchange, AssignedSnapshot snapshot) {
    this.exchange = exchange;
    this.snapshot = snapshot;
    cellIndexes = snapshot.getCellsOfRank(exchange.getRank());
    cells = new StoredCell[cellIndexes.length];
    parents = new int[cells.length][];
    visited = Stream.generate(BitSet::new).limit(cells.length).toArray(BitSet[]::new);
    marks = new ForestMarks(snapshot.layout(), cellIndexes);
  }

  /**
   * Collective: writes one {@code ForestPart} per cell to {@code sink}. The terminals are distinct.
   */
  public static ForestOutput runForest(
      Worker worker, AssignedSnapshot snapshot, long[] terminalAddresses, PartSink sink) {
    return new TerminalForest(worker.getExchange(), snapshot)
        .computeForest(worker, terminalAddresses, sink);
  }

  private ForestOutput computeForest(Worker worker, long[] terminalAddresses, PartSink sink) {
    for (int slot = 0; slot < cells.length; slot++) {
      exchange.checkAborted();
      worker.reportProgress("reading cells", 0.1 * slot / cells.length);
      cells[slot] = StoredCell.load(snapshot.openReader(), cellIndexes[slot]);
    }
    TerminalRegions regions = new TerminalRegions(worker, snapshot, cells, rows, terminalAddresses);
    TerminalLinks ownLinks =
        new TerminalLinks(terminalAddresses.length, regions.arithmetic.getWordCount());
    boolean overflows = false;
    for (int slot = 0; slot < cells.length; slot++) {
      exchange.checkAborted();
      worker.reportProgress("linking the terminals", 0.8 + 0.15 * slot / cells.length);
      overflows |= !scanCell(slot, regions, ownLinks);
    }
    List<TerminalLinks.Link> links = ownLinks.mergeForests(exchange);
    if (Reductions.matchAny(exchange, overflows)
        || links.stream().anyMatch(link -> link.order()[0] == WeightFormat.OVERFLOW)) {
      throw new DeltaspanException(
          ErrorCode.DISTANCE_OVERFLOW,
          "a distance from a terminal exceeds 2^63 - 3 units of the weights; load the graph with fewer --weight-decimals, or with --weight-type float64");
    }
    markPaths(links);
    marks.writeParts(sink);
    List<BigDecimal> totals =
        DecimalSums.sumAcrossWorkers(
            exchange, List.of(BigDecimal.valueOf(marks.getEdgeCount()), marks.getTotalWeight()));
    // A walk around the optimal tree uses each edge twice, and spans the terminals.
    BigDecimal lowerBound =
        links.stream()
            .map(link -> regions.toExactDecimal(link.order(), snapshot.layout().weightFormat()))
            .reduce(BigDecimal.ZERO, BigDecimal::add)
            .divide(BigDecimal.TWO)
            .stripTrailingZeros();
    return new ForestOutput(
        totals.get(0).longValueExact(),
        totals.get(1),
        terminalAddresses.length - links.size(),
        regions.counters.add(WorkCounters.collectTraffic(exchange)),
        lowerBound);
  }

  /** Selects the cell's parents and offers its links. Returns false if a distance overflows. */
  private boolean scanCell(int slot, TerminalRegions regions, TerminalLinks links) {
    StoredCell cell = cells[slot];
    int firstGhost = cell.getLayout().getFirstGhost();
    parents[slot] = new int[firstGhost];
    Arrays.fill(parents[slot], NO_PARENT);
    rows.unpackCell(cell);
    int[] sources = rows.sources;
    int[] targets = rows.targets;
    DistanceLayout arithmetic = regions.arithmetic;
    long[] distances = regions.distances[slot];
    long[] sum = new long[arithmetic.getWordCount()];
    for (int edge = 0; edge < rows.count; edge++) {
      if (sources[edge] == targets[edge] || !regions.isReached(slot, sources[edge])) {
        continue;
      }
      boolean isForward =
          arithmetic.compareDistances(distances, sources[edge], distances, targets[edge]) < 0;
      int near = isForward ? sources[edge] : targets[edge];
      int far = isForward ? targets[edge] : sources[edge];
      if (regions.overflows(slot, far)) {
        return false;
      }
      regions.convertWeight(rows.weights[edge], sum);
      arithmetic.addDistances(sum, 0, distances, near, sum, 0);
      if (regions.getTerminal(slot, near) != regions.getTerminal(slot, far)) {
        if (sources[edge] < firstGhost) {
          arithmetic.addDistances(sum, 0, distances, far, sum, 0);
          sum[sum.length - 1] = cell.getEdgeId(edge);
          links.offerLink(
              sum,
              regions.getTerminal(slot, near),
              regions.getTerminal(slot, far),
              cellIndexes[slot],
              edge);
        }
      } else if (far < firstGhost
          && arithmetic.compareDistances(sum, 0, distances, far) == 0
          && parents[slot][far] == NO_PARENT) {
        parents[slot][far] = edge;
      }
    }
    return true;
  }

  /** Returns the parent's id less 1, since 2^63 - 1 is a legal id and here means no parent. */
  private long getParentKey(int slot, int vertex) {
    int edge = parents[slot][vertex];
    return edge == NO_PARENT ? Long.MAX_VALUE : cells[slot].getEdgeId(edge) - 1;
  }

  /**
   * Collective: returns, by hub index, the slot and the local index at which this worker has its
   * parent.
   */
  private Map<Integer, int[]> locateHubParents() {
    long[] parentKeys = new long[snapshot.layout().hubCount()];
    Arrays.fill(parentKeys, Long.MAX_VALUE);
    Map<Integer, int[]> locations = new HashMap<>();
    for (int slot = 0; slot < cells.length; slot++) {
      CellLayout layout = cells[slot].getLayout();
      for (int vertex = layout.firstHub(); vertex < layout.getFirstGhost(); vertex++) {
        int hub = layout.hubIndexes()[vertex - layout.firstHub()];
        if (getParentKey(slot, vertex) < parentKeys[hub]) {
          parentKeys[hub] = getParentKey(slot, vertex);
          locations.put(hub, new int[] {slot, vertex});
        }
      }
    }
    long[] lowestKeys = exchange.allReduce(parentKeys, Exchange.Reducer.MIN);
    locations.keySet().removeIf(hub -> lowestKeys[hub] != parentKeys[hub]);
    return locations;
  }

  /** Collective: marks the links and the paths from their ends to the terminals. */
  private void markPaths(List<TerminalLinks.Link> links) {
    Map<Integer, int[]> hubParents = locateHubParents();
    for (TerminalLinks.Link link : links) {
      int slot = Arrays.binarySearch(cellIndexes, link.cell());
      if (slot >= 0) {
        int source = cells[slot].topology().getSource(link.edge());
        followPath(slot, source);
        followPath(slot, crossEdge(slot, link.edge(), source));
      }
    }
    while (true) {
      List<Crossing> incoming = new ArrayList<>();
      // The reduction lists the reached hubs, and -1 if any worker has sent a crossing.
      long[] reduction =
          exchange.runSuperstep(
              this::sendCrossings,
              (_, records) -> {
                while (records.hasRemaining()) {
                  incoming.add(
                      new Crossing(records.getVarInt(), records.getVarInt(), records.getVarLong()));
                }
              },
              (left, right) ->
                  LongStream.concat(Arrays.stream(left), Arrays.stream(right))
                      .distinct()
                      .sorted()
                      .toArray());
      if (reduction.length == 0) {
        return;
      }
      for (long hub : reduction) {
        int[] location = hubParents.remove((int) hub);
        if (location != null) {
          followPath(
              location[0], crossEdge(location[0], parents[location[0]][location[1]], location[1]));
        }
      }
      for (Crossing crossing : incoming) {
        int slot = Arrays.binarySearch(cellIndexes, crossing.cell);
        markIfPrimary(slot, cells[slot].countRowsUpTo(crossing.edgeId, 0) - 1);
        followPath(slot, crossing.vertex);
      }
    }
  }

  private long[] sendCrossings(Exchange.Outbox outbox) {
    for (Crossing crossing : outgoing) {
      outbox
          .beginRecord(snapshot.rankOfCell()[crossing.cell])
          .putVarLong(crossing.cell)
          .putVarLong(crossing.vertex)
          .putVarLong(crossing.edgeId);
    }
    long[] operand =
        LongStream.concat(
                outgoing.isEmpty() ? LongStream.empty() : LongStream.of(-1),
                reachedHubs.stream().asLongStream())
            .toArray();
    outgoing.clear();
    reachedHubs.clear();
    return operand;
  }

  /** Marks the parents from {@code start} on, up to a terminal, a marked path, a hub or a ghost. */
  private void followPath(int slot, int start) {
    CellLayout layout = cells[slot].getLayout();
    int vertex = start;
    while (vertex < layout.firstHub()
        && !visited[slot].get(vertex)
        && parents[slot][vertex] != NO_PARENT) {
      visited[slot].set(vertex);
      vertex = crossEdge(slot, parents[slot][vertex], vertex);
    }
    if (vertex >= layout.firstHub() && vertex < layout.getFirstGhost()) {
      reachedHubs.set(layout.hubIndexes()[vertex - layout.firstHub()]);
    }
  }

  /**
   * Marks {@code edge}, and returns its end that is not {@code from}. A ghost's owner continues.
   */
  private int crossEdge(int slot, int edge, int from) {
    StoredCell cell = cells[slot];
    markIfPrimary(slot, edge);
    int to = cell.topology().getSource(edge) ^ cell.topology().getTarget(edge) ^ from;
    int ghost = to - cell.getLayout().getFirstGhost();
    if (ghost >= 0) {
      long address = cell.getLayout().ghostAddresses()[ghost];
      outgoing.add(
          new Crossing(
              VertexAddress.getCellIndex(address),
              VertexAddress.getLocalIndex(address),
              cell.getEdgeId(edge)));
    }
    return to;
  }

  private void markIfPrimary(int slot, int edge) {
    if (cells[slot].topology().getSource(edge) < cells[slot].getLayout().getFirstGhost()) {
      marks.markEdge(ForestMarks.packOrigin(slot, edge), cells[slot].getWeight(edge));
    }
  }
}
