package io.deltaspan.ingest.partition;

import io.deltaspan.runtime.Exchange;
import java.util.Arrays;

/**
 * The cell of each vertex of one worker. The element of a vertex without load, a hub, is arbitrary.
 */
record CellAssignment(int cellCount, int[] cellOfVertex) {
  static final int UNASSIGNED = -1;

  /** Collective: returns the load of each cell. */
  long[] sumLoads(Exchange exchange, int[] loads) {
    return exchange.allReduce(sumOwnLoads(loads), Exchange.Reducer.SUM);
  }

  private long[] sumOwnLoads(int[] loads) {
    long[] sums = new long[cellCount];
    for (int vertex = 0; vertex < cellOfVertex.length; vertex++) {
      if (cellOfVertex[vertex] != UNASSIGNED) {
        sums[cellOfVertex[vertex]] += loads[vertex];
      }
    }
    return sums;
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
}
