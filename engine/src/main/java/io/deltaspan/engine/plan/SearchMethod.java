package io.deltaspan.engine.plan;

import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.snapshot.SnapshotLayout;

/**
 * The methods that compute shortest paths, and their costs in nanoseconds of one worker, which are
 * fitted to the shapes of docs/performance.md. The order is a stored format.
 */
public enum SearchMethod {
  /** The sweeps of the index, after a search of its core. */
  INDEX(0.35, 32),
  /** One distance table per source. */
  DELTA_STEPPING(20, 1),
  /** One table with sources as lanes, for a graph without locality. */
  SOURCE_LANES(30, 24),
  /** Lanes of savings over the path through the largest hub, for a power-law graph. */
  LANDMARK_LANES(3, 16);

  /** Fewer sources do not repay the setup of lanes. */
  private static final int MIN_LANE_COUNT = 4;

  /** A power-law graph has at least one hub among this many vertices. */
  private static final int MAX_POWER_LAW_VERTICES_PER_HUB = 10_000;

  private static final double NANOS_PER_CORE_ARC = 7;

  private final double nanosPerArc;

  /** A search from fewer sources costs as much as one from this many. */
  private final int minSourceCount;

  SearchMethod(double nanosPerArc, int minSourceCount) {
    this.nanosPerArc = nanosPerArc;
    this.minSourceCount = minSourceCount;
  }

  /** Returns the method for a search without an index. */
  public static SearchMethod choosePlainMethod(SnapshotLayout layout, int sourceCount) {
    if (sourceCount < MIN_LANE_COUNT) {
      return DELTA_STEPPING;
    }
    if (isPowerLaw(layout)) {
      return layout.weightFormat().toDistanceLayout().isFixedPoint()
          ? LANDMARK_LANES
          : DELTA_STEPPING;
    }
    return layout.cutEdgeCount() > layout.edgeCount() / 2 ? SOURCE_LANES : DELTA_STEPPING;
  }

  /** A power-law graph cuts few edges, as hub edges are not cut, but has wide borders. */
  public static boolean isPowerLaw(SnapshotLayout layout) {
    return layout.hubCount() > layout.vertexCount() / MAX_POWER_LAW_VERTICES_PER_HUB
        && layout.boundaryVertexCount() > layout.vertexCount() / 4;
  }

  /** Returns the cost without that of the index's core. */
  public double estimateNanos(SnapshotLayout layout, int sourceCount) {
    double arcCount = (layout.directed() ? 1.0 : 2.0) * (double) layout.edgeCount();
    double factor =
        this == DELTA_STEPPING ? Math.sqrt(getWordFactor(layout)) : getWordFactor(layout);
    return nanosPerArc * factor * arcCount * Math.max(sourceCount, minSourceCount);
  }

  /** Returns the cost of searching and storing an index's core. */
  public static double estimateCoreNanos(SnapshotLayout layout, long arcCount, int sourceCount) {
    return NANOS_PER_CORE_ARC * getWordFactor(layout) * (double) arcCount * sourceCount;
  }

  /** Returns the cost of a lane, relative to one of integers. */
  private static double getWordFactor(SnapshotLayout layout) {
    DistanceLayout arithmetic = layout.weightFormat().toDistanceLayout();
    int wordCount = arithmetic.getWordCount();
    return arithmetic.isFixedPoint() ? 1 : Math.max(2, wordCount * wordCount);
  }
}
