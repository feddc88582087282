package io.deltaspan.control.repair;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Futures;
import io.deltaspan.control.catalog.Command;
import io.deltaspan.control.membership.Exclusions;
import io.deltaspan.control.membership.Member;
import io.deltaspan.control.membership.Membership;
import io.deltaspan.control.model.Upload;
import io.deltaspan.control.protocol.NodeProtocol;
import io.deltaspan.control.term.LeaderContext;
import io.deltaspan.storage.BlobId;
import io.deltaspan.storage.BlobSpace;
import io.deltaspan.storage.ReplicaSelector;
import io.deltaspan.storage.StorageNode;
import io.deltaspan.storage.StoredParts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Commits the uploads of one submission as artifacts. A client may name wrong replica nodes, and a
 * copy may be lost while no placement names it, so the replica nodes list their parts first, and
 * the missing copies are made.
 */
public final class UploadPublisher {
  /** Bounds the memory of a node that makes copies. */
  private static final int MAX_COPIES_PER_CALL = 16;

  /** A silent node delays a round by this many probe intervals. */
  private static final int PROBES_PER_LISTING = 5;

  private final LeaderContext context;
  private final Membership membership;
  private final InventoryCollector inventories;

  // The state of the current round.
  private final Map<BlobId, Set<Integer>> replicaNodeIdsByBlob = new HashMap<>();
  private final Set<Integer> silentIds = new HashSet<>();
  private final Map<Integer, List<NodeProtocol.BlobSources>> copiesByTarget = new HashMap<>();
  private Map<Integer, Member> members = Map.of();

  private final Map<Integer, DeltaspanException> failuresByTarget = new HashMap<>();

  /** Parts that no node has listed, and whose copy from the named nodes was tried nonetheless. */
  private final Set<BlobId> unlistedIds = new HashSet<>();

  public UploadPublisher(
      LeaderContext context, Membership membership, InventoryCollector inventories) {
    this.context = context;
    this.membership = membership;
    this.inventories = inventories;
  }

  /**
   * Runs {@code commit} once each of {@code uploads} is on f + 1 machines. Fails with {@code
   * INPUT_LOST} if no live node has one, and with {@code UNAVAILABLE} if the copies are late.
   */
  public <T> T publishUploads(List<Upload> uploads, Function<List<Command.JobUpload>, T> commit) {
    long deadlineNanos = context.getNanos() + context.timings().probeTimeout().toNanos();
    for (boolean asksAll = false; ; asksAll = true) {
      context.checkLeading();
      members = membership.getMembers();
      listParts(uploads, asksAll);
      List<Command.JobUpload> placed = placeUploads(uploads, asksAll);
      if (placed.size() == uploads.size()) {
        try {
          return commit.apply(placed);
        } finally {
          inventories.recheckReplicaNodes(members.values());
        }
      }
      if (asksAll && context.getNanos() - deadlineNanos > 0) {
        throw new DeltaspanException(
            ErrorCode.UNAVAILABLE,
            "the uploaded chunks are not yet on %d machines%s; repeat the submission"
                .formatted(
                    context.catalog().getSettings().countReplicas(),
                    failuresByTarget.values().stream()
                        .findAny()
                        .map(failure -> " (" + failure.getMessage() + ")")
                        .orElse("")));
      }
      if (asksAll) {
        makeCopies();
      }
    }
  }

  /** Asks the live nodes that {@code uploads} name, or all. */
  private void listParts(List<Upload> uploads, boolean asksAll) {
    replicaNodeIdsByBlob.clear();
    silentIds.clear();
    Set<Long> artifactIds = uploads.stream().map(Upload::artifactId).collect(Collectors.toSet());
    LongSummaryStatistics range = artifactIds.stream().mapToLong(id -> id).summaryStatistics();
    Set<Integer> namedIds =
        uploads.stream().flatMap(upload -> upload.nodeIds().stream()).collect(Collectors.toSet());
    Map<Integer, CompletableFuture<List<StoredParts>>> listings = new HashMap<>();
    for (Member member : members.values()) {
      if (member.live() && (asksAll || namedIds.contains(member.getId()))) {
        listings.put(
            member.getId(),
            CompletableFuture.supplyAsync(
                () -> requestListing(member, range), Thread::startVirtualThread));
      }
    }
    listings.forEach(
        (nodeId, listing) -> {
          try {
            Futures.awaitResult(listing).stream()
                .filter(parts -> artifactIds.contains(parts.artifactId()))
                .flatMap(StoredParts::streamBlobIds)
                .forEach(
                    id ->
                        replicaNodeIdsByBlob.computeIfAbsent(id, _ -> new HashSet<>()).add(nodeId));
          } catch (DeltaspanException _) {
            silentIds.add(nodeId);
          }
        });
  }

  private List<StoredParts> requestListing(Member member, LongSummaryStatistics range) {
    Duration timeout = context.timings().probeInterval().multipliedBy(PROBES_PER_LISTING);
    Iterator<StoredParts> pages =
        NodeProtocol.Listing.iteratePages(
            firstId -> inventories.requestPage(member, Math.max(firstId, range.getMin()), timeout));
    List<StoredParts> listing = new ArrayList<>();
    while (pages.hasNext()
        && (listing.isEmpty() || listing.getLast().artifactId() < range.getMax())) {
      listing.add(pages.next());
    }
    return listing;
  }

