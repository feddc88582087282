package io.deltaspan.benchmarks;

import io.deltaspan.format.EdgeBatch;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.tables.generate.VertexLattice;
import io.deltaspan.testing.TestGraph;
import java.io.IOException;
import java.util.List;

/**
 * The graph that nights and what-ifs change, and its districts. Neither depends on the product's
 * cells. Edge ids are row indexes, as in the snapshot.
 */
interface BaseGraph {
  /** The mean size of a night's district in a large graph. */
  int DISTRICT_VERTEX_COUNT = 1 << 14;

  /** The {@code edgeCount} edges that are nearest to the vertex {@code centerId}. */
  record Neighborhood(long centerId, int edgeCount) {}

  static BaseGraph open(Workload workload) throws IOException {
    return workload.edgesFile == null && VertexLattice.describesModel(workload.model)
        ? new LatticeGraph(workload)
        : new InMemoryGraph(workload.readGraph(), workload.options.seed);
  }

  WeightFormat getWeightFormat();

  long getEdgeCount();

  int getBlockCount();

  EdgeBatch readBlock(int blockIndex);

  Edge readEdge(long edgeId);

  /** Returns the whole graph, for the oracle. */
  TestGraph readGraph() throws IOException;

  /**
   * Returns at most {@code count} distinct vertices; a shorter draw is a prefix of a longer one.
   */
  List<String> drawVertices(int count);

  long findDistrict(long vertexId);

  List<List<Edge>> findEdges(List<Neighborhood> neighborhoods);
}
