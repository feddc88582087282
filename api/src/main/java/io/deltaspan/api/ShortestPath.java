package io.deltaspan.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One shortest path. If the vertex is unreachable, {@code distance} is absent and there are no
 * edges.
 */
public record ShortestPath(
    String source, String vertex, @Nullable String distance, List<Edge> edges) {
  /** An edge in the direction of travel; {@code distance} is that of its target. */
  public record Edge(String edgeId, String source, String target, String weight, String distance) {}
}
