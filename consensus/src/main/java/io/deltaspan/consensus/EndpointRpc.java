package io.deltaspan.consensus;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.consensus.VoterMethods.RaftMessage;
import io.deltaspan.transport.rpc.RpcEndpoint;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.ReentrantLock;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.apache.ratis.util.function.CheckedSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries one member's Raft messages over the node's {@link RpcEndpoint}, until it is closed. */
final class EndpointRpc implements RaftServerRpc, ServerFactory {
  /**
   * The state of a member.
   *
   * @param writing whether it is writing to its log
   * @param abandoned whether the leader of {@code term} refuses its connections
   * @param nextIndex the index after its last flushed entry
   */
  record ProbeReply(boolean writing, long term, boolean abandoned, long nextIndex) {
    byte[] encode() {
      return new ByteWriter()
          .putByte(writing ? 1 : 0)
          .putVarLong(term)
          .putByte(abandoned ? 1 : 0)
          .putVarLong(nextIndex)
          .toByteArray();
    }

    static ProbeReply decode(byte[] bytes) {
      ByteReader input = new ByteReader(bytes);
      return new ProbeReply(
          input.getByte() != 0, input.getVarLong(), input.getByte() != 0, input.getVarLong());
    }
  }

  private record Follower(LeaderState leader, FollowerInfo info, FollowerContact contact) {}

  private static final Logger LOG = LoggerFactory.getLogger(EndpointRpc.class);
  static final int PROBE = 0;
  private static final int REQUEST_VOTE = 1;
  static final int APPEND_ENTRIES = 2;
  private static final int INSTALL_SNAPSHOT = 3;
  private static final int START_ELECTION = 4;

  private final RpcEndpoint endpoint;
  private final long generation;
  private final LogSettings settings;
  private final StorageSync storageSync;
  private final Map<String, String> addressesById = new ConcurrentHashMap<>();
  private final Map<String, Follower> followersById = new ConcurrentHashMap<>();
  private final ElectionVotes votes = new ElectionVotes();
  private final Set<String> stoppedMemberIds = ConcurrentHashMap.newKeySet();

  /** Held from the arrival of an append or a snapshot chunk until its response. */
  private final ReentrantLock appendLock = new ReentrantLock();

  /**
   * Held by each request that can change the term or the log. Ratis releases its own lock between
   * an append's term check and its write, so a vote in between would overlook an entry that this
   * member then acknowledges (RATIS-2644).
   */
  private final ReentrantLock termLock = new ReentrantLock(true);

  private volatile @Nullable RaftServer server;
  private volatile @Nullable LeaderState electedLeader;
  private volatile boolean closed;
  private volatile boolean receivedWrite;
  private volatile long leaderContactNanos;
  private volatile long abandonedTerm = -1;
  private volatile @Nullable RaftPeerId lastLeaderId;
  private volatile boolean gracePeriodCancelled;

  EndpointRpc(
      RpcEndpoint endpoint, long generation, LogSettings settings, StorageSync storageSync) {
    this.endpoint = endpoint;
    this.generation = generation;
    this.settings = settings;
    this.storageSync = storageSync;
    recordLeaderContact();
  }

  boolean isClosed() {
    return closed;
  }

  boolean hasReceivedWrite() {
    return receivedWrite;
  }

  void recordLeaderContact() {
    leaderContactNanos = System.nanoTime();
    gracePeriodCancelled = false;
  }

  /** Returns the leader during its grace period. Ratis forgets it after the unscaled timeout. */
  @Nullable RaftPeerId findAwaitedLeader() {
    return isInGracePeriod() ? lastLeaderId : null;
  }

  /** Allows elections until the next contact with a leader. */
  void cancelGracePeriod() {
    gracePeriodCancelled = true;
  }

  private boolean isInGracePeriod() {
    Duration gracePeriod = settings.getGracePeriod();
    return gracePeriod.isPositive()
        && getTimeSinceLeaderContact().compareTo(settings.electionTimeout().plus(gracePeriod)) < 0;
  }

  Duration getTimeSinceLeaderContact() {
    return appendLock.isLocked()
        ? Duration.ZERO
        : Duration.ofNanos(System.nanoTime() - leaderContactNanos);
  }

