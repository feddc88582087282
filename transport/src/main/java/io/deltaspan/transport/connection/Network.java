package io.deltaspan.transport.connection;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.PeriodicTask;
import io.deltaspan.transport.HostAndPort;
import io.deltaspan.transport.rpc.PeerHealth;
import io.deltaspan.transport.tls.ClusterCredentials;
import io.deltaspan.transport.tls.TlsContexts;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.EventExecutor;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One node's listening socket, I/O threads and outbound connections, which open on first use. */
public final class Network implements AutoCloseable {
  public static final String CLOSED_REASON = "the local endpoint is closed";

  /** Each class has its own connection to a peer, so that it never queues behind another. */
  public enum TrafficClass {
    CONTROL,
    BULK,
    EXCHANGE,
    URGENT,
    /** The only class whose peer may advertise another address than that of the route. */
    ALIAS
  }

  public record Route(String address, TrafficClass trafficClass) {}

  /** Consumes authenticated messages on an I/O thread. An exception closes the connection. */
  public interface Receiver {
    void receiveMessage(Connection connection, Message message);
  }

  private static final int RESOLVER_THREAD_COUNT = 8;
  private static final Duration TICK_INTERVAL = Duration.ofMillis(500);
  private static final WriteBufferWaterMark WATER_MARK =
      new WriteBufferWaterMark(128 << 10, 256 << 10);

  /** The bytes sent and received on all connections. */
  public final LongAdder transferredBytes = new LongAdder();

  private final PeerHealth peerHealth = new PeerHealth();
  private final DropDetector dropDetector = new DropDetector(this);
  private final ClusterCredentials credentials;
  private final @Nullable TlsContexts tlsContexts;
  private final Receiver receiver;
  private volatile int timeoutScale;

  /** Resolves host names; few threads, since a dense step opens many connections at once. */
  private final ThreadPoolExecutor resolver =
      new ThreadPoolExecutor(
          RESOLVER_THREAD_COUNT,
          RESOLVER_THREAD_COUNT,
          2,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().daemon().name("resolver-", 0).factory());

  private final EventLoopGroup loops;
  private final Map<Route, OutboundConnection> connections = new ConcurrentHashMap<>();
  private volatile String address = "";
  private volatile LinkFaults linkFaults = LinkFaults.NONE;

  public Network(
      ClusterCredentials credentials,
      boolean tls,
      int ioThreadCount,
      int timeoutScale,
      Receiver receiver) {
    this.credentials = credentials;
    this.receiver = receiver;
    this.timeoutScale = timeoutScale;
    resolver.allowCoreThreadTimeOut(true);
    tlsContexts = tls ? TlsContexts.create(credentials) : null;
    loops = EventLoops.createGroup("network", ioThreadCount);
  }

