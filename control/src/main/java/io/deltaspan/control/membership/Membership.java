package io.deltaspan.control.membership;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.consensus.CatalogVersion;
import io.deltaspan.control.catalog.NodeEntry;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.NodeFault;
import io.deltaspan.control.model.NodeRecord;
import io.deltaspan.control.protocol.HealthProtocol;
import io.deltaspan.control.protocol.NodeProtocol;
import io.deltaspan.control.protocol.NodeProtocol.Directory;
import io.deltaspan.control.protocol.NodeProtocol.Heartbeat;
import io.deltaspan.control.protocol.Signal;
import io.deltaspan.control.term.AttemptFences;
import io.deltaspan.control.term.LeaderContext;
import io.deltaspan.storage.BlobSpace;
import io.deltaspan.transport.rpc.RpcMethod;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Probes every registered node. A probe tells the node who leads and which attempts may run; its
 * answer is the node's heartbeat.
 */
public final class Membership {
  /** The probing state of one registered process. */
  private static final class Peer {
    final FailureDetector detector;

    NodeEntry entry;
    Heartbeat heartbeat =
        new Heartbeat(
            "",
            BlobSpace.Report.EMPTY,
            0,
            new HealthProtocol.Suspicions(false, List.of(), 0, 0, 0),
            Map.of(),
            Map.of(),
            0);
    boolean probing;
    long sentProbeNanos;
    long answeredProbeNanos;
    long nextProbeNanos;
    long liveSinceNanos;

    /** When the first probe since its latest answer was sent. */
    long unansweredSinceNanos = Long.MAX_VALUE;

    int lateProbeCount;

    /** Until when it counts as having a stuck worker. */
    long stuckUntilNanos;

    /** Until when its return waits for a check of its link, which may be why it was down. */
    long probationEndNanos;

    /** The count that its probes announce, and the collection period in which that was read. */
    long tombstoneCount;

    long collectionPeriod = -1;