  /** Returns the uploads that have all copies, and plans the copies of the others. */
  private List<Command.JobUpload> placeUploads(List<Upload> uploads, boolean hasAskedAll) {
    copiesByTarget.clear();
    int replicaCount = context.catalog().getSettings().countReplicas();
    List<Member> candidates =
        Exclusions.removeExcluded(
                members.values().stream().filter(Member::isUp).toList(), replicaCount)
            .stream()
            .filter(member -> !silentIds.contains(member.getId()))
            .toList();
    List<Command.JobUpload> placed = new ArrayList<>();
    for (Upload upload : uploads) {
      // In this order, so that the commit of another submission is not missed.
      boolean hasLease = context.catalog().hasLease(upload.artifactId());
      if (!hasLease && context.catalog().findArtifact(upload.artifactId()).isEmpty()) {
        throw upload.createLostError();
      }
      List<BlobId> parts =
          IntStream.range(0, Upload.countParts(upload.sizeBytes()))
              .mapToObj(part -> new BlobId(upload.artifactId(), part))
              .toList();
      if (hasAskedAll && silentIds.isEmpty()) {
        requireCopies(upload, parts);
      }
      int[] replicaNodeIds = selectReplicaNodes(upload, parts, candidates, replicaCount);
      if (replicaNodeIds.length == replicaCount
          && Arrays.stream(replicaNodeIds).allMatch(nodeId -> holdsAll(nodeId, parts))) {
        placed.add(new Command.JobUpload(upload.artifactId(), upload.sizeBytes(), replicaNodeIds));
      } else if (hasAskedAll) {
        Arrays.stream(replicaNodeIds).forEach(nodeId -> planCopies(upload, parts, nodeId));
      }
    }
    return placed;
  }

  /** A node unlists a part after a read error, which may have passed, so it is read once more. */
  private void requireCopies(Upload upload, List<BlobId> parts) {
    if (parts.stream()
        .anyMatch(id -> getReplicaNodeIds(id).isEmpty() && unlistedIds.contains(id))) {
      throw upload.createLostError();
    }
  }

  private int[] selectReplicaNodes(
      Upload upload, List<BlobId> parts, List<Member> candidates, int replicaCount) {
    List<Member> eligible =
        candidates.stream()
            .filter(
                member ->
                    holdsAll(member.getId(), parts)
                        || (member.getUsableBytes() > 0
                            && !failuresByTarget.containsKey(member.getId())))
            .toList();
    int[] preferredIds =
        getReplicaNodeIds(parts.getFirst()).stream()
            .sorted(Comparator.comparing(nodeId -> !holdsAll(nodeId, parts)))
            .mapToInt(nodeId -> nodeId)
            .toArray();
    return ReplicaSelector.selectNodes(
            listStorageNodes(eligible),
            preferredIds,
            upload.artifactId(),
            Math.min(replicaCount, Member.countMachines(eligible)))
        .stream()
        .mapToInt(StorageNode::id)
        .toArray();
  }

  private void planCopies(Upload upload, List<BlobId> parts, int targetId) {
    for (BlobId id : parts) {
      Set<Integer> replicaNodeIds = getReplicaNodeIds(id);
      if (!replicaNodeIds.contains(targetId)) {
        int[] sourceIds =
            (replicaNodeIds.isEmpty() ? upload.nodeIds() : replicaNodeIds)
                .stream().filter(members::containsKey).distinct().mapToInt(each -> each).toArray();
        copiesByTarget
            .computeIfAbsent(targetId, _ -> new ArrayList<>())
            .add(new NodeProtocol.BlobSources(id, sourceIds));
      }
    }
  }

  private void makeCopies() {
    if (copiesByTarget.isEmpty()) {
      // Too few machines can take a copy now.
      failuresByTarget.clear();
      context.changes().waitUntil(context.tasks()::isClosed, context.timings().probeInterval());
    }
    Map<Integer, CompletableFuture<BlobId[]>> calls = new HashMap<>();
    for (Member target : members.values()) {
      List<NodeProtocol.BlobSources> copies =
          copiesByTarget.getOrDefault(target.getId(), List.of()).stream()
              .limit(MAX_COPIES_PER_CALL)
              .toList();
      if (!copies.isEmpty()) {
        copies.stream()
            .map(NodeProtocol.BlobSources::blobId)
            .filter(id -> getReplicaNodeIds(id).isEmpty())
            .forEach(unlistedIds::add);
        NodeProtocol.CopyRequest request =
            new NodeProtocol.CopyRequest(
                new NodeProtocol.RepairFence(target.getIncarnation(), NodeProtocol.Epoch.ZERO),
                copies,
                listStorageNodes(members.values()),
                BlobSpace.RESERVED_BYTES);
        Duration timeout = context.timings().probeTimeout();
        calls.put(
            target.getId(),
            context
                .endpoint()
                .call(target.getAddress(), NodeProtocol.MAKE_COPIES, request, timeout));
      }
    }
    calls.forEach(
        (targetId, call) -> {
          try {
            var _ = Futures.awaitResult(call);
          } catch (DeltaspanException failure) {
            failuresByTarget.put(targetId, failure);
          }
        });
  }

  private Set<Integer> getReplicaNodeIds(BlobId id) {
    return replicaNodeIdsByBlob.getOrDefault(id, Set.of());
  }

  private boolean holdsAll(int nodeId, List<BlobId> parts) {
    return parts.stream().allMatch(id -> getReplicaNodeIds(id).contains(nodeId));
  }

  private static List<StorageNode> listStorageNodes(Collection<Member> nodes) {
    return nodes.stream().map(member -> member.entry().toStorageNode()).toList();
  }
}
