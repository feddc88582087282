package io.deltaspan.consensus;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Futures;
import io.deltaspan.common.StallDetector;
import io.deltaspan.consensus.RecoveryCoordinator.Refusal;
import io.deltaspan.transport.rpc.RpcEndpoint;
import io.deltaspan.transport.rpc.RpcMethod;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link ReplicatedLog} on Apache Ratis. {@link RecoveryRules} explains how voters restart. A
 * node that is not a voter runs one idle thread and loads no Ratis class.
 */
public final class RatisLog implements ReplicatedLog {
  private static final Logger LOG = LoggerFactory.getLogger(RatisLog.class);

  /** The parts that exist once the stored logs have been read. */
  private record Voter(
      VoterHost host,
      VoterClient client,
      RecoveryCoordinator coordinator,
      LogRebuilder rebuilder,
      StateSender sender) {}

  /** A remote call's handler. */
  private interface Handler<Q, R> {
    R handleRequest(Voter voter, Q request) throws IOException;
  }

  private final Path directory;
  private final RpcEndpoint endpoint;
  private final KnownClusterState knownState;
  private final LogSettings settings;
  private final LeadershipEvents events;
  private final MembershipManager membership;
  private final CompletableFuture<Voter> loadedVoter = new CompletableFuture<>();

  private final CountDownLatch closeSignal = new CountDownLatch(1);
  private final SingleTaskRunner maintenance = new SingleTaskRunner(RatisLog::createThread);
  private final StallDetector stalls = new StallDetector();
  private final AtomicLong sealCount = new AtomicLong();
  private final VoterContacts contacts = new VoterContacts();
  private volatile Refusal refusal = Refusal.NONE;

  /** Why this node failed its part of a recovery, since it last knew a leader. */
  private volatile String writeFailure = "";

  private RatisLog(
      Path directory,
      RpcEndpoint endpoint,
      KnownClusterState knownState,
      LeadershipListener listener,
      LogSettings settings) {
    this.directory = directory;
    this.endpoint = endpoint;
    this.knownState = knownState;
    this.settings =
        settings.withSpaceProvider(
            byteCount -> {
              try (var _ = stalls.startOperation()) {
                settings.spaceProvider().accept(byteCount);
              }
            });
    this.events = new LeadershipEvents(listener);
    this.membership = new MembershipManager(endpoint, knownState, settings);
  }

