package io.deltaspan.control.health;

import io.deltaspan.common.Futures;
import io.deltaspan.control.membership.Exclusions;
import io.deltaspan.control.membership.Member;
import io.deltaspan.control.membership.Membership;
import io.deltaspan.control.model.NodeFault;
import io.deltaspan.control.protocol.HealthProtocol;
import io.deltaspan.control.protocol.Signal;
import io.deltaspan.control.term.LeaderContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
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
  private long retestAtNanos;
  private long partitionTestAtNanos;

  LeaderHandover(
      LeaderContext context,
      Membership membership,
      NodeChecker checker,
      LongSupplier confirmationNanos) {
    this.context = context;
    retestAtNanos = context.getNanos();
    partitionTestAtNanos = retestAtNanos;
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
    if (handOverFromPartition(silentNodes)) {
      return;
    }
    if (membership.findMember(ownAddress).filter(Member::isFaulty).isPresent()) {
      transferLeadership(listSuccessors(), "its machine is excluded");
      return;
    }
    List<String> addresses = selectTestedAddresses(silentNodes);
    List<String> cutOff = addresses.isEmpty() ? List.of() : confirmCutOff(addresses);
    boolean isExplained =
        cutOff.size() == 1
            && membership
                .findMember(ownAddress)
                .filter(leader -> checker.hasFaultyLink(leader, cutOff.getFirst()))
                .isPresent();
    if (!cutOff.isEmpty() && !isExplained) {
      boolean isKnown =
          silentNodes.stream()
              .filter(node -> cutOff.contains(node.getAddress()))
              .allMatch(Member::isFaulty);
      membership.recordFault(
          cutOff.size() > 1
              ? NodeFault.createBrokenLink(ownAddress, cutOff.getFirst(), describeCutOff(cutOff))
              : NodeFault.createBrokenLink(cutOff.getFirst(), ownAddress, describeCutOff(cutOff)));
      List<String> successors = listSuccessors();
      if (isKnown) {
        // Such a successor would pass the leadership back.
        successors.removeAll(listLinkEnds());
      }
      transferLeadership(successors, "other voters reach " + String.join(", ", cutOff));
    }
  }

  /**
   * If a stage cannot avoid a broken link between the live machines, any voter that reaches a node
   * that is down is a better leader, even one that is excluded for a link.
   */
  private boolean handOverFromPartition(List<Member> silentNodes) {
    List<String> addresses =
        silentNodes.stream()
            .filter(node -> !node.live())
            .map(Member::getAddress)
            .collect(Collectors.toCollection(ArrayList::new));
    if (addresses.isEmpty() || context.getNanos() - partitionTestAtNanos < 0 || hasSpareMachine()) {
      return false;
    }
    partitionTestAtNanos = context.getNanos() + context.timings().probeTimeout().toNanos();
    Collections.shuffle(addresses);
    List<String> tested = addresses.stream().limit(MAX_TESTED_NODE_COUNT).toList();
    for (String voter : listVoters(LeaderHandover::hasAtMostBrokenLinks)) {
      List<String> cutOff = checker.findCutOffAddresses(tested, List.of(voter));
      if (!cutOff.isEmpty()) {
        membership.recordFault(
            NodeFault.createBrokenLink(ownAddress, cutOff.getFirst(), describeCutOff(cutOff)));
        transferLeadership(List.of(voter), "it reaches too few machines");
        return true;
      }
    }
    return false;
  }

  /** Without a spare machine no write is hedged, so a broken link may remain unknown. */
  private boolean hasSpareMachine() {
    List<Member> live = membership.getMembers().values().stream().filter(Member::isUp).toList();
    int replicaCount = context.catalog().getSettings().countReplicas();
    return Member.countMachines(live) > replicaCount
        && Exclusions.hasConnectedMachines(live, replicaCount);
  }

  private static boolean hasAtMostBrokenLinks(Member member) {
    Exclusions.Exclusion exclusion = member.exclusion();
    return exclusion == null || exclusion.fault().kind() == NodeFault.Kind.BROKEN_LINK;
  }

  private String describeCutOff(List<String> cutOff) {
    return "the leader " + ownAddress + " could not reach " + String.join(", ", cutOff);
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
    } else if (context.getNanos() - retestAtNanos < 0) {
      return List.of();
    }
    retestAtNanos =
        context.getNanos()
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
        context.getNanos()
            + Math.min(confirmationNanos.getAsLong(), context.timings().probeTimeout().toNanos());
    for (int round = 1; ; round++) {
      List<String> witnesses = listSuccessors();
      List<String> cutOff =
          witnesses.isEmpty() ? List.of() : checker.findCutOffAddresses(addresses, witnesses);
      if (cutOff.isEmpty()
          || (context.getNanos() - deadlineNanos >= 0
              && ((cutOff.size() > 1 && context.endpoint().getTimeoutScale() == 1)
                  || round >= REPEATED_ROUND_COUNT))) {
        return cutOff;
      }
      // Nodes of one partition fall silent up to a probe interval apart.
      testedAddresses.clear();
      addresses = selectTestedAddresses(membership.listSilent());
    }
  }

  private List<String> listSuccessors() {
    return listVoters(member -> !member.isFaulty());
  }

  /** Returns other responsive voters, those at the end of a broken link last. */
  private List<String> listVoters(Predicate<Member> filter) {
    List<String> voters = context.log().getVoterAddresses();
    List<String> selected =
        membership.listResponsive().stream()
            .filter(member -> member.isUp() && member.getUsableBytes() > 0 && filter.test(member))
            .map(Member::getAddress)
            .filter(address -> voters.contains(address) && !address.equals(ownAddress))
            .collect(Collectors.toCollection(ArrayList::new));
    Collections.shuffle(selected);
    selected.sort(Comparator.comparing(listLinkEnds()::contains));
    return selected;
  }

  private List<@Nullable String> listLinkEnds() {
    return membership.getExclusions().listFaults(context.getNanos()).stream()
        .map(NodeFault::peerAddress)
        .collect(Collectors.toCollection(ArrayList::new));
  }

  private void transferLeadership(List<String> successors, String reason) {
    if (successors.isEmpty()) {
      return;
    }
    String successor = successors.getFirst();
    LOG.warn("passing leadership to {}, because {}", successor, reason);
    NodeFault[] faults =
        membership.getExclusions().listFaults(context.getNanos()).toArray(NodeFault[]::new);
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
