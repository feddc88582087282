package io.deltaspan.control.repair;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Futures;
import io.deltaspan.control.catalog.NodeEntry;
import io.deltaspan.control.membership.Member;
import io.deltaspan.control.membership.Membership;
import io.deltaspan.control.placement.Transfer;
import io.deltaspan.control.protocol.NodeProtocol;
import io.deltaspan.control.term.LeaderContext;
import io.deltaspan.storage.BlobId;
import io.deltaspan.storage.BlobSpace;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Asks nodes to copy blobs, a page at a time.
 *
 * @param members the nodes before the first copy
 * @param minFreeBytes the usable space that each target must keep
 */
record CopyRequests(
    LeaderContext context,
    Map<Integer, Member> members,
    NodeProtocol.Epoch epoch,
    long minFreeBytes) {
  static final long MAX_PAGE_BYTES = 32L << 20;
  private static final int MAX_PAGE_COPIES = 128;
  private static final Duration PAGE_TIMEOUT = Duration.ofMinutes(2);

  static List<Transfer.Copy> takePage(Iterator<Transfer.Copy> copies, long maxBytes) {
    List<Transfer.Copy> page = new ArrayList<>();
    for (long bytes = 0; copies.hasNext() && page.size() < MAX_PAGE_COPIES && bytes < maxBytes; ) {
      page.add(copies.next());
      bytes += page.getLast().sizeBytes();
    }
    return page;
  }

  /** All {@code copies} have one target. The result names the blobs that no source had. */
  CompletableFuture<BlobId[]> requestCopies(List<Transfer.Copy> copies) {
    NodeEntry.Registration node = getMember(copies.getFirst().targetId()).entry().registration();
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
            minFreeBytes + BlobSpace.RESERVED_BYTES);
    return context.endpoint().call(node.address(), NodeProtocol.MAKE_COPIES, request, PAGE_TIMEOUT);
  }

  /** Returns once all {@code copies} are durable, and fails if a target or all sources fail. */
  void makeCopies(List<Transfer.Copy> copies, Membership membership) {
    CompletableFuture<?>[] targets =
        copies.stream().collect(Collectors.groupingBy(Transfer.Copy::targetId)).values().stream()
            .map(
                targetCopies ->
                    CompletableFuture.runAsync(
                        () -> copyPages(targetCopies, membership), Thread::startVirtualThread))
            .toArray(CompletableFuture<?>[]::new);
    Futures.awaitResult(CompletableFuture.allOf(targets).thenApply(_ -> true));
  }

  private void copyPages(List<Transfer.Copy> copies, Membership membership) {
    int targetId = copies.getFirst().targetId();
    boolean hadFailingDisk = getMember(targetId).hasFailingDisk();
    for (var remaining = copies.iterator(); remaining.hasNext(); ) {
      CompletableFuture<BlobId[]> call = requestCopies(takePage(remaining, MAX_PAGE_BYTES));
      // The call's own timeout is too long for a target that has gone down.
      var _ = call.whenComplete((_, _) -> context.changes().notifyChange());
      while (!context.changes().waitUntil(call::isDone, context.timings().probeInterval())) {
        Member target = membership.getMembers().get(targetId);
        if (target == null
            || !target.live()
            || (target.hasFailingDisk() && !hadFailingDisk)
            || context.tasks().isClosed()) {
          throw new DeltaspanException(
              ErrorCode.UNAVAILABLE, "node " + targetId + " failed while it copied parts");
        }
      }
      BlobId[] lostIds = Futures.awaitResult(call);
      if (lostIds.length > 0) {
        throw new DeltaspanException(
            ErrorCode.UNAVAILABLE, "no live node has an intact copy of " + lostIds[0]);
      }
    }
  }

  Member getMember(int nodeId) {
    return Objects.requireNonNull(members.get(nodeId));
  }
}
