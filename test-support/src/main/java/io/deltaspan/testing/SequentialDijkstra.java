package io.deltaspan.testing;

import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.WordScale;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The shortest-path oracle. It shares no logic with the engine. The adjacency arrays are built in
 * parallel; each search is sequential. Thread-safe.
 */
public final class SequentialDijkstra {
  private final WeightFormat format;
  private final @Nullable ExactDijkstra exactSearch;
  private final long[] vertexIds;
  private final int[] arcStarts;
  private final int[] arcTargets;
  private final long[] arcWeights;

  public SequentialDijkstra(TestGraph input) {
    TestGraph graph = input.splitTwoWayRows();
    format = graph.weightFormat();
    vertexIds = graph.listVertexIds();
    int[] sources = findIndexes(vertexIds, graph.edges().sources());
    int[] targets = findIndexes(vertexIds, graph.edges().targets());
    List<int[]> tailColumns = graph.directed() ? List.of(sources) : List.of(sources, targets);
    int[] starts = new int[vertexIds.length + 1];
    for (int[] tails : tailColumns) {
      visitEdgesByTail(tails, starts.length, edge -> starts[tails[edge]]++);
    }
    Arrays.parallelPrefix(starts, Integer::sum);
    int[] heads = new int[starts[vertexIds.length]];
    long[] weights = new long[heads.length];
    for (int[] tails : tailColumns) {
      visitEdgesByTail(
          tails,
          starts.length,
          edge -> {
            int arc = --starts[tails[edge]];
            heads[arc] = tails[edge] == sources[edge] ? targets[edge] : sources[edge];
            weights[arc] = graph.edges().weights()[edge];
          });
    }
    arcStarts = starts;
    arcTargets = heads;
    arcWeights = weights;
    exactSearch = format.exactSums() == null ? null : new ExactDijkstra(starts, heads, weights);
  }

  /** Visits all edges in parallel, and those with the same tail on one thread, in order. */
  private static void visitEdgesByTail(int[] tails, int tailBound, IntConsumer visitor) {
    int rangeCount = Math.clamp(tails.length >> 20, 1, Runtime.getRuntime().availableProcessors());
    int rangeLength = Math.ceilDiv(tailBound, rangeCount);
    IntStream.range(0, rangeCount)
        .parallel()
        .forEach(
            range -> {
              for (int edge = 0; edge < tails.length; edge++) {
                if (Integer.compareUnsigned(tails[edge] - range * rangeLength, rangeLength) < 0) {
                  visitor.accept(edge);
                }
              }
            });
  }

  /** Returns the index of each of {@code ids} in {@code sortedIds}, which contains them all. */
  static int[] findIndexes(long[] sortedIds, long[] ids) {
    int[] indexes = new int[ids.length];
    Arrays.parallelSetAll(indexes, row -> findIndex(sortedIds, ids[row]));
    return indexes;
  }

  /** Distinct ids grow by at least 1 per index, so few absent ids leave a short range to search. */
  private static int findIndex(long[] sortedIds, long id) {
    int last = sortedIds.length - 1;
    if (sortedIds[last] - sortedIds[0] < 0) {
      // The range exceeds 63 bits.
      return Arrays.binarySearch(sortedIds, id);
    }
    int from = (int) Math.max(0, last - (sortedIds[last] - id));
    int to = (int) Math.min(last, id - sortedIds[0]);
    return Arrays.binarySearch(sortedIds, from, to + 1, id);
  }

  /** Returns the ascending vertex ids, which index the result of {@link #computeDistances}. */
  public long[] getVertexIds() {
    return vertexIds;
  }

