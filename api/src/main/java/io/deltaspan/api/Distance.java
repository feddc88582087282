package io.deltaspan.api;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One distance; {@code distance} is absent when the vertex is unreachable.
 *
 * @param sums the requested attributes' sums along the route, by name
 */
public record Distance(
    String source, String vertex, @Nullable String distance, @Nullable Map<String, String> sums) {
  public Distance(String source, String vertex, @Nullable String distance) {
    this(source, vertex, distance, null);
  }
}
