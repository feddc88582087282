package io.deltaspan.control.leader;

import io.deltaspan.common.Futures;
import io.deltaspan.control.catalog.ArtifactEntry;
import io.deltaspan.control.catalog.NodeEntry;
import io.deltaspan.control.protocol.NodeProtocol;
import io.deltaspan.control.protocol.Signal;
import io.deltaspan.storage.BlobId;
import io.deltaspan.storage.PartPlacement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * How the copies on each live node differ from the catalog's placements.
 *
 * <p>The placements are read before a node lists its blobs, so every copy that they name was
 * durable before the listing, and an absent one is really lost. An inventory is current until the
 * node restarts, finds a damaged copy, or is changed by a repair.
 */
final class Inventories {
  /**
   * One node's differences.
   *
   * @param generation the node's invalidation count when the listing was requested
   * @param missing copies that a placement names and the node lacks
   * @param surplus copies of committed parts that the node has and no placement names
   */
  record Inventory(
      Member.DiskVersion diskVersion,
      long generation,
      long timeNanos,
      Set<BlobId> missing,
      Set<BlobId> surplus) {}

  private final LeaderContext context;
  private final Membership membership;
  private final Signal invalidations = new Signal();
  private final Map<Integer, Inventory> inventories = new ConcurrentHashMap<>();
  private final Map<Integer, Long> generations = new ConcurrentHashMap<>();

  Inventories(LeaderContext context, Membership membership) {
    this.context = context;
    this.membership = membership;
  }

  void start() {
    context
        .tasks()
        .startLoop(
            "inventory",
            invalidations,
            context.timings().probeInterval(),
            this::refreshInventories);
  }

  void invalidateInventory(int nodeId) {
    generations.merge(nodeId, 1L, Long::sum);
    invalidations.notifyChange();
  }

  /**
   * Call after a commit that names copies on {@code holders}, as they were before the write. A loss
   * between the write and the commit is in no inventory yet.
   */
  void recheckHolders(List<Member> holders) {
    Map<Integer, Member> members = membership.getMembers();
    for (Member holder : holders) {
      Member current = members.get(holder.getId());
      if (current == null || !current.getDiskVersion().equals(holder.getDiskVersion())) {
        invalidateInventory(holder.getId());
      }
    }
  }

  /** Returns the members with their current inventories, without waiting. */
  ReplicaView getView() {
    Map<Integer, Member> members = membership.getMembers();
    Map<Integer, Inventory> current = new HashMap<>();
    for (Member member : members.values()) {
      Inventory inventory = inventories.get(member.getId());
      if (member.live() && inventory != null && isCurrent(inventory, member)) {
        current.put(member.getId(), inventory);
      }
    }
    return new ReplicaView(members, current);
  }

  /** Waits up to {@code timeout} for a current inventory of every live node. */
  ReplicaView awaitView(Duration timeout) {
    if (!getView().isComplete()) {
      invalidations.notifyChange();
      context
          .changes()
          .waitUntil(() -> context.tasks().isClosed() || getView().isComplete(), timeout);
    }
    return getView();
  }

  private boolean isCurrent(Inventory inventory, Member member) {
    return inventory.diskVersion().equals(member.getDiskVersion())
        && inventory.generation() == generations.getOrDefault(member.getId(), 0L);
  }

  private boolean isDue(Member member) {
    Inventory inventory = inventories.get(member.getId());
    return inventory == null
        || !isCurrent(inventory, member)
        || System.nanoTime() - inventory.timeNanos()
            > context.timings().inventoryInterval().toNanos();
  }

  private void refreshInventories() {
    Map<Integer, Long> requestedGenerations = Map.copyOf(generations);
    List<Member> dueMembers =
        membership.getMembers().values().stream().filter(Member::live).filter(this::isDue).toList();
    if (dueMembers.isEmpty()) {
      return;
    }
    List<ArtifactEntry> artifacts = context.catalog().listArtifacts();
    Map<Integer, NodeProtocol.Inventory> listings = requestListings(dueMembers);
    Map<Integer, Inventory> latest = new HashMap<>();
    for (Member member : dueMembers) {
      if (listings.containsKey(member.getId())) {
        long generation = requestedGenerations.getOrDefault(member.getId(), 0L);
        latest.put(
            member.getId(),
            new Inventory(
                member.getDiskVersion(),
                generation,
                System.nanoTime(),
                new HashSet<>(),
                new HashSet<>()));
      }
    }
    artifacts.forEach(artifact -> compareArtifact(artifact, listings, latest));
    inventories.putAll(latest);
    context.changes().notifyChange();
  }

  private Map<Integer, NodeProtocol.Inventory> requestListings(List<Member> members) {
    Map<Integer, NodeProtocol.Inventory> listings = new ConcurrentHashMap<>();
    List<CompletableFuture<?>> calls = new ArrayList<>();
    for (Member member : members) {
      NodeEntry.Registration node = member.entry().registration();
      calls.add(
          context
              .endpoint()
              .call(
                  node.address(),
                  NodeProtocol.LIST_COPIES,
                  node.incarnation(),
                  context.timings().probeTimeout())
              .handle(
                  (listing, failure) ->
                      failure == null ? listings.put(member.getId(), listing) : null));
    }
    calls.forEach(Futures::awaitResult);
    return listings;
  }

  private static void compareArtifact(
      ArtifactEntry artifact,
      Map<Integer, NodeProtocol.Inventory> listings,
      Map<Integer, Inventory> latest) {
    Map<Integer, Set<Integer>> expectedParts = new HashMap<>();
    for (PartPlacement part : artifact.parts()) {
      for (int nodeId : part.nodeIds()) {
        if (latest.containsKey(nodeId)) {
          expectedParts.computeIfAbsent(nodeId, _ -> new HashSet<>()).add(part.partIndex());
        }
      }
    }
    latest.forEach(
        (nodeId, inventory) -> {
          Set<Integer> unseenParts = expectedParts.getOrDefault(nodeId, new HashSet<>());
          Map<Long, int[]> heldParts = Objects.requireNonNull(listings.get(nodeId)).partIndexes();
          for (int partIndex : heldParts.getOrDefault(artifact.id(), new int[0])) {
            if (!unseenParts.remove(partIndex) && partIndex < artifact.parts().size()) {
              inventory.surplus().add(new BlobId(artifact.id(), partIndex));
            }
          }
          unseenParts.forEach(
              partIndex -> inventory.missing().add(new BlobId(artifact.id(), partIndex)));
        });
  }
}
