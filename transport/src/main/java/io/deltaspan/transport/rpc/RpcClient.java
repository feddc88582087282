package io.deltaspan.transport.rpc;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.transport.FailureCodec;
import io.deltaspan.transport.connection.Connection;
import io.deltaspan.transport.connection.Message;
import io.deltaspan.transport.connection.Network;
import io.deltaspan.transport.connection.Network.Route;
import io.deltaspan.transport.connection.Network.TrafficClass;
import io.deltaspan.transport.connection.OutboundConnection;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The pending remote calls of one node. Futures complete on pool threads, never on I/O threads. */
public final class RpcClient {
  /** A call that finds this many bytes queued for its connection fails with {@code BUSY}. */
  private static final long MAX_QUEUED_BYTES = 1L << 30;

  private final Network network;
  private final RpcServer localServer;
  private final Executor executor;
  private final Map<Long, PendingCall> pendingCalls = new ConcurrentHashMap<>();

  /** Starts at random, so that a restarted node does not repeat its predecessor's ids. */
  private final AtomicLong nextCallId = new AtomicLong(ThreadLocalRandom.current().nextLong());

  public RpcClient(Network network, RpcServer localServer, Executor executor) {
    this.network = network;
    this.localServer = localServer;
    this.executor = executor;
  }

  public <Q, R> CompletableFuture<R> startCall(
      String address,
      @Nullable String incarnation,
      RpcMethod<Q, R> method,
      Q request,
      Duration timeout) {
    CompletableFuture<R> result = new CompletableFuture<>();
    PendingCall call =
        new PendingCall(nextCallId.incrementAndGet(), address, method.acceptsAlias());
    var _ =
        call.response.whenCompleteAsync(
            (payload, failure) -> completeResult(result, method, payload, failure), executor);
    var _ = result.whenComplete((_, _) -> call.response.cancel(false));
    pendingCalls.put(call.callId, call);
    try {
      byte[] payload = method.requestCodec().encoder().apply(request);
      Future<?> timer = network.scheduleOnce(() -> call.expire(method.name(), timeout), timeout);
      var _ = call.response.whenComplete((_, _) -> timer.cancel(false));
      sendRequest(call, incarnation, method, RpcServer.checkPayloadSize(method.name(), payload));
    } catch (RuntimeException failure) {
      call.response.completeExceptionally(failure);
    }
    var _ = call.response.whenComplete((_, _) -> pendingCalls.remove(call.callId));
    return result;
  }

  private static <R> void completeResult(
      CompletableFuture<R> result,
      RpcMethod<?, R> method,
      byte[] payload,
      @Nullable Throwable failure) {
    try {
      if (failure == null) {
        result.complete(method.responseCodec().decoder().apply(payload));
      } else {
        result.completeExceptionally(DeltaspanException.from(failure));
      }
    } catch (RuntimeException | Error error) {
      result.completeExceptionally(DeltaspanException.from(error));
    }
  }

  private void sendRequest(
      PendingCall call, @Nullable String incarnation, RpcMethod<?, ?> method, byte[] payload) {
    String methodName = method.name();
    if (call.address.equals(network.getAddress())) {
      // The copies isolate the caller's and the handler's arrays, as a socket does.
      localServer.invokeHandler(
          call.callId,
          methodName,
          incarnation,
          payload.clone(),
          reply -> handleReply(new Message(reply.type(), reply.header(), reply.payload().clone())));
      return;
    }
    ByteWriter fields = new ByteWriter().putLong(call.callId).putString(methodName);
    byte[] header = (incarnation == null ? fields : fields.putString(incarnation)).toByteArray();
    if (header.length > Message.MAX_HEADER_BYTES) {
      throw new IllegalArgumentException("the method name is too long: " + methodName);
    }
    boolean isBulk = method.isBulk() || payload.length > RpcServer.MAX_CONTROL_PAYLOAD_BYTES;
    TrafficClass smallClass = method.isUrgent() ? TrafficClass.URGENT : TrafficClass.CONTROL;
    call.sendMessage(
        isBulk ? TrafficClass.BULK : smallClass,
        new Message(Message.Type.REQUEST, header, payload));
  }

  public void handleReply(Message reply) {
    ByteReader header = new ByteReader(reply.header());
    PendingCall call = pendingCalls.get(header.getLong());
    if (call == null) {
      return;
    }
    if (reply.type() == Message.Type.RESPONSE) {
      network.getPeerHealth().recordResponse(call.address);
      call.response.complete(reply.payload());
    } else {
      if (header.hasRemaining()) {
        // Another process has responded. A new connection resolves the host name again.
        network.retireConnections(call.address);
      }
      call.response.completeExceptionally(FailureCodec.decode(new ByteReader(reply.payload())));
    }
  }

  /**
   * Fetches the response that {@code ready} announces. If the call has ended or later fails, the
   * peer discards the response, which would otherwise occupy its heap until the fetch timeout.
   */
  public void fetchResponse(Connection connection, Message ready) {
    long callId = new ByteReader(ready.header()).getLong();
    Runnable discard =
        () -> connection.sendMessage(new Message(Message.Type.DISCARD, callId, Message.EMPTY));
    PendingCall call = pendingCalls.get(callId);
    if (call == null) {
      discard.run();
      return;
    }
    call.sendMessage(TrafficClass.BULK, new Message(Message.Type.FETCH, callId, Message.EMPTY));
    var _ =
        call.response.whenComplete(
            (_, failure) -> {
              if (failure != null) {
                discard.run();
              }
            });
  }

  public void failPendingCalls(DeltaspanException failure) {
    pendingCalls.values().forEach(call -> call.response.completeExceptionally(failure));
  }

  private final class PendingCall {
    final long callId;
    final String address;
    final CompletableFuture<byte[]> response = new CompletableFuture<>();
    final boolean acceptsAlias;

    PendingCall(long callId, String address, boolean acceptsAlias) {
      this.callId = callId;
      this.address = address;
      this.acceptsAlias = acceptsAlias;
    }

    void sendMessage(TrafficClass trafficClass, Message message) {
      Route aliasRoute = new Route(address, TrafficClass.ALIAS);
      boolean isAlias = acceptsAlias && network.hasConnection(aliasRoute);
      OutboundConnection.User user =
          failure -> {
            // A misdirected connection closes before it has sent a message.
            if (acceptsAlias && failure.isMisdirected()) {
              sendMessage(TrafficClass.ALIAS, message);
            } else {
              response.completeExceptionally(failure);
            }
          };
      OutboundConnection connection =
          network.acquireConnection(isAlias ? aliasRoute : new Route(address, trafficClass), user);
      if (connection.sendQueue.getQueuedBytes() < MAX_QUEUED_BYTES) {
        connection.sendMessage(message);
      } else {
        response.completeExceptionally(
            new DeltaspanException(ErrorCode.BUSY, "the send queue to " + address + " is full"));
      }
      var _ =
          response.whenComplete(
              (_, failure) -> {
                connection.removeUser(user);
                if (failure != null) {
                  connection.abandonMessage(message);
                }
              });
    }

    void expire(String methodName, Duration timeout) {
      response.completeExceptionally(
          new DeltaspanException(
              ErrorCode.UNAVAILABLE,
              "%s at %s timed out after %d ms".formatted(methodName, address, timeout.toMillis())));
    }
  }
}
