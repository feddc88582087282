package io.deltaspan.transport.exchange;

import io.deltaspan.transport.NettyEndpoint;
import java.util.HashSet;
import java.util.List;

/** Opens exchange groups over a node's endpoint. Several groups may run at once. */
public final class ExchangeService {
  private final NettyEndpoint endpoint;

  public ExchangeService(NettyEndpoint endpoint) {
    this.endpoint = endpoint;
  }

  /**
   * Joins the group {@code epoch}. Every member passes the same arguments. {@code members} name
   * nodes by their advertised addresses; they need not join at the same time. An epoch is used
   * once.
   *
   * @param workerMemoryBytes the memory of the smallest worker, from which buffer sizes are derived
   */
  public ExchangeGroup openGroup(long epoch, List<GroupMember> members, long workerMemoryBytes) {
    List<String> addresses = members.stream().map(GroupMember::address).toList();
    int localMember = addresses.indexOf(endpoint.getAddress());
    if (localMember < 0 || new HashSet<>(addresses).size() < addresses.size()) {
      throw new IllegalArgumentException(
          "members must be distinct and include " + endpoint.getAddress() + ": " + addresses);
    }
    ExchangeRouter router = endpoint.getExchangeRouter();
    NetworkLink link = new NetworkLink(endpoint.getNetwork(), router, epoch, addresses);
    ExchangeGroup group =
        new ExchangeGroup(
            members,
            localMember,
            ExchangeTuning.forMembers(members, workerMemoryBytes, endpoint.getTimeoutScale()),
            link);
    link.attachGroup(group);
    return group;
  }
}
