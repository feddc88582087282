package io.deltaspan.consensus;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.SnapshotManagementRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.protocol.exceptions.ResourceUnavailableException;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.function.CheckedFunction;
import org.jspecify.annotations.Nullable;

/** Sends requests to the Ratis server in this process. It never retries. */
final class LocalRaftClient {
  private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(5);

  private final RaftServer server;
  private final ClientId clientId = ClientId.randomId();
  private final AtomicLong nextCallId = new AtomicLong();
  private final Map<Long, CompletableFuture<RaftClientReply>> pendingReplies =
      new ConcurrentHashMap<>();
  private final Map<Long, CompletableFuture<byte[]>> pendingWrites = new ConcurrentHashMap<>();
  private final AtomicLong committedWriteCount = new AtomicLong();
  private volatile boolean hasLastWriteFailed;

  LocalRaftClient(RaftServer server) {
    this.server = server;
  }

  CompletableFuture<byte[]> submitCommand(byte[] command) {
    return submitMessage(RatisTypes.toMessage(command));
  }

  /** Commits and applies an entry that changes no state. */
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
        callId ->
            server.setConfigurationAsync(
                new SetConfigurationRequest(
                    clientId, server.getId(), RatisTypes.GROUP_ID, callId, arguments)));
  }

  /** Makes {@code successor} the leader; with null, the leader only steps down. */
  CompletableFuture<byte[]> transferLeadership(@Nullable Member successor, Duration timeout) {
    RaftPeerId successorId = successor == null ? null : RaftPeerId.valueOf(successor.id());
    return sendRequest(
        callId ->
            server.transferLeadershipAsync(
                new TransferLeadershipRequest(
                    clientId,
                    server.getId(),
                    RatisTypes.GROUP_ID,
                    callId,
                    successorId,
                    timeout.toMillis())));
  }

  CompletableFuture<byte[]> takeSnapshot() {
    long minimumEntryCount = 1;
    return sendRequest(
        callId ->
            server.snapshotManagementAsync(
                SnapshotManagementRequest.newCreate(
                    clientId,
                    server.getId(),
                    RatisTypes.GROUP_ID,
                    callId,
                    REQUEST_TIMEOUT.toMillis(),
                    minimumEntryCount)));
  }

  /** Fails the requests that a stopped server left without a reply. */
  void failPendingRequests() {
    IOException failure = new IOException("the server has stopped");
    pendingReplies.values().forEach(reply -> reply.completeExceptionally(failure));
  }

  /**
   * Fails the writes that a step-down left without a reply. Ratis loses that of a write which it is
   * applying meanwhile, and logs {@code available = -1 < 0}.
   */
  void failPendingWrites() {
    DeltaspanException failure = convertFailure(new IOException("the leader has stepped down"));
    pendingWrites
        .values()
        .forEach(
            response ->
                CallbackThreads.EXECUTOR.execute(() -> response.completeExceptionally(failure)));
  }

  CompletableFuture<byte[]> submitMessage(Message message) {
    CompletableFuture<byte[]> response = new CompletableFuture<>();
    long writeId = nextCallId.incrementAndGet();
    pendingWrites.put(writeId, response);
    var _ =
        sendWrite(message)
            .whenComplete(
                (content, failure) -> {
                  if (failure == null) {
                    response.complete(content);
                  } else {
                    response.completeExceptionally(failure);
                  }
                });
    return response.whenComplete(
        (_, failure) -> {
          hasLastWriteFailed = failure != null;
          committedWriteCount.addAndGet(failure == null ? 1 : 0);
          pendingWrites.remove(writeId);
        });
  }

  long getCommittedWriteCount() {
    return committedWriteCount.get();
  }

  /**
   * Returns whether a write is pending. After a failed one, this submits a barrier, which shows
   * whether the server still refuses writes.
   */
  boolean probeWrites() {
    if (hasLastWriteFailed && pendingWrites.isEmpty()) {
      var _ = commitBarrier();
      return true;
    }
    return !pendingWrites.isEmpty();
  }

  private CompletableFuture<byte[]> sendWrite(Message message) {
    return sendRequest(
        callId ->
            server.submitClientRequestAsync(
                RaftClientRequest.newBuilder()
                    .setClientId(clientId)
                    .setServerId(server.getId())
                    .setGroupId(RatisTypes.GROUP_ID)
                    .setCallId(callId)
                    .setMessage(message)
                    .setType(RaftClientRequest.writeRequestType())
                    .build()));
  }

  /** Completes the result on one of the {@link CallbackThreads}. */
  private CompletableFuture<byte[]> sendRequest(
      CheckedFunction<Long, CompletableFuture<RaftClientReply>, IOException> request) {
    long callId = nextCallId.incrementAndGet();
    try {
      CompletableFuture<RaftClientReply> reply = request.apply(callId).copy();
      pendingReplies.put(callId, reply);
      return reply
          .orTimeout(REQUEST_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
          .whenComplete((_, _) -> pendingReplies.remove(callId))
          .handleAsync(LocalRaftClient::extractResponse, CallbackThreads.EXECUTOR);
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
