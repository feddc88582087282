package io.deltaspan.faults;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.deltaspan.testing.TestGraph;

/**
 * Shares oracles only while they are in use, since those of a history exceed the heap. Thread-safe.
 */
final class Oracles {
  private record GraphKey(GraphSpec spec, boolean reversed) {}

  private final LoadingCache<NetworkSpec, Network> networks =
      Caffeine.newBuilder().weakValues().build(Network::new);
  private final LoadingCache<GraphKey, GraphOracle> graphs =
      Caffeine.newBuilder()
          .weakValues()
          .build(
              key -> {
                TestGraph graph = key.spec().createGraph();
                return new GraphOracle(key.reversed() ? graph.reverseArcs() : graph);
              });

  GraphOracle getGraph(GraphSpec spec, boolean reversed) {
    return graphs.get(new GraphKey(spec, reversed));
  }

  /** {@code spec} must be a {@link NetworkSpec}. */
  Network getNetwork(GraphSpec spec) {
    return networks.get((NetworkSpec) spec);
  }
}
