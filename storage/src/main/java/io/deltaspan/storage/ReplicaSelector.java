package io.deltaspan.storage;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Hashing;
import io.deltaspan.transport.ScalingRules;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Chooses the nodes of a blob's replicas, by machine. */
public final class ReplicaSelector {
  private static final int PARTNERS_PER_COPY = 8;

  private ReplicaSelector() {}

  /**
   * Returns the preferred nodes of a new part: its writer and, in a large cluster, two of the
   * writer's 16 partners. That bounds the connections of every step that writes beside these parts.
   * Partners lie at fixed strides in {@code candidates}, so every node has equally many writers.
   */
  public static int[] listPreferredIds(List<StorageNode> candidates, int writerId, int partIndex) {
    int nodeCount = candidates.size();
    if (ScalingRules.allowsFullMesh(nodeCount)) {
      return new int[] {writerId};
    }
    int writerIndex = candidates.stream().map(StorageNode::id).toList().indexOf(writerId);
    int stride = (int) Math.ceil(Math.sqrt(nodeCount));
    int choice = Hashing.selectBucket(partIndex, PARTNERS_PER_COPY * PARTNERS_PER_COPY);
    int firstOffset = 1 + choice % PARTNERS_PER_COPY;
    int secondOffset = 1 + PARTNERS_PER_COPY + choice / PARTNERS_PER_COPY;
    return IntStream.of(0, firstOffset, secondOffset)
        .map(offset -> candidates.get((writerIndex + offset * stride) % nodeCount).id())
        .toArray();
  }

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
