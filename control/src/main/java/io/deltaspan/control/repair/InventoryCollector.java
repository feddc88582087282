package io.deltaspan.control.repair;

import io.deltaspan.common.Futures;
import io.deltaspan.control.catalog.Catalog;
import io.deltaspan.control.catalog.NodeEntry;
import io.deltaspan.control.catalog.Placements;
import io.deltaspan.control.membership.Exclusions;
import io.deltaspan.control.membership.Member;
import io.deltaspan.control.membership.Membership;
import io.deltaspan.control.placement.Inventory;
import io.deltaspan.control.placement.NodeStatus;
import io.deltaspan.control.placement.ReplicaView;
import io.deltaspan.control.protocol.NodeProtocol;
import io.deltaspan.control.protocol.Signal;
import io.deltaspan.control.term.LeaderContext;
import io.deltaspan.storage.StoredParts;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.time.Duration;
import java.util.Collection;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an {@link Inventory} of each live node. It is valid until the node restarts or finds that
 * it has lost a copy; blobs that were written since count because their writes were confirmed.
 */
public final class InventoryCollector {
  /** Counts the invalidations of a node's inventory, and the requests for a newer one. */
  private record Generation(long invalidationCount, long requestCount) {}

  /** An inventory, with the node's state when its listing was requested. */
  private record Entry(
      Inventory inventory, Member.DiskVersion diskVersion, Generation generation, long timeNanos) {}

  /** Consecutive failures of a node to make copies, and the time of the latest. */
  private record Failures(int count, long timeNanos) {}

  private static final int MAX_CONCURRENT_LISTINGS = 32;

  /** Periodic inventories only find late writes, so they list at most this much per interval. */
  private static final long ARTIFACTS_PER_INTERVAL = 1_000_000;

  private static final int EVICTION_FACTOR = 10;

  private final LeaderContext context;
  private final Membership membership;
  private final Signal requests = new Signal();
  private final Map<Integer, Entry> entries = new ConcurrentHashMap<>();
  private final Map<Integer, Generation> generations = new ConcurrentHashMap<>();
  private final Map<Integer, Failures> failures = new ConcurrentHashMap<>();
  private final Map<Integer, Long> foreignBytes = new ConcurrentHashMap<>();
  private final Set<Integer> listingIds = ConcurrentHashMap.newKeySet();
  private final Semaphore listingSlots = new Semaphore(MAX_CONCURRENT_LISTINGS, true);
  private final AtomicLong revision = new AtomicLong();
  private long trimCount;

  public InventoryCollector(LeaderContext context, Membership membership) {
    this.context = context;
    this.membership = membership;
  }

  public void start() {
    context
        .tasks()
        .startLoop("inventory", requests, context.timings().probeInterval(), this::startListings);
  }

  /** Returns whether the node has listed its copies in this term. */
  boolean hasInventory(int nodeId) {
    return entries.containsKey(nodeId);
  }

  /** Changes with each new inventory. */
  long getRevision() {
    return revision.get();
  }

  /** Stops counting the node's copies until it has listed them again. */
  void invalidateInventory(int nodeId) {
    advanceGeneration(nodeId, 1);
  }

  /** Asks for a new inventory; the node's copies count meanwhile. */
  void requestInventory(int nodeId) {
    advanceGeneration(nodeId, 0);
  }

  /**
   * Call after a commit that names copies on {@code replicaNodes}, as they were before the write. A
   * loss between the write and the commit is in no inventory yet.
   */
  void recheckReplicaNodes(Collection<Member> replicaNodes) {
    Map<Integer, Member> members = membership.getMembers();
    replicaNodes.stream()
        .filter(replicaNode -> !replicaNode.hasSameDisk(members.get(replicaNode.getId())))
        .forEach(replicaNode -> invalidateInventory(replicaNode.getId()));
  }

  /** One cause fails several moves at once, so at most one failure counts per probe timeout. */
  void recordCopyFailure(int nodeId) {
    Failures latest = failures.get(nodeId);
    if (latest == null || hasElapsed(latest.timeNanos(), context.timings().probeTimeout())) {
      failures.put(nodeId, new Failures(countFailures(nodeId) + 1, context.getNanos()));
    }
  }

