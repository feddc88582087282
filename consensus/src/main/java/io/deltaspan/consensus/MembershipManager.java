package io.deltaspan.consensus;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Futures;
import io.deltaspan.consensus.Configuration.VoteMove;
import io.deltaspan.consensus.ReplicatedLog.VoterCheck;
import io.deltaspan.consensus.VoterMethods.VerifyRequest;
import io.deltaspan.transport.rpc.RpcEndpoint;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's changes of membership. Except from a single voter, each adds one voter, removes one,
 * or replaces a stopped id at the same address, so the majorities of consecutive configurations
 * intersect. Larger changes are unsafe in Ratis: a leader elected during joint consensus drops the
 * old configuration at once.
 */
final class MembershipManager {
  private record Join(String address, @Nullable Member predecessor, Future<Member> response) {}

  private static final Logger LOG = LoggerFactory.getLogger(MembershipManager.class);

  /** A change waits this many times longer for new members that respond. */
  private static final int SLOW_MEMBER_FACTOR = 6;

  private final RpcEndpoint endpoint;
  private final LogSettings settings;
  private final KnownClusterState knownState;

  MembershipManager(RpcEndpoint endpoint, KnownClusterState knownState, LogSettings settings) {
    this.endpoint = endpoint;
    this.knownState = knownState;
    this.settings = settings;
  }

  /** Adds before it removes, so that no intermediate configuration tolerates fewer losses. */
  synchronized void changeVoters(RaftMember leader, List<String> addresses) {
    finishMove(leader, addresses);
    Configuration configuration = leader.getConfiguration();
    List<String> current = configuration.listAddresses();
    List<String> additions =
        addresses.stream().filter(address -> !current.contains(address)).toList();
    Deque<Member> removals =
        configuration.members().stream()
            .filter(member -> !addresses.contains(member.address()))
            // While a dead voter remains, the removal of a live one would cost a tolerated loss.
            .sorted(
                Comparator.comparing(this::isLocal)
                    .thenComparing(member -> isRunning(leader, member))
                    .thenComparing(Member::address))
            .collect(Collectors.toCollection(ArrayDeque::new));
    // The first additions fill vacant seats, and each further one takes over a vote.
    int vacancyCount =
        current.size() == 1 ? additions.size() : Math.max(0, addresses.size() - current.size());
    List<Join> joins = new ArrayList<>();
    for (String address : additions) {
      Member predecessor = joins.size() < vacancyCount ? null : removals.pollFirst();
      joins.add(new Join(address, predecessor, requestJoin(leader, address, predecessor)));
    }
    if (current.size() == 1 && !joins.isEmpty()) {
      // The only voter writes the joint entry itself, so the old configuration can never act alone.
      List<Member> sole = configuration.members();
      Stream<Member> joined = joins.stream().map(join -> Futures.awaitResult(join.response()));
      commitMembers(leader, sole, Stream.concat(sole.stream(), joined).toList());
      joins.clear();
    }
    for (Join join : joins) {
      Futures.awaitResult(join.response());
      addVoter(leader, join.address(), join.predecessor());
      finishMove(leader, addresses);
    }
    removals.forEach(member -> removeVoter(leader, member));
  }

  /**
   * Removes the predecessor or the successor of a moving vote. {@link
   * Configuration#selectRecoveredMembers} relies on that being the next removal.
   */
  private void finishMove(RaftMember leader, List<String> addresses) {
    VoteMove move = leader.getConfiguration().findMove().orElse(null);
    if (move != null) {
      // Of two equal ones, the first is chosen.
      Member removed =
          Stream.of(move.predecessor(), move.successor())
              .min(
                  Comparator.comparing((Member member) -> addresses.contains(member.address()))
                      .thenComparing(member -> isRunning(leader, member)))
              .orElseThrow();
      removeVoter(leader, removed);
    }
  }

  private void removeVoter(RaftMember leader, Member member) {
    if (isLocal(member)) {
      transferLeadership(leader);
      throw new DeltaspanException(
          ErrorCode.UNAVAILABLE,
          "leadership has moved; repeat the change of voters at the new leader");
    }
    setMember(leader, member.address(), null);
  }

  private boolean isLocal(Member member) {
    return member.address().equals(endpoint.getAddress());
  }

  private static boolean isRunning(RaftMember leader, Member member) {
    return leader.isResponsive(member) && !leader.isStopped(member);
  }

  /**
   * A voter that has the last applied entry also has the configuration, unless that is changing.
   */
  CompletableFuture<VoterCheck> checkVoters(RaftMember leader) {
    VoterReport.ServerStatus status = leader.getStatus();
    Configuration applied = status.appliedConfiguration();
    Map<String, CompletableFuture<Boolean>> checks = new TreeMap<>();
    for (Member member : applied.members()) {
      if (leader.isResponsive(member)) {
        VerifyRequest request = new VerifyRequest(member, status.applied());
        checks.put(
            member.address(),
            endpoint
                .call(member.address(), VoterMethods.VERIFY, request, settings.getLeaderTimeout())
                .exceptionally(_ -> false));
      }
    }
    return CompletableFuture.allOf(checks.values().toArray(CompletableFuture<?>[]::new))
        .thenApply(
            _ -> {
              checks.values().removeIf(check -> !check.join());
              Configuration latest = leader.getConfiguration();
              return new VoterCheck(
                  applied.listAddresses(),
                  List.copyOf(checks.keySet()),
                  !applied.previousMembers().isEmpty()
                      || !latest.previousMembers().isEmpty()
                      || !Set.copyOf(latest.members()).equals(Set.copyOf(applied.members())));
            });
  }

