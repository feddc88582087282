package io.deltaspan.control.agent;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.consensus.ReplicatedLog;
import io.deltaspan.control.ClusterAffiliation;
import io.deltaspan.control.ControlTimings;
import io.deltaspan.control.catalog.Command;
import io.deltaspan.control.catalog.NodeEntry;
import io.deltaspan.control.model.NodeRecord;
import io.deltaspan.control.protocol.LeaderProtocol;
import io.deltaspan.control.protocol.NodeProtocol;
import io.deltaspan.control.protocol.RegistrationRefusal.Kind;
import io.deltaspan.control.protocol.Signal;
import io.deltaspan.control.protocol.TaskGroup;
import io.deltaspan.transport.rpc.RpcEndpoint;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Registers this node and answers the leader's calls. */
public final class NodeAgent {
  private static final Logger LOG = LoggerFactory.getLogger(NodeAgent.class);
  private static final Duration MAINTENANCE_INTERVAL = Duration.ofSeconds(1);

  /** Without a probe for this many probe timeouts, the leader has given up the node's steps. */
  private static final int ISOLATION_TIMEOUT_FACTOR = 4;

  /** The pause after a garbage collection, as a multiple of the time that it took. */
  private static final int COLLECTION_PAUSE_FACTOR = 4;

  private static final NodeProtocol.Directory NO_DIRECTORY =
      new NodeProtocol.Directory(NodeProtocol.Epoch.ZERO, List.of(), 1, List.of(), false, null);

  private final RpcEndpoint endpoint;
  private final NodeIdentity identity;
  private final NodeEntry.Registration registration;
  private final @Nullable String previousAddress;
  private final int faultTolerance;
  private final LeaderClient leader;
  private final StageHost steps;
  private final ReplicaHost blobs;
  private final HealthAgent health;
  private final Signal voterChanges = new Signal();
  private final ControlTimings timings;
  private final Set<String> announcingAddresses = ConcurrentHashMap.newKeySet();
  private final Signal collectionRequests = new Signal();
  private final CompletableFuture<Boolean> replacement = new CompletableFuture<>();
  private final CompletableFuture<DeltaspanException> copyRefusal = new CompletableFuture<>();
  private volatile int nodeId;
  private volatile int clusterFaultTolerance;
  private volatile boolean registrationNeeded = true;
  private volatile long probedAtNanos = System.nanoTime();
  private volatile long tombstoneCount;
  private volatile boolean isStoreFailureLogged;

  private volatile NodeProtocol.Directory directory = NO_DIRECTORY;
  private NodeProtocol.Epoch knownNodesVersion = NodeProtocol.Epoch.ZERO;
  private List<NodeRecord> knownNodes = List.of();
  private @Nullable Long fetchFailedAtNanos;
  private long registeredAtNanos = System.nanoTime();
  private long collectedTombstoneCount;
  private long collectionNanos;
  private long collectedAtNanos = System.nanoTime();
  private boolean collectionRepeated;

  public NodeAgent(
      RpcEndpoint endpoint,
      NodeIdentity identity,
      NodeEntry.Registration registration,
      @Nullable String previousAddress,
      int faultTolerance,
      LeaderClient leader,
      StageHost steps,
      ReplicaHost blobs,
      HealthAgent health,
      ControlTimings timings) {
    this.endpoint = endpoint;
    this.identity = identity;
    this.registration = registration;
    this.previousAddress = previousAddress;
    this.faultTolerance = faultTolerance;
    this.leader = leader;
    this.steps = steps;
    this.blobs = blobs;
    this.health = health;
    this.timings = timings;
  }

  public void start(ReplicatedLog log, TaskGroup tasks) {
    leader.getHistory().setLoggedVersions(log::listLoggedVersions);
    leader.setDetachListener(
        () -> {
          nodeId = 0;
          directory = NO_DIRECTORY;
          registrationNeeded = true;
          steps.resetFence();
          blobs.resetEpoch();
        });
    endpoint.register(NodeProtocol.PROBE, this::answerProbe);
    endpoint.register(NodeProtocol.URGENT_PROBE, this::answerProbe);
    endpoint.register(NodeProtocol.FIND_LEADER, query -> leader.answerQuery(query, log));
    endpoint.register(
        NodeProtocol.ANNOUNCE_LEADER,
        hint -> {
          leader.acceptHint(hint);
          return true;
        });
    endpoint.register(LeaderProtocol.FORWARD_REGISTRATION, leader::forwardRegistration);
    endpoint.register(NodeProtocol.RUN_STEP, steps::runStep);
    endpoint.register(
        NodeProtocol.UPDATE_FENCE,
        fence -> {
          steps.updateFence(fence);
          return true;
        });
    endpoint.register(NodeProtocol.LIST_COPIES, blobs::listCopies);
    endpoint.register(NodeProtocol.MAKE_COPIES, blobs::makeCopies);
    endpoint.register(NodeProtocol.DELETE_COPIES, blobs::deleteCopies);
    health.start(tasks);
    tasks.startLoop(
        "agent",
        voterChanges,
        MAINTENANCE_INTERVAL,
        () -> {
          announceNode(log, tasks);
          maintainRegistration();
        });
    // Only this loop waits for a hung disk.
    tasks.startPooledLoop(
        "collector",
        collectionRequests,
        MAINTENANCE_INTERVAL,
        () -> {
          identity.scrubFile();
          storeLeader();
          if (nodeId != 0) {
            collectGarbage();
          }
        });
  }

