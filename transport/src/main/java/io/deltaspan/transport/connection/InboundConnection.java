package io.deltaspan.transport.connection;

import io.netty.channel.EventLoop;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The side of a connection that accepted it. It acknowledges input with each response, once per
 * tick, and at once after a ping or a gap, which the peer may have been counting as silence.
 */
final class InboundConnection extends Connection {
  private static final Logger LOGGER = LoggerFactory.getLogger(InboundConnection.class);
  private static final int TIMEOUT_TICK_COUNT = 40;

  private long receivedCount;
  private long acknowledgedCount;
  private long acknowledgedAtNanos = System.nanoTime();

  InboundConnection(Network network, EventLoop loop) {
    super(network, loop, "", TIMEOUT_TICK_COUNT);
  }

  @Override
  void handleMessage(Message message) {
    receivedCount++;
    if (receivedCount == 1) {
      peerAddress = handshake.readHello(message);
      sendLinkMessage(handshake.createChallenge(network.getAddress()));
    } else if (!isAuthenticated) {
      handshake.verifyAnswer(message);
      markAuthenticated();
    } else if (message.type() == Message.Type.RESET) {
      network.getDropDetector().handleReset(peerAddress);
    } else if (message.type() != Message.Type.PING) {
      network.getReceiver().receiveMessage(this, message);
    }
    if (isAuthenticated
        && (message.type() == Message.Type.PING
            || System.nanoTime() - acknowledgedAtNanos > 2 * getTickInterval().toNanos())) {
      sendAcknowledgment();
    }
  }

  @Override
  boolean handleTick(boolean hasRead) {
    boolean isIncomplete =
        !isAuthenticated || decoder.hasPartialMessage() || sendQueue.getQueuedBytes() > 0;
    if (hasRead
        && isAuthenticated
        && (receivedCount > acknowledgedCount || decoder.hasPartialMessage())) {
      sendAcknowledgment();
    }
    return isIncomplete;
  }

  @Override
  void prepareWrite() {
    if (receivedCount > acknowledgedCount) {
      sendQueue.addMessage(createAcknowledgment(), true);
    }
  }

  private void sendAcknowledgment() {
    sendLinkMessage(createAcknowledgment());
  }

  private Message createAcknowledgment() {
    acknowledgedCount = receivedCount;
    acknowledgedAtNanos = System.nanoTime();
    return new Message(Message.Type.ACKNOWLEDGMENT, receivedCount, Message.EMPTY);
  }

  @Override
  void handleClose(String reason) {
    LOGGER.debug("closed an inbound connection: {}", reason);
  }
}
