package io.deltaspan.control.placement;

import io.deltaspan.control.catalog.Placements;
import io.deltaspan.storage.DiskWeights;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The bytes that each node holds and is planned to receive. They are estimates: the catalog knows
 * only each artifact's size, so its parts count as equally large.
 */
final class DiskUsage {
  private final Map<Long, long[]> groupBytesByTable = new HashMap<>();
  private final long[] storedBytes;
  private final long[] plannedBytes;
  private final long[] leavingBytes;
  private final double[] weights;
  private final double fillLimit;
  private final long dataBytes;

  DiskUsage(Placements placements, ReplicaView view) {
    storedBytes = new long[view.getIdLimit()];
    plannedBytes = new long[view.getIdLimit()];
    leavingBytes = new long[view.getIdLimit()];
    weights = new double[view.getIdLimit()];
    for (Placements.Table table : placements.tables().values()) {
      long[] groupBytes = table.estimateGroupBytes();
      groupBytesByTable.put(table.getGroups().id(), groupBytes);
      for (int group = 0; group < groupBytes.length; group++) {
        for (int nodeId : table.getGroups().replicaNodeIds()[group]) {
          if (nodeId < storedBytes.length) {
            storedBytes[nodeId] += groupBytes[group];
          }
        }
      }
    }
    dataBytes = placements.sumDiskBytes();
    List<NodeStatus> nodes = view.getNodes().stream().filter(NodeStatus::isWritable).toList();
    DiskWeights diskWeights = DiskWeights.fromSizes(nodes.stream().mapToLong(this::getCapacity));
    view.getNodes()
        .forEach(node -> weights[node.getId()] = diskWeights.getWeight(getCapacity(node)));
    double totalStored = nodes.stream().mapToDouble(node -> storedBytes[node.getId()]).sum();
    double totalCapacity = nodes.stream().mapToDouble(this::getCapacity).sum();
    fillLimit = Math.clamp(totalStored / Math.max(1, totalCapacity), 0.5, 0.8);
  }

  long getGroupBytes(Move.Group group) {
    return Objects.requireNonNull(groupBytesByTable.get(group.tableId()))[group.index()];
  }

  double getWeight(int nodeId) {
    return weights[nodeId];
  }

  /** Returns the node's bytes after receiving {@code byteCount} more, relative to its weight. */
  double computeLoad(NodeStatus node, long byteCount) {
    return (storedBytes[node.getId()]
            + plannedBytes[node.getId()]
            - leavingBytes[node.getId()]
            + byteCount)
        / weights[node.getId()];
  }

  /** Returns whether this plan's copies and {@code byteCount} more fit into {@code limitBytes}. */
  boolean fitsWithin(NodeStatus node, long byteCount, long limitBytes) {
    return plannedBytes[node.getId()] + byteCount < limitBytes;
  }

  /**
   * Returns how many bytes repair may add to the node. The estimates of groups can be too high, so
   * they do not limit a node that has room for a copy of everything.
   */
  long getRepairLimit(NodeStatus node) {
    return node.storedBytes() + node.usableBytes() >= dataBytes
        ? Long.MAX_VALUE
        : node.usableBytes();
  }

  /**
   * Returns how many bytes balancing may add to the node. It leaves half of the node's capacity for
   * later results, or less where the whole cluster is fuller than that.
   */
  long getBalancingLimit(NodeStatus node) {
    return (long) (fillLimit * getCapacity(node)) - storedBytes[node.getId()];
  }

  /**
   * Returns how many bytes one plan may add to the node in order to separate zones. The replaced
   * copies are deleted only after the plan, and a tenth of the capacity stays free for results.
   */
  long getZoneMoveLimit(NodeStatus node) {
    return Math.min(node.usableBytes() / 2, node.usableBytes() - getCapacity(node) / 10);
  }

  void recordMove(Move.Group group, int oldReplicaNodeId, int targetId) {
    plannedBytes[targetId] += getGroupBytes(group);
    if (oldReplicaNodeId < leavingBytes.length) {
      leavingBytes[oldReplicaNodeId] += getGroupBytes(group);
    }
  }

  /** The disk's size would overstate this where other programs use the disk too. */
  private long getCapacity(NodeStatus node) {
    return storedBytes[node.getId()] + node.usableBytes();
  }
}
