package io.deltaspan.engine.partition;

import io.deltaspan.transport.Exchange;
import java.util.Arrays;

/** Assigns the non-hub vertices to cells. */
final class Partitioner {
  private Partitioner() {}

  /** Collective. */
  static CellAssignment assignCells(
      Exchange exchange, InputGraph input, HubTable hubs, PartitionOptions options) {
    HandleCodec codec = HandleCodec.forOwnerCount(exchange.getWorkerCount());
    int[] degrees = new int[input.degrees().length];
    for (int vertex = 0; vertex < degrees.length; vertex++) {
      if (hubs.findHubIndex(codec.pack(exchange.getRank(), vertex)) == HubTable.NOT_A_HUB) {
        degrees[vertex] = (int) Math.min(input.degrees()[vertex], CellPlan.MAX_LOAD);
      }
    }
    long[] hubEdgeCount = {0};
    DistributedGraph graph =
        DistributedGraph.distributeEdges(
            exchange,
            degrees,
            sink ->
                input.chunks().forEach(chunk -> hubEdgeCount[0] += addEdges(chunk, hubs, sink)));
    CellPlan plan =
        CellPlan.planCells(
            exchange,
            degrees,
            hubs.getHubCount(),
            Collectives.sumValue(exchange, hubEdgeCount[0]),
            options.maxCellVertexCount());
    int[] loads = CellPlan.computeLoads(degrees, plan.minVertexLoad());
    Contraction coarse =
        Contraction.contractGraph(exchange, graph, loads, plan.maxCellLoad() / 16.0);
    int[] coarseCells = new int[coarse.loads().length];
    Arrays.fill(coarseCells, CellAssignment.UNASSIGNED);
    new CellAssignment(plan.cellCount(), coarseCells).packUnassigned(exchange, coarse.loads());
    long[] cells =
        Collectives.fetchValues(
            exchange, coarse.clusterOfVertex(), loads.length, cluster -> coarseCells[cluster]);
    return new CellAssignment(
            plan.cellCount(), Arrays.stream(cells).mapToInt(cell -> (int) cell).toArray())
        .enforceLimits(exchange, loads, plan);
  }

  /** Adds the edges between distinct non-hubs, and returns the number of hub-to-hub edges. */
  private static int addEdges(EdgeChunk chunk, HubTable hubs, DistributedGraph.EdgeSink sink) {
    long[] sources = EdgeChunk.unpackColumn(chunk.sources());
    long[] targets = EdgeChunk.unpackColumn(chunk.targets());
    int hubEdgeCount = 0;
    for (int edge = 0; edge < sources.length; edge++) {
      boolean sourceIsHub = hubs.findHubIndex(sources[edge]) != HubTable.NOT_A_HUB;
      boolean targetIsHub = hubs.findHubIndex(targets[edge]) != HubTable.NOT_A_HUB;
      if (sourceIsHub && targetIsHub) {
        hubEdgeCount++;
      } else if (!sourceIsHub && !targetIsHub && sources[edge] != targets[edge]) {
        sink.addEdge(sources[edge], targets[edge], 1);
      }
    }
    return hubEdgeCount;
  }
}
