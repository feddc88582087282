package io.deltaspan.testing;

import io.deltaspan.format.ArcCodes;
import io.deltaspan.format.EdgeBatch;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.WeightSpan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** A whole graph in memory, for tests. */
public record TestGraph(EdgeBatch edges, boolean directed, WeightFormat weightFormat) {
  /** Builds an integer graph from (source, target, weight) triples; edge ids are row indexes. */
  public static TestGraph fromTriples(boolean directed, long... triples) {
    int edgeCount = triples.length / 3;
    IntFunction<long[]> column =
        offset ->
            IntStream.range(0, edgeCount).mapToLong(row -> triples[3 * row + offset]).toArray();
    long[] edgeIds = LongStream.range(0, edgeCount).toArray();
    EdgeBatch edges = new EdgeBatch(column.apply(0), column.apply(1), column.apply(2), edgeIds);
    return new TestGraph(edges, directed, WeightFormat.INTEGER);
  }

  /** Builds an undirected integer graph from the edges of all {@code batches}. */
  public static TestGraph concatenateBatches(List<EdgeBatch> batches) {
    Function<Function<EdgeBatch, long[]>, long[]> concatenate =
        column -> {
          long[] values = new long[batches.stream().mapToInt(EdgeBatch::getEdgeCount).sum()];
          int offset = 0;
          for (EdgeBatch batch : batches) {
            System.arraycopy(column.apply(batch), 0, values, offset, batch.getEdgeCount());
            offset += batch.getEdgeCount();
          }
          return values;
        };
    EdgeBatch edges =
        new EdgeBatch(
            concatenate.apply(EdgeBatch::sources),
            concatenate.apply(EdgeBatch::targets),
            concatenate.apply(EdgeBatch::weights),
            concatenate.apply(EdgeBatch::edgeIds));
    return new TestGraph(edges, false, WeightFormat.INTEGER);
  }

  /** Returns the same graph of doubles, with the format in which they are added exactly. */
  public TestGraph withExactSums() {
    WeightSpan span = new WeightSpan();
    span.addEdges(edges);
    return new TestGraph(edges, directed, WeightFormat.ofExactSums(span));
  }

  /** Returns the distinct vertex ids, ascending. */
  public long[] listVertexIds() {
    int edgeCount = edges.getEdgeCount();
    long[] ids = Arrays.copyOf(edges.sources(), Math.multiplyExact(2, edgeCount));
    System.arraycopy(edges.targets(), 0, ids, edgeCount, edgeCount);
    Arrays.parallelSort(ids);
    int distinctCount = 0;
    for (long id : ids) {
      if (distinctCount == 0 || id != ids[distinctCount - 1]) {
        ids[distinctCount++] = id;
      }
    }
    return Arrays.copyOf(ids, distinctCount);
  }

  /** Returns {@code count} random vertex ids, possibly with duplicates. */
  public long[] drawVertexIds(int count, SplittableRandom random) {
    long[] vertexIds = listVertexIds();
    return random.ints(count, 0, vertexIds.length).mapToLong(index -> vertexIds[index]).toArray();
  }

  /** Returns every {@code shareCount}-th edge, starting at {@code shareIndex}. */
  public EdgeBatch selectShare(int shareIndex, int shareCount) {
    return edges.mapColumns(
        column ->
            IntStream.iterate(shareIndex, row -> row < column.length, row -> row + shareCount)
                .mapToLong(row -> column[row])
                .toArray());
  }

  /** Returns the same graph with one row per arc, whose two rows share their edge id. */
  public TestGraph splitTwoWayRows() {
    if (edges.arcCodes() == null) {
      return this;
    }
    List<long[]> rows = new ArrayList<>();
    for (int row = 0; row < edges.getEdgeCount(); row++) {
      long source = edges.sources()[row];
      long target = edges.targets()[row];
      rows.add(new long[] {source, target, getWeight(row, false), edges.edgeIds()[row]});
      rows.add(new long[] {target, source, getWeight(row, true), edges.edgeIds()[row]});
    }
    rows.removeIf(row -> row[2] == EdgeBatch.NO_ARC);
    List<long[]> columns =
        IntStream.range(0, EdgeBatch.REQUIRED_COLUMN_COUNT)
            .mapToObj(column -> rows.stream().mapToLong(row -> row[column]).toArray())
            .toList();
    return new TestGraph(EdgeBatch.fromColumns(columns), true, weightFormat);
  }

  /**
   * Writes the graph as CSV with the header {@code edge_id,source,target,weight}, and with {@code
   * reverse_weight} if it has two-way rows.
   */
  public void writeCsv(Path file) throws IOException {
    boolean twoWay = edges.arcCodes() != null;
    try (java.io.Writer output = Files.newBufferedWriter(file)) {
      output.write("edge_id,source,target,weight" + (twoWay ? ",reverse_weight\n" : "\n"));
      for (int row = 0; row < edges.getEdgeCount(); row++) {
        output.write(
            edges.edgeIds()[row] + "," + edges.sources()[row] + "," + edges.targets()[row]);
        for (int side = 0; side < (twoWay ? 2 : 1); side++) {
          long weight = getWeight(row, side == 1);
          output.write("," + (weight == EdgeBatch.NO_ARC ? "-1" : weightFormat.format(weight)));
        }
        output.write("\n");
      }
    }
  }

  private long getWeight(int row, boolean reverse) {
    long code = edges.arcCodes() == null ? 0 : edges.arcCodes()[row];
    return ArcCodes.decodeWeight(edges.weights()[row], code, reverse);
  }

  /** Returns the graph whose distances from a vertex are this one's distances to it. */
  public TestGraph reverseArcs() {
    return new TestGraph(
        edges.withEndpoints(edges.targets(), edges.sources()), directed, weightFormat);
  }
}
