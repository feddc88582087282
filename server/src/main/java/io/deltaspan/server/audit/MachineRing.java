package io.deltaspan.server.audit;

import io.deltaspan.storage.ReplicaSelector;
import io.deltaspan.storage.StorageNode;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** One node of each machine that may store events, by the machine's name. */
record MachineRing(NavigableMap<String, StorageNode> nodesByMachine) {
  static final MachineRing EMPTY = create(List.of());

  static MachineRing create(List<StorageNode> nodes) {
    NavigableMap<String, StorageNode> nodesByMachine = new TreeMap<>();
    nodes.forEach(node -> nodesByMachine.put(node.machine(), node));
    return new MachineRing(nodesByMachine);
  }

  MachineRing removeNode(StorageNode removed) {
    return create(nodesByMachine.values().stream().filter(node -> !node.equals(removed)).toList());
  }

  /** Returns all nodes in cyclic order, from {@code machine} or else from its successor. */
  List<StorageNode> listFrom(String machine) {
    return Stream.concat(
            nodesByMachine.tailMap(machine).values().stream(),
            nodesByMachine.headMap(machine).values().stream())
        .toList();
  }

  /**
   * Returns the nodes that should store the events that {@code machine} has served: the first of
   * {@link #listFrom} that are in distinct zones, if there are enough zones.
   */
  List<StorageNode> listReplicaNodes(String machine) {
    List<StorageNode> nodes = listFrom(machine);
    return ReplicaSelector.selectNodes(
        nodes,
        nodes.stream().mapToInt(StorageNode::id).toArray(),
        0,
        Math.min(AuditLog.COPY_COUNT, nodes.size()));
  }
}
