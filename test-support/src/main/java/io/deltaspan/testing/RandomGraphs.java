package io.deltaspan.testing;

import io.deltaspan.format.EdgeBatch;
import io.deltaspan.format.WeightFormat;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;

/** Seeded random graphs that mix the shapes, weights and ids on which algorithms go wrong. */
public final class RandomGraphs {
  private RandomGraphs() {}

  /**
   * Returns a graph of at least one edge and at most {@code maxVertexCount} vertices. The seed also
   * selects direction, weight format, and whether it has chains, hubs, loops, ties and zero
   * weights. No distance overflows.
   */
  public static TestGraph createGraph(long seed, int maxVertexCount) {
    SplittableRandom random = new SplittableRandom(seed);
    int vertexCount = 1 + random.nextInt(maxVertexCount);
    IntArrayList endpoints = drawEndpoints(random, vertexCount);
    int edgeCount = endpoints.size() / 2;
    long[] vertexIds = drawDistinctIds(random, vertexCount);
    boolean float64 = random.nextInt(4) == 0;
    int weightStyle = random.nextInt(6);
    long[] sources = new long[edgeCount];
    long[] targets = new long[edgeCount];
    long[] weights = new long[edgeCount];
    for (int edge = 0; edge < edgeCount; edge++) {
      sources[edge] = vertexIds[endpoints.getInt(2 * edge)];
      targets[edge] = vertexIds[endpoints.getInt(2 * edge + 1)];
      long weight = drawWeight(random, weightStyle);
      weights[edge] = float64 ? Double.doubleToLongBits(weight / 7.0) : weight;
    }
    EdgeBatch edges = new EdgeBatch(sources, targets, weights, drawDistinctIds(random, edgeCount));
    WeightFormat format = new WeightFormat(float64, float64 ? 0 : random.nextInt(2) * 2);
    return new TestGraph(edges, random.nextBoolean(), format);
  }

  /**
   * Returns {@link #createGraph}, half of the time with negative ids among the others and, if it is
   * directed, with forward, backward and two-way rows. For one seed in four, returns {@link
   * #createExactGraph}.
   */
  public static TestGraph createMixedGraph(long seed, int maxVertexCount) {
    if (new SplittableRandom(3 * seed + 1).nextInt(4) == 0) {
      return createExactGraph(seed, maxVertexCount);
    }
    TestGraph graph = createGraph(seed, maxVertexCount);
    SplittableRandom random = new SplittableRandom(~seed);
    if (random.nextBoolean()) {
      return graph;
    }
    UnaryOperator<long[]> negateOddIds =
        ids -> Arrays.stream(ids).map(id -> id % 2 == 0 ? id : ~id).toArray();
    EdgeBatch edges = graph.edges();
    edges =
        edges.withEndpoints(
            negateOddIds.apply(edges.sources()), negateOddIds.apply(edges.targets()));
    return new TestGraph(
        graph.directed() ? drawDirections(random, edges) : edges,
        graph.directed(),
        graph.weightFormat());
  }

  /**
   * Returns a graph of doubles that are added exactly, with two-way rows in half of the directed
   * ones. Most need two words; the seed also selects near ties, zeros, subnormals and huge weights.
   */
  public static TestGraph createExactGraph(long seed, int maxVertexCount) {
    TestGraph graph = createGraph(seed, maxVertexCount);
    SplittableRandom random = new SplittableRandom(31 * seed + 7);
    int style = random.nextInt(10);
    Arrays.setAll(graph.edges().weights(), _ -> Double.doubleToLongBits(drawDouble(random, style)));
    boolean twoWay = graph.directed() && random.nextBoolean();
    EdgeBatch edges = twoWay ? drawDirections(random, graph.edges()) : graph.edges();
    return new TestGraph(edges, graph.directed(), WeightFormat.FLOAT64).withExactSums();
  }

