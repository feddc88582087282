package io.deltaspan.engine.hierarchy;

import io.deltaspan.format.EdgeBatch;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.testing.TestGraph;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.DoubleSupplier;

/** Grids and weights for the tests of the index. */
public final class GridGraphs {
  private GridGraphs() {}

  /** A square grid of unit weights; if directed, each edge has a random direction or both. */
  public static TestGraph createGrid(int side, boolean directed, SplittableRandom random) {
    return createGrid(side, side, directed, random);
  }

  public static TestGraph createGrid(
      int side, int rowCount, boolean directed, SplittableRandom random) {
    LongArrayList triples = new LongArrayList();
    for (int vertex = 0; vertex < side * rowCount; vertex++) {
      for (int step : new int[] {1, side}) {
        if (step == 1 ? (vertex + 1) % side != 0 : vertex + side < side * rowCount) {
          int directions = directed ? 1 + random.nextInt(3) : 1;
          if ((directions & 1) != 0) {
            triples.addAll(LongArrayList.of(vertex, vertex + step, 1));
          }
          if ((directions & 2) != 0) {
            triples.addAll(LongArrayList.of(vertex + step, vertex, 1));
          }
        }
      }
    }
    return TestGraph.fromTriples(directed, triples.toLongArray());
  }

  /** Returns the graph with doubles from {@code weights}, which are added exactly. */
  public static TestGraph drawExactWeights(TestGraph graph, DoubleSupplier weights) {
    TestGraph copy = scaleWeights(graph, 0, new SplittableRandom(0));
    Arrays.setAll(copy.edges().weights(), _ -> Double.doubleToLongBits(weights.getAsDouble()));
    return new TestGraph(copy.edges(), graph.directed(), WeightFormat.FLOAT64).withExactSums();
  }

  /** Returns the graph with integer weights of 0 to 7 times {@code unit}. */
  public static TestGraph scaleWeights(TestGraph graph, long unit, SplittableRandom random) {
    EdgeBatch edges = graph.edges();
    long[] triples = new long[3 * edges.weights().length];
    for (int edge = 0; edge < edges.weights().length; edge++) {
      triples[3 * edge] = edges.sources()[edge];
      triples[3 * edge + 1] = edges.targets()[edge];
      triples[3 * edge + 2] = unit * random.nextInt(8);
    }
    return TestGraph.fromTriples(graph.directed(), triples);
  }
}
