package io.deltaspan.control.repair;

import io.deltaspan.common.Futures;
import io.deltaspan.control.catalog.Command;
import io.deltaspan.control.catalog.NodeEntry;
import io.deltaspan.control.catalog.Placements;
import io.deltaspan.control.membership.Member;
import io.deltaspan.control.membership.Membership;
import io.deltaspan.control.model.ReplicaHealth;
import io.deltaspan.control.placement.Inventory;
import io.deltaspan.control.placement.Move;
import io.deltaspan.control.placement.MovePlanner;
import io.deltaspan.control.placement.MoveQueue;
import io.deltaspan.control.placement.NodeStatus;
import io.deltaspan.control.placement.ReplicaCounter;
import io.deltaspan.control.placement.ReplicaView;
import io.deltaspan.control.placement.SurplusCopies;
import io.deltaspan.control.placement.Transfer;
import io.deltaspan.control.protocol.NodeProtocol;
import io.deltaspan.control.protocol.Signal;
import io.deltaspan.control.term.AttemptFences;
import io.deltaspan.control.term.LeaderContext;
import io.deltaspan.storage.BlobId;
import io.deltaspan.storage.PlacementTable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings the disks and the placement groups into agreement: it restores copies, empties draining
 * nodes, fills new ones, returns exceptions to their groups and deletes surplus copies.
 *
 * <p>A move first directs new writes to the group's new replica nodes, then copies the committed
 * blobs, and then replaces the replica nodes in one log entry. Only that entry is replicated, so a
 * move that fails or loses its leader leaves nothing but surplus copies. One thread makes all
 * decisions, so a deletion never races with a move of the same leader.
 */
public final class Reconciler {
  /**
   * If a new leader awaits more nodes, they are more likely to be restarting than to have failed.
   */
  private static final int MAX_FAILED_NODE_COUNT = 2;

  private static final Logger LOG = LoggerFactory.getLogger(Reconciler.class);
  private static final int MAX_DELETIONS_PER_CALL = 1024;
  private static final Duration DELETION_TIMEOUT = Duration.ofMinutes(1);

  private final LeaderContext context;
  private final Membership membership;
  private final InventoryCollector inventories;
  private final AttemptFences fences;
  private final MovePlanner planner;
  private final Signal finishes = new Signal();
  private final ReadWriteLock tableLock = new ReentrantReadWriteLock(true);
  private final AtomicLong sequence = new AtomicLong();

  /** Held while deletions are planned, and while copies are made outside a move. */
  private final Lock deletionLock = new ReentrantLock(true);

  private final Map<Move.Group, MoveExecution> running = new ConcurrentHashMap<>();
  private final Map<Move.Group, Long> retryAtNanosByGroup = new HashMap<>();
  private final Set<Integer> deletingIds = ConcurrentHashMap.newKeySet();

  /** Nodes whose copies or groups have changed since their inventory was last requested. */
  private final Set<Integer> changedIds = new HashSet<>();

  /** Attempts that may still read from the former replica nodes of a group. */
  private final Set<Long> outdatedAttemptIds = new HashSet<>();

  /** Moves whose commit has failed, and may still be applied. */
  private final List<MoveExecution> inDoubt = new ArrayList<>();

  private MoveQueue queue = new MoveQueue(List.of());
  private List<?> plannedNodeStates = List.of();
  private List<?> plannedRevisions = List.of();
  private boolean deletionDue;
  private volatile boolean hasBlobMoveInDoubt;

  public Reconciler(
      LeaderContext context,
      Membership membership,
      InventoryCollector inventories,
      AttemptFences fences) {
    this.context = context;
    this.membership = membership;
    this.inventories = inventories;
    this.fences = fences;
    planner = new MovePlanner(context.catalog().getRecipientIds());
  }

  /** A draining node stays so while {@code isInUse} holds for its id. It does not block. */
  public void start(IntPredicate isInUse) {
    context
        .tasks()
        .startLoop(
            "reconciler",
            finishes,
            context.timings().probeInterval(),
            () -> reconcileGroups(isInUse));
  }

