package io.deltaspan.control.leader;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Futures;
import io.deltaspan.control.catalog.ArtifactEntry;
import io.deltaspan.control.catalog.Command;
import io.deltaspan.control.catalog.NodeEntry;
import io.deltaspan.control.leader.RepairPlanner.Copy;
import io.deltaspan.control.protocol.NodeProtocol;
import io.deltaspan.control.protocol.Signal;
import io.deltaspan.storage.BlobId;
import io.deltaspan.storage.PartPlacement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Restores the copies of committed parts, empties draining nodes, fills new ones and deletes
 * surplus copies. One thread does all this, so a deletion never races with a placement change of
 * the same leader.
 */
final class Repairer {
  private static final Logger LOG = LoggerFactory.getLogger(Repairer.class);
  private static final int CONCURRENT_COPIES_PER_TARGET = 4;
  private static final Duration BATCH_TIMEOUT = Duration.ofSeconds(30);

  private final LeaderContext context;
  private final Membership membership;
  private final Inventories inventories;
  private final IntPredicate isParticipant;
  private final Map<Integer, Long> failedAtNanosByTarget = new HashMap<>();
  private final Rebalancer rebalancer = new Rebalancer();
  private long sequence;
  private boolean moveInDoubt;
  private List<?> idleInputs = List.of();

  Repairer(
      LeaderContext context,
      Membership membership,
      Inventories inventories,
      IntPredicate isParticipant) {
    this.context = context;
    this.membership = membership;
    this.inventories = inventories;
    this.isParticipant = isParticipant;
  }

  void start() {
    context
        .tasks()
        .startLoop("repair", new Signal(), context.timings().probeInterval(), this::repairCluster);
  }

  private void repairCluster() {
    if (moveInDoubt) {
      // Once a later entry is applied, the one in doubt has been applied or never will be.
      commitMoves(List.of());
    }
    while (runBatch()) {
      context.checkLeading();
    }
    finishDrains();
  }

  /** Returns whether it made progress. */
  private boolean runBatch() {
    ReplicaView view = inventories.awaitView(context.timings().probeTimeout());
    List<?> inputs = summarizeInputs(view);
    if (inputs.equals(idleInputs)) {
      return false;
    }
    long avoidanceNanos = context.timings().exclusionDuration().toNanos();
    failedAtNanosByTarget
        .values()
        .removeIf(failedAtNanos -> System.nanoTime() - failedAtNanos > avoidanceNanos);
    List<ArtifactEntry> artifacts = context.catalog().listArtifacts();
    List<Copy> copies = RepairPlanner.planCopies(view, artifacts, failedAtNanosByTarget.keySet());
    if (copies.isEmpty() && view.isComplete()) {
      copies = rebalancer.planCopies(view, artifacts, failedAtNanosByTarget.keySet());
    }
    if (copies.isEmpty()) {
      idleInputs = inputs;
      deleteSurplus(view);
      return false;
    }
    try {
      List<Copy> completed = makeCopies(copies, view);
      LOG.info("made {} of {} planned copies", completed.size(), copies.size());
      if (!completed.isEmpty()) {
        commitMoves(completed);
      }
      return !completed.isEmpty();
    } finally {
      copies.stream()
          .map(copy -> copy.target().getId())
          .distinct()
          .forEach(inventories::invalidateInventory);
    }
  }

  /** Returns what a plan depends on, so that an unchanged cluster is not scanned again. */
  private static List<?> summarizeInputs(ReplicaView view) {
    List<Object> inputs = new ArrayList<>();
    for (Member member : view.members().values()) {
      Inventories.Inventory inventory = view.inventories().get(member.getId());
      inputs.add(
          List.of(
              member.entry(),
              member.overdue(),
              member.getUsableBytes() > 0,
              inventory == null ? 0 : inventory.timeNanos()));
    }
    return inputs;
  }

  /** Returns the copies that were made before the batch ended, timed out or lost a node. */
  private List<Copy> makeCopies(List<Copy> copies, ReplicaView view) {
    NodeProtocol.Epoch epoch = new NodeProtocol.Epoch(context.term(), ++sequence);
    Map<Member, Deque<Copy>> queues =
        copies.stream()
            .collect(
                Collectors.groupingBy(
                    Copy::target, Collectors.toCollection(ConcurrentLinkedDeque::new)));
    Collection<Copy> completed = new ConcurrentLinkedQueue<>();
    AtomicInteger runningCount = new AtomicInteger(queues.size() * CONCURRENT_COPIES_PER_TARGET);
    for (Deque<Copy> queue : queues.values()) {
      for (int index = 0; index < CONCURRENT_COPIES_PER_TARGET; index++) {
        Thread.startVirtualThread(
            () -> {
              drainQueue(queue, epoch, completed);
              runningCount.decrementAndGet();
              context.changes().notifyChange();
            });
      }
    }
    context
        .changes()
        .waitUntil(
            () -> runningCount.get() == 0 || context.tasks().isClosed() || hasLostNode(view),
            BATCH_TIMEOUT);
    queues.values().forEach(Deque::clear);
    List<Copy> result = List.copyOf(completed);
    Set<Member> failedTargets = new HashSet<>(queues.keySet());
    result.forEach(copy -> failedTargets.remove(copy.target()));
    failedTargets.forEach(target -> failedAtNanosByTarget.put(target.getId(), System.nanoTime()));
    return result;
  }

