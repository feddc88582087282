package io.deltaspan.engine.deltastepping.multisource;

import io.deltaspan.engine.deltastepping.multisource.rows.RowFormat;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.snapshot.SnapshotLayout;

/**
 * Predicts the processor time of a {@link MultiSourceSearch} of one graph, in nanoseconds. The
 * constants are fitted to the shapes in journal/multi-source-search.md.
 *
 * @param cutShare the share of the arcs that join different cells, and so miss the cache
 */
public record MultiSourceCosts(DistanceLayout layout, double arcCount, double cutShare) {
  private static final double BUILD_NANOS_PER_ARC = 60;
  private static final double SCAN_NANOS = 35;

  /**
   * What a scan adds per cache line of its row, what a cache miss adds to that, and a message too.
   */
  private static final double LINE_NANOS = 15;

  private static final double MISS_NANOS = 60;
  private static final double MESSAGE_NANOS = 120;

  /** The scans that each doubling of the lanes adds to an arc's first. */
  private static final double SCANS_PER_DOUBLING = 0.6;

  public static MultiSourceCosts forSnapshot(SnapshotLayout snapshot) {
    return new MultiSourceCosts(
        snapshot.weightFormat().toDistanceLayout(),
        (snapshot.directed() ? 1.0 : 2.0) * (double) snapshot.edgeCount(),
        (double) snapshot.cutEdgeCount() / (double) Math.max(1, snapshot.edgeCount()));
  }

  static double estimateScansPerArc(int laneCount) {
    return 1 + SCANS_PER_DOUBLING * Math.log(laneCount) / Math.log(2);
  }

  /** Returns the time of all workers together, if each has a share of the cells. */
  public double estimatePartitionedNanos(int sourceCount) {
    // With many hops, the wavefronts of few blocks leave workers idle.
    int laneCount = MultiSourceSearch.selectLaneCount(cutShare);
    double imbalance =
        laneCount == RowFormat.MAX_LANE_COUNT
            ? 1
            : 1 + 1.0 / Math.ceilDiv(Math.max(1, sourceCount), laneCount);
    return BUILD_NANOS_PER_ARC * arcCount
        + imbalance * estimateSearchNanos(sourceCount, MESSAGE_NANOS);
  }

  /** Returns the time of one worker that builds the whole graph and searches it by itself. */
  public double estimateReplicatedNanos(int sourceCount) {
    return BUILD_NANOS_PER_ARC * arcCount + estimateSearchNanos(sourceCount, 0);
  }

  private double estimateSearchNanos(int sourceCount, double messageNanos) {
    int maxLaneCount = MultiSourceSearch.selectLaneCount(cutShare);
    int laneCount = Math.clamp(sourceCount, 1, maxLaneCount);
    RowFormat format = RowFormat.select(layout, laneCount, Short.SIZE);
    double lineCount = format.countRowBytes() / (double) RowFormat.CACHE_LINE_BYTES;
    // A scalar lane costs what a separate search spends on an arc.
    double stepCount =
        layout.getWordCount() * (format.isVectorized() ? lineCount : 1.4 * laneCount);
    double scanNanos =
        SCAN_NANOS
            + LINE_NANOS * stepCount
            + cutShare * (MISS_NANOS * Math.max(1, lineCount) + messageNanos);
    // With many hops, the fewer blocks there are, the farther apart are the sources of each.
    int blockCount = Math.ceilDiv(sourceCount, laneCount);
    double spread = maxLaneCount == RowFormat.MAX_LANE_COUNT ? 1 : 1 + 1.5 / Math.sqrt(blockCount);
    return blockCount
        * arcCount
        * Math.min(laneCount, spread * estimateScansPerArc(laneCount))
        * scanNanos;
  }
}
