package io.deltaspan.control.health;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Futures;
import io.deltaspan.control.membership.Member;
import io.deltaspan.control.membership.Membership;
import io.deltaspan.control.model.NodeFault;
import io.deltaspan.control.protocol.HealthProtocol;
import io.deltaspan.control.protocol.HealthProtocol.Measurement;
import io.deltaspan.control.term.LeaderContext;
import io.deltaspan.transport.rpc.RpcMethod;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/**
 * Checks one node against reference nodes that do the same test at the same time, so that a cluster
 * that is slow as a whole has no faulty node. A check that cannot tell fails with {@code
 * UNAVAILABLE}.
 */
record NodeChecker(LeaderContext context, Membership membership) {
  /** How many times longer than its references' a node's write or transfer must take. */
  private static final int SLOWNESS_FACTOR = 3;

  private static final int LATE_PROBE_LIMIT = 12;
  private static final Duration WITNESS_DELAY = Duration.ofMillis(50);

  Optional<NodeFault> checkDisk(Member node, Set<String> avoidedReferences) {
    return runComparison(node, 1, avoidedReferences, this::compareDisks);
  }

  Optional<NodeFault> checkLink(Member node, Set<String> avoidedReferences) {
    return runComparison(node, 2, avoidedReferences, this::compareLinks);
  }

  /**
   * A reference may have the same fault, so an inconclusive check adds to {@code
   * avoidedReferences}.
   */
  private Optional<NodeFault> runComparison(
      Member node,
      int minimumCount,
      Set<String> avoidedReferences,
      BiFunction<Member, List<String>, Optional<NodeFault>> comparison) {
    List<String> references = selectReferences(node, minimumCount, avoidedReferences);
    try {
      return comparison.apply(node, references);
    } catch (DeltaspanException failure) {
      avoidedReferences.addAll(references);
      throw failure;
    }
  }

  private Optional<NodeFault> compareDisks(Member node, List<String> referenceAddresses) {
    List<CompletableFuture<Measurement>> references =
        referenceAddresses.stream()
            .map(reference -> call(reference, HealthProtocol.MEASURE_DISK, true))
            .toList();
    Measurement measurement =
        Futures.awaitResult(call(node.getAddress(), HealthProtocol.MEASURE_DISK, true));
    requireConclusive(!measurement.busy(), measurement);
    NodeFault fault = measurement.fault();
    if (fault != null && fault.kind() != NodeFault.Kind.FAILING_DISK) {
      requireConclusive(
          references.stream()
              .map(Futures::awaitResult)
              .allMatch(
                  each -> each.isHealthy() && each.nanos() < measurement.nanos() / SLOWNESS_FACTOR),
          "the references are slow too");
    }
    return Optional.ofNullable(fault);
  }

  /** A link is slow if it is so to both references, and the link between those is not. */
  private Optional<NodeFault> compareLinks(Member node, List<String> references) {
    Measurement measurement = measureLink(node.getAddress(), references.getFirst());
    if (measurement.isHealthy()) {
      return checkProbes(node);
    }
    CompletableFuture<Measurement> pendingControl =
        call(references.getFirst(), HealthProtocol.MEASURE_LINK, references.getLast());
    measurement = measureLink(node.getAddress(), references.getLast());
    requireConclusive(!measurement.busy(), measurement);
    if (measurement.fault() != null) {
      Measurement control = Futures.awaitResult(pendingControl);
      requireConclusive(
          // Late round trips alone may stem from busy processors, but a stalled transfer does not.
          (measurement.nanos() == Long.MAX_VALUE ? control.isHealthy() : control.fault() == null)
              && control.nanos() < measurement.nanos() / SLOWNESS_FACTOR
              && control.lossRatio() < measurement.lossRatio() / SLOWNESS_FACTOR,
          List.of(measurement, control));
    }
    return Optional.ofNullable(measurement.fault());
  }

  /**
   * Finds a process that is always late, for lack of processor time or memory, among prompt ones.
   */
  private Optional<NodeFault> checkProbes(Member node) {
    int lateCount = membership.countLateProbes(node);
    if (lateCount < LATE_PROBE_LIMIT) {
      return Optional.empty();
    }
    long promptCount =
        membership.listResponsive().stream()
            .filter(other -> membership.countLateProbes(other) == 0)
            .count();
    requireConclusive(2 * promptCount > membership.listUndrained().size(), "most nodes are late");
    return Optional.of(
        new NodeFault(
            NodeFault.Kind.SLOW_NODE,
            node.getAddress(),
            "it answered " + lateCount + " probes in a row late"));
  }

