package io.deltaspan.transport;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.SharedThreads;
import io.deltaspan.transport.connection.Connection;
import io.deltaspan.transport.connection.LinkFaults;
import io.deltaspan.transport.connection.Message;
import io.deltaspan.transport.connection.Network;
import io.deltaspan.transport.exchange.ExchangeRouter;
import io.deltaspan.transport.rpc.PeerHealth;
import io.deltaspan.transport.rpc.RpcClient;
import io.deltaspan.transport.rpc.RpcEndpoint;
import io.deltaspan.transport.rpc.RpcMethod;
import io.deltaspan.transport.rpc.RpcServer;
import io.deltaspan.transport.rpc.TaskQueue;
import io.deltaspan.transport.tls.ClusterCredentials;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The endpoint of a node, over TCP. */
public final class NettyEndpoint implements RpcEndpoint {
  private static final int MAX_IO_THREAD_COUNT = 8;
  private static final int MAX_THREADS_PER_METHOD = 256;
  private static final int DISK_THREADS_PER_WORKER = 4;

  private final RpcServer server = new RpcServer(SharedThreads.POOL);
  private final TaskQueue completions = new TaskQueue(SharedThreads.POOL, Integer.MAX_VALUE);

  private final Network network;
  private final RpcClient client;
  private final int diskThreadCount;
  private final int minTimeoutScale;
  private final ExchangeRouter exchangeRouter;

  private NettyEndpoint(
      ClusterCredentials credentials, boolean tls, int threadCount, int timeoutScale) {
    int ioThreadCount = Math.clamp(threadCount / 2, 1, MAX_IO_THREAD_COUNT);
    network = new Network(credentials, tls, ioThreadCount, timeoutScale, this::receiveMessage);
    client = new RpcClient(network, server, completions);
    diskThreadCount =
        Math.ceilDiv(
            DISK_THREADS_PER_WORKER * threadCount, Math.min(timeoutScale, DISK_THREADS_PER_WORKER));
    exchangeRouter = new ExchangeRouter(network);
    minTimeoutScale = timeoutScale;
  }

  /**
   * Starts listening.
   *
   * @param listenAddress {@code HOST:PORT}; port 0 selects a free port
   * @param advertisedAddress the address that other nodes use; port 0 stands for the bound port
   * @param threadCount the node's worker count, from which the I/O thread count is derived
   * @param timeoutScale the initial and lowest value of {@link #getTimeoutScale}
   */
  public static NettyEndpoint start(
      String listenAddress,
      String advertisedAddress,
      ClusterCredentials credentials,
      boolean tls,
      int threadCount,
      int timeoutScale) {
    NettyEndpoint endpoint = new NettyEndpoint(credentials, tls, threadCount, timeoutScale);
    try {
      endpoint.network.listen(listenAddress, advertisedAddress);
      return endpoint;
    } catch (RuntimeException failure) {
      endpoint.close();
      throw failure;
    }
  }

  @Override
  public String getAddress() {
    return network.getAddress();
  }

  @Override
  public String getIncarnation() {
    return server.getIncarnation();
  }

  @Override
  public int getTimeoutScale() {
    return network.getTimeoutScale();
  }

  @Override
  public void setTimeoutScale(int scale) {
    network.setTimeoutScale(Math.max(minTimeoutScale, scale));
  }

  @Override
  public PeerHealth getPeerHealth() {
    return network.getPeerHealth();
  }

  @Override
  public long countTransferredBytes() {
    return network.transferredBytes.sum();
  }

  /** Returns the number of connections that this node has initiated and not closed. */
  public int countConnections() {
    return network.countConnections();
  }

  /**
   * Makes later calls and groups open new connections to {@code address}. After a power loss of the
   * peer, the old ones look open until their next write is answered with a reset.
   */
  @Override
  public void retireConnections(String address) {
    network.retireConnections(address);
  }

  @Override
  public CompletableFuture<Boolean> testConnection(String address, Duration timeout) {
    return network.testConnection(address, timeout).whenCompleteAsync((_, _) -> {}, completions);
  }

  @Override
  public CompletableFuture<?> pollSockets() {
    return network.pollSockets();
  }

  @Override
  public <Q, R> void register(RpcMethod<Q, R> method, Function<Q, R> handler) {
    registerHandler(
        method, handler.andThen(CompletableFuture::completedFuture), MAX_THREADS_PER_METHOD);
  }

  @Override
  public <Q, R> void registerDiskHandler(RpcMethod<Q, R> method, Function<Q, R> handler) {
    registerHandler(method, handler.andThen(CompletableFuture::completedFuture), diskThreadCount);
  }

  @Override
  public <Q, R> void registerAsync(
      RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
    registerHandler(method, handler, MAX_THREADS_PER_METHOD);
  }

  private <Q, R> void registerHandler(
      RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler, int maxThreadCount) {
    server.registerHandler(
        method,
        request ->
            handler
                .apply(method.requestCodec().decoder().apply(request))
                .thenApply(method.responseCodec().encoder()),
        maxThreadCount);
  }

  @Override
  public <Q, R> CompletableFuture<R> callProcess(
      String address,
      @Nullable String incarnation,
      RpcMethod<Q, R> method,
      Q request,
      Duration timeout) {
    return client.startCall(address, incarnation, method, request, timeout);
  }

  /** Replaces the injected faults of everything this node sends, responses included. */
  public void setLinkFaults(LinkFaults faults) {
    network.setLinkFaults(faults);
  }

  /** Fails pending calls and open groups. Running handlers are not interrupted. */
  @Override
  public void close() {
    DeltaspanException failure =
        new DeltaspanException(ErrorCode.UNAVAILABLE, Network.CLOSED_REASON);
    exchangeRouter.abortGroups(failure);
    network.close();
    client.failPendingCalls(failure);
  }

  public Network getNetwork() {
    return network;
  }

  public ExchangeRouter getExchangeRouter() {
    return exchangeRouter;
  }

  private void receiveMessage(Connection connection, Message message) {
    switch (message.type()) {
      case REQUEST -> server.handleRequest(connection, message);
      case FETCH -> server.handleFetch(connection, message);
      case DISCARD -> server.handleDiscard(connection, message);
      case RESPONSE, FAILURE -> client.handleReply(message);
      case RESPONSE_READY -> client.fetchResponse(connection, message);
      case EXCHANGE -> exchangeRouter.routeMessage(connection.peerAddress, message);
      default -> throw new IllegalArgumentException("unexpected message type " + message.type());
    }
  }
}
