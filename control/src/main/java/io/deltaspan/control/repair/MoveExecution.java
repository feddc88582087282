package io.deltaspan.control.repair;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.Futures;
import io.deltaspan.control.membership.Member;
import io.deltaspan.control.placement.Move;
import io.deltaspan.control.placement.Transfer;
import io.deltaspan.control.protocol.NodeProtocol;
import io.deltaspan.control.protocol.Signal;
import io.deltaspan.control.term.LeaderContext;
import io.deltaspan.storage.PlacementTable;
import java.time.Duration;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Has the targets of one move make its copies, a page at a time. */
final class MoveExecution {
  private static final Logger LOG = LoggerFactory.getLogger(MoveExecution.class);
  private static final int PAUSE_FACTOR = 8;
  private static final Duration MAX_PAUSE = Duration.ofSeconds(5);

  private final LeaderContext context;
  private final Move move;
  private final Transfer transfer;
  private final CopyRequests requests;
  private final Set<Integer> targetIds = ConcurrentHashMap.newKeySet();
  private final Set<Integer> failedIds = ConcurrentHashMap.newKeySet();
  private volatile boolean cancelled;
  private volatile boolean complete;
  private volatile boolean finished;
  private volatile boolean foundLostBlob;

  MoveExecution(
      LeaderContext context,
      Move move,
      Transfer transfer,
      NodeProtocol.Epoch epoch,
      Map<Integer, Member> members) {
    this.context = context;
    this.move = move;
    this.transfer = transfer;
    requests = new CopyRequests(context, members, epoch, move.minFreeBytes());
  }

  void start(Signal finishes) {
    context
        .tasks()
        .startVirtualTask(
            this::makeCopies,
            () -> {
              finished = true;
              finishes.notifyChange();
            });
  }

  void cancel() {
    cancelled = true;
  }

  Move getMove() {
    return move;
  }

  Transfer getTransfer() {
    return transfer;
  }

  boolean isFinished() {
    return finished;
  }

  /** Returns whether every copy was made for which a live node had the blob. */
  boolean isComplete() {
    return complete;
  }

  /** Returns whether no live node had one of the blobs. */
  boolean hasFoundLostBlob() {
    return foundLostBlob;
  }

  /** Returns the nodes that were to receive a copy so far, as they were before the first. */
  List<Member> listTargets() {
    return targetIds.stream().map(requests::getMember).toList();
  }

  Set<Integer> getFailedIds() {
    return failedIds;
  }

  /**
   * Returns whether a target may have lost a copy or has become faulty, or an old or a new replica
   * node has gone down.
   */
  boolean isInterrupted(Map<Integer, Member> currentMembers) {
    return listTargets().stream()
            .anyMatch(
                target ->
                    !target.hasSameDisk(currentMembers.get(target.getId()))
                        || (!target.isFaulty()
                            && currentMembers.getOrDefault(target.getId(), target).isFaulty()))
        || Stream.of(transfer.getOldReplicaNodeIds(), move.replicaNodeIds())
            .flatMapToInt(Arrays::stream)
            .anyMatch(
                nodeId ->
                    isLive(requests.members().get(nodeId)) && !isLive(currentMembers.get(nodeId)));
  }

  private void makeCopies() {
    long maxPageBytes = CopyRequests.MAX_PAGE_BYTES / (yieldsToJobs() ? PAUSE_FACTOR : 1);
    for (Iterator<Transfer.Copy> copies = transfer.streamCopies().iterator(); copies.hasNext(); ) {
      List<Transfer.Copy> page = CopyRequests.takePage(copies, maxPageBytes);
      long startNanos = System.nanoTime();
      if (cancelled || context.tasks().isClosed() || !copyPage(page)) {
        return;
      }
      if (yieldsToJobs()) {
        LockSupport.parkNanos(
            Math.min(PAUSE_FACTOR * (System.nanoTime() - startNanos), MAX_PAUSE.toNanos()));
      }
    }
    complete = true;
  }

  /** Returning exceptions to their group adds no redundancy, so it must not slow down jobs. */
  private boolean yieldsToJobs() {
    return move.copyCount() >= move.replicaNodeIds().length
        && PlacementTable.hasSameNodes(transfer.getOldReplicaNodeIds(), move.replicaNodeIds())
        && !context.catalog().listUnfinishedJobs().isEmpty();
  }

  /** Returns whether every target has answered. */
  private boolean copyPage(List<Transfer.Copy> page) {
    page.stream().collect(Collectors.groupingBy(Transfer.Copy::targetId)).entrySet().stream()
        .map(entry -> requestCopies(requests.getMember(entry.getKey()), entry.getValue()))
        .toList()
        .forEach(Futures::awaitResult);
    return failedIds.isEmpty();
  }

  private CompletableFuture<?> requestCopies(Member target, List<Transfer.Copy> copies) {
    targetIds.add(target.getId());
    return requests
        .requestCopies(copies)
        .handle(
            (lostIds, failure) -> {
              if (failure != null) {
                LOG.warn(
                    "cannot copy {} to node {}: {}",
                    move.group(),
                    target.getId(),
                    DeltaspanException.from(failure).getMessage());
                failedIds.add(target.getId());
              } else if (Stream.of(lostIds)
                  .anyMatch(id -> context.catalog().findArtifact(id.artifactId()).isPresent())) {
                foundLostBlob = true;
              }
              return true;
            });
  }

  private static boolean isLive(@Nullable Member member) {
    return member != null && member.live();
  }
}
