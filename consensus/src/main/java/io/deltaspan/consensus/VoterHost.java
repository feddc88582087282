package io.deltaspan.consensus;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.consensus.ReplicatedLog.LeadershipListener;
import io.deltaspan.consensus.VoterMethods.Generation;
import io.deltaspan.consensus.VoterMethods.InstallRequest;
import io.deltaspan.consensus.VoterMethods.JoinRequest;
import io.deltaspan.consensus.VoterMethods.RaftMessage;
import io.deltaspan.consensus.VoterMethods.SealRequest;
import io.deltaspan.consensus.VoterReport.ServerStatus;
import io.deltaspan.transport.rpc.RpcEndpoint;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's stored logs and its Raft server, if it runs one. This class is the gate: a server starts
 * only in a directory that this process created, and receives only the messages for its own id and
 * generation.
 */
final class VoterHost {
  private static final Logger LOG = LoggerFactory.getLogger(VoterHost.class);
  private static final int MAX_CONTACT_COUNT = 16;

  private final VoterStore store;
  private final RpcEndpoint endpoint;
  private final ReplicatedState state;
  private final LeadershipListener listener;
  private final LogSettings settings;
  private final LinkedHashSet<String> contactAddresses = new LinkedHashSet<>();
  private volatile @Nullable RaftMember member;
  private long sealedGeneration;
  private boolean hasObsoleteLogs;
  private boolean closed;

  VoterHost(
      VoterStore store,
      RpcEndpoint endpoint,
      ReplicatedState state,
      LeadershipListener listener,
      LogSettings settings) {
    this.store = store;
    this.endpoint = endpoint;
    this.state = state;
    this.listener = listener;
    this.settings = settings;
  }

  Optional<RaftMember> findMember() {
    return Optional.ofNullable(member);
  }

  /** Blocks while this node has no server, no log and no bootstrap marker. */
  synchronized void awaitVoterRole() throws InterruptedException {
    while (!closed
        && member == null
        && store.getStoppedLogs().isEmpty()
        && !store.isBootstrapPending()) {
      wait();
    }
  }

  synchronized boolean isBootstrapPending() {
    return member == null && store.isBootstrapPending();
  }

  synchronized VoterReport createReport() {
    List<LogSummary> logs = new ArrayList<>(store.getStoppedLogs().values());
    Optional<RaftMember> running = findMember();
    running.flatMap(RaftMember::summarizeLog).ifPresent(logs::add);
    synchronized (contactAddresses) {
      return new VoterReport(
          endpoint.getAddress(),
          logs,
          store.getPromisedGeneration(),
          sealedGeneration,
          running.map(RaftMember::getStatus).orElse(null),
          List.copyOf(contactAddresses));
    }
  }

  VoterReport handleSurvey(String callerAddress) {
    recordContact(callerAddress);
    return createReport();
  }

  byte[] handleRaftMessage(RaftMessage message) throws IOException {
    RaftMember running = member;
    if (running == null
        || !running.getDirectory().member().id().equals(message.memberId())
        || running.getDirectory().lineage().computeGeneration() != message.generation()) {
      recordContact(message.senderAddress());
      throw new DeltaspanException(
          ErrorCode.NOT_FOUND,
          endpoint.getAddress() + " does not run member " + message.memberId());
    }
    return running.handleMessage(message);
  }

  synchronized boolean handleSeal(SealRequest request) throws IOException {
    checkCluster(request.clusterId());
    if (!RecoveryRules.acceptsSeal(createReport(), request.generation())) {
      return false;
    }
    stopMember();
    store.promiseGeneration(request.generation());
    sealedGeneration = request.generation();
    return true;
  }

  synchronized boolean handleInstall(InstallRequest request) throws IOException {
    if (!RecoveryRules.isSealed(
        createReport(), request.generation().lineage().computeGeneration())) {
      return false;
    }
    startGeneration(request.generation(), request.state());
    return true;
  }

  synchronized Member handleJoin(JoinRequest request) throws IOException {
    Lineage lineage = request.lineage();
    checkCluster(lineage.clusterId());
    RaftMember running = member;
    if (running == null || !isReusable(running, request)) {
      checkSuccessor(lineage);
      stopMember();
      checkSuccessor(lineage);
      Member joining = Member.createAt(endpoint.getAddress());
      running = startMember(store.createMember(joining, lineage), List.of());
    }
    running.recordLeaderContact();
    return running.getDirectory().member();
  }

  /** Ratis fails if it sends a new member's first snapshot to a log that already has entries. */
  private static boolean isReusable(RaftMember running, JoinRequest request) {
    if (!running.isAlive() || !running.getDirectory().lineage().equals(request.lineage())) {
      return false;
    }
    if (running.getTerm() > request.term()) {
      throw new DeltaspanException(ErrorCode.UNAVAILABLE, "term " + request.term() + " has ended");
    }
    return running.isUnused() || running.getDirectory().member().equals(request.voter());
  }

