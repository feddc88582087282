package io.deltaspan.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The answer for each point of a {@link SnapRequest}, in its order. */
public record SnappedPoints(List<Point> points) {
  /**
   * Both fields are absent beyond the limit.
   *
   * @param snapDistance on a great circle, in meters with three decimals
   */
  public record Point(@Nullable String vertex, @Nullable Double snapDistance) {}
}
