package io.deltaspan.control.agent;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.ExpiredDeadline;
import io.deltaspan.common.Futures;
import io.deltaspan.consensus.CatalogVersion;
import io.deltaspan.consensus.KnownClusterState;
import io.deltaspan.consensus.ReplicatedLog;
import io.deltaspan.control.ControlTimings;
import io.deltaspan.control.protocol.ClusterRequest;
import io.deltaspan.control.protocol.LeaderProtocol;
import io.deltaspan.control.protocol.LeaderProtocol.ForkReport;
import io.deltaspan.control.protocol.NodeProtocol;
import io.deltaspan.control.protocol.NodeProtocol.LeaderTimes;
import io.deltaspan.control.protocol.RegistrationRefusal.Kind;
import io.deltaspan.control.protocol.Signal;
import io.deltaspan.control.protocol.TaskGroup;
import io.deltaspan.transport.rpc.RpcEndpoint;
import io.deltaspan.transport.rpc.RpcMethod;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the leader and calls it, retrying across fail-overs. */
public final class LeaderClient {
  private static final Duration DISCOVERY_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);
  private static final Duration FAILED_SEED_DELAY = Duration.ofMillis(500);
  private static final int DISCOVERY_FAN_OUT = 16;

  private final RpcEndpoint endpoint;
  private final NodeIdentity identity;
  private final List<String> joinAddresses;
  private final ControlTimings timings;
  private final TaskGroup tasks;
  private final KnownClusterState knownState;

  private final HistoryGuard history;
  private final Set<String> reportingAddresses = ConcurrentHashMap.newKeySet();
  private final SeedCalls seedCalls = new SeedCalls();
  private final Signal leaderChanges = new Signal();
  private volatile Runnable detachListener = () -> {};
  private volatile @Nullable String leaderAddress;
  private volatile List<String> hintedVoterAddresses = List.of();

  /** Why a voter said that it cannot recover, since the latest message from a leader. */
  private volatile String refusalSuffix = "";

  /** When a voter last said that it waits for absent ones, and its reason. */
  private volatile long waitReportedAtNanos = System.nanoTime();

  private volatile String waitSuffix = "";

  /**
   * The leader's clocks as of their latest message, minus the monotonic time. Until then both are
   * the local wall clock, so that nodes without a leader agree about the deadline of a rebuild.
   */
  private volatile LeaderTimes clockOffsets;

  private volatile boolean hasLeaderTimes;

  /** Null once a leader has accepted this process, which until then serves nothing of a catalog. */
  private volatile @Nullable String registrationFailure = "it is still trying";

  /** Why this node and a leader last refused each other as forked or foreign. */
  private volatile @Nullable String forkReason;

  private volatile long forkSeenAtNanos;

  private long leaderTerm;
  private long probedAtNanos;
  private long discoveredAtNanos;

  public LeaderClient(
      RpcEndpoint endpoint,
      NodeIdentity identity,
      List<String> joinAddresses,
      int faultToleranceOption,
      ControlTimings timings,
      TaskGroup tasks) {
    this.endpoint = endpoint;
    this.identity = identity;
    this.joinAddresses = joinAddresses;
    this.timings = timings;
    this.tasks = tasks;
    history = new HistoryGuard(identity.getFollowedVersion());
    knownState =
        new KnownClusterState(
            this::getSeedAddresses,
            identity::getVoterAddresses,
            identity::findKnownLeader,
            history::findFollowedVersion,
            identity::findFaultTolerance,
            faultToleranceOption,
            () -> registrationFailure == null,
            this::detachNode);
    long offsetMillis = timings.getMillis() - getMonotonicMillis();
    clockOffsets = new LeaderTimes(offsetMillis, offsetMillis);
    discoveredAtNanos = System.nanoTime() - getDiscoveryTimeout().toNanos();
  }

  public KnownClusterState getKnownState() {
    return knownState;
  }

  HistoryGuard getHistory() {
    return history;
  }

  /** Runs {@code listener} when an operator has taken this node out of its cluster or history. */
  void setDetachListener(Runnable listener) {
    detachListener = listener;
  }

  private void detachNode(KnownClusterState.Adoption adoption) {
    registrationFailure = "an operator has detached it";
    detachListener.run();
    identity.resetCluster(adoption.clusterId());
    synchronized (this) {
      history.resetVersion(adoption.version());
      forkReason = null;
      leaderTerm = 0;
      hintedVoterAddresses = List.of(adoption.sourceAddress());
      setLeaderAddress(adoption.sourceAddress());
    }
  }

  /** Returns addresses at which voters, or nodes that know them, may be found. */
  private List<String> getSeedAddresses() {
    return streamSeedAddresses(joinAddresses).toList();
  }

  private Stream<String> streamSeedAddresses(List<String> orderedJoinAddresses) {
    return Stream.of(
            Optional.ofNullable(leaderAddress).stream().toList(),
            identity.getVoterAddresses(),
            hintedVoterAddresses,
            orderedJoinAddresses)
        .flatMap(List::stream)
        .distinct();
  }

  /** Returns a lower bound of the clock of deadlines, without a call. */
  long estimateDeadlineClockMillis() {
    return getMonotonicMillis() + clockOffsets.deadlineClockMillis();
  }

  /** Calls the leader only if no message has carried its clocks yet. */
  long estimateLeaderWallMillis() {
    return hasLeaderTimes
        ? getMonotonicMillis() + clockOffsets.wallMillis()
        : fetchTimes().wallMillis();
  }

  /** Reads the leader's clocks, and continues the estimates from them. */
  LeaderTimes fetchTimes() {
    LeaderTimes times = callLeader(LeaderProtocol.GET_TIME, true);
    recordTimes(times);
    return times;
  }

  private void recordTimes(LeaderTimes times) {
    long nowMillis = getMonotonicMillis();
    clockOffsets =
        new LeaderTimes(times.wallMillis() - nowMillis, times.deadlineClockMillis() - nowMillis);
    hasLeaderTimes = true;
  }

  private long getMonotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(timings.getNanos());
  }

  /** Records {@code probe}, or throws if this node does not follow its leader. */
  void recordProbe(NodeProtocol.Probe probe) {
    String clusterId = identity.getClusterId();
    String address = probe.leaderAddress();
    CatalogVersion version = history.findVersion(probe).orElse(null);
    if (clusterId != null && !clusterId.equals(probe.clusterId())) {
      throw refuseLeader(
          probe,
          version,
          "the node belongs to cluster %s, and %s leads cluster %s"
              .formatted(clusterId, address, probe.clusterId()));
    }
    // This waits for the logs, and therefore precedes the lock.
    List<CatalogVersion> seenVersions = history.listVersions();
    if (version != null && version.conflictsWithAny(seenVersions)) {
      throw refuseLeader(
          probe, version, LeaderProtocol.FORK_REASON + " than its leader at " + address);
    }
    synchronized (this) {
      long term = probe.fence().epoch().term();
      if (clusterId == null) {
        // The leader may be that of another cluster, so its term is not kept.
        setLeaderAddress(address);
        throw new DeltaspanException(ErrorCode.UNAVAILABLE, "the process has not registered yet");
      }
      if (term < leaderTerm || version == null || !history.followVersion(version)) {
        throw new DeltaspanException(ErrorCode.UNAVAILABLE, "the node does not follow " + address);
      }
      leaderTerm = term;
      recordTimes(probe.times());
      refusalSuffix = "";
      waitSuffix = "";
      probedAtNanos = System.nanoTime();
      setLeaderAddress(address);
    }
  }

  /** Reports the fork to the leader of {@code probe} and to this node's own. */
  private DeltaspanException refuseLeader(
      NodeProtocol.Probe probe, @Nullable CatalogVersion version, String reason) {
    recordFork(reason);
    String address = probe.leaderAddress();
    tasks.startExclusiveTask(
        reportingAddresses,
        address,
        () -> {
          String ownLeader = findProbingLeader();
          if (ownLeader != null && version != null) {
            var _ =
                sendReport(
                    ownLeader,
                    new ForkReport(address, probe.clusterId(), List.of(version), address));
          }
          ForkReport report =
              new ForkReport(
                  endpoint.getAddress(),
                  identity.getClusterId(),
                  history.listVersions(),
                  ownLeader);
          var _ = Futures.awaitResult(sendReport(address, report));
        });
    return new DeltaspanException(ErrorCode.CONFLICT, reason);
  }

  private CompletableFuture<Boolean> sendReport(String address, ForkReport report) {
    return endpoint.call(address, LeaderProtocol.REPORT_FORK, report, getDiscoveryTimeout());
  }

  private void recordFork(String reason) {
    forkSeenAtNanos = System.nanoTime();
    forkReason = reason;
  }

  /** A client that also has addresses of the other side must not wait for this node's timeout. */
  private void failIfForked() {
    String reason = forkReason;
    if (reason != null
        && System.nanoTime() - forkSeenAtNanos < 3 * getDiscoveryTimeout().toNanos()
        && findProbingLeader() == null) {
      throw new DeltaspanException(
          ErrorCode.UNAVAILABLE,
          endpoint.getAddress() + " has no leader; " + reason + refusalSuffix);
    }
  }

  private synchronized @Nullable String findProbingLeader() {
    return isProbed() ? leaderAddress : null;
  }

  /**
   * Names the leader only if its probes arrive or the local voter sees it, so no stale hint
   * spreads.
   */
  NodeProtocol.LeaderHint answerQuery(NodeProtocol.LeaderQuery query, ReplicatedLog log) {
    int callerCount = query.contact() == null ? 0 : log.recordContact(query.contact());
    String refusalReason = log.getRefusalReason();
    return new NodeProtocol.LeaderHint(
        Optional.ofNullable(findProbingLeader()).or(log::findLeaderAddress).orElse(null),
        identity.getVoterAddresses(),
        refusalReason.isEmpty() ? null : refusalReason,
        log.isWaitingForVoters(),
        SeedCalls.computeIntervalMillis(callerCount));
  }

  LeaderProtocol.Enrollment registerNode(LeaderProtocol.RegistrationRequest request) {
    try {
      LeaderProtocol.Enrollment enrollment =
          retryCall(LeaderProtocol.REGISTER_NODE, () -> request).requireEnrollment();
      if (!history.followVersion(enrollment.version())) {
        throw new DeltaspanException(ErrorCode.UNAVAILABLE, "the node follows another leader");
      }
      registrationFailure = null;
      leaderChanges.notifyChange();
      return enrollment;
    } catch (DeltaspanException failure) {
      if (registrationFailure != null) {
        registrationFailure = failure.getMessage();
      }
      if (Kind.FORK.matchesFailure(failure)) {
        recordFork(failure.getMessage());
      }
      // The leader may be that of another cluster.
      startDiscovery();
      throw findCopyRefusal(request).orElse(failure);
    }
  }

  /**
   * A call to the node's own address stays in its process, so a copy that advertises the leader's
   * address reaches that leader only through another node.
   */
  private Optional<DeltaspanException> findCopyRefusal(LeaderProtocol.RegistrationRequest request) {
    List<String> addresses = new ArrayList<>(getSeedAddresses());
    addresses.remove(endpoint.getAddress());
    if (!endpoint.getAddress().equals(leaderAddress) || addresses.isEmpty()) {
      return Optional.empty();
    }
    Collections.shuffle(addresses);
    try {
      var _ =
          Futures.awaitResult(
                  endpoint.call(
                      addresses.getFirst(),
                      LeaderProtocol.FORWARD_REGISTRATION,
                      request,
                      timings.probeTimeout().multipliedBy(3)))
              .requireEnrollment();
      return Optional.empty();
    } catch (DeltaspanException failure) {
      return Optional.of(failure).filter(Kind.COPY::matchesFailure);
    }
  }

  LeaderProtocol.RegistrationReply forwardRegistration(LeaderProtocol.RegistrationRequest request) {
    return retryCall(LeaderProtocol.REGISTER_NODE, () -> request);
  }

  /** Calls the leader, and retries after {@code UNAVAILABLE} until the call timeout. */
  <Q, R> R callLeader(RpcMethod<Q, R> method, Q request) {
    return retryCall(
        ClusterRequest.wrapMethod(method),
        () -> {
          failIfForked();
          return new ClusterRequest<>(
              history
                  .findFollowedVersion()
                  .map(version -> version.history().computeGenerationId())
                  .orElse(""),
              request);
        });
  }

  /** Only a registration goes on once a voter has said that it waits for absent ones. */
  private <Q, R> R retryCall(RpcMethod<Q, R> method, Supplier<Q> requestSupplier) {
    boolean isRegistration = method.equals(LeaderProtocol.REGISTER_NODE);
    long startNanos = System.nanoTime();
    ControlTimings scaled = timings.scaleBy(endpoint.getTimeoutScale());
    Duration callTimeout = scaled.callTimeout();
    // One lost message must not use up the whole call.
    Duration tryTimeout = scaled.probeTimeout().multipliedBy(3);
    long deadlineNanos = startNanos + callTimeout.toNanos();
    String cause = "no node at " + getSeedAddresses() + " knows a leader";
    while (!tasks.isClosed() && deadlineNanos - System.nanoTime() > 0) {
      long seenVersion = leaderChanges.getVersion();
      Q request = requestSupplier.get();
      String address = leaderAddress;
      String failureReason = isRegistration ? null : registrationFailure;
      if (address != null && failureReason != null) {
        cause = endpoint.getAddress() + " has not registered: " + failureReason;
      } else if (address != null) {
        try {
          return callWhileLeader(
              address,
              method,
              request,
              Duration.ofNanos(Math.min(tryTimeout.toNanos(), deadlineNanos - System.nanoTime())));
        } catch (DeltaspanException failure) {
          if (ExpiredDeadline.matchesFailure(failure)) {
            // The client's next deadline must be this leader's, even before its first probe.
            var _ = fetchTimes();
            throw failure;
          }
          if (failure.getCode() != ErrorCode.UNAVAILABLE
              || Thread.currentThread().isInterrupted()) {
            throw failure;
          }
          cause = failure.getMessage();
        }
      }
      String waitReason = isRegistration ? "" : findWaitSince(startNanos);
      if (!waitReason.isEmpty()) {
        throw new DeltaspanException(ErrorCode.UNAVAILABLE, "no leader is elected" + waitReason);
      }
      startDiscovery();
      leaderChanges.awaitChange(seenVersion, RETRY_DELAY);
    }
    throw new DeltaspanException(
        ErrorCode.UNAVAILABLE,
        "no leader answered within %d s: %s%s"
            .formatted(callTimeout.toSeconds(), cause, refusalSuffix));
  }

  /** Abandons the call as soon as another leader is known, since a paused one never answers. */
  private <Q, R> R callWhileLeader(
      String address, RpcMethod<Q, R> method, Q request, Duration timeout) {
    long startNanos = System.nanoTime();
    CompletableFuture<R> response = endpoint.call(address, method, request, timeout);
    while (address.equals(leaderAddress) && !tasks.isClosed()) {
      try {
        return response.get(RETRY_DELAY.toMillis(), TimeUnit.MILLISECONDS);
      } catch (TimeoutException _) {
        startDiscovery();
        if (!findWaitSince(startNanos).isEmpty()) {
          break;
        }
      } catch (ExecutionException failure) {
        throw DeltaspanException.from(failure);
      } catch (InterruptedException interruption) {
        Thread.currentThread().interrupt();
        throw DeltaspanException.from(interruption);
      }
    }
    throw new DeltaspanException(ErrorCode.UNAVAILABLE, address + " is no longer the leader");
  }

  /** Asks other nodes for the leader, unless the leader's probes arrive here. Does not block. */
  void startDiscovery() {
    synchronized (this) {
      if (isProbed()
          || System.nanoTime() - discoveredAtNanos
              < RETRY_DELAY.toNanos() * endpoint.getTimeoutScale()) {
        return;
      }
      discoveredAtNanos = System.nanoTime();
    }
    callSeeds();
  }

  /**
   * Asks the known voters and some join addresses for the leader, and thereby lets their bootstrap
   * or recovery learn what this node remembers. Does not block.
   */
  void callSeeds() {
    List<String> shuffledJoinAddresses = new ArrayList<>(joinAddresses);
    Collections.shuffle(shuffledJoinAddresses);
    String localAddress = endpoint.getAddress();
    NodeProtocol.LeaderQuery query =
        new NodeProtocol.LeaderQuery(
            knownState.createContact(localAddress, endpoint.getIncarnation()));
    Stream.concat(Stream.of(localAddress), streamSeedAddresses(shuffledJoinAddresses))
        .distinct()
        .limit(DISCOVERY_FAN_OUT)
        .forEach(address -> callSeed(address, query));
  }

  private void callSeed(String address, NodeProtocol.LeaderQuery query) {
    if (!seedCalls.tryStartCall(address, System.nanoTime())) {
      return;
    }
    // A shorter timeout would repeat the handshakes that have made the seed late.
    Duration timeout = getDiscoveryTimeout().multipliedBy(3);
    var _ =
        CompletableFuture.completedFuture(query)
            .thenCompose(_ -> endpoint.call(address, NodeProtocol.FIND_LEADER, query, timeout))
            .whenComplete(
                (hint, failure) ->
                    seedCalls.finishCall(
                        address,
                        System.nanoTime(),
                        failure == null ? hint.intervalMillis() : FAILED_SEED_DELAY.toMillis()))
            .thenAccept(this::acceptHint);
  }

  /**
   * Sends {@code hint} to join addresses that are not among {@code registeredAddresses}. After all
   * addresses have changed, the other nodes know only these, and the leader need not be one of
   * them.
   */
  void announceLeader(NodeProtocol.LeaderHint hint, Set<String> registeredAddresses) {
    List<String> addresses = new ArrayList<>(joinAddresses);
    addresses.removeAll(registeredAddresses);
    Collections.shuffle(addresses);
    for (String address : addresses.subList(0, Math.min(addresses.size(), DISCOVERY_FAN_OUT))) {
      var _ = endpoint.call(address, NodeProtocol.ANNOUNCE_LEADER, hint, getDiscoveryTimeout());
    }
  }

  synchronized void acceptHint(NodeProtocol.LeaderHint hint) {
    if (!hint.voterAddresses().isEmpty()) {
      hintedVoterAddresses = hint.voterAddresses();
    }
    if (hint.refusalReason() != null) {
      refusalSuffix = "; " + hint.refusalReason() + "; see docs/backup-and-recovery.md";
      if (hint.waitsForVoters()) {
        waitSuffix = refusalSuffix;
        waitReportedAtNanos = System.nanoTime();
      }
    }
    String address = hint.leaderAddress();
    if (address != null && !isProbed()) {
      setLeaderAddress(address);
    }
  }

  /** Returns an empty string unless a voter has reported a wait after {@code startNanos}. */
  private String findWaitSince(long startNanos) {
    return waitReportedAtNanos - startNanos > 0 ? waitSuffix : "";
  }

  private Duration getDiscoveryTimeout() {
    return DISCOVERY_TIMEOUT.multipliedBy(endpoint.getTimeoutScale());
  }

  private boolean isProbed() {
    return leaderTerm > 0
        && System.nanoTime() - probedAtNanos < 3 * getDiscoveryTimeout().toNanos();
  }

  private void setLeaderAddress(String address) {
    if (!address.equals(leaderAddress)) {
      leaderAddress = address;
      leaderChanges.notifyChange();
    }
  }
}
