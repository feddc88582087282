package io.deltaspan.control.scheduler;

import io.deltaspan.control.membership.Member;
import io.deltaspan.control.membership.Membership;
import io.deltaspan.control.protocol.Signal;
import io.deltaspan.control.protocol.TaskProtocol;
import io.deltaspan.control.protocol.TaskProtocol.Poll;
import io.deltaspan.control.protocol.TaskProtocol.Report;
import io.deltaspan.control.term.LeaderContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one long poll open to each node of a task stage. A node is <em>usable</em> while it is live
 * and its answers are on time, so a paused one stops counting long before it is declared down.
 */
final class TaskPoller {
  /** How late an answer may be in a small cluster. */
  static final Duration TOLERANCE = Duration.ofMillis(300);

  /** The tolerance grows by this multiple of the median delay of the answers. */
  private static final int DELAY_FACTOR = 4;

  /** Each node lengthens the polls, so that a stage costs the leader 500 per second at most. */
  private static final Duration POLL_SPACING = Duration.ofMillis(2);

  /** The failed confirmations after which a node does not count even if it answers polls. */
  private static final int MAX_REJECTION_COUNT = 3;

  private static final class Peer {
    final String address;
    TaskProtocol.@Nullable Start start;
    @Nullable Report report;

    @Nullable Poll poll;

    long sentNanos;

    /** By how much its latest answer exceeded the poll's wait. */
    long delayNanos;

    boolean hasFailed;
    int rejectionCount;

    Peer(String address) {
      this.address = address;
    }

    /** Returns for how long its answer has been due, or 0. */
    long measureOverdueNanos(long nowNanos) {
      return poll == null ? 0 : Math.max(0, nowNanos - sentNanos - poll.waitMillis() * 1_000_000);
    }
  }

  private final LeaderContext context;
  private final Membership membership;
  private final long artifactId;
  private final Signal answers;
  private final Map<Integer, Peer> peers = new TreeMap<>();

  /** {@code answers} fires for each answer. */
  TaskPoller(LeaderContext context, Membership membership, long artifactId, Signal answers) {
    this.context = context;
    this.membership = membership;
    this.artifactId = artifactId;
    this.answers = answers;
  }

  /** Polls {@code member} from now on, first with {@code start} if that is given. */
  synchronized void addNode(Member member, TaskProtocol.@Nullable Start start) {
    Peer peer = new Peer(member.entry().getAddress());
    peer.start = start;
    peers.put(member.getId(), peer);
  }

  Duration getWait() {
    Duration spacing =
        POLL_SPACING.multipliedBy(countNodes() * context.endpoint().getTimeoutScale());
    Duration interval = context.timings().probeInterval();
    return spacing.compareTo(interval) > 0 ? spacing : interval;
  }

  void sendPolls() {
    Duration wait = getWait();
    Duration timeout = wait.plus(context.timings().probeTimeout());
    List<Runnable> sends = new ArrayList<>();
    synchronized (this) {
      for (Peer peer : peers.values()) {
        if (peer.poll == null
            && (!peer.hasFailed || context.getNanos() - peer.sentNanos > wait.toNanos())) {
          Poll poll = createPoll(peer, wait);
          peer.poll = poll;
          peer.sentNanos = context.getNanos();
          sends.add(
              () -> {
                var _ =
                    context
                        .endpoint()
                        .call(peer.address, TaskProtocol.POLL, poll, timeout)
                        .whenComplete((report, _) -> recordAnswer(peer, report));
              });
        }
      }
    }
    sends.forEach(Runnable::run);
  }

  private Poll createPoll(Peer peer, Duration wait) {
    boolean isUrgent = peer.hasFailed || (peer.report == null && peer.start == null);
    return new Poll(
        artifactId,
        peer.start,
        peer.report == null ? 0 : peer.report.version(),
        isUrgent ? 0 : wait.toMillis());
  }

  private void recordAnswer(Peer peer, @Nullable Report report) {
    synchronized (this) {
      peer.delayNanos = report == null ? 0 : peer.measureOverdueNanos(context.getNanos());
      peer.poll = null;
      peer.hasFailed = report == null;
      if (report != null) {
        peer.report = report;
        peer.start = null;
      }
    }
    if (report == null) {
      membership.requestProbe(peer.address);
    }
    answers.notifyChange();
  }

  /** Makes a node unusable until its next answer or, if {@code isFinal}, for good. */
  synchronized void rejectNode(int nodeId, boolean isFinal) {
    Peer peer = getPeer(nodeId);
    peer.hasFailed = true;
    peer.rejectionCount += isFinal ? MAX_REJECTION_COUNT : 1;
  }

  /** Returns the latest report of each usable node; one that has not answered yet is starting. */
  synchronized Map<Integer, Report> collectReports() {
    Map<Integer, Member> members = membership.getMembers();
    Duration tolerance =
        TOLERANCE.plusMillis(peers.size() / 2).multipliedBy(context.endpoint().getTimeoutScale());
    long nowNanos = context.getNanos();
    long toleranceNanos = tolerance.toNanos() + DELAY_FACTOR * measureMedianDelay(nowNanos);
    Map<Integer, Report> reports = new TreeMap<>();
    peers.forEach(
        (nodeId, peer) -> {
          Member member = members.get(nodeId);
          boolean isLate = peer.measureOverdueNanos(nowNanos) > toleranceNanos;
          if (member != null
              && member.live()
              && !isLate
              && !peer.hasFailed
              && peer.rejectionCount < MAX_REJECTION_COUNT) {
            reports.put(nodeId, peer.report != null ? peer.report : Report.STARTING);
          }
        });
    return reports;
  }

  /** A delay that most nodes have is the leader's, or that of a busy cluster. */
  private long measureMedianDelay(long nowNanos) {
    return peers.values().stream()
        .mapToLong(peer -> Math.max(peer.delayNanos, peer.measureOverdueNanos(nowNanos)))
        .sorted()
        .skip(Math.max(0, peers.size() - 1) / 2)
        .findFirst()
        .orElse(0);
  }

  synchronized Set<Integer> listNodeIds() {
    return new HashSet<>(peers.keySet());
  }

  /** Returns the nodes that are usable whenever they answer. */
  synchronized Set<Integer> listTrustedIds() {
    Set<Integer> nodeIds = listNodeIds();
    nodeIds.removeIf(nodeId -> getPeer(nodeId).rejectionCount >= MAX_REJECTION_COUNT);
    return nodeIds;
  }

  synchronized String getAddress(int nodeId) {
    return getPeer(nodeId).address;
  }

  private Peer getPeer(int nodeId) {
    return Objects.requireNonNull(peers.get(nodeId));
  }

  private synchronized long countNodes() {
    return peers.size();
  }
}
