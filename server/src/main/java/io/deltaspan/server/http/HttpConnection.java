package io.deltaspan.server.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.channels.ClosedChannelException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One client's connection. Its I/O thread queues what arrives, and stops reading the socket while
 * the queue is full. The thread of the current request takes the body from the queue.
 */
final class HttpConnection extends ChannelInboundHandlerAdapter {
  /** The deadline while the node, not the client, has to act. */
  static final long NO_DEADLINE = Long.MAX_VALUE;

  private static final int MAX_QUEUED_BYTES = 256 << 10;

  /** Added to the size of each message, so that many small ones fill the queue too. */
  private static final int MESSAGE_OVERHEAD_BYTES = 1 << 10;

  /** One read of the socket can hold thousands of pipelined requests. */
  private static final int MAX_PIPELINED_COUNT = 64;

  private static final Duration MAX_BODY_DURATION = Duration.ofMinutes(10);
  private static final Duration ACTIVITY_PERIOD = Duration.ofSeconds(1);

  private enum State {
    IDLE,
    SERVING,
    /** The last response is sent; closing before the body ends would make TCP discard it. */
    DISCARDING
  }

  private final Channel channel;
  private final HttpListener.Limits limits;
  private final Consumer<HttpExchange> requestStarter;
  private final Queue<HttpObject> queue = new ArrayDeque<>();
  private int queuedBytes;
  private boolean hasInputEnded;

  // Only the I/O thread uses these two.
  private State state = State.IDLE;
  private int pipelinedCount;

  private volatile long bodyDeadlineNanos;
  private volatile long deadlineNanos;
  private volatile long lastReadNanos;
  private volatile boolean isAwaitingBody;

  HttpConnection(
      Channel channel, HttpListener.Limits limits, Consumer<HttpExchange> requestStarter) {
    this.channel = channel;
    this.limits = limits;
    this.requestStarter = requestStarter;
    startReadTimeout();
  }

  long getDeadlineNanos() {
    return deadlineNanos;
  }

  boolean isAwaitingBody() {
    return isAwaitingBody;
  }

  /** Returns false while the node waits for a client that has sent nothing recently. */
  boolean isActive() {
    return deadlineNanos == NO_DEADLINE
        || System.nanoTime() - lastReadNanos < ACTIVITY_PERIOD.toNanos();
  }

  Channel getChannel() {
    return channel;
  }

  /** Closes the socket at once, where TLS would first wait to send its closing message. */
  void abort() {
    ChannelHandlerContext first = channel.pipeline().firstContext();
    if (first != null) {
      var _ = first.close();
    }
  }

  private void startReadTimeout() {
    deadlineNanos = System.nanoTime() + limits.readTimeout().toNanos();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    lastReadNanos = System.nanoTime();
    synchronized (this) {
      queue.add((HttpObject) message);
      updateQueuedBytes(measureMessage((HttpObject) message));
      notifyAll();
    }
    if (message instanceof HttpRequest && ++pipelinedCount > MAX_PIPELINED_COUNT) {
      abort();
    }
    advanceState();
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      endInput();
      advanceState();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    endInput();
    for (HttpObject message; (message = pollMessage()) != null; ) {
      ReferenceCountUtil.release(message);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    abort();
  }

  private synchronized void endInput() {
    hasInputEnded = true;
    notifyAll();
  }

  /** Returns whether the client has closed its side, after which it may or may not still read. */
  synchronized boolean hasInputEnded() {
    return hasInputEnded;
  }

  /** Sends an interim response, which precedes the final one. */
  void sendContinue() {
    var _ =
        channel
            .writeAndFlush(
                new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE))
            .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
  }

  private synchronized boolean isExhausted() {
    return hasInputEnded && queue.isEmpty();
  }

  /** Starts the next request, or drops what follows the last one. */
  private void advanceState() {
    for (HttpObject message; state != State.SERVING && (message = pollMessage()) != null; ) {
      if (state == State.IDLE && message instanceof HttpRequest head) {
        state = State.SERVING;
        pipelinedCount--;
        deadlineNanos = NO_DEADLINE;
        bodyDeadlineNanos = System.nanoTime() + MAX_BODY_DURATION.toNanos();
        requestStarter.accept(new HttpExchange(this, head));
      } else if (state == State.DISCARDING && message instanceof LastHttpContent) {
        var _ = channel.close();
      }
      ReferenceCountUtil.release(message);
    }
    if (state != State.SERVING && isExhausted()) {
      var _ = channel.close();
    }
  }

  /** Ends the current request once {@code lastWrite} is sent. Any thread may call it. */
  void finishRequest(ChannelFuture lastWrite, boolean keepAlive, boolean isBodyRead) {
    deadlineNanos = System.nanoTime() + limits.writeTimeout().toNanos();
    Runnable transition =
        () -> {
          startReadTimeout();
          state = keepAlive ? State.IDLE : State.DISCARDING;
          if (!lastWrite.isSuccess() || (!keepAlive && isBodyRead)) {
            var _ = channel.close();
            return;
          }
          if (!keepAlive) {
            var _ = ((DuplexChannel) channel).shutdownOutput();
          }
          advanceState();
        };
    var _ = lastWrite.addListener(_ -> channel.eventLoop().execute(transition));
  }

  /** Waits for the next part of the current request's body, which the caller releases. */
  synchronized HttpContent takeContent() throws IOException {
    try {
      while (queue.isEmpty() && !hasInputEnded) {
        deadlineNanos =
            Math.min(bodyDeadlineNanos, System.nanoTime() + limits.readTimeout().toNanos());
        isAwaitingBody = true;
        wait();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    } finally {
      isAwaitingBody = false;
      deadlineNanos = NO_DEADLINE;
    }
    if (pollMessage() instanceof HttpContent content && content.decoderResult().isSuccess()) {
      return content;
    }
    throw new IOException("the request's body is incomplete or malformed");
  }

  /** Waits until the client has taken {@code write}, or the write timeout closes the connection. */
  void awaitWrite(ChannelFuture write) throws IOException {
    deadlineNanos = System.nanoTime() + limits.writeTimeout().toNanos();
    write.awaitUninterruptibly();
    deadlineNanos = NO_DEADLINE;
    if (!write.isSuccess()) {
      throw new ClosedChannelException();
    }
  }

  private synchronized @Nullable HttpObject pollMessage() {
    HttpObject message = queue.poll();
    if (message != null) {
      updateQueuedBytes(-measureMessage(message));
    }
    return message;
  }

  private void updateQueuedBytes(int addedBytes) {
    queuedBytes += addedBytes;
    channel.config().setAutoRead(queuedBytes < MAX_QUEUED_BYTES);
  }

  private static int measureMessage(HttpObject message) {
    return message instanceof HttpContent content
        ? MESSAGE_OVERHEAD_BYTES + content.content().readableBytes()
        : MAX_QUEUED_BYTES / 8;
  }
}
