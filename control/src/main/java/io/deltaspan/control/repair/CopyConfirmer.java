package io.deltaspan.control.repair;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.membership.Member;
import io.deltaspan.control.membership.Membership;
import io.deltaspan.control.model.StageAssignment;
import io.deltaspan.control.placement.ReplicaView;
import io.deltaspan.control.repair.SharedCopies.SharedBlob;
import io.deltaspan.control.term.LeaderContext;
import io.deltaspan.storage.PartPlacement;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Confirms, just before a commit, that every blob which the commit makes necessary has all its
 * copies. Each round probes the nodes of those blobs, checks all blobs against the answers, and
 * restores the missing copies. Only a round that finds none missing confirms the blobs.
 */
public record CopyConfirmer(
    LeaderContext context,
    Membership membership,
    InventoryCollector inventories,
    SharedCopies sharedCopies) {
  /** The nodes at one moment. Those that were probed and did not answer in time are down. */
  record View(Map<Integer, Member> members, ReplicaView replicas) {}

  /** A change of a few parts shares parts on all nodes, so their recent answers suffice. */
  private static final Duration MAX_SHARED_PROBE_AGE = Duration.ofSeconds(1);

  /** Together, the rounds wait longer than it takes to declare a silent node down. */
  private static final int MAX_ROUND_COUNT = 4;

  /** Returns once each blob that one of {@code artifactIds} stores has all copies. */
  public void confirmArtifacts(List<Long> artifactIds) {
    confirmCopies(
        () -> sharedCopies.listStoredBlobs(artifactIds),
        new WrittenCopies(List.of()),
        membership.readProbeClock());
  }

  /**
   * Returns once {@code shared} and {@code written} have all copies, or fails with {@code
   * UNAVAILABLE}. The last round omits shared manifests: no read needs them, and unlike a part,
   * none can be written again under another id.
   *
   * @param openNanos the probe clock before which no answer of a node with shared blobs counts
   */
  void confirmCopies(Supplier<List<SharedBlob>> shared, WrittenCopies written, long openNanos) {
    Supplier<List<SharedBlob>> sharedParts =
        () -> shared.get().stream().filter(blob -> !blob.isManifest()).toList();
    for (int round = 1; round <= MAX_ROUND_COUNT; round++) {
      if (runRound(round < MAX_ROUND_COUNT ? shared : sharedParts, written, openNanos)) {
        return;
      }
    }
    throw new DeltaspanException(ErrorCode.UNAVAILABLE, "some of the job's parts lack a copy");
  }

  /**
   * Restores the copies of the parts that a stage shares, and writes those again that cannot be
   * restored. Returns them with the ordered {@code parts}. It precedes the manifests, which list
   * all written parts.
   */
  List<PartPlacement> restoreSharedParts(
      StageAssignment assignment, List<PartPlacement> parts, long openNanos) {
    Supplier<List<SharedBlob>> shared = () -> sharedCopies.listSharedBlobs(assignment, parts);
    WrittenCopies none = new WrittenCopies(List.of());
    for (int round = 0; round < MAX_ROUND_COUNT / 2; round++) {
      if (runRound(shared, none, openNanos)) {
        return parts;
      }
    }
    return sharedCopies.rewriteParts(assignment, parts, probeNodes(shared.get(), none, openNanos));
  }

  /** Returns whether no copy was missing. */
  private boolean runRound(
      Supplier<List<SharedBlob>> shared, WrittenCopies written, long openNanos) {
    context.checkLeading();
    List<SharedBlob> blobs = shared.get();
    View view = probeNodes(blobs, written, openNanos);
    boolean hasSharedCopies = SharedCopies.listShortages(blobs, view).isEmpty();
    if (!hasSharedCopies) {
      sharedCopies.restoreCopies(shared, view.members());
    }
    return !written.restoreCopies(context, membership, view) && hasSharedCopies;
  }

  private View probeNodes(List<SharedBlob> shared, WrittenCopies written, long openNanos) {
    long nowNanos = membership.readProbeClock();
    long recentNanos = Math.max(openNanos, nowNanos - MAX_SHARED_PROBE_AGE.toNanos());
    BitSet sharedIds = new BitSet();
    for (SharedBlob blob : shared) {
      for (int nodeId : blob.namedIds()) {
        sharedIds.set(nodeId);
      }
    }
    Int2LongMap sinceNanosById = new Int2LongOpenHashMap();
    sharedIds.stream().forEach(nodeId -> sinceNanosById.put(nodeId, recentNanos));
    written.streamNodeIds().forEach(nodeId -> sinceNanosById.put(nodeId, nowNanos));
    Duration probeTimeout = context.timings().probeTimeout();
    Map<Integer, Member> members =
        membership.awaitProbes(sinceNanosById, probeTimeout.dividedBy(2));
    ReplicaView replicas = inventories.getView(members);
    if (shared.isEmpty() || replicas.isComplete()) {
      return new View(members, replicas);
    }
    inventories.awaitValid(probeTimeout);
    members = membership.awaitProbes(sinceNanosById, Duration.ZERO);
    return new View(members, inventories.getView(members));
  }
}
