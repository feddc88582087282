package io.deltaspan.control.catalog;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.catalog.NodeEntry.Lifecycle;
import io.deltaspan.storage.PlacementTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The registered nodes and the cluster's settings. */
final class NodeTable {
  /** The serialized table. */
  record Image(
      ClusterSettings settings,
      List<NodeEntry> nodes,
      @Nullable List<Integer> movableIds,
      @Nullable List<Integer> recipientIds) {}

  private final TreeMap<Integer, NodeEntry> nodes = new TreeMap<>();

  /** The nodes that have not registered since a rebuild, and may do so at any address. */
  private final Set<Integer> movableIds = new TreeSet<>();

  private ClusterSettings settings = ClusterSettings.UNSET;
  private List<Integer> recipientIds = List.of();

  List<Integer> getRecipientIds() {
    return recipientIds;
  }

  void setRecipientIds(List<Integer> nodeIds) {
    recipientIds = List.copyOf(nodeIds);
  }

  ClusterSettings getSettings() {
    return settings;
  }

  /** Returns the nodes that were not replaced, by ascending id. */
  List<NodeEntry> listNodes() {
    return nodes.values().stream().filter(node -> !node.isReplaced()).toList();
  }

  boolean hasReplacedNode(Predicate<NodeEntry.Registration> filter) {
    return nodes.values().stream()
        .anyMatch(node -> node.isReplaced() && filter.test(node.registration()));
  }

  Optional<NodeEntry> findBoundNode(String diskId) {
    return nodes.values().stream()
        .filter(node -> node.registration().diskId().equals(diskId))
        .filter(node -> !movableIds.contains(node.id()))
        .findAny();
  }

  int registerNode(Command.RegisterNode command) {
    NodeEntry.Registration registration = command.registration();
    settings.checkClusterId(command);
    if (nodes.isEmpty()) {
      settings =
          new ClusterSettings(
              registration.incarnation(),
              command.faultTolerance(),
              false,
              settings.suspended(),
              null);
    }
    int id = nodes.size() + 1;
    Lifecycle lifecycle = Lifecycle.ACTIVE;
    for (NodeEntry node : List.copyOf(nodes.values())) {
      if (node.registration().diskId().equals(registration.diskId())) {
        id = node.id();
        lifecycle =
            switch (node.lifecycle()) {
              case REPLACED -> Lifecycle.ACTIVE;
              case RETIRED -> Lifecycle.DRAINING;
              case ACTIVE, DRAINING, DRAINED -> node.lifecycle();
            };
      } else if (node.getAddress().equals(registration.address())) {
        boolean hasDrain = !node.isActive() && node.lifecycle() != Lifecycle.REPLACED;
        setLifecycle(
            node, hasDrain && command.keepsDrain() ? Lifecycle.RETIRED : Lifecycle.REPLACED);
      }
    }
    nodes.put(id, new NodeEntry(id, registration, lifecycle));
    movableIds.remove(id);
    return id;
  }

  void markFormed() {
    settings =
        new ClusterSettings(
            settings.clusterId(),
            settings.faultTolerance(),
            true,
            settings.suspended(),
            settings.lostCommitNotice());
  }

  /** Makes this the table of a new, suspended cluster, to which no node belongs yet. */
  void recordRebuild(String clusterId) {
    movableIds.addAll(nodes.keySet());
    settings =
        new ClusterSettings(clusterId, settings.faultTolerance(), settings.formed(), true, null);
  }

  void recordLostCommit(String notice) {
    setSuspension(settings.suspended(), notice);
  }

  void resumeCluster(@Nullable String suspensionId) {
    String currentId = settings.findSuspensionId();
    if (suspensionId != null && currentId != null && !suspensionId.equals(currentId)) {
      throw new DeltaspanException(
          ErrorCode.CONFLICT,
          "the cluster has another suspension than %s; read its status again"
              .formatted(suspensionId));
    }
    setSuspension(false, null);
  }

  private void setSuspension(boolean suspended, @Nullable String lostCommitNotice) {
    settings =
        new ClusterSettings(
            settings.clusterId(),
            settings.faultTolerance(),
            settings.formed(),
            suspended,
            lostCommitNotice);
  }

