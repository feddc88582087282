package io.deltaspan.ingest.partition;

import io.deltaspan.format.WeightFormat;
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

  /** A large coarse graph with a smaller share of adjacent clusters loses its single long arcs. */
  private static final double MIN_ADJACENT_SHARE = 0.85;

  /** Up to 7 parallel input edges count toward a cut. */
  private static final int INPUT_WEIGHT_BITS = 3;

  /** The {@code finerArcCount} of the input graph. */
  private static final long NO_FINER_LEVEL = Long.MAX_VALUE;

  /**
   * The cells of a level, and at least one end of each of its cut edges. Cells that were packed
   * without regard to the edges have no candidates, since most of their vertices are on a border.
   */
  private record Level(CellAssignment assignment, BitSet borderCandidates) {}

  private final Exchange exchange;
  private final CellPlan plan;
  private final LoadMemory memory;

  private Partitioner(Exchange exchange, CellPlan plan, LoadMemory memory) {
    this.memory = memory;
    this.exchange = exchange;
    this.plan = plan;
  }

  /** Collective: overwrites the degrees of {@code input}. */
  static CellAssignment assignCells(
      Exchange exchange,
      InputGraph input,
      HubTable hubs,
      WeightFormat format,
      PartitionOptions options,
      LoadMemory memory) {
    HandleCodec codec = HandleCodec.forOwnerCount(exchange.getWorkerCount());
    int[] degrees = input.degrees();
    for (int vertex = 0; vertex < degrees.length; vertex++) {
      if (hubs.findHubIndex(codec.pack(exchange.getRank(), vertex)) != HubTable.NOT_A_HUB) {
        degrees[vertex] = 0;
      }
    }
    long[] hubEdgeCount = {0};
    DistributedGraph graph =
        DistributedGraph.distributeEdges(
            exchange,
            degrees,
            INPUT_WEIGHT_BITS,
            sink ->
                input
                    .chunks()
                    .forEach(chunk -> hubEdgeCount[0] += addEdges(chunk, hubs, format, sink)));
    CellPlan plan =
        CellPlan.planCells(
            exchange,
            degrees,
            hubs.getHubCount(),
            Reductions.sumValue(exchange, hubEdgeCount[0]),
            options.maxCellVertexCount(),
            memory.countCellsPerWorker(input.edgeCount()));
    int[] loads = plan.convertToLoads(degrees);
    Level level =
        new Partitioner(exchange, plan, memory).partitionLevel(graph, loads, NO_FINER_LEVEL);
    return CellSplitter.enforceLimit(exchange, graph, loads, level.assignment(), plan);
  }

  /** Adds the edges between distinct non-hubs, and returns the number of hub-to-hub edges. */
  private static int addEdges(
      EdgeChunk chunk, HubTable hubs, WeightFormat format, DistributedGraph.EdgeSink sink) {
    long[] sources = chunk.sources().readLongs();
    long[] targets = chunk.targets().readLongs();
    long[] weights = chunk.weights().readLongs();
    int hubEdgeCount = 0;
    for (int edge = 0; edge < sources.length; edge++) {
      boolean sourceIsHub = hubs.findHubIndex(sources[edge]) != HubTable.NOT_A_HUB;
      boolean targetIsHub = hubs.findHubIndex(targets[edge]) != HubTable.NOT_A_HUB;
      if (sourceIsHub && targetIsHub) {
        hubEdgeCount++;
      } else if (!sourceIsHub && !targetIsHub && sources[edge] != targets[edge]) {
        sink.addEdge(sources[edge], targets[edge], classifyLength(weights[edge], format), 1);
      }
    }
    return hubEdgeCount;
  }

  private static int classifyLength(long weight, WeightFormat format) {
    long exponent =
        format.float64()
            ? Math.getExponent(Double.longBitsToDouble(weight))
                + DistributedGraph.MAX_LENGTH_CLASS / 2
            : Long.SIZE - Long.numberOfLeadingZeros(weight);
    return Math.clamp(exponent, 0, DistributedGraph.MAX_LENGTH_CLASS);
  }

  private Level partitionLevel(DistributedGraph graph, int[] loads, long finerArcCount) {
    boolean finest = finerArcCount == NO_FINER_LEVEL;
    long[] totals =
        exchange.allReduce(
            new long[] {
              graph.countConnectedVertices(),
              graph.getArcCount(),
              graph.sumConnectedLoads(loads),
              finest ? 0 : graph.countAdjacentArcs()
            },
            Exchange.Reducer.SUM);
    long vertexCount = totals[0];
    long arcCount = totals[1];
    long adjacentArcCount = totals[3];
    long cellCount = plan.cellCount();
    long maxArcCount = Math.max(memory.getMaxGatheredArcs(), GATHERED_ARCS_PER_CELL * cellCount);
    boolean withoutLocality =
        !finest
            && arcCount > maxArcCount
            && (adjacentArcCount > MAX_KEPT_ARC_SHARE * finerArcCount
                || adjacentArcCount > MAX_CLUSTER_DEGREE * vertexCount);
    if (!finest
        && !withoutLocality
        && arcCount > maxArcCount
        && adjacentArcCount < MIN_ADJACENT_SHARE * arcCount) {
      // No contraction merges links between random clusters, and they hide the borders.
      graph = LongArcs.markLongArcs(exchange, graph.offsets(), graph.arcs(), true);
      arcCount = Reductions.sumValue(exchange, graph.getArcCount());
    }
    boolean gatherable =
        arcCount <= maxArcCount && vertexCount <= GATHERED_VERTICES_PER_CELL * cellCount;
    double meanLoad = (double) totals[2] / Math.max(1, vertexCount);
    boolean contractible =
        !withoutLocality && meanLoad * MIN_CONTRACTED_VERTICES_PER_CELL <= plan.maxCellLoad();
    if (cellCount == 1 || !(gatherable || contractible)) {
      return packVertices(loads, withoutLocality ? new BitSet() : selectAll(loads.length));
    }
    Level level;
    if (gatherable) {
      CellAssignment assignment =
          RecursiveBisection.assignConnected(exchange, graph, loads, totals[2], plan);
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
              Coarsening.contractGraph(exchange, graph, loads, loadPerSeed, memory.store()),
              arcCount);
    }
    BorderRefiner refiner =
        new BorderRefiner(exchange, graph, loads, level.assignment(), plan.maxCellLoad());
    BorderRefiner.Strategy strategy =
        finest ? BorderRefiner.Strategy.FINE_FLOW : BorderRefiner.Strategy.COARSE_SEARCH;
    return new Level(level.assignment(), refiner.refineBorders(level.borderCandidates(), strategy));
  }

  /** Partitions the coarse graph and projects the result onto the fine one. */
  private Level partitionClusters(Coarsening coarsening, long fineArcCount) {
    Level coarse = partitionLevel(coarsening.graph(), coarsening.loads(), fineArcCount);
    long[] clusters = coarsening.clusterOfVertex();
    int[] cells = new int[clusters.length];
    BitSet candidates = new BitSet(cells.length);
    Collectives.forEachSlice(
        exchange,
        clusters.length,
        memory.getMaxRequestCount(),
        (start, end) -> {
          long[] flaggedCells =
              Collectives.fetchValues(
                  exchange,
                  Arrays.copyOfRange(clusters, start, end),
                  end - start,
                  cluster ->
                      2L * coarse.assignment().cellOfVertex()[cluster]
                          + (coarse.borderCandidates().get(cluster) ? 1 : 0));
          for (int vertex = start; vertex < end; vertex++) {
            cells[vertex] = (int) (flaggedCells[vertex - start] >>> 1);
            if ((flaggedCells[vertex - start] & 1) == 1) {
              candidates.set(vertex);
            }
          }
        });
    return new Level(new CellAssignment(plan.cellCount(), cells), candidates);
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
