package io.deltaspan.server.http;

import io.deltaspan.api.ResponseEvent;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.PeriodicTask;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Supervises a request whose duration depends on the graph. Its thread is interrupted when the
 * client has gone, the heap is exhausted or a job reclaims its memory. A client that accepts {@link
 * ResponseEvent}s gets them if the response is slow or streamed, so that it sees a live node, and
 * an error at any time.
 *
 * <p>The request's thread calls the methods, except {@link #superviseRequest}.
 */
final class LongRead {
  private static final long CHECK_INTERVAL_MILLIS = 100;
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(1);

  /** What a route's requests get. */
  enum Supervision {
    NONE,
    HEARTBEATS,
    INTERRUPTIBLE
  }

  private enum State {
    /** Nothing is sent yet, and the client accepts events. */
    UNDECIDED,
    PLAIN,
    EVENTS,
    ENDED
  }

  private final HttpExchange exchange;
  private final LongSupplier exhaustionCounter;
  private final Thread thread = Thread.currentThread();

  // Guarded by this.
  private State state = State.PLAIN;
  private long initialExhaustionCount;
  private @Nullable Future<?> timer;
  private long heartbeatNanos = System.nanoTime();
  private double progress;
  private boolean isInterruptible;
  private boolean isHeapExhausted;
  private BooleanSupplier reclaimCheck = () -> false;
  private boolean isReclaimed;

  /** {@code exhaustionCounter} is {@link HeapMonitor#countExhaustions}. */
  LongRead(HttpExchange exchange, LongSupplier exhaustionCounter) {
    this.exchange = exchange;
    this.exhaustionCounter = exhaustionCounter;
  }

  synchronized void startSupervision(Supervision supervision) {
    if (supervision == Supervision.NONE) {
      return;
    }
    isInterruptible = supervision == Supervision.INTERRUPTIBLE;
    initialExhaustionCount = exhaustionCounter.getAsLong();
    state = exchange.acceptsType(ResponseEvent.CONTENT_TYPE) ? State.UNDECIDED : State.PLAIN;
    timer =
        exchange
            .getChannel()
            .eventLoop()
            .scheduleWithFixedDelay(
                new PeriodicTask("the supervision of a read", this::superviseRequest),
                CHECK_INTERVAL_MILLIS,
                CHECK_INTERVAL_MILLIS,
                TimeUnit.MILLISECONDS);
  }

  /** Also clears the interrupt, so that it does not affect the thread's next request. */
  synchronized void stopSupervision() {
    if (timer != null) {
      timer.cancel(false);
      timer = null;
      var _ = Thread.interrupted();
    }
  }

  /**
   * Runs on the I/O thread. A write from there would overtake those that other threads have queued,
   * so it writes only to an idle connection.
   */
  private synchronized void superviseRequest() {
    if (timer == null) {
      return;
    }
    isHeapExhausted |= isInterruptible && exhaustionCounter.getAsLong() != initialExhaustionCount;
    if (isInterruptible && reclaimCheck.getAsBoolean()) {
      isReclaimed = true;
      if (!exchange.isWritable()) {
        // The thread waits for a slow client, and no error could pass the pending content.
        exchange.abortConnection();
      }
    }
    if (isHeapExhausted || isReclaimed || (isInterruptible && !exchange.getChannel().isActive())) {
      thread.interrupt();
    }
    // A proxy stops forwarding the request's body once the response begins.
    if (!exchange.isWritable() || !exchange.getBody().isRead()) {
      return;
    }
    if (isHeapExhausted && sendsEvents()) {
      // The request's thread may not get as far, and the node may exit.
      sendError(createHeapRefusal(), 1);
    } else if (System.nanoTime() - heartbeatNanos >= HEARTBEAT_INTERVAL.toNanos()) {
      heartbeatNanos = System.nanoTime();
      if (sendsEvents()) {
        writeEvent(ResponseEvent.ofProgress(progress), Unpooled.EMPTY_BUFFER, false);
      } else {
        exchange.probeHalfClosedClient();
      }
    }
  }

  private boolean sendsEvents() {
    return state == State.UNDECIDED || state == State.EVENTS;
  }

  private static DeltaspanException createHeapRefusal() {
    return new DeltaspanException(ErrorCode.BUSY, "this node is short of memory; retry later");
  }

  /** Returns the error for the client, which is the cause of an interrupt if there was one. */
  synchronized DeltaspanException describeFailure(Throwable failure) {
    isHeapExhausted |= DeltaspanException.isOutOfMemory(failure);
    if (isHeapExhausted) {
      return createHeapRefusal();
    }
    return isReclaimed
        ? new DeltaspanException(ErrorCode.BUSY, "a job needs this node's memory; retry later")
        : DeltaspanException.from(failure);
  }

  /** Ends the request with {@code BUSY} once {@code check} finds that a job needs its memory. */
  synchronized void setReclaimCheck(BooleanSupplier check) {
    reclaimCheck = check;
  }

  /** Sets the fraction that the next heartbeat reports. */
  synchronized void setProgress(double fraction) {
    progress = fraction;
  }

  /** A client that does not accept events gets no notes. Does not block. */
  synchronized void sendNote(String note) {
    if (sendsEvents()) {
      writeEvent(ResponseEvent.ofNote(note), Unpooled.EMPTY_BUFFER, false);
    }
  }

  /** Like {@link HttpExchange#sendContent}. The writer of a streamed response may fail late. */
  void sendContent(
      String contentType, long sizeBytes, boolean isStreamed, Route.ContentWriter writer)
      throws IOException {
    if (selectPlainResponse(isStreamed)) {
      exchange.sendContent(contentType, sizeBytes, writer);
    } else {
      Long totalBytes = sizeBytes == HttpExchange.UNKNOWN_SIZE ? null : sizeBytes;
      exchange.writeBlocks(writer, (block, isLast) -> writeContent(block, totalBytes, isLast));
    }
  }

  private synchronized boolean selectPlainResponse(boolean isStreamed) {
    if (state == State.UNDECIDED && !isStreamed) {
      state = State.PLAIN;
    }
    return state == State.PLAIN;
  }

  private synchronized void writeContent(ByteBuf block, @Nullable Long totalBytes, boolean isLast)
      throws IOException {
    if (state == State.ENDED) {
      block.release();
      throw new ClosedChannelException();
    }
    writeEvent(ResponseEvent.ofContent(block.readableBytes(), totalBytes, isLast), block, isLast);
  }

  /** Like {@link HttpExchange#sendError}. Only an event tells that the heap was exhausted. */
  synchronized void sendError(DeltaspanException error, int retryAfterSeconds) {
    if (state == State.EVENTS || (state == State.UNDECIDED && isHeapExhausted)) {
      writeEvent(
          ResponseEvent.ofError(HttpExchange.describeError(error), isHeapExhausted),
          Unpooled.EMPTY_BUFFER,
          true);
    } else if (state != State.ENDED) {
      exchange.sendError(error, retryAfterSeconds);
    }
  }

  private void writeEvent(ResponseEvent event, ByteBuf content, boolean isLast) {
    ByteBuf chunk = Unpooled.wrappedBuffer(Unpooled.wrappedBuffer(event.encodeLine()), content);
    if (state == State.UNDECIDED) {
      exchange.setHeader("Content-Type", ResponseEvent.CONTENT_TYPE);
      // Otherwise nginx holds back the events until its buffer is full.
      exchange.setHeader("X-Accel-Buffering", "no");
    }
    state = isLast ? State.ENDED : State.EVENTS;
    heartbeatNanos = System.nanoTime();
    exchange.writeChunk(chunk, isLast);
  }
}
