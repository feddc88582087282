package io.deltaspan.consensus;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.StallDetector;
import io.deltaspan.consensus.ReplicatedLog.LeadershipListener;
import io.deltaspan.consensus.VoterMethods.Generation;
import io.deltaspan.consensus.VoterMethods.InstallRequest;
import io.deltaspan.consensus.VoterMethods.JoinRequest;
import io.deltaspan.consensus.VoterMethods.RaftMessage;
import io.deltaspan.consensus.VoterMethods.SealRequest;
import io.deltaspan.consensus.VoterReport.ServerStatus;
import io.deltaspan.transport.rpc.RpcEndpoint;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's stored logs and its Raft server, if it runs one. This class is the gate: a server starts
 * only in a directory that this process created, and receives only the messages for its own id and
 * generation.
 */
final class VoterHost {
  /** The first snapshot of a member, while its chunks arrive. */
  private record Installation(
      MemberDirectory directory, CheckedFile.Writer snapshot, long nextOffset) {}

  private static final Logger LOG = LoggerFactory.getLogger(VoterHost.class);

  private final VoterStore store;
  private final RpcEndpoint endpoint;
  private final ReplicatedState state;
  private final LeadershipListener listener;
  private final LogSettings settings;
  private final KnownClusterState knownState;

  private final StallDetector stalls;
  private final VoterContacts contacts;
  private final AtomicInteger coordinatorCount = new AtomicInteger();

  /** The logs that this process has written, each as its member and generation. */
  private final Set<Map.Entry<Member, Long>> writtenLogs = new HashSet<>();

  private volatile @Nullable RaftMember member;
  private @Nullable Installation installation;
  private volatile @Nullable Long replayDeadlineNanos;

  /** Counts the consecutive replays that failed without an I/O error, as on a small heap. */
  private final AtomicInteger failedReplayCount = new AtomicInteger();

  private volatile long absentUntilNanos = System.nanoTime();
  private long sealedGeneration;
  private String sealId = "";
  private boolean isStateLoaded;
  private boolean hasObsoleteLogs;

  /** Those of the latest report; probes read them without waiting for the disk. */
  private volatile List<CatalogVersion> loggedVersions = List.of();

  private boolean closed;

  VoterHost(
      VoterStore store,
      RpcEndpoint endpoint,
      ReplicatedState state,
      LeadershipListener listener,
      LogSettings settings,
      KnownClusterState knownState,
      StallDetector stalls,
      VoterContacts contacts) {
    this.contacts = contacts;
    this.store = store;
    this.endpoint = endpoint;
    this.state = state;
    this.listener = listener;
    this.settings = settings;
    this.knownState = knownState;
    this.stalls = stalls;
  }

  Optional<RaftMember> findMember() {
    return Optional.ofNullable(member);
  }

  /** Returns whether this node has a server, a log, an unreadable file or a bootstrap marker. */
  synchronized boolean hasVoterRole() {
    return member != null || store.hasLog() || store.needsRetry() || store.isBootstrapPending();
  }

