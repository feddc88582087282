package io.deltaspan.ingest.partition;

import io.deltaspan.common.Hashing;
import io.deltaspan.runtime.Exchange;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;

/**
 * Guarantees the size limit of cells, which the heuristics only aim at, and drops empty cells. It
 * halves each overloaded cell until none is left: along a small cut if the cell is small enough to
 * gather, and otherwise by hash.
 */
final class CellSplitter {
  /** Later passes split by hash, which ends with certainty. */
  private static final int MAX_BISECTION_PASSES = 8;

  private CellSplitter() {}

  /** Collective: overwrites {@code assignment}. Hubs, which have no load, end up in cell 0. */
  static CellAssignment enforceLimit(
      Exchange exchange,
      DistributedGraph graph,
      int[] loads,
      CellAssignment assignment,
      CellPlan plan) {
    int[] cells = assignment.cellOfVertex();
    CellAssignment current = assignment;
    for (int pass = 0; ; pass++) {
      long[] cellLoads = current.sumLoads(exchange, loads);
      boolean split = Arrays.stream(cellLoads).anyMatch(load -> load > plan.maxCellLoad());
      byte[] sides = new byte[loads.length];
      if (split) {
        halveCells(exchange, graph, loads, cells, cellLoads, plan.maxCellLoad(), pass, sides);
      }
      int[] firstPieces = new int[cellLoads.length + 1];
      for (int cell = 0; cell < cellLoads.length; cell++) {
        firstPieces[cell + 1] =
            cellLoads[cell] > plan.maxCellLoad() ? 2 : Long.signum(cellLoads[cell]);
      }
      Grouping.accumulateCounts(firstPieces);
      renumberCells(cells, loads, firstPieces, sides);
      current =
          new CellAssignment(Math.max(firstPieces[cellLoads.length], plan.hubCellCount()), cells);
      if (!split) {
        return current;
      }
    }
  }

  private static void renumberCells(int[] cells, int[] loads, int[] firstPieces, byte[] sides) {
    for (int vertex = 0; vertex < cells.length; vertex++) {
      cells[vertex] = loads[vertex] == 0 ? 0 : firstPieces[cells[vertex]] + sides[vertex];
    }
  }

  private static void halveCells(
      Exchange exchange,
      DistributedGraph graph,
      int[] loads,
      int[] cells,
      long[] cellLoads,
      long maxCellLoad,
      int pass,
      byte[] sides) {
    long salt = Hashing.mixBits((long) pass << 32 | exchange.getRank());
    Long2ObjectMap<IntArrayList> members = new Long2ObjectOpenHashMap<>();
    for (int vertex = 0; vertex < loads.length; vertex++) {
      long cellLoad = loads[vertex] == 0 ? 0 : cellLoads[cells[vertex]];
      if (cellLoad > maxCellLoad && cellLoad <= 2 * maxCellLoad && pass < MAX_BISECTION_PASSES) {
        members.computeIfAbsent(cells[vertex], _ -> new IntArrayList()).add(vertex);
      } else if (cellLoad > maxCellLoad) {
        sides[vertex] = (byte) Hashing.selectBucket(salt + vertex, 2);
      }
    }
    new SubgraphBisections(graph, loads, members, sides, _ -> 0)
        .bisectSubgraphs(
            exchange,
            cell -> new int[] {(int) (cell % exchange.getWorkerCount())},
            (cell, subgraph, _) -> {
              long totalLoad = subgraph.sumLoads();
              long maxLoad = Math.min(maxCellLoad, Math.ceilDiv(3 * totalLoad, 5));
              Bisection.LoadRange range = new Bisection.LoadRange(totalLoad - maxLoad, maxLoad);
              return new MultilevelBisector(range, salt + cell)
                  .createBisection(subgraph, 1)
                  .toSolution();
            });
  }
}