  void recordCopySuccess(int nodeId) {
    failures.remove(nodeId);
  }

  /** Returns the nodes with their valid inventories, without waiting. */
  ReplicaView getView() {
    return createView(membership.getMembers(), this::isValid);
  }

  public ReplicaView getView(Map<Integer, Member> members) {
    return createView(members, this::isValid);
  }

  /** Like {@link #getView}, but with each live node's latest inventory even if it is invalid. */
  ReplicaView getLatestView(Map<Integer, Member> members) {
    return createView(members, (_, _) -> true);
  }

  /** Like {@link #getView}, but without inventories for which a newer one was requested. */
  ReplicaView getFreshView() {
    return createView(membership.getMembers(), this::isFresh);
  }

  /** Waits up to {@code timeout} until every live node has a valid inventory. */
  public void awaitValid(Duration timeout) {
    awaitInventories(this::isValid, timeout);
  }

  /** Waits up to {@code timeout} until every live node has answered the requests so far. */
  void awaitFresh(Duration timeout) {
    awaitInventories(this::isFresh, timeout);
  }

  private void awaitInventories(BiPredicate<Entry, Member> isUsable, Duration timeout) {
    BooleanSupplier isComplete =
        () ->
            membership.getMembers().values().stream()
                .allMatch(member -> !member.live() || findInventory(member, isUsable) != null);
    if (!isComplete.getAsBoolean()) {
      requests.notifyChange();
      context
          .changes()
          .waitUntil(() -> context.tasks().isClosed() || isComplete.getAsBoolean(), timeout);
    }
  }

  private ReplicaView createView(
      Map<Integer, Member> members, BiPredicate<Entry, Member> isUsable) {
    int replicaCount = context.catalog().getSettings().countReplicas();
    Set<Integer> includedIds =
        Exclusions.removeExcluded(
                members.values().stream().filter(Member::isUp).toList(), replicaCount)
            .stream()
            .map(Member::getId)
            .collect(Collectors.toSet());
    Predicate<Member> isExcluded = member -> member.isUp() && !includedIds.contains(member.getId());
    // Like a node with a full disk, one that stays excluded gives up the groups that get new blobs.
    Duration evictionDelay = context.timings().exclusionDuration().multipliedBy(EVICTION_FACTOR);
    return new ReplicaView(
        members.values().stream()
            .map(
                member ->
                    new NodeStatus(
                        member.entry().toStorageNode(),
                        member.live(),
                        member.entry().isActive(),
                        member.overdue(),
                        isExcluded.test(member),
                        member.disk().storedBytes(),
                        isExcluded.test(member)
                                && member.isFaultyFor(evictionDelay, context.getNanos())
                            ? 0
                            : member.getUsableBytes(),
                        countFailures(member.getId()),
                        findInventory(member, isUsable)))
            .toList(),
        replicaCount);
  }

  private @Nullable Inventory findInventory(Member member, BiPredicate<Entry, Member> isUsable) {
    Entry entry = entries.get(member.getId());
    return member.live() && entry != null && isUsable.test(entry, member)
        ? entry.inventory()
        : null;
  }

  private boolean isValid(Entry entry, Member member) {
    return entry.diskVersion().equals(member.getDiskVersion())
        && entry.generation().invalidationCount()
            == getGeneration(member.getId()).invalidationCount();
  }

  private boolean isFresh(Entry entry, Member member) {
    return isValid(entry, member) && entry.generation().equals(getGeneration(member.getId()));
  }

  private Generation getGeneration(int nodeId) {
    return generations.getOrDefault(nodeId, new Generation(0, 0));
  }

  private synchronized void advanceGeneration(int nodeId, int invalidationCount) {
    Generation latest = getGeneration(nodeId);
    generations.put(
        nodeId,
        new Generation(latest.invalidationCount() + invalidationCount, latest.requestCount() + 1));
    requests.notifyChange();
  }