  /**
   * Marks {@code directory} so that its next start becomes the first voter of a new cluster. It has
   * no effect if the directory has belonged to a voter, or if a seed node has a log at that start.
   */
  public static void formatCluster(Path directory) {
    try {
      VoterStore.markBootstrap(directory);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Leaves the logs in {@code directory}, which no node may be using, only to a rebuild. */
  public static void detachLogs(Path directory) {
    try {
      VoterStore.markDetached(directory);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /**
   * Starts this node's access to the log, without blocking. Every node calls it.
   *
   * @param spaceProvider receives the size of each write before it starts, and may free disk space
   */
  public static ReplicatedLog start(
      Path directory,
      RpcEndpoint endpoint,
      KnownClusterState knownState,
      ReplicatedState state,
      LeadershipListener listener,
      LongConsumer spaceProvider) {
    LogSettings settings =
        LogSettings.DEFAULT
            .scaleTimeouts(endpoint::getTimeoutScale)
            .withSpaceProvider(spaceProvider);
    return start(directory, endpoint, knownState, state, listener, settings);
  }

  static ReplicatedLog start(
      Path directory,
      RpcEndpoint endpoint,
      KnownClusterState knownState,
      ReplicatedState state,
      LeadershipListener listener,
      LogSettings settings) {
    RatisLog log =
        new RatisLog(directory.toAbsolutePath(), endpoint, knownState, listener, settings);
    log.registerMethod(VoterMethods.SURVEY, (voter, caller) -> voter.host.handleSurvey(caller));
    log.registerMethod(VoterMethods.SEAL, log::handleSeal);
    log.registerMethod(VoterMethods.INSTALL, (voter, chunk) -> voter.host.handleInstall(chunk));
    log.registerMethod(VoterMethods.JOIN, (voter, request) -> voter.host.handleJoin(request));
    log.registerMethod(VoterMethods.VERIFY, (voter, request) -> voter.host.handleVerify(request));
    log.registerMethod(
        VoterMethods.READ_STATE, (voter, request) -> voter.sender.handleRead(request));
    log.registerMethod(
        VoterMethods.DESCRIBE_NODES,
        (voter, addresses) -> voter.host.describeNodes(List.of(addresses)).toArray(String[]::new));
    log.registerMethod(VoterMethods.DETACH, (voter, adoption) -> voter.host.handleDetach(adoption));
    log.registerMethod(
        VoterMethods.ADOPT, (voter, adoption) -> voter.coordinator.handleAdopt(adoption));
    log.registerMethod(
        VoterMethods.REBUILD, (voter, addresses) -> voter.rebuilder.handleRebuild(addresses));
    log.registerMethod(
        VoterMethods.CHECK_SOLE_VOTER, (voter, _) -> voter.client.isSoleVoterRefused());
    log.registerMethod(
        VoterMethods.RAFT, (voter, message) -> voter.host.handleRaftMessage(message));
    Thread.ofPlatform().name("voter").daemon().start(() -> log.runVoter(state));
    return log;
  }

  @Override
  public CompletableFuture<byte[]> submitCommand(byte[] command) {
    if (command.length > LogSettings.MAX_COMMAND_BYTES) {
      return createFailure(
          ErrorCode.TOO_LARGE,
          "a command of %d bytes exceeds the limit of %d"
              .formatted(command.length, LogSettings.MAX_COMMAND_BYTES));
    }
    settings.spaceProvider().accept(command.length);
    return callLeader(leader -> leader.getClient().submitCommand(command));
  }

  @Override
  public CompletableFuture<Void> confirmLeadership() {
    return callLeader(RaftMember::confirmLeadership);
  }

  @Override
  public Optional<String> findLeaderAddress() {
    return findMember().flatMap(RaftMember::findLeaderAddress);
  }

  @Override
  public String getRefusalReason() {
    String reason = refusal.reason();
    return reason.isEmpty() ? writeFailure : reason;
  }

  @Override
  public boolean isWaitingForVoters() {
    return refusal.waitsForVoters();
  }

  @Override
  public int recordContact(Contact contact) {
    return contacts.recordSearch(contact);
  }

  @Override
  public boolean hasContactSince(String incarnation, long timeNanos) {
    return contacts.hasSearchedSince(incarnation, timeNanos);
  }

  @Override
  public List<String> getVoterAddresses() {
    return findMember().map(member -> member.getConfiguration().listAddresses()).orElse(List.of());
  }

  @Override
  public List<String> getRejoiningAddresses() {
    return findMember().stream()
        .flatMap(leader -> leader.getConfiguration().members().stream().filter(leader::isStopped))
        .map(Member::address)
        .toList();
  }

  @Override
  public CompletableFuture<Void> changeVoters(List<String> addresses) {
    List<String> voters = List.copyOf(addresses);
    if (voters.isEmpty() || Set.copyOf(voters).size() < voters.size()) {
      return createFailure(
          ErrorCode.INVALID_INPUT, "addresses must be distinct and not empty, but are " + voters);
    }
    return callLeader(
        leader ->
            CompletableFuture.runAsync(
                () -> membership.changeVoters(leader, voters), task -> createThread(task).start()));
  }

  @Override
  public CompletableFuture<?> transferLeadership(String address) {
    return callLeader(
        leader ->
            leader
                .getConfiguration()
                .findMember(address)
                .map(
                    successor ->
                        leader
                            .getClient()
                            .transferLeadership(successor, settings.getLeaderTimeout()))
                .orElseGet(
                    () -> createFailure(ErrorCode.UNAVAILABLE, address + " is not a voter")));
  }

  @Override
  public CompletableFuture<VoterCheck> checkVoters() {
    return callLeader(membership::checkVoters);
  }

  @Override
  public RecoveryPlan recoverLog(@Nullable String recoveryId) {
    try {
      return Futures.awaitResult(loadedVoter).coordinator.requestRecovery(recoveryId);
    } catch (IOException failure) {
      throw new DeltaspanException(ErrorCode.UNAVAILABLE, failure.toString(), failure);
    }
  }

  @Override
  public CatalogVersion getLeaderVersion() {
    VoterReport.ServerStatus status =
        Futures.awaitResult(
            callLeader(leader -> CompletableFuture.completedFuture(leader.getStatus())));
    return new CatalogVersion(status.history(), status.applied());
  }

  @Override
  public List<CatalogVersion> listLoggedVersions() {
    return loadedVoter
        .handle(
            (voter, _) ->
                voter == null ? List.<CatalogVersion>of() : voter.host.getLoggedVersions())
        .join();
  }

  @Override
  public CompletableFuture<Boolean> adoptNode(String address, String clusterId) {
    return endpoint.call(
        address,
        VoterMethods.ADOPT,
        new KnownClusterState.Adoption(clusterId, endpoint.getAddress(), getLeaderVersion()),
        settings.getCallTimeout(0));
  }

  @Override
  public Rebuild rebuildLog(boolean dryRun) {
    return Futures.awaitResult(loadedVoter).rebuilder.rebuildLog(dryRun);
  }

  @Override
  public void close() {
    closeSignal.countDown();
    try {
      Futures.awaitResult(loadedVoter).host.closeHost();
    } catch (IOException | DeltaspanException failure) {
      LOG.warn("the log at {} did not close cleanly", endpoint.getAddress(), failure);
    }
    events.closeEvents();
  }

  /** A seal outdates the refusal, also that of a running survey, which clients take as final. */
  private boolean handleSeal(Voter voter, VoterMethods.SealRequest request) throws IOException {
    boolean isSealed = voter.host.handleSeal(request);
    if (isSealed) {
      sealCount.incrementAndGet();
      refusal = Refusal.NONE;
    }
    return isSealed;
  }

  private void runVoter(ReplicatedState state) {
    VoterHost host;
    try {
      VoterStore store = new VoterStore(directory, endpoint.getAddress());
      host = new VoterHost(store, endpoint, state, events, settings, knownState, stalls, contacts);
      var _ = host.createReport();
    } catch (RuntimeException | OutOfMemoryError failure) {
      LOG.error("cannot read {}; this node cannot be a voter", directory, failure);
      refusal = new Refusal(failure.toString(), false);
      loadedVoter.completeExceptionally(failure);
      return;
    }
    VoterClient client = new VoterClient(host, endpoint, knownState, settings);

    RecoveryCoordinator coordinator =
        new RecoveryCoordinator(host, endpoint, client, settings, contacts);
    loadedVoter.complete(
        new Voter(
            host,
            client,
            coordinator,
            new LogRebuilder(host, endpoint, client, coordinator, settings),
            new StateSender(host, settings)));
    try {
      do {
        if (!host.hasVoterRole()) {
          refusal = Refusal.NONE;
        }
        host.awaitVoterRole();
        runRound(host, coordinator);
      } while (!closeSignal.await(settings.getPollInterval().toNanos(), TimeUnit.NANOSECONDS));
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void runRound(VoterHost host, RecoveryCoordinator coordinator) {
    try {
      try (var _ = stalls.startOperation()) {
        host.maintainMember();
      }
      events.stopLeadingUnless(() -> findLeader().isPresent());

      RaftMember member = host.findMember().orElse(null);
      if (member != null) {
        member.checkProgress();
        member.checkLeader();
        member.stepDownWithoutQuorum();
        startMaintenance(member);
      }
      if (findLeaderAddress().isPresent()) {
        writeFailure = "";
      }
      long seenSealCount = sealCount.get();
      Refusal latest = coordinator.runRound();
      refusal = sealCount.get() == seenSealCount ? latest : Refusal.NONE;
    } catch (IOException | RuntimeException | OutOfMemoryError failure) {
      if (closeSignal.getCount() > 0) {
        LOG.warn(
            "voter maintenance at {} failed and will be retried", endpoint.getAddress(), failure);
      }
    }
  }

  /** Runs the tasks that wait for Ratis on their own thread, so that they cannot delay surveys. */
  private void startMaintenance(RaftMember member) {
    boolean needsRepair = member.isLeader() && membership.needsRepair(member);
    if (needsRepair || member.needsSnapshot()) {
      maintenance.startIfIdle(
          () -> {
            try {
              if (member.needsSnapshot()) {
                Futures.awaitResult(
                    member
                        .getClient()
                        .takeSnapshot()
                        .orTimeout(
                            settings.getCallTimeout(member.measureSnapshotBytes()).toSeconds(),
                            TimeUnit.SECONDS));
              }
              if (needsRepair) {
                membership.repairMembers(member);
              }
            } catch (DeltaspanException failure) {
              LOG.warn("a snapshot failed and will be retried: {}", failure.getMessage());
            }
          });
    }
  }

  private <T> CompletableFuture<T> callLeader(Function<RaftMember, CompletableFuture<T>> call) {
    RaftMember leader = findLeader().orElse(null);
    if (leader == null) {
      String reason = getRefusalReason();
      return createFailure(
          ErrorCode.UNAVAILABLE,
          endpoint.getAddress() + " is not the leader" + (reason.isEmpty() ? "" : ": " + reason));
    }
    return call.apply(leader);
  }

  private Optional<RaftMember> findLeader() {
    return findMember().filter(RaftMember::isLeader);
  }

  Optional<RaftMember> findMember() {
    return loadedVoter.state() == Future.State.SUCCESS
        ? loadedVoter.resultNow().host.findMember()
        : Optional.empty();
  }

  private <Q, R> void registerMethod(RpcMethod<Q, R> method, Handler<Q, R> handler) {
    endpoint.register(
        method,
        request -> {
          try {
            return handler.handleRequest(Futures.awaitResult(loadedVoter), request);
          } catch (IOException failure) {
            if (method.equals(VoterMethods.SEAL) || method.equals(VoterMethods.INSTALL)) {
              writeFailure = endpoint.getAddress() + " cannot write its log: " + failure;
            }
            throw new DeltaspanException(ErrorCode.UNAVAILABLE, failure.toString(), failure);
          }
        });
  }

  private static Thread createThread(Runnable task) {
    return Thread.ofPlatform().name("voter-maintenance").daemon().unstarted(task);
  }

  private static <T> CompletableFuture<T> createFailure(ErrorCode code, String message) {
    return CompletableFuture.failedFuture(new DeltaspanException(code, message));
  }
}
