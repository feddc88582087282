package io.deltaspan.server.http;

import io.deltaspan.common.PeriodicTask;
import io.deltaspan.transport.connection.EventLoops;
import io.deltaspan.transport.tls.ClusterCredentials;
import io.deltaspan.transport.tls.TlsContexts;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.ssl.OptionalSslHandler;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Accepts HTTP connections, and runs each request on a thread once its headers are whole.
 *
 * <p>Whenever the node waits for a client, the connection has a deadline. At a limit, the
 * connection with the earliest deadline is closed, so idle and half-sent ones never keep others
 * out. The I/O threads are separate from those between nodes, which carry the heartbeats.
 */
public final class HttpListener implements AutoCloseable {
  private static final int BACKLOG = 1024;
  private static final int MAX_HEAD_BYTES = 16 << 10;
  private static final int MAX_READ_BYTES = 128 << 10;

  /**
   * What clients may take of a node.
   *
   * @param requestCount the requests in progress; twice as many connections may be open
   * @param readTimeout for a request's whole headers, and for any progress of its body
   * @param writeTimeout for any progress of a response
   */
  public record Limits(
      int ioThreadCount, int requestCount, Duration readTimeout, Duration writeTimeout) {
    /** Allows each request 512 KiB for its buffers and its thread. */
    public static Limits forNode(int threadCount, long memoryBytes) {
      return new Limits(
          Math.min(threadCount, 8),
          Math.clamp(memoryBytes >> 19, 128, 2048),
          Duration.ofSeconds(30),
          Duration.ofMinutes(5));
    }
  }

  private final Limits limits;
  private final ApiServer server;
  private final EventLoopGroup loops;
  private final Channel listener;
  private final Set<HttpConnection> connections = ConcurrentHashMap.newKeySet();
  private final AtomicInteger requestCount = new AtomicInteger();
  private final ExecutorService threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("http-", 0).daemon().factory());

  /** Serves HTTPS if there are {@code tlsCredentials}. */
  public HttpListener(
      InetSocketAddress address,
      @Nullable ClusterCredentials tlsCredentials,
      Limits limits,
      ApiServer server)
      throws IOException {
    this.limits = limits;
    this.server = server;
    SslContext tlsContext =
        tlsCredentials == null ? null : TlsContexts.createHttpsContext(tlsCredentials);
    // Netty's epoll handler unregisters a half-closed socket, and then fails to wait for it.
    loops = EventLoops.createGroup("http-io", limits.ioThreadCount(), NioIoHandler.newFactory());
    ChannelFuture binding =
        new ServerBootstrap()
            .group(loops)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.SO_BACKLOG, BACKLOG)
            .childOption(ChannelOption.TCP_NODELAY, true)
            .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    addConnection(channel, tlsContext);
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    listener = binding.channel();
    if (!binding.isSuccess()) {
      close();
      throw new IOException(
          "cannot listen on " + address + ": " + binding.cause(), binding.cause());
    }
    var _ =
        loops.scheduleWithFixedDelay(
            new PeriodicTask("the expiry of connections", this::closeExpired),
            1,
            1,
            TimeUnit.SECONDS);
  }

  int getPort() {
    return ((InetSocketAddress) listener.localAddress()).getPort();
  }

  private void addConnection(Channel channel, @Nullable SslContext tlsContext) {
    if (connections.size() >= 2 * limits.requestCount()) {
      evictConnection(_ -> true);
    }
    channel
        .config()
        .setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(1024, 2048, MAX_READ_BYTES));
    if (tlsContext != null) {
      channel.pipeline().addLast(new TlsRequirement(tlsContext));
    }
    HttpConnection connection = new HttpConnection(channel, limits, this::startRequest);
    HttpDecoderConfig decoding =
        new HttpDecoderConfig()
            .setMaxInitialLineLength(MAX_HEAD_BYTES)
            .setMaxHeaderSize(MAX_HEAD_BYTES)
            .setMaxChunkSize(MAX_READ_BYTES);
    channel
        .pipeline()
        .addLast(new HttpRequestDecoder(decoding), new HttpResponseEncoder(), connection);
    connections.add(connection);
    var _ = channel.closeFuture().addListener(_ -> connections.remove(connection));
  }

  /** Runs on the connection's I/O thread. */
  private void startRequest(HttpExchange exchange) {
    if (requestCount.get() >= limits.requestCount()
        && !evictConnection(HttpConnection::isAwaitingBody)) {
      exchange.refuseAsBusy("this node is serving " + limits.requestCount() + " requests");
      return;
    }
    try {
      threads.execute(() -> serveExchange(exchange));
      requestCount.incrementAndGet();
    } catch (OutOfMemoryError _) {
      exchange.refuseAsBusy("this node cannot start a thread");
    }
  }

  private void serveExchange(HttpExchange exchange) {
    try (exchange) {
      server.serveExchange(exchange);
    } finally {
      requestCount.decrementAndGet();
    }
  }

  /** Closes the candidate with the earliest deadline, and returns whether there was one. */
  private synchronized boolean evictConnection(Predicate<HttpConnection> isCandidate) {
    HttpConnection earliest = null;
    long earliestNanos = HttpConnection.NO_DEADLINE;
    for (HttpConnection connection : connections) {
      long deadlineNanos = connection.getDeadlineNanos();
      if (deadlineNanos < earliestNanos && isCandidate.test(connection)) {
        earliest = connection;
        earliestNanos = deadlineNanos;
      }
    }
    if (earliest != null) {
      connections.remove(earliest);
      earliest.abort();
    }
    return earliest != null;
  }

  private void closeExpired() {
    long nowNanos = System.nanoTime();
    connections.stream()
        .filter(connection -> connection.getDeadlineNanos() < nowNanos)
        .forEach(HttpConnection::abort);
  }

  @Override
  public void close() {
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    threads.shutdownNow();
  }

  /** Answers plain HTTP with a TLS alert, by which clients recognize a wrong configuration. */
  private static final class TlsRequirement extends OptionalSslHandler {
    private static final byte[] UNEXPECTED_MESSAGE_ALERT = {21, 3, 3, 0, 2, 2, 10};

    TlsRequirement(SslContext context) {
      super(context);
    }

    @Override
    protected ChannelHandler newNonSslHandler(ChannelHandlerContext context) {
      return new SimpleChannelInboundHandler<Object>() {
        @Override
        protected void channelRead0(ChannelHandlerContext plainContext, Object message) {
          var _ =
              plainContext
                  .writeAndFlush(Unpooled.wrappedBuffer(UNEXPECTED_MESSAGE_ALERT))
                  .addListener(ChannelFutureListener.CLOSE);
        }
      };
    }
  }
}
