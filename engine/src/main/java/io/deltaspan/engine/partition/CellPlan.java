package io.deltaspan.engine.partition;

import io.deltaspan.transport.Exchange;
import java.util.Arrays;

/**
 * The number and size of the cells.
 *
 * <p>Size is measured as load. A non-hub vertex has a load of its degree, but at least {@code
 * minVertexLoad}, so one limit bounds both the vertices and the edges of a cell.
 *
 * @param maxCellLoad no cell exceeds this load
 * @param hubCellCount the fewest cells over which hubs and hub-to-hub edges may be spread
 */
record CellPlan(int cellCount, int minVertexLoad, long maxCellLoad, int hubCellCount) {
  /** Loads of vertices and clusters saturate here, far above any {@code maxCellLoad}. */
  static final int MAX_LOAD = 1 << 30;

  private static final int MAX_AUTOMATIC_VERTICES = 1 << 18;
  private static final int MIN_AUTOMATIC_VERTICES = 1 << 14;
  private static final int MIN_AUTOMATIC_EDGES = 1 << 16;
  private static final int MAX_VERTEX_LOAD_FLOOR = 8;
  private static final int CELLS_PER_WORKER = 3;

  /** The mean load as a share of the limit. The remainder lets borders move to smaller cuts. */
  private static final double FILL_RATIO = 0.92;

  /**
   * Collective.
   *
   * @param degrees the degree of each vertex of this worker, or 0 for a hub
   * @param hubEdgeCount the number of edges between two hubs in the whole graph
   */
  static CellPlan planCells(
      Exchange exchange, int[] degrees, int hubCount, long hubEdgeCount, int requestedVertices) {
    long[] totals = {0, 0};
    for (int degree : degrees) {
      totals[0] += Integer.signum(degree);
      totals[1] += degree;
    }
    totals = exchange.allReduce(totals, Exchange.Reducer.SUM);
    int minVertexLoad =
        Math.clamp(Math.ceilDiv(totals[1], Math.max(1, totals[0])), 1, MAX_VERTEX_LOAD_FLOOR);
    long totalLoad =
        Collectives.sumValue(
            exchange,
            Arrays.stream(degrees)
                .filter(degree -> degree > 0)
                .mapToLong(degree -> Math.max(degree, minVertexLoad))
                .sum());

    boolean automatic = requestedVertices == PartitionOptions.AUTOMATIC;
    long maxVertices = automatic ? MAX_AUTOMATIC_VERTICES : requestedVertices;
    long maxLoad = maxVertices * minVertexLoad;
    long workerCount = exchange.getWorkerCount();
    long parallelCount = automatic ? CELLS_PER_WORKER * workerCount : 1;
    long hubCellCount =
        Math.max(
            Math.max(
                Math.ceilDiv(hubEdgeCount, maxVertices * MAX_VERTEX_LOAD_FLOOR / 2),
                Math.ceilDiv(hubCount, maxVertices)),
            Math.clamp(hubEdgeCount / MIN_AUTOMATIC_EDGES, 1, parallelCount));
    long usefulCount =
        Math.max(totals[0] / MIN_AUTOMATIC_VERTICES, totals[1] / (2 * MIN_AUTOMATIC_EDGES));
    long requiredCount =
        totalLoad <= maxLoad ? 1 : (long) Math.ceil(totalLoad / FILL_RATIO / maxLoad);
    long cellCount =
        Math.max(Math.max(requiredCount, hubCellCount), Math.min(usefulCount, parallelCount));
    if (automatic && cellCount > workerCount) {
      cellCount = Math.ceilDiv(cellCount, workerCount) * workerCount;
    }
    if (automatic && cellCount > 1) {
      maxLoad =
          Math.clamp((long) (totalLoad / FILL_RATIO / cellCount), MIN_AUTOMATIC_VERTICES, maxLoad);
    }
    return new CellPlan(
        Math.toIntExact(cellCount), minVertexLoad, maxLoad, Math.toIntExact(hubCellCount));
  }

  /**
   * Returns the load of each vertex. A hub, whose element of {@code degrees} is 0, has none. A
   * vertex cannot be split, so it counts as half a cell at most.
   */
  int[] computeLoads(int[] degrees) {
    int maxVertexLoad = (int) Math.max(minVertexLoad, maxCellLoad / 2);
    return Arrays.stream(degrees)
        .map(degree -> degree == 0 ? 0 : Math.clamp(degree, minVertexLoad, maxVertexLoad))
        .toArray();
  }

  /** Returns the number of cells that hold {@code load} when filled as planned. */
  long countCellsFor(long load) {
    return (long) Math.ceil(load / (FILL_RATIO * maxCellLoad));
  }
}
