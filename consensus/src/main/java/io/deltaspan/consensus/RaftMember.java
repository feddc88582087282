package io.deltaspan.consensus;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.DurableFiles;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.StallDetector;
import io.deltaspan.consensus.ReplicatedLog.LeadershipListener;
import io.deltaspan.consensus.VoterMethods.RaftMessage;
import io.deltaspan.consensus.VoterReport.ServerStatus;
import io.deltaspan.transport.rpc.RpcEndpoint;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLogBase;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.util.SizeInBytes;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One run of a Ratis server, in a new directory. Only voters load this class, and Ratis. */
final class RaftMember {
  private static final Logger LOG = LoggerFactory.getLogger(RaftMember.class);

  private final MemberDirectory directory;
  private final LogSettings settings;
  private final EndpointRpc rpc;
  private final StateAdapter adapter;
  private final RatisWatchdog watchdog;
  private final RaftServer server;
  private final RaftServer.Division division;
  private final LocalRaftClient client;
  private final LogScrubber scrubber;
  private final CommitMark commitMark;
  private final EarlyElection earlyElection;

  /** Starts the server. {@code initialMembers} is empty for a member that a leader will add. */
  RaftMember(
      MemberDirectory directory,
      List<Member> initialMembers,
      RpcEndpoint endpoint,
      ReplicatedState state,
      LeadershipListener listener,
      LogSettings settings,
      StallDetector stalls)
      throws IOException {
    this.directory = directory;
    this.settings = settings;
    StorageSync storageSync = new StorageSync(directory, stalls, this::closeRpc);
    commitMark = new CommitMark(directory);
    rpc = new EndpointRpc(endpoint, directory.history().computeGeneration(), settings, storageSync);
    adapter =
        new StateAdapter(
            directory,
            state,
            storageSync,
            this::getStoredCommitIndex,
            listener,
            rpc::close,
            () -> getClient().failPendingWrites(),
            settings.spaceProvider());
    watchdog =
        new RatisWatchdog(
            directory.member(),
            settings,
            () -> {
              rpc.close();
              // The thread that stops the server may be waiting for the disk.
              listener.stopLeading();
            });

    RaftProperties properties = RatisProperties.createProperties(directory.path(), settings);
    server =
        RaftServer.newBuilder()
            .setServerId(RaftPeerId.valueOf(directory.member().id()))
            .setGroup(RaftGroup.valueOf(RatisTypes.GROUP_ID, RatisTypes.toPeers(initialMembers)))
            .setOption(RaftStorage.StartupOption.RECOVER)
            .setProperties(properties)
            .setParameters(EndpointRpcType.createParameters(rpc))
            .setStateMachineRegistry(
                _ -> {
                  RatisProperties.setStepDownWait(properties, settings);
                  return adapter;
                })
            .setThreadGroup(watchdog.createThreadGroup())
            .build();
    client = new LocalRaftClient(server);
    try {
      server.start();
      division = server.getDivision(RatisTypes.GROUP_ID);
      if (!initialMembers.isEmpty() && adapter.getLatestSnapshot() == null) {
        throw new IOException("the first snapshot is missing from " + directory.path());
      }
    } catch (IOException | RuntimeException failure) {
      server.close();
      throw failure;
    }
    // Restoring a large state may have taken longer than the leader timeout.
    rpc.recordLeaderContact();
    earlyElection = new EarlyElection(this, division, rpc, settings);
    scrubber = new LogScrubber(directory, division, adapter, rpc, settings, stalls, commitMark);
    Thread.ofPlatform()
        .name("voter-watchdog")
        .daemon()
        .start(() -> watchdog.watchOperations(stalls, rpc::isClosed));
    Thread.ofPlatform().name("voter-scrubber").daemon().start(scrubber::runChecks);
  }

  /** Prepares a new directory for Ratis, which deletes the snapshots of an unformatted one. */
  static void formatStorage(MemberDirectory directory) throws IOException {
    try (RaftStorage storage =
        RaftStorage.newBuilder()
            .setDirectory(directory.getGroupDirectory().toFile())
            .setStorageFreeSpaceMin(SizeInBytes.ZERO)
            .setOption(RaftStorage.StartupOption.RECOVER)
            .build()) {
      storage.initialize();
      long term = directory.history().computeStart().term();
      storage.getMetadataFile().persist(RaftStorageMetadata.valueOf(term, null));
    }
    DurableFiles.syncDirectory(directory.getGroupDirectory());
    new CommitMark(directory).createFile();
    CommitMark.createSyncMark(directory).createFile();
    DurableFiles.syncDirectory(directory.path());
  }

  MemberDirectory getDirectory() {
    return directory;
  }