  private void drainQueue(Deque<Copy> queue, NodeProtocol.Epoch epoch, Collection<Copy> completed) {
    for (Copy copy = queue.poll(); copy != null; copy = queue.poll()) {
      NodeEntry.Registration target = copy.target().entry().registration();
      NodeProtocol.CopyRequest request =
          new NodeProtocol.CopyRequest(
              new NodeProtocol.RepairFence(target.incarnation(), epoch),
              copy.getBlobId(),
              copy.sources());
      try {
        Futures.awaitResult(
            context
                .endpoint()
                .call(target.address(), NodeProtocol.MAKE_COPY, request, BATCH_TIMEOUT));
        completed.add(copy);
      } catch (DeltaspanException failure) {
        LOG.warn(
            "cannot copy {} to {}: {}", copy.getBlobId(), target.address(), failure.getMessage());
        if (failure.getCode() != ErrorCode.DATA_LOST) {
          return;
        }
      }
    }
  }

  private boolean hasLostNode(ReplicaView view) {
    Map<Integer, Member> members = membership.getMembers();
    return view.inventories().keySet().stream()
        .map(members::get)
        .anyMatch(member -> member == null || !member.live());
  }

  private void commitMoves(List<Copy> copies) {
    Map<Long, Long> versions = new TreeMap<>();
    Map<Long, Map<Integer, PartPlacement>> movedParts = new HashMap<>();
    for (Copy copy : copies) {
      PartPlacement part = copy.part();
      versions.put(copy.artifact().id(), copy.artifact().version());
      PartPlacement moved =
          movedParts
              .computeIfAbsent(copy.artifact().id(), _ -> new TreeMap<>())
              .computeIfAbsent(
                  part.partIndex(),
                  index -> new PartPlacement(index, part.sizeBytes(), part.nodeIds().clone()));
      moved.nodeIds()[copy.slot()] = copy.target().getId();
    }
    List<Command.Move> moves = new ArrayList<>();
    movedParts.forEach(
        (id, parts) ->
            moves.add(
                new Command.Move(id, versions.getOrDefault(id, 0L), List.copyOf(parts.values()))));
    moveInDoubt = true;
    context.commitCommand(new Command.MoveParts(moves));
    moveInDoubt = false;
  }

  private void deleteSurplus(ReplicaView view) {
    NodeProtocol.Epoch epoch = new NodeProtocol.Epoch(context.term(), ++sequence);
    view.inventories()
        .forEach(
            (nodeId, inventory) -> {
              List<BlobId> blobIds =
                  inventory.surplus().stream()
                      .filter(blobId -> isRedundant(view, nodeId, blobId))
                      .toList();
              if (!blobIds.isEmpty()) {
                NodeEntry.Registration node =
                    Objects.requireNonNull(view.members().get(nodeId)).entry().registration();
                LOG.info("deleting {} surplus copies on node {}", blobIds.size(), nodeId);
                NodeProtocol.DeleteRequest request =
                    new NodeProtocol.DeleteRequest(
                        new NodeProtocol.RepairFence(node.incarnation(), epoch), blobIds);
                var _ =
                    context
                        .endpoint()
                        .call(node.address(), NodeProtocol.DELETE_COPIES, request, BATCH_TIMEOUT)
                        .whenComplete((_, _) -> inventories.invalidateInventory(nodeId));
              }
            });
  }

  /**
   * A copy is redundant if the committed placement omits its node and all its copies are verified.
   */
  private boolean isRedundant(ReplicaView view, int nodeId, BlobId blobId) {
    int replicaCount = context.catalog().getSettings().countReplicas();
    return context
        .catalog()
        .findArtifact(blobId.artifactId())
        .map(artifact -> artifact.parts().get(blobId.partIndex()))
        .filter(part -> RepairPlanner.findSlot(part, nodeId) < 0)
        .filter(part -> view.isReplicated(blobId.artifactId(), part, replicaCount))
        .isPresent();
  }

  private void finishDrains() {
    for (NodeEntry node : context.catalog().listNodes()) {
      if (node.lifecycle() == NodeEntry.Lifecycle.DRAINING
          && !isParticipant.test(node.id())
          && !context.log().getVoterAddresses().contains(node.getAddress())
          && context.catalog().listArtifacts().stream()
              .noneMatch(artifact -> artifact.hasCopyOn(node.id()))) {
        context.commitCommand(new Command.FinishDrain(node.id()));
      }
    }
  }
}