  public void addReplacementListener(Runnable listener) {
    var _ = replacement.thenRunAsync(listener, Thread.ofPlatform().name("replacement")::start);
  }

  public void addCopyListener(Consumer<DeltaspanException> listener) {
    var _ = copyRefusal.thenAcceptAsync(listener, Thread.ofPlatform().name("refusal")::start);
  }

  public int getNodeId() {
    if (nodeId == 0) {
      throw new DeltaspanException(
          ErrorCode.UNAVAILABLE,
          "node " + registration.address() + " has not registered with a leader yet");
    }
    return nodeId;
  }

  /**
   * Fails with {@code UNAVAILABLE} unless the node is registered, a leader probes it, and it may
   * serve clients.
   */
  public void checkReady() {
    int registeredId = getNodeId();
    Duration silence = Duration.ofNanos(System.nanoTime() - probedAtNanos);
    if (silence.compareTo(getTimings().probeTimeout()) > 0) {
      throw new DeltaspanException(
          ErrorCode.UNAVAILABLE,
          "node %d has not heard from a leader for %d s"
              .formatted(registeredId, silence.toSeconds()));
    }
    String refusal = directory.requestRefusal();
    if (refusal != null) {
      throw new DeltaspanException(ErrorCode.UNAVAILABLE, refusal);
    }
  }

  /** Makes no call. */
  public ClusterAffiliation getAffiliation() {
    NodeProtocol.Directory latest = directory;
    return new ClusterAffiliation(
        identity.getClusterId(),
        nodeId != 0 && System.nanoTime() - probedAtNanos <= getTimings().probeTimeout().toNanos(),
        latest.seesOtherCluster(),
        latest.requestRefusal());
  }

  /** Pushing each change to all nodes would cost the leader the square of their number. */
  public synchronized List<NodeRecord> getKnownNodes() {
    NodeProtocol.Epoch version = directory.nodeListVersion();
    // Without a probe since the last failure, another call would only wait for its timeout.
    if (!version.equals(knownNodesVersion)
        && (fetchFailedAtNanos == null || probedAtNanos - fetchFailedAtNanos > 0)) {
      try {
        knownNodes = leader.callLeader(LeaderProtocol.LIST_NODES, true);
        knownNodesVersion = version;
      } catch (DeltaspanException failure) {
        if (knownNodes.isEmpty()) {
          throw failure;
        }
        LOG.info("using an outdated list of nodes: {}", failure.getMessage());
        fetchFailedAtNanos = System.nanoTime();
      }
    }
    return knownNodes;
  }

  private NodeProtocol.Heartbeat answerProbe(NodeProtocol.Probe probe) {
    leader.recordProbe(probe);
    probedAtNanos = System.nanoTime();
    steps.updateFence(probe.fence());
    List<String> previousVoters = directory.voterAddresses();
    directory = probe.directory();
    if (!directory.voterAddresses().equals(previousVoters)) {
      voterChanges.notifyChange();
    }
    endpoint.setTimeoutScale(directory.timeoutScale());
    if (probe.tombstoneCount() != tombstoneCount) {
      tombstoneCount = probe.tombstoneCount();
      collectionRequests.notifyChange();
    }
    if (!probe.incarnation().equals(registration.incarnation())) {
      registrationNeeded = true;
    }
    if (nodeId == 0) {
      // The node counts as live only once the cluster's id is on its disk.
      throw new DeltaspanException(ErrorCode.UNAVAILABLE, "the process has not registered yet");
    }
    health.updateFaults(probe.directory().faults());
    return blobs.createHeartbeat(
        probe.fence(),
        health.drainSuspicions(),
        steps.getProgress(),
        steps.measureBlockedMillis(),
        timings.getMillis());
  }

  private ControlTimings getTimings() {
    return timings.scaleBy(endpoint.getTimeoutScale());
  }

