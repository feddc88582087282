package io.deltaspan.control.leader;

import io.deltaspan.control.catalog.NodeEntry;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/**
 * Derives the factor of all failure timeouts, as the larger of two.
 *
 * <p>Where several workers share a processor, a garbage collection or a burst of I/O takes that
 * many times longer, and a healthy node would miss fixed timeouts.
 *
 * <p>Among hundreds of machines some link is always stalled for seconds, above all while a load
 * saturates every link. A false alarm then costs minutes of work, so a build waits longer than a
 * query, whose wave is short (journal/large-cluster-timeouts.md).
 */
final class TimeoutScale {
  private static final int WORKERS_PER_PROCESSOR_AND_STEP = 2;
  private static final int MACHINES_PER_STEP = 200;
  private static final int MACHINES_PER_STEP_WHILE_BUILDING = 50;
  private static final int MAX_SCALE = 16;

  private TimeoutScale() {}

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
    long loadScale = Math.round(maxLoad / WORKERS_PER_PROCESSOR_AND_STEP);
    int machinesPerStep = isBuilding ? MACHINES_PER_STEP_WHILE_BUILDING : MACHINES_PER_STEP;
    long sizeScale = Math.round((double) loadsByMachine.size() / machinesPerStep);
    return Math.clamp(Math.max(loadScale, sizeScale), 1, MAX_SCALE);
  }
}
