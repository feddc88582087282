package io.deltaspan.consensus;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.DurableFiles;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.consensus.ReplicatedLog.LeadershipListener;
import io.deltaspan.consensus.VoterMethods.RaftMessage;
import io.deltaspan.consensus.VoterReport.ServerStatus;
import io.deltaspan.transport.RpcEndpoint;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.SnapshotManagementRequest;
import org.apache.ratis.protocol.exceptions.ResourceUnavailableException;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.function.CheckedSupplier;
import org.jspecify.annotations.Nullable;

/** One run of a Ratis server, in a new directory. Only voters load this class, and Ratis. */
final class RaftMember {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(60);

  private final MemberDirectory directory;
  private final LogSettings settings;
  private final EndpointRpc rpc;
  private final StateAdapter adapter;
  private final RaftServer server;
  private final RaftServer.Division division;
  private final ClientId clientId = ClientId.randomId();
  private final AtomicLong nextCallId = new AtomicLong();

  /** Starts the server. {@code initialMembers} is empty for a member that a leader will add. */
  RaftMember(
      MemberDirectory directory,
      List<Member> initialMembers,
      RpcEndpoint endpoint,
      ReplicatedState state,
      LeadershipListener listener,
      LogSettings settings)
      throws IOException {
    this.directory = directory;
    this.settings = settings;
    StorageSync storageSync = new StorageSync(directory);
    rpc = new EndpointRpc(endpoint, directory.lineage().computeGeneration(), settings, storageSync);
    adapter = new StateAdapter(directory, state, storageSync, listener);

    server =
        RaftServer.newBuilder()
            .setServerId(RaftPeerId.valueOf(directory.member().id()))
            .setGroup(RaftGroup.valueOf(RatisTypes.GROUP_ID, RatisTypes.toPeers(initialMembers)))
            .setOption(RaftStorage.StartupOption.RECOVER)
            .setProperties(RatisProperties.createProperties(directory.path(), settings))
            .setParameters(EndpointRpcType.createParameters(rpc))
            .setStateMachine(adapter)
            .build();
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
      long term = directory.lineage().computeStart().term();
      storage.getMetadataFile().persist(RaftStorageMetadata.valueOf(term, null));
    }
    DurableFiles.syncDirectory(directory.getGroupDirectory());
  }

  MemberDirectory getDirectory() {
    return directory;
  }

  /** Returns false once Ratis has closed itself, after a storage error or its removal. */
  boolean isAlive() {
    return division.getInfo().isAlive();
  }

  boolean isLeader() {
    return division.getInfo().isLeaderReady();
  }

  boolean isStopped(Member member) {
    return rpc.isStopped(member);
  }

  void recordLeaderContact() {
    rpc.recordLeaderContact();
  }

  byte[] handleMessage(RaftMessage message) throws IOException {
    return rpc.handleMessage(message);
  }

  Optional<String> findLeaderAddress() {
    return Optional.ofNullable(division.getInfo().getLeaderId())
        .map(leaderId -> division.getRaftConf().getPeer(leaderId))
        .map(RaftPeer::getAddress);
  }

  /** Returns the last configuration in the log, committed or not. */
  Configuration getConfiguration() {
    RaftConfiguration configuration = division.getRaftConf();
    return new Configuration(
        RatisTypes.toMembers(configuration.getCurrentPeers()),
        RatisTypes.toMembers(configuration.getPreviousPeers()));
  }

  ServerStatus getStatus() {
    StateAdapter.Progress progress = adapter.getProgress();
    boolean committed = progress.position().isAfter(directory.lineage().computeStart());
    return new ServerStatus(
        directory.member(),
        directory.lineage(),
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
                directory.member(), directory.lineage(), last, committed, configuration));
  }

  private @Nullable TermIndex findLastEntry() {
    try {
      return division.getRaftLog().getLastEntryTermIndex();
    } catch (IllegalStateException _) {
      // The server has just closed itself; VoterHost will read the log from its files.
      return null;
    }
  }

  CompletableFuture<byte[]> submitCommand(byte[] command) {
    return submitMessage(RatisTypes.toMessage(command));
  }

  /**
   * Commits an empty entry. The linearizable read of Ratis skips its heartbeats when the commit
   * index is unchanged, so it succeeds on a deposed leader.
   */
  CompletableFuture<byte[]> commitBarrier() {
    return submitMessage(RatisTypes.BARRIER);
  }

  /** Commits {@code members} as the configuration if it is still {@code expected}. */
  CompletableFuture<byte[]> setMembers(List<Member> expected, List<Member> members) {
    SetConfigurationRequest.Arguments arguments =
        SetConfigurationRequest.Arguments.newBuilder()
            .setMode(SetConfigurationRequest.Mode.COMPARE_AND_SET)
            .setServersInCurrentConf(RatisTypes.toPeers(expected))
            .setServersInNewConf(RatisTypes.toPeers(members))
            .build();
    return sendRequest(
        () ->
            server.setConfigurationAsync(
                new SetConfigurationRequest(
                    clientId,
                    server.getId(),
                    RatisTypes.GROUP_ID,
                    nextCallId.incrementAndGet(),
                    arguments)));
  }

  /** Ratis triggers snapshots by entry count only, which does not bound a log of large entries. */
  boolean needsSnapshot() {
    return adapter.getBytesSinceSnapshot() > 4L * settings.segmentBytes();
  }

  CompletableFuture<byte[]> takeSnapshot() {
    long minimumEntryCount = 1;
    return sendRequest(
        () ->
            server.snapshotManagementAsync(
                SnapshotManagementRequest.newCreate(
                    clientId,
                    server.getId(),
                    RatisTypes.GROUP_ID,
                    nextCallId.incrementAndGet(),
                    REQUEST_TIMEOUT.toMillis(),
                    minimumEntryCount)));
  }

  /** Stops the server. Its messages stop first, so its files hold all that it acknowledged. */
  void stopServer() throws IOException {
    rpc.close();
    try {
      server.close();
    } finally {
      adapter.detachState();
    }
  }

  private CompletableFuture<byte[]> submitMessage(Message message) {
    return sendRequest(
        () ->
            server.submitClientRequestAsync(
                RaftClientRequest.newBuilder()
                    .setClientId(clientId)
                    .setServerId(server.getId())
                    .setGroupId(RatisTypes.GROUP_ID)
                    .setCallId(nextCallId.incrementAndGet())
                    .setMessage(message)
                    .setType(RaftClientRequest.writeRequestType())
                    .build()));
  }

  /** Completes the result on a new thread, so that callbacks cannot block a Ratis thread. */
  private static CompletableFuture<byte[]> sendRequest(
      CheckedSupplier<CompletableFuture<RaftClientReply>, IOException> request) {
    try {
      return request
          .get()
          .copy()
          .orTimeout(REQUEST_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
          .handleAsync(RaftMember::extractResponse, Thread::startVirtualThread);
    } catch (IOException | RuntimeException failure) {
      return CompletableFuture.failedFuture(convertFailure(failure));
    }
  }

  private static byte[] extractResponse(RaftClientReply reply, @Nullable Throwable failure) {
    if (failure != null || !reply.isSuccess()) {
      throw convertFailure(failure != null ? failure : reply.getException());
    }
    Message message = reply.getMessage();
    return message == null ? new byte[0] : message.getContent().toByteArray();
  }

  private static DeltaspanException convertFailure(Throwable failure) {
    Throwable cause =
        failure instanceof CompletionException && failure.getCause() != null
            ? failure.getCause()
            : failure;
    ErrorCode code =
        cause instanceof ResourceUnavailableException ? ErrorCode.BUSY : ErrorCode.UNAVAILABLE;
    return new DeltaspanException(code, "the Raft request failed: " + cause, cause);
  }
}
