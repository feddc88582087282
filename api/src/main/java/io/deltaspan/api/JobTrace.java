package io.deltaspan.api;

import java.util.List;

/**
 * The downsampled time series of a job's committed steps. Work is arcs scanned, or edges and labels
 * handled; it is 0 in loads and verifications, and in an index build apart from its warm-up.
 *
 * @param intervals in order of time
 * @param workerGroups over the steps that had as many workers as the last one
 */
public record JobTrace(List<Interval> intervals, List<WorkerGroup> workerGroups) {
  /**
   * Sums over consecutive supersteps of one step. A {@code busiest} field adds up each superstep's
   * maximum over the workers; the others add up all workers.
   *
   * @param repeatedWork the part of {@code work} that repeats an earlier relaxation
   * @param busySeconds time in which workers computed, sent or handled frames
   * @param waitSeconds time in which workers waited at the barrier
   */
  public record Interval(
      int stepIndex,
      int workerCount,
      long superstepCount,
      long work,
      long busiestWork,
      long repeatedWork,
      double busySeconds,
      double busiestSeconds,
      double waitSeconds,
      long bytesSent,
      long frameCount,
      long busiestBytesReceived) {}

  /** The largest totals of any one worker among the ranks {@code firstRank} to {@code lastRank}. */
  public record WorkerGroup(int firstRank, int lastRank, long work, double busySeconds) {}
}
