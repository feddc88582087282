package io.deltaspan.faults;

import io.deltaspan.api.Change;
import io.deltaspan.api.Job;
import io.deltaspan.client.DeltaspanClient;
import io.deltaspan.client.LoadOptions;
import io.deltaspan.client.ProgressListener;
import io.deltaspan.format.EdgeBatch;
import io.deltaspan.testing.RandomGraphs;
import io.deltaspan.testing.TestGraph;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * One of {@link RandomGraphs}, or a derivation of it.
 *
 * @param zeroedRowCount how many of the first rows a derivation has given the weight 0
 * @param rewiringCount how many derivations have each replaced the first row by two others. Every
 *     third also gives each remaining row the weight of the row before it
 */
public record RandomGraphSpec(long seed, int maxVertexCount, int zeroedRowCount, int rewiringCount)
    implements GraphSpec {
  private static final int REFRESH_PERIOD = 3;

  RandomGraphSpec(long seed, int maxVertexCount) {
    this(seed, maxVertexCount, 0, 0);
  }

  @Override
  public TestGraph createGraph() {
    TestGraph graph = RandomGraphs.createGraph(seed, maxVertexCount);
    EdgeBatch edges = graph.edges();
    Arrays.fill(edges.weights(), 0, Math.min(zeroedRowCount, edges.getEdgeCount()), 0);
    for (int step = 1; step <= rewiringCount; step++) {
      edges = rewireEdges(edges, step);
    }
    return new TestGraph(edges, graph.directed(), graph.weightFormat());
  }

  @Override
  public Job loadGraph(DeltaspanClient client, String name, Path directory) throws IOException {
    TestGraph graph = createGraph();
    Path file = directory.resolve("edges.csv");
    graph.writeCsv(file);
    String weightType = graph.weightFormat().float64() ? "float64" : "auto";
    LoadOptions options = new LoadOptions(name, graph.directed()).withWeightType(weightType);
    return client.loadFiles(List.of(file), options, ProgressListener.NONE);
  }

  @Override
  public String describeKind() {
    return zeroedRowCount + rewiringCount == 0 ? "random graph" : "random derivation";
  }

  /** The two new rows join the ends of the first row to those of a random one. */
  private EdgeBatch rewireEdges(EdgeBatch old, int step) {
    int count = old.getEdgeCount();
    int other = new SplittableRandom(seed + step).nextInt(count);
    EdgeBatch edges = old.copyRange(1, count + 2);
    for (int side = 0; side < 2; side++) {
      int row = count - 1 + side;
      edges.sources()[row] = old.sources()[side == 0 ? 0 : other];
      edges.targets()[row] = old.targets()[side == 0 ? other : 0];
      edges.weights()[row] = old.weights()[other];
      // Above the dense ids, of which there are twice as many as rows.
      edges.edgeIds()[row] = 2L * count + side;
    }
    if (step % REFRESH_PERIOD == 0) {
      System.arraycopy(old.weights(), 0, edges.weights(), 0, count - 1);
    }
    return edges;
  }

  /**
   * Returns the tables that derive this graph from the one with a rewiring less or, without any,
   * from one with fewer zeroed rows.
   */
  @Override
  public Map<Change, String> formatChanges() {
    TestGraph graph = createGraph();
    EdgeBatch edges = graph.edges();
    int count = edges.getEdgeCount();
    IntFunction<String> weights = row -> "," + graph.weightFormat().format(edges.weights()[row]);
    IntFunction<String> updates = row -> edges.edgeIds()[row] + weights.apply(row);
    if (rewiringCount == 0) {
      return Map.of(
          Change.UPDATE_WEIGHTS,
          formatTable("edge_id,weight", 0, Math.min(zeroedRowCount, count), updates));
    }
    TestGraph base =
        new RandomGraphSpec(seed, maxVertexCount, zeroedRowCount, rewiringCount - 1).createGraph();
    return Map.of(
        Change.UPDATE_WEIGHTS,
        formatTable(
            "edge_id,weight", 0, rewiringCount % REFRESH_PERIOD == 0 ? count - 2 : 0, updates),
        Change.REMOVE_EDGES,
        "edge_id\n" + base.edges().edgeIds()[0] + "\n",
        Change.ADD_EDGES,
        formatTable(
            "edge_id,source,target,weight",
            count - 2,
            count,
            row ->
                edges.edgeIds()[row]
                    + ","
                    + edges.sources()[row]
                    + ","
                    + edges.targets()[row]
                    + weights.apply(row)));
  }

  private static String formatTable(String header, int start, int end, IntFunction<String> rows) {
    return IntStream.range(start, end)
        .mapToObj(row -> rows.apply(row) + "\n")
        .collect(Collectors.joining("", header + "\n", ""));
  }
}
