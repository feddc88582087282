package io.deltaspan.engine.sssp;

import io.deltaspan.testing.TestGraph;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.SplittableRandom;

/** Square grids with the weights and hubs that provoke work imbalance and re-relaxation. */
enum SkewedWorkload {
  UNIFORM,
  TIED_WEIGHTS,
  /** Every weight is drawn from twelve orders of magnitude; some are zero. */
  LOG_UNIFORM_WEIGHTS,
  /** Regions whose weights differ by 10^8, and a few sentinel weights near 10^12. */
  MIXED_SCALES,
  /** Directed, with three hubs that have arcs to and from most vertices. */
  LARGE_HUBS,
  MEDIUM_HUBS;

  static final long MEAN_WEIGHT = 1500;

  TestGraph createGraph(int sideLength, long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int vertexCount = sideLength * sideLength;
    boolean directed = this == LARGE_HUBS;
    LongArrayList triples = new LongArrayList();
    for (int vertex = 0; vertex < vertexCount; vertex++) {
      int x = vertex % sideLength;
      int y = vertex / sideLength;
      boolean coarse = (3 * x / sideLength + 3 * y / sideLength) % 2 == 0;
      for (int neighbor : new int[] {x + 1 < sideLength ? vertex + 1 : -1, vertex - sideLength}) {
        if (neighbor >= 0) {
          appendEdge(triples, vertex, neighbor, drawWeight(random, coarse));
        }
        if (neighbor >= 0 && directed) {
          appendEdge(triples, neighbor, vertex, drawWeight(random, coarse));
        }
      }
      for (int link = 0; this == LARGE_HUBS && link < 5; link++) {
        int hub = vertexCount + Math.max(0, link - 2);
        // Ever closer towards one corner, so that a search improves the hub many times.
        long remoteness = 2L * sideLength - x - y;
        appendEdge(triples, vertex, hub, MEAN_WEIGHT * remoteness + random.nextInt(500));
        appendEdge(triples, hub, vertex, MEAN_WEIGHT + random.nextLong(4 * MEAN_WEIGHT));
      }
      if (this == MEDIUM_HUBS) {
        int hub = vertexCount + random.nextInt(vertexCount / 100);
        appendEdge(triples, hub, vertex, random.nextLong(10 * MEAN_WEIGHT));
      }
    }
    return TestGraph.fromTriples(directed, triples.toLongArray());
  }

  private long drawWeight(SplittableRandom random, boolean coarse) {
    return switch (this) {
      case TIED_WEIGHTS -> MEAN_WEIGHT;
      case LOG_UNIFORM_WEIGHTS -> (long) Math.pow(10, random.nextDouble(-0.5, 12));
      case MIXED_SCALES ->
          random.nextInt(500) == 0
              ? 1_000_000_000_000L - random.nextInt(1000)
              : random.nextLong(10, 20) * (coarse ? 100_000_000 : 1);
      case UNIFORM, LARGE_HUBS, MEDIUM_HUBS -> random.nextLong(1000, 2000);
    };
  }

  private static void appendEdge(LongArrayList triples, long source, long target, long weight) {
    triples.add(source);
    triples.add(target);
    triples.add(weight);
  }
}