  /** Returns the new replica nodes of those groups of a table that are moving. */
  public Map<Integer, int[]> getMovingGroups(long tableId) {
    Map<Integer, int[]> replicaNodeIds = new TreeMap<>();
    running.forEach(
        (group, execution) -> {
          if (group.tableId() == tableId) {
            replicaNodeIds.put(group.index(), execution.getMove().replicaNodeIds());
          }
        });
    return replicaNodeIds;
  }

  /** Runs {@code action} while this leader moves no group. */
  <T> T callWithFixedTables(Supplier<T> action) {
    tableLock.readLock().lock();
    try {
      return action.get();
    } finally {
      tableLock.readLock().unlock();
    }
  }

  /**
   * Runs {@code action}, one at a time, while no surplus copy is deleted. The copies that it
   * requests with its epoch make nodes refuse the deletions that were planned before.
   */
  void runWithoutDeletions(Consumer<NodeProtocol.Epoch> action) {
    deletionLock.lock();
    try {
      action.accept(new NodeProtocol.Epoch(context.term(), sequence.incrementAndGet()));
    } finally {
      deletionLock.unlock();
    }
  }

  /** Call it within {@link #runWithoutDeletions}. */
  void commitBlobMoves(List<Command.BlobMove> moves) {
    hasBlobMoveInDoubt = true;
    context.commitCommand(new Command.MoveBlobs(moves));
    hasBlobMoveInDoubt = false;
  }

  /** Reports only the deficits that are known, and how many nodes a new leader still waits for. */
  public ReplicaHealth countParts(Map<Integer, Member> members) {
    Set<Integer> uncountedIds = new HashSet<>();
    Set<Integer> awaitedIds = new HashSet<>();
    for (Member member : members.values()) {
      if (!inventories.hasInventory(member.getId())
          && member.entry().lifecycle() != NodeEntry.Lifecycle.DRAINED) {
        if (member.live() || membership.isUndecided(member)) {
          uncountedIds.add(member.getId());
        } else if (membership.mayBeStarting(member)) {
          awaitedIds.add(member.getId());
        }
      }
    }
    if (awaitedIds.size() > MAX_FAILED_NODE_COUNT) {
      uncountedIds.addAll(awaitedIds);
      awaitedIds.clear();
    }
    return callWithFixedTables(() -> countParts(members, uncountedIds, awaitedIds));
  }

  /** The copies of {@code awaitedIds}, which are down, count as missing but not yet as lost. */
  private ReplicaHealth countParts(
      Map<Integer, Member> members, Set<Integer> uncountedIds, Set<Integer> awaitedIds) {
    Placements placements = context.catalog().getPlacements();
    ReplicaView view = inventories.getView(members).assumeIntact(uncountedIds);
    ReplicaHealth health = ReplicaCounter.countParts(placements, view);
    long lostCount = health.lostCount();
    if (!view.isComplete() || (lostCount > 0 && !awaitedIds.isEmpty())) {
      // A part that is known to be lost stays so while its replica nodes list their copies again.
      ReplicaView latest =
          inventories.getLatestView(members).assumeIntact(uncountedIds).assumeIntact(awaitedIds);
      lostCount = ReplicaCounter.countParts(placements, latest).lostCount();
    }
    return new ReplicaHealth(
        health.underReplicatedCount(),
        lostCount,
        health.misplacedCount(),
        uncountedIds.size() + (lostCount < health.lostCount() ? awaitedIds.size() : 0));
  }

  private void reconcileGroups(IntPredicate isInUse) {
    if (!inDoubt.isEmpty()) {
      // Once a later entry is applied, the one in doubt has been applied or never will be.
      commitMoves(List.of());
    }
    finishMoves();
    if (!summarizeNodes().equals(plannedNodeStates)) {
      retryAtNanosByGroup.clear();
      planMoves();
    } else if (queue.isEmpty()
        && (!changedIds.isEmpty() || !listRevisions().equals(plannedRevisions))) {
      planMoves();
    }
    if (!queue.isEmpty()) {
      startMoves();
    }
    if (queue.isEmpty()) {
      if (deletionLock.tryLock()) {
        try {
          deleteSurplus();
        } finally {
          deletionLock.unlock();
        }
      }
      finishDrains(isInUse);
    }
  }

  /** Returns the state whose change makes the queued moves obsolete. */
  private List<?> summarizeNodes() {
    return membership.getMembers().values().stream()
        .map(
            member ->
                List.of(
                    member.entry(),
                    member.live(),
                    member.overdue(),
                    member.isFaulty(),
                    member.getUsableBytes() > 0,
                    member.getDiskVersion()))
        .toList();
  }

