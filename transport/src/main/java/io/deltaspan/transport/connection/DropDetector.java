package io.deltaspan.transport.connection;

import io.deltaspan.transport.PeerUnreachableException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices that all established connections of this node were dropped without a reset, as after the
 * restart of a firewall: none of them receives anything, although a new one works. It then closes
 * them together and tells their peers, where each would otherwise wait for its own timeout.
 */
final class DropDetector {
  private static final Logger LOG = LoggerFactory.getLogger(DropDetector.class);

  private static final int MAX_PING_COUNT = 8;

  // These durations are multiplied by the timeout scale.
  private static final Duration MIN_SILENCE = Duration.ofMillis(400);
  private static final Duration PING_TIMEOUT = Duration.ofMillis(120);

  private final Network network;
  private final Set<Connection> connections = ConcurrentHashMap.newKeySet();
  private final AtomicLong testedAtNanos = new AtomicLong(System.nanoTime());
  private final AtomicBoolean isPinging = new AtomicBoolean();

  DropDetector(Network network) {
    this.network = network;
  }

  /** Records an authenticated connection, which shows that new connections work. */
  void addConnection(Connection connection) {
    connections.add(connection);
    long cutoffNanos = System.nanoTime() - scaleDuration(MIN_SILENCE);
    if (isSilentSince(cutoffNanos) && isPinging.compareAndSet(false, true)) {
      // A connection without undelivered messages is not waiting for a retransmission.
      List<OutboundConnection> idle =
          streamOlder(cutoffNanos)
              .<OutboundConnection>mapMulti(
                  (each, output) -> {
                    if (each instanceof OutboundConnection outbound && !outbound.isSilent()) {
                      output.accept(outbound);
                    }
                  })
              .limit(MAX_PING_COUNT)
              .toList();
      idle.forEach(OutboundConnection::sendPing);
      List<String> silentAddresses =
          Stream.concat(idle.stream(), streamOlder(cutoffNanos).filter(Connection::isSilent))
              .map(each -> each.peerAddress)
              .distinct()
              .limit(MAX_PING_COUNT)
              .toList();
      Runnable verdict =
          () -> {
            isPinging.set(false);
            if (isSilentSince(cutoffNanos)) {
              confirmDrop(silentAddresses, cutoffNanos);
            }
          };
      // One peer may be paused, and TCP retransmits after as long again as the silence has lasted.
      boolean hasSeveralPeers = idle.stream().map(each -> each.peerAddress).distinct().count() > 1;
      long delayNanos = scaleDuration(hasSeveralPeers ? PING_TIMEOUT : MIN_SILENCE);
      var _ = network.scheduleOnce(verdict, Duration.ofNanos(delayNanos));
    }
  }

  /**
   * Silence may be a lack of processor time at either end. It shows a drop only once a silent peer
   * has answered a later connection, and the local I/O threads have read their sockets since.
   */
  private void confirmDrop(List<String> silentAddresses, long cutoffNanos) {
    AtomicBoolean isAnswered = new AtomicBoolean();
    Runnable verdict =
        () -> {
          if (isSilentSince(cutoffNanos)) {
            closeOlder(cutoffNanos);
          }
        };
    Runnable answerHandler =
        () -> {
          if (!isAnswered.getAndSet(true)) {
            network.runAfterPoll(verdict);
          }
        };
    network.runAfterPoll(
        () ->
            silentAddresses.forEach(address -> network.openTestConnection(address, answerHandler)));
  }

  void removeConnection(Connection connection) {
    connections.remove(connection);
  }

  /**
   * Opens a new connection to the peer of a silent one, which also lets that peer check its own.
   */
  void handleSilence(String peerAddress, boolean wasEstablished) {
    network.getPeerHealth().recordSuspect(peerAddress);
    long previousNanos = testedAtNanos.get();
    long nowNanos = System.nanoTime();
    if (wasEstablished
        && nowNanos - previousNanos > scaleDuration(PING_TIMEOUT)
        && testedAtNanos.compareAndSet(previousNanos, nowNanos)) {
      network.openTestConnection(peerAddress, () -> {});
    }
  }

  /** Closes the connections that {@code peerAddress} has found dropped. */
  void handleReset(String peerAddress) {
    streamOlder(System.nanoTime() - scaleDuration(MIN_SILENCE))
        .filter(connection -> connection.peerAddress.equals(peerAddress))
        .forEach(DropDetector::closeConnection);
  }

  private void closeOlder(long cutoffNanos) {
    List<Connection> dropped = streamOlder(cutoffNanos).toList();
    if (!dropped.isEmpty()) {
      LOG.warn("closing {} connections that are silent although a new one works", dropped.size());
    }
    dropped.forEach(DropDetector::closeConnection);
    dropped.stream().map(connection -> connection.peerAddress).distinct().forEach(this::sendReset);
  }

  private void sendReset(String peerAddress) {
    OutboundConnection.User user = _ -> {};
    OutboundConnection connection =
        network.acquireConnection(
            new Network.Route(peerAddress, Network.TrafficClass.CONTROL), user);
    connection.sendMessage(new Message(Message.Type.RESET, Message.EMPTY, Message.EMPTY));
    connection.removeUser(user);
  }

  private static void closeConnection(Connection connection) {
    if (connection instanceof OutboundConnection outbound) {
      outbound.retire();
    }
    connection.scheduleTask(
        () -> connection.close(PeerUnreachableException.DROPPED_REASON), Duration.ZERO);
  }

  private boolean isSilentSince(long cutoffNanos) {
    return streamOlder(cutoffNanos)
        .allMatch(connection -> connection.readAtNanos - cutoffNanos < 0);
  }

  private Stream<Connection> streamOlder(long cutoffNanos) {
    return connections.stream().filter(connection -> connection.createdAtNanos - cutoffNanos < 0);
  }

  private long scaleDuration(Duration duration) {
    return duration.toNanos() * network.getTimeoutScale();
  }
}