  /** Returns whether the node of {@code member} last responded that it does not run that id. */
  boolean isStopped(Member member) {
    return stoppedMemberIds.contains(member.id());
  }

  /** Returns whether {@code member} responded to this leader within the leader timeout. */
  boolean isResponsive(Member member) {
    Follower follower = followersById.get(member.id());
    return follower != null && follower.contact().isResponsive();
  }

  /** Returns the response to {@code message}, once everything that it acknowledges is durable. */
  byte[] handleMessage(RaftMessage message) throws IOException {
    checkOpen();
    RaftServer target = Objects.requireNonNull(server);
    byte[] response =
        switch (message.kind()) {
          case PROBE -> describeMember(target.getDivision(RatisTypes.GROUP_ID)).encode();
          case REQUEST_VOTE ->
              handleVote(target, RequestVoteRequestProto.parseFrom(message.payload()))
                  .toByteArray();
          case START_ELECTION ->
              startElection(StartLeaderElectionRequestProto.parseFrom(message.payload()))
                  .toByteArray();
          case APPEND_ENTRIES, INSTALL_SNAPSHOT -> handleWrite(target, message);
          default -> throw new IOException("unknown Raft message kind " + message.kind());
        };
    checkOpen();
    return response;
  }

  private RequestVoteReplyProto handleVote(RaftServer target, RequestVoteRequestProto request)
      throws IOException {
    settings.spaceProvider().accept(0);
    // A pre-vote changes nothing.
    return request.getPreVote()
        ? target.requestVote(request)
        : callWithTermLock(() -> target.requestVote(request));
  }

  /** Makes this member a candidate in the next term, without a pre-vote. */
  StartLeaderElectionReplyProto startElection(StartLeaderElectionRequestProto request)
      throws IOException {
    return callWithTermLock(() -> Objects.requireNonNull(server).startLeaderElection(request));
  }

  private <T> T callWithTermLock(CheckedSupplier<T, IOException> call) throws IOException {
    Duration timeout = settings.getLeaderTimeout();
    try {
      if (!termLock.tryLock(timeout.toNanos(), TimeUnit.NANOSECONDS)) {
        throw new IOException("an earlier append or vote has not ended within " + timeout);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted behind an earlier append or vote");
    }
    try {
      return call.get();
    } finally {
      termLock.unlock();
    }
  }

  private ProbeReply describeMember(RaftServer.Division division) {
    long term = division.getInfo().getCurrentTerm();
    return new ProbeReply(
        appendLock.isLocked(),
        term,
        abandonedTerm == term,
        division.getRaftLog().getFlushIndex() + 1);
  }

  void setAbandonedTerm(long term) {
    abandonedTerm = term;
  }

  private byte[] handleWrite(RaftServer target, RaftMessage message) throws IOException {
    receivedWrite = true;
    recordLeaderContact();
    if (!appendLock.tryLock()) {
      throw new IOException("an earlier append is still in progress");
    }
    try {
      AppendEntriesRequestProto append =
          message.kind() == APPEND_ENTRIES
              ? AppendEntriesRequestProto.parseFrom(message.payload())
              : null;
      if (append == null || append.getEntriesCount() > 0) {
        settings.spaceProvider().accept(message.payload().length);
      }
      MessageLite reply =
          callWithTermLock(
              () ->
                  append != null
                      ? handleAppend(target, append)
                      : handleSnapshot(
                          target, InstallSnapshotRequestProto.parseFrom(message.payload())));
      return reply.toByteArray();
    } finally {
      recordLeaderContact();
      appendLock.unlock();
    }
  }

  private InstallSnapshotReplyProto handleSnapshot(
      RaftServer target, InstallSnapshotRequestProto request) throws IOException {
    // A snapshot replaces all entries, also later ones that were never committed.
    storageSync.unmarkEntriesAfter(0);
    InstallSnapshotReplyProto reply = target.installSnapshot(request);
    storageSync.syncSegmentNames();
    storageSync.syncSnapshotNames();
    return reply;
  }

  private AppendEntriesReplyProto handleAppend(RaftServer target, AppendEntriesRequestProto request)
      throws IOException {
    RaftServer.Division division = target.getDivision(RatisTypes.GROUP_ID);
    RaftLog log = division.getRaftLog();
    List<LogEntryProto> entries = request.getEntriesList();
    if (request.getLeaderTerm() >= division.getInfo().getCurrentTerm()) {
      lastLeaderId = RaftPeerId.valueOf(request.getServerRequest().getRequestorId());
      for (LogEntryProto entry : entries) {
        TermIndex stored = log.getTermIndex(entry.getIndex());
        if (stored != null && stored.getTerm() != entry.getTerm()) {
          // Ratis truncates the log at the first conflict.
          storageSync.unmarkEntriesAfter(entry.getIndex() - 1);
          break;
        }
      }
    }
    AppendEntriesReplyProto reply = target.appendEntries(request);
    boolean isAppended =
        reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS && !entries.isEmpty();
    storageSync.markEntries(
        isAppended ? Math.min(entries.getLast().getIndex(), log.getFlushIndex()) : 0);
    return reply;
  }

  @Override
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    if (request.getPreVote() && isInGracePeriod() && !gracePeriodCancelled) {
      throw new IOException("the leader's grace period has not ended");
    }
    settings.spaceProvider().accept(0);
    RequestVoteReplyProto reply =
        RequestVoteReplyProto.parseFrom(
            callMember(request.getServerRequest(), REQUEST_VOTE, request));
    if (!request.getPreVote() && reply.getServerReply().getSuccess()) {
      votes.recordVote(
          request.getCandidateTerm(), request.getServerRequest().getReplyId().toStringUtf8());
    }
    return reply;
  }

