package io.deltaspan.engine.strategy;

import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.snapshot.SnapshotLayout;
import org.jspecify.annotations.Nullable;

/**
 * What is known of a job without reading a part. It is the same on all nodes.
 *
 * @param sourceCount the sources of the whole job
 * @param coreArcCount the arcs of the index's core if {@code index} is {@code READY}, or else 0
 * @param previousMethod the method of the job's previous batch; null if none is recorded
 */
public record SearchProblem(
    SnapshotLayout layout,
    int sourceCount,
    IndexAvailability index,
    long coreArcCount,
    @Nullable SearchMethod previousMethod) {
  /** The state of the snapshot's index, as it concerns this job. */
  public enum IndexAvailability {
    READY,

    /** A build is under way, and the job has not started, so it can wait for it. */
    BUILDING,

    /** No build has completed. */
    MISSING,

    /** The build has completed without a useful index. */
    UNUSED,

    /** The job was submitted with {@code no_index}. */
    DECLINED
  }

  /** Returns the cost of a SIMD lane with the snapshot's distances, relative to one of integers. */
  public double getLaneCostFactor() {
    DistanceLayout arithmetic = layout.weightFormat().toDistanceLayout();
    int wordCount = arithmetic.getWordCount();
    return arithmetic.isFixedPoint() ? 1 : Math.max(2, wordCount * wordCount);
  }

  /**
   * Returns the arcs of all sources' searches, counting at least {@code minSourceCount} sources.
   */
  public double countSourceArcs(int minSourceCount) {
    return (layout.directed() ? 1.0 : 2.0)
        * (double) layout.edgeCount()
        * Math.max(sourceCount, minSourceCount);
  }
}