  /** Port 0 in {@code advertisedAddress} stands for the port that was bound. */
  public void listen(String listenAddress, String advertisedAddress) {
    HostAndPort advertised = HostAndPort.parse(advertisedAddress);
    ChannelFuture binding =
        new ServerBootstrap()
            .group(loops)
            .channel(EventLoops.getListenerType())
            .option(ChannelOption.SO_REUSEADDR, true)
            .childHandler(
                createInitializer(
                    tlsContexts == null ? null : tlsContexts.server(),
                    channel -> new InboundConnection(this, channel.eventLoop())))
            .bind(HostAndPort.parse(listenAddress).resolveAddress())
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new DeltaspanException(
          ErrorCode.UNAVAILABLE,
          "cannot listen on " + listenAddress + ": " + binding.cause(),
          binding.cause());
    }
    int boundPort = ((InetSocketAddress) binding.channel().localAddress()).getPort();
    address = advertised.port() == 0 ? advertised.host() + ":" + boundPort : advertisedAddress;
  }

  /** Returns a connection that notifies {@code user} of its failure, possibly within this call. */
  public OutboundConnection acquireConnection(Route route, OutboundConnection.User user) {
    while (true) {
      OutboundConnection connection = connections.get(route);
      if (connection == null) {
        connection = new OutboundConnection(this, loops.next(), route);
        var _ = connection.addUser(user);
        if (connections.putIfAbsent(route, connection) == null) {
          startConnection(connection);
          return connection;
        }
      } else if (connection.addUser(user)) {
        return connection;
      } else {
        removeConnection(route, connection);
      }
    }
  }

  /** Opens a connection that has no user, and closes it soon after. */
  void openTestConnection(String peerAddress, Runnable onAuthentication) {
    OutboundConnection connection =
        new OutboundConnection(this, loops.next(), new Route(peerAddress, TrafficClass.CONTROL));
    connection.onAuthentication = onAuthentication;
    startConnection(connection);
    connection.scheduleTask(() -> connection.close("the test has ended"), getTickInterval());
  }

  /** Completes once a connection that no call uses is authenticated, and then closes it. */
  public CompletableFuture<Boolean> testConnection(String peerAddress, Duration timeout) {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    OutboundConnection connection =
        new OutboundConnection(this, loops.next(), new Route(peerAddress, TrafficClass.CONTROL));
    Runnable close = () -> connection.close("the test has ended");
    var _ = connection.addUser(result::completeExceptionally);
    connection.onAuthentication =
        () -> {
          result.complete(true);
          connection.scheduleTask(close, getTickInterval());
        };
    startConnection(connection);
    connection.scheduleTask(close, timeout);
    return result;
  }

  /** Runs {@code task} once {@link #pollSockets} completes. */
  void runAfterPoll(Runnable task) {
    var _ = pollSockets().thenRun(task);
  }

  /** Completes once every I/O thread has run its queued tasks and served its sockets. */
  public CompletableFuture<?> pollSockets() {
    List<CompletableFuture<?>> polls = new ArrayList<>();
    for (EventExecutor loop : loops) {
      // A timer task runs after the loop has served its sockets.
      Executor timer =
          poll -> {
            var _ = loop.schedule(poll, 1, TimeUnit.MILLISECONDS);
          };
      polls.add(CompletableFuture.runAsync(() -> {}, timer).thenRunAsync(() -> {}, timer));
    }
    return CompletableFuture.allOf(polls.toArray(CompletableFuture<?>[]::new));
  }

  private void startConnection(OutboundConnection connection) {
    if (loops.isShuttingDown()) {
      connection.handleClose(CLOSED_REASON);
      return;
    }
    connection.startHandshake();
    String host = connection.peerAddress.substring(0, connection.peerAddress.lastIndexOf(':') + 1);
    Executor executor =
        NetUtil.isValidIpV4Address(host.replace(":", "")) ? Runnable::run : resolver;
    executor.execute(
        () -> {
          try {
            InetSocketAddress target = HostAndPort.parse(connection.peerAddress).resolveAddress();
            connection.scheduleTask(() -> connectSocket(connection, target), Duration.ZERO);
          } catch (DeltaspanException failure) {
            connection.scheduleTask(() -> connection.close(failure.getMessage()), Duration.ZERO);
          }
        });
  }

  private void connectSocket(OutboundConnection connection, InetSocketAddress target) {
    var _ =
        new Bootstrap()
            .group(connection.loop)
            .channel(EventLoops.getSocketType())
            .disableResolver()
            // The connection's own timer limits the wait, and follows the timeout scale.
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, 0)
            .handler(
                createInitializer(
                    tlsContexts == null ? null : tlsContexts.client(), _ -> connection))
            .connect(target)
            .addListener(
                attempt -> {
                  if (!attempt.isSuccess()) {
                    connection.close(String.valueOf(attempt.cause()));
                  }
                });
  }

  private static ChannelInitializer<Channel> createInitializer(
      @Nullable SslContext tlsContext, Function<Channel, Connection> factory) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        channel.config().setOption(ChannelOption.TCP_NODELAY, true);
        channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
        channel.config().setWriteBufferWaterMark(WATER_MARK);
        channel
            .config()
            .setRecvByteBufAllocator(
                new AdaptiveRecvByteBufAllocator(2048, 2048, 128 << 10).maxMessagesPerRead(4));
        if (tlsContext != null) {
          SslHandler tlsHandler = tlsContext.newHandler(channel.alloc());
          // The connection's own timeout covers the handshake, and allows for a busy host.
          tlsHandler.setHandshakeTimeoutMillis(0);
          channel.pipeline().addLast(tlsHandler);
        }
        channel.pipeline().addLast(factory.apply(channel));
      }
    };
  }

  void removeConnection(Route route, OutboundConnection connection) {
    connections.remove(route, connection);
  }

  /** The connections stay open for their current users, and close once they are idle. */
  public void retireConnections(String peerAddress) {
    for (TrafficClass trafficClass : TrafficClass.values()) {
      connections.remove(new Route(peerAddress, trafficClass));
    }
  }

  public boolean hasConnection(Route route) {
    return connections.containsKey(route);
  }

  public int countConnections() {
    return connections.size();
  }

  public int getTimeoutScale() {
    return timeoutScale;
  }

  public void setTimeoutScale(int scale) {
    timeoutScale = scale;
  }

  /** Returns the interval of probes. Connections acknowledge input twice as often. */
  public Duration getTickInterval() {
    return TICK_INTERVAL.multipliedBy(timeoutScale);
  }

  /** Runs {@code task}, which must not block, after {@code delay}. */
  public Future<?> scheduleOnce(Runnable task, Duration delay) {
    return guardScheduling(
        () -> loops.schedule(task, TimeUnit.NANOSECONDS.convert(delay), TimeUnit.NANOSECONDS));
  }

  /** Runs {@code task}, which must not block, now and after every {@code interval}. */
  public Future<?> schedulePeriodically(Runnable task, Duration interval) {
    return guardScheduling(
        () ->
            loops.scheduleWithFixedDelay(
                new PeriodicTask("a network timer", task),
                0,
                interval.toNanos(),
                TimeUnit.NANOSECONDS));
  }

  private static Future<?> guardScheduling(Supplier<Future<?>> scheduler) {
    try {
      return scheduler.get();
    } catch (RejectedExecutionException failure) {
      throw new DeltaspanException(ErrorCode.UNAVAILABLE, CLOSED_REASON, failure);
    }
  }

  public String getAddress() {
    return address;
  }

  public PeerHealth getPeerHealth() {
    return peerHealth;
  }

  DropDetector getDropDetector() {
    return dropDetector;
  }

  ClusterCredentials getCredentials() {
    return credentials;
  }

  Receiver getReceiver() {
    return receiver;
  }

  LinkFaults getLinkFaults() {
    return linkFaults;
  }

  public void setLinkFaults(LinkFaults linkFaults) {
    this.linkFaults = linkFaults;
  }

  @Override
  public void close() {
    var _ = loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    connections.values().forEach(connection -> connection.handleClose(CLOSED_REASON));
  }
}
