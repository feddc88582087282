package io.deltaspan.control.leader;

import io.deltaspan.control.catalog.ArtifactEntry;
import io.deltaspan.storage.BlobId;
import io.deltaspan.storage.PartPlacement;
import io.deltaspan.storage.StorageNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Plans one batch of copies. A holder is replaced when it lacks its copy, has lost its disk, is
 * overdue, is draining, or shares a machine with another holder.
 *
 * <p>The replacement is, in this order of preference: the holder itself, a node with a surplus
 * copy, a node that holds the snapshot's part of the same index, and the node that stores the
 * fewest bytes.
 */
final class RepairPlanner {
  /** Copies a blob to {@code target}, which then replaces the holder at index {@code slot}. */
  record Copy(
      ArtifactEntry artifact,
      PartPlacement part,
      int slot,
      Member target,
      List<StorageNode> sources) {
    BlobId getBlobId() {
      return new BlobId(artifact.id(), part.partIndex());
    }
  }

  private static final int MAX_COPIES_PER_TARGET = 256;
  static final long MAX_BYTES_PER_TARGET = 256L << 20;

  private final ReplicaView view;
  private final Set<Integer> avoidedTargetIds;
  private final Map<Integer, Member> candidates = new LinkedHashMap<>();
  private final Map<BlobId, List<Member>> surplusHolders = new HashMap<>();
  private final Map<Long, ArtifactEntry> artifacts = new LinkedHashMap<>();
  private final Map<BlobId, List<Integer>> plannedTargetIds = new HashMap<>();
  private final Map<Integer, Long> storedBytes = new HashMap<>();
  private final Map<Integer, Long> plannedBytes = new HashMap<>();
  private final Map<Integer, Integer> plannedCounts = new HashMap<>();
  private final List<Copy> copies = new ArrayList<>();

  private RepairPlanner(
      ReplicaView view, List<ArtifactEntry> allArtifacts, Set<Integer> avoidedTargetIds) {
    this.view = view;
    this.avoidedTargetIds = avoidedTargetIds;
    view.members().values().stream()
        .filter(member -> member.isUp() && view.inventories().containsKey(member.getId()))
        .forEach(member -> candidates.put(member.getId(), member));
    view.inventories()
        .forEach(
            (nodeId, inventory) -> {
              for (BlobId blobId : inventory.surplus()) {
                surplusHolders
                    .computeIfAbsent(blobId, _ -> new ArrayList<>())
                    .add(view.members().get(nodeId));
              }
            });
    for (ArtifactEntry artifact : allArtifacts) {
      artifacts.put(artifact.id(), artifact);
      for (PartPlacement part : artifact.parts()) {
        for (int nodeId : part.nodeIds()) {
          storedBytes.merge(nodeId, (long) part.sizeBytes(), Long::sum);
        }
      }
    }
  }

  /**
   * Plans in the order of {@code artifacts}, where snapshots precede what is stored beside them.
   */
  static List<Copy> planCopies(
      ReplicaView view, List<ArtifactEntry> artifacts, Set<Integer> avoidedTargetIds) {
    RepairPlanner planner = new RepairPlanner(view, artifacts, avoidedTargetIds);
    artifacts.forEach(
        artifact -> artifact.parts().forEach(part -> planner.planPart(artifact, part)));
    return planner.copies;
  }

  private void planPart(ArtifactEntry artifact, PartPlacement part) {
    BlobId blobId = new BlobId(artifact.id(), part.partIndex());
    Set<String> usedMachines = new HashSet<>();
    List<Integer> openSlots = new ArrayList<>();
    for (int slot = 0; slot < part.nodeIds().length; slot++) {
      Member holder = view.members().get(part.nodeIds()[slot]);
      if (holder == null || view.isMissing(holder.getId(), blobId)) {
        // Slots without data are filled first, in case there are too few targets for all.
        openSlots.addFirst(slot);
      } else if (holder.overdue()
          || !holder.entry().isActive()
          || !usedMachines.add(holder.entry().getMachine())) {
        openSlots.addLast(slot);
      }
    }
    if (openSlots.isEmpty()) {
      return;
    }
    List<StorageNode> sources =
        Stream.concat(
                view.getVerifiedHolders(artifact.id(), part).stream(),
                getSurplusHolders(blobId).stream())
            .map(member -> member.entry().toStorageNode())
            .collect(Collectors.toCollection(ArrayList::new));
    Collections.rotate(sources, copies.size());
    while (!sources.isEmpty() && !openSlots.isEmpty()) {
      Member target = selectTarget(artifact, part, usedMachines);
      if (target == null || !hasBatchCapacity(target)) {
        return;
      }
      int ownSlot = findSlot(part, target.getId());
      int slot = ownSlot >= 0 ? ownSlot : openSlots.getFirst();
      openSlots.removeIf(openSlot -> openSlot == slot);
      usedMachines.add(target.entry().getMachine());
      addCopy(new Copy(artifact, part, slot, target, sources));
    }
  }

