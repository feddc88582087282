package io.deltaspan.transport.exchange;

import io.deltaspan.transport.PeerUnreachableException;
import io.deltaspan.transport.connection.Network;
import io.deltaspan.transport.connection.Network.Route;
import io.deltaspan.transport.connection.Network.TrafficClass;
import io.deltaspan.transport.connection.OutboundConnection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The connections of one group. A group keeps the connection that it first used for a member and is
 * aborted when that fails, so a reconnection never hides a gap in a stream.
 */
final class NetworkLink implements ExchangeGroup.Link, OutboundConnection.User {
  private final Network network;
  private final ExchangeRouter router;
  private final long epoch;
  private final List<String> addresses;
  private final AtomicReferenceArray<@Nullable OutboundConnection> connections;
  private final CompletableFuture<PeerUnreachableException> failure = new CompletableFuture<>();
  private final CompletableFuture<Boolean> closing = new CompletableFuture<>();

  NetworkLink(Network network, ExchangeRouter router, long epoch, List<String> addresses) {
    this.network = network;
    this.router = router;
    this.epoch = epoch;
    this.addresses = addresses;
    connections = new AtomicReferenceArray<>(addresses.size());
  }

  void attachGroup(ExchangeGroup group) {
    var _ = failure.thenAccept(group::abort);
    router.addGroup(epoch, group);
    Future<?> probes =
        network.schedulePeriodically(group::probeNeighbors, network.getTickInterval());
    var _ = closing.thenRun(() -> probes.cancel(false));
  }

  @Override
  public void sendMessage(int member, GroupMessage message) {
    OutboundConnection connection = connections.get(member);
    (connection != null ? connection : acquireConnection(member))
        .sendMessage(ExchangeRouter.encodeMessage(epoch, message));
  }

  @Override
  public void openConnection(int member) {
    if (connections.get(member) == null) {
      var _ = acquireConnection(member);
    }
  }

  private OutboundConnection acquireConnection(int member) {
    OutboundConnection acquired =
        network.acquireConnection(new Route(addresses.get(member), TrafficClass.EXCHANGE), this);
    var _ = closing.thenRun(() -> acquired.removeUser(this));
    OutboundConnection earlier = connections.compareAndExchange(member, null, acquired);
    return earlier != null ? earlier : acquired;
  }

  @Override
  public void handleConnectionFailure(PeerUnreachableException cause) {
    failure.complete(cause);
  }

  @Override
  public void close() {
    router.removeGroup(epoch);
    closing.complete(true);
  }
}
