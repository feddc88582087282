package io.deltaspan.engine.partition;

import io.deltaspan.common.Hashing;
import io.deltaspan.transport.Exchange;
import java.util.Arrays;
import java.util.function.IntToLongFunction;

/**
 * The cell of each vertex of one worker. The element of a vertex without load, a hub, is arbitrary.
 */
record CellAssignment(int cellCount, int[] cellOfVertex) {
  static final int UNASSIGNED = -1;

  /** Collective: returns the load of each cell. */
  long[] sumLoads(Exchange exchange, int[] loads) {
    return sumPerCell(exchange, vertex -> loads[vertex]);
  }

  /** Collective: adds up a value of each assigned vertex per cell. */
  long[] sumPerCell(Exchange exchange, IntToLongFunction valueOfVertex) {
    long[] sums = new long[cellCount];
    for (int vertex = 0; vertex < cellOfVertex.length; vertex++) {
      if (cellOfVertex[vertex] != UNASSIGNED) {
        sums[cellOfVertex[vertex]] += valueOfVertex.applyAsLong(vertex);
      }
    }
    return exchange.allReduce(sums, Exchange.Reducer.SUM);
  }

  /**
   * Collective: packs the unassigned vertices into the cells below the mean load. The vertices of
   * all workers form one sequence, which is cut in proportion to the free capacities.
   */
  void packUnassigned(Exchange exchange, int[] loads) {
    long[] loadOfRank = new long[exchange.getWorkerCount()];
    for (int vertex = 0; vertex < loads.length; vertex++) {
      loadOfRank[exchange.getRank()] += cellOfVertex[vertex] == UNASSIGNED ? loads[vertex] : 0;
    }
    loadOfRank = exchange.allReduce(loadOfRank, Exchange.Reducer.SUM);
    long[] cellLoads = sumLoads(exchange, loads);
    long unassignedLoad = Arrays.stream(loadOfRank).sum();
    long meanLoad = Math.ceilDiv(unassignedLoad + Arrays.stream(cellLoads).sum(), cellCount);
    long[] capacities =
        Arrays.stream(cellLoads).map(load -> Math.max(0, meanLoad - load)).toArray();
    double scale = (double) Arrays.stream(capacities).sum() / Math.max(1, unassignedLoad);
    long position = Arrays.stream(loadOfRank, 0, exchange.getRank()).sum();
    int cell = 0;
    long cellEnd = capacities[0];
    for (int vertex = 0; vertex < loads.length; vertex++) {
      if (cellOfVertex[vertex] == UNASSIGNED) {
        while (cell + 1 < cellCount && (position + loads[vertex] / 2.0) * scale > cellEnd) {
          cellEnd += capacities[++cell];
        }
        cellOfVertex[vertex] = cell;
        position += loads[vertex];
      }
    }
  }

  /**
   * Collective: drops empty cells and splits those above the limit by hash, until none is left.
   * Only a graph without locality, or with clusters as large as cells, produces such cells.
   */
  CellAssignment enforceLimits(Exchange exchange, int[] loads, CellPlan plan) {
    CellAssignment current = this;
    for (int pass = 0; ; pass++) {
      long[] cellLoads = current.sumLoads(exchange, loads);
      long[] vertexCounts = current.sumPerCell(exchange, vertex -> Integer.signum(loads[vertex]));
      int[] firstPieces = new int[cellLoads.length + 1];
      boolean split = false;
      for (int cell = 0; cell < cellLoads.length; cell++) {
        long pieceCount =
            cellLoads[cell] <= plan.maxCellLoad() ? 1 : plan.countCellsFor(cellLoads[cell]);
        pieceCount = Math.min(pieceCount, vertexCounts[cell]);
        firstPieces[cell + 1] = firstPieces[cell] + (int) pieceCount;
        split |= pieceCount > 1;
      }
      long salt = Hashing.mixBits((long) pass << 32 | exchange.getRank());
      for (int vertex = 0; vertex < loads.length; vertex++) {
        int first = firstPieces[cellOfVertex[vertex]];
        int pieceCount = firstPieces[cellOfVertex[vertex] + 1] - first;
        cellOfVertex[vertex] =
            loads[vertex] == 0 ? 0 : first + Hashing.selectBucket(salt + vertex, pieceCount);
      }
      int pieceTotal = firstPieces[cellLoads.length];
      current = new CellAssignment(Math.max(pieceTotal, plan.hubCellCount()), cellOfVertex);
      if (!split) {
        return current;
      }
    }
  }
}