  private @Nullable Member selectTarget(
      ArtifactEntry artifact, PartPlacement part, Set<String> usedMachines) {
    BlobId blobId = new BlobId(artifact.id(), part.partIndex());
    Predicate<Member> isEligible =
        member ->
            !usedMachines.contains(member.entry().getMachine())
                && member.getUsableBytes() - plannedBytes.getOrDefault(member.getId(), 0L)
                    > part.sizeBytes();
    Comparator<Member> byLoad =
        Comparator.comparingLong(member -> storedBytes.getOrDefault(member.getId(), 0L));
    // Most parts follow their snapshot's part, so they need no scan of all nodes.
    List<IntStream> preferences =
        List.of(
            Arrays.stream(part.nodeIds()),
            getSurplusHolders(blobId).stream().mapToInt(Member::getId),
            streamBaseHolderIds(artifact.baseId(), part.partIndex()),
            candidates.keySet().stream().mapToInt(Integer::intValue));
    for (IntStream nodeIds : preferences) {
      Optional<Member> target =
          nodeIds
              .filter(nodeId -> !avoidedTargetIds.contains(nodeId))
              .mapToObj(candidates::get)
              .filter(Objects::nonNull)
              .filter(isEligible)
              .min(byLoad);
      if (target.isPresent()) {
        return target.get();
      }
    }
    return candidates.values().stream()
        .filter(isEligible)
        .min(
            Comparator.comparing((Member member) -> findSlot(part, member.getId()) < 0)
                .thenComparing(byLoad))
        .orElse(null);
  }

  /** Returns the nodes that hold, or are about to receive, the snapshot's part. */
  private IntStream streamBaseHolderIds(long baseId, int partIndex) {
    ArtifactEntry base = artifacts.get(baseId);
    if (base == null || partIndex >= base.parts().size()) {
      return IntStream.empty();
    }
    return IntStream.concat(
        Arrays.stream(base.parts().get(partIndex).nodeIds()),
        plannedTargetIds.getOrDefault(new BlobId(baseId, partIndex), List.of()).stream()
            .mapToInt(Integer::intValue));
  }

  private boolean hasBatchCapacity(Member target) {
    return plannedCounts.getOrDefault(target.getId(), 0) < MAX_COPIES_PER_TARGET
        && plannedBytes.getOrDefault(target.getId(), 0L) < MAX_BYTES_PER_TARGET;
  }

  private void addCopy(Copy copy) {
    int targetId = copy.target().getId();
    copies.add(copy);
    plannedTargetIds.computeIfAbsent(copy.getBlobId(), _ -> new ArrayList<>()).add(targetId);
    plannedCounts.merge(targetId, 1, Integer::sum);
    plannedBytes.merge(targetId, (long) copy.part().sizeBytes(), Long::sum);
    storedBytes.merge(targetId, (long) copy.part().sizeBytes(), Long::sum);
  }

  private List<Member> getSurplusHolders(BlobId blobId) {
    return surplusHolders.getOrDefault(blobId, List.of());
  }

  /** Returns the index of {@code nodeId} among the holders of {@code part}, or -1. */
  static int findSlot(PartPlacement part, int nodeId) {
    for (int slot = 0; slot < part.nodeIds().length; slot++) {
      if (part.nodeIds()[slot] == nodeId) {
        return slot;
      }
    }
    return -1;
  }
}
