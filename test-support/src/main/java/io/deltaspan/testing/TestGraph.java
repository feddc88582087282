package io.deltaspan.testing;

import io.deltaspan.format.EdgeBatch;
import io.deltaspan.format.WeightFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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
    Function<long[], long[]> select =
        column ->
            IntStream.iterate(shareIndex, row -> row < column.length, row -> row + shareCount)
                .mapToLong(row -> column[row])
                .toArray();
    return new EdgeBatch(
        select.apply(edges.sources()),
        select.apply(edges.targets()),
        select.apply(edges.weights()),
        select.apply(edges.edgeIds()));
  }

  /** Writes the graph as CSV with the header {@code edge_id,source,target,weight}. */
  public void writeCsv(Path file) throws IOException {
    try (java.io.Writer output = Files.newBufferedWriter(file)) {
      output.write("edge_id,source,target,weight\n");
      for (int row = 0; row < edges.getEdgeCount(); row++) {
        output.write(
            edges.edgeIds()[row] + "," + edges.sources()[row] + "," + edges.targets()[row]);
        output.write("," + weightFormat.format(edges.weights()[row]) + "\n");
      }
    }
  }
}
