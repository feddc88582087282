package io.deltaspan.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The downsampled time series of a job's committed steps. Work is arcs scanned, or edges and labels
 * handled; it is 0 in loads and verifications, and in an index build apart from its warm-up.
 *
 * @param intervals in order of time
 * @param workerGroups over the steps that had as many workers as the last one, with its machines
 * @param phases of the task stages, by step and then by their ends
 * @param slowWorker describes a worker that computed far longer than most
 */
public record JobTrace(
    List<Interval> intervals,
    List<WorkerGroup> workerGroups,
    List<Phase> phases,
    @Nullable String slowWorker) {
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

  /**
   * One kind of work, or of waiting, in a step. Times count from the step's start, by the clocks of
   * its nodes. The step's critical path goes from each phase's {@code lastEndSeconds} to the next.
   *
   * @param count how often it occurred on all nodes
   * @param totalSeconds the sum of those durations
   * @param medianEndSeconds when half of the nodes that have the phase had ended it
   */
  public record Phase(
      int stepIndex,
      String name,
      long count,
      double totalSeconds,
      double firstStartSeconds,
      double medianEndSeconds,
      double lastEndSeconds) {}

  /** The largest totals of any one worker among the ranks {@code firstRank} to {@code lastRank}. */
  public record WorkerGroup(
      int firstRank, int lastRank, long work, double busySeconds, @Nullable String machine) {}
}
