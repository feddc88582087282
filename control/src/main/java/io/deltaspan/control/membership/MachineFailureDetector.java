package io.deltaspan.control.membership;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds machines of many nodes that have failed as a whole. Their nodes would otherwise time out
 * one by one, each aborting an attempt, and only after the scaled timeout. That scale allows for
 * the pauses of single processes, which do not silence all nodes of a machine at once.
 */
final class MachineFailureDetector {
  /**
   * The probes of one live node.
   *
   * @param answeredProbeNanos when its latest answered probe was sent
   * @param pendingProbeNanos when its unanswered probe was sent, or {@link Long#MAX_VALUE}
   */
  record Probes(String machine, long answeredProbeNanos, long pendingProbeNanos) {}

  private static final int MIN_SILENT_NODE_COUNT = 4;

  private MachineFailureDetector() {}

  /**
   * Returns the machines with several probes that were sent before {@code deadlineNanos} and are
   * unanswered, and no answer to a later one. Another machine must have answered a later probe, or
   * else the leader may be the one that is busy.
   */
  static Set<String> findSilentMachines(List<Probes> nodes, long deadlineNanos) {
    Map<String, List<Long>> overdueByMachine = new HashMap<>();
    Map<String, Long> answeredByMachine = new HashMap<>();
    for (Probes node : nodes) {
      answeredByMachine.merge(node.machine(), node.answeredProbeNanos(), Math::max);
      if (node.pendingProbeNanos() < deadlineNanos) {
        overdueByMachine
            .computeIfAbsent(node.machine(), _ -> new ArrayList<>())
            .add(node.pendingProbeNanos());
      }
    }
    boolean isLeaderServed =
        answeredByMachine.values().stream().anyMatch(nanos -> nanos > deadlineNanos);
    Set<String> machines = new HashSet<>();
    overdueByMachine.forEach(
        (machine, sentNanos) -> {
          long answeredNanos = answeredByMachine.getOrDefault(machine, 0L);
          if (isLeaderServed
              && sentNanos.stream().filter(nanos -> nanos > answeredNanos).count()
                  >= MIN_SILENT_NODE_COUNT) {
            machines.add(machine);
          }
        });
    return machines;
  }
}
