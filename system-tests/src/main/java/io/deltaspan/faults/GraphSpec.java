package io.deltaspan.faults;

import io.deltaspan.testing.RandomGraphs;
import io.deltaspan.testing.TestGraph;
import java.util.Arrays;
import java.util.stream.Collectors;

/**
 * Identifies a random graph, so that the checker can recreate it from a history.
 *
 * @param zeroedRowCount how many of the first rows a derivation has given the weight 0
 */
public record GraphSpec(long seed, int maxVertexCount, int zeroedRowCount) {
  GraphSpec(long seed, int maxVertexCount) {
    this(seed, maxVertexCount, 0);
  }

  TestGraph createGraph() {
    TestGraph graph = RandomGraphs.createGraph(seed, maxVertexCount);
    long[] weights = graph.edges().weights();
    Arrays.fill(weights, 0, Math.min(zeroedRowCount, weights.length), 0);
    return graph;
  }

  /** Returns the table of new weights that derives this graph from one with fewer zeroed rows. */
  String formatUpdates() {
    return Arrays.stream(createGraph().edges().edgeIds())
        .limit(zeroedRowCount)
        .mapToObj(edgeId -> edgeId + ",0\n")
        .collect(Collectors.joining("", "edge_id,weight\n", ""));
  }
}
