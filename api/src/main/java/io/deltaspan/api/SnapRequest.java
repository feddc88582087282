package io.deltaspan.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Asks for the nearest vertex of up to 100,000 points, in degrees of WGS 84.
 *
 * @param maxSnapDistance in meters; a point that is farther from every vertex gets none
 */
public record SnapRequest(
    List<Double> longitudes, List<Double> latitudes, @Nullable Double maxSnapDistance) {
  public static final int MAX_POINT_COUNT = 100_000;
}