  /** Returns the rest of a plan's input, so that an unchanged cluster is not planned again. */
  private List<?> listRevisions() {
    retryAtNanosByGroup.values().removeIf(retryAtNanos -> context.getNanos() - retryAtNanos >= 0);
    return List.of(
        context.catalog().getPlacementRevision(),
        inventories.getRevision(),
        Set.copyOf(retryAtNanosByGroup.keySet()),
        planner.lacksTarget() ? listUsableMebibytes() : List.of());
  }

  /** A deletion frees its space later than it changes the catalog. */
  private List<Long> listUsableMebibytes() {
    return membership.getMembers().values().stream()
        .map(member -> member.getUsableBytes() >> 20)
        .toList();
  }

  private void planMoves() {
    changedIds.forEach(inventories::requestInventory);
    changedIds.clear();
    inventories.awaitFresh(context.timings().probeTimeout());
    List<?> nodeStates = summarizeNodes();
    List<?> revisions = listRevisions();
    List<Move> moves =
        planner.planMoves(
            context.catalog().getPlacements(),
            inventories.getView(),
            running.keySet(),
            retryAtNanosByGroup.keySet());
    List<Integer> recipientIds = planner.listRecipientIds();
    if (!recipientIds.equals(context.catalog().getRecipientIds())) {
      context.commitCommand(new Command.SetRecipients(recipientIds));
    }
    queue = new MoveQueue(moves);
    plannedNodeStates = nodeStates;
    plannedRevisions = revisions;
    deletionDue = true;
    if (!moves.isEmpty()) {
      LOG.debug("planned {} moves", moves.size());
    }
  }

  private void startMoves() {
    Placements placements = context.catalog().getPlacements();
    Map<Integer, Member> members = membership.getMembers();
    ReplicaView view = inventories.getView(members);
    NodeProtocol.Epoch epoch = new NodeProtocol.Epoch(context.term(), sequence.incrementAndGet());
    for (Move move :
        queue.takeMoves(running.values().stream().map(MoveExecution::getMove).toList())) {
      if (placements.tables().containsKey(move.group().tableId())) {
        MoveExecution execution =
            new MoveExecution(context, move, new Transfer(move, placements, view), epoch, members);
        running.put(move.group(), execution);
        execution.start(finishes);
      }
    }
  }

  private void finishMoves() {
    Map<Integer, Member> members = membership.getMembers();
    // A blob that no live node has may be on a node that is about to return.
    boolean awaitsNode =
        members.values().stream().anyMatch(member -> !member.live() && !member.overdue());
    List<MoveExecution> completed = new ArrayList<>();
    for (MoveExecution execution : List.copyOf(running.values())) {
      boolean finished = execution.isFinished();
      boolean interrupted = execution.isInterrupted(members);
      if (!finished && !interrupted) {
        continue;
      }
      execution.cancel();
      running.remove(execution.getMove().group());
      execution.listTargets().forEach(target -> changedIds.add(target.getId()));
      if (interrupted) {
        plannedNodeStates = List.of();
      } else if (execution.isComplete()
          && execution.getTransfer().findResult().isPresent()
          && !(execution.hasFoundLostBlob() && awaitsNode)) {
        execution.listTargets().forEach(target -> inventories.recordCopySuccess(target.getId()));
        completed.add(execution);
      } else {
        execution.getFailedIds().forEach(inventories::recordCopyFailure);
        deferGroup(execution, context.timings().probeTimeout());
      }
      if (execution.hasFoundLostBlob()) {
        deferGroup(execution, context.timings().inventoryInterval());
      }
    }
    if (!completed.isEmpty()) {
      commitMoves(completed);
    }
  }

  private void deferGroup(MoveExecution execution, Duration delay) {
    retryAtNanosByGroup.put(execution.getMove().group(), context.getNanos() + delay.toNanos());
  }

  private void commitMoves(List<MoveExecution> executions) {
    List<Command.GroupMove> moves =
        executions.stream().flatMap(each -> each.getTransfer().findResult().stream()).toList();
    inDoubt.addAll(executions);
    tableLock.writeLock().lock();
    try {
      context.commitCommand(new Command.MoveGroups(moves));
      LOG.debug("completed the moves of {} placement groups", moves.size());
    } finally {
      inDoubt.forEach(this::recheckMove);
      tableLock.writeLock().unlock();
    }
    inDoubt.clear();
  }

