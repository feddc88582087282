package io.deltaspan.testing;

import io.deltaspan.format.EdgeBatch;
import io.deltaspan.format.WeightFormat;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The oracle of routes. It builds the whole tree of parent edges forwards, by hop counts among
 * vertices of equal distance, whereas the engine searches backwards from one vertex.
 */
public final class SequentialPaths {
  /** One edge of a route in the direction of travel, with the distance at its target. */
  public record Step(long edgeId, long source, long target, long weight, long distance) {}

  private final Map<Long, Step> parentSteps = new HashMap<>();

  public SequentialPaths(TestGraph graph, long sourceId) {
    SequentialDijkstra dijkstra = new SequentialDijkstra(graph);
    long[] distances = dijkstra.computeDistances(sourceId);
    @Nullable BigDecimal[] exactDistances = dijkstra.computeExactDistances(sourceId);
    WeightFormat format = graph.weightFormat();
    Map<Long, List<Step>> levelSteps = new HashMap<>();
    EdgeBatch edges = graph.splitTwoWayRows().edges();
    for (int row = 0; row < edges.getEdgeCount(); row++) {
      for (int side = 0; side < (graph.directed() ? 1 : 2); side++) {
        long tail = side == 0 ? edges.sources()[row] : edges.targets()[row];
        long head = side == 0 ? edges.targets()[row] : edges.sources()[row];
        int tailIndex = Arrays.binarySearch(dijkstra.getVertexIds(), tail);
        int headIndex = Arrays.binarySearch(dijkstra.getVertexIds(), head);
        BigDecimal before = exactDistances[tailIndex];
        BigDecimal after = exactDistances[headIndex];
        if (before == null || after == null) {
          continue;
        }
        Step step =
            new Step(edges.edgeIds()[row], tail, head, edges.weights()[row], distances[headIndex]);
        boolean tight =
            format.exactSums() == null
                ? dijkstra.addWeight(distances[tailIndex], step.weight()) == step.distance()
                : before.add(format.toExactDecimal(step.weight())).compareTo(after) == 0;
        if (tight) {
          if (before.compareTo(after) < 0) {
            parentSteps.merge(head, step, SequentialPaths::selectLowerEdgeId);
          } else {
            levelSteps.computeIfAbsent(tail, _ -> new ArrayList<>()).add(step);
          }
        }
      }
    }
    Set<Long> frontier = new HashSet<>(parentSteps.keySet());
    frontier.add(sourceId);
    while (!frontier.isEmpty()) {
      Map<Long, Step> nextSteps =
          frontier.stream()
              .flatMap(tail -> levelSteps.getOrDefault(tail, List.of()).stream())
              .filter(step -> step.target() != sourceId && !parentSteps.containsKey(step.target()))
              .collect(
                  Collectors.toMap(Step::target, step -> step, SequentialPaths::selectLowerEdgeId));
      parentSteps.putAll(nextSteps);
      frontier = nextSteps.keySet();
    }
  }

  private static Step selectLowerEdgeId(Step left, Step right) {
    return left.edgeId() <= right.edgeId() ? left : right;
  }

  /** Returns the route to {@code vertexId}; it is empty for the source or an unreachable vertex. */
  public List<Step> listSteps(long vertexId) {
    return Stream.iterate(
            parentSteps.get(vertexId), Objects::nonNull, step -> parentSteps.get(step.source()))
        .toList()
        .reversed();
  }
}
