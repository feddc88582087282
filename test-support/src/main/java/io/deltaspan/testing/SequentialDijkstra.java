package io.deltaspan.testing;

import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.EdgeBatch;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.WordScale;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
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
  /** The arcs of one tail. */
  record Arcs(IntArrayList heads, LongArrayList weights) {}

  private final WeightFormat format;
  private final boolean directed;
  private final @Nullable ExactDijkstra exactSearch;
  private final long[] vertexIds;
  private final int[] arcStarts;
  private final int[] arcTargets;
  private final long[] arcWeights;

  /** For the tails that {@link #withChanges} has changed, replaces their range of the arrays. */
  private final Int2ObjectMap<Arcs> replacedArcs = new Int2ObjectOpenHashMap<>();

  public SequentialDijkstra(TestGraph input) {
    TestGraph graph = input.splitTwoWayRows();
    format = graph.weightFormat();
    directed = graph.directed();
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
    exactSearch = createExactSearch();
  }

  private SequentialDijkstra(SequentialDijkstra base, EdgeBatch removed, EdgeBatch added) {
    format = base.format;
    directed = base.directed;
    vertexIds = base.vertexIds;
    arcStarts = base.arcStarts;
    arcTargets = base.arcTargets;
    arcWeights = base.arcWeights;
    visitArcs(removed, SequentialDijkstra::removeArc);
    visitArcs(
        added,
        (arcs, head, weight) -> {
          arcs.heads().add(head);
          arcs.weights().add(weight);
        });
    exactSearch = createExactSearch();
  }

  /**
   * Returns the oracle of the constructor's graph without the edges {@code removed}, which are
   * identified by endpoints and weight, and with the edges {@code added} between its vertices. It
   * shares the adjacency arrays.
   */
  public SequentialDijkstra withChanges(EdgeBatch removed, EdgeBatch added) {
    return new SequentialDijkstra(this, removed, added);
  }

  private @Nullable ExactDijkstra createExactSearch() {
    return format.exactSums() == null
        ? null
        : new ExactDijkstra(arcStarts, arcTargets, arcWeights, replacedArcs);
  }

  private interface ArcEditor {
    void editArcs(Arcs arcs, int head, long weight);
  }

  private void visitArcs(EdgeBatch edges, ArcEditor editor) {
    int[] sources = findIndexes(vertexIds, edges.sources());
    int[] targets = findIndexes(vertexIds, edges.targets());
    for (int row = 0; row < sources.length; row++) {
      editor.editArcs(copyArcs(sources[row]), targets[row], edges.weights()[row]);
      if (!directed) {
        editor.editArcs(copyArcs(targets[row]), sources[row], edges.weights()[row]);
      }
    }
  }

  private Arcs copyArcs(int tail) {
    int start = arcStarts[tail];
    int count = arcStarts[tail + 1] - start;
    return replacedArcs.computeIfAbsent(
        tail,
        _ ->
            new Arcs(
                new IntArrayList(arcTargets, start, count),
                new LongArrayList(arcWeights, start, count)));
  }

  private static void removeArc(Arcs arcs, int head, long weight) {
    int index =
        IntStream.range(0, arcs.heads().size())
            .filter(
                arc -> arcs.heads().getInt(arc) == head && arcs.weights().getLong(arc) == weight)
            .findAny()
            .orElseThrow(
                () -> new IllegalArgumentException("no such arc has the weight " + weight));
    arcs.heads().removeInt(index);
    arcs.weights().removeLong(index);
  }

  public WeightFormat getWeightFormat() {
    return format;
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
      if (!replacedArcs.isEmpty()) {
        vertices.removeIf(vertex -> relaxReplacedArcs(vertex, distances, queue));
      }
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

  /** Returns whether the arcs of {@code tail} are replaced. */
  private boolean relaxReplacedArcs(int tail, long[] distances, RadixHeap queue) {
    Arcs arcs = replacedArcs.get(tail);
    for (int arc = 0; arcs != null && arc < arcs.heads().size(); arc++) {
      int head = arcs.heads().getInt(arc);
      long candidate = addWeight(distances[tail], arcs.weights().getLong(arc));
      if (candidate < distances[head]) {
        distances[head] = candidate;
        queue.addVertex(head, candidate);
      }
    }
    return arcs != null;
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
