package io.deltaspan.transport.exchange;

import io.deltaspan.transport.ScalingRules;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sends one node's frames and credits to other nodes, directly or over a two-level grid.
 *
 * <p>The members form the rows of a square. A relayed message goes along its source's row and then
 * along its destination's column, so a dense superstep needs about {@code 2 * sqrt(members)}
 * connections and as many writes. Relaying doubles the bytes, so a pair of nodes changes to a
 * direct connection once its traffic repays the handshake: bulk transfers, and cell neighbors that
 * exchange frames again and again. Small frames of a dense superstep always take the grid. In a
 * large group only a limited number of peers get a direct connection, the earliest to qualify.
 *
 * <p>Small frames wait so that they travel in bundles: at the source for its last worker, and at
 * the relay for the barrier's release. No sender waits for their credit, so this cannot deadlock.
 * Two frames may take different routes; the receiver restores their order.
 */
final class FrameRouter {
  private final GroupTopology topology;
  private final ExchangeTuning tuning;
  private final ExchangeGroup.Link link;
  private final FrameBundles ownFrames = new FrameBundles();
  private final FrameBundles relayedFrames = new FrameBundles();
  private final AtomicLong finishedWorkerCount = new AtomicLong();

  /** For each member, the sum of the weights of the messages sent to it. */
  private final AtomicLongArray trafficWeights;

  /** For each member that has reached its threshold, whether it got a direct connection. */
  private final AtomicReferenceArray<@Nullable Boolean> admissions;

  private final Set<Integer> avoidedRelays = ConcurrentHashMap.newKeySet();
  private int remainingDirectPeerCount;

  private final AtomicLong earliestRelayedSuperstep = new AtomicLong(Long.MAX_VALUE);
  private volatile long releasedSuperstep = -1;

  FrameRouter(GroupTopology topology, ExchangeTuning tuning, ExchangeGroup.Link link) {
    this.topology = topology;
    this.tuning = tuning;
    this.link = link;
    int memberCount = topology.getMemberCount();
    IntStream.range(0, memberCount).filter(topology::isSlow).forEach(avoidedRelays::add);
    trafficWeights = new AtomicLongArray(memberCount);
    admissions = new AtomicReferenceArray<>(memberCount);
    remainingDirectPeerCount =
        ScalingRules.allowsFullMesh(memberCount) ? memberCount : (int) Math.sqrt(memberCount);
  }

  /**
   * Sends a local worker's message.
   *
   * @param weight the benefit of a direct connection for this message, in bytes; 0 selects the grid
   */
  void sendMessage(GroupMessage message, long weight) {
    int nextHop = selectNextHop(topology.findMember(message.destination()), weight);
    if (tuning.isSmallFrame(message)) {
      ownFrames.addFrame(nextHop, message);
    } else {
      link.sendMessage(nextHop, message);
    }
  }

  private int selectNextHop(int member, long weight) {
    if (tuning.directWeight() == 0) {
      return member;
    }
    // Uniform traffic must not start all handshakes at once, so the threshold varies by pair.
    int distance = Math.floorMod(member - topology.getLocalMember(), topology.getMemberCount());
    long threshold =
        tuning.directWeight() + (long) tuning.directWeight() * distance / topology.getMemberCount();
    boolean exceedsThreshold = weight > 0 && trafficWeights.addAndGet(member, weight) >= threshold;
    return exceedsThreshold && isDirectPeer(member) ? member : selectRelay(member);
  }

  private int selectRelay(int member) {
    int relay = topology.findRelay(member);
    if (!avoidedRelays.contains(relay)) {
      return relay;
    }
    int opposite = topology.findOppositeRelay(member);
    return opposite < 0 || avoidedRelays.contains(opposite) ? relay : opposite;
  }

  /**
   * Sends later messages along the column first if the row leads to the slow {@code member}. A
   * relay moves as many bytes for others as for itself, and all workers would wait for it.
   */
  void avoidRelay(int member) {
    avoidedRelays.add(member);
  }

  private boolean isDirectPeer(int member) {
    Boolean isAdmitted = admissions.get(member);
    return isAdmitted != null ? isAdmitted : admitDirectPeer(member);
  }

  /** Decides once per member. */
  private synchronized boolean admitDirectPeer(int member) {
    Boolean isAdmitted = admissions.get(member);
    if (isAdmitted == null) {
      isAdmitted = --remainingDirectPeerCount >= 0;
      admissions.set(member, isAdmitted);
    }
    return isAdmitted;
  }

  /** Precedes each worker's arrival at the barrier. */
  void finishSending() {
    if (finishedWorkerCount.incrementAndGet() % topology.getLocalThreadCount() == 0) {
      ownFrames.sendBundles(topology.getLocalMember(), link);
    }
  }

  /**
   * Passes on a message of another member's worker. {@link #finishRelaying} follows each bundle.
   */
  void relayMessage(GroupMessage message) {
    int member = topology.findMember(message.destination());
    if (tuning.isSmallFrame(message)) {
      relayedFrames.addFrame(member, message);
      earliestRelayedSuperstep.accumulateAndGet(message.superstep(), Math::min);
    } else {
      link.sendMessage(member, message);
    }
  }

  /** Sends the waiting frames if the release that one of them waits for has already passed. */
  void finishRelaying() {
    // A release that is not visible here repeats this check after the frames were added.
    if (earliestRelayedSuperstep.get() <= releasedSuperstep) {
      earliestRelayedSuperstep.set(Long.MAX_VALUE);
      relayedFrames.sendBundles(topology.getLocalMember(), link);
    }
  }

  /** Must be called before the local workers see the release, so that calls are in order. */
  void handleRelease(long superstep) {
    releasedSuperstep = superstep;
    finishRelaying();
  }
}
