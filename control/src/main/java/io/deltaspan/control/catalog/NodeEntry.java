package io.deltaspan.control.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonIncludeProperties;
import io.deltaspan.control.model.NodeRecord;
import io.deltaspan.storage.StorageNode;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A node in the catalog. An id belongs to one disk forever. */
@JsonIncludeProperties({"id", "registration", "lifecycle"})
public record NodeEntry(int id, Registration registration, Lifecycle lifecycle) {
  /**
   * What a process reports about itself.
   *
   * @param diskId random, and stored in the data directory
   * @param incarnation random, and drawn at each process start
   * @param zone the rack or availability zone, if one was given
   * @param processorCount the processors of the machine, which other nodes may share
   * @param diskBytes the size of the data directory's file system; 0 in entries of version 1
   */
  public record Registration(
      String diskId,
      String incarnation,
      String machine,
      @Nullable String zone,
      String address,
      String httpAddress,
      int threadCount,
      int processorCount,
      long memoryBytes,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long diskBytes,
      long pid,
      String dataDirectory) {}

  /** The replicated part of a node's state. Liveness is known only to the leader. */
  public enum Lifecycle {
    ACTIVE,
    DRAINING,
    DRAINED,
    /** Another disk registered at this node's address. */
    REPLACED,
    /** Replaced after its drain had started, which continues if the node returns. */
    RETIRED
  }

  public String getAddress() {
    return registration.address();
  }

  public String getMachine() {
    return registration.machine();
  }

  public String getZone() {
    return toStorageNode().resolveZone();
  }

  public boolean isActive() {
    return lifecycle == Lifecycle.ACTIVE;
  }

  boolean isReplaced() {
    return lifecycle == Lifecycle.REPLACED || lifecycle == Lifecycle.RETIRED;
  }

  public StorageNode toStorageNode() {
    return new StorageNode(
        id,
        getMachine(),
        registration.zone(),
        getAddress(),
        registration.diskBytes(),
        registration.incarnation());
  }

  public NodeRecord toRecord(boolean live, int speedPercent) {
    NodeRecord.State state =
        switch (lifecycle) {
          case ACTIVE -> live ? NodeRecord.State.UP : NodeRecord.State.DOWN;
          case DRAINING -> live ? NodeRecord.State.DRAINING : NodeRecord.State.DOWN;
          case DRAINED -> NodeRecord.State.DRAINED;
          case REPLACED, RETIRED -> NodeRecord.State.DOWN;
        };
    return new NodeRecord(
        toStorageNode(),
        state,
        registration.httpAddress(),
        registration.threadCount(),
        registration.memoryBytes(),
        registration.pid(),
        registration.dataDirectory(),
        speedPercent);
  }

  /** Returns "node 4" or "nodes [4, 5]". */
  public static String describeIds(List<Integer> nodeIds) {
    return nodeIds.size() == 1 ? "node " + nodeIds.getFirst() : "nodes " + nodeIds;
  }

  public static int countMachines(Collection<NodeEntry> nodes) {
    return (int) nodes.stream().map(NodeEntry::getMachine).distinct().count();
  }
}