    Peer(NodeEntry entry, FailureDetector detector) {
      this.entry = entry;
      this.detector = detector;
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(Membership.class);
  private static final Duration TICK = Duration.ofMillis(50);

  /** The most that one tick advances the clock, so that the leader's own pause is not silence. */
  private static final long MAX_TICK_NANOS = 5 * TICK.toNanos();

  /** In a large cluster the probe interval grows, to at most 1,000 probes per second in total. */
  private static final long PROBE_SPACING_NANOS = 1_000_000;

  /**
   * A tick visits every node, so in a large cluster each node adds this much to the time between
   * ticks.
   */
  private static final long TICK_SPACING_NANOS = 100_000;

  /** A node that hears of a new tombstone lists them, so at most 50 nodes per second hear. */
  private static final long COLLECTION_SPACING_NANOS = 20_000_000;

  /** A probe that takes longer, times the timeout scale, makes its node a suspect. */
  private static final Duration LATE_PROBE = Duration.ofMillis(150);

  /** After this long, times the timeout scale, other voters are asked about a silent node. */
  private static final Duration SILENT_PROBE = Duration.ofMillis(400);

  /** If more nodes return at once, they were not down for links of their own. */
  private static final int MAX_PROBATION_COUNT = 4;

  private final LeaderContext context;
  private final AttemptFences fences;
  private final ForkMonitor forks;
  private final TimeoutScale timeoutScale = new TimeoutScale();
  private final SlowNodes slowNodes = new SlowNodes();
  private final HealthCheckQueue suspects = new HealthCheckQueue();
  private final Exclusions exclusions;
  private final Signal probeRequests = new Signal();
  private final Signal probeAnswers = new Signal();
  private final Map<Integer, Peer> peers = new TreeMap<>();
  private volatile Map<Integer, Member> members = Map.of();
  private volatile boolean decided;
  private volatile List<NodeRecord> nodeRecords = List.of();
  private long nodeListSequence;

  /** The nodes that have answered in this term. */
  private final Set<Integer> answeredIds = new HashSet<>();

  /** When the latest of those answered for the first time. */
  private long firstAnswerNanos;

  private long clockNanos;
  private long tickedAtNanos;

  public Membership(LeaderContext context, AttemptFences fences, ForkMonitor forks) {
    this.context = context;
    tickedAtNanos = context.getNanos();
    this.fences = fences;
    this.forks = forks;
    exclusions = new Exclusions(() -> context.timings().exclusionDuration());
  }

  /** {@code inheritedFaults} are those that the previous leader announced. */
  public void start(List<NodeFault> inheritedFaults) {
    for (NodeFault fault : inheritedFaults) {
      findMachine(fault)
          .ifPresent(machine -> exclusions.inheritFault(machine, fault, context.getNanos()));
    }
    context.tasks().startLoop("membership", probeRequests, TICK, this::probeNodes);
  }

  /** Returns the nodes that were not replaced, by ascending id. */
  public Map<Integer, Member> getMembers() {
    return members;
  }

  /**
   * Like {@link #getMembers}, but a node is live only if it has responded within the last {@code
   * maxAge}, whatever the timeout scale. Probes the others, and waits up to {@code timeout} for
   * them. Fails with {@code UNAVAILABLE} while most nodes have neither answered nor timed out.
   */
  public Map<Integer, Member> confirmMembers(Duration maxAge, Duration timeout) {
    long sinceNanos;
    synchronized (this) {
      // The next tick would be too late for a status that follows a commit, such as a drain.
      updatePeers();
      publishMembers();
      sinceNanos = clockNanos - maxAge.toNanos();
      listUnconfirmed(sinceNanos).forEach(peer -> peer.nextProbeNanos = 0);
    }
    if (!listUnconfirmed(sinceNanos).isEmpty()) {
      probeRequests.notifyChange();
      probeAnswers.waitUntil(() -> listUnconfirmed(sinceNanos).isEmpty(), timeout);
    }
    checkMostlyDecided();
    Map<Integer, Member> confirmed = new LinkedHashMap<>(members);
    for (Peer peer : listUnconfirmed(sinceNanos)) {
      confirmed.computeIfPresent(peer.entry.id(), (_, member) -> member.markDown());
    }
    return confirmed;
  }

  private synchronized void checkMostlyDecided() {
    long undecidedCount =
        listUndrained().stream()
            .map(member -> peers.get(member.getId()))
            .filter(peer -> peer != null && !peer.detector.isDecided())
            .count();
    if (2 * undecidedCount > listUndrained().size()) {
      throw new DeltaspanException(
          ErrorCode.UNAVAILABLE, "the leader has yet to hear from " + undecidedCount + " nodes");
    }
    publishMembers();
  }

  /** Returns the time of the clock that dates probes. */
  public synchronized long readProbeClock() {
    advanceClock();
    return clockNanos;
  }

  /** Probes all nodes now, and returns {@link #readProbeClock}. */
  public synchronized long requestProbes() {
    peers.values().forEach(peer -> peer.nextProbeNanos = 0);
    probeRequests.notifyChange();
    return readProbeClock();
  }

  /**
   * Like {@link #getMembers}, but a node in {@code sinceNanosById} is live only if it has answered
   * a probe that was sent at that time or later. Probes the others, and waits up to {@code timeout}
   * for them.
   */
  public Map<Integer, Member> awaitProbes(Int2LongMap sinceNanosById, Duration timeout) {
    boolean needsProbe = false;
    synchronized (this) {
      for (Peer peer : listUnanswered(sinceNanosById)) {
        if (peer.sentProbeNanos < sinceNanosById.get(peer.entry.id()) || !peer.probing) {
          peer.nextProbeNanos = 0;
          needsProbe = true;
        }
      }
    }
    if (needsProbe) {
      // A commit waits for these, and the ticks of a large cluster are far apart.
      sendDueProbes();
    }
    IntArrayList pendingIds = new IntArrayList(sinceNanosById.keySet());
    probeAnswers.waitUntil(() -> dropAnswered(pendingIds, sinceNanosById), timeout);
    synchronized (this) {
      // An answer may have reported a lost copy since the latest tick.
      publishMembers();
      Map<Integer, Member> confirmed = new LinkedHashMap<>(members);
      for (Peer peer : listUnanswered(sinceNanosById)) {
        confirmed.computeIfPresent(peer.entry.id(), (_, member) -> member.markDown());
      }
      return confirmed;
    }
  }

  /** Returns whether none remains. It stops at a pending node, so that one answer costs little. */
  private synchronized boolean dropAnswered(IntArrayList nodeIds, Int2LongMap sinceNanosById) {
    while (!nodeIds.isEmpty() && !isUnanswered(peers.get(nodeIds.topInt()), sinceNanosById)) {
      var _ = nodeIds.popInt();
    }
    return nodeIds.isEmpty();
  }

  private synchronized List<Peer> listUnanswered(Int2LongMap sinceNanosById) {
    return peers.values().stream().filter(peer -> isUnanswered(peer, sinceNanosById)).toList();
  }

  private static boolean isUnanswered(@Nullable Peer peer, Int2LongMap sinceNanosById) {
    return peer != null
        && peer.detector.isLive()
        && sinceNanosById.containsKey(peer.entry.id())
        && peer.answeredProbeNanos < sinceNanosById.get(peer.entry.id());
  }

  private synchronized List<Peer> listUnconfirmed(long sinceNanos) {
    return peers.values().stream()
        .filter(peer -> peer.detector.isLive() && peer.answeredProbeNanos < sinceNanos)
        .filter(peer -> !peer.detector.hasRespondedSince(sinceNanos))
        .toList();
  }

  /** Returns the latest time that the wall clock of the leader or of a live node has shown. */
  public synchronized long getLatestWallMillis() {
    return peers.values().stream()
        .filter(peer -> peer.detector.isLive())
        .mapToLong(peer -> peer.heartbeat.wallMillis())
        .reduce(context.getWallMillis(), Math::max);
  }

  /** Returns the members without the drained ones, which stay listed after they were stopped. */
  public List<Member> listUndrained() {
    return members.values().stream()
        .filter(member -> member.entry().lifecycle() != NodeEntry.Lifecycle.DRAINED)
        .toList();
  }

  /** Returns the {@code candidates} of a stage with the speeds by which it divides its work. */
  public List<Member> reserveLeaderTime(List<Member> candidates) {
    return SlowNodes.limitLeaderSpeed(candidates, context.endpoint().getAddress());
  }

  public Optional<Member> findMember(String address) {
    return members.values().stream()
        .filter(member -> member.getAddress().equals(address))
        .findAny();
  }

  public HealthCheckQueue getSuspects() {
    return suspects;
  }

  public Exclusions getExclusions() {
    return exclusions;
  }

  /** Excludes the machine of the faulty node. */
  public void recordFault(NodeFault fault) {
    findMachine(fault)
        .ifPresent(machine -> exclusions.recordFault(machine, fault, context.getNanos()));
    probeRequests.notifyChange();
  }

  private Optional<String> findMachine(NodeFault fault) {
    return context.catalog().listNodes().stream()
        .filter(entry -> entry.getAddress().equals(fault.address()))
        .map(NodeEntry::getMachine)
        .findAny();
  }

  /** Returns the live nodes that have no late probe. */
  public synchronized List<Member> listResponsive() {
    return members.values().stream()
        .filter(member -> member.live() && !isSilentFor(member, LATE_PROBE))
        .toList();
  }

  /**
   * Returns the nodes that have stopped answering, whether or not they count as down yet. While a
   * live one is among them, so are those that have only just stopped.
   */
  public synchronized List<Member> listSilent() {
    boolean hasNewSilence =
        members.values().stream()
            .anyMatch(member -> member.live() && isSilentFor(member, SILENT_PROBE));
    return members.values().stream()
        .filter(member -> isSilentFor(member, hasNewSilence ? LATE_PROBE : SILENT_PROBE))
        .toList();
  }

  /** Returns how many of the node's latest answers in a row were late. A pause causes one. */
  public synchronized int countLateProbes(Member member) {
    Peer peer = peers.get(member.getId());
    return peer == null ? 0 : peer.lateProbeCount;
  }

  /** Returns whether the node is live, or would be without its probation. */
  public synchronized boolean isAnswering(Member member) {
    Peer peer = peers.get(member.getId());
    return peer != null && peer.detector.isLive();
  }

  private boolean isSilentFor(Member member, Duration duration) {
    Peer peer = peers.get(member.getId());
    return peer != null
        && peer.unansweredSinceNanos
            < clockNanos - duration.toNanos() * context.endpoint().getTimeoutScale();
  }

  public List<NodeRecord> getNodeRecords() {
    return nodeRecords;
  }

  /** Returns whether every node has answered, refused or timed out in this term. */
  public boolean isDecided() {
    return decided;
  }

  /** Returns whether {@code member} is down only because its first probe was still pending. */
  public synchronized boolean isUndecided(Member member) {
    Peer peer = peers.get(member.getId());
    return !member.wasLive()
        && peer != null
        && (!peer.detector.isDecided() || peer.detector.isLive());
  }

  /**
   * Returns whether the node has not answered in this term, while others are still doing so for the
   * first time, as after a restart of all machines.
   */
  public synchronized boolean mayBeStarting(Member member) {
    return !answeredIds.contains(member.getId())
        && clockNanos - firstAnswerNanos <= context.timings().replacementDelay().toNanos();
  }

  public synchronized Optional<JobRecord.Progress> findProgress(int nodeId, long artifactId) {
    return Optional.ofNullable(peers.get(nodeId))
        .map(peer -> peer.heartbeat.progress().get(artifactId));
  }

  /** Returns the machines that have a stuck worker in any step, aborted or not, or just had one. */
  public synchronized Set<String> listStuckMachines() {
    return peers.values().stream()
        .filter(peer -> peer.stuckUntilNanos > clockNanos)
        .map(peer -> peer.entry.getMachine())
        .collect(Collectors.toSet());
  }

  /** Returns for how long a worker of the node has been blocked in the stage. */
  public synchronized long getBlockedMillis(int nodeId, long artifactId) {
    return Optional.ofNullable(peers.get(nodeId))
        .map(peer -> peer.heartbeat.blockedMillis())
        .map(blockedMillis -> blockedMillis.get(artifactId))
        .orElse(0L);
  }

  /**
   * Probes the node at {@code address}, and the others on its machine, without waiting for the
   * interval.
   */
  public synchronized void requestProbe(String address) {
    Optional<String> machine =
        peers.values().stream()
            .filter(peer -> peer.entry.getAddress().equals(address))
            .map(peer -> peer.entry.getMachine())
            .findAny();
    machine.ifPresent(
        name ->
            peers.values().stream()
                .filter(peer -> peer.entry.getMachine().equals(name))
                .forEach(peer -> peer.nextProbeNanos = 0));
    probeRequests.notifyChange();
  }

  private void probeNodes() {
    sendDueProbes();
    LockSupport.parkNanos(members.size() * TICK_SPACING_NANOS);
  }

  private void sendDueProbes() {
    List<String> voterAddresses = context.log().getVoterAddresses();
    long tombstoneCount = context.catalog().countTombstones();
    boolean isBuilding =
        context.catalog().listUnfinishedJobs().stream().anyMatch(TimeoutScale::runsLargeBuild);
    CatalogVersion version = context.log().getLeaderVersion();
    String requestRefusal = forks.findRequestRefusal();
    List<Runnable> sends = new ArrayList<>();
    synchronized (this) {
      advanceClock();
      updatePeers();
      checkMachines();
      if (decided) {
        slowNodes.updateSpeeds(this::listProcessorShares, clockNanos);
      }
      publishMembers();
      updateTimeoutScale(isBuilding);
      Directory directory =
          new Directory(
              new NodeProtocol.Epoch(context.term(), nodeListSequence),
              voterAddresses,
              context.endpoint().getTimeoutScale(),
              exclusions.listFaults(context.getNanos()),
              forks.seesOtherCluster(),
              requestRefusal);
      NodeProtocol.LeaderTimes times = context.clock().readTimes();
      for (Peer peer : peers.values()) {
        if (isProbeDue(peer)) {
          updateTombstoneCount(peer, tombstoneCount);
          sends.add(prepareProbe(peer, directory, times, version));
        }
      }
    }
    sends.forEach(Runnable::run);
  }

  /**
   * A pending probe is repeated: it may be queued, its connection may have been replaced since, or
   * this process may have lost it for lack of memory.
   */
  private boolean isProbeDue(Peer peer) {
    return peer.probing
        ? clockNanos - peer.sentProbeNanos > context.timings().probeTimeout().toNanos() / 4
        : clockNanos >= peer.nextProbeNanos;
  }

  /**
   * Each node gets a new count once per period, and the nodes' periods begin at different times.
   */
  private void updateTombstoneCount(Peer peer, long latestCount) {
    long period = (clockNanos / COLLECTION_SPACING_NANOS + peer.entry.id()) / peers.size();
    if (period != peer.collectionPeriod) {
      peer.collectionPeriod = period;
      peer.tombstoneCount = latestCount;
    }
  }

  private void advanceClock() {
    long nowNanos = context.getNanos();
    clockNanos += Math.min(nowNanos - tickedAtNanos, MAX_TICK_NANOS);
    tickedAtNanos = nowNanos;
  }

  private void updatePeers() {
    Duration timeout = context.timings().probeTimeout();
    Map<Integer, Peer> previous = new HashMap<>(peers);
    peers.clear();
    for (NodeEntry entry : context.catalog().listNodes()) {
      Peer peer = previous.get(entry.id());
      if (peer == null || !peer.entry.registration().equals(entry.registration())) {
        peer = new Peer(entry, new FailureDetector(clockNanos));
      }
      peer.entry = entry;
      if (context.endpoint().getPeerHealth().pollResponse(entry.getAddress())) {
        peer.detector.recordResponse(clockNanos);
      }
      peer.detector.checkSilence(timeout, clockNanos);
      peers.put(entry.id(), peer);
    }
  }

  private void checkMachines() {
    long deadlineNanos = clockNanos - context.baseTimings().probeTimeout().toNanos();
    Set<String> silentMachines =
        MachineFailureDetector.findSilentMachines(
            peers.values().stream()
                .filter(peer -> peer.detector.isLive())
                .map(
                    peer ->
                        new MachineFailureDetector.Probes(
                            peer.entry.getMachine(),
                            peer.answeredProbeNanos,
                            peer.unansweredSinceNanos))
                .toList(),
            deadlineNanos);
    peers.values().stream()
        .filter(peer -> silentMachines.contains(peer.entry.getMachine()))
        .filter(peer -> !peer.detector.hasRespondedSince(deadlineNanos))
        .forEach(peer -> peer.detector.recordMachineFailure(clockNanos));
  }

  private Map<Integer, Double> listProcessorShares() {
    return peers.values().stream()
        .filter(peer -> peer.detector.isLive())
        .collect(
            Collectors.toMap(
                peer -> peer.entry.id(),
                peer ->
                    SlowNodes.computeShare(
                        peer.entry.registration(), peer.heartbeat.suspicions())));
  }

  private void publishMembers() {
    Map<String, Exclusions.Exclusion> exclusionsByMachine = exclusions.getCurrent();
    boolean faultsChanged = false;
    Map<Integer, Member> latest = new LinkedHashMap<>();
    boolean changed = !members.keySet().equals(peers.keySet());
    for (Peer peer : peers.values()) {
      Member previous = members.get(peer.entry.id());
      if (peer.probationEndNanos > clockNanos
          && !suspects.isLinkCheckPending(peer.entry.getAddress())) {
        peer.probationEndNanos = 0;
      }
      boolean live = peer.detector.isLive() && clockNanos >= peer.probationEndNanos;
      if (live != (previous != null && previous.live())) {
        LOG.info(
            "node {} at {} is {}", peer.entry.id(), peer.entry.getAddress(), live ? "up" : "down");
      }
      Member member =
          new Member(
              peer.entry,
              live,
              peer.detector.getDownNanos(clockNanos)
                  > context.timings().replacementDelay().toNanos(),
              exclusionsByMachine.get(peer.entry.getMachine()),
              peer.liveSinceNanos,
              peer.heartbeat.disk(),
              peer.heartbeat.lossCount(),
              slowNodes.getSpeedPercent(peer.entry.id()));
      changed |=
          previous == null
              || previous.live() != live
              || !previous.entry().equals(peer.entry)
              || previous.speedPercent() != member.speedPercent();
      faultsChanged |= previous != null && previous.isFaulty() != member.isFaulty();
      latest.put(member.getId(), member);
    }
    members = Collections.unmodifiableMap(latest);
    if (changed) {
      nodeRecords = latest.values().stream().map(Member::toRecord).toList();
      nodeListSequence++;
    }
    if (!decided && peers.values().stream().allMatch(peer -> peer.detector.isDecided())) {
      decided = true;
      changed = true;
    }
    if (changed || faultsChanged) {
      context.changes().notifyChange();
    }
  }

  private void updateTimeoutScale(boolean isBuilding) {
    Map<String, Long> delaysByMachine = new HashMap<>();
    for (Peer peer : peers.values()) {
      if (peer.detector.isLive()) {
        delaysByMachine.merge(
            peer.entry.getMachine(),
            peer.heartbeat.suspicions().schedulingDelayMillis(),
            Math::max);
      }
    }
    Duration stageAge = fences.getLongestCollectiveAge(context.getNanos());
    int targetScale =
        Collections.max(
            List.of(
                TimeoutScale.computeScale(members.values(), isBuilding),
                TimeoutScale.computeDelayScale(delaysByMachine.values()),
                TimeoutScale.computeStageAgeScale(stageAge)));
    boolean startsBuild = isBuilding && targetScale > timeoutScale.getScale();
    if (timeoutScale.approachTarget(targetScale, clockNanos) || startsBuild) {
      // A probe interval of a higher scale could exceed the new timeout, and a build needs its
      // scale at once.
      peers.values().forEach(peer -> peer.nextProbeNanos = 0);
    }
    context.endpoint().setTimeoutScale(timeoutScale.getScale());
  }

  private Runnable prepareProbe(
      Peer peer, Directory directory, NodeProtocol.LeaderTimes times, CatalogVersion version) {
    NodeProtocol.Probe probe =
        new NodeProtocol.Probe(
            context.catalog().getSettings().clusterId(),
            context.endpoint().getAddress(),
            peer.entry.registration().incarnation(),
            fences.getFence(),
            peer.tombstoneCount,
            directory,
            times,
            version.history().computeGenerationId(),
            peer.detector.isLive() ? null : version.history(),
            version.committed());
    peer.unansweredSinceNanos = Math.min(peer.unansweredSinceNanos, clockNanos);
    RpcMethod<NodeProtocol.Probe, Heartbeat> method =
        peer.probing ? NodeProtocol.URGENT_PROBE : NodeProtocol.PROBE;
    peer.probing = true;
    peer.sentProbeNanos = clockNanos;
    peer.nextProbeNanos =
        clockNanos
            + Math.max(
                context.timings().probeInterval().toNanos(),
                peers.size() * PROBE_SPACING_NANOS * context.endpoint().getTimeoutScale());
    long sentAtNanos = clockNanos;
    String address = peer.entry.getAddress();
    return () -> {
      var _ =
          context
              .endpoint()
              .call(address, method, probe, context.timings().probeTimeout())
              .whenComplete((heartbeat, _) -> recordOutcome(peer, probe, sentAtNanos, heartbeat));
    };
  }

  private synchronized void recordOutcome(
      Peer peer, NodeProtocol.Probe probe, long sentAtNanos, @Nullable Heartbeat heartbeat) {
    advanceClock();
    boolean isLatest = sentAtNanos == peer.sentProbeNanos;
    peer.probing &= !isLatest;
    boolean wasLive = peer.detector.isLive();
    boolean repeats = false;
    if (heartbeat != null && heartbeat.incarnation().equals(probe.incarnation())) {
      if (sentAtNanos >= peer.answeredProbeNanos) {
        peer.heartbeat = heartbeat;
        recordStuckWorker(peer);
        peer.answeredProbeNanos = sentAtNanos;
      }
      peer.detector.recordAnswer(clockNanos);
      if (answeredIds.add(peer.entry.id())) {
        firstAnswerNanos = clockNanos;
      }
      probeAnswers.notifyChange();
      recordSuspicions(peer, heartbeat.suspicions());
      peer.unansweredSinceNanos = peer.probing ? peer.sentProbeNanos : Long.MAX_VALUE;
      if (!wasLive) {
        if (peer.liveSinceNanos != 0
            && peers.values().stream().filter(other -> other.probationEndNanos > clockNanos).count()
                < MAX_PROBATION_COUNT) {
          suspects.requestLinkCheck(peer.entry.getAddress(), context.getNanos());
          peer.probationEndNanos = clockNanos + context.baseTimings().replacementDelay().toNanos();
        }
        peer.liveSinceNanos = context.getNanos();
      }

    } else if (isLatest) {
      repeats = peer.detector.recordRefusal(clockNanos);
    }
    if (repeats) {
      peer.nextProbeNanos = 0;
    }
    if (peer.nextProbeNanos == 0 || wasLive != peer.detector.isLive()) {
      probeRequests.notifyChange();
      probeAnswers.notifyChange();
    }
  }

  /** A worker that its step's abort has released would get stuck again, so the report lasts. */
  private void recordStuckWorker(Peer peer) {
    Duration timeout = context.timings().getStuckTimeout();
    Map<Long, Long> blockedMillis = peer.heartbeat.blockedMillis();
    if (blockedMillis != null
        && blockedMillis.values().stream().anyMatch(millis -> millis >= timeout.toMillis())) {
      peer.stuckUntilNanos = clockNanos + timeout.toNanos();
    }
  }

  private void recordSuspicions(Peer peer, HealthProtocol.Suspicions suspicions) {
    String address = peer.entry.getAddress();
    long nowNanos = context.getNanos();
    if (suspicions.diskDelayed()) {
      suspects.recordSuspect(HealthCheckQueue.Part.DISK, address, address, nowNanos);
    }
    suspicions.suspectAddresses().forEach(late -> suspects.recordLatePeer(address, late, nowNanos));
    boolean isLate =
        peer.unansweredSinceNanos
            < clockNanos - LATE_PROBE.toNanos() * context.endpoint().getTimeoutScale();
    peer.lateProbeCount = isLate ? peer.lateProbeCount + 1 : 0;
    if (isLate) {
      for (String end : List.of(address, context.endpoint().getAddress())) {
        suspects.recordSuspect(HealthCheckQueue.Part.LINK, end, end, nowNanos);
      }
    }
  }
}