  /** Starts a new cluster with this node as its only voter, if the marker still asks for that. */
  synchronized void bootstrapCluster() throws IOException {
    if (isBootstrapPending()) {
      Lineage lineage = Lineage.createCluster(UUID.randomUUID().toString());
      List<Member> members = List.of(Member.createAt(endpoint.getAddress()));
      startGeneration(new Generation(lineage, members), new byte[0]);
    }
  }

  synchronized void cancelBootstrap() throws IOException {
    store.clearBootstrap();
  }

  /** Returns the state that results from all entries of the stopped log {@code source}. */
  synchronized byte[] replayLog(LogSummary source, long generation) throws IOException {
    for (Map.Entry<MemberDirectory, LogSummary> stopped : store.getStoppedLogs().entrySet()) {
      if (sealedGeneration == generation && stopped.getValue().equals(source)) {
        Optional<StoredLog> log = StoredLog.readLog(stopped.getKey());
        if (log.isPresent() && log.get().summarize().equals(source)) {
          return log.get().replayLog(state);
        }
      }
    }
    throw new IOException("the log of " + source.member() + " changed during a recovery");
  }

  /** Stops the server and deletes every log if {@code remote} proves that the node was removed. */
  synchronized void releaseIfRemoved(ServerStatus remote) throws IOException {
    VoterReport local = createReport();
    boolean isLeaderless =
        local.server() == null ? !local.logs().isEmpty() : !local.server().leaderActive();
    if (isLeaderless && RecoveryRules.isRemoved(local, remote)) {
      stopMember();
      if (RecoveryRules.isRemoved(createReport(), remote)) {
        LOG.info("{} is no longer a voter", endpoint.getAddress());
        sealedGeneration = 0;
        store.deleteMembers(null);
      }
    }
  }

  /**
   * Releases a server that closed itself, and deletes the logs that the running member replaced.
   */
  synchronized void maintainMember() throws IOException {
    RaftMember running = member;
    if (running != null && !running.isAlive()) {
      stopMember();
    } else if (running != null && hasObsoleteLogs) {
      ServerStatus status = running.getStatus();
      Configuration applied = status.appliedConfiguration();
      if (status.applied().isAfter(LogPosition.ORIGIN)
          && applied.previousMembers().isEmpty()
          && applied.members().contains(status.member())) {
        store.deleteMembers(running.getDirectory().path());
        hasObsoleteLogs = false;
      }
    }
  }

  synchronized void closeHost() {
    closed = true;
    notifyAll();
    stopMember();
  }

  private void startGeneration(Generation generation, byte[] initialState) throws IOException {
    Configuration configuration = Configuration.of(generation.members());
    Member local = configuration.findMember(endpoint.getAddress()).orElseThrow();
    sealedGeneration = 0;
    MemberDirectory directory = store.createMember(local, generation.lineage());
    directory.writeSnapshot(generation.lineage().computeStart(), configuration, initialState);
    startMember(directory, generation.members());
  }

  private RaftMember startMember(MemberDirectory directory, List<Member> initialMembers)
      throws IOException {
    checkOpen();
    sealedGeneration = 0;
    notifyAll();
    try {
      store.clearBootstrap();
      RaftMember started =
          new RaftMember(directory, initialMembers, endpoint, state, listener, settings);
      member = started;
      hasObsoleteLogs = true;
      LOG.info(
          "started {} in generation {}",
          directory.member(),
          directory.lineage().computeGeneration());
      return started;
    } catch (IOException | RuntimeException failure) {
      store.loadLog(directory.path());
      throw failure;
    }
  }

  private void stopMember() {
    RaftMember running = member;
    if (running != null) {
      member = null;
      running.stopServer();
      listener.stopLeading();
      if (!closed) {
        store.loadLog(running.getDirectory().path());
      }
    }
  }

  /** Throws unless {@code lineage} supersedes or continues every local log. */
  private void checkSuccessor(Lineage lineage) {
    List<LogSummary> logs = createReport().logs();
    Optional<String> conflict = RecoveryRules.findConflict(lineage, logs.stream());
    if (conflict.isPresent()) {
      throw new DeltaspanException(ErrorCode.DATA_LOST, conflict.get());
    }
    if (logs.stream().anyMatch(log -> log.last().generation() > lineage.computeGeneration())) {
      throw new DeltaspanException(
          ErrorCode.UNAVAILABLE, "generation " + lineage.computeGeneration() + " is obsolete");
    }
  }

  private void checkCluster(String clusterId) throws IOException {
    checkOpen();
    if (createReport().logs().stream()
        .anyMatch(log -> !log.lineage().clusterId().equals(clusterId))) {
      throw new DeltaspanException(
          ErrorCode.CONFLICT, endpoint.getAddress() + " is a voter of another cluster");
    }
  }

  private void checkOpen() throws IOException {
    if (closed) {
      throw new IOException("the log at " + endpoint.getAddress() + " is closed");
    }
  }

  private void recordContact(String address) {
    synchronized (contactAddresses) {
      contactAddresses.addLast(address);
      if (contactAddresses.size() > MAX_CONTACT_COUNT) {
        contactAddresses.removeFirst();
      }
    }
  }
}
