package io.deltaspan.server.audit;

import io.deltaspan.control.model.NodeRecord;
import io.deltaspan.storage.StorageNode;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** One node of each machine that is up, by the machine's name. */
record MachineRing(NavigableMap<String, StorageNode> nodesByMachine) {
  static final MachineRing EMPTY = create(List.of());

  static MachineRing create(List<NodeRecord> nodes) {
    NavigableMap<String, StorageNode> nodesByMachine = new TreeMap<>();
    nodes.stream()
        .filter(each -> each.state() == NodeRecord.State.UP)
        .forEach(each -> nodesByMachine.put(each.node().machine(), each.node()));
    return new MachineRing(nodesByMachine);
  }

  /** Returns all nodes in cyclic order, from {@code machine} or else from its successor. */
  Stream<StorageNode> streamFrom(String machine) {
    return Stream.concat(
        nodesByMachine.tailMap(machine).values().stream(),
        nodesByMachine.headMap(machine).values().stream());
  }

  /** Returns the nodes that should store the events that {@code machine} has served. */
  List<StorageNode> listReplicaNodes(String machine) {
    return streamFrom(machine).limit(AuditLog.COPY_COUNT).toList();
  }
}