  private void maintainRegistration() {
    Duration isolationTimeout = getTimings().probeTimeout().multipliedBy(ISOLATION_TIMEOUT_FACTOR);
    if (System.nanoTime() - probedAtNanos > isolationTimeout.toNanos()) {
      steps.abortStages();
      // A restored or rebuilt catalog may lack this node, and then its leader sends no probe.
      if (System.nanoTime() - registeredAtNanos > isolationTimeout.toNanos()) {
        registrationNeeded = true;
      }
    }
    if (registrationNeeded) {
      registerNode();
    }
    if (!directory.voterAddresses().equals(identity.getVoterAddresses())) {
      storeLeader();
    }
  }

  private void storeLeader() {
    NodeProtocol.Directory latest = directory;
    if (nodeId == 0 || latest.voterAddresses().isEmpty()) {
      return;
    }
    try {
      identity.updateLeader(
          latest.nodeListVersion().term(),
          latest.voterAddresses(),
          clusterFaultTolerance,
          leader.getHistory().findFollowedVersion().orElse(null));
      isStoreFailureLogged = false;
    } catch (UncheckedIOException failure) {
      // A node with a full disk must still collect garbage.
      if (!isStoreFailureLogged) {
        LOG.warn(
            "cannot store the leader's term and voters: {}", String.valueOf(failure.getCause()));
      }
      isStoreFailureLogged = true;
    }
  }

  private void announceNode(ReplicatedLog log, TaskGroup tasks) {
    if (nodeId == 0
        || System.nanoTime() - probedAtNanos > getTimings().probeTimeout().toNanos() / 2) {
      // A bootstrap or recovery must learn what this node remembers, even if it is no seed.
      leader.callSeeds();
    }
    String address = endpoint.getAddress();
    if (nodeId != 0 && log.findLeaderAddress().filter(address::equals).isPresent()) {
      // The list of nodes may need a call.
      tasks.startExclusiveTask(announcingAddresses, address, () -> announceLeadership(log));
    }
  }

  private void announceLeadership(ReplicatedLog log) {
    leader.announceLeader(
        NodeProtocol.LeaderHint.create(endpoint.getAddress(), log.getVoterAddresses()),
        getKnownNodes().stream().map(each -> each.node().address()).collect(Collectors.toSet()));
  }

  private void registerNode() {
    Command.RegisterNode command =
        new Command.RegisterNode(registration, identity.getClusterId(), faultTolerance);
    LeaderProtocol.Enrollment enrollment;
    try {
      enrollment =
          leader.registerNode(
              new LeaderProtocol.RegistrationRequest(
                  command, previousAddress, leader.getHistory().listVersions()));
    } catch (DeltaspanException failure) {
      if (!Objects.equals(command.clusterId(), identity.getClusterId())) {
        // A rebuild has adopted the node during the call.
        registerNode();
        return;
      }
      LOG.warn("cannot register: {}", failure.getMessage());
      if (Kind.REPLACED.matchesFailure(failure)) {
        replacement.complete(true);
      } else if (Kind.COPY.matchesFailure(failure)) {
        copyRefusal.complete(failure);
      }
      throw new DeltaspanException(ErrorCode.UNAVAILABLE, failure.getMessage(), failure);
    }
    identity.updateCluster(enrollment.clusterId(), identity.getVoterAddresses());
    clusterFaultTolerance = enrollment.faultTolerance();
    nodeId = enrollment.nodeId();
    registrationNeeded = false;
    registeredAtNanos = System.nanoTime();
    LOG.info("registered as node {} of cluster {}", nodeId, enrollment.clusterId());
  }

  /**
   * Collects after each new tombstone, and once more a little later and then periodically, because
   * an aborted attempt's writes can arrive after its tombstone.
   */
  private void collectGarbage() {
    long latestCount = tombstoneCount;
    boolean changed = latestCount != collectedTombstoneCount;
    Duration interval =
        collectionRepeated
            ? getTimings().inventoryInterval()
            : Collections.min(
                List.of(getTimings().probeTimeout(), getTimings().inventoryInterval()));
    long pauseNanos =
        changed
            ? Math.min(
                COLLECTION_PAUSE_FACTOR * collectionNanos, getTimings().probeTimeout().toNanos())
            : interval.toNanos();
    long startNanos = System.nanoTime();
    if (startNanos - collectedAtNanos > pauseNanos) {
      blobs.collectGarbage(leader);
      collectionNanos = System.nanoTime() - startNanos;
      collectedTombstoneCount = latestCount;
      collectedAtNanos = System.nanoTime();
      collectionRepeated = !changed;
    }
  }
}
