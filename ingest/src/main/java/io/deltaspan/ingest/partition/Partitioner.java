package io.deltaspan.ingest.partition;

import io.deltaspan.format.WeightFormat;
import io.deltaspan.ingest.records.RecordStore;
import io.deltaspan.runtime.Collectives;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Reductions;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Assigns the non-hub vertices to cells with small boundaries, from the topology alone.
 *
 * <p>This is multilevel partitioning with very few distributed levels, because the vertices are
 * spread by hash and every arc costs a message. One {@link Coarsening} shrinks the graph by a
 * factor of about 100. Once a graph is small enough, {@link RecursiveBisection} cuts it, and the
 * {@link BorderRefiner} then straightens the borders on each level. If a contraction leaves most of
 * the arcs, not counting {@link LongArcs}, the graph has no locality, and its clusters are packed
 * into cells as they are, like the small components and the vertices whose only neighbors are hubs.
 */
final class Partitioner {
  /** The load per seed is this many mean vertices, within the bounds on the seeds per cell. */
  private static final int VERTICES_PER_SEED = 32;

  private static final int MAX_SEEDS_PER_CELL = 256;
  private static final int MIN_SEEDS_PER_CELL = 16;

  /** A graph with fewer vertices per cell is not contracted further. */
  private static final int MIN_CONTRACTED_VERTICES_PER_CELL = 64;

  /**
   * A graph is gathered and bisected if it is within the vertex limit and one of the arc limits.
   */
  private static final int GATHERED_VERTICES_PER_CELL = 2048;

  private static final int GATHERED_ARCS_PER_CELL = 768;

  /** A contraction that exceeds either limit has found no locality. */
  private static final double MAX_KEPT_ARC_SHARE = 0.5;

  private static final int MAX_CLUSTER_DEGREE = 48;

  /**
   * A level that keeps a larger share of the vertices is the last, since clusters that only {@link
   * LongArcs} connect never merge.
   */
  private static final double MAX_KEPT_VERTEX_SHARE = 0.8;

  /** A large coarse graph with a smaller share of adjacent clusters loses its single long arcs. */
  private static final double MIN_ADJACENT_SHARE = 0.85;

  /** The size of a level's graph, without the vertices that have no arcs. */
  private record Size(long vertexCount, long arcCount, long adjacentArcCount, long load) {}

  /**
   * The cells of a level, and at least one end of each of its cut edges. Cells that were packed
   * without regard to the edges have no candidates, since most of their vertices are on a border.
   */
  private record Level(CellAssignment assignment, BitSet borderCandidates) {}

  private final Exchange exchange;

  private final LoadMemory memory;
  private final WorkerShares shares;

  /** A graph with more arcs is too large to gather. */
  private final long maxArcCount;

  /** Changes only if the graph has no locality, before any vertex has a cell. */
  private CellPlan plan;

  private Partitioner(Exchange exchange, CellPlan plan, LoadMemory memory, WorkerShares shares) {
    this.exchange = exchange;
    this.plan = plan;
    this.memory = memory;
    this.shares = shares;
    maxArcCount =
        Math.max(memory.getMaxGatheredArcs(), (long) GATHERED_ARCS_PER_CELL * plan.cellCount());
  }

  /**
   * Collective: overwrites the degrees of {@code input}, and keeps {@code edges}, its {@link
   * EdgeRecords}.
   */
  static CellAssignment assignCells(
      Exchange exchange,
      InputGraph input,
      RecordStore edges,
      HubTable hubs,
      WeightFormat format,
      boolean twoWayRows,
      PartitionOptions options,
      LoadMemory memory) {
    HandleCodec codec = input.handles().codec();
    int rank = exchange.getRank();
    int[] degrees = input.degrees();
    hubs.forEachOwnHub(codec, rank, (vertex, _) -> degrees[vertex] = 0);
    long[] hubEdgeCount = {0};
    DistributedGraph graph =
        DistributedGraph.distributeEdges(
            exchange,
            degrees,
            0,
            sink ->
                edges.readRecords(
                    (columns, count) ->
                        hubEdgeCount[0] += addEdges(columns, count, codec, rank, format, sink)));
    CellPlan plan =
        CellPlan.planCells(
            exchange,
            degrees,
            hubs.getHubCount(),
            Reductions.sumValue(exchange, hubEdgeCount[0]),
            options.maxCellVertexCount(),
            memory.countCellsPerWorker(
                (twoWayRows ? 2 : 1) * input.edgeCount(), format.toDistanceLayout().getWordCount()),
            memory.getMaxCellEdges(),
            memory.getMaxPayloadEdges());
    int[] loads = plan.convertToLoads(degrees);
    Partitioner partitioner = new Partitioner(exchange, plan, memory, input.shares());
    Level level =
        partitioner.partitionLevel(graph, loads, Long.MAX_VALUE, BorderRefiner.Strategy.FINE_FLOW);
    return CellSplitter.enforceLimit(exchange, graph, loads, level.assignment(), partitioner.plan);
  }

