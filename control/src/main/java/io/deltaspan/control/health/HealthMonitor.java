package io.deltaspan.control.health;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.control.catalog.NodeEntry;
import io.deltaspan.control.membership.Exclusions;
import io.deltaspan.control.membership.HealthCheckQueue;
import io.deltaspan.control.membership.Member;
import io.deltaspan.control.membership.Membership;
import io.deltaspan.control.model.NodeFault;
import io.deltaspan.control.protocol.Signal;
import io.deltaspan.control.term.AttemptFences;
import io.deltaspan.control.term.LeaderContext;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds gray failures. Late writes and transfers only make a node a suspect; it is excluded when
 * {@link NodeChecker} confirms the fault, and readmitted when it no longer does.
 */
public final class HealthMonitor {
  private record Link(int reporterId, int peerId) {}

  private record LinkFailures(int count, long timeNanos) {}

  private static final Logger LOG = LoggerFactory.getLogger(HealthMonitor.class);
  private static final int MAX_INCONCLUSIVE_COUNT = 3;
  private static final int MAX_ROUND_FACTOR = 3;
  private static final int MAX_CALM_MACHINE_COUNT = 16;
  private static final int SLOW_LINK_TIMEOUT_COUNT = 3;
  private static final Duration TICK = Duration.ofMillis(50);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);
  private static final Duration RECHECK_INTERVAL = Duration.ofSeconds(3);

  /**
   * An exclusion restarts collective stages, so a fault must last for this fraction of the age of
   * the oldest attempt, up to the limit.
   */
  private static final int ATTEMPT_AGE_DIVISOR = 8;

  private static final Duration MAX_CONFIRMATION = Duration.ofSeconds(30);

  /** A link that fails this many attempts is broken, even if it passes its checks. */
  private static final int LINK_FAILURE_LIMIT = 3;

  /** Failures of concurrent attempts within this time have one cause. */
  private static final Duration LINK_FAILURE_SPACING = Duration.ofMillis(100);

  private final LeaderContext context;
  private final Membership membership;
  private final AttemptFences fences;
  private final HealthCheckQueue suspects;
  private final Exclusions exclusions;
  private final NodeChecker checker;
  private final Map<Link, LinkFailures> linkFailures = new ConcurrentHashMap<>();
  private final Map<String, Long> recheckedAtNanos = new ConcurrentHashMap<>();
  private final Set<String> recheckingMachines = ConcurrentHashMap.newKeySet();
  private final Map<Long, Long> attemptStartNanos = new ConcurrentHashMap<>();

  public HealthMonitor(LeaderContext context, Membership membership, AttemptFences fences) {
    this.context = context;
    this.membership = membership;
    this.fences = fences;
    suspects = membership.getSuspects();
    exclusions = membership.getExclusions();
    checker = new NodeChecker(context, membership);
  }

  public void start() {
    context.tasks().startLoop("health", new Signal(), TICK, this::startChecks);
    new LeaderHandover(
            context,
            membership,
            checker,
            () -> getConfirmationNanos(HealthCheckQueue.Part.CONNECTION))
        .start();
  }

  /** Records that an attempt failed because a node could not send to or write to another. */
  public void recordLinkFailure(Member reporter, Member peer) {
    long nowNanos = context.getNanos();
    suspects.recordLatePeer(reporter.getAddress(), peer.getAddress(), nowNanos);
    linkFailures.merge(
        new Link(reporter.getId(), peer.getId()),
        new LinkFailures(1, nowNanos),
        (previous, _) ->
            nowNanos - previous.timeNanos() < LINK_FAILURE_SPACING.toNanos()
                ? previous
                : new LinkFailures(previous.count() + 1, nowNanos));
  }

  private void startChecks() {
    long nowNanos = context.getNanos();
    List<Long> attemptIds = fences.getFence().artifactIds();
    attemptStartNanos.keySet().retainAll(attemptIds);
    attemptIds.forEach(id -> attemptStartNanos.putIfAbsent(id, nowNanos));
    linkFailures.entrySet().removeIf(entry -> settleFailures(entry.getKey(), entry.getValue()));
    int scale = context.endpoint().getTimeoutScale();
    for (HealthCheckQueue.Suspect suspect :
        suspects.startChecks(CHECK_INTERVAL.toNanos() * scale, nowNanos)) {
      AtomicBoolean conclusive = new AtomicBoolean();
      context
          .tasks()
          .startVirtualTask(
              () -> conclusive.set(checkSuspect(suspect)),
              () -> suspects.finishCheck(suspect, conclusive.get(), context.getNanos()));
    }
    exclusions
        .getCurrent()
        .forEach(
            (machine, exclusion) -> {
              long lastNanos =
                  Math.max(
                      exclusion.timeNanos(),
                      recheckedAtNanos.getOrDefault(machine, Long.MIN_VALUE));
              if (nowNanos - lastNanos > RECHECK_INTERVAL.toNanos() * scale
                  && recheckingMachines.add(machine)) {
                context
                    .tasks()
                    .startVirtualTask(
                        () -> recheckMachine(machine, exclusion),
                        () -> {
                          recheckedAtNanos.put(machine, context.getNanos());
                          recheckingMachines.remove(machine);
                        });
              }
            });
  }

  /** Returns whether the failures are obsolete, or have led to an exclusion. */
  private boolean settleFailures(Link link, LinkFailures failures) {
    Member reporter = membership.getMembers().get(link.reporterId());
    Member peer = membership.getMembers().get(link.peerId());
    // An end that has been down since explains the failures.
    if (reporter == null
        || peer == null
        || Stream.of(reporter, peer)
            .anyMatch(end -> !end.live() || end.liveSinceNanos() - failures.timeNanos() > 0)
        || context.getNanos() - failures.timeNanos()
            > context.timings().exclusionDuration().toNanos()) {
      return true;
    }
    if (failures.count() < LINK_FAILURE_LIMIT || !membership.listResponsive().contains(peer)) {
      return false;
    }
    membership.recordFault(
        NodeFault.createBrokenLink(
            peer.getAddress(),
            reporter.getAddress(),
            "%d attempts failed between %s and %s"
                .formatted(failures.count(), reporter.getAddress(), peer.getAddress())));
    return true;
  }

  /** Repeats the check until it passes or confirms the fault; returns false if it did neither. */
  private boolean checkSuspect(HealthCheckQueue.Suspect suspect) {
    // One check of a disk or of a link's speed consists of several measurements. In a large
    // cluster some link is always stalled for seconds.
    int remainingCount =
        (suspect.part() == HealthCheckQueue.Part.CONNECTION ? 2 : 1)
            * Math.min(context.endpoint().getTimeoutScale(), MAX_ROUND_FACTOR);
    int inconclusiveCount = 0;
    Set<String> avoidedReferences = new HashSet<>();
    long deadlineNanos = context.getNanos() + getConfirmationNanos(suspect.part());
    while (!context.tasks().isClosed() && inconclusiveCount < MAX_INCONCLUSIVE_COUNT) {
      try {
        Optional<NodeFault> fault = runCheck(suspect, avoidedReferences);
        LOG.debug("the check of {} found {}", suspect, fault);
        if (fault.isEmpty()) {
          return true;
        }
        if (--remainingCount <= 0 && context.getNanos() - deadlineNanos >= 0) {
          if (!fault.get().address().equals(suspect.reporterAddress())
              && findHealthy(suspect.reporterAddress())
                  .filter(reporter -> !checker.hasFaultyLink(reporter, suspect.address()))
                  .isEmpty()) {
            // The reporter's link is a suspect too, and has its own check.
            return false;
          }
          membership.recordFault(fault.get());
          return true;
        }
      } catch (DeltaspanException failure) {
        LOG.debug("the check of {} failed: {}", suspect, failure.getMessage());
        inconclusiveCount++;
      }
      LockSupport.parkNanos(TICK.toNanos());
    }
    return false;
  }

  /** A fault of either end, before or after the check, explains the suspicion. */
  private Optional<NodeFault> runCheck(
      HealthCheckQueue.Suspect suspect, Set<String> avoidedReferences) {
    Member node = findHealthy(suspect.address()).orElse(null);
    Member reporter = findHealthy(suspect.reporterAddress()).orElse(null);
    if (node == null || reporter == null) {
      return Optional.empty();
    }
    Optional<NodeFault> fault =
        switch (suspect.part()) {
          case DISK -> checkDisk(node, avoidedReferences);
          case LINK -> checkLink(node, avoidedReferences);
          case CONNECTION -> checker.checkConnection(reporter, node);
        };
    return fault.filter(
        _ -> Stream.of(node, reporter).allMatch(end -> findHealthy(end.getAddress()).isPresent()));
  }

  /** A link can be compared only among three machines. */
  private Optional<NodeFault> checkLink(Member node, Set<String> avoidedReferences) {
    List<Member> references =
        membership.getMembers().values().stream()
            .filter(member -> member.live() && !member.isFaulty())
            .filter(member -> !member.entry().getMachine().equals(node.entry().getMachine()))
            .toList();
    return Member.countMachines(references) < 2
        ? Optional.empty()
        : checker.checkLink(node, avoidedReferences);
  }

  /** A full disk is handled by its free space. */
  private Optional<NodeFault> checkDisk(Member node, Set<String> avoidedReferences) {
    return node.getUsableBytes() == 0
        ? Optional.empty()
        : checker.checkDisk(node, avoidedReferences);
  }

  private void recheckMachine(String machine, Exclusions.Exclusion exclusion) {
    NodeFault fault = exclusion.fault();
    Member node = membership.findMember(fault.address()).orElse(null);
    if (node == null || isLeaving(node)) {
      exclusions.endExclusion(machine, fault.address() + " was removed", context.getNanos());
      return;
    }
    // A faulty node that is down may never return, so another of its machine is checked.
    Optional.of(node)
        .filter(Member::live)
        .or(() -> findSibling(node))
        .ifPresent(checked -> recheckNode(machine, exclusion, checked));
  }

  /** A fault of such a node must not exclude its machine, which may have to take over from it. */
  private boolean isLeaving(Member node) {
    return node.entry().lifecycle() == NodeEntry.Lifecycle.DRAINED
        || (!node.entry().isActive() && findSibling(node).isPresent());
  }

  /** Returns a live and active node on the machine of {@code node}. */
  private Optional<Member> findSibling(Member node) {
    return membership.getMembers().values().stream()
        .filter(member -> member.live() && member.entry().isActive())
        .filter(member -> member.entry().getMachine().equals(node.entry().getMachine()))
        .findFirst();
  }

  private void recheckNode(String machine, Exclusions.Exclusion exclusion, Member node) {
    NodeFault fault = exclusion.fault();
    for (String address : exclusion.peerAddresses()) {
      try {
        if (!address.equals(fault.peerAddress())) {
          var _ = recheckLink(machine, node, address);
        }
      } catch (DeltaspanException failure) {
        LOG.debug("the check of {} failed: {}", address, failure.getMessage());
      }
    }
    Optional<NodeFault> latest =
        Optional.ofNullable(fault.peerAddress())
            .flatMap(address -> recheckLink(machine, node, address))
            .map(_ -> fault)
            .or(() -> checkDisk(node, new HashSet<>()))
            .or(() -> checkLink(node, new HashSet<>()));
    if (latest.isPresent()) {
      membership.recordFault(latest.get());
    } else if (node.liveSinceNanos() - exclusion.timeNanos() > RECHECK_INTERVAL.toNanos()) {
      exclusions.endExclusion(machine, "it has returned and passed its checks", context.getNanos());
    } else {
      exclusions.recordPassedCheck(machine, context.getNanos());
    }
  }

  /** Forgets a link that works, so that it does not keep its ends apart during the exclusion. */
  private Optional<NodeFault> recheckLink(String machine, Member node, String peerAddress) {
    Member peer = membership.findMember(peerAddress).filter(Member::live).orElse(null);
    if (peer == null) {
      return Optional.empty();
    }
    Optional<NodeFault> fault =
        checker.checkConnection(node, peer).or(() -> checker.checkConnection(peer, node));
    if (fault.isEmpty()) {
      exclusions.removePeer(machine, peerAddress);
    }
    return fault;
  }

  private Optional<Member> findHealthy(String address) {
    return membership
        .findMember(address)
        .filter(member -> membership.isAnswering(member) && !member.isFaulty())
        .filter(member -> !isLeaving(member));
  }

  /**
   * Returns how long a fault must last. Among many machines or beside several attempts, healthy
   * links stall for a second at a time, and one slow machine matters less.
   */
  private long getConfirmationNanos(HealthCheckQueue.Part part) {
    boolean isCongested =
        Member.countMachines(membership.listUndrained()) > MAX_CALM_MACHINE_COUNT
            || attemptStartNanos.size() > 1;
    boolean isBuilding =
        context.catalog().listUnfinishedJobs().stream()
            .anyMatch(entry -> entry.job().request().kind().isBuild());
    int timeoutCount =
        switch (part) {
          case DISK -> 0;
          case CONNECTION -> isCongested ? 1 : 0;
          case LINK -> isCongested || isBuilding ? SLOW_LINK_TIMEOUT_COUNT : 0;
        };
    return Math.max(
        timeoutCount * context.timings().probeTimeout().toNanos(), getRestartDelayNanos());
  }

  /** Returns how long a fault must last before it may restart the running attempts. */
  private long getRestartDelayNanos() {
    long nowNanos = context.getNanos();
    long ageNanos =
        attemptStartNanos.values().stream().mapToLong(start -> nowNanos - start).max().orElse(0);
    return Math.min(ageNanos / ATTEMPT_AGE_DIVISOR, MAX_CONFIRMATION.toNanos());
  }
}