  /**
   * Returns false after a storage or thread failure, or the member's removal. Ratis itself keeps
   * running after a failed write: a leader closes only its log, and a follower closes nothing.
   */
  boolean isAlive() {
    return !rpc.isClosed()
        && division.getInfo().isAlive()
        && ((RaftLogBase) division.getRaftLog()).isOpened();
  }

  /** Called once per poll interval; ends {@link #isAlive} if writes or commits have stopped. */
  void checkProgress() {
    watchdog.checkCommitProgress(
        division.getInfo().isLeader() && (!isLeader() || client.probeWrites()),
        client.getCommittedWriteCount());
    TermIndex last = findLastEntry();
    if (last != null) {
      watchdog.checkFlushProgress(division.getRaftLog().getFlushIndex(), last.getIndex());
    }
  }

  void checkLeader() {
    earlyElection.checkLeader();
  }

  /** Returns whether the files hold the committed entry at {@code position}, or soon do. */
  boolean verifyEntry(LogPosition position) {
    long deadlineNanos = System.nanoTime() + settings.getLeaderTimeout().toNanos();
    while (division.getRaftLog().getFlushIndex() < position.index()
        || summarizeLog().filter(log -> !position.isAfter(log.last())).isEmpty()) {
      if (!isAlive() || System.nanoTime() - deadlineNanos > 0) {
        return false;
      }
      LockSupport.parkNanos(settings.getPollInterval().toNanos() / 30);
    }
    boolean isStored = scrubber.checkFiles(false) && isAlive();
    if (isStored) {
      commitMark.tryAdvanceIndex(position.index());
    }
    return isStored;
  }

  private void closeRpc() {
    rpc.close();
  }

  private long getStoredCommitIndex() {
    return scrubber.getStoredCommitIndex();
  }

  long getTerm() {
    return division.getInfo().getCurrentTerm();
  }

  /** Returns whether this member has no log and has never been sent one. */
  boolean isUnused() {
    return !rpc.hasReceivedWrite() && adapter.getLatestSnapshot() == null;
  }

  long measureSnapshotBytes() {
    return adapter.measureSnapshotBytes();
  }

  /** Describes the leader's progress with each follower, for error messages. */
  String describeFollowers() {
    return "match indexes %s, next indexes %s, applied index %d"
        .formatted(
            Arrays.toString(division.getInfo().getFollowerMatchIndices()),
            Arrays.toString(division.getInfo().getFollowerNextIndices()),
            division.getInfo().getLastAppliedIndex());
  }

  boolean isLeader() {
    return !rpc.isClosed() && division.getInfo().isLeaderReady();
  }

  boolean isStopped(Member member) {
    return rpc.isStopped(member);
  }

  boolean isResponsive(Member member) {
    return member.equals(directory.member()) || rpc.isResponsive(member);
  }

  LocalRaftClient getClient() {
    return client;
  }

  void recordLeaderContact() {
    rpc.recordLeaderContact();
  }

  byte[] handleMessage(RaftMessage message) throws IOException {
    return rpc.handleMessage(message);
  }

  Optional<String> findLeaderAddress() {
    return Optional.ofNullable(division.getInfo().getLeaderId())
        .filter(_ -> !rpc.isClosed())
        .map(leaderId -> division.getRaftConf().getPeer(leaderId))
        .map(RaftPeer::getAddress);
  }

  /** Returns the last configuration in the log, committed or not. */
  Configuration getConfiguration() {
    return RatisTypes.toConfiguration(division.getRaftConf());
  }

  ServerStatus getStatus() {
    StateAdapter.Progress progress = adapter.getProgress();
    boolean committed = progress.position().isAfter(directory.history().computeStart());
    return new ServerStatus(
        directory.member(),
        directory.history(),
        division.getInfo().isLeader()
            || rpc.getTimeSinceLeaderContact().compareTo(settings.getLeaderTimeout()) < 0,
        committed ? progress.position() : LogPosition.ORIGIN,
        progress.configuration());
  }

  /** Summarizes the log while it changes. Recovery relies only on the logs of stopped servers. */
  Optional<LogSummary> summarizeLog() {
    LogPosition committed = getStatus().applied();
    LogPosition last = adapter.getProgress().position();
    TermIndex entry = findLastEntry();
    if (entry != null && entry.getIndex() > last.index()) {
      last = directory.createPosition(entry.getTerm(), entry.getIndex());
    }
    Configuration configuration = getConfiguration();
    return configuration.members().isEmpty()
        ? Optional.empty()
        : Optional.of(
            new LogSummary(
                directory.member(), directory.history(), last, committed, configuration, null));
  }

  private @Nullable TermIndex findLastEntry() {
    try {
      return division.getRaftLog().getLastEntryTermIndex();
    } catch (IllegalStateException _) {
      // The server has just closed itself; VoterHost will read the log from its files.
      return null;
    }
  }