  /** Adds the edges between distinct non-hubs, and returns the number of hub-to-hub edges. */
  private static int addEdges(
      long[][] columns,
      int count,
      HandleCodec codec,
      int rank,
      WeightFormat format,
      DistributedGraph.EdgeSink sink) {
    int hubEdgeCount = 0;
    for (int row = 0; row < count; row++) {
      long home = columns[EdgeRecords.HOME][row];
      long other = columns[EdgeRecords.OTHER][row] >>> 1;
      long handle = codec.pack(rank, (int) (home >>> 1));
      hubEdgeCount += (int) home & 1;
      if (!EdgeRecords.isHub(other) && handle != other >>> 1) {
        sink.addEdge(
            handle, other >>> 1, classifyLength(columns[EdgeRecords.WEIGHT][row], format), 1);
      }
    }
    return hubEdgeCount;
  }

  private static int classifyLength(long weight, WeightFormat format) {
    long exponent =
        format.float64()
            ? Math.getExponent(Double.longBitsToDouble(weight)) + ArcArray.MAX_LENGTH_CLASS / 2
            : Long.SIZE - Long.numberOfLeadingZeros(weight);
    return Math.clamp(exponent, 0, ArcArray.MAX_LENGTH_CLASS);
  }

  private Level partitionLevel(
      DistributedGraph graph, int[] loads, long fineVertexCount, BorderRefiner.Strategy strategy) {
    Size size =
        Reductions.reduceRecord(
            exchange,
            new Size(
                graph.countConnectedVertices(),
                graph.getArcCount(),
                0,
                graph.sumConnectedLoads(loads)),
            Exchange.Reducer.SUM);
    long cellCount = plan.cellCount();
    boolean isLastLevel = size.vertexCount() > MAX_KEPT_VERTEX_SHARE * fineVertexCount;
    boolean gatherable =
        size.arcCount() <= maxArcCount
            && (isLastLevel || size.vertexCount() <= GATHERED_VERTICES_PER_CELL * cellCount);
    double meanLoad = (double) size.load() / Math.max(1, size.vertexCount());
    boolean contractible = meanLoad * MIN_CONTRACTED_VERTICES_PER_CELL <= plan.maxCellLoad();
    if (cellCount == 1 || !(gatherable || contractible)) {
      return packVertices(loads, cellCount == 1 ? new BitSet() : selectAll(loads.length));
    }
    if (isLastLevel && !gatherable) {
      return packWithoutLocality(loads);
    }
    Level level;
    if (gatherable) {
      CellAssignment assignment =
          memory.runBisection(
              size.arcCount(),
              () -> RecursiveBisection.assignConnected(exchange, graph, loads, size.load(), plan));
      assignment.packUnassigned(exchange, loads);
      level = new Level(assignment, selectAll(loads.length));
    } else {
      double loadPerSeed =
          Math.clamp(
              VERTICES_PER_SEED * meanLoad,
              (double) plan.maxCellLoad() / MAX_SEEDS_PER_CELL,
              (double) plan.maxCellLoad() / MIN_SEEDS_PER_CELL);
      level =
          partitionClusters(
              Coarsening.contractGraph(exchange, graph, loads, loadPerSeed, shares, memory.store()),
              size);
    }
    BorderRefiner refiner =
        new BorderRefiner(
            exchange,
            graph,
            loads,
            level.assignment(),
            plan.maxCellLoad(),
            shares,
            memory.getMaxBorderArcs());
    return new Level(level.assignment(), refiner.refineBorders(level.borderCandidates(), strategy));
  }

