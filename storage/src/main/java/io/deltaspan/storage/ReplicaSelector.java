package io.deltaspan.storage;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Hashing;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Chooses the nodes of a blob's replicas, by machine. */
public final class ReplicaSelector {
  private ReplicaSelector() {}

  /**
   * Returns {@code replicaCount} of {@code candidates} on distinct machines: first those in {@code
   * preferredIds}, in that order, then others by rendezvous hashing of {@code key}, which spreads a
   * lost machine's share over all survivors.
   */
  public static List<StorageNode> selectNodes(
      List<StorageNode> candidates, int[] preferredIds, long key, int replicaCount) {
    Map<String, StorageNode> nodeOfMachine = new LinkedHashMap<>();
    for (int nodeId : preferredIds) {
      candidates.stream()
          .filter(node -> node.id() == nodeId)
          .findFirst()
          .ifPresent(node -> nodeOfMachine.putIfAbsent(node.machine(), node));
    }
    long seed = Hashing.mixBits(key);
    for (int count = nodeOfMachine.size(); count < replicaCount; count++) {
      candidates.stream()
          .filter(node -> !nodeOfMachine.containsKey(node.machine()))
          .min(Comparator.comparingLong(node -> Hashing.mixBits(seed + node.id())))
          .ifPresent(node -> nodeOfMachine.put(node.machine(), node));
    }
    if (nodeOfMachine.size() < replicaCount) {
      throw new DeltaspanException(
          ErrorCode.UNAVAILABLE,
          "%d replicas need as many machines, but %d are live"
              .formatted(replicaCount, nodeOfMachine.size()));
    }
    return nodeOfMachine.values().stream().limit(replicaCount).toList();
  }
}
