package io.deltaspan.testing;

import io.deltaspan.graph.WeightFormat;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/** The shortest-path oracle. It shares no logic with the engine. Thread-safe. */
public final class SequentialDijkstra {
  private record Entry(long distance, int vertex) {}

  private final boolean float64;
  private final long[] vertexIds;
  private final int[] arcStarts;
  private final int[] arcTargets;
  private final long[] arcWeights;

  public SequentialDijkstra(TestGraph graph) {
    float64 = graph.weightFormat().float64();
    vertexIds = graph.listVertexIds();
    int[] sources = findIndexes(vertexIds, graph.edges().sources());
    int[] targets = findIndexes(vertexIds, graph.edges().targets());
    List<int[]> tails = graph.directed() ? List.of(sources) : List.of(sources, targets);
    arcStarts = new int[vertexIds.length + 1];
    tails.forEach(column -> Arrays.stream(column).forEach(tail -> arcStarts[tail]++));
    Arrays.parallelPrefix(arcStarts, Integer::sum);
    arcTargets = new int[arcStarts[vertexIds.length]];
    arcWeights = new long[arcTargets.length];
    for (int side = 0; side < tails.size(); side++) {
      for (int edge = 0; edge < sources.length; edge++) {
        int arc = --arcStarts[tails.get(side)[edge]];
        arcTargets[arc] = side == 0 ? targets[edge] : sources[edge];
        arcWeights[arc] = graph.edges().weights()[edge];
      }
    }
  }

  static int[] findIndexes(long[] sortedIds, long[] ids) {
    return Arrays.stream(ids)
        .parallel()
        .mapToInt(id -> Arrays.binarySearch(sortedIds, id))
        .toArray();
  }

  /** Returns the ascending vertex ids, which index the result of {@link #computeDistances}. */
  public long[] getVertexIds() {
    return vertexIds;
  }

  /** Returns encoded distances, with {@code UNREACHABLE} and {@code OVERFLOW} where they apply. */
  public long[] computeDistances(long sourceId) {
    long[] distances = new long[vertexIds.length];
    Arrays.fill(distances, WeightFormat.UNREACHABLE);
    PriorityQueue<Entry> queue = new PriorityQueue<>(Comparator.comparingLong(Entry::distance));
    int source = Arrays.binarySearch(vertexIds, sourceId);
    distances[source] = 0;
    queue.add(new Entry(0, source));
    for (Entry entry = queue.poll(); entry != null; entry = queue.poll()) {
      if (entry.distance() != distances[entry.vertex()]) {
        continue;
      }
      for (int arc = arcStarts[entry.vertex()]; arc < arcStarts[entry.vertex() + 1]; arc++) {
        long candidate = addWeight(entry.distance(), arcWeights[arc]);
        if (candidate < distances[arcTargets[arc]]) {
          distances[arcTargets[arc]] = candidate;
          queue.add(new Entry(candidate, arcTargets[arc]));
        }
      }
    }
    return distances;
  }

  long addWeight(long distance, long weight) {
    if (float64) {
      double sum = Double.longBitsToDouble(distance) + Double.longBitsToDouble(weight);
      return Double.isFinite(sum) ? Double.doubleToLongBits(sum) : WeightFormat.OVERFLOW;
    }
    return weight >= WeightFormat.OVERFLOW - distance ? WeightFormat.OVERFLOW : distance + weight;
  }
}
