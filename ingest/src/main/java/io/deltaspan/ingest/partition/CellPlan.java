package io.deltaspan.ingest.partition;

import io.deltaspan.runtime.Exchange;
import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * The number and size of the cells.
 *
 * <p>Size is measured as load. A non-hub vertex has a load of its degree, but at least {@code
 * minVertexLoad}, so one limit bounds both the vertices and the edges of a cell.
 *
 * @param maxCellLoad no cell exceeds this load
 * @param hubCellCount the fewest cells over which hubs and hub-to-hub edges may be spread
 */
record CellPlan(
    int cellCount, int minVertexLoad, long maxCellLoad, int hubCellCount, int maxVertexLoad) {
  /** Loads of vertices and clusters saturate here, far above any {@code maxCellLoad}. */
  static final int MAX_LOAD = 1 << 30;

  private static final int MAX_AUTOMATIC_VERTICES = 1 << 18;
  private static final int MIN_AUTOMATIC_VERTICES = 1 << 14;
  private static final int MIN_AUTOMATIC_EDGES = 1 << 16;
  private static final int MAX_LOAD_FLOOR = 8;

  /** The mean load as a share of the limit. The remainder lets borders move to smaller cuts. */
  private static final double FILL_RATIO = 0.92;

  /**
   * Collective.
   *
   * @param degrees the degree of each vertex of this worker, or 0 for a hub
   * @param hubEdgeCount the number of edges between two hubs in the whole graph
   * @param maxPayloadEdges the most edges of a cell whose attributes and text ids fit the memory
   */
  static CellPlan planCells(
      Exchange exchange,
      int[] degrees,
      int hubCount,
      long hubEdgeCount,
      int requestedVertices,
      long cellsPerWorker,
      long maxCellEdges,
      long maxPayloadEdges) {
    long[] loadOfFloor = sumLoadsByFloor(exchange, countByDegree(degrees));
    long degreeSum = loadOfFloor[1];
    long vertexCount = loadOfFloor[0];
    int floor = Math.clamp(Math.ceilDiv(degreeSum, Math.max(1, vertexCount)), 1, MAX_LOAD_FLOOR);
    boolean automatic = requestedVertices == PartitionOptions.AUTOMATIC;
    long maxVertices = automatic ? MAX_AUTOMATIC_VERTICES : requestedVertices;
    long workerCount = exchange.getWorkerCount();
    long parallelCount = automatic ? cellsPerWorker * workerCount : 1;

    long hubCellCount =
        LongStream.of(
                Math.ceilDiv(hubEdgeCount, maxVertices * MAX_LOAD_FLOOR / 2),
                Math.ceilDiv(hubCount, maxVertices),
                automatic ? Math.ceilDiv(hubEdgeCount, maxPayloadEdges) : 1,
                Math.clamp(hubEdgeCount / MIN_AUTOMATIC_EDGES, 1, parallelCount))
            .max()
            .orElseThrow();
    long maxLoad = maxVertices * floor;
    long requiredCount =
        loadOfFloor[floor] <= maxLoad ? 1 : divideLoad(loadOfFloor[floor], maxLoad);
    long usefulCount =
        Math.max(
            vertexCount / MIN_AUTOMATIC_VERTICES,
            degreeSum
                / (2L * Math.clamp(maxCellEdges, MIN_AUTOMATIC_EDGES / 4, MIN_AUTOMATIC_EDGES)));
    long cellCount =
        Math.max(Math.max(requiredCount, hubCellCount), Math.min(usefulCount, parallelCount));
    if (automatic) {
      // An edge to a hub has one end in degreeSum, and any other edge has two.
      cellCount = Math.max(cellCount, Math.ceilDiv(degreeSum, maxPayloadEdges));
    }
    if (automatic && cellCount > 1) {
      cellCount =
          cellCount <= workerCount ? cellCount : Math.ceilDiv(cellCount, workerCount) * workerCount;
      // The lowest floor that still bounds the vertices balances the edges best.
      while (floor > 1
          && divideLoad(loadOfFloor[floor - 1], cellCount) <= maxVertices * (floor - 1)) {
        floor--;
      }
      maxLoad =
          Math.clamp(
              divideLoad(loadOfFloor[floor], cellCount),
              Math.min(MIN_AUTOMATIC_VERTICES, maxPayloadEdges),
              maxVertices * floor);
    }
    return new CellPlan(
        Math.toIntExact(cellCount),
        floor,
        maxLoad,
        Math.toIntExact(hubCellCount),
        (int) Math.max(floor, maxLoad / 2));
  }

  /**
   * Returns the vertices of each degree up to the highest floor, and then the edge ends beyond it.
   */
  private static long[] countByDegree(int[] degrees) {
    long[] counts = new long[MAX_LOAD_FLOOR + 2];
    long excessSum = 0;
    for (int degree : degrees) {
      counts[Math.min(degree, MAX_LOAD_FLOOR)]++;
      excessSum += Math.max(0, degree - MAX_LOAD_FLOOR);
    }
    counts[MAX_LOAD_FLOOR + 1] = excessSum;
    return counts;
  }

  /** Collective: returns the vertex count, and the graph's load at each {@code minVertexLoad}. */
  private static long[] sumLoadsByFloor(Exchange exchange, long[] countOfDegree) {
    long[] sums = new long[MAX_LOAD_FLOOR + 1];
    Arrays.fill(sums, 1, sums.length, countOfDegree[MAX_LOAD_FLOOR + 1]);
    for (int degree = 1; degree <= MAX_LOAD_FLOOR; degree++) {
      sums[0] += countOfDegree[degree];
      for (int floor = 1; floor <= MAX_LOAD_FLOOR; floor++) {
        sums[floor] += countOfDegree[degree] * Math.max(degree, floor);
      }
    }
    return exchange.allReduce(sums, Exchange.Reducer.SUM);
  }

  /** Returns the cell count for a load limit, or the load limit for a cell count. */
  private static long divideLoad(long totalLoad, long divisor) {
    return (long) Math.ceil(totalLoad / (FILL_RATIO * divisor));
  }

  /**
   * Overwrites each degree with the load of its vertex, and returns the array. A hub, whose element
   * of {@code degrees} is 0, has none. A vertex cannot be split, so it counts as half a cell at
   * most.
   */
  int[] convertToLoads(int[] degrees) {

    Arrays.setAll(
        degrees,
        vertex ->
            degrees[vertex] == 0 ? 0 : Math.clamp(degrees[vertex], minVertexLoad, maxVertexLoad));
    return degrees;
  }

  /** Returns this plan with each cell divided into {@code pieceCount}. */
  CellPlan divideCells(int pieceCount) {
    return new CellPlan(
        Math.multiplyExact(cellCount, pieceCount),
        minVertexLoad,
        Math.max(maxCellLoad / pieceCount, maxVertexLoad),
        hubCellCount,
        maxVertexLoad);
  }

  /** Returns the number of cells that hold {@code load} when filled as planned. */
  long countCellsFor(long load) {
    return divideLoad(load, maxCellLoad);
  }
}