  /**
   * Tests whether {@code reporter} reaches {@code peer} as other nodes do. The fault is the
   * reporter's if it misses a reference too.
   */
  Optional<NodeFault> checkConnection(Member reporter, Member peer) {
    List<String> references = selectReferences(reporter, 0, Set.of(peer.getAddress()));
    String[] addresses =
        Stream.concat(Stream.of(peer.getAddress()), references.stream())
            .distinct()
            .toArray(String[]::new);
    CompletableFuture<List<String>> report = findUnreachable(reporter.getAddress(), addresses);
    long reconnectNanos =
        HealthProtocol.RECONNECT_DELAY.toNanos() * context.endpoint().getTimeoutScale();
    if (ConnectionComparison.awaitSuccess(report, reconnectNanos)
        && !report.resultNow().contains(peer.getAddress())) {
      return Optional.empty();
    }
    List<String> witnesses = new ArrayList<>(references);
    witnesses.add(context.endpoint().getAddress());
    ConnectionComparison comparison =
        new ConnectionComparison(
            context.endpoint(), reporter.getAddress(), peer.getAddress(), witnesses);
    List<String> unreachable = Futures.awaitResult(report);
    if (!unreachable.contains(peer.getAddress()) || !comparison.isLinkBroken()) {
      return Optional.empty();
    }
    String detail = reporter.getAddress() + " cannot reach " + String.join(", ", unreachable);
    return Optional.of(
        unreachable.size() > 1
            ? NodeFault.createBrokenLink(reporter.getAddress(), peer.getAddress(), detail)
            : NodeFault.createBrokenLink(peer.getAddress(), reporter.getAddress(), detail));
  }

  /**
   * Returns whether the link of {@code reporter} explains why it misses {@code peerAddress}. A slow
   * or lossy link misses one healthy peer after another.
   */
  boolean hasFaultyLink(Member reporter, String peerAddress) {
    return selectReferences(reporter, 0, Set.of(peerAddress)).stream()
        .filter(reference -> !reference.equals(peerAddress))
        .limit(1)
        .anyMatch(reference -> measureLink(reporter.getAddress(), reference).fault() != null);
  }

  /**
   * Returns those of {@code addresses} that the leader cannot reach, although most of {@code
   * witnesses} can.
   */
  List<String> findCutOffAddresses(List<String> addresses, List<String> witnesses) {
    String[] request = addresses.toArray(String[]::new);
    List<CompletableFuture<List<String>>> reports =
        witnesses.stream().map(witness -> findUnreachable(witness, request)).toList();
    List<String> unreachable =
        Futures.awaitResult(findUnreachable(context.endpoint().getAddress(), request));
    if (unreachable.isEmpty()) {
      return unreachable;
    }
    // Witnesses may finish a little later, and so may the probe of a node that has just resumed.
    LockSupport.parkNanos(WITNESS_DELAY.toNanos() * context.endpoint().getTimeoutScale());
    List<List<String>> answers =
        reports.stream()
            .filter(report -> report.state() == Future.State.SUCCESS)
            .map(Future::resultNow)
            .toList();
    return membership.listSilent().stream()
        .map(Member::getAddress)
        .filter(unreachable::contains)
        .filter(
            address ->
                2 * answers.stream().filter(answer -> !answer.contains(address)).count()
                    > answers.size())
        .toList();
  }

  private CompletableFuture<List<String>> findUnreachable(String source, String[] addresses) {
    return call(source, HealthProtocol.FIND_UNREACHABLE, addresses).thenApply(List::of);
  }

  private Measurement measureLink(String source, String destination) {
    return Futures.awaitResult(call(source, HealthProtocol.MEASURE_LINK, destination));
  }

  /** Returns up to two random healthy nodes on other machines, in the node's zone if possible. */
  private List<String> selectReferences(
      Member node, int minimumCount, Set<String> avoidedReferences) {
    List<Member> members = new ArrayList<>(membership.getMembers().values());
    Collections.shuffle(members);
    Set<Member> responsive = Set.copyOf(membership.listResponsive());
    Set<String> machines = new HashSet<>(Set.of(node.entry().getMachine()));
    List<String> references =
        members.stream()
            .filter(member -> member.live() && !member.isFaulty())
            .sorted(
                Comparator.comparing((Member member) -> !responsive.contains(member))
                    .thenComparing(member -> avoidedReferences.contains(member.getAddress()))
                    .thenComparing(
                        member -> !member.entry().getZone().equals(node.entry().getZone())))
            .filter(member -> machines.add(member.entry().getMachine()))
            .limit(2)
            .map(Member::getAddress)
            .toList();
    requireConclusive(references.size() >= minimumCount, "too few references");
    return references;
  }

  private <Q, R> CompletableFuture<R> call(String address, RpcMethod<Q, R> method, Q request) {
    return context.endpoint().call(address, method, request, context.timings().callTimeout());
  }

  private static void requireConclusive(boolean isConclusive, Object reason) {
    if (!isConclusive) {
      throw new DeltaspanException(ErrorCode.UNAVAILABLE, "the check is inconclusive: " + reason);
    }
  }
}
