package io.deltaspan.testing;

import io.deltaspan.format.EdgeBatch;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.math.BigDecimal;
import java.util.stream.IntStream;

/** The spanning-forest oracle. It shares no logic with the engine. */
public final class SequentialKruskal {
  /** A minimum spanning forest; {@code edgeIds} is ascending. */
  public record Forest(long[] edgeIds, BigDecimal totalWeight, long componentCount) {}

  private SequentialKruskal() {}

  public static Forest computeForest(TestGraph graph) {
    EdgeBatch edges = graph.edges();
    long[] vertexIds = graph.listVertexIds();
    int[] sources = SequentialDijkstra.findIndexes(vertexIds, edges.sources());
    int[] targets = SequentialDijkstra.findIndexes(vertexIds, edges.targets());
    int[] order = IntStream.range(0, edges.getEdgeCount()).toArray();
    LongArrays.radixSortIndirect(order, edges.weights(), edges.edgeIds(), false);
    int[] parents = IntStream.range(0, vertexIds.length).toArray();
    LongArrayList chosenIds = new LongArrayList();
    BigDecimal totalWeight = BigDecimal.ZERO;
    for (int edge : order) {
      int sourceRoot = findRoot(parents, sources[edge]);
      int targetRoot = findRoot(parents, targets[edge]);
      if (sourceRoot != targetRoot) {
        parents[sourceRoot] = targetRoot;
        chosenIds.add(edges.edgeIds()[edge]);
        totalWeight = totalWeight.add(graph.weightFormat().toExactDecimal(edges.weights()[edge]));
      }
    }
    long[] edgeIds = chosenIds.longStream().sorted().toArray();
    return new Forest(edgeIds, totalWeight, (long) vertexIds.length - edgeIds.length);
  }

  private static int findRoot(int[] parents, int start) {
    int vertex = start;
    while (parents[vertex] != vertex) {
      parents[vertex] = parents[parents[vertex]];
      vertex = parents[vertex];
    }
    return vertex;
  }
}
