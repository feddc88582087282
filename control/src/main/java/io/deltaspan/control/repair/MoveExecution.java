package io.deltaspan.control.repair;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.Futures;
import io.deltaspan.control.catalog.NodeEntry;
import io.deltaspan.control.membership.Member;
import io.deltaspan.control.placement.Move;
import io.deltaspan.control.placement.Transfer;
import io.deltaspan.control.protocol.NodeProtocol;
import io.deltaspan.control.protocol.Signal;
import io.deltaspan.control.term.LeaderContext;
import io.deltaspan.storage.BlobSpace;
import io.deltaspan.storage.PlacementTable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
  private static final int MAX_PAGE_COPIES = 128;
  private static final long MAX_PAGE_BYTES = 32L << 20;
  private static final int PAUSE_FACTOR = 8;
  private static final Duration MAX_PAUSE = Duration.ofSeconds(5);
  private static final Duration PAGE_TIMEOUT = Duration.ofMinutes(2);

  private final LeaderContext context;
  private final Move move;
  private final Transfer transfer;
  private final NodeProtocol.Epoch epoch;

  /** The nodes before the first copy. */
  private final Map<Integer, Member> members;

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
    this.epoch = epoch;
    this.members = members;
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
    return targetIds.stream().map(this::getMember).toList();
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
            .anyMatch(nodeId -> isLive(members.get(nodeId)) && !isLive(currentMembers.get(nodeId)));
  }

  private void makeCopies() {
    List<Transfer.Copy> page = new ArrayList<>();
    long pageBytes = 0;
    long maxPageBytes = yieldsToJobs() ? MAX_PAGE_BYTES / PAUSE_FACTOR : MAX_PAGE_BYTES;
    Iterator<Transfer.Copy> copies = transfer.streamCopies().iterator();
    while (copies.hasNext()) {
      page.add(copies.next());
      pageBytes += page.getLast().sizeBytes();
      if (page.size() == MAX_PAGE_COPIES || pageBytes >= maxPageBytes || !copies.hasNext()) {
        long startNanos = System.nanoTime();
        if (cancelled || context.tasks().isClosed() || !copyPage(page)) {
          return;
        }
        if (yieldsToJobs()) {
          LockSupport.parkNanos(
              Math.min(PAUSE_FACTOR * (System.nanoTime() - startNanos), MAX_PAUSE.toNanos()));
        }
        page.clear();
        pageBytes = 0;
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
        .map(entry -> requestCopies(getMember(entry.getKey()), entry.getValue()))
        .toList()
        .forEach(Futures::awaitResult);
    return failedIds.isEmpty();
  }

  private CompletableFuture<?> requestCopies(Member target, List<Transfer.Copy> copies) {
    targetIds.add(target.getId());
    NodeEntry.Registration node = target.entry().registration();
    NodeProtocol.CopyRequest request =
        new NodeProtocol.CopyRequest(
            new NodeProtocol.RepairFence(node.incarnation(), epoch),
            copies.stream()
                .map(copy -> new NodeProtocol.BlobSources(copy.blobId(), copy.sourceIds()))
                .toList(),
            copies.stream()
                .flatMapToInt(copy -> Arrays.stream(copy.sourceIds()))
                .distinct()
                .mapToObj(nodeId -> getMember(nodeId).entry().toStorageNode())
                .toList(),
            move.minFreeBytes() + BlobSpace.RESERVED_BYTES);
    return context
        .endpoint()
        .call(node.address(), NodeProtocol.MAKE_COPIES, request, PAGE_TIMEOUT)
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

  private Member getMember(int nodeId) {
    return Objects.requireNonNull(members.get(nodeId));
  }

  private static boolean isLive(@Nullable Member member) {
    return member != null && member.live();
  }
}
