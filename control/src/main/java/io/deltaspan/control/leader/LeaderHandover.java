package io.deltaspan.control.leader;

import io.deltaspan.common.Futures;
import io.deltaspan.control.model.NodeFault;
import io.deltaspan.control.protocol.HealthProtocol;
import io.deltaspan.control.protocol.Signal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes leadership to another voter when the leader is the problem: its machine has a fault, or it
 * cannot reach nodes that other voters reach. It would otherwise replace those healthy nodes.
 */
final class LeaderHandover {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderHandover.class);
  private static final Duration TICK = Duration.ofMillis(50);
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);
  private static final int MAX_DOUBLING_COUNT = 3;
  private static final int MAX_TESTED_NODE_COUNT = 4;

  /** One silent node may merely lose packets, and a large cluster always has stalled links. */
  private static final int REPEATED_ROUND_COUNT = 3;

  private final LeaderContext context;
  private final Membership membership;
  private final NodeChecker checker;
  private final LongSupplier confirmationNanos;
  private final String ownAddress;

  /** The silent nodes that other voters did not reach either, in {@code testCount} tests. */
  private final Set<String> testedAddresses = new HashSet<>();

  private int testCount;
  private long retestAtNanos = System.nanoTime();

  LeaderHandover(
      LeaderContext context,
      Membership membership,
      NodeChecker checker,
      LongSupplier confirmationNanos) {
    this.context = context;
    this.membership = membership;
    this.checker = checker;
    this.confirmationNanos = confirmationNanos;
    ownAddress = context.endpoint().getAddress();
  }

  void start() {
    context.tasks().startLoop("handover", new Signal(), TICK, this::checkLeader);
  }

  private void checkLeader() {
    List<Member> silentNodes = membership.listSilent();
    if (membership.findMember(ownAddress).filter(Member::isFaulty).isPresent()) {
      transferLeadership("its machine is excluded");
      return;
    }
    List<String> addresses = selectTestedAddresses(silentNodes);
    List<String> cutOff = addresses.isEmpty() ? List.of() : confirmCutOff(addresses);
    if (!cutOff.isEmpty()) {
      String detail = "the leader " + ownAddress + " could not reach " + String.join(", ", cutOff);
      membership.recordFault(
          cutOff.size() > 1
              ? NodeFault.createBrokenLink(ownAddress, cutOff.getFirst(), detail)
              : NodeFault.createBrokenLink(cutOff.getFirst(), ownAddress, detail));
      transferLeadership("other voters reach " + String.join(", ", cutOff));
    }
  }

  /**
   * Returns a few silent nodes on distinct machines, if a test is due. A node that a previous
   * leader could not reach either is itself the problem.
   */
  private List<String> selectTestedAddresses(List<Member> silentNodes) {
    List<Member> nodes =
        silentNodes.stream()
            .filter(
                node ->
                    node.exclusion() == null
                        || ownAddress.equals(node.exclusion().fault().peerAddress()))
            .collect(Collectors.toCollection(ArrayList::new));
    List<String> addresses = nodes.stream().map(Member::getAddress).toList();
    testedAddresses.retainAll(addresses);
    Collections.shuffle(nodes);
    nodes.sort(Comparator.comparing(node -> testedAddresses.contains(node.getAddress())));
    if (testedAddresses.addAll(addresses)) {
      testCount = 0;
    } else if (System.nanoTime() - retestAtNanos < 0) {
      return List.of();
    }
    retestAtNanos =
        System.nanoTime()
            + ((RETRY_DELAY.toNanos() * context.endpoint().getTimeoutScale())
                << Math.min(testCount++, MAX_DOUBLING_COUNT));
    Set<String> machines = new HashSet<>();
    return nodes.stream()
        .filter(node -> machines.add(node.entry().getMachine()))
        .limit(MAX_TESTED_NODE_COUNT)
        .map(Member::getAddress)
        .toList();
  }

  private List<String> confirmCutOff(List<String> addresses) {
    // After the probe timeout, the attempts are lost anyway.
    long deadlineNanos =
        System.nanoTime()
            + Math.min(confirmationNanos.getAsLong(), context.timings().probeTimeout().toNanos());
    for (int round = 1; ; round++) {
      List<String> witnesses = listSuccessors();
      List<String> cutOff =
          witnesses.isEmpty() ? List.of() : checker.findCutOffAddresses(addresses, witnesses);
      if (cutOff.isEmpty()
          || (System.nanoTime() - deadlineNanos >= 0
              && ((cutOff.size() > 1 && context.endpoint().getTimeoutScale() == 1)
                  || round >= REPEATED_ROUND_COUNT))) {
        return cutOff;
      }
      // Nodes of one partition fall silent up to a probe interval apart.
      testedAddresses.clear();
      addresses = selectTestedAddresses(membership.listSilent());
    }
  }

  /** Returns the healthy other voters, those at the end of a broken link last. */
  private List<String> listSuccessors() {
    List<String> voters = context.log().getVoterAddresses();
    List<@Nullable String> linkEnds =
        membership.getExclusions().listFaults(System.nanoTime()).stream()
            .map(NodeFault::peerAddress)
            .collect(Collectors.toCollection(ArrayList::new));
    List<String> successors =
        membership.listResponsive().stream()
            .filter(member -> member.isUp() && !member.isFaulty() && member.getUsableBytes() > 0)
            .map(Member::getAddress)
            .filter(address -> voters.contains(address) && !address.equals(ownAddress))
            .collect(Collectors.toCollection(ArrayList::new));
    Collections.shuffle(successors);
    successors.sort(Comparator.comparing(linkEnds::contains));
    return successors;
  }

  private void transferLeadership(String reason) {
    List<String> successors = listSuccessors();
    if (successors.isEmpty()) {
      return;
    }
    String successor = successors.getFirst();
    LOG.warn("passing leadership to {}, because {}", successor, reason);
    NodeFault[] faults =
        membership.getExclusions().listFaults(System.nanoTime()).toArray(NodeFault[]::new);
    try {
      Futures.awaitResult(
          context
              .endpoint()
              .call(
                  successor,
                  HealthProtocol.UPDATE_FAULTS,
                  faults,
                  context.timings().probeTimeout()));
      context.awaitLog(context.log().transferLeadership(successor));
    } finally {
      LockSupport.parkNanos(RETRY_DELAY.toNanos());
    }
  }
}