  void startDrains(List<Integer> nodeIds) {
    List<NodeEntry> activeNodes = new ArrayList<>();
    for (int nodeId : nodeIds) {
      NodeEntry node = nodes.get(nodeId);
      if (node == null || node.isReplaced()) {
        throw new DeltaspanException(ErrorCode.NOT_FOUND, "node " + nodeId + " does not exist");
      }
      if (node.isActive()) {
        activeNodes.add(node);
      }
    }
    int machineCount =
        NodeEntry.countMachines(
            nodes.values().stream()
                .filter(other -> other.isActive() && !nodeIds.contains(other.id()))
                .toList());
    if (!activeNodes.isEmpty() && machineCount < settings.countVoters()) {
      throw new DeltaspanException(
          ErrorCode.CONFLICT,
          "draining %s would leave %d machines, and fault tolerance %d needs %d; add a machine first"
              .formatted(
                  NodeEntry.describeIds(nodeIds),
                  machineCount,
                  settings.faultTolerance(),
                  settings.countVoters()));
    }
    activeNodes.forEach(node -> setLifecycle(node, Lifecycle.DRAINING));
  }

  /** Retires a draining node, unless {@code placements} still name it. */
  void finishDrain(int nodeId, Placements placements) {
    NodeEntry node = nodes.get(nodeId);
    if (node != null && node.lifecycle() == Lifecycle.DRAINING && !placements.hasCopyOn(nodeId)) {
      setLifecycle(node, Lifecycle.DRAINED);
    }
  }

  /**
   * Fails with {@code UNAVAILABLE} unless {@code nodeIds} are exactly f + 1 nodes on distinct
   * machines. Only those among {@code formerIds} may have been replaced, for lack of another node.
   */
  void checkPlacement(String subject, int[] nodeIds, int[] formerIds) {
    long replacedCount =
        Arrays.stream(nodeIds)
            .distinct()
            .filter(
                nodeId -> PlacementTable.containsNode(formerIds, nodeId) && !mayHoldCopies(nodeId))
            .count();
    checkMachineCount(subject, nodeIds, countMachines(nodeIds) + (int) replacedCount);
    if (nodeIds.length != settings.countReplicas()) {
      throw new DeltaspanException(
          ErrorCode.INTERNAL,
          "%s names the nodes %s; expected %d"
              .formatted(subject, Arrays.toString(nodeIds), settings.countReplicas()));
    }
  }

  /** The check of version 1: fails unless at least f + 1 machines are among {@code nodeIds}. */
  void checkReplication(String subject, int[] nodeIds) {
    checkMachineCount(subject, nodeIds, countMachines(nodeIds));
  }

  private void checkMachineCount(String subject, int[] nodeIds, int machineCount) {
    if (machineCount < settings.countReplicas()) {
      throw new DeltaspanException(
          ErrorCode.UNAVAILABLE,
          "%s on nodes %s has copies on %d machines; expected %d"
              .formatted(
                  subject, Arrays.toString(nodeIds), machineCount, settings.countReplicas()));
    }
  }

  private int countMachines(int[] nodeIds) {
    return NodeEntry.countMachines(
        Arrays.stream(nodeIds).filter(this::mayHoldCopies).mapToObj(nodes::get).toList());
  }

  private boolean mayHoldCopies(int nodeId) {
    NodeEntry node = nodes.get(nodeId);
    return node != null && (node.isActive() || node.lifecycle() == Lifecycle.DRAINING);
  }

  Image saveImage() {
    return new Image(
        settings,
        List.copyOf(nodes.values()),
        movableIds.isEmpty() ? null : List.copyOf(movableIds),
        recipientIds.isEmpty() ? null : recipientIds);
  }

  void restoreImage(Image image) {
    settings = image.settings();
    image.nodes().forEach(node -> nodes.put(node.id(), node));
    movableIds.addAll(Objects.requireNonNullElse(image.movableIds(), List.of()));
    recipientIds = Objects.requireNonNullElse(image.recipientIds(), List.of());
  }

  private void setLifecycle(NodeEntry node, Lifecycle lifecycle) {
    nodes.put(node.id(), new NodeEntry(node.id(), node.registration(), lifecycle));
  }
}
