package io.deltaspan.transport;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** The endpoint of a node, over TCP. */
public final class NettyEndpoint implements RpcEndpoint {
  private static final int MAX_IO_THREAD_COUNT = 8;

  /** Grows on demand. After its shutdown, the completions that remain run on their caller. */
  private final ExecutorService executor =
      new ThreadPoolExecutor(
          0,
          Integer.MAX_VALUE,
          5,
          TimeUnit.SECONDS,
          new SynchronousQueue<>(),
          Thread.ofPlatform().daemon().name("rpc-", 0).factory(),
          (task, _) -> task.run());

  private final RpcServer server = new RpcServer(executor);
  private final Network network;
  private final RpcClient client;
  private final ExchangeRouter exchangeRouter;

  private NettyEndpoint(ClusterCredentials credentials, boolean tls, int threadCount) {
    int ioThreadCount = Math.clamp(threadCount / 2, 1, MAX_IO_THREAD_COUNT);
    network = new Network(credentials, tls, ioThreadCount, this::receiveMessage, executor);
    client = new RpcClient(network, server, executor);
    exchangeRouter = new ExchangeRouter(network);
  }

  /**
   * Starts listening.
   *
   * @param listenAddress {@code HOST:PORT}; port 0 selects a free port
   * @param advertisedAddress the address that other nodes use; port 0 stands for the bound port
   * @param threadCount the node's worker count, from which the I/O thread count is derived
   */
  public static NettyEndpoint start(
      String listenAddress,
      String advertisedAddress,
      ClusterCredentials credentials,
      boolean tls,
      int threadCount) {
    NettyEndpoint endpoint = new NettyEndpoint(credentials, tls, threadCount);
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
  public <Q, R> void register(RpcMethod<Q, R> method, Function<Q, R> handler) {
    server.registerHandler(
        method.name(),
        method.requestCodec().decoder().andThen(handler).andThen(method.responseCodec().encoder()));
  }

  @Override
  public <Q, R> CompletableFuture<R> call(
      String address, RpcMethod<Q, R> method, Q request, Duration timeout) {
    return client.startCall(address, method, request, timeout);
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
    executor.shutdown();
  }

  Network getNetwork() {
    return network;
  }

  ExchangeRouter getExchangeRouter() {
    return exchangeRouter;
  }

  private void receiveMessage(Connection connection, Message message) {
    switch (message.type()) {
      case REQUEST -> server.handleRequest(connection, message);
      case FETCH -> server.handleFetch(connection, message);
      case RESPONSE, FAILURE, RESPONSE_READY -> client.handleReply(message);
      case EXCHANGE -> exchangeRouter.routeMessage(connection.peerAddress, message);
      default -> throw new IllegalArgumentException("unexpected message type " + message.type());
    }
  }
}
