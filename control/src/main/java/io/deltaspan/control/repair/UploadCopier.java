package io.deltaspan.control.repair;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.membership.Exclusions;
import io.deltaspan.control.membership.Member;
import io.deltaspan.control.protocol.UploadProtocol;
import io.deltaspan.control.protocol.UploadProtocol.Chunk;
import io.deltaspan.control.term.LeaderContext;
import io.deltaspan.storage.ReplicaSelector;
import io.deltaspan.storage.StorageNode;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies uploaded chunks until each is on f + 1 machines that stages use. Thread-safe. */
final class UploadCopier {
  private record Failure(DeltaspanException cause, long timeNanos) {}

  private static final Logger LOG = LoggerFactory.getLogger(UploadCopier.class);
  private static final int MAX_COPIES_PER_TARGET = 4;

  /** After no holder could read a chunk, its next copy starts this many probe intervals later. */
  private static final int PROBES_PER_READ_RETRY = 5;

  private final LeaderContext context;
  private final UploadInventory inventory;
  private final Runnable changeListener;
  private final Map<Integer, Set<Chunk>> pendingByTarget = new HashMap<>();
  private final Map<Integer, Failure> failuresByTarget = new HashMap<>();

  /** When a copy last failed because no holder could read the chunk. */
  private final Map<Chunk, Long> readFailureNanosByChunk = new HashMap<>();

  UploadCopier(LeaderContext context, UploadInventory inventory, Runnable changeListener) {
    this.context = context;
    this.inventory = inventory;
    this.changeListener = changeListener;
  }

  /** Returns the addresses of {@code holders}, those of faulty nodes last. */
  static List<String> listSourceAddresses(Collection<Member> holders) {
    return holders.stream()
        .sorted(Comparator.comparing(Member::isFaulty))
        .map(Member::getAddress)
        .toList();
  }

  /** Starts missing copies of {@code chunks}. Does not block. */
  synchronized void startCopies(
      List<Chunk> chunks, Map<Chunk, List<Member>> holdersByChunk, Map<Integer, Member> members) {
    int replicaCount = context.catalog().getSettings().countReplicas();
    long retryNanos = context.getNanos() - context.timings().probeTimeout().toNanos();
    failuresByTarget.values().removeIf(failure -> failure.timeNanos() - retryNanos < 0);
    long readRetryNanos =
        context.getNanos() - PROBES_PER_READ_RETRY * context.timings().probeInterval().toNanos();
    readFailureNanosByChunk.values().removeIf(failureNanos -> failureNanos - readRetryNanos < 0);
    Map<Integer, Member> usable = new HashMap<>();
    Exclusions.removeExcluded(members.values().stream().filter(Member::isUp).toList(), replicaCount)
        .forEach(member -> usable.put(member.getId(), member));
    for (Chunk chunk : chunks) {
      List<Member> sources = holdersByChunk.getOrDefault(chunk, List.of());
      List<Member> holders =
          sources.stream()
              .filter(member -> usable.containsKey(member.getId()))
              .filter(member -> inventory.holdsReadableCopy(member, chunk))
              .toList();
      if (!sources.isEmpty()
          && !readFailureNanosByChunk.containsKey(chunk)
          && Member.countMachines(holders) < replicaCount) {
        for (StorageNode node : selectHolders(chunk, holders, usable.values(), replicaCount)) {
          Member target = usable.get(node.id());
          if (target != null && !inventory.holdsReadableCopy(target, chunk)) {
            startCopy(new UploadProtocol.CopyRequest(chunk, listSourceAddresses(sources)), target);
          }
        }
      }
    }
  }

  synchronized Optional<DeltaspanException> findLatestFailure() {
    return failuresByTarget.values().stream()
        .max(Comparator.comparingLong(Failure::timeNanos))
        .map(Failure::cause);
  }

  private List<StorageNode> selectHolders(
      Chunk chunk, List<Member> holders, Collection<Member> usable, int replicaCount) {
    List<Member> candidates =
        usable.stream()
            .filter(
                member ->
                    holders.contains(member)
                        || (member.getUsableBytes() > 0
                            && !failuresByTarget.containsKey(member.getId())))
            .toList();
    return ReplicaSelector.selectNodes(
        candidates.stream().map(member -> member.entry().toStorageNode()).toList(),
        holders.stream().mapToInt(Member::getId).toArray(),
        chunk.chunkId().hashCode(),
        Math.min(replicaCount, Member.countMachines(candidates)));
  }

  private void startCopy(UploadProtocol.CopyRequest request, Member target) {
    Set<Chunk> pending = pendingByTarget.computeIfAbsent(target.getId(), _ -> new HashSet<>());
    if (pending.size() < MAX_COPIES_PER_TARGET && pending.add(request.chunk())) {
      var _ =
          context
              .endpoint()
              .callProcess(
                  target.getAddress(),
                  target.getIncarnation(),
                  UploadProtocol.COPY,
                  request,
                  request.computeTimeout(context.timings().probeTimeout()))
              .whenCompleteAsync(
                  (_, failure) -> finishCopy(request.chunk(), target, pending, failure),
                  Thread::startVirtualThread);
    }
  }

  private void finishCopy(
      Chunk chunk, Member target, Set<Chunk> pending, @Nullable Throwable failure) {
    synchronized (this) {
      pending.remove(chunk);
      if (failure == null) {
        inventory.recordCopy(target, chunk);
      } else {
        DeltaspanException cause = DeltaspanException.from(failure);
        LOG.warn("cannot copy an upload to node {}: {}", target.getId(), cause.getMessage());
        // An unreadable source must not keep the copies of other chunks from the target.
        if (cause.getCode() == ErrorCode.INPUT_LOST) {
          readFailureNanosByChunk.put(chunk, context.getNanos());
        } else {
          failuresByTarget.put(target.getId(), new Failure(cause, context.getNanos()));
        }
      }
    }
    changeListener.run();
  }
}