  private static double drawDouble(SplittableRandom random, int style) {
    return switch (style) {
      case 0 -> random.nextInt(4) / 10.0;
      case 1 -> random.nextInt(1, 1000) / 7.0;
      case 2 -> random.nextInt(1, 3) + random.nextInt(3) * Math.ulp(2.0);
      case 3 -> random.nextDouble(100);
      case 4 -> random.nextInt(4) == 0 ? 1e6 : random.nextInt(3) * 1e-9;
      // The first word then exceeds 52 bits.
      case 5 -> random.nextInt(20) == 0 ? 1e-9 : random.nextDouble(1e5, 2e5);
      case 6 -> random.nextInt(3) * Double.MIN_VALUE + random.nextInt(2) * Double.MIN_NORMAL;
      case 7 -> random.nextDouble(1e300);
      case 8 -> random.nextInt(3) == 0 ? random.nextInt(3) * 1e-20 : random.nextInt(1, 4) / 3.0;
      default -> new double[] {0, Double.MIN_VALUE, 1e-9, 0.1, 0.3, 1, 1e300}[random.nextInt(7)];
    };
  }

  /** Makes each row forward, backward, or two-way with the same or another weight. */
  public static EdgeBatch drawDirections(SplittableRandom random, EdgeBatch edges) {
    long[] forward = edges.weights().clone();
    long[] reverse = edges.weights().clone();
    for (int row = 0; row < forward.length; row++) {
      switch (random.nextInt(4)) {
        case 0 -> forward[row] = EdgeBatch.NO_ARC;
        case 1 -> reverse[row] = EdgeBatch.NO_ARC;
        case 2 -> reverse[row] = edges.weights()[random.nextInt(forward.length)];
        default -> {}
      }
    }
    return EdgeBatch.fromTwoWayRows(
        edges.sources(), edges.targets(), forward, reverse, edges.edgeIds());
  }

  private static IntArrayList drawEndpoints(SplittableRandom random, int vertexCount) {
    IntArrayList endpoints = IntArrayList.of(0, vertexCount - 1);
    int width = random.nextInt(3) == 0 ? vertexCount : (int) Math.sqrt(vertexCount);
    double localDensity = new double[] {0, 0.5, 0.9, 1}[random.nextInt(4)];
    double randomDensity = new double[] {0, 0.02, 0.6, 1}[random.nextInt(4)];
    int[] hubs = random.ints(random.nextInt(3) * 2L, 0, vertexCount).toArray();
    for (int vertex = 0; vertex < vertexCount; vertex++) {
      int source = vertex;
      BiConsumer<Integer, Double> link =
          (target, probability) -> {
            while (target < vertexCount && random.nextDouble() < probability) {
              boolean reversed = random.nextInt(4) == 0;
              endpoints.add(reversed ? (int) target : source);
              endpoints.add(reversed ? source : (int) target);
              if (random.nextInt(4) > 0) {
                break;
              }
            }
          };
      link.accept(vertex + 1, localDensity);
      link.accept(vertex + width, localDensity);
      link.accept(random.nextInt(vertexCount), randomDensity);
      link.accept(vertex, 0.02);
      Arrays.stream(hubs).forEach(hub -> link.accept(hub, 0.3));
    }
    return endpoints;
  }

  private static long drawWeight(SplittableRandom random, int style) {
    return switch (style) {
      case 0 -> 1;
      case 1 -> random.nextInt(3);
      case 2 -> 1 + random.nextInt(1000);
      case 3 -> (long) Math.pow(10, random.nextDouble(12));
      case 4 -> random.nextInt(50) == 0 ? 1_000_000_000_000L : random.nextInt(10);
      default -> random.nextLong(1L << 31);
    };
  }

  private static long[] drawDistinctIds(SplittableRandom random, int count) {
    long bound = random.nextBoolean() ? 2L * count : Long.MAX_VALUE;
    return random.longs(0, bound).distinct().limit(count).toArray();
  }
}
