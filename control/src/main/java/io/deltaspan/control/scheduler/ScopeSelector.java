package io.deltaspan.control.scheduler;

import io.deltaspan.common.Hashing;
import io.deltaspan.control.model.NodeRecord;
import io.deltaspan.control.model.StagePlan;
import io.deltaspan.storage.PlacementTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Selects the participants of a stage that has a {@link StagePlan.Scope}. */
final class ScopeSelector {
  private ScopeSelector() {}

  /**
   * Returns the first usable replica node of each home part, which has its decoded forms cached,
   * with a share of the workers. The nodes with the most parts are preferred.
   */
  static List<NodeRecord> selectWorkers(
      StagePlan.Scope scope, PlacementTable table, List<NodeRecord> candidates) {
    Map<NodeRecord, Integer> partCounts = new LinkedHashMap<>();
    Map<Integer, NodeRecord> candidatesById = indexNodes(candidates);
    for (int part : scope.homeParts()) {
      streamReplicaNodes(table, part, candidatesById)
          .findFirst()
          .ifPresent(node -> partCounts.merge(node, 1, Integer::sum));
    }
    if (partCounts.isEmpty()) {
      partCounts.put(shuffleNodes(scope, candidates).getFirst(), 1);
    }
    List<NodeRecord> nodes =
        partCounts.keySet().stream()
            .sorted(Comparator.comparing(partCounts::get).reversed())
            .limit(Math.max(1, scope.workerCount()))
            .toList();
    long partCount = nodes.stream().mapToInt(partCounts::get).sum();
    List<NodeRecord> workers = new ArrayList<>();
    for (NodeRecord node : nodes) {
      long workerCount = (long) scope.workerCount() * partCounts.getOrDefault(node, 0) / partCount;
      long limit = Math.min(node.threadCount(), node.memoryBytes() / (1 + scope.workerBytes()));
      workers.add(node.withThreadCount((int) Math.max(1, Math.min(workerCount, limit))));
    }
    return workers;
  }

  /**
   * Returns all replica nodes of the home parts, and further ones until a part has its {@code
   * replicaCount} copies even after as many machines were lost as the cluster tolerates.
   */
  static List<NodeRecord> selectTaskNodes(
      StagePlan.Scope scope, PlacementTable table, List<NodeRecord> candidates, int replicaCount) {
    Map<Integer, NodeRecord> candidatesById = indexNodes(candidates);
    Set<NodeRecord> selected = new HashSet<>();
    for (int part : scope.homeParts()) {
      streamReplicaNodes(table, part, candidatesById).forEach(selected::add);
    }
    Set<String> machines = new HashSet<>();
    selected.forEach(record -> machines.add(record.node().machine()));
    for (NodeRecord record : shuffleNodes(scope, candidates)) {
      if (machines.size() < 2 * replicaCount - 1 && machines.add(record.node().machine())) {
        selected.add(record);
      }
    }
    return candidates.stream().filter(selected::contains).toList();
  }

  /** Returns the largest share of a node's memory that its workers need. */
  static double computeShare(StagePlan.Scope scope, List<NodeRecord> workers) {
    return workers.stream()
        .mapToDouble(node -> (double) node.threadCount() * scope.workerBytes() / node.memoryBytes())
        .map(share -> Math.min(1, share))
        .max()
        .orElseThrow();
  }

  private static List<NodeRecord> shuffleNodes(StagePlan.Scope scope, List<NodeRecord> nodes) {
    long seed = (long) Arrays.hashCode(scope.homeParts()) << Integer.SIZE;
    return nodes.stream()
        .sorted(Comparator.comparingLong(record -> Hashing.mixBits(seed + record.node().id())))
        .toList();
  }

  private static Stream<NodeRecord> streamReplicaNodes(
      PlacementTable table, int partIndex, Map<Integer, NodeRecord> nodesById) {
    return Arrays.stream(table.findReplicaNodeIds(partIndex))
        .mapToObj(nodesById::get)
        .filter(Objects::nonNull)
        .sorted(NodeRecord.SLOW_LAST);
  }

  private static Map<Integer, NodeRecord> indexNodes(List<NodeRecord> nodes) {
    return nodes.stream().collect(Collectors.toMap(record -> record.node().id(), record -> record));
  }
}