  private int countFailures(int nodeId) {
    Failures latest = failures.get(nodeId);
    return latest == null || hasElapsed(latest.timeNanos(), context.timings().exclusionDuration())
        ? 0
        : latest.count();
  }

  private void startListings() {
    Map<Integer, Member> members = membership.getMembers();
    entries.keySet().retainAll(members.keySet());
    long latestTrimCount = context.catalog().countTrims();
    if (trimCount != latestTrimCount) {
      // No tombstone names a deleted part, so its copies are found as surplus.
      trimCount = latestTrimCount;
      members.keySet().forEach(this::requestInventory);
    }
    long listedCount = (long) members.size() * context.catalog().countArtifacts();
    Duration maxAge =
        context
            .timings()
            .inventoryInterval()
            .multipliedBy(1 + listedCount / ARTIFACTS_PER_INTERVAL);
    for (Member member : members.values()) {
      Entry entry = entries.get(member.getId());
      boolean isDue =
          entry == null || !isFresh(entry, member) || hasElapsed(entry.timeNanos(), maxAge);
      if (member.live() && isDue) {
        context.tasks().startExclusiveTask(listingIds, member.getId(), () -> listCopies(member));
      }
    }
  }

  private void listCopies(Member member) {
    listingSlots.acquireUninterruptibly();
    try {
      context.checkLeading();
      Generation generation = getGeneration(member.getId());
      Placements placements = context.catalog().getPlacements();
      Iterator<StoredParts> listing =
          NodeProtocol.Listing.iteratePages(
              firstId -> requestPage(member, firstId, context.timings().probeTimeout()));
      LongList unplacedIds = new LongArrayList();
      Inventory inventory =
          Inventory.compareListing(placements, member.getId(), listing, unplacedIds::add);
      entries.put(
          member.getId(),
          new Entry(inventory, member.getDiskVersion(), generation, context.getNanos()));
      revision.incrementAndGet();
      context.changes().notifyChange();
      measureForeignBlobs(member, unplacedIds);
    } finally {
      listingSlots.release();
    }
  }

  private void measureForeignBlobs(Member member, LongList unplacedIds) {
    Catalog catalog = context.catalog();
    // In this order, so that a stage or upload that commits meanwhile is not missed.
    Set<Long> openIds =
        unplacedIds.isEmpty()
            ? Set.of()
            : catalog.listUnfinishedJobs().stream()
                .flatMap(job -> Stream.ofNullable(job.stage()))
                .flatMap(stage -> stage.streamLayerIds().boxed())
                .collect(Collectors.toSet());
    long[] foreignIds =
        unplacedIds
            .longStream()
            .filter(id -> !openIds.contains(id) && !catalog.hasLease(id))
            .filter(id -> catalog.findArtifact(id).isEmpty() && !catalog.hasTombstone(id))
            .toArray();
    foreignBytes.put(
        member.getId(),
        foreignIds.length == 0
            ? 0L
            : Futures.awaitResult(
                context
                    .endpoint()
                    .call(
                        member.getAddress(),
                        NodeProtocol.MEASURE_ARTIFACTS,
                        foreignIds,
                        context.timings().callTimeout())));
  }

  /**
   * Returns the size of the node's blobs whose ids this catalog has never given out. They belong to
   * another history or cluster, and nothing deletes them.
   */
  public long getForeignBytes(int nodeId) {
    return foreignBytes.getOrDefault(nodeId, 0L);
  }

  NodeProtocol.Listing requestPage(Member member, long firstArtifactId, Duration timeout) {
    NodeEntry.Registration node = member.entry().registration();
    return Futures.awaitResult(
        context
            .endpoint()
            .call(
                node.address(),
                NodeProtocol.LIST_COPIES,
                new NodeProtocol.ListRequest(node.incarnation(), firstArtifactId),
                timeout));
  }

  private boolean hasElapsed(long startNanos, Duration duration) {
    return context.getNanos() - startNanos > duration.toNanos();
  }
}
