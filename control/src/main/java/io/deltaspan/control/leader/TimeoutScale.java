package io.deltaspan.control.leader;

import io.deltaspan.control.catalog.NodeEntry;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/**
 * Derives the factor of all failure timeouts from the most oversubscribed machine. Where several
 * workers share a processor, a garbage collection or a burst of I/O takes that many times longer,
 * and a healthy node would miss fixed timeouts.
 */
final class TimeoutScale {
  private static final int WORKERS_PER_PROCESSOR_AND_STEP = 2;
  private static final int MAX_SCALE = 16;

  private TimeoutScale() {}

  /**
   * Nodes that are down count too, so that a restart of a machine does not shorten the timeouts.
   */
  static int computeScale(Collection<Member> members) {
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
    return Math.clamp(Math.round(maxLoad / WORKERS_PER_PROCESSOR_AND_STEP), 1, MAX_SCALE);
  }
}
