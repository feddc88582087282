package io.deltaspan.control.scheduler;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.TaskProgram;
import io.deltaspan.control.membership.Member;
import io.deltaspan.control.protocol.Signal;
import io.deltaspan.control.protocol.TaskProtocol;
import io.deltaspan.control.protocol.TaskProtocol.Confirmation;
import io.deltaspan.control.term.LeaderContext;
import io.deltaspan.storage.PartPlacement;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The parts of a task stage, each of whose copies its replica node confirmed after the last task.
 *
 * @param nodes the nodes that answered, as they were before their confirmations
 */
record ConfirmedParts(List<PartPlacement> parts, List<Member> nodes, TaskProgram.Summary summary) {
  /** A node is late once it has taken this many times as long as the median one. */
  private static final int MEDIAN_FACTOR = 3;

  /**
   * Asks the replica nodes and the writers of the durable parts of {@code ledger}. Returns nothing,
   * and rejects the nodes concerned in {@code poller}, if one of them fails or is late.
   */
  static Optional<ConfirmedParts> request(
      StageAttempt.Services services,
      long artifactId,
      PartDurability ledger,
      Set<Integer> usableIds,
      TaskPoller poller) {
    List<PartPlacement> parts = ledger.listPlacements();
    Map<Integer, IntArrayList> heldParts = new HashMap<>();
    Map<Integer, IntArrayList> writtenParts = new HashMap<>();
    for (PartPlacement part : parts) {
      int writerId = ledger.getWriterId(part.partId());
      writtenParts.computeIfAbsent(writerId, _ -> new IntArrayList()).add(part.partId());
      heldParts.computeIfAbsent(writerId, _ -> new IntArrayList());
      for (int replicaNodeId : part.nodeIds()) {
        heldParts.computeIfAbsent(replicaNodeId, _ -> new IntArrayList()).add(part.partId());
      }
    }
    Map<Integer, Member> members = services.membership().getMembers();
    if (!members.keySet().containsAll(usableIds)) {
      return Optional.empty();
    }
    LeaderContext context = services.context();
    Map<Integer, CompletableFuture<Confirmation>> calls = new LinkedHashMap<>();
    heldParts.forEach(
        (nodeId, held) -> {
          Member member = Objects.requireNonNull(members.get(nodeId));
          TaskProtocol.Confirm request =
              new TaskProtocol.Confirm(
                  artifactId,
                  member.entry().registration().incarnation(),
                  held.toIntArray(),
                  writtenParts.getOrDefault(nodeId, new IntArrayList()).toIntArray());
          calls.put(
              nodeId,
              context
                  .endpoint()
                  .call(
                      member.entry().getAddress(),
                      TaskProtocol.CONFIRM,
                      request,
                      context.timings().probeTimeout()));
        });
    awaitCalls(context, List.copyOf(calls.values()));
    List<Confirmation> confirmations = new ArrayList<>();
    calls.forEach(
        (nodeId, call) -> {
          call.cancel(false);
          if (call.state() == Future.State.SUCCESS) {
            confirmations.add(call.resultNow());
          } else {
            poller.rejectNode(nodeId, hasLostCopy(call));
          }
        });
    if (confirmations.size() < calls.size()) {
      return Optional.empty();
    }
    return Optional.of(
        new ConfirmedParts(
            parts,
            usableIds.stream().map(members::get).toList(),
            new TaskProgram.Summary(
                confirmations.stream().map(Confirmation::totals).filter(Objects::nonNull).toList(),
                parts.stream().mapToLong(PartPlacement::sizeBytes).sum(),
                confirmations.stream()
                    .map(Confirmation::counters)
                    .filter(Objects::nonNull)
                    .toList())));
  }

  private static void awaitCalls(
      LeaderContext context, List<CompletableFuture<Confirmation>> calls) {
    long startNanos = context.getNanos();
    Signal answers = new Signal();
    AtomicInteger answerCount = new AtomicInteger();
    for (CompletableFuture<Confirmation> call : calls) {
      var _ =
          call.whenComplete(
              (_, _) -> {
                answerCount.incrementAndGet();
                answers.notifyChange();
              });
    }
    answers.waitUntil(() -> 2 * answerCount.get() > calls.size(), context.timings().probeTimeout());
    long toleranceNanos = TaskPoller.TOLERANCE.toNanos() * context.endpoint().getTimeoutScale();
    answers.waitUntil(
        () -> answerCount.get() == calls.size(),
        Duration.ofNanos(
            Math.max(toleranceNanos, (MEDIAN_FACTOR - 1) * (context.getNanos() - startNanos))));
  }

  private static boolean hasLostCopy(CompletableFuture<Confirmation> call) {
    if (call.state() != Future.State.FAILED) {
      return false;
    }
    DeltaspanException failure = DeltaspanException.from(call.exceptionNow());
    if (failure.getCode() == ErrorCode.INTERNAL) {
      throw failure;
    }
    return failure.getCode() == ErrorCode.DATA_LOST;
  }
}