  /** Updates the inventories after the commit of a move has, or may have, been applied. */
  private void recheckMove(MoveExecution execution) {
    inventories.recheckReplicaNodes(execution.listTargets());
    if (execution.hasFoundLostBlob()) {
      execution.listTargets().forEach(target -> inventories.invalidateInventory(target.getId()));
    }
    execution.listTargets().forEach(target -> changedIds.add(target.getId()));
    execution.getTransfer().streamOldReplicaNodeIds().forEach(changedIds::add);
    if (!PlacementTable.hasSameNodes(
        execution.getTransfer().getOldReplicaNodeIds(), execution.getMove().replicaNodeIds())) {
      outdatedAttemptIds.addAll(fences.getFence().artifactIds());
    }
  }

  private void deleteSurplus() {
    if (hasBlobMoveInDoubt) {
      commitBlobMoves(List.of());
      changedIds.addAll(membership.getMembers().keySet());
    }
    outdatedAttemptIds.retainAll(fences.getFence().artifactIds());
    if (context.catalog().getSettings().suspendsCollection()
        || !deletionDue
        || !changedIds.isEmpty()
        || !outdatedAttemptIds.isEmpty()) {
      return;
    }
    deletionDue = false;
    Placements placements = context.catalog().getPlacements();
    ReplicaView view = inventories.getFreshView();
    Set<Move.Group> movingGroups = Set.copyOf(running.keySet());
    NodeProtocol.Epoch epoch = new NodeProtocol.Epoch(context.term(), sequence.incrementAndGet());
    for (NodeStatus node : view.listNodesWith(Inventory::surplus)) {
      Member member = membership.getMembers().get(node.node().id());
      if (member != null) {
        Stream<BlobId> blobIds =
            SurplusCopies.streamRedundant(placements, view, node, movingGroups);
        context
            .tasks()
            .startExclusiveTask(
                deletingIds, member.getId(), () -> deleteCopies(member, blobIds, epoch));
      }
    }
  }

  private void deleteCopies(Member member, Stream<BlobId> blobIds, NodeProtocol.Epoch epoch) {
    NodeEntry.Registration node = member.entry().registration();
    NodeProtocol.RepairFence fence = new NodeProtocol.RepairFence(node.incarnation(), epoch);
    Iterator<List<BlobId>> pages =
        blobIds.gather(Gatherers.<BlobId>windowFixed(MAX_DELETIONS_PER_CALL)).iterator();
    if (pages.hasNext()) {
      LOG.info("deleting surplus copies on node {}", member.getId());
      try {
        while (pages.hasNext() && !context.tasks().isClosed()) {
          NodeProtocol.DeleteRequest request = new NodeProtocol.DeleteRequest(fence, pages.next());
          Futures.awaitResult(
              context
                  .endpoint()
                  .call(node.address(), NodeProtocol.DELETE_COPIES, request, DELETION_TIMEOUT));
        }
      } finally {
        inventories.requestInventory(member.getId());
      }
    }
  }

  private void finishDrains(IntPredicate isInUse) {
    for (NodeEntry node : context.catalog().listNodes()) {
      if (node.lifecycle() == NodeEntry.Lifecycle.DRAINING
          && changedIds.isEmpty()
          && !isInUse.test(node.id())
          && !context.log().getVoterAddresses().contains(node.getAddress())
          && !context.catalog().getPlacements().hasCopyOn(node.id())
          && !mayHoldLastCopy(node.id())) {
        context.commitCommand(new Command.FinishDrain(node.id()));
      }
    }
  }

  /** A node that no placement names can still have the only copy of a part, as a surplus. */
  private boolean mayHoldLastCopy(int nodeId) {
    ReplicaView view = inventories.getFreshView();
    NodeStatus node = view.findNode(nodeId);
    Inventory inventory = node == null ? null : node.inventory();
    return (inventory == null || !inventory.surplus().isEmpty())
        && (!view.isComplete()
            || ReplicaCounter.countParts(context.catalog().getPlacements(), view).lostCount() > 0);
  }
}