  @Override
  public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request)
      throws IOException {
    checkElected(request.getLeaderTerm());
    return AppendEntriesReplyProto.parseFrom(
        callMember(request.getServerRequest(), APPEND_ENTRIES, request));
  }

  @Override
  public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request)
      throws IOException {
    checkElected(request.getLeaderTerm());
    return InstallSnapshotReplyProto.parseFrom(
        callMember(request.getServerRequest(), INSTALL_SNAPSHOT, request));
  }

  /**
   * Reports a failed call as a refusal, so that the transfer times out. After an early exception,
   * Ratis would keep the transfer pending, and refuse all writes of the term (RATIS-2834).
   */
  @Override
  public StartLeaderElectionReplyProto startLeaderElection(
      StartLeaderElectionRequestProto request) {
    try {
      return StartLeaderElectionReplyProto.parseFrom(
          callMember(request.getServerRequest(), START_ELECTION, request));
    } catch (IOException | RuntimeException failure) {
      LOG.warn("cannot transfer the leadership: {}", failure.toString());
      return StartLeaderElectionReplyProto.getDefaultInstance();
    }
  }

  /** A sender that outlives its term reads the member's new one, in which it must not write. */
  private void checkElected(long term) throws IOException {
    if (term != votes.getWonTerm()) {
      throw new IOException(endpoint.getAddress() + " is not the leader of term " + term);
    }
  }

  private byte[] callMember(RaftRpcRequestProto header, int kind, MessageLite request)
      throws IOException {
    checkOpen();
    String memberId = header.getReplyId().toStringUtf8();
    byte[] payload = request.toByteArray();
    try {
      if (kind == REQUEST_VOTE) {
        // A granted vote resets the voter's election timer, even if the response is then lost. A
        // candidate that receives nothing would thereby keep the others from standing.
        probeMember(memberId).get();
      }
      Future<byte[]> response =
          sendMessage(memberId, kind, payload, settings.getCallTimeout(payload.length));
      byte[] reply = awaitResponse(memberId, response, payload.length);
      stoppedMemberIds.remove(memberId);
      checkOpen();
      recordResponse(memberId);
      return reply;
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted in a call to member " + memberId);
    } catch (ExecutionException failure) {
      DeltaspanException cause = DeltaspanException.from(failure);
      if (cause.getCode() == ErrorCode.NOT_FOUND) {
        stoppedMemberIds.add(memberId);
      } else {
        stoppedMemberIds.remove(memberId);
      }
      checkStaging(memberId);
      throw new IOException(cause.getMessage(), failure);
    }
  }

  /**
   * Ratis abandons a change of voters whose new member is dead only when the leader is idle, so
   * under steady load no later change could start. For a new member, this call just queues that
   * check.
   */
  private void checkStaging(String memberId) {
    Follower follower = followersById.get(memberId);
    if (follower != null && follower.leader().isFollowerBootstrapping(follower.info())) {
      follower.leader().onFollowerSuccessAppendEntries(follower.info());
    }
  }

  /**
   * Ratis sends no heartbeat to a follower while an append to it is pending. Probes keep a slow
   * disk from deposing the leader, and detect a cut link or a lost message before the timeout.
   */
  private byte[] awaitResponse(String memberId, Future<byte[]> response, int requestBytes)
      throws IOException, InterruptedException, ExecutionException {
    Duration transferTimeout = settings.getLeaderTimeout().plusSeconds(requestBytes >> 20);
    long remainingIdleProbes = transferTimeout.dividedBy(settings.getPollInterval());
    while (true) {
      try {
        return response.get(settings.getPollInterval().toNanos(), TimeUnit.NANOSECONDS);
      } catch (TimeoutException _) {
        checkOpen();
        boolean writing = probeMember(memberId).get().writing();
        if (!writing && --remainingIdleProbes == 0) {
          throw new IOException("a message to or from member " + memberId + " was lost");
        }
        recordResponse(memberId);
      }
    }
  }

  private void recordResponse(String memberId) {
    Follower follower = followersById.get(memberId);
    if (follower != null) {
      follower.contact().recordResponse();
    }
  }

  boolean hasAddress(RaftPeerId memberId) {
    return addressesById.containsKey(memberId.toString());
  }

  CompletableFuture<ProbeReply> probeMember(String memberId) {
    return sendMessage(memberId, PROBE, new byte[0], settings.getLeaderTimeout())
        .thenApply(ProbeReply::decode);
  }

  private CompletableFuture<byte[]> sendMessage(
      String memberId, int kind, byte[] payload, Duration timeout) {
    String address = addressesById.get(memberId);
    if (address == null) {
      return CompletableFuture.failedFuture(
          new IOException("member " + memberId + " has no known address"));
    }
    RaftMessage message =
        new RaftMessage(endpoint.getAddress(), generation, memberId, kind, payload);
    return endpoint.call(address, VoterMethods.RAFT, message, timeout);
  }

  private void checkOpen() throws IOException {
    if (closed) {
      throw new IOException("the Raft server at " + endpoint.getAddress() + " has stopped");
    }
  }

  @Override
  public RaftServerRpc newRaftServerRpc(RaftServer raftServer) {
    server = raftServer;
    return this;
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  public LogAppender newLogAppender(
      RaftServer.Division division, LeaderState leaderState, FollowerInfo follower) {
    // Ratis creates the senders before a new leader writes its first entry.
    if (leaderState != electedLeader) {
      verifyElection(division);
      electedLeader = leaderState;
    }
    // This member leads, so after a step-down it has no other leader to wait for.
    lastLeaderId = null;
    cancelGracePeriod();
    FollowerContact contact = new FollowerContact(follower, settings);
    followersById.put(follower.getId().toString(), new Follower(leaderState, follower, contact));
    return contact.applyGracePeriod(new RetryingLogAppender(division, leaderState, follower));
  }

  private void verifyElection(RaftServer.Division division) {
    long term = division.getInfo().getCurrentTerm();
    votes.countVotes(
        term, division.getId().toString(), RatisTypes.toConfiguration(division.getRaftConf()));
    if (votes.getWonTerm() != term) {
      close();
      LOG.error("{} stops voting: it has no quorum of votes in term {}", division.getId(), term);
      throw new IllegalStateException("term " + term + " has no quorum of votes");
    }
  }

  @Override
  public void addRaftPeers(Collection<RaftPeer> peers) {
    RatisTypes.toMembers(peers).forEach(member -> addressesById.put(member.id(), member.address()));
  }

  @Override
  public RpcType getRpcType() {
    return new EndpointRpcType();
  }

  /** Ratis uses this address only to describe a server that is in no configuration. */
  @Override
  public InetSocketAddress getInetSocketAddress() {
    return InetSocketAddress.createUnresolved("localhost", 0);
  }

  @Override
  public void handleException(RaftPeerId memberId, Exception failure, boolean reconnect) {
    // The endpoint manages its own connections.
  }

  @Override
  public void start() {
    // VoterHost has registered the method with the endpoint.
  }

  @Override
  public void close() {
    closed = true;
  }
}