  synchronized void awaitVoterRole() throws InterruptedException {
    while (!closed && !hasVoterRole()) {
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
    VoterReport report =
        new VoterReport(
            endpoint.getAddress(),
            logs,
            List.copyOf(store.getMovedLogs().values()),
            List.copyOf(store.getDetachedLogs().values()),
            logs.stream()
                .filter(
                    log -> writtenLogs.contains(Map.entry(log.member(), log.last().generation())))
                .map(LogSummary::member)
                .toList(),
            store.getPromisedGeneration(),
            sealedGeneration,
            replayDeadlineNanos != null,
            running.map(RaftMember::getStatus).orElse(null),
            contacts.listVoters(),
            contacts.listSearchingNodes(),
            knownState.knownVoters().get(),
            coordinatorCount.get() > 0,
            knownState.knownLeader().get().orElse(null),
            knownState.followedVersion().get().orElse(null),
            store.isLatestLogUnreadable());
    loggedVersions = report.streamLoggedVersions().toList();
    return report;
  }

  List<CatalogVersion> getLoggedVersions() {
    return loggedVersions;
  }

  /** Adds {@code change} to the number of recoveries that this node is carrying out. */
  void countCoordinators(int change) {
    coordinatorCount.addAndGet(change);
  }

  /** Throws if a replay hangs, so that the other voters recover without this node. */
  void checkReplayDeadline() throws IOException {
    Long deadlineNanos = replayDeadlineNanos;
    if (deadlineNanos != null && System.nanoTime() - deadlineNanos >= 0) {
      throw new IOException("the replay of the log at " + endpoint.getAddress() + " is overdue");
    }
  }

  VoterReport handleSurvey(String callerAddress) throws IOException {
    contacts.recordVoter(callerAddress);
    checkReplayDeadline();
    if (member == null && System.nanoTime() - absentUntilNanos < 0) {
      // Otherwise every coordinator would choose this node's log again, if it is the longest.
      throw new IOException(endpoint.getAddress() + " cannot replay its log");
    }
    return createReport();
  }

  byte[] handleRaftMessage(RaftMessage message) throws IOException {
    RaftMember running = member;
    if (running == null
        || !running.getDirectory().member().id().equals(message.memberId())
        || running.getDirectory().history().computeGeneration() != message.generation()) {
      contacts.recordVoter(message.senderAddress());
      throw new DeltaspanException(
          ErrorCode.NOT_FOUND,
          endpoint.getAddress() + " does not run member " + message.memberId());
    }
    return running.handleMessage(message);
  }

  boolean handleVerify(VoterMethods.VerifyRequest request) {
    RaftMember running = member;
    return running != null
        && running.getDirectory().member().equals(request.member())
        && running.getDirectory().history().computeGeneration() == request.position().generation()
        && running.verifyEntry(request.position());
  }

  synchronized boolean handleSeal(SealRequest request) throws IOException {
    checkCluster(request.clusterId());
    if (!RecoveryRules.acceptsSeal(createReport(), request.generation())) {
      return false;
    }
    stopMember();
    discardInstallation();
    provideSpace();
    store.promiseGeneration(request.generation());
    sealedGeneration = request.generation();
    sealId = request.sealId();
    return true;
  }

  /** Stops the server, and leaves the logs only to a rebuild. */
  synchronized boolean handleDetach(KnownClusterState.Adoption adoption) throws IOException {
    checkOpen();
    checkNotReplaying();
    stopMember();
    discardInstallation();
    provideSpace();
    sealedGeneration = 0;
    store.detachLogs();
    loggedVersions = List.of();
    knownState.detachHandler().accept(adoption);
    return true;
  }

  synchronized boolean handleInstall(InstallRequest request) throws IOException {
    if (!request.generation().sealId().equals(sealId)
        || !RecoveryRules.isSealed(
            createReport(), request.generation().history().computeGeneration())) {
      return false;
    }
    checkSuccessor(request.generation().history());
    installChunk(request);
    return true;
  }

  synchronized Member handleJoin(JoinRequest request) throws IOException {
    retryFailures();
    GenerationHistory history = request.history();
    checkCluster(history.clusterId());
    if (request.catalogId() != null
        && !knownState.findCatalogId().orElse(request.catalogId()).equals(request.catalogId())) {
      throw new DeltaspanException(
          ErrorCode.CONFLICT, endpoint.getAddress() + " belongs to another cluster");
    }
    RaftMember running = member;
    if (running == null || !isReusable(running, request)) {
      checkNotReplaying();
      checkSuccessor(history);
      stopMember();
      checkSuccessor(history);
      provideSpace();
      Member joining =
          Member.createAt(endpoint.getAddress()).withPredecessor(request.predecessor());
      running = startMember(store.createMember(joining, history), List.of());
    }
    running.recordLeaderContact();
    return running.getDirectory().member();
  }

  /** Ratis fails if it sends a new member's first snapshot to a log that already has entries. */
  private static boolean isReusable(RaftMember running, JoinRequest request) {
    if (!running.isAlive() || !running.getDirectory().history().equals(request.history())) {
      return false;
    }
    if (running.getTerm() > request.term()) {
      throw new DeltaspanException(ErrorCode.UNAVAILABLE, "term " + request.term() + " has ended");
    }
    Member local = running.getDirectory().member();
    return local.equals(request.voter())
        || (running.isUnused() && local.hasPredecessor(request.predecessor()));
  }

  /** Starts a new cluster with this node as its only voter, if the marker still asks for that. */
  synchronized void bootstrapCluster() throws IOException {
    if (isBootstrapPending()) {
      GenerationHistory history = GenerationHistory.createCluster(UUID.randomUUID().toString());
      List<Member> members = List.of(Member.createAt(endpoint.getAddress()));
      installChunk(
          new InstallRequest(new Generation(history, members, sealId), 0, new byte[0], true));
    }
  }

  synchronized void cancelBootstrap() throws IOException {
    store.clearBootstrap();
  }

  /**
   * Applies all entries of the stopped log {@code source}, and writes the state to {@code output}.
   * This can take long, so surveys continue meanwhile, and no member starts.
   *
   * @param stateUpdate changes the state before it is written
   */
  void replayLog(LogSummary source, Consumer<ReplicatedState> stateUpdate, OutputStream output)
      throws IOException {
    MemberDirectory directory = startReplay(source);
    boolean replayed = false;
    try {
      replayed = StoredLog.readLog(directory, state).equals(Optional.of(source));
      if (!replayed) {
        throw new IOException("the log in " + directory.path() + " has changed");
      }
      stateUpdate.accept(state);
      state.saveSnapshot(output);
      failedReplayCount.set(0);
    } catch (RuntimeException | OutOfMemoryError failure) {
      if (failedReplayCount.incrementAndGet() > 1) {
        absentUntilNanos = System.nanoTime() + settings.getFlushTimeout().toNanos();
      }
      throw failure;
    } finally {
      synchronized (this) {
        replayDeadlineNanos = null;
        if (!replayed) {
          store.loadLog(directory.path());
        }
      }
    }
  }

  private synchronized MemberDirectory startReplay(LogSummary source) throws IOException {
    checkNotReplaying();
    MemberDirectory directory =
        Stream.of(store.getStoppedLogs(), store.getDetachedLogs())
            .flatMap(logs -> logs.entrySet().stream())
            .filter(stopped -> member == null && stopped.getValue().equals(source))
            .map(Map.Entry::getKey)
            .findAny()
            .orElseThrow(
                () ->
                    new IOException(
                        "the log of " + source.member() + " changed during a recovery"));
    long byteCount =
        settings.getSnapshotLogBytes()
            + StoredLog.findSnapshot(directory)
                .map(snapshot -> snapshot.file().toFile().length())
                .orElse(0L);
    store.cancelRestore();
    // After this time the other voters assume that the disk hangs, and recover without this node.
    replayDeadlineNanos = System.nanoTime() + settings.getCallTimeout(byteCount).toNanos();
    return directory;
  }

  /** Returns the cluster's fault tolerance, and replays the best log if only that has it. */
  synchronized int loadFaultTolerance() throws IOException {
    Optional<Integer> known = knownState.knownFaultTolerance().get();
    if (known.isEmpty()) {
      loadState();
    }
    return known.or(state::findFaultTolerance).orElse(knownState.faultToleranceOption());
  }

  synchronized List<String> describeNodes(List<String> addresses) throws IOException {
    loadState();
    return addresses.stream().map(state::describeNode).toList();
  }

  /** Replays the best log, once, if no server has filled the state. */
  private void loadState() throws IOException {
    if (!isStateLoaded
        && state.findFaultTolerance().isEmpty()
        && member == null
        && !store.getStoppedLogs().isEmpty()) {
      checkNotReplaying();
      MemberDirectory directory =
          Collections.max(
                  store.getStoppedLogs().entrySet(),
                  Comparator.comparing(stopped -> stopped.getValue().last()))
              .getKey();
      store.cancelRestore();
      try {
        var _ = StoredLog.readLog(directory, state);
        isStateLoaded = true;
      } catch (IOException failure) {
        store.loadLog(directory.path());
        throw failure;
      }
    }
  }

  /** Compares the local logs with the {@code servers} that a node without a leader has found. */
  synchronized void checkLogs(List<ServerStatus> servers) throws IOException {
    if (replayDeadlineNanos != null) {
      return;
    }
    for (ServerStatus server : servers) {
      // A copy that the leader refuses needs its log for a rebuild.
      if (server.leaderActive()
          && server.applied().isAfter(LogPosition.ORIGIN)
          && knownState.isRegistered().getAsBoolean()) {
        store.retainMovedLogs();
      }
      releaseIfRemoved(server);
    }
  }

  /** Stops the server and deletes every log if {@code remote} proves that the node was removed. */
  private void releaseIfRemoved(ServerStatus remote) throws IOException {
    VoterReport local = createReport();
    boolean isLeaderless =
        local.server() == null
            ? !local.logs().isEmpty() && !local.logUnreadable()
            : !local.server().leaderActive();
    // A sole voter adds several members at once, and has no quorum if they stop just before that.
    boolean mayBeAdded =
        member != null && hasObsoleteLogs && remote.appliedConfiguration().members().size() == 1;
    if (isLeaderless && !mayBeAdded && RecoveryRules.isRemoved(local, remote)) {
      stopMember();
      if (RecoveryRules.isRemoved(createReport(), remote)) {
        LOG.info("{} is no longer a voter", endpoint.getAddress());
        sealedGeneration = 0;
        store.removeMembers(null, remote.history());
      }
    }
  }

  /** Releases a server that failed, and removes the logs that the running member replaced. */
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
        store.removeMembers(running.getDirectory().path(), status.history());
        hasObsoleteLogs = false;
      }
    }
    if (!closed) {
      store.scrubPromise();
    }
    retryFailures();
  }

  /** A member that has a leader needs no earlier log. */
  private synchronized void retryFailures() {
    if (!closed
        && store.needsRetry()
        && findMember().filter(running -> running.getStatus().leaderActive()).isEmpty()) {
      store.retryFailures();
    }
  }

  synchronized void closeHost() throws IOException {
    closed = true;
    notifyAll();
    stopMember();
    discardInstallation();
  }

  /** Makes room for a new log. Without a reserve, the only spare bytes are in the old one. */
  private void provideSpace() {
    settings.spaceProvider().accept(0);
    store.removePaddingIfFull(settings.getPaddingBytes());
  }

  private void installChunk(InstallRequest request) throws IOException {
    checkOpen();
    settings.spaceProvider().accept(request.chunk().length);
    Generation generation = request.generation();
    if (request.offset() == 0 && installation == null) {
      Configuration configuration = Configuration.of(generation.members());
      Member local = configuration.findMember(endpoint.getAddress()).orElseThrow();
      MemberDirectory directory = store.createMember(local, generation.history());
      LogPosition start = generation.history().computeStart();
      installation = new Installation(directory, directory.createSnapshot(start, configuration), 0);
    }
    Installation current = installation;
    if (current == null || current.nextOffset() != request.offset()) {
      throw new IOException("the chunk at offset " + request.offset() + " is out of order");
    }
    try {
      current.snapshot().getBody().write(request.chunk());
      installation =
          new Installation(
              current.directory(), current.snapshot(), request.offset() + request.chunk().length);
      if (request.last()) {
        checkNotReplaying();
        current.snapshot().commitFile();
        startMember(current.directory(), generation.members());
      }
    } catch (IOException failure) {
      discardInstallation();
      throw failure;
    }
  }

  private void discardInstallation() throws IOException {
    Installation current = installation;
    installation = null;
    if (current != null) {
      current.snapshot().close();
    }
  }

  private RaftMember startMember(MemberDirectory directory, List<Member> initialMembers)
      throws IOException {
    checkOpen();
    sealedGeneration = 0;
    notifyAll();
    try {
      discardInstallation();
      store.clearBootstrap();
      store.cancelRestore();
      RaftMember started =
          new RaftMember(directory, initialMembers, endpoint, state, listener, settings, stalls);
      member = started;
      writtenLogs.add(Map.entry(directory.member(), directory.history().computeGeneration()));
      hasObsoleteLogs = true;
      LOG.info(
          "started {} in generation {}",
          directory.member(),
          directory.history().computeGeneration());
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
      CachedLog cached = running.stopServer();
      listener.stopLeading();
      if (!closed) {
        store.loadLog(cached, state);
      }
    }
  }

  /** Throws unless {@code history} continues every local log, and has every commit seen here. */
  private void checkSuccessor(GenerationHistory history) {
    long generation = history.computeGeneration();
    VoterReport local = createReport();
    if (local.logs().stream().anyMatch(log -> log.last().generation() > generation)
        || store.hasUnreadableLogAfter(generation)) {
      throw new DeltaspanException(
          ErrorCode.UNAVAILABLE, "generation " + generation + " is obsolete");
    }
    if (!local.isContinuedBy(history)) {
      throw new DeltaspanException(
          ErrorCode.UNAVAILABLE,
          "generation %d lacks a commit that %s has seen".formatted(generation, local.address()));
    }
  }

  private void checkCluster(String clusterId) throws IOException {
    checkOpen();
    if (RecoveryRules.streamAttachedLogs(List.of(createReport()))
        .anyMatch(log -> !log.history().clusterId().equals(clusterId))) {
      throw new DeltaspanException(
          ErrorCode.CONFLICT, endpoint.getAddress() + " is a voter of another cluster");
    }
  }

  private void checkNotReplaying() throws IOException {
    if (replayDeadlineNanos != null) {
      throw new IOException(endpoint.getAddress() + " is replaying its log");
    }
  }

  private void checkOpen() throws IOException {
    if (closed) {
      throw new IOException("the log at " + endpoint.getAddress() + " is closed");
    }
  }
}
