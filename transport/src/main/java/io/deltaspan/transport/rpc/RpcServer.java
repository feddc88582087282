package io.deltaspan.transport.rpc;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.transport.FailureCodec;
import io.deltaspan.transport.connection.Connection;
import io.deltaspan.transport.connection.Message;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the handlers of remote calls and sends their responses. */
public final class RpcServer {
  /** 256 MiB of content, and room for the caller's own header. */
  public static final int MAX_PAYLOAD_BYTES = 257 << 20;

  /** Larger requests and responses travel over the bulk connection. */
  static final int MAX_CONTROL_PAYLOAD_BYTES = 128 << 10;

  private static final Logger LOGGER = LoggerFactory.getLogger(RpcServer.class);
  private static final int MAX_WAITING_CALLS_PER_METHOD = 1 << 14;
  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration EXPIRY_INTERVAL = Duration.ofMillis(250);

  /** A handler with its own threads, so that a slow method never delays another. */
  private record Service(
      Function<byte[], CompletableFuture<byte[]>> handler, TaskQueue tasks, boolean isBulk) {}

  private record CallKey(String callerAddress, long callId) {}

  private final String incarnation = UUID.randomUUID().toString();
  private final Executor executor;
  private final Map<String, Service> services = new ConcurrentHashMap<>();
  private final Map<CallKey, Message> readyResponses = new ConcurrentHashMap<>();

  public RpcServer(Executor executor) {
    this.executor = executor;
  }

  public String getIncarnation() {
    return incarnation;
  }

  /** A handler that returns an incomplete future holds no thread until its response. */
  public void registerHandler(
      RpcMethod<?, ?> method,
      Function<byte[], CompletableFuture<byte[]>> handler,
      int maxThreadCount) {
    services.put(
        method.name(),
        new Service(handler, new TaskQueue(executor, maxThreadCount), method.isBulk()));
  }

  /** Passes the {@code RESPONSE} or {@code FAILURE} message to {@code responder}. */
  void invokeHandler(
      long callId,
      String methodName,
      @Nullable String expectedIncarnation,
      byte[] request,
      Consumer<Message> responder) {
    if (expectedIncarnation != null && !expectedIncarnation.equals(incarnation)) {
      responder.accept(createMisdirectedFailure(callId, expectedIncarnation));
      return;
    }
    Service service = services.get(methodName);
    if (service == null) {
      responder.accept(createUnavailable(callId, "method " + methodName + " is not registered"));
      return;
    }
    if (service.tasks().countWaitingTasks() >= MAX_WAITING_CALLS_PER_METHOD) {
      responder.accept(
          createUnavailable(
              callId, MAX_WAITING_CALLS_PER_METHOD + " calls of " + methodName + " are waiting"));
      return;
    }
    service
        .tasks()
        .execute(
            () -> {
              var _ =
                  CompletableFuture.completedFuture(request)
                      .thenCompose(service.handler())
                      .thenApply(
                          payload ->
                              new Message(
                                  Message.Type.RESPONSE,
                                  callId,
                                  checkPayloadSize(methodName, payload)))
                      .exceptionally(error -> describeFailure(callId, methodName, error))
                      .thenAccept(responder);
            });
  }

  private static Message describeFailure(long callId, String methodName, Throwable error) {
    DeltaspanException failure = DeltaspanException.from(error);
    if (failure.getCode() == ErrorCode.INTERNAL) {
      LOGGER.warn("the handler of {} failed", methodName, error);
    }
    return new Message(Message.Type.FAILURE, callId, FailureCodec.encode(failure));
  }

  public void handleRequest(Connection connection, Message request) {
    ByteReader header = new ByteReader(request.header());
    long callId = header.getLong();
    String methodName = header.getString();
    Service service = services.get(methodName);
    boolean isBulk =
        request.length() > MAX_CONTROL_PAYLOAD_BYTES || (service != null && service.isBulk());
    invokeHandler(
        callId,
        methodName,
        header.hasRemaining() ? header.getString() : null,
        request.payload(),
        response -> {
          if (isBulk || response.length() <= MAX_CONTROL_PAYLOAD_BYTES) {
            connection.sendMessage(response);
          } else {
            offerResponse(connection, new CallKey(connection.peerAddress, callId), response);
          }
        });
  }

  private void offerResponse(Connection connection, CallKey key, Message response) {
    readyResponses.put(key, response);
    scheduleExpiry(connection, key, FETCH_TIMEOUT.dividedBy(EXPIRY_INTERVAL));
    connection.sendMessage(new Message(Message.Type.RESPONSE_READY, key.callId(), Message.EMPTY));
  }

  /**
   * Drops the response after {@code checkCount} intervals, or once its call has lost its
   * connection.
   */
  private void scheduleExpiry(Connection connection, CallKey key, long checkCount) {
    try {
      Runnable check =
          () -> {
            if (checkCount == 1 || connection.isClosed()) {
              readyResponses.remove(key);
            } else if (readyResponses.containsKey(key)) {
              scheduleExpiry(connection, key, checkCount - 1);
            }
          };
      var _ = connection.network.scheduleOnce(check, EXPIRY_INTERVAL);
    } catch (RuntimeException | OutOfMemoryError failure) {
      readyResponses.remove(key);
      throw failure;
    }
  }

  public void handleFetch(Connection connection, Message fetch) {
    long callId = new ByteReader(fetch.header()).getLong();
    Message ready = removeResponse(connection, callId);
    if (ready == null) {
      connection.sendMessage(createUnavailable(callId, "the response expired before its fetch"));
    } else {
      connection.sendMessage(ready);
    }
  }

  public void handleDiscard(Connection connection, Message discard) {
    var _ = removeResponse(connection, new ByteReader(discard.header()).getLong());
  }

  private @Nullable Message removeResponse(Connection connection, long callId) {
    return readyResponses.remove(new CallKey(connection.peerAddress, callId));
  }

  static byte[] checkPayloadSize(String methodName, byte[] payload) {
    if (payload.length > MAX_PAYLOAD_BYTES) {
      throw new DeltaspanException(
          ErrorCode.TOO_LARGE,
          "a payload of %s has %d bytes; the limit is %d"
              .formatted(methodName, payload.length, MAX_PAYLOAD_BYTES));
    }
    return payload;
  }

  /** The byte after the call id makes the caller retire the connection. */
  private Message createMisdirectedFailure(long callId, String expectedIncarnation) {
    String reason = "this process is " + incarnation + ", not " + expectedIncarnation;
    return new Message(
        Message.Type.FAILURE,
        new ByteWriter().putLong(callId).putByte(1).toByteArray(),
        createUnavailable(callId, reason).payload());
  }

  private static Message createUnavailable(long callId, String reason) {
    byte[] failure = FailureCodec.encode(new DeltaspanException(ErrorCode.UNAVAILABLE, reason));
    return new Message(Message.Type.FAILURE, callId, failure);
  }
}
