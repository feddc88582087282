package io.deltaspan.consensus;

import io.deltaspan.consensus.EndpointRpc.ProbeReply;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.ProtoUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts an election without waiting for the election timeout when the leader's process has ended,
 * which its refused connections show. A quorum must agree, so one follower with a bad link cannot
 * depose a leader. Only the follower with the longest log stands, so the vote is not split. To Raft
 * this is just an early timeout; if it fails, the usual one follows.
 */
final class EarlyElection {
  private static final Logger LOG = LoggerFactory.getLogger(EarlyElection.class);

  /** One refusal may come from a stale connection. */
  private static final int REFUSAL_COUNT = 2;

  /** The other followers notice the refusals up to one poll interval later. */
  private static final int SURVEYS_PER_POLL = 6;

  private final RaftMember member;
  private final RaftServer.Division division;
  private final EndpointRpc rpc;
  private final LogSettings settings;
  private final SingleTaskRunner runner =
      new SingleTaskRunner(Thread.ofPlatform().name("voter-election").daemon().factory());

  EarlyElection(
      RaftMember member, RaftServer.Division division, EndpointRpc rpc, LogSettings settings) {
    this.member = member;
    this.division = division;
    this.rpc = rpc;
    this.settings = settings;
  }

  /** Called once per poll interval; does not block. */
  void checkLeader() {
    RaftPeerId currentId = division.getInfo().getLeaderId();
    RaftPeerId leaderId = currentId != null ? currentId : rpc.findAwaitedLeader();
    // A new member learns the leader's id before its address.
    if (leaderId != null && rpc.hasAddress(leaderId) && division.getInfo().isFollower()) {
      runner.startIfIdle(
          () -> {
            try {
              standIfRefused(leaderId);
            } catch (IOException | RuntimeException failure) {
              LOG.debug("no early election: {}", failure.toString());
            }
          });
    }
  }

  private void standIfRefused(RaftPeerId leaderId) throws IOException {
    long term = member.getTerm();
    boolean isRefused = IntStream.range(0, REFUSAL_COUNT).allMatch(_ -> isRefusedBy(leaderId));
    rpc.setAbandonedTerm(isRefused ? term : -1);
    for (int count = 0;
        isRefused && count < SURVEYS_PER_POLL && member.getTerm() == term;
        count++) {
      if (isBestCandidate(leaderId, term)) {
        LOG.info("the leader of term {} refuses connections; starting an election", term);
        rpc.startElection(createRequest(leaderId));
        return;
      }
      LockSupport.parkNanos(settings.getPollInterval().toNanos() / SURVEYS_PER_POLL);
    }
  }

  /** A timeout is no refusal. */
  private boolean isRefusedBy(RaftPeerId leaderId) {
    long startNanos = System.nanoTime();
    return rpc.probeMember(leaderId.toString()).handle((_, failure) -> failure != null).join()
        && System.nanoTime() - startNanos < getResponseTimeoutNanos();
  }

  private boolean isBestCandidate(RaftPeerId leaderId, long term) {
    Configuration configuration = member.getConfiguration();
    Map<Member, CompletableFuture<ProbeReply>> probes = new HashMap<>();
    configuration
        .streamAllMembers()
        .filter(other -> !other.id().equals(leaderId.toString()))
        .forEach(other -> probes.computeIfAbsent(other, _ -> rpc.probeMember(other.id())));
    CompletableFuture.allOf(probes.values().toArray(CompletableFuture<?>[]::new))
        .exceptionally(_ -> null)
        .completeOnTimeout(null, getResponseTimeoutNanos(), TimeUnit.NANOSECONDS)
        .join();
    Map<Member, ProbeReply> replies = new HashMap<>();
    probes.forEach(
        (other, probe) -> {
          if (probe.state() == Future.State.SUCCESS && probe.resultNow().term() == term) {
            replies.put(other, probe.resultNow());
          }
        });
    List<Member> agreeing =
        replies.entrySet().stream()
            .filter(entry -> entry.getValue().abandoned())
            .map(Map.Entry::getKey)
            .toList();
    if (!configuration.hasQuorum(agreeing)) {
      return false;
    }
    // If the early election fails, the usual one need not wait for this leader.
    rpc.cancelGracePeriod();
    return replies.entrySet().stream()
        .max(
            Comparator.comparingLong(
                    (Map.Entry<Member, ProbeReply> entry) -> entry.getValue().nextIndex())
                .thenComparing(entry -> entry.getKey().id()))
        .filter(best -> best.getKey().equals(member.getDirectory().member()))
        .isPresent();
  }

  private long getResponseTimeoutNanos() {
    return settings.getPollInterval().toNanos() * settings.timeoutScale().getAsInt();
  }

  /** Returns the request with which the leader would have passed leadership to this member. */
  private StartLeaderElectionRequestProto createRequest(RaftPeerId leaderId) {
    return StartLeaderElectionRequestProto.newBuilder()
        .setServerRequest(
            RaftRpcRequestProto.newBuilder()
                .setRequestorId(leaderId.toByteString())
                .setReplyId(division.getId().toByteString())
                .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(RatisTypes.GROUP_ID)))
        .setLeaderLastEntry(division.getRaftLog().getLastEntryTermIndex().toProto())
        .build();
  }
}
