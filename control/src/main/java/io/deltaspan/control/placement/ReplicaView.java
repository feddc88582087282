package io.deltaspan.control.placement;

import io.deltaspan.storage.ReplicaSelector;
import io.deltaspan.storage.StorageNode;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Which copies exist at one moment. Immutable. */
public final class ReplicaView {
  private final List<NodeStatus> nodes;
  private final int replicaCount;

  /** Whether there are enough zones to give each copy of a part its own. */
  private final boolean separatesZones;

  // Indexed by node id. A status request and a plan look up each replica node of each group.
  private final @Nullable NodeStatus[] nodesById;
  private final boolean[] soundNodes;
  private final int[] machineIndexes;
  private final int[] zoneIndexes;

  /** {@code nodes} are those that were not replaced. */
  public ReplicaView(List<NodeStatus> nodes, int replicaCount) {
    this.nodes = nodes;
    this.replicaCount = replicaCount;
    separatesZones =
        ReplicaSelector.hasEnoughZones(
            nodes.stream().filter(node -> node.active() && !node.overdue()).map(NodeStatus::node),
            replicaCount);
    nodesById = new NodeStatus[1 + nodes.stream().mapToInt(NodeStatus::getId).max().orElse(0)];
    nodes.forEach(node -> nodesById[node.getId()] = node);
    soundNodes = new boolean[nodesById.length];
    nodes.forEach(
        node ->
            soundNodes[node.getId()] =
                node.active() && node.inventory() != null && node.inventory().missing().isEmpty());
    machineIndexes = indexLabels(StorageNode::machine);
    zoneIndexes = indexLabels(StorageNode::resolveZone);
  }

  public List<NodeStatus> getNodes() {
    return nodes;
  }

  /** Returns a view for reports, in which {@code nodeIds} are live and have all their copies. */
  public ReplicaView assumeIntact(Set<Integer> nodeIds) {
    return nodeIds.isEmpty()
        ? this
        : new ReplicaView(
            nodes.stream()
                .map(node -> nodeIds.contains(node.getId()) ? node.assumeIntact() : node)
                .toList(),
            replicaCount);
  }

  int getReplicaCount() {
    return replicaCount;
  }

  /** Returns a number above every node's id. */
  int getIdLimit() {
    return nodesById.length;
  }

  /** Returns null for a node that was replaced. */
  public @Nullable NodeStatus findNode(int nodeId) {
    return nodeId < nodesById.length ? nodesById[nodeId] : null;
  }

  /** Returns whether every live node has an inventory. */
  public boolean isComplete() {
    return nodes.stream().noneMatch(node -> node.live() && node.inventory() == null);
  }

  /** Returns whether the node, which the blob's placement names, is known to lack the blob. */
  public boolean isMissing(int nodeId, long artifactId, int partIndex) {
    NodeStatus node = findNode(nodeId);
    return node != null && node.isMissing(artifactId, partIndex);
  }

  /**
   * Returns whether a group on {@code replicaNodeIds} is certainly in order. It is the common case.
   */
  public boolean isSound(int[] replicaNodeIds) {
    for (int nodeId : replicaNodeIds) {
      if (nodeId >= soundNodes.length || !soundNodes[nodeId]) {
        return false;
      }
    }
    return replicaNodeIds.length == replicaCount
        && !sharesMachine(replicaNodeIds)
        && !sharesZone(replicaNodeIds);
  }

  /** Returns the live ones of {@code replicaNodeIds}. */
  int[] selectLive(int[] replicaNodeIds) {
    return selectNodes(replicaNodeIds, NodeStatus::live);
  }

  /** Returns the live ones of the blob's {@code replicaNodeIds} that are not known to lack it. */
  public int[] selectSources(int[] replicaNodeIds, long artifactId, int partIndex) {
    return selectNodes(
        replicaNodeIds, node -> node.live() && !node.isMissing(artifactId, partIndex));
  }

  /** Returns whether those of {@code sourceIds} that have an inventory are on enough machines. */
  public boolean isReplicated(int[] sourceIds) {
    int[] verifiedIds = selectNodes(sourceIds, node -> node.inventory() != null);
    return countDistinct(machineIndexes, verifiedIds) >= replicaCount;
  }

  /** Returns whether two of {@code nodeIds}, which were not replaced, are on one machine. */
  boolean sharesMachine(int[] nodeIds) {
    return countDistinct(machineIndexes, nodeIds) < nodeIds.length;
  }

  /** Returns whether two of {@code nodeIds}, which were not replaced, break the rule of zones. */
  boolean sharesZone(int[] nodeIds) {
    return separatesZones && countDistinct(zoneIndexes, nodeIds) < nodeIds.length;
  }

  boolean hasMachineOf(int[] nodeIds, NodeStatus node) {
    return hasLabelOf(machineIndexes, nodeIds, node);
  }

  /** Returns whether {@code node} and one of {@code nodeIds} would break the rule of zones. */
  boolean hasZoneOf(int[] nodeIds, NodeStatus node) {
    return separatesZones && hasLabelOf(zoneIndexes, nodeIds, node);
  }

  /** Returns those of {@code nodeIds} that were not replaced and meet {@code condition}. */
  public int[] selectNodes(int[] nodeIds, Predicate<NodeStatus> condition) {
    int[] selected = new int[nodeIds.length];
    int count = 0;
    for (int nodeId : nodeIds) {
      NodeStatus node = findNode(nodeId);
      if (node != null && condition.test(node)) {
        selected[count++] = nodeId;
      }
    }
    return count == nodeIds.length ? selected : Arrays.copyOf(selected, count);
  }

  public List<NodeStatus> listNodesWith(Function<Inventory, BlobSet> difference) {
    return nodes.stream()
        .filter(node -> node.inventory() != null && !difference.apply(node.inventory()).isEmpty())
        .toList();
  }

  private static boolean hasLabelOf(int[] labels, int[] nodeIds, NodeStatus node) {
    for (int nodeId : nodeIds) {
      if (labels[nodeId] == labels[node.getId()]) {
        return true;
      }
    }
    return false;
  }

  private static int countDistinct(int[] labels, int[] nodeIds) {
    int count = 0;
    for (int index = 0; index < nodeIds.length; index++) {
      int first = 0;
      while (labels[nodeIds[first]] != labels[nodeIds[index]]) {
        first++;
      }
      count += first == index ? 1 : 0;
    }
    return count;
  }

  private int[] indexLabels(Function<StorageNode, String> label) {
    Map<String, Integer> indexes = new HashMap<>();
    int[] indexesById = new int[nodesById.length];
    for (NodeStatus node : nodes) {
      indexesById[node.getId()] =
          indexes.computeIfAbsent(label.apply(node.node()), _ -> indexes.size());
    }
    return indexesById;
  }
}
