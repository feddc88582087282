package io.deltaspan.transport.connection;

import io.deltaspan.common.DeltaspanException;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * A stream of messages over one socket. Only {@link #sendMessage} is called from other threads than
 * the socket's I/O thread.
 *
 * <p>Timeouts count timer ticks, not elapsed time, so a pause of this process is not mistaken for
 * silence of the peer. The timer runs only while the connection is in use.
 */
public abstract class Connection extends ChannelInboundHandlerAdapter {

  private static final int HANDSHAKE_TICK_COUNT = 40;

  private static final int CHUNK_BYTES = 128 << 10;
  private static final int CHUNKS_PER_TASK = 4;
  private static final int MAX_PAYLOAD_BYTES = Integer.MAX_VALUE - 8;
  private static final String OUT_OF_MEMORY_REASON = "the heap is exhausted";
  private static final Duration HELD_RETRY_INTERVAL = Duration.ofMillis(2);

  public final Network network;
  final EventLoop loop;
  final Handshake handshake;
  public final SendQueue sendQueue = new SendQueue();
  final MessageDecoder decoder = new MessageDecoder();

  /** The peer's advertised address; on the accepting side, empty until the peer has named it. */
  public String peerAddress;

  boolean isAuthenticated;
  Runnable onAuthentication = () -> {};
  final long createdAtNanos = System.nanoTime();
  volatile long readAtNanos = createdAtNanos;
  private final LinkFaults.Sender faultState = new LinkFaults.Sender();

  private final AtomicBoolean isWriteScheduled = new AtomicBoolean();
  private final int timeoutTickCount;
  private @Nullable Channel channel;
  private boolean isConnected;
  private volatile boolean isClosed;
  private boolean isTimerRunning;
  private boolean hasReadSinceTick;
  private int silentTickCount;
  private volatile boolean isSilent;

  Connection(Network network, EventLoop loop, String peerAddress, int timeoutTickCount) {
    this.network = network;
    this.loop = loop;
    this.peerAddress = peerAddress;
    this.timeoutTickCount = timeoutTickCount;
    handshake = new Handshake(network.getCredentials());
  }

  abstract void handleMessage(Message message);

  /** Sends what is due at a tick; returns whether the peer is expected to send something. */
  abstract boolean handleTick(boolean hasRead);

  abstract void handleClose(String reason);

  /** Queues the link messages that should share the packet of a write that is due anyway. */
  void prepareWrite() {}

  /** Returns whether expected input has been missing for a whole tick. */
  final boolean isSilent() {
    return isSilent;
  }

  public final boolean isClosed() {
    return isClosed;
  }

  final void markAuthenticated() {
    isAuthenticated = true;
    network.getDropDetector().addConnection(this);
    onAuthentication.run();
  }

  /** Queues {@code message} without blocking. A closed connection drops it. */
  public final void sendMessage(Message message) {
    sendQueue.addMessage(message, false);
    scheduleWrite(Duration.ZERO);
  }

  final void sendLinkMessage(Message message) {
    sendQueue.addMessage(message, true);
    scheduleWrite(Duration.ZERO);
  }

  private void scheduleWrite(Duration delay) {
    if (!isWriteScheduled.getAndSet(true)) {
      scheduleTask(this::writeChunks, delay);
    }
  }

  /** Runs {@code task} on the I/O thread; its failure closes the connection. */
  final void scheduleTask(Runnable task, Duration delay) {
    Runnable guarded =
        () -> {
          try {
            task.run();
          } catch (RuntimeException | Error failure) {
            closeAfterFailure(failure);
          }
        };
    try {
      if (delay.isZero()) {
        loop.execute(guarded);
      } else {
        var _ = loop.schedule(guarded, delay.toNanos(), TimeUnit.NANOSECONDS);
      }
    } catch (RejectedExecutionException _) {
      handleClose(Network.CLOSED_REASON);
    }
  }

  private void writeChunks() {
    isWriteScheduled.set(false);
    startTimer();
    Channel socket = channel;
    if (socket == null || !isConnected) {
      return;
    }
    if (isAuthenticated && sendQueue.getQueuedBytes() > 0) {
      prepareWrite();
    }
    LinkFaults faults = network.getLinkFaults();
    for (int count = 0; socket.isWritable() && sendQueue.getQueuedBytes() > 0; count++) {
      if (count == CHUNKS_PER_TASK) {
        // A timer task runs after the loop has served its other sockets.
        scheduleWrite(Duration.ofNanos(1));
        return;
      }
      if (!faults.equals(LinkFaults.NONE) && faultState.isDelayed(faults)) {
        scheduleWrite(HELD_RETRY_INTERVAL);
        return;
      }
      int capacity = Math.clamp(sendQueue.getQueuedBytes(), 512, CHUNK_BYTES);
      ByteBuf chunk = socket.alloc().directBuffer(capacity, capacity);
      sendQueue.copyMessages(chunk, isAuthenticated, next -> faults.isHeld(peerAddress, next));
      if (!chunk.isReadable()) {
        chunk.release();
        if (!faults.equals(LinkFaults.NONE)) {
          scheduleWrite(HELD_RETRY_INTERVAL);
        }
        return;
      }
      faultState.recordChunk(faults, chunk.readableBytes());
      network.transferredBytes.add(chunk.readableBytes());
      var _ = socket.writeAndFlush(chunk, socket.voidPromise());
    }
  }

  final void startTimer() {
    if (!isTimerRunning && !isClosed) {
      isTimerRunning = true;
      scheduleTask(this::runTick, getTickInterval());
    }
  }

  final Duration getTickInterval() {
    return network.getTickInterval().dividedBy(2);
  }

  private void runTick() {
    isTimerRunning = false;
    boolean hasRead = hasReadSinceTick;
    hasReadSinceTick = false;
    boolean isExpectingInput = !isClosed && handleTick(hasRead);
    silentTickCount = isExpectingInput && !(hasRead && isAuthenticated) ? silentTickCount + 1 : 0;
    isSilent = silentTickCount > 0;
    if (silentTickCount == 2 && this instanceof OutboundConnection) {
      network.getDropDetector().handleSilence(peerAddress, isAuthenticated);
    }
    // A peer that accepted the socket is reachable, and may have hundreds of handshakes to compute.
    int tickLimit = isConnected && !isAuthenticated ? HANDSHAKE_TICK_COUNT : timeoutTickCount;
    if (silentTickCount >= tickLimit) {
      close("no response for " + getTickInterval().toMillis() * tickLimit + " ms");
    } else if (isExpectingInput) {
      startTimer();
    }
  }

  final void close(String reason) {
    if (isClosed) {
      return;
    }
    isClosed = true;
    network.getDropDetector().removeConnection(this);
    sendQueue.close();
    closeSocket();
    handleClose(reason);
  }

  /** Closes the connection, and discards what both sockets have buffered. */
  final void resetSocket(String reason) {
    if (channel != null && isConnected && channel.isOpen()) {
      channel.config().setOption(ChannelOption.SO_LINGER, 0);
    }
    close(reason);
  }

  /** A failed read or write leaves a gap in the stream, so this must not depend on free memory. */
  private void closeAfterFailure(Throwable failure) {
    String reason = OUT_OF_MEMORY_REASON;
    try {
      reason =
          failure instanceof DeltaspanException coded ? coded.getMessage() : failure.toString();
    } finally {
      close(reason);
    }
  }

  private void closeSocket() {
    if (channel != null && channel.isOpen()) {
      // Closing from the head of the pipeline skips the TLS shutdown, which waits for the peer.
      var _ = isConnected ? channel.pipeline().firstContext().close() : channel.close();
    }
  }

  /** Runs before the socket connects, which the kernel would otherwise try for minutes. */
  @Override
  public final void handlerAdded(ChannelHandlerContext context) {
    channel = context.channel();
    if (isClosed) {
      closeSocket();
    }
  }

  @Override
  public final void channelActive(ChannelHandlerContext context) {
    isConnected = true;
    scheduleWrite(Duration.ZERO);
  }

  @Override
  public final void channelRead(ChannelHandlerContext context, Object input) {
    ByteBuf bytes = (ByteBuf) input;
    hasReadSinceTick = true;
    try {
      readAtNanos = System.nanoTime();
      network.transferredBytes.add(bytes.readableBytes());
      startTimer();
      while (!isClosed && bytes.isReadable()) {
        int limit = isAuthenticated ? MAX_PAYLOAD_BYTES : Handshake.MAX_PAYLOAD_BYTES;
        Message message = decoder.readMessage(bytes, limit);
        if (message != null) {
          handleMessage(message);
        }
      }
    } finally {
      bytes.release();
    }
  }

  @Override
  public final void channelWritabilityChanged(ChannelHandlerContext context) {
    if (context.channel().isWritable()) {
      scheduleWrite(Duration.ZERO);
    }
  }

  @Override
  public final void channelInactive(ChannelHandlerContext context) {
    close("the connection was closed");
  }

  @Override
  public final void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    closeAfterFailure(failure);
  }
}
