package io.deltaspan.engine.hierarchy.prune;

import io.deltaspan.common.Hashing;
import java.util.function.IntPredicate;

/**
 * Assigns a cell's vertices to their nearest seeds. A label has an upper bound of the distance
 * above the local index of the seed, in the cell that owns the vertex. A vertex that no seed of its
 * cell reaches is its own seed. A ghost's label is its own index until its owner's is fetched.
 *
 * @param fromSeed by local index, the label of the walk from a seed
 * @param toSeed that of the walk to a seed; the same array in an undirected graph
 */
record SeedLabels(long[] fromSeed, long[] toSeed) {
  /** Labels the owned vertices, with one random seed per {@code clusterSize} of them. */
  static SeedLabels growClusters(CellEdges edges, int clusterSize) {
    int edgeCount = clusterSize == 1 ? 0 : edges.edgeCount;
    BoundGraph.Builder arcs = new BoundGraph.Builder((edges.directed ? 1 : 2) * edgeCount);
    for (int edge = 0; edge < edgeCount; edge++) {
      if (!edges.isCut(edge)) {
        float weight = Math.nextUp(edges.weights[edge]);
        arcs.addEdge(edges.sources[edge], edges.targets[edge], weight, edges.directed);
      }
    }
    return labelVertices(
        edges,
        arcs,
        edges.layout.firstHub(),
        vertex -> Hashing.selectBucket(edges.getAddress(vertex), clusterSize) == 0);
  }

  /** Labels the first {@code vertexCount} local indexes, between which {@code arcs} lie. */
  static SeedLabels labelVertices(
      CellEdges edges, BoundGraph.Builder arcs, int vertexCount, IntPredicate isSeed) {
    int localCount = edges.layout.getLocalCount();
    long[] fromSeed = searchFromSeeds(arcs.buildGraph(vertexCount), isSeed, localCount);
    return new SeedLabels(
        fromSeed,
        edges.directed
            ? searchFromSeeds(arcs.buildReverseGraph(vertexCount), isSeed, localCount)
            : fromSeed);
  }

  static int getSeed(long label) {
    return (int) label;
  }

  static float getDistance(long label) {
    return Float.intBitsToFloat((int) (label >>> 32));
  }

  /** Returns a length such that any shorter path between the seeds of an arc's ends beats it. */
  static float computeSlack(float weight, long sourceToSeed, long targetFromSeed) {
    float access = BoundGraph.addUp(getDistance(sourceToSeed), getDistance(targetFromSeed));
    return Math.nextDown(Math.nextDown(weight) - access);
  }

  private static long[] searchFromSeeds(BoundGraph graph, IntPredicate isSeed, int localCount) {
    BoundSearch search = new BoundSearch(graph);
    for (int vertex = 0; vertex < graph.getNodeCount(); vertex++) {
      if (isSeed.test(vertex)) {
        search.addSource(vertex);
      }
    }
    int settled = 0;
    while (settled != BoundSearch.NONE) {
      settled = search.settleNode(Float.POSITIVE_INFINITY);
    }
    long[] labels = new long[localCount];
    for (int vertex = 0; vertex < localCount; vertex++) {
      labels[vertex] =
          vertex < graph.getNodeCount() && Float.isFinite(search.distances[vertex])
              ? (long) Float.floatToRawIntBits(search.distances[vertex]) << 32
                  | search.origins[vertex]
              : vertex;
    }
    return labels;
  }
}
