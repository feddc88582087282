package io.deltaspan.api;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One shortest path. If the vertex is unreachable, {@code distance} is absent and there are no
 * edges.
 */
public record ShortestPath(
    String source, String vertex, @Nullable String distance, List<Edge> edges) {
  /**
   * An edge in the direction of travel; {@code distance} is that of its target.
   *
   * @param sums the requested attributes' sums up to its target, by name
   */
  public record Edge(
      String edgeId,
      String source,
      String target,
      String weight,
      String distance,
      @Nullable Map<String, String> sums) {
    public Edge(String edgeId, String source, String target, String weight, String distance) {
      this(edgeId, source, target, weight, distance, null);
    }

    public Edge withSums(Map<String, String> newSums) {
      return new Edge(edgeId, source, target, weight, distance, newSums);
    }
  }
}
