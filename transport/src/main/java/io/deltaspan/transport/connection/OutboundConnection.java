package io.deltaspan.transport.connection;

import io.deltaspan.common.ByteReader;
import io.deltaspan.transport.PeerUnreachableException;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The side of a connection that initiated it. It closes when the peer stays silent although a
 * message is unacknowledged or a response is pending, and then notifies its users.
 */
public final class OutboundConnection extends Connection {
  /** A call or an exchange group that depends on a connection. */
  public interface User {
    void handleConnectionFailure(PeerUnreachableException failure);
  }

  private static final int TIMEOUT_TICK_COUNT = 16;
  private static final Duration IDLE_INTERVAL = Duration.ofMinutes(1);

  /** After this time, the host name of an alias is resolved again. */
  private static final Duration ALIAS_LIFETIME = Duration.ofSeconds(10);

  private final Network.Route route;
  private final Set<User> users = new HashSet<>();
  private boolean isAcceptingUsers = true;
  private long acknowledgedCount;
  private volatile boolean hasAbandonedMessage;

  OutboundConnection(Network network, EventLoop loop, Network.Route route) {
    super(network, loop, route.address(), TIMEOUT_TICK_COUNT);
    this.route = route;
  }

  void startHandshake() {
    sendLinkMessage(handshake.createHello(network.getAddress()));
    scheduleTask(() -> closeIfIdle(-1), IDLE_INTERVAL);
  }

  /** Returns false if the connection has closed, in which case {@code user} is not notified. */
  synchronized boolean addUser(User user) {
    if (isAcceptingUsers) {
      users.add(user);
    }
    return isAcceptingUsers;
  }

  public synchronized void removeUser(User user) {
    users.remove(user);
  }

  /** Withdraws the message of a call that has failed or was cancelled, as far as possible. */
  public void abandonMessage(Message message) {
    sendQueue.removeMessage(message);
    hasAbandonedMessage = route.trafficClass() == Network.TrafficClass.BULK;
  }

  /** Megabytes that nobody waits for would occupy a slow link for many seconds. */
  private synchronized boolean stopIfAbandoned() {
    hasAbandonedMessage &= hasUndeliveredMessages() || decoder.hasPartialMessage();
    isAcceptingUsers &= !(hasAbandonedMessage && users.isEmpty());
    return !isAcceptingUsers;
  }

  private synchronized boolean hasUsers() {
    return !users.isEmpty();
  }

  @Override
  void handleMessage(Message message) {
    if (!isAuthenticated) {
      handleChallenge(message);
    } else if (message.type() == Message.Type.ACKNOWLEDGMENT) {
      acknowledgedCount = new ByteReader(message.header()).getLong();
    } else {
      network.getReceiver().receiveMessage(this, message);
    }
  }

  /** An outdated host name can lead to another node, which must receive no message of this one. */
  private void handleChallenge(Message challenge) {
    Message answer = handshake.answerChallenge(challenge);
    String acceptorAddress = Handshake.readAddress(challenge);
    if (route.trafficClass() == Network.TrafficClass.ALIAS) {
      scheduleTask(this::retire, ALIAS_LIFETIME);
    } else if (!acceptorAddress.equals(peerAddress)) {
      close(acceptorAddress + PeerUnreachableException.MISDIRECTED_REASON);
      return;
    }
    sendLinkMessage(answer);
    markAuthenticated();
  }

  @Override
  boolean handleTick(boolean hasRead) {
    if (hasAbandonedMessage && stopIfAbandoned()) {
      resetSocket("its calls were cancelled");
      return false;
    }
    // Exchange groups probe only their barrier neighbors, which keeps idle traffic linear.
    boolean isAwaitingResponse =
        route.trafficClass() != Network.TrafficClass.EXCHANGE && hasUsers();
    if (isAwaitingResponse && isAuthenticated && sendQueue.getQueuedBytes() == 0) {
      sendPing();
    }
    return isAwaitingResponse || hasUndeliveredMessages();
  }

  void sendPing() {
    sendLinkMessage(new Message(Message.Type.PING, Message.EMPTY, Message.EMPTY));
  }

  /** Makes later users open another connection. */
  void retire() {
    network.removeConnection(route, this);
  }

  boolean hasUndeliveredMessages() {
    return sendQueue.getQueuedBytes() > 0 || sendQueue.getStartedCount() > acknowledgedCount;
  }

  private void closeIfIdle(long previousCount) {
    long startedCount = sendQueue.getStartedCount();
    synchronized (this) {
      if (users.isEmpty() && startedCount == previousCount && !hasUndeliveredMessages()) {
        isAcceptingUsers = false;
      }
      if (isAcceptingUsers) {
        scheduleTask(() -> closeIfIdle(startedCount), IDLE_INTERVAL);
        return;
      }
    }
    close("the connection was idle");
  }

  @Override
  void handleClose(String reason) {
    List<User> notifiedUsers;
    synchronized (this) {
      isAcceptingUsers = false;
      notifiedUsers = List.copyOf(users);
      users.clear();
    }
    network.removeConnection(route, this);
    String message = "%s cannot reach %s: %s".formatted(network.getAddress(), peerAddress, reason);
    for (User user : notifiedUsers) {
      user.handleConnectionFailure(new PeerUnreachableException(peerAddress, message));
    }
  }
}