  /**
   * Completes once a quorum has shown, after this call, that it knows no later term, and the state
   * has every commit (Raft's ReadIndex). The linearizable read of Ratis skips its heartbeats when
   * the commit index is unchanged, so it proves no leadership.
   */
  CompletableFuture<Void> confirmLeadership() {
    long term = getTerm();
    long commitIndex = division.getRaftLog().getLastCommittedIndex();
    return confirmTerm(term)
        .thenComposeAsync(
            _ -> {
              if (!isLeader() || getTerm() != term) {
                throw new DeltaspanException(ErrorCode.UNAVAILABLE, "term " + term + " has ended");
              }
              LogPosition applied = adapter.getProgress().position();
              return applied.term() == term && applied.index() >= commitIndex
                  ? CompletableFuture.<Void>completedFuture(null)
                  : client.commitBarrier().thenAccept(_ -> {});
            },
            CallbackThreads.EXECUTOR);
  }

  private CompletableFuture<Void> confirmTerm(long term) {
    Configuration configuration = getConfiguration();
    Set<Member> confirmed = ConcurrentHashMap.newKeySet();
    CompletableFuture<Void> quorum = new CompletableFuture<>();
    Function<Member, CompletableFuture<Void>> probe =
        member ->
            rpc.probeMember(member.id())
                .thenAccept(
                    reply -> {
                      if (reply.term() <= term
                          && confirmed.add(member)
                          && configuration.hasQuorum(confirmed)) {
                        quorum.complete(null);
                      }
                    });
    CompletableFuture<?>[] probes =
        configuration.streamAllMembers().distinct().map(probe).toArray(CompletableFuture<?>[]::new);
    var _ =
        CompletableFuture.allOf(probes)
            .handle(
                (_, _) ->
                    quorum.completeExceptionally(
                        new DeltaspanException(
                            ErrorCode.UNAVAILABLE, "no quorum confirmed term " + term)));
    return quorum;
  }

  /** Ratis checks for a quorum only when it is idle, so it never steps down under steady load. */
  void stepDownWithoutQuorum() {
    Configuration configuration = getConfiguration();
    List<Member> responsive = configuration.streamAllMembers().filter(this::isResponsive).toList();
    if (isLeader() && !configuration.hasQuorum(responsive)) {
      boolean steppedDown =
          client
              .transferLeadership(null, settings.getLeaderTimeout())
              .handle((_, failure) -> failure == null)
              .join();
      if (steppedDown) {
        LOG.warn(
            "{} stepped down: only {} responded",
            directory.member().address(),
            Configuration.of(responsive).listAddresses());
      }
    }
  }

  /** Ratis triggers snapshots by entry count only, which does not bound a log of large entries. */
  boolean needsSnapshot() {
    return adapter.getBytesSinceSnapshot() > settings.getSnapshotLogBytes();
  }

  /**
   * Stops the server. Its messages stop first, so its files hold all that it acknowledged, even if
   * Ratis does not finish closing, unless they were damaged.
   */
  CachedLog stopServer() {
    rpc.close();
    List<LogEntryProto> entries = new CopyOnWriteArrayList<>();
    long flushIndex = division.getRaftLog().getFlushIndex();
    FutureTask<Boolean> closing =
        new FutureTask<>(
            () -> {
              try (server) {
                entries.addAll(listUnappliedEntries());
                commitMark.tryAdvanceIndex(scrubber.getStoredCommitIndex());
              }
              return true;
            });
    Thread.ofPlatform().name("voter-stop").daemon().start(closing);
    try {
      closing.get(settings.getCallTimeout(0).toSeconds(), TimeUnit.SECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } catch (ExecutionException | TimeoutException failure) {
      LOG.warn("{} did not stop cleanly", directory.member(), failure);
    }
    boolean consistent = adapter.detachState();
    client.failPendingRequests();
    return new CachedLog(
        directory,
        consistent ? adapter.getProgress() : null,
        getStatus().applied(),
        List.copyOf(entries),
        flushIndex);
  }

  /** Returns the entries after the last applied one, as far as they are cached or readable. */
  private List<LogEntryProto> listUnappliedEntries() {
    List<LogEntryProto> entries = new ArrayList<>();
    RaftLogBase log = (RaftLogBase) division.getRaftLog();
    try (var _ = log.readLock()) {
      long appliedIndex = adapter.getProgress().position().index();
      for (LogEntryProto entry = log.get(appliedIndex + 1);
          entry != null;
          entry = log.get(entry.getIndex() + 1)) {
        entries.add(entry);
      }
    } catch (IOException | RuntimeException failure) {
      LOG.debug("cannot read the last entries of {}", directory.member(), failure);
    }
    return entries;
  }
}
