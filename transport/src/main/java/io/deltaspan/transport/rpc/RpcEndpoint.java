package io.deltaspan.transport.rpc;

import io.deltaspan.common.Futures;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One node's authenticated remote calls. An address is {@code HOST:PORT}. */
public interface RpcEndpoint extends AutoCloseable {
  /** Returns the address at which other nodes reach this one. */
  String getAddress();

  /** Returns the random id of this process, which no other process at its address has. */
  String getIncarnation();

  /**
   * Returns the factor by which this node lengthens its failure timeouts and its probe intervals.
   * It is above 1 where many nodes share a processor, and a healthy one may not run for seconds.
   */
  int getTimeoutScale();

  void setTimeoutScale(int scale);

  PeerHealth getPeerHealth();

  /** Returns the bytes that this node has sent and received so far. */
  long countTransferredBytes();

  /** Makes later calls open new connections to {@code address}; the old ones keep their users. */
  void retireConnections(String address);

  /**
   * Completes once a new connection to {@code address}, which no call uses, is authenticated. Fails
   * with {@code UNAVAILABLE} if it is refused, or after {@code timeout}.
   */
  CompletableFuture<Boolean> testConnection(String address, Duration timeout);

  /** Completes, on an I/O thread, once each of those has served its sockets. */
  CompletableFuture<?> pollSockets();

  /** Serves {@code method}. Handlers run on pool threads and may block. */
  <Q, R> void register(RpcMethod<Q, R> method, Function<Q, R> handler);

  /**
   * Like {@link #register}, for a handler that waits only for the local disk and needs few threads.
   */
  default <Q, R> void registerDiskHandler(RpcMethod<Q, R> method, Function<Q, R> handler) {
    register(method, handler);
  }

  /** Like {@link #register}, for a handler that does not block and may answer much later. */
  default <Q, R> void registerAsync(
      RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
    register(method, request -> Futures.awaitResult(handler.apply(request)));
  }

  /**
   * Calls {@code method} at {@code address}, which may be this node's own. The future fails with
   * the handler's {@code DeltaspanException}, or with {@code UNAVAILABLE} after {@code timeout}, on
   * a broken connection, or when the method is not registered.
   */
  default <Q, R> CompletableFuture<R> call(
      String address, RpcMethod<Q, R> method, Q request, Duration timeout) {
    return callProcess(address, null, method, request, timeout);
  }

  /**
   * Like {@link #call}, but a process other than {@code incarnation} fails with {@code UNAVAILABLE}
   * and runs no handler; null accepts any. A response may be credited to a node's disk only with
   * this check, because an address can reach the node's predecessor or successor.
   */
  <Q, R> CompletableFuture<R> callProcess(
      String address,
      @Nullable String incarnation,
      RpcMethod<Q, R> method,
      Q request,
      Duration timeout);

  @Override
  void close();
}