  /** A Ratis leader that commits its own removal deadlocks with any concurrent request. */
  private void transferLeadership(RaftMember leader) {
    Member successor =
        leader.getConfiguration().members().stream()
            .filter(member -> !member.address().equals(endpoint.getAddress()))
            .max(Comparator.comparing(leader::isResponsive))
            .orElseThrow();
    Futures.awaitResult(
        leader.getClient().transferLeadership(successor, settings.getLeaderTimeout()));
  }

  boolean needsRepair(RaftMember leader) {
    return leader.getConfiguration().members().stream().anyMatch(leader::isStopped);
  }

  /** Gives a new id to each voter whose node responds but no longer runs its member. */
  void repairMembers(RaftMember leader) {

    for (Member member : leader.getConfiguration().members()) {
      if (leader.isStopped(member)) {
        replaceMember(leader, member);
      }
    }
  }

  private synchronized void replaceMember(RaftMember leader, Member member) {
    try {
      Configuration configuration = leader.getConfiguration();
      if (!configuration.members().contains(member)) {
        return;
      }
      if (configuration
          .findMove()
          .filter(move -> move.includesAddress(member.address()))
          .isPresent()) {
        // A new id would hide the move, and the other holder of the vote suffices.
        removeVoter(leader, member);
      } else {
        addVoter(leader, member.address(), null);
      }
    } catch (DeltaspanException failure) {
      LOG.debug("could not replace {}: {}", member, failure.getMessage());
    }
  }

  private void addVoter(RaftMember leader, String address, @Nullable Member predecessor) {
    Member member = Futures.awaitResult(requestJoin(leader, address, predecessor));
    if (leader.getConfiguration().members().contains(member)) {
      return;
    }
    // A deposed leader's joint entry would let a wiped node count for a log without its commits.
    Futures.awaitResult(leader.confirmLeadership());
    try {
      setMember(leader, address, member);
    } catch (DeltaspanException failure) {
      // The new member rejects a corrupt snapshot file, so the next attempt gets another.
      Futures.awaitResult(leader.getClient().commitBarrier());
      awaitCompletion(leader.getClient().takeSnapshot(), settings.getLeaderTimeout());
      throw failure;
    }
  }

  private CompletableFuture<Member> requestJoin(
      RaftMember leader, String address, @Nullable Member predecessor) {
    VoterMethods.JoinRequest request =
        new VoterMethods.JoinRequest(
            leader.getDirectory().history(),
            leader.getTerm(),
            leader.getConfiguration().findMember(address).orElse(null),
            predecessor,
            knownState.findCatalogId().orElse(null));
    return endpoint.call(address, VoterMethods.JOIN, request, settings.getCallTimeout(0));
  }

  /** Commits a configuration with {@code member}, or with no member, at {@code address}. */
  private void setMember(RaftMember leader, String address, @Nullable Member member) {
    List<Member> current = leader.getConfiguration().members();
    List<Member> members =
        Stream.concat(
                current.stream().filter(other -> !other.address().equals(address)),
                Stream.ofNullable(member))
            .toList();
    commitMembers(leader, current, members);
  }

  private static boolean awaitCompletion(CompletableFuture<?> future, Duration timeout) {
    return future
        .handle((_, _) -> true)
        .completeOnTimeout(false, timeout.toNanos(), TimeUnit.NANOSECONDS)
        .join();
  }

  private void commitMembers(RaftMember leader, List<Member> current, List<Member> members) {
    CompletableFuture<byte[]> change = leader.getClient().setMembers(current, members);
    Duration timeout = settings.getCallTimeout(leader.measureSnapshotBytes());
    long remainingPolls = SLOW_MEMBER_FACTOR * timeout.dividedBy(settings.getPollInterval());
    while (!awaitCompletion(change, settings.getPollInterval())) {
      boolean responding =
          members.stream()
              .allMatch(member -> current.contains(member) || leader.isResponsive(member));
      remainingPolls -= responding ? 1 : SLOW_MEMBER_FACTOR;
      if (remainingPolls <= 0) {
        String message = "the change of voters timed out with " + leader.describeFollowers();
        LOG.warn("stepping down: {}", message);
        // Only the end of its term makes a Ratis leader drop a change that is stuck.
        Futures.awaitResult(
            leader.getClient().transferLeadership(null, settings.getLeaderTimeout()));
        throw new DeltaspanException(ErrorCode.UNAVAILABLE, message);
      }
      // After a repeated append, Ratis learns a new member's progress only from a further entry.
      var _ = leader.getClient().commitBarrier();
    }
    Futures.awaitResult(change);
    LOG.info("committed the voters {}", Configuration.of(members).listAddresses());
  }
}
