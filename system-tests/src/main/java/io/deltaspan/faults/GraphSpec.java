package io.deltaspan.faults;

import io.deltaspan.testing.RandomGraphs;
import io.deltaspan.testing.TestGraph;

/** Identifies a random graph, so that the checker can recreate it from a history. */
public record GraphSpec(long seed, int maxVertexCount) {
  TestGraph createGraph() {
    return RandomGraphs.createGraph(seed, maxVertexCount);
  }
}
