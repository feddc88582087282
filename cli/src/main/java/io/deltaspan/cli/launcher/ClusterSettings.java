package io.deltaspan.cli.launcher;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The content of a local cluster's {@code cluster.json}.
 *
 * @param machines the simulated machine of each node
 * @param zoneCount the number of simulated zones, or null for a zone per machine
 * @param basePort node i listens on {@code basePort + 2i}, and serves HTTP on the next port
 */
record ClusterSettings(
    int formatVersion,
    List<String> machines,
    @Nullable Integer zoneCount,
    int basePort,
    NodeResources resources,
    int faultTolerance,
    boolean tls,
    List<String> importDirectories,
    @Nullable String exportDirectory) {

  static final int FORMAT_VERSION = 1;
  private static final int DEFAULT_NODE_COUNT = 5;
  private static final int MAX_NODE_COUNT = 4096;

  static ClusterSettings create(ClusterOptions options) {
    int nodeCount = Objects.requireNonNullElse(options.nodeCount, DEFAULT_NODE_COUNT);
    List<String> machines = assignMachines(List.of(), nodeCount, options.machineCount);
    int faultTolerance =
        Objects.requireNonNullElse(options.faultTolerance, ClusterBootstrap.MAX_FAULT_TOLERANCE);
    ClusterBootstrap.checkFaultTolerance(faultTolerance);
    int machineCount = Set.copyOf(machines).size();
    requireOption(
        machineCount > 2 * faultTolerance,
        "surviving the loss of %d machines needs %d machines, but there are %d; add machines or accept less with --fault-tolerance %d"
            .formatted(
                faultTolerance, 2 * faultTolerance + 1, machineCount, (machineCount - 1) / 2));
    return new ClusterSettings(
            FORMAT_VERSION,
            machines,
            null,
            options.basePort != null
                ? options.basePort
                : LoopbackPorts.findFreeRange(2 * nodeCount),
            NodeResources.divideHost(nodeCount),
            faultTolerance,
            Boolean.TRUE.equals(options.tls),
            List.of(),
            null)
        .update(options, 0);
  }

  /**
   * Applies the options that an existing cluster can change, and refuses the others. The {@code
   * drainedCount} drained nodes keep their indexes and ports, but do not count for {@code --nodes}.
   */
  ClusterSettings update(ClusterOptions options, int drainedCount) {
    requireUnchanged("--base-port", options.basePort, basePort);
    requireUnchanged("--fault-tolerance", options.faultTolerance, faultTolerance);
    requireUnchanged("--tls", options.tls, tls);
    int nodeCount = options.nodeCount == null ? machines.size() : options.nodeCount + drainedCount;
    requireOption(
        nodeCount >= machines.size(),
        "--nodes is %d, but the cluster has %d; first remove nodes with 'cluster drain' and 'cluster wait', and leave the cluster running"
            .formatted(nodeCount - drainedCount, machines.size() - drainedCount));
    requireOption(
        basePort > 0 && basePort <= 65536 - 2 * nodeCount,
        "--base-port %d leaves no room for %d ports".formatted(basePort, 2 * nodeCount));
    requireOption(
        options.zoneCount == null || options.zoneCount >= 1,
        "--zones must be at least 1, but is " + options.zoneCount);
    Integer machineCount = options.machineCount;
    if (machineCount == null && Set.copyOf(machines).size() < machines.size()) {
      machineCount = Set.copyOf(machines).size();
    }
    return new ClusterSettings(
        FORMAT_VERSION,
        assignMachines(machines, nodeCount, machineCount),
        options.zoneCount != null ? options.zoneCount : zoneCount,
        basePort,
        resources.override(options.heapBytes, options.threadCount),
        faultTolerance,
        tls,
        Objects.requireNonNullElse(options.importDirectories, importDirectories),
        options.exportDirectory == null ? exportDirectory : options.exportDirectory);
  }

  /** Returns the simulated zone of {@code machine}, if the cluster has zones. */
  Optional<String> findZone(String machine) {
    int machineIndex = machines.stream().distinct().toList().indexOf(machine);
    return Optional.ofNullable(zoneCount).map(count -> "zone-" + machineIndex % count);
  }

  int countWorkers() {
    return machines.size() * resources.threadCount();
  }

  /** Keeps the machines of existing nodes, and gives each new node the least occupied one. */
  private static List<String> assignMachines(
      List<String> existing, int nodeCount, @Nullable Integer requestedMachineCount) {
    requireOption(
        nodeCount >= 1 && nodeCount <= MAX_NODE_COUNT,
        "--nodes must be between 1 and %d, but is %d".formatted(MAX_NODE_COUNT, nodeCount));
    int machineCount = Objects.requireNonNullElse(requestedMachineCount, nodeCount);
    requireOption(
        machineCount >= 1 && machineCount <= nodeCount,
        "--machines must be between 1 and --nodes (%d), but is %d"
            .formatted(nodeCount, machineCount));
    Map<String, Integer> nodeCounts = new LinkedHashMap<>();
    for (int index = 0; index < machineCount; index++) {
      nodeCounts.put("machine-" + index, Collections.frequency(existing, "machine-" + index));
    }
    List<String> machines = new ArrayList<>(existing);
    while (machines.size() < nodeCount) {
      machines.add(Collections.min(nodeCounts.entrySet(), Map.Entry.comparingByValue()).getKey());
      nodeCounts.merge(machines.getLast(), 1, Integer::sum);
    }
    return machines;
  }

  private static void requireUnchanged(String option, @Nullable Object requested, Object stored) {
    requireOption(
        requested == null || requested.equals(stored),
        option + " cannot change: the cluster was created with " + stored);
  }

  private static void requireOption(boolean condition, String message) {
    if (!condition) {
      throw new DeltaspanException(ErrorCode.INVALID_INPUT, message);
    }
  }
}