  /** Returns encoded distances, with {@code UNREACHABLE} and {@code OVERFLOW} where they apply. */
  public long[] computeDistances(long sourceId) {
    if (exactSearch != null) {
      return exactSearch.computeRounded(Arrays.binarySearch(vertexIds, sourceId));
    }
    long[] distances = new long[vertexIds.length];
    Arrays.fill(distances, WeightFormat.UNREACHABLE);
    RadixHeap queue = new RadixHeap();
    int source = Arrays.binarySearch(vertexIds, sourceId);
    distances[source] = 0;
    queue.addVertex(source, 0);
    IntArrayList vertices = new IntArrayList();
    IntArrayList arcs = new IntArrayList();
    // All vertices of one distance go through each loop together, so their cache misses overlap.
    while (!queue.isEmpty()) {
      long distance = queue.removeMinima(vertices);
      vertices.removeIf(vertex -> distances[vertex] != distance);
      listArcs(vertices, arcs);
      relaxArcs(arcs, distance, distances, queue);
    }
    return distances;
  }

  /** Returns the distances as exact numbers, without a final rounding; null where unreachable. */
  public @Nullable BigDecimal[] computeExactDistances(long sourceId) {
    return exactSearch != null
        ? exactSearch.computeExact(Arrays.binarySearch(vertexIds, sourceId))
        : Arrays.stream(computeDistances(sourceId))
            .mapToObj(
                distance ->
                    distance == WeightFormat.UNREACHABLE ? null : format.toExactDecimal(distance))
            .toArray(BigDecimal[]::new);
  }

  /** Returns the distances in the engine's {@link DistanceLayout}, as a job would store them. */
  public long[] computeWords(long sourceId) {
    WordScale scale = format.exactSums();
    if (scale == null) {
      return computeDistances(sourceId);
    }
    long[] words = format.toDistanceLayout().createDistances(vertexIds.length);
    @Nullable BigDecimal[] distances = computeExactDistances(sourceId);
    BigDecimal unit = scale.unitExponent() < 0 ? new BigDecimal("0.5") : BigDecimal.TWO;
    unit = unit.pow(Math.abs(scale.unitExponent()));
    for (int vertex = 0; vertex < distances.length; vertex++) {
      BigDecimal distance = distances[vertex];
      BigInteger rest =
          distance == null
              ? null
              : distance.divide(unit, 0, RoundingMode.UNNECESSARY).toBigInteger();
      for (int word = scale.wordCount() - 1; rest != null && word >= 0; word--) {
        words[vertex * scale.wordCount() + word] =
            word == 0 ? rest.longValueExact() : rest.longValue() & DistanceLayout.WORD_MASK;
        rest = rest.shiftRight(DistanceLayout.WORD_BITS);
      }
    }
    return words;
  }

  private void listArcs(IntArrayList vertices, IntArrayList arcs) {
    int[] starts = new int[vertices.size()];
    Arrays.setAll(starts, index -> arcStarts[vertices.getInt(index)]);
    arcs.clear();
    for (int index = 0; index < starts.length; index++) {
      for (int arc = starts[index]; arc < arcStarts[vertices.getInt(index) + 1]; arc++) {
        arcs.add(arc);
      }
    }
  }

  private void relaxArcs(IntArrayList arcs, long distance, long[] distances, RadixHeap queue) {
    int[] heads = arcs.toIntArray();
    long[] candidates = new long[heads.length];
    for (int index = 0; index < heads.length; index++) {
      candidates[index] = addWeight(distance, arcWeights[heads[index]]);
      heads[index] = arcTargets[heads[index]];
    }
    long[] previous = new long[heads.length];
    Arrays.setAll(previous, index -> distances[heads[index]]);
    for (int index = 0; index < heads.length; index++) {
      if (candidates[index] < previous[index] && candidates[index] < distances[heads[index]]) {
        distances[heads[index]] = candidates[index];
        queue.addVertex(heads[index], candidates[index]);
      }
    }
  }

  long addWeight(long distance, long weight) {
    if (format.float64()) {
      double sum = Double.longBitsToDouble(distance) + Double.longBitsToDouble(weight);
      return Double.isFinite(sum) ? Double.doubleToLongBits(sum) : WeightFormat.OVERFLOW;
    }
    return weight >= WeightFormat.OVERFLOW - distance ? WeightFormat.OVERFLOW : distance + weight;
  }
}
