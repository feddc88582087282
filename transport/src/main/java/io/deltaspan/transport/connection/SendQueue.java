package io.deltaspan.transport.connection;

import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The messages that wait for one connection. They stay in their senders' arrays and are copied out
 * in chunks as the socket accepts them, so small ones share a write and large ones need no large
 * buffer. Any thread adds and removes messages; the I/O thread copies them.
 */
public final class SendQueue {
  private final Deque<Message> linkMessages = new ArrayDeque<>();
  private final Deque<Message> userMessages = new ArrayDeque<>();
  private final AtomicLong queuedBytes = new AtomicLong();
  private boolean isClosed;
  private @Nullable Message current;
  private int payloadPosition;
  private long startedCount;

  /** Link messages precede user messages, and may be sent before authentication. */
  synchronized void addMessage(Message message, boolean isLinkMessage) {
    if (!isClosed) {
      (isLinkMessage ? linkMessages : userMessages).add(message);
      queuedBytes.addAndGet(message.getWireBytes());
    }
  }

  /** Removes a user message, unless its transmission has begun. */
  public synchronized void removeMessage(Message message) {
    if (userMessages.remove(message)) {
      queuedBytes.addAndGet(-message.getWireBytes());
    }
  }

  synchronized void close() {
    isClosed = true;
    linkMessages.clear();
    userMessages.clear();
    current = null;
    queuedBytes.set(0);
  }

  public long getQueuedBytes() {
    return queuedBytes.get();
  }

  long getStartedCount() {
    return startedCount;
  }

  /** Fills {@code chunk} up to its capacity, stopping at a message that {@code isHeld}. */
  void copyMessages(ByteBuf chunk, boolean isAuthenticated, Predicate<Message> isHeld) {
    while (chunk.isWritable()) {
      Message message = current;
      if (message == null) {
        message = pollMessage(chunk.writableBytes(), isAuthenticated, isHeld);
        if (message == null) {
          break;
        }
        chunk.writeIntLE(message.length()).writeByte(message.header().length);
        chunk.writeByte(encodeType(message.type())).writeBytes(message.header());
        current = message;
        payloadPosition = 0;
        startedCount++;
      } else if (isHeld.test(message)) {
        break;
      }
      int count = Math.min(chunk.writableBytes(), message.length() - payloadPosition);
      chunk.writeBytes(message.payload(), payloadPosition, count);
      payloadPosition += count;
      if (payloadPosition == message.length()) {
        message.recycler().run();
        current = null;
      }
    }
    queuedBytes.addAndGet(-chunk.readableBytes());
  }

  @SuppressWarnings("EnumOrdinal")
  public // The order of the constants is the documented encoding.
  static int encodeType(Enum<?> type) {
    return type.ordinal();
  }

  private synchronized @Nullable Message pollMessage(
      int availableBytes, boolean isAuthenticated, Predicate<Message> isHeld) {
    Message link = linkMessages.peek();
    // User messages may overtake a held acknowledgment, but not the end of the handshake.
    boolean isLinkNext =
        !isAuthenticated
            || (link != null && (link.type() == Message.Type.PROOF || !isHeld.test(link)));
    Deque<Message> queue = isLinkNext ? linkMessages : userMessages;
    Message next = queue.peek();
    return next == null
            || Message.PREFIX_BYTES + next.header().length > availableBytes
            || isHeld.test(next)
        ? null
        : queue.remove();
  }
}
