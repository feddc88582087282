package io.deltaspan.control.membership;

import io.deltaspan.control.catalog.JobEntry;
import io.deltaspan.control.catalog.NodeEntry;
import io.deltaspan.control.model.StagePlan;
import io.deltaspan.transport.ScalingRules;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/**
 * The factor of all failure timeouts: the largest of what the most oversubscribed machine, the
 * number of machines, their measured scheduling delay and the uncommitted work need. Not
 * thread-safe.
 *
 * <p>Among hundreds of machines some link is always stalled for seconds, above all while a load
 * saturates every link. A false alarm then costs minutes of work, so a large build waits longer
 * than a query or a what-if, whose stages are short (journal/large-cluster-timeouts.md).
 */
final class TimeoutScale {
  static final Duration DECREASE_INTERVAL = Duration.ofSeconds(1);

  private static final int MACHINES_PER_STEP = 200;
  private static final int MACHINES_PER_STEP_WHILE_BUILDING = 50;
  private static final int MAX_SCALE = 16;
  private static final long DELAY_MILLIS_PER_STEP = 250;

  private static final Duration STAGE_AGE_PER_STEP = Duration.ofSeconds(20);
  private static final int MAX_STAGE_AGE_SCALE = 4;

  /** A stage on the nodes of at most this many parts saturates no link, and is soon repeated. */
  private static final int MAX_SMALL_PART_COUNT = 128;

  private int scale = 1;
  private long changedAtNanos;

  int getScale() {
    return scale;
  }

  /**
   * Raises the scale to {@code targetScale} at once, and lowers it by one per interval, so that no
   * node's last answer is suddenly older than the timeout. Returns whether it lowered the scale.
   */
  boolean approachTarget(int targetScale, long nowNanos) {
    if (targetScale < scale && nowNanos - changedAtNanos <= DECREASE_INTERVAL.toNanos()) {
      return false;
    }
    boolean decreases = targetScale < scale;
    scale = decreases ? scale - 1 : targetScale;
    changedAtNanos = nowNanos;
    return decreases;
  }

  /** Returns whether the job has an open stage of a build, other than that of a small change. */
  static boolean runsLargeBuild(JobEntry entry) {
    JobEntry.Stage stage = entry.stage();
    if (stage == null || !entry.status().kind().isBuild()) {
      return false;
    }
    StagePlan.Scope scope = stage.plan().scope();
    return scope == null || scope.homeParts().length > MAX_SMALL_PART_COUNT;
  }

  /**
   * Follows the delay that more than half of the machines reach, so that a slow minority is still
   * found quickly (journal/scheduling-delay.md).
   */
  static int computeDelayScale(Collection<Long> machineDelaysMillis) {
    long medianMillis =
        machineDelaysMillis.stream()
            .sorted()
            .skip(Math.max(0, machineDelaysMillis.size() - 1) / 2)
            .findFirst()
            .orElse(0L);
    return Math.clamp(1 + medianMillis / DELAY_MILLIS_PER_STEP, 1, MAX_SCALE);
  }

  /**
   * A false alarm repeats the whole collective stage, so the wait for a silent machine grows with
   * {@code stageAge}, by at most a fifth of it (journal/scheduling-delay.md).
   */
  static int computeStageAgeScale(Duration stageAge) {
    return Math.clamp(1 + stageAge.dividedBy(STAGE_AGE_PER_STEP), 1, MAX_STAGE_AGE_SCALE);
  }

  /**
   * Nodes that are down count too, so that a restart of a machine does not shorten the timeouts.
   */
  static int computeScale(Collection<Member> members, boolean isBuilding) {
    Map<String, Double> loadsByMachine = new HashMap<>();
    for (Member member : members) {
      NodeEntry.Registration node = member.entry().registration();
      if (member.entry().lifecycle() != NodeEntry.Lifecycle.DRAINED) {
        loadsByMachine.merge(
            node.machine(),
            (double) node.threadCount() / Math.max(1, node.processorCount()),
            Double::sum);
      }
    }
    double maxLoad =
        loadsByMachine.values().stream().mapToDouble(Double::doubleValue).max().orElse(0);
    long loadScale = ScalingRules.computeTimeoutScale(maxLoad);
    int machinesPerStep = isBuilding ? MACHINES_PER_STEP_WHILE_BUILDING : MACHINES_PER_STEP;
    long sizeScale = Math.round((double) loadsByMachine.size() / machinesPerStep);
    return Math.clamp(Math.max(loadScale, sizeScale), 1, MAX_SCALE);
  }
}
