package io.deltaspan.testing;

import java.util.Locale;
import java.util.SplittableRandom;
import java.util.stream.LongStream;

/**
 * Graphs on a square grid, with the weights, hubs and depots that provoke the failures that appear
 * only at scale. The vertex at (x, y) has the id {@code y * sideLength + x}; hubs follow.
 */
public enum SkewedWorkload {
  UNIFORM,
  /** Like {@link #UNIFORM}, with all depots in a small square at one corner. */
  ONE_DISTRICT,
  /** 99 of 100 weights are equal. */
  TIED_WEIGHTS,
  /** Every weight is drawn from twelve orders of magnitude; some are zero. */
  LOG_UNIFORM_WEIGHTS,
  /** Regions whose weights differ by 10^8, and a few sentinel weights near 10^12. */
  MIXED_SCALES,
  /** Each row is a chain, and is joined to the next row only at its two ends. */
  LONG_CHAINS,
  /**
   * Directed, with three hubs that have arcs to and from every grid vertex. A side length of 1,600
   * gives each of them at least 5 million edges.
   */
  LARGE_HUBS,
  /** One hub per 100 grid vertices, with about 100 random neighbors. */
  MEDIUM_HUBS,
  /**
   * No grid and no locality. Borůvka's first round merges half of the vertices into one component,
   * which keeps a quarter of the edges, and the others into pairs, which then all choose it.
   */
  GIANT_COMPONENT,
  /** Like {@link #GIANT_COMPONENT}, with all but 100 weights equal. */
  TIED_GIANT_COMPONENT;

  public static final long MEAN_WEIGHT = 1500;

  public String getLabel() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  /** Returns {@code count} distinct grid vertices; the grid must have at least as many. */
  public long[] drawDepots(int sideLength, int count, long seed) {
    int districtLength = Math.min(sideLength, 2 * (int) Math.ceil(Math.sqrt(count)));
    int length = this == ONE_DISTRICT ? districtLength : sideLength;
    return new SplittableRandom(~seed)
        .longs(0, (long) length * length)
        .distinct()
        .limit(Math.min(count, (long) length * length))
        .map(index -> index / length * sideLength + index % length)
        .toArray();
  }

  public TestGraph createGraph(int sideLength, long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int vertexCount = sideLength * sideLength;
    if (this == GIANT_COMPONENT || this == TIED_GIANT_COMPONENT) {
      return createGiantComponent(vertexCount, random);
    }
    boolean directed = this == LARGE_HUBS;
    LongStream.Builder triples = LongStream.builder();
    for (int vertex = 0; vertex < vertexCount; vertex++) {
      int x = vertex % sideLength;
      int y = vertex / sideLength;
      boolean coarse = (3 * x / sideLength + 3 * y / sideLength) % 2 == 0;
      boolean joinsRows = this != LONG_CHAINS || x == 0 || x == sideLength - 1;
      int[] neighbors = {
        x + 1 < sideLength ? vertex + 1 : -1, joinsRows ? vertex - sideLength : -1
      };
      for (int neighbor : neighbors) {
        if (neighbor >= 0) {
          triples.add(vertex).add(neighbor).add(drawWeight(random, coarse));
        }
        if (neighbor >= 0 && directed) {
          triples.add(neighbor).add(vertex).add(drawWeight(random, coarse));
        }
      }
      for (int link = 0; this == LARGE_HUBS && link < 5; link++) {
        int hub = vertexCount + Math.max(0, link - 2);
        // Ever closer towards one corner, so that a search improves the hub many times.
        long remoteness = 2L * sideLength - x - y;
        triples.add(vertex).add(hub).add(MEAN_WEIGHT * remoteness + random.nextInt(500));
        triples.add(hub).add(vertex).add(MEAN_WEIGHT + random.nextLong(4 * MEAN_WEIGHT));
      }
      if (this == MEDIUM_HUBS) {
        int hub = vertexCount + random.nextInt(vertexCount / 100);
        triples.add(hub).add(vertex).add(random.nextLong(10 * MEAN_WEIGHT));
      }
    }
    return TestGraph.fromTriples(directed, triples.build().toArray());
  }

  /** The edges are generated in ascending (weight, edge id) order. */
  private TestGraph createGiantComponent(int vertexCount, SplittableRandom random) {
    int half = vertexCount / 2;
    int edgeCount = 3 * vertexCount;
    LongStream.Builder triples = LongStream.builder();
    for (int edge = 0; edge < edgeCount; edge++) {
      int pairedVertex = half + 2 * (edge - half);
      if (edge < half) {
        triples.add(edge).add(random.nextInt(Math.max(1, edge)));
      } else if (pairedVertex < vertexCount) {
        triples.add(pairedVertex).add(Math.min(pairedVertex + 1, vertexCount - 1));
      } else {
        triples.add(random.nextInt(half) + (edge < edgeCount / 2 ? 0 : half));
        triples.add(random.nextInt(half) + half);
      }
      triples.add(1 + (this == GIANT_COMPONENT ? edge : edge / (edgeCount - 100)));
    }
    return TestGraph.fromTriples(false, triples.build().toArray());
  }

  private long drawWeight(SplittableRandom random, boolean coarse) {
    return switch (this) {
      case TIED_WEIGHTS -> random.nextInt(100) == 0 ? random.nextLong(1000, 2000) : MEAN_WEIGHT;
      case LOG_UNIFORM_WEIGHTS -> (long) Math.pow(10, random.nextDouble(-0.5, 12));
      case MIXED_SCALES ->
          random.nextInt(500) == 0
              ? 1_000_000_000_000L - random.nextInt(1000)
              : random.nextLong(10, 20) * (coarse ? 100_000_000 : 1);
      default -> random.nextLong(1000, 2000);
    };
  }
}