  /** Partitions the graph of the clusters, unless it shows that the fine graph has no locality. */
  private Level partitionCoarseGraph(ClusterEdges edges, int[] loads, Size fine) {
    Size size =
        Reductions.reduceRecord(
            exchange,
            new Size(
                Arrays.stream(edges.degrees()).filter(degree -> degree > 0).count(),
                2 * edges.edges().getRecordCount(),
                2 * edges.adjacentCount(),
                0),
            Exchange.Reducer.SUM);
    boolean isLarge = size.arcCount() > maxArcCount;
    if (isLarge
        && (size.adjacentArcCount() > MAX_KEPT_ARC_SHARE * fine.arcCount()
            || size.adjacentArcCount() > MAX_CLUSTER_DEGREE * size.vertexCount())) {
      edges.edges().clear();
      return packWithoutLocality(loads);
    }
    DistributedGraph graph = edges.buildGraph(exchange);
    if (isLarge && size.adjacentArcCount() < MIN_ADJACENT_SHARE * size.arcCount()) {
      // No contraction merges links between random clusters, and they hide the borders.
      graph = LongArcs.markLongArcs(exchange, graph, true);
    }
    return partitionLevel(graph, loads, fine.vertexCount(), BorderRefiner.Strategy.COARSE_SEARCH);
  }

  /** Partitions the clusters and projects the result onto the fine graph. */
  private Level partitionClusters(Coarsening coarsening, Size fine) {
    Level coarse = partitionCoarseGraph(coarsening.edges(), coarsening.loads(), fine);
    HandleCodec codec = HandleCodec.forOwnerCount(exchange.getWorkerCount());
    long[] clusters = coarsening.clusterOfVertex();
    int[] cells = new int[clusters.length];
    BitSet candidates = new BitSet(cells.length);
    Collectives.forEachSlice(
        exchange,
        clusters.length,
        memory.getMaxRequestCount(),
        (start, end) -> {
          long[] keys = new long[end - start];
          int[] ranks = new int[keys.length];
          int keyCount = 0;
          for (int vertex = start; vertex < end; vertex++) {
            if (clusters[vertex] != RegionGrowth.UNLABELED) {
              keys[keyCount] = codec.getIndex(clusters[vertex]);
              ranks[keyCount++] = codec.getOwner(clusters[vertex]);
            }
          }
          Collectives.queryOwners(
              exchange,
              keys,
              ranks,
              keyCount,
              (batch, count) -> {
                for (int row = 0; row < count; row++) {
                  int cluster = (int) batch[row];
                  batch[row] =
                      2L * coarse.assignment().cellOfVertex()[cluster]
                          + (coarse.borderCandidates().get(cluster) ? 1 : 0);
                }
              });
          for (int vertex = start, key = 0; vertex < end; vertex++) {
            long flaggedCell = clusters[vertex] == RegionGrowth.UNLABELED ? 0 : keys[key++];
            cells[vertex] = (int) (flaggedCell >>> 1);
            if ((flaggedCell & 1) == 1) {
              candidates.set(vertex);
            }
          }
        });
    return new Level(new CellAssignment(plan.cellCount(), cells), candidates);
  }

  private Level packWithoutLocality(int[] loads) {
    plan = plan.divideCells(memory.countPiecesOfCutCell(plan.maxCellLoad()));
    return packVertices(loads, new BitSet());
  }

  private Level packVertices(int[] loads, BitSet borderCandidates) {
    CellAssignment assignment = new CellAssignment(plan.cellCount(), new int[loads.length]);
    Arrays.fill(assignment.cellOfVertex(), CellAssignment.UNASSIGNED);
    assignment.packUnassigned(exchange, loads);
    return new Level(assignment, borderCandidates);
  }

  private static BitSet selectAll(int vertexCount) {
    BitSet vertices = new BitSet(vertexCount);
    vertices.set(0, vertexCount);
    return vertices;
  }
}
